//! Turns the finish times of a phase's nodes, and the machines' counters, into its figures.

use std::collections::{BTreeMap, BTreeSet};

use crate::host::messages::NodeFinish;
use crate::phase::{ControllerTimes, Load, NodeClass, Percentiles, Phase, RoleLoad};
use crate::plan::Plan;

const MAX_CLASS_COUNT: usize = 8;

pub struct FinishedNode {
    pub finish: NodeFinish,
    /// From the start of the phase.
    pub time_ms: f64,
    /// Its session started during the phase.
    pub has_new_session: bool,
}

/// The loads of the machines that have one, by their indexes.
#[derive(Default)]
pub struct Loads {
    pub until_p90: BTreeMap<usize, Load>,
    pub after_p90: BTreeMap<usize, Load>,
    pub overall: BTreeMap<usize, Load>,
}

impl Phase {
    /// `nodes` is sorted by time.
    pub(super) fn add_nodes(&mut self, plan: &Plan, nodes: &[FinishedNode]) {
        let get_machine = |it: &FinishedNode| plan.fleet.locations.get_machine(it.finish.node);
        let mut last_times = BTreeMap::new();
        last_times.extend(nodes.iter().map(|it| (get_machine(it), it.time_ms)));
        self.node_count = nodes.len();
        self.nodes = Percentiles::compute(nodes.iter().map(|it| it.time_ms));
        self.machines = Percentiles::compute(last_times.into_values());
        self.last_node = nodes.last().map(|it| plan.fleet.get_node(it.finish.node).name.clone());
        let get_controller = |it: &FinishedNode| it.finish.controller.map_or(-1, i16::from);
        let get_group = |it: &FinishedNode| &plan.get_group(it.finish.node).name;
        let get_path = |it: &FinishedNode| if it.finish.is_proxied { "proxied" } else { "direct" };
        let get_session = |it: &FinishedNode| if it.has_new_session { "new" } else { "old" };
        self.slowest = BTreeMap::from([
            ("machine", list_slowest_classes(nodes, get_machine)),
            ("controller", list_slowest_classes(nodes, get_controller)),
            ("group", list_slowest_classes(nodes, get_group)),
            ("path", list_slowest_classes(nodes, get_path)),
            ("session", list_slowest_classes(nodes, get_session)),
        ]);
        let summarize_controller = |controller: usize| {
            let own = || nodes.iter().filter(|it| get_controller(it) == controller as i16);
            ControllerTimes {
                controller,
                is_leader: false,
                node_count: own().count(),
                nodes: Percentiles::compute(own().map(|it| it.time_ms)),
                stages_ms: BTreeMap::new(),
                load: None,
            }
        };
        self.controllers = (0..plan.placement.controller_count).map(summarize_controller).collect();
    }

    /// Follows [`Self::add_nodes`]. A machine with several roles counts for each.
    pub(super) fn add_loads(&mut self, plan: &Plan, leader: Option<usize>, loads: &Loads) {
        let placement = plan.placement;
        let others = (0..placement.controller_count).filter(|&index| Some(index) != leader);
        let has_nodes = |machine: &usize| !plan.fleet.locations.get_nodes(*machine).is_empty();
        let roles: [(_, BTreeSet<_>); 5] = [
            ("coordinator", [0].into()),
            ("leader", leader.iter().map(|&it| placement.locate_controller(it)).collect()),
            ("other_controllers", others.map(|it| placement.locate_controller(it)).collect()),
            ("relays", (0..plan.scenario.relays).map(|it| placement.locate_relay(it)).collect()),
            ("nodes", (0..placement.machine_count).filter(has_nodes).collect()),
        ];
        let summarize_roles = |loads: &BTreeMap<usize, Load>| {
            let summaries = roles.iter().filter_map(|(role, machines)| {
                let loads = machines.iter().filter_map(|&it| Some((it, loads.get(&it)?)));
                Some((*role, RoleLoad::summarize(&Vec::from_iter(loads))?))
            });
            summaries.collect()
        };
        self.load_until_p90 = summarize_roles(&loads.until_p90);
        self.load_after_p90 = summarize_roles(&loads.after_p90);
        for class in self.slowest.get_mut("machine").into_iter().flatten() {
            class.load = class.name.parse().ok().and_then(|it| loads.overall.get(&it)).cloned();
        }
        for times in &mut self.controllers {
            times.is_leader = Some(times.controller) == leader;
            times.load = loads.overall.get(&placement.locate_controller(times.controller)).cloned();
        }
    }
}

/// `nodes` is sorted by time. Returns the classes with the most nodes among its last 1%.
fn list_slowest_classes<Key: Ord + ToString>(
    nodes: &[FinishedNode],
    get_key: impl Fn(&FinishedNode) -> Key,
) -> Vec<NodeClass> {
    let first_slow_index = nodes.len() - nodes.len().div_ceil(100);
    let mut classes = BTreeMap::new();
    for (index, node) in nodes.iter().enumerate() {
        let class = classes.entry(get_key(node)).or_insert_with_key(|key| NodeClass {
            name: key.to_string(),
            node_count: 0,
            slow_count: 0,
            last_ms: 0.0,
            load: None,
        });
        class.node_count += 1;
        class.slow_count += usize::from(index >= first_slow_index);
        class.last_ms = node.time_ms;
    }
    let mut classes = Vec::from_iter(classes.into_values().filter(|it| it.slow_count > 0));
    classes.sort_by_key(|class| std::cmp::Reverse(class.slow_count));
    classes.truncate(MAX_CLASS_COUNT);
    classes
}

#[cfg(test)]
mod tests {
    use ceview_checker::Timestamp;

    use super::*;
    use crate::{PlanOptions, Scenario};

    #[test]
    fn slow_machine_is_named_and_finishes_with_its_last_node() {
        let scenario = Scenario::parse("groups = [{ name = 'a', count = 300 }]").unwrap();
        let options = PlanOptions { machine_count: 7, ..PlanOptions::default() };
        let plan = Plan::expand(scenario, options).unwrap();
        let build_node = |node: u32| {
            let is_slow = plan.fleet.locations.get_machine(node) == 5;
            let (time, controller) = (Timestamp::MIN, Some(u8::from(is_slow)));
            let finish =
                NodeFinish { node, time, connected_at: time, controller, is_proxied: false };
            let time_ms = f64::from(node + 1000 * u32::from(is_slow));
            FinishedNode { finish, time_ms, has_new_session: false }
        };
        let mut nodes = Vec::from_iter((0..300).map(build_node));
        nodes.sort_by(|a, b| a.time_ms.total_cmp(&b.time_ms));
        let mut phase = Phase::default();
        phase.add_nodes(&plan, &nodes);
        let machines = phase.machines.unwrap();
        assert_eq!((machines.p50_ms, machines.last_ms), (299.0, 1298.0));
        for (dimension, expected_name) in [("machine", "5"), ("controller", "1")] {
            let [class] = &phase.slowest[dimension][..] else { panic!("dimension={dimension}") };
            assert_eq!((&*class.name, class.slow_count, class.node_count), (expected_name, 3, 100));
        }
        assert_eq!(Vec::from_iter(phase.controllers.iter().map(|it| it.node_count)), [200, 100, 0]);
    }
}
