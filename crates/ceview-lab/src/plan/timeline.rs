//! Checks a scenario's timeline before anything runs.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use super::{Fleet, RuleCatalog};
use crate::scenario::{
    Action, Change, ControllerRole, ControllerTarget, Direction, Disk, Expectation, Fault,
    FaultKind, Link, Links, ProxyBehavior, Scenario, Trigger,
};

/// The name whose `done` event follows the `done` event of every change.
pub const ALL_CHANGES: &str = "changes";
const MAX_REPEAT_COUNT: usize = 100_000;
const MIN_MTU: u16 = 576;
const MAX_DURATION: Duration = Duration::from_secs(30 * 24 * 3600);
const NODE_STATES: &[&str] = &["live", "offline", "cut_off", "revoked", "proxied", "direct"];
const CHANGE_STATES: &[&str] = &["queued", "running", "enforced", "complete", "aborted", "open"];

/// Returns the steps of a change in order, each of which is an event.
pub fn list_steps(action: &Action) -> &'static [&'static str] {
    match action {
        Action::Policy(_) => &["saved", "running", "enforced"],
        Action::RotateKeys { .. } => {
            &["saved", "generate", "accept", "switch", "enforced", "retire"]
        }
        Action::Renumber { .. } => &["saved", "accept", "switch", "enforced", "retire"],
        _ => &[],
    }
}

pub(super) fn validate(scenario: &Scenario, fleet: &Fleet, rules: &RuleCatalog) -> Result<()> {
    validate_durations(scenario)?;
    let validator = Validator { scenario, fleet, rules, events: list_events(scenario)? };
    for change in &scenario.changes {
        validator
            .validate_change(change)
            .with_context(|| format!("in change {:?}", change.name))?;
    }
    for fault in &scenario.faults {
        validator.validate_fault(fault).with_context(|| format!("in fault {:?}", fault.name))?;
    }
    for expectation in &scenario.expectations {
        let result = validator.validate_expectation(expectation);
        result.with_context(|| format!("in expectation {:?}", expectation.name))?;
    }
    Ok(())
}

/// Keeps the arithmetic on instants from overflowing.
fn validate_durations(scenario: &Scenario) -> Result<()> {
    let Scenario { warmup, cooldown, timeout, recovery_timeout, .. } = *scenario;
    let mut durations = vec![warmup, cooldown, timeout, recovery_timeout];
    durations.extend(scenario.iter_triggers().map(|trigger| trigger.delay));
    durations.extend(scenario.regions.iter().map(|offset| offset.0));
    durations.extend(scenario.control_only.map(|options| options.confirm_delay));
    durations.extend(scenario.flows.iter().map(|flow| flow.interval));
    durations.extend(scenario.changes.iter().map(|change| change.pause));
    durations.extend(scenario.expectations.iter().filter_map(|expectation| expectation.within));
    let mut links = Vec::from_iter(scenario.groups.iter().map(|group| group.link));
    links.extend(scenario.uplinks.iter().filter_map(|entry| entry.link).chain(scenario.sites.lan));
    for fault in &scenario.faults {
        durations.extend(
            [fault.duration, fault.mean_online, fault.mean_offline, fault.latency]
                .into_iter()
                .flatten(),
        );
        links.extend(fault.link);
    }
    for Link { delay, jitter, loss, mtu, .. } in links {
        if let Some(mtu) = mtu {
            ensure!(mtu >= MIN_MTU, "mtu={mtu} is below {MIN_MTU}");
        }
        ensure!((0.0..1.0).contains(&loss), "loss={loss} is not a probability; write 1% as 0.01");
        durations.extend([delay, jitter]);
    }
    let longest = humantime::format_duration(durations.into_iter().max().unwrap_or_default());
    ensure!(
        *longest.get_ref() <= MAX_DURATION,
        "the duration {longest} is over the limit of 30 days"
    );
    Ok(())
}

/// Returns the events of each item of the timeline, by the item's name.
fn list_events(scenario: &Scenario) -> Result<BTreeMap<&str, Vec<&'static str>>> {
    let changes = scenario.changes.iter().map(|change| {
        let steps = list_steps(&change.action);
        let extra: &[&str] = if steps.is_empty() { &[] } else { &["complete", Trigger::EACH_STEP] };
        (&change.name, [&["start", "done"], steps, extra].concat())
    });
    let faults = scenario.faults.iter().map(|fault| (&fault.name, vec!["start", "done"]));
    let expectations = scenario.expectations.iter().map(|item| (&item.name, vec!["done"]));
    let mut events = BTreeMap::from([(ALL_CHANGES, vec!["done"])]);
    for (name, item_events) in changes.chain(faults).chain(expectations) {
        ensure!(!name.contains(['.', '+']), "the name {name:?} contains '.' or '+'");
        ensure!(events.insert(name, item_events).is_none(), "the name {name:?} is already in use");
    }
    Ok(events)
}

