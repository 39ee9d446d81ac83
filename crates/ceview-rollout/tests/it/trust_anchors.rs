//! Which nodes may still trust a retired certificate authority.

use ceview_model::control::{ClusterInfo, ControllerMessage};
use ceview_rollout::*;

use crate::admission::admit_key;
use crate::fleet::Fleet;

fn announce_anchors(fleet: &mut Fleet, trust_anchors: &[Vec<u8>]) {
    let cluster = ClusterInfo { trust_anchors: trust_anchors.to_vec(), ..ClusterInfo::default() };
    fleet.operate(Action::SetCluster(cluster)).unwrap();
}

#[test]
fn a_node_is_named_until_it_has_acknowledged_the_retirement() {
    let mut fleet = Fleet::new_site();
    let anchors = [vec![1], vec![2]];
    let list_names = |fleet: &Fleet| {
        let nodes = fleet.mesh.iter_nodes_with_retired_anchors(&anchors[1..]);
        Vec::from_iter(nodes.map(|node| node.name().to_string()))
    };
    announce_anchors(&mut fleet, &anchors);
    assert_eq!(list_names(&fleet).len(), 3);
    fleet.take_offline("scanner-1");
    fleet.freeze("scanner-2");
    announce_anchors(&mut fleet, &anchors[1..]);
    assert_eq!(list_names(&fleet), ["scanner-1", "scanner-2"]);

    let key = fleet.mesh.iter_identity_keys(fleet.get_id("scanner-1")).next().unwrap();
    let Admission::Accept(_, output) = admit_key(&fleet, key, fleet.get_view("scanner-1").head)
    else {
        panic!("scanner-1 is not admitted");
    };
    let mut messages = output.messages.iter();
    assert!(messages.any(|it| matches!(it, ControllerMessage::Cluster(_))));
    assert!(messages.any(|it| matches!(it, ControllerMessage::Update(_))));

    ["scanner-1", "scanner-2"].iter().for_each(|name| fleet.bring_online(name));
    fleet.take_offline("scanner-1");
    assert!(list_names(&fleet).is_empty());
}
