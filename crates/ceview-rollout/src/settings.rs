//! The mesh-wide settings: their defaults, their limits and how a change of them is applied.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ceview_model::Identity;
use ceview_model::control::LeaseTerms;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::Refusal;

const MIN_LEASE: Duration = Duration::from_secs(1);
const DAY_SECONDS: u64 = 24 * 3600;
const MAX_DURATION: Duration = Duration::from_secs(10 * 365 * DAY_SECONDS);

/// Mesh-wide settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The lease duration, and the default deadline of a change (R17).
    pub offline_deadline: Duration,
    /// Overrides `offline_deadline`. A node with several of these tags gets the longest.
    pub offline_deadline_by_tag: BTreeMap<SmolStr, Duration>,
    /// Nodes with these tags resume from disk without a controller. Empty by default, because a
    /// rolled-back disk would then enforce removed rules; set it for nodes that reboot while their
    /// site is isolated (R19, `journal/leases-and-cut-off.md`).
    pub offline_start_tags: BTreeSet<SmolStr>,
    /// A rule change starts without waiting for earlier ones. Off by default, because two isolated
    /// nodes can then keep a flow that both its old and its new rules deny; turn it on where such a
    /// pair must not delay later changes for a whole lease (R9, `journal/wait-or-overlap.md`).
    pub is_overlapping: bool,
    /// How long a wave waits for live nodes that have not acknowledged.
    pub step_timeout: Duration,
    /// The time between the last switch acknowledgement and the retirement of old addresses.
    pub drain: Duration,
    /// How long a node may leave a change unanswered after its deadline before it is cut off.
    pub grace: Duration,
    /// How long a node counts as live after its controller stopped reporting.
    pub replica_timeout: Duration,
    pub peering_idle_timeout: Duration,
    /// A rule's two groups are peered ahead of use if the smaller has at most this many nodes...
    pub prepeer_small_group_size: u32,
    /// ...and the larger at most this many.
    pub prepeer_large_group_size: u32,
    /// Keys older than this are rotated without an operator.
    pub key_lifetime: Option<Duration>,
    /// Nodes with these tags carry other nodes' control sessions (R30). Empty by default, because a
    /// proxy opens a TCP port; set it for site servers, which takes most of the controllers' packets
    /// away (`journal/proxies.md`).
    #[serde(with = "ceview_model::encoding::added")]
    pub proxy_tags: BTreeSet<SmolStr>,
    /// The nodes of these sites, or of all for [`Settings::ALL_SITES`], resume from disk without a
    /// controller. Empty by default, because no node can tell a rolled-back disk from its own; set it for
    /// sites that must survive a reboot during a WAN outage (R19, `journal/offline-start.md`).
    #[serde(with = "ceview_model::encoding::added")]
    pub offline_start_sites: BTreeSet<SmolStr>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            offline_deadline: Duration::from_secs(24 * 3600),
            offline_deadline_by_tag: BTreeMap::new(),
            offline_start_tags: BTreeSet::new(),
            is_overlapping: false,
            step_timeout: Duration::from_secs(2),
            drain: Duration::from_secs(2),
            grace: Duration::from_secs(10),
            replica_timeout: Duration::from_secs(10),
            peering_idle_timeout: Duration::from_secs(6 * 3600),
            prepeer_small_group_size: 64,
            prepeer_large_group_size: 1024,
            key_lifetime: None,
            proxy_tags: BTreeSet::new(),
            offline_start_sites: BTreeSet::new(),
        }
    }
}

impl Settings {
    pub const ALL_SITES: &str = "*";

    pub fn has_offline_start(&self, site: &str) -> bool {
        [site, Self::ALL_SITES].iter().any(|&it| self.offline_start_sites.contains(it))
    }

