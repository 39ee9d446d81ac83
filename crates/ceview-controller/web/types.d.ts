// The fields that the page reads from API version 1. /v1/openapi.json documents them.

export interface Page<T> {
  items: T[];
  next: string | null;
  total_count: number;
}

export interface Overview {
  version: string;
  unix_ms: number;
  range: string | null;
  epoch: number;
  generation: number;
  policy_id: number;
  in_force_rule_count: number;
  in_force_version_id: number | null;
  proxy_count: number;
  proxied_node_count: number;
  peering_count: number;
  node_counts: Record<string, number>;
  lagging_node_count: number;
  failing_node_count: number;
  open_changes: Change[];
}

export interface ClusterStatus {
  is_healthy: boolean;
  controllers: Controller[];
  warnings: string[];
}

export interface Controller {
  id: number;
  api_address: string;
  role: string;
  status: { applied_index: number; term: number; blocked_reason: string | null } | null;
}

export interface Change {
  id: number;
  kind: string;
  state: string;
  actor: string;
  description: string;
  message: string | null;
  audience_count: number;
  is_aborting: boolean;
  is_provisional: boolean;
  skipped_by: number | null;
  is_undone: boolean;
  part: string | null;
  held_node_count: number;
  stage: {
    destination_count: number;
    advanced_count: number;
    revert_unix_ms: number | null;
    awaits_confirmation: boolean;
  } | null;
  saved_unix_ms: number;
  enforced_unix_ms: number | null;
  ended_unix_ms: number | null;
  deadline_unix_ms: number | null;
  suspended_deadline_unix_ms: number | null;
}

export interface ChangeDetail extends Change {
  steps: Step[];
  hold: Hold | null;
  restore_holds: Hold[];
  stragglers: Stragglers;
  open_flows: { source: string; destination: string; services: string[]; until_unix_ms: number }[];
  open_flow_count: number;
  suspected_flow_count: number;
  remedies: { command: string; purpose: string }[];
  cut_off_nodes: string[];
  cut_off_count: number;
  old_keys: { node: string; peer: string | null }[];
  old_key_count: number;
  lagging_nodes: { names: string[]; total_count: number; live_count: number } | null;
}

export interface Hold {
  message: string;
  until_unix_ms: number | null;
}

export interface Step {
  name: string;
  done_count: number;
  total_count: number;
}

export interface Stragglers {
  total_count: number;
  live_count: number;
  count_by_tag: Record<string, number>;
  until_unix_ms: number | null;
  nodes: {
    name: string;
    state: string;
    awaited: string;
    since_unix_ms: number;
    until_unix_ms: number;
    cut_off_unix_ms: number | null;
    cut_off_by: number | null;
    error: string | null;
  }[];
}

export interface Site {
  name: string;
  state: string;
  node_count: number;
  live_count: number;
  outdated_count: number;
  offline_since_unix_ms: number | null;
  first_lease_expires_unix_ms: number | null;
  last_lease_expires_unix_ms: number | null;
  has_offline_start: boolean;
}

export interface MeshNode {
  name: string;
  state: string;
  addresses: string[];
  is_ephemeral: boolean;
  old_address: string | null;
  former_address?: string;
  agent_version: string | null;
  public_keys: string[];
  old_public_key?: string;
  tags: string[];
  user: string | null;
  site: string | null;
  generation: number;
  lag: number;
  controller: string | null;
  proxy: string | null;
  proxy_service: {
    lan_addresses: string[];
    public_addresses: string[];
    session_count: number;
  } | null;
  error: string | null;
  device?: {
    via: string;
    lan_address: string | null;
    wireguard: {
      key: string;
      is_key_retired: boolean;
      new_key: string | null;
      is_gateway_key_exposed: boolean;
    } | null;
    active_gateway: string | null;
    standby_gateways: string[];
    offline_gateways: string[];
  };
}

export interface NodeDetail extends MeshNode {
  cut_off_reason: string | null;
  offline_since_unix_ms: number | null;
  lease_expires_unix_ms: number | null;
  earlier_lease_expires_unix_ms: number | null;
  token_id: string | null;
  cut_off_unix_ms: number | null;
  cut_off_by: number | null;
  keys_created_unix_ms: number | null;
  awaited_by: number[];
  endpoints: string[];
  relay: string | null;
  peer_count: number;
  peers: string[];
}