struct Validator<'a> {
    scenario: &'a Scenario,
    fleet: &'a Fleet,
    rules: &'a RuleCatalog,
    events: BTreeMap<&'a str, Vec<&'static str>>,
}

impl Validator<'_> {
    fn validate_trigger(&self, trigger: &Trigger, allows_each_step: bool) -> Result<()> {
        let Some((name, event)) = trigger.split_event() else { return Ok(()) };
        let events = self.events.get(name);
        let events =
            events.with_context(|| format!("no item of the timeline is named {name:?}"))?;
        ensure!(
            events.contains(&event),
            "{name:?} has no event {event:?}; use {}",
            events.join(", ")
        );
        let is_each_step = event == Trigger::EACH_STEP;
        ensure!(allows_each_step || !is_each_step, "only a fault's `at` can be {trigger}");
        Ok(())
    }

    /// An item without nodes would do nothing, or always hold.
    fn validate_selection(&self, names: &[String]) -> Result<()> {
        ensure!(!self.fleet.select(names)?.is_empty(), "{names:?} selects no node");
        Ok(())
    }

    fn validate_change_name(&self, name: &str) -> Result<()> {
        let mut changes = self.scenario.changes.iter();
        let is_known =
            changes.any(|item| item.name == name && !list_steps(&item.action).is_empty());
        ensure!(is_known, "no rule change, rotation or renumber is named {name:?}");
        Ok(())
    }

    fn validate_change(&self, change: &Change) -> Result<()> {
        let repeat = change.repeat;
        ensure!(
            (1..=MAX_REPEAT_COUNT).contains(&repeat),
            "repeat={repeat} is not between 1 and {MAX_REPEAT_COUNT}"
        );
        ensure!(
            change.applied_within.is_none()
                || !list_steps(&change.action).is_empty() && change.refused.is_none(),
            "only a saved rule change, rotation or renumber takes applied_within"
        );
        change.at.iter().try_for_each(|trigger| self.validate_trigger(trigger, false))?;
        match &change.action {
            Action::Policy(edit) => {
                for pattern in edit.add.iter().chain(edit.remove.iter()).chain(edit.toggle.iter()) {
                    self.rules.validate_edit(pattern)?;
                }
                edit.retag.iter().try_for_each(|retag| self.validate_selection(&retag.nodes))
            }
            Action::RotateKeys { tag: Some(_), node: Some(_), .. } => {
                bail!("give tag or node, not both")
            }
            Action::RotateKeys { node: Some(node), .. } => self.fleet.find_node(node).map(drop),
            Action::GrantAccess { rule, .. } => self.rules.validate_edit(rule),
            Action::Revoke(nodes) | Action::ConfirmDown(nodes) => self.validate_selection(nodes),
            Action::Advance { change: name, .. }
            | Action::Revert { change: name, .. }
            | Action::Abort(name)
            | Action::ApproveRetire(name)
            | Action::ApproveCutOff(name) => self.validate_change_name(name),
            Action::RotateKeys { .. } | Action::Renumber { .. } | Action::Settings(_) => Ok(()),
        }
    }

    fn validate_fault(&self, fault: &Fault) -> Result<()> {
        use FaultKind::{
            Churn, Clone, Degrade, HostileProxy, Isolate, Pause, Restore, SlowDisk, Stuck,
        };
        let kind = fault.kind;
        self.validate_trigger(&fault.at, true)?;
        self.validate_trigger(&fault.disk_from, false)?;
        fault.until.iter().try_for_each(|trigger| self.validate_trigger(trigger, false))?;
        validate_fault_keys(fault)?;
        if kind == Restore {
            let all = [ControllerTarget::Role(ControllerRole::All)];
            ensure!(
                fault.controllers.as_deref() == Some(&all) && fault.has_end(),
                "a restore needs controllers = \"all\", and `for` or `until`"
            );
            let restores = self.scenario.faults.iter().filter(|other| other.kind == Restore);
            ensure!(restores.count() == 1, "a scenario has at most one restore");
        }
        if let Some(relays) = &fault.relays {
            let is_supported =
                matches!(kind, FaultKind::Kill | FaultKind::Stop | Pause | FaultKind::Remove);
            ensure!(
                is_supported
                    && fault.disk == Disk::Current
                    && fault.controllers.is_none()
                    && fault.nodes.is_none(),
                "a fault of relays is kill, stop, pause or remove, and takes no disk or other target"
            );
            let count = self.scenario.relays;
            let is_valid = !relays.is_empty() && relays.iter().all(|&index| index < count);
            ensure!(
                is_valid,
                "`relays` needs indexes below {count}, the scenario's count of relays"
            );
            return Ok(());
        }
        ensure!(kind != FaultKind::Remove, "kind=remove applies only to relays");
        match (&fault.controllers, &fault.nodes) {
            (Some(targets), None) => {
                ensure!(
                    !matches!(
                        kind,
                        Isolate | Stuck | Degrade | Churn | SlowDisk | Clone | HostileProxy
                    ),
                    "kind={kind} applies only to nodes"
                );
                ensure!(!targets.is_empty(), "`controllers` names no controller");
                let count = self.scenario.controllers + self.scenario.non_voters;
                for target in targets.iter() {
                    if let ControllerTarget::Index(index) = *target {
                        ensure!(
                            index < count,
                            "controller={index} does not exist; there are {count}"
                        );
                    }
                }
                Ok(())
            }
            (None, Some(nodes)) => {
                ensure!(
                    kind != Pause || fault.has_end(),
                    "a pause of nodes needs `for` or `until`"
                );
                self.validate_selection(nodes)
            }
            _ => bail!("give either controllers or nodes"),
        }
    }

    fn validate_expectation(&self, expectation: &Expectation) -> Result<()> {
        self.validate_trigger(&expectation.at, false)?;
        ensure!(
            expectation.held_parts.is_some() == expectation.max_delay.is_some(),
            "give held_parts and max_delay together"
        );
        if let Some(parts) = &expectation.held_parts {
            let Expectation { change, nodes, state, waits_for, unavailable, .. } = expectation;
            let has_subject = change.is_some() || nodes.is_some() || *unavailable;
            ensure!(
                !has_subject && state.is_empty() && waits_for.is_none(),
                "held_parts takes only max_delay"
            );
            for part in parts.iter() {
                ensure!(
                    self.rules.parts.iter().flatten().any(|it| it == part),
                    "no rule has part={part:?}"
                );
            }
            return Ok(());
        }
        let states = match (&expectation.change, &expectation.nodes, expectation.unavailable) {
            (Some(change), None, false) => {
                self.validate_change_name(change).map(|()| CHANGE_STATES)?
            }
            (None, Some(nodes), false) => self.validate_selection(nodes).map(|()| NODE_STATES)?,
            (None, None, true) => {
                let is_alone = expectation.state.is_empty() && expectation.waits_for.is_none();
                ensure!(is_alone, "unavailable takes neither state nor waits_for");
                return Ok(());
            }
            _ => bail!("give one of change, nodes and unavailable, or held_parts"),
        };
        ensure!(!expectation.state.is_empty(), "give a state: {}", states.join(", "));
        for state in expectation.state.iter() {
            ensure!(
                states.contains(&state.as_str()),
                "state={state:?} is not one of {}",
                states.join(", ")
            );
        }
        if let Some(nodes) = &expectation.waits_for {
            ensure!(expectation.change.is_some(), "waits_for needs a change");
            self.validate_selection(nodes)?;
        }
        Ok(())
    }
}

