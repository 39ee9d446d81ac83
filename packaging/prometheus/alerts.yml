# Example alerts. Adjust the thresholds to the fleet.
# A controller without a leader exports stale state, so alerts on the mesh ignore it.
groups:
  - name: ceview
    rules:
      - alert: CeviewNoLeader
        expr: max by (job) (ceview_has_leader) == 0
        for: 1m
        labels:
          severity: page
        annotations:
          summary: "No controller has a leader"
          description: "Peered nodes keep forwarding, but no change can be saved and restarted nodes cannot start. Run `ceview controller status`."

      - alert: CeviewControllersUnreachable
        expr: max by (job) (up{job="ceview"}) == 0
        for: 2m
        labels:
          severity: page
        annotations:
          summary: "No controller answers scrapes"
          description: "Check the controllers, and the token and certificate authority of the scrape."

      - alert: CeviewControllerDown
        expr: up{job="ceview"} == 0
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: "Controller {{ $labels.instance }} is down"
          description: "Restart or replace it before another one fails."

      - alert: CeviewControllerBlocked
        expr: ceview_is_blocked == 1 or ceview_has_leader == 0
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: "Controller {{ $labels.instance }} cannot vote or save"
          description: "`ceview controller status` gives the reason."

      - alert: CeviewChangeNotEnforced
        expr: max by (job, kind) (ceview_oldest_unenforced_change_age_seconds{kind=~"policy|revocation|access"} and on (instance) ceview_has_leader == 1) > 60
        labels:
          severity: page
        annotations:
          summary: "A {{ $labels.kind }} change is not enforced after a minute"
          description: "`ceview change show ID` names what it waits for."

      - alert: CeviewRuleChangeOpen
        expr: max by (job, kind) (ceview_oldest_open_change_age_seconds{kind=~"policy|revocation|access"} and on (instance) ceview_has_leader == 1) > 600
        labels:
          severity: ticket
        annotations:
          summary: "Traffic that a {{ $labels.kind }} change removed may still flow"
          description: "`ceview change show ID` lists the flows. For a machine that is off, run `ceview node confirm-down NAME`."

      - alert: CeviewCutOffHeld
        expr: max by (job) (ceview_held_cut_offs and on (instance) ceview_has_leader == 1) > 0
        labels:
          severity: page
        annotations:
          summary: "A deadline would cut off most of the fleet"
          description: "Find out why the nodes are late before running `ceview change approve-cut-off ID`."

      - alert: CeviewNodesFailing
        expr: max by (job) (ceview_failing_nodes and on (instance) ceview_has_leader == 1) > 0
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $value }} nodes cannot apply generations, reach their peers or listen as a proxy"
          description: "`ceview node list` shows their errors. Check the disk, and run `ceview doctor` on the node."

      - alert: CeviewFailoverCapacity
        expr: max by (job) (ceview_failover_excess_connections) > 0
        for: 30m
        labels:
          severity: ticket
        annotations:
          summary: "After a failure that leaves a majority, the controllers would refuse {{ $value }} connections"
          description: "Raise the controllers' open-file limit, set `proxy_tags`, or add controllers."

      - alert: CeviewProxiesBypassed
        expr: sum by (job) (ceview_proxy_bypassing_sessions) > 0.1 * max by (job) (ceview_sessions{path="proxied"} and on (instance) ceview_has_leader == 1)
        for: 30m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $value }} nodes are offered a proxy, but connect directly"
          description: "Run `ceview doctor` on a node whose `proxy` is null in `ceview node list --json`. A firewall may block the proxy's TCP port."

      - alert: CeviewProxiesDown
        expr: max by (job) (ceview_proxies{state="down"} and on (instance) ceview_has_leader == 1) > 0.25 * max by (job) (ceview_proxies{state="up"} and on (instance) ceview_has_leader == 1)
        for: 30m
        labels:
          severity: ticket
        annotations:
          summary: "Over a fifth of the proxies are offline or cannot listen"
          description: "Their nodes load the controllers directly. `ceview node list --tag TAG` shows the state of each."

      - alert: CeviewNodesCutOff
        expr: max by (job) (ceview_nodes{state="cut_off"} and on (instance) ceview_has_leader == 1) > 0
        labels:
          severity: ticket
        annotations:
          summary: "{{ $value }} nodes are cut off"
          description: "They resync when they return. `ceview node list --state cut_off` lists them; remove those that never will."

      - alert: CeviewFleetOffline
        expr: sum by (job) (max by (job, state) (ceview_nodes{state=~"offline|cut_off"} and on (instance) ceview_has_leader == 1)) > 0.25 * max by (job) (ceview_nodes{state="live"} and on (instance) ceview_has_leader == 1)
        for: 5m
        labels:
          severity: page
        annotations:
          summary: "Over a fifth of the nodes are offline or cut off"
          description: "`ceview node list --state offline` shows whether they share a site."

      - alert: CeviewSiteOffline
        expr: max by (job, site) (ceview_site_offline_seconds and on (instance) ceview_has_leader == 1) > 300
        labels:
          severity: page
        annotations:
          summary: "No node of site {{ $labels.site }} has been connected for {{ $value | humanizeDuration }}"
          description: "Its uplink or its power has failed. `ceview site list` shows when its leases end."

      - alert: CeviewSiteLeasesEnding
        expr: min by (job, site) (ceview_site_lease_remaining_seconds and on (instance) ceview_has_leader == 1) < 7200 and max by (job, site) (ceview_site_offline_seconds) > 300
        labels:
          severity: page
        annotations:
          summary: "The first node of the isolated site {{ $labels.site }} stops forwarding in {{ $value | humanizeDuration }}"
          description: "Only a connection to a controller renews its leases."

      - alert: CeviewSiteDegraded
        expr: 0 < max by (job, site) (ceview_site_live_nodes / ceview_site_nodes and on (instance) ceview_has_leader == 1) < 0.5
        for: 15m
        labels:
          severity: ticket
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the nodes of site {{ $labels.site }} are live"
          description: "`ceview node list --site {{ $labels.site }} --state offline` lists the others."

      - alert: CeviewManySitesOffline
        expr: max by (job) (ceview_unlabeled_offline_sites and on (instance) ceview_has_leader == 1) > 0
        for: 5m
        labels:
          severity: page
        annotations:
          summary: "{{ $value }} more sites are offline than have alerts of their own"
          description: "`ceview site list --state isolated` and `--state stopped` list all of them."

      - alert: CeviewRelayDown
        expr: max by (job, relay) (ceview_relay_up) == 0
        for: 2m
        labels:
          severity: ticket
        annotations:
          summary: "Relay {{ $labels.relay }} is connected to no controller"
          description: "Its nodes use other relays. Start it, or run `ceview relay remove`."

      - alert: CeviewAuthorityExpiring
        expr: min by (job) (ceview_authority_expiry_timestamp_seconds) - time() < 90 * 86400
        labels:
          severity: ticket
        annotations:
          summary: "The certificate authority expires within 90 days"
          description: "Rotate it early enough for every offline node to learn the new one."
