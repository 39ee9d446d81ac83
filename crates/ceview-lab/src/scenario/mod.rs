//! The scenario file, as written. `docs/lab.md` is its reference.

mod file;
mod timeline;
mod trigger;

use std::collections::BTreeMap;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use anyhow::{Result, ensure};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

pub use timeline::*;
pub use trigger::Trigger;

const FORMAT_VERSION: u32 = 1;

/// A setting's name and value, as the operator API takes them.
pub type Settings = BTreeMap<String, serde_json::Value>;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub version: u32,
    /// A scenario file that this one overrides, relative to this one.
    pub extends: Option<std::path::PathBuf>,
    pub seed: u64,
    /// Multiplies with `--scale`.
    pub scale: f64,
    pub range: Ipv4Net,
    pub controllers: usize,
    pub non_voters: usize,
    /// The number of dedicated relays.
    pub relays: usize,
    /// Confines each controller to this many cores.
    pub controller_cores: Option<NonZeroUsize>,
    /// The round trip between two regions is the difference of their entries.
    pub regions: Vec<RegionOffset>,
    /// What the network interface of each controller can send.
    pub controller_packets_per_second: Option<NonZeroU32>,
    pub control_only: Option<ControlOnly>,
    /// The number of tests in every policy.
    pub policy_tests: usize,
    pub nodes_per_process: usize,
    /// Traffic time before the `start` event, after every allowed flow has answered.
    #[serde(with = "ceview_api::duration")]
    pub warmup: Duration,
    /// Traffic time after the last item of the timeline.
    #[serde(with = "ceview_api::duration")]
    pub cooldown: Duration,
    /// Limits each phase of the set-up, and the timeline as a whole.
    #[serde(with = "ceview_api::duration")]
    pub timeout: Duration,
    /// How long a node or flow may take to work again after a fault.
    #[serde(with = "ceview_api::duration")]
    pub recovery_timeout: Duration,
    /// Precedes each rule change with a dry run, which must name the flows that the change ends.
    pub check_impact: bool,
    /// Gives each full agent that can reach proxies two of them as `--control-proxy`.
    pub enroll_through_proxies: bool,
    pub sites: Sites,
    pub settings: Settings,
    pub groups: Vec<Group>,
    pub sets: BTreeMap<String, NodeSet>,
    pub uplinks: Vec<UplinkOverride>,
    pub rules: Vec<RuleTemplate>,
    pub flows: Vec<FlowGroup>,
    pub changes: Vec<Change>,
    pub faults: Vec<Fault>,
    pub expectations: Vec<Expectation>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            version: FORMAT_VERSION,
            extends: None,
            seed: 1,
            scale: 1.0,
            range: Ipv4Net::new_assert([10, 10, 0, 0].into(), 16),
            controllers: 3,
            non_voters: 0,
            relays: 0,
            controller_cores: None,
            regions: Vec::new(),
            controller_packets_per_second: None,
            control_only: None,
            policy_tests: 0,
            nodes_per_process: 5000,
            warmup: Duration::from_millis(500),
            cooldown: Duration::from_millis(500),
            timeout: Duration::from_secs(120),
            recovery_timeout: Duration::from_secs(10),
            check_impact: false,
            enroll_through_proxies: false,
            sites: Sites::default(),
            settings: Settings::new(),
            groups: Vec::new(),
            sets: BTreeMap::new(),
            uplinks: Vec::new(),
            rules: Vec::new(),
            flows: Vec::new(),
            changes: Vec::new(),
            faults: Vec::new(),
            expectations: Vec::new(),
        }
    }
}

impl Scenario {
    pub fn parse(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        let version = scenario.version;
        ensure!(version == FORMAT_VERSION, "version={version} is unknown; use {FORMAT_VERSION}");
        Ok(scenario)
    }

    pub fn has_operators(&self) -> bool {
        self.changes
            .iter()
            .any(|change| matches!(&change.action, Action::Policy(edit) if edit.operator.is_some()))
    }

    /// A retag needs the whole text.
    pub fn has_merged_edits(&self) -> bool {
        let retags = |action: &Action| matches!(action, Action::Policy(it) if !it.retag.is_empty());
        self.has_operators() && !self.changes.iter().any(|change| retags(&change.action))
    }

    pub fn has_controller_partitions(&self) -> bool {
        self.faults
            .iter()
            .any(|fault| fault.kind == FaultKind::Partition && fault.controllers.is_some())
    }