/// Refuses the keys that would have no effect on a fault of this kind.
fn validate_fault_keys(fault: &Fault) -> Result<()> {
    use FaultKind::{
        Churn, Degrade, External, HostileProxy, Kill, Partition, SlowDisk, Stop, Stuck,
    };
    let kind = fault.kind;
    ensure!(fault.duration.is_none() || fault.until.is_none(), "give `for` or `until`, not both");
    let is_restart = matches!(kind, Kill | Stop);
    ensure!(is_restart || fault.disk == Disk::Current, "only kill and stop take a disk");
    ensure!(fault.link.is_some() == (kind == Degrade), "degrade, and no other kind, takes a link");
    ensure!(
        fault.behavior.is_some() == (kind == HostileProxy),
        "hostile_proxy, and no other kind, takes a behavior"
    );
    let is_slow = matches!(fault.behavior, Some(ProxyBehavior::Trickle | ProxyBehavior::Delay));
    ensure!(
        fault.latency.is_some() == (kind == SlowDisk || is_slow),
        "slow_disk, trickle and delay, and no other fault, take a latency"
    );
    if let Some(fraction) = fault.proxy_fraction {
        ensure!(fraction > 0.0 && fraction <= 1.0, "proxy_fraction={fraction} is not in (0, 1]");
        let is_supported = matches!(kind, Kill | Stop | Partition | Stuck | HostileProxy);
        ensure!(
            is_supported && fault.nodes.is_some() && fault.disk == Disk::Current,
            "proxy_fraction needs nodes, their current disks, and kill, stop, partition, stuck or hostile_proxy"
        );
    }
    let means = [fault.mean_online, fault.mean_offline].map(|mean| mean.unwrap_or_default());
    let has_means = means.iter().all(|mean| !mean.is_zero());
    ensure!(
        has_means == (kind == Churn),
        "churn, and no other kind, takes mean_online and mean_offline"
    );
    ensure!(
        fault.has_end() || fault.disk == Disk::Current,
        "a disk needs a restart; give `for` or `until`"
    );
    ensure!(
        fault.needs_disk_copy() || fault.disk_from == Trigger::default(),
        "disk_from needs disk = \"old\""
    );
    ensure!(
        matches!(kind, Partition | External)
            || (fault.direction, fault.links) == (Direction::Both, Links::All),
        "only partition and external take direction and links"
    );
    Ok(())
}
