//! Mixes devices, gateways and their takeovers into the arbitrary entries.

use std::collections::BTreeMap;

use ceview_model::{DeviceLink, GatewayStatus, format_device_name};
use ceview_rollout::{DeviceRow, Notice};

use super::*;

const MAX_DEVICE_COUNT: u64 = 3;

fn get_token_hash(gateway_id: NodeId) -> TokenHash {
    TokenHash::from_secret(&gateway_id.0.to_le_bytes())
}

impl Generator {
    /// Draws from so few keys that they collide.
    fn draw_client_key(&mut self) -> ceview_model::WireguardKey {
        ceview_model::WireguardKey([self.sample_range(5) as u8; 32])
    }

    /// `revisions` has that of the last assignment of each gateway.
    fn draw_device_command(
        &mut self,
        index: u128,
        revisions: &BTreeMap<NodeId, u64>,
    ) -> Option<Command> {
        let number = self.sample_range(MAX_DEVICE_COUNT);
        let name = format_name((SLOT_COUNT + number) as usize);
        let action = match self.sample_range(24) {
            0 => Action::Remove(name),
            1..=3 => {
                let identity = create_identity((SLOT_COUNT + number) as usize, number as u8 % 2);
                let via = match self.sample_range(3) {
                    2 => format_name(0),
                    tag => create_identity(0, tag as u8).tags[0].clone(),
                };
                let (link, new_key) = match number {
                    0 => (DeviceLink::Lan(Ipv4Addr::new(192, 168, 1, 1)), None),
                    _ => {
                        let device = self.mesh.find_node(&name).ok();
                        let link =
                            device.and_then(|it| Some(self.mesh.get_device(it.id())?.0.link));
                        let key = self.draw_client_key();
                        (link.unwrap_or(DeviceLink::Wireguard(key)), link.and(Some(key)))
                    }
                };
                let reservations = vec![Reservation { identity, address: None }];
                let devices = vec![DeviceRow { name, via, link, new_key }];
                Action::ImportDevices { reservations, devices, seed: Default::default() }
            }
            4..=13 => {
                let node_id = self.mesh.find_node(&name).ok()?.id();
                let gateway_id = self.mesh.get_device(node_id)?.1.active_gateway?;
                let name = format_device_name(node_id);
                let enrollment =
                    Enrollment::new(get_token_hash(gateway_id), name, self.draw_keys());
                let mut enrollments = vec![enrollment];
                if let Some(Command::Enroll(others)) = self.draw_command(index) {
                    enrollments.extend(others);
                }
                return Some(Command::Enroll(enrollments));
            }
            _ => {
                let node_id = self.draw_node_id();
                let [heard_groups, claimed_groups, mirrored_groups] =
                    [(); 3].map(|()| vec![0, self.sample_range(3) as u32]);
                let revision = revisions.get(&node_id).copied().unwrap_or_default();
                let status = Box::new(GatewayStatus {
                    revision,
                    heard_groups,
                    claimed_groups,
                    mirrored_groups,
                    confirmed_keys: vec![self.draw_client_key()],
                    ..Default::default()
                });
                let report = Report::Gateway { token_hash: get_token_hash(node_id).into(), status };
                let reports = vec![(node_id, report)];
                return Some(Command::Reports { replica: ReplicaId(0), sequence: 0, reports });
            }
        };
        Operation::Other(action).to_command(&self.mesh, index, None)
    }
}

#[test]
fn arbitrary_takeovers_keep_the_mesh_consistent() {
    let (offline_deadline, grace) = (Duration::from_secs(60), Duration::from_secs(1));
    let settings = Settings { offline_deadline, grace, drain: grace, ..Settings::default() };
    let mut takeover_count = 0;
    for seed in 0..SEED_COUNT {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut generator = Generator { random, mesh: Mesh::default(), now_ms: 0 };
        for (index, operation) in (0..).zip(Operation::list_setup(&settings)) {
            generator.apply(operation.to_command(&generator.mesh, index, None));
        }
        let mut revisions = BTreeMap::new();
        for index in 100..600 {
            let command = match generator.sample_range(2) {
                0 => generator.draw_command(index),
                _ => generator.draw_device_command(index, &revisions),
            };
            for (node_id, notice) in generator.apply(command) {
                if let Notice::GatewayAssignment(assignment) = notice {
                    revisions.insert(node_id, assignment.revision);
                }
            }
            check_mesh(&generator.mesh, seed);
        }
        let mesh = &generator.mesh;
        let devices = mesh.iter_nodes().filter(|node| mesh.get_device(node.id()).is_some());
        takeover_count += devices.filter(|node| node.incarnation > 1).count() as u64;
        let bytes = mesh.encode();
        assert!(Mesh::decode(&bytes).unwrap().encode() == bytes, "seed={seed}");
    }
    assert!(takeover_count > SEED_COUNT / 10, "takeover_count={takeover_count}");
}
