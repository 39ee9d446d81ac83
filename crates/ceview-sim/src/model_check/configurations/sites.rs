//! The configurations in which nodes have sites (R36), and start from their disks there (R19).

use super::{Budget, Configuration, allow_ports};
use crate::policy::{add_site, format_part, format_site};
use crate::{Grant, Operation, RuleChange, Slot};

/// A slot keeps its first tag.
fn move_nodes(moves: &[(Slot, u8)]) -> Operation {
    let retags = moves.iter().map(|&(slot, site)| (slot, add_site(slot as u8, site))).collect();
    Operation::ChangeRules(RuleChange { retags, ..RuleChange::default() })
}

fn allow_in_site(part: usize, ports: &[u16]) -> Operation {
    let grants = ports.iter().map(|&port| Grant::between(0, 1, port).restrict_to_site());
    Operation::ChangeRules(RuleChange { part, ..RuleChange::from_grants(Vec::from_iter(grants)) })
}

/// Both nodes are in site 0, where `part` allows port 2. `main` allows port 1 between any sites.
fn build_configuration(
    name: &'static str,
    part: usize,
    script: &[Operation],
    budget: Budget,
) -> Configuration {
    let mut prelude = vec![move_nodes(&[(0, 0), (1, 0)])];
    if part == 0 {
        let grants = [Grant::between(0, 1, 1), Grant::between(0, 1, 2).restrict_to_site()];
        prelude.push(Operation::ChangeRules(RuleChange::from_grants(grants)));
    } else {
        let create = Operation::create_part(format_part(part));
        prelude.extend([create, allow_in_site(part, &[2]), allow_ports(&[1])]);
    }
    Configuration { prelude, ..Configuration::new(name, script, budget) }
}

/// Only slot 0 is in the site with offline start. It can start from its disk as it was before `script`,
/// while slot 1 has kept its lease.
fn build_old_disk_configuration(name: &'static str, script: &[Operation]) -> Configuration {
    let budget = Budget { rollbacks: 1, early_reports: 1, ..Budget::default() };
    let mut configuration = Configuration::new(name, script, budget);
    configuration.prelude = vec![move_nodes(&[(0, 0), (1, 1)])];
    configuration.settings.offline_start_sites = [format_site(0)].into();
    configuration
}

/// The revocation waits until the lease on the old disk has ended.
pub(super) fn build_old_disk_revocation() -> Configuration {
    let configuration =
        build_old_disk_configuration("sites-old-disk-revoke", &[Operation::Revoke(1)]);
    let budget = Budget { rollbacks: 1, ticks: 2, ..Budget::default() };
    Configuration { budget, ..configuration.with_short_leases() }
}

pub(super) fn list_configurations() -> Vec<Configuration> {
    let moves = [move_nodes(&[(0, 1)]), move_nodes(&[(1, 1)]), allow_ports(&[])];
    let move_and_edit = [move_nodes(&[(0, 1)]), allow_in_site(1, &[1])];
    vec![
        build_configuration("sites-move", 0, &moves, Budget::default()).with_serial_order(),
        build_configuration("sites-move-part", 1, &move_and_edit, Budget::default())
            .with_serial_order(),
        build_old_disk_configuration("sites-old-disk", &[allow_ports(&[1])]),
        Configuration {
            budget: Budget { rollbacks: 1, ..Budget::default() },
            ..build_configuration("sites-old-disk-move", 0, &moves[..1], Budget::default())
                .with_offline_start()
        },
    ]
}

/// The queue does not wait for a suspected disk, so this configuration breaks P2. That is why no node
/// starts offline by default (`journal/offline-start.md`).
pub fn build_old_disk_queue() -> Configuration {
    let script = [allow_ports(&[1]), allow_ports(&[])];
    build_old_disk_configuration("sites-old-disk-queue", &script).with_serial_order()
}
