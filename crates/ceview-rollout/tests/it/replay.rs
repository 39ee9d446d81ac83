//! Applies logs that releases 0.4.0 and 0.5.0 applied, and requires the same results at their state versions.
//!
//! `journal/state-versions.md` says how the samples were recorded.

use ceview_model::Head;
use ceview_model::encoding::{Encoding, encode_for_previous_release};
use ceview_rollout::*;

use crate::stored_format::read_sample;

/// A name, the initial state, the steps and the final state. Tuples never gain fields.
type Log = (String, Vec<u8>, Vec<Step>, Vec<u8>);
/// An entry and its reply. Some also have the head and a digest of the state after them.
type Step = (Entry, Reply, Option<(Head, [u8; 3])>);

fn read_logs(version: FormatVersion) -> Vec<Log> {
    let sample = read_sample(&format!("replay-v{version}.zlib"));
    let bytes = miniz_oxide::inflate::decompress_to_vec_zlib(&sample).unwrap();
    let logs: Vec<Log> = Encoding::V2.decode(&bytes).unwrap();
    assert!(logs.len() > 100);
    logs
}

/// The wording of a refusal is not part of the state.
fn remove_messages(mut reply: Reply) -> Reply {
    let remove = |it: &mut Refusal| (it.message, it.help) = Default::default();
    match &mut reply {
        Reply::Enrolled(results) => {
            results.iter_mut().filter_map(|it| it.as_mut().err()).for_each(remove)
        }
        Reply::Operated(Err(refusal)) => remove(refusal),
        _ => {}
    }
    reply
}

/// Compares the stored parts, without the derived indexes.
fn describe_difference(actual: &Mesh, expected: &Mesh) -> String {
    let [actual, expected] = [actual, expected]
        .map(|mesh| ron::ser::to_string_pretty(mesh, Default::default()).unwrap());
    let pairs = actual.lines().zip(expected.lines());
    let index = pairs.take_while(|(actual, expected)| actual == expected).count();
    let quote =
        |text: &str| Vec::from_iter(text.lines().skip(index.saturating_sub(8)).take(12)).join("\n");
    format!("actual:\n{}\nexpected:\n{}", quote(&actual), quote(&expected))
}

fn check_log((name, initial, steps, expected): &Log, version: FormatVersion) {
    let release = version.get_previous_release().unwrap();
    let (mut mesh, mut first_difference) = (Mesh::decode(initial).unwrap(), None);
    for (index, (entry, reply, checkpoint)) in steps.iter().enumerate() {
        assert_eq!(entry.command.clone().restrict_to(version).as_ref(), Ok(&entry.command));
        let is_same_reply =
            remove_messages(mesh.apply(entry, &mut ())) == remove_messages(reply.clone());
        let is_same_state = checkpoint.is_none_or(|(head, digest)| {
            let bytes = encode_for_previous_release(&mesh, release).unwrap();
            mesh.head() == head && blake3::hash(&bytes).as_bytes().starts_with(&digest)
        });
        if !(is_same_reply && is_same_state) {
            first_difference.get_or_insert((index, entry));
        }
    }
    let expected = Mesh::decode(expected).unwrap();
    // This comparison includes the later fields, which must have their defaults.
    assert!(
        first_difference.is_none() && mesh.encode() == expected.encode(),
        "log={name:?} differs, first at or just before {first_difference:?}; the final states:\n{}",
        describe_difference(&Mesh::decode(&mesh.encode()).unwrap(), &expected)
    );
    mesh.check_invariants().unwrap_or_else(|error| panic!("log={name:?}: {error}"));
}

#[test]
fn a_version_5_log_gives_the_replies_hashes_and_state_that_release_0_4_0_gave() {
    read_logs(FormatVersion::V5).iter().for_each(|log| check_log(log, FormatVersion::V5));
}

#[test]
fn a_version_6_log_gives_the_replies_hashes_and_state_that_release_0_5_0_gave() {
    read_logs(FormatVersion::V6).iter().for_each(|log| check_log(log, FormatVersion::V6));
}

#[test]
fn an_upgrade_in_the_middle_of_a_version_5_log_depends_only_on_stored_state() {
    check_upgrades(FormatVersion::V5);
}

#[test]
fn an_upgrade_in_the_middle_of_a_version_6_log_depends_only_on_stored_state() {
    check_upgrades(FormatVersion::V6);
}

/// One replica has applied the log itself, and the other has its state from the release of `version`.
fn check_upgrades(version: FormatVersion) {
    for (name, initial, steps, _) in &read_logs(version) {
        let mut mesh =
            Mesh::decode(initial).unwrap_or_else(|error| panic!("log={name:?}: {error}"));
        for part in steps.chunks(steps.len().div_ceil(4)) {
            let (before, after) = part.split_at(part.len().div_ceil(2));
            before.iter().for_each(|step| drop(mesh.apply(&step.0, &mut ())));
            let stamp = before[before.len() - 1].0.stamp;
            let upgrade = |mut mesh: Mesh| {
                for idempotency_key in [u128::MAX / 3, u128::MAX / 5] {
                    let request = Request::new(idempotency_key, "test", Action::UPGRADE_TO_LATEST);
                    let command = Command::Operate(request.into());
                    mesh.apply(&Entry { stamp, command }, &mut ());
                }
                let upgrades = mesh.iter_audit().filter(|it| it.message.contains("to version 7"));
                assert_eq!(upgrades.count(), 1, "log={name:?}");
                mesh.check_invariants().unwrap_or_else(|error| panic!("log={name:?}: {error}"));
                after.iter().for_each(|step| drop(mesh.apply(&step.0, &mut ())));
                mesh.check_invariants().unwrap_or_else(|error| panic!("log={name:?}: {error}"));
                assert_eq!(mesh.format_version(), FormatVersion::LATEST);
                mesh
            };
            let (first, second) =
                (upgrade(mesh.clone()), upgrade(mesh.to_previous_version(mesh.format_version())));
            assert!(
                first.encode() == second.encode(),
                "log={name:?}: {}",
                describe_difference(&first, &second)
            );
            after.iter().for_each(|step| drop(mesh.apply(&step.0, &mut ())));
        }
    }
}