    /// Lists each setting under the name that operators know it by.
    fn list_values(&self) -> Vec<(&'static str, String)> {
        let format = format_duration;
        let by_tag = self.offline_deadline_by_tag.iter();
        let by_tag: Vec<_> = by_tag.map(|(tag, &it)| format!("{tag}={}", format(it))).collect();
        let format_tags = |tags: &BTreeSet<SmolStr>| {
            format!("[{}]", Vec::from_iter(tags.iter().map(SmolStr::as_str)).join(","))
        };
        vec![
            ("offline_deadline", format(self.offline_deadline)),
            ("offline_deadline_by_tag", format!("[{}]", by_tag.join(","))),
            ("offline_start_tags", format_tags(&self.offline_start_tags)),
            ("overlap", self.is_overlapping.to_string()),
            ("step_timeout", format(self.step_timeout)),
            ("drain", format(self.drain)),
            ("grace", format(self.grace)),
            ("replica_timeout", format(self.replica_timeout)),
            ("peering_idle_timeout", format(self.peering_idle_timeout)),
            ("prepeer_small_group_size", self.prepeer_small_group_size.to_string()),
            ("prepeer_large_group_size", self.prepeer_large_group_size.to_string()),
            ("key_lifetime", self.key_lifetime.map_or("none".into(), format)),
            ("proxy_tags", format_tags(&self.proxy_tags)),
            ("offline_start_sites", format_tags(&self.offline_start_sites)),
        ]
    }

    /// Returns the audit message for replacing `previous` with these settings.
    pub(crate) fn describe_edit(&self, previous: &Self) -> String {
        let previous = previous.list_values();
        let values = self.list_values().into_iter().filter(|value| !previous.contains(value));
        let values: Vec<_> = values.map(|(name, value)| format!("{name}={value}")).collect();
        if values.is_empty() {
            "keep the settings".into()
        } else {
            format!("set {}", values.join(" "))
        }
    }

    pub(crate) fn get_lease_duration(&self, identity: &Identity) -> Duration {
        let overrides =
            identity.tags.iter().filter_map(|tag| self.offline_deadline_by_tag.get(tag));
        overrides.copied().max().unwrap_or(self.offline_deadline)
    }

    pub(crate) fn get_lease_terms(&self, identity: &Identity) -> LeaseTerms {
        let allows_offline_start =
            identity.tags.iter().any(|tag| self.offline_start_tags.contains(tag))
                || identity.site.as_ref().is_some_and(|site| self.has_offline_start(site));
        LeaseTerms { duration: self.get_lease_duration(identity), allows_offline_start }
    }
}

pub(crate) fn validate_settings(settings: &Settings) -> Result<(), Refusal> {
    let leases = settings.offline_deadline_by_tag.values().chain([&settings.offline_deadline]);
    let limits = leases
        .map(|&duration| ("offline_deadline", duration, MIN_LEASE))
        .chain(settings.key_lifetime.map(|duration| ("key_lifetime", duration, MIN_LEASE)))
        .chain([
            ("replica_timeout", settings.replica_timeout, 2 * MIN_LEASE),
            ("peering_idle_timeout", settings.peering_idle_timeout, MIN_LEASE),
            ("step_timeout", settings.step_timeout, Duration::ZERO),
            ("drain", settings.drain, Duration::ZERO),
            ("grace", settings.grace, Duration::ZERO),
        ]);
    for (name, duration, minimum) in limits {
        if !(minimum..=MAX_DURATION).contains(&duration) {
            let (duration, minimum) = (format_duration(duration), format_duration(minimum));
            let message = format!("{name}={duration} must be between {minimum} and 10 years");
            return Err(Refusal::invalid(message));
        }
    }
    let mut sites = settings.offline_start_sites.iter().filter(|&site| site != Settings::ALL_SITES);
    sites.try_for_each(|site| ceview_policy::validate_site(site).map_err(Refusal::invalid))?;
    let mut tags = settings
        .offline_deadline_by_tag
        .keys()
        .chain(&settings.offline_start_tags)
        .chain(&settings.proxy_tags);
    tags.try_for_each(|tag| ceview_policy::validate_tag(tag).map_err(Refusal::invalid))
}

/// Uses days as the largest unit. `humantime` writes 90 days as `2months 29days 2h 52m 48s`.
pub fn format_duration(duration: Duration) -> String {
    let day_count = duration.as_secs() / DAY_SECONDS;
    let remainder = duration - Duration::from_secs(day_count * DAY_SECONDS);
    match (day_count, humantime::format_duration(remainder)) {
        (0, text) => text.to_string(),
        _ if remainder.is_zero() => format!("{day_count}d"),
        (_, text) => format!("{day_count}d {text}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_are_written_without_months() {
        for text in ["0s", "500ms", "6h", "90d", "400d 1h 30m"] {
            assert_eq!(format_duration(humantime::parse_duration(text).unwrap()), text);
        }
    }
}