    /// Returns whether the lab has to see the traffic between the controllers.
    pub fn needs_peer_proxies(&self) -> bool {
        self.has_controller_partitions()
            || !self.regions.is_empty()
            || self.controller_packets_per_second.is_some()
    }

    /// Returns whether `settings` make a node with `tags` a proxy.
    pub fn has_proxy_tag(settings: &Settings, tags: &[String]) -> bool {
        let proxy_tags = settings.get("proxy_tags").and_then(serde_json::Value::as_array);
        proxy_tags.into_iter().flatten().any(|tag| tags.iter().any(|it| tag == it.as_str()))
    }

    /// Iterates over the initial settings, and then over those that changes set.
    pub fn iter_settings(&self) -> impl Iterator<Item = &Settings> {
        let changed = self.changes.iter().filter_map(|change| match &change.action {
            Action::Settings(settings) => Some(settings),
            _ => None,
        });
        std::iter::once(&self.settings).chain(changed)
    }

    pub fn iter_triggers(&self) -> impl Iterator<Item = &Trigger> {
        let faults = self
            .faults
            .iter()
            .flat_map(|fault| fault.until.iter().chain([&fault.at, &fault.disk_from]));
        let expectations = self.expectations.iter().map(|expectation| &expectation.at);
        self.changes.iter().flat_map(|change| &change.at).chain(faults).chain(expectations)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RegionOffset(#[serde(with = "ceview_api::duration")] pub Duration);

/// Adds nodes that speak the control protocol, and have no data plane or disk.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ControlOnly {
    /// Takes the place of [`Scenario::scale`] for these nodes.
    pub scale: f64,
    /// The time from a key switch until a node confirms it, which stands for the handshakes.
    #[serde(default = "get_default_confirm_delay", with = "ceview_api::duration")]
    pub confirm_delay: Duration,
    /// Every node and proxy uses the intervals of a metered link. That removes most of an idle mesh's
    /// CPU time, so a machine can run more nodes. It is off by default because that cost is real.
    /// Turn it on to study the log and `apply` at a size that does not run otherwise
    /// (`journal/control-plane-baseline.md`).
    #[serde(default)]
    pub slow_heartbeats: bool,
    /// These nodes run only on CPUs that the controllers and the full agents leave idle, as if those had
    /// machines of their own. It is off by default because other work on the machine can then starve
    /// them. Turn it on to read the full agents' latency on an idle machine
    /// (`journal/pipelined-fan-out.md`).
    #[serde(default)]
    pub low_priority: bool,
}

fn get_default_confirm_delay() -> Duration {
    Duration::from_millis(200)
}

/// One value, or an array of them.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "expected a value or an array of values")]
pub enum OneOrMany<T> {
    Many(Vec<T>),
    One(T),
}

impl<T> Default for OneOrMany<T> {
    fn default() -> Self {
        Self::Many(Vec::new())
    }
}

impl<T> std::ops::Deref for OneOrMany<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        match self {
            Self::One(value) => std::slice::from_ref(value),
            Self::Many(values) => values,
        }
    }
}

/// The union of the named groups, sets and nodes. `all` is every node.
pub type Selection = OneOrMany<String>;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sites {
    pub count: usize,
    /// The count below which `--scale` does not go.
    pub min_count: usize,
    /// The Zipf exponent of the sites' sizes. Site 0 is the largest.
    pub skew: f64,
    /// The conditions between two nodes of a site, which then bypass their links and their NAT.
    pub lan: Option<Link>,
}

impl Default for Sites {
    fn default() -> Self {
        Self { count: 1, min_count: 1, skew: 0.0, lan: None }
    }
}

/// Nodes named `NAME-0`, `NAME-1` and so on.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    pub count: usize,
    /// The count below which `--scale` does not go.
    #[serde(default = "get_one")]
    pub min_count: usize,
    /// Whether `--scale` applies to `count`.
    #[serde(default = "get_true")]
    pub scale: bool,
    /// May contain `{site}` and `{shard}`. The default is `tag:NAME`.
    pub tags: Option<Vec<String>>,
    /// Spreads the nodes over the sites.
    #[serde(default)]
    pub per_site: bool,
    /// With `per_site`: only this share of the sites, the largest ones, get such nodes.
    pub site_fraction: Option<f64>,
    /// `{shard}` is the node's index modulo this.
    #[serde(default = "get_one")]
    pub shards: usize,
    #[serde(default)]
    pub link: Link,
    /// Uses the heartbeat of a metered link, and counts the control bytes.
    #[serde(default)]
    pub metered: bool,
    /// With `metered`, full agents run with `--sparse-heartbeats`.
    #[serde(default)]
    pub sparse_heartbeats: bool,
    /// Any node can open a connection to these, so as proxies they serve the nodes without a site.
    #[serde(default)]
    pub public: bool,
}