export interface PolicyVersion {
  id: number;
  state: string;
  actor: string;
  description: string;
  message: string | null;
  saved_unix_ms: number;
  skipped_by: number | null;
  change: Change | null;
}

export interface WireguardConfig {
  endpoint: string | null;
  text: string;
}

export interface PolicyDiff {
  from: number;
  to: number;
  text_diff: string;
  flows: FlowDiff;
}

export interface FlowDiff {
  opened: FlowChange[];
  closed: FlowChange[];
  opened_count: number;
  closed_count: number;
  is_incomplete: boolean;
}

export interface Outcome {
  preview: { impact: Impact | null; flows: FlowDiff | null };
  warnings: string[];
}

export type Coverage = Record<
  "unheard_nodes" | "partial_nodes",
  { names: string[]; total_count: number }
>;

export interface Impact extends Coverage {
  group_count: number;
  unknown_pair_count: number;
  groups: {
    queued_change: number | null;
    rule: string;
    service: string;
    open_count: number;
    recent_count: number;
    pair_count: number;
    last_used_unix_ms: number;
    examples: { source: string; destination: string }[];
  }[];
}

export interface PolicyUsage extends Coverage {
  rules: {
    line: number;
    text: string;
    last_used_unix_ms: number | null;
    open_count: number;
    observed_ms: number;
  }[];
}

export interface FlowChange {
  source: string;
  destination: string;
  is_same_site: boolean;
  services: string[];
  source_count: number;
  destination_count: number;
  pair_count: number;
}

export interface MeshEvent {
  unix_ms: number;
  actor: string | null;
  change: number | null;
  message: string;
}

/** What an element can contain. A string becomes a text node, and false and null nothing. */
export type Content = Node | string | false | null | Content[];

/** Fetches the data of one screen and returns its elements. Called again for each refresh. */
export type View = (parameters: URLSearchParams, overview: Overview) => Promise<Content>;

export interface NodeExamples {
  names: string[];
  count: number;
}

export interface AdoptionStatus {
  change: number | null;
  unenrolled: NodeExamples;
  observing: NodeExamples;
  filtering: NodeExamples;
  switched: NodeExamples;
  unknown: NodeExamples;
  outdated: NodeExamples;
  incomplete_reports: NodeExamples;
  unenforced_pair_count: number;
  unknown_pair_count: number;
  denied_flows: { source: string; destination: string; service: string }[];
  denied_flow_count: number;
  fallbacks: { sender: string; receiver: string }[];
  fallback_count: number;
}

export interface AccessGrant {
  id: number;
  state: string;
  source: string;
  destination: string;
  services: string[];
  granted_by: string;
  message: string | null;
  expires_unix_ms: number;
  ended_unix_ms: number | null;
  end_change: number | null;
  unsupported_nodes: { total_count: number };
}

export interface PolicyPart {
  name: string;
  destinations: string[];
  policy_id: number;
  rule_count: number;
  open_count: number;
  queued_count: number;
}

export interface Trace {
  verdict: string;
  summary: string;
  next_command: string | null;
  next_command_node: string | null;
  policy: {
    is_allowed: boolean;
    source: string;
    destination: string;
    service: string;
    rules: { part: string | null; line: number; text: string }[];
    grants: AccessGrant[];
    notes: string[];
  };
  probe: { summary: string; round_trip_ms: number | null };
  source: TraceEnd;
  destination: TraceEnd;
}

export interface TraceEnd {
  node: NodeDetail;
  missing_report: string | null;
  report: {
    generation: number;
    lease_remaining_ms: number | null;
    stop_reason: string | null;
    network_error: string | null;
    local: { addresses: string[]; public_keys: string[] };
    peer: { addresses: string[]; public_keys: string[] } | null;
    is_allowed: boolean | null;
    path: { is_relayed: boolean; endpoint: string; handshake_age_ms: number } | null;
    is_on_old_mesh: boolean;
    applications: string;
    drops: {
      is_inbound: boolean;
      service: string;
      reason: string;
      packet_count: number;
      age_ms: number;
    }[];
  } | null;
}
