//! Feeds the mesh reports that no correct node would send. Every replica applies the same entry,
//! so one panic would stop all controllers.

use std::net::Ipv4Addr;
use std::time::Duration;

use ceview_model::control::PeerTarget;
use ceview_model::{Generation, IdentityKey, NodeId, WireguardKey};
use ceview_rollout::{
    Action, ChangeKind, Command, Enrollment, Entry, Mesh, PublicKeys, ReplicaId, Report,
    Reservation, Resync, Settings, Stamp, TokenHash, TokenScope,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::operation::{INITIAL_RANGE, get_token_secret};
use crate::policy::{create_identity, format_name};
use crate::{Grant, Operation, RuleChange};

mod devices;

const SLOT_COUNT: u64 = 4;
const SEED_COUNT: u64 = 1000;

struct Generator {
    random: Xoshiro256PlusPlus,
    mesh: Mesh,
    now_ms: u64,
}

impl Generator {
    fn sample_range(&mut self, count: u64) -> u64 {
        self.random.random_range(0..count)
    }

    /// Keys come from a small set, so that offers collide with keys in use.
    fn draw_keys(&mut self) -> PublicKeys {
        let bytes = [1 + self.sample_range(40) as u8; 32];
        PublicKeys { wireguard: WireguardKey(bytes), identity: IdentityKey(bytes) }
    }

    fn draw_node_id(&mut self) -> NodeId {
        NodeId(self.sample_range(2 * SLOT_COUNT) as u32)
    }

    fn draw_report(&mut self, node_id: NodeId) -> Report {
        let (head, other, keys) = (self.mesh.head(), self.draw_node_id(), self.draw_keys());
        let generation = Generation((head.generation.0 + 1).saturating_sub(self.sample_range(4)));
        let node = self.mesh.get_node(node_id);
        let (incarnation, epoch) = node.map_or((0, 0), |node| (node.incarnation, node.lease.epoch));
        let request =
            node.and_then(|_| self.mesh.build_view(node_id).key_request).unwrap_or(generation);
        match self.sample_range(15) {
            0 => Report::Online,
            1 => Report::Offline,
            2 => Report::RequestLease { request_id: 0 },
            3 => Report::ReleaseLease { epoch },
            4 | 5 => Report::OfferKeys { request, keys: keys.into() },
            6 if self.sample_range(2) == 0 => {
                Report::ConfirmKeysThrough { generation, exceptions: vec![self.draw_node_id()] }
            }
            6 => Report::ConfirmKeys {
                generation,
                owners: vec![node_id, other, self.draw_node_id()],
            },
            7 | 8 => Report::RequestPeering(PeerTarget::Name(format_name(other.0 as usize))),
            9 => Report::Idle(vec![other, self.draw_node_id(), node_id]),
            10 => {
                let held_keys = (1..=40)
                    .filter(|_| self.sample_range(4) > 0)
                    .map(|it| IdentityKey([it; 32]))
                    .collect();
                Report::Resync(Box::new(Resync {
                    incarnation,
                    held_keys,
                    offer: (self.sample_range(3) > 0).then_some((request, keys)),
                    instance: ceview_model::InstanceId(self.sample_range(2)),
                    ..Resync::default()
                }))
            }
            11 => {
                let stored = Generation(self.sample_range(head.generation.0 + 2));
                Report::EarlyAck { epoch: head.epoch, generation, stored }
            }
            _ => Report::Ack { epoch: head.epoch, generation },
        }
    }

    fn draw_operation(&mut self) -> Operation {
        let [slot, other] = [(); 2].map(|()| self.sample_range(SLOT_COUNT) as usize);
        let range = self.mesh.get_range().unwrap();
        match self.sample_range(18) {
            0..=2 => Operation::ChangeRules(RuleChange {
                grants: Some(vec![Grant::allow_all(1 + self.sample_range(2) as u16)]),
                retags: vec![(slot, other as u8)],
                is_overlapping: self.sample_range(4) == 0,
                is_serial: self.sample_range(2) == 0,
                part: 0,
                ..RuleChange::default()
            }),
            3 => Operation::ChangeRules(RuleChange::from_grants([Grant::between(slot, other, 1)])),
            4 => Operation::Renumber("10.20.0.0/29".parse().unwrap()),
            5 => Operation::Renumber(INITIAL_RANGE),
            6 => Operation::Move(
                slot,
                Ipv4Addr::from_bits(range.network().to_bits() + self.sample_range(8) as u32),
            ),
            7 => Operation::Rotate(None),
            8 => Operation::Rotate(Some(slot)),
            9 | 10 => Operation::Abort(
                [ChangeKind::Policy, ChangeKind::Renumber, ChangeKind::KeyRotation][other % 3],
            ),
            11 => Operation::Revoke(slot),
            12 => Operation::ConfirmDown(slot),
            13 => Operation::Other(Action::Remove(format_name(slot))),
            14 => Operation::Other(Action::StartRecoveryEpoch),
            15 => Operation::create_token(
                get_token_secret(3 + self.sample_range(3) as u8),
                TokenScope::Replace { name: format_name(slot) },
            ),
            _ => Operation::Other(Action::ImportInventory(vec![Reservation {
                identity: create_identity(slot, 0),
                address: None,
            }])),
        }
    }

    fn draw_command(&mut self, index: u128) -> Option<Command> {
        match self.sample_range(8) {
            0 => {
                let deadline = Duration::from_secs(self.sample_range(10));
                self.draw_operation().to_command(&self.mesh, index, Some(deadline))
            }
            1 => {
                let draw_enrollment = |_| {
                    Enrollment::new(
                        TokenHash::from_secret(&get_token_secret(self.sample_range(6) as u8)),
                        format_name(self.sample_range(SLOT_COUNT) as usize),
                        self.draw_keys(),
                    )
                };
                Some(Command::Enroll((0..2).map(draw_enrollment).collect()))
            }
            _ => {
                let node_ids: Vec<_> =
                    (0..self.sample_range(12)).map(|_| self.draw_node_id()).collect();
                let reports = node_ids.into_iter().map(|id| (id, self.draw_report(id))).collect();
                Some(Command::Reports {
                    replica: ReplicaId(self.sample_range(2)),
                    sequence: 0,
                    reports,
                })
            }
        }
    }

    fn apply(&mut self, command: Option<Command>) -> Vec<(NodeId, ceview_rollout::Notice)> {
        self.now_ms += self.sample_range(400);
        let stamp = Stamp { clock_id: 0, monotonic_ms: self.now_ms, unix_ms: self.now_ms };
        let mut notices = Vec::new();
        self.mesh.apply(&Entry { stamp, command: command.unwrap_or(Command::Tick) }, &mut notices);
        notices
    }
}

/// Reads everything that the API can, and checks that no address has two owners.
fn check_mesh(mesh: &Mesh, seed: u64) {
    for change in mesh.iter_open_changes() {
        let progress = mesh.get_progress(change.id);
        assert!(
            progress.steps.iter().all(|step| step.done_count <= step.total_count),
            "seed={seed}: {progress:?}"
        );
        mesh.predict_waits(change.id, &progress);
        // The API looks these nodes up, and panics if one was deleted.
        let awaited = progress.pending_responses.iter().map(|response| response.node_id);
        let ends = progress.open_flows.iter().flat_map(|flow| [flow.source, flow.destination]);
        assert!(
            awaited.chain(ends).all(|id| mesh.get_node(id).is_some()),
            "seed={seed}: {progress:?}"
        );
    }
    mesh.check_invariants().unwrap_or_else(|error| panic!("seed={seed}: {error}"));
}

#[test]
fn arbitrary_reports_keep_the_mesh_consistent() {
    let (offline_deadline, grace) = (Duration::from_secs(15), Duration::from_secs(1));
    let settings = Settings { offline_deadline, grace, drain: grace, ..Settings::default() };
    for seed in 0..SEED_COUNT {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut generator = Generator { random, mesh: Mesh::default(), now_ms: 0 };
        for (index, operation) in (0..).zip(Operation::list_setup(&settings)) {
            generator.apply(operation.to_command(&generator.mesh, index, None));
        }
        for index in 100..400 {
            let command = generator.draw_command(index);
            generator.apply(command);
            check_mesh(&generator.mesh, seed);
        }
        let bytes = generator.mesh.encode();
        assert!(Mesh::decode(&bytes).unwrap().encode() == bytes, "seed={seed}");
    }
}