/// Changes how some nodes are connected. A later entry overrides an earlier one.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UplinkOverride {
    pub nodes: Selection,
    /// Replaces the link of the nodes' group.
    pub link: Option<Link>,
    pub nat: Option<NatKind>,
}

/// Both kinds let a datagram in only from an address and port that the node has sent to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NatKind {
    /// One public port for all destinations.
    Cone,
    /// Another public port for each destination.
    Symmetric,
}

/// The conditions of each direction of a node's link, for control and tunnel traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Link {
    #[serde(with = "ceview_api::duration")]
    pub delay: Duration,
    #[serde(with = "ceview_api::duration")]
    pub jitter: Duration,
    /// A probability from 0 to 1.
    pub loss: f64,
    /// The rate of IP packets.
    pub rate_kbit_s: Option<NonZeroU32>,
    /// A larger IP packet is dropped, and no ICMP message says so.
    pub mtu: Option<u16>,
    pub block_udp: bool,
}

impl Link {
    pub fn combine_worst(self, other: Self) -> Self {
        let (delay, jitter) = (self.delay.max(other.delay), self.jitter.max(other.jitter));
        Self {
            delay,
            jitter,
            loss: self.loss.max(other.loss),
            block_udp: self.block_udp || other.block_udp,
            ..self
        }
    }
}

/// The nodes of `from` that pass every filter, or a seeded sample of them.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSet {
    pub from: Selection,
    #[serde(default)]
    pub except: Selection,
    pub sites: Option<OneOrMany<usize>>,
    pub machines: Option<OneOrMany<usize>>,
    pub count: Option<usize>,
    #[serde(default = "get_one")]
    pub min_count: usize,
    pub fraction: Option<f64>,
}

/// One grant, or one for each site and repetition.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RuleTemplate {
    pub name: String,
    /// Selectors, which may contain `{site}` and `{index}`.
    pub src: OneOrMany<String>,
    pub dst: OneOrMany<String>,
    /// `udp:7000`, `tcp:8000-8010` or `*`. Each repetition shifts the ports by one.
    pub ip: OneOrMany<String>,
    #[serde(default)]
    pub per_site: bool,
    /// Adds `"same": "site"`. A node has a site if one of its tags is `site:NAME`.
    #[serde(default)]
    pub same_site: bool,
    #[serde(default = "get_one")]
    pub repeat: usize,
    /// Whether the first policy contains the rule.
    #[serde(default = "get_true")]
    pub enabled: bool,
    /// Only makes the policy long. The checker does not learn of it, so no flow may depend on it.
    #[serde(default)]
    pub filler: bool,
    /// The part of the policy that has the rule. It may contain `{site}`.
    pub part: Option<String>,
}

/// Flows between pairs of nodes. The policy, not the scenario, decides which are forbidden.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FlowGroup {
    pub name: String,
    pub from: Option<Selection>,
    pub to: Option<Selection>,
    /// Uses the pairs of these earlier flow groups. `from` and `to` then filter them.
    #[serde(default)]
    pub over: OneOrMany<String>,
    /// Swaps the ends of the pairs in `over`.
    #[serde(default)]
    pub reverse: bool,
    /// The number of destinations of each source.
    #[serde(default = "get_one")]
    pub fanout: usize,
    #[serde(default)]
    pub same_site: bool,
    /// The Zipf exponent of the choice of destinations.
    #[serde(default)]
    pub skew: f64,
    /// Keeps a seeded sample of the pairs.
    pub count: Option<usize>,
    /// Keeps a seeded sample of the pairs whose source is in each site.
    pub count_per_site: Option<usize>,
    #[serde(default)]
    pub protocol: Protocol,
    pub port: u16,
    #[serde(with = "ceview_api::duration")]
    pub interval: Duration,
    /// Each probe has a TCP connection of its own.
    #[serde(default)]
    pub short: bool,
    /// The source ignores its own rules for this flow, as a hostile node would.
    #[serde(default)]
    pub skip_egress_check: bool,
    /// The name of a renumber. Each probe opens a new flow to the destination's first address,
    /// which must fail once that change is complete.
    pub retired_by: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    #[default]
    Udp,
    Tcp,
}

fn get_one() -> usize {
    1
}

fn get_true() -> bool {
    true
}
