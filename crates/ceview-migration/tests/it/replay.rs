//! The logs of releases 0.2.0 to 0.4.0, and their upgrades to state version 5.

use ceview_migration::LegacyMesh;
use ceview_model::Head;
use ceview_model::encoding::{Encoding, PreviousRelease, encode_for_previous_release};
use ceview_rollout::{Action, Command, Entry, Mesh, Refusal, Reply, Request};

use crate::releases::{RELEASE_0_2, RELEASE_0_3};
use crate::{convert_stamp, encode_mesh, read_sample, upgrade_mesh};

/// A name, the initial state, the steps and the final state.
type Log = (String, Vec<u8>, Vec<Step>, Vec<u8>);
/// An entry and its reply. Some also have the head and a digest of the state after them.
type Step = (Entry, Reply, Option<(Head, [u8; 3])>);

fn read_logs(name: &str) -> Vec<Log> {
    let bytes = miniz_oxide::inflate::decompress_to_vec_zlib(&read_sample(name)).unwrap();
    let logs: Vec<Log> = Encoding::V2.decode(&bytes).unwrap();
    assert!(logs.len() > 20);
    logs
}

fn apply_entry(mesh: &mut LegacyMesh, entry: &Entry) -> Reply {
    let command = Encoding::V2.encode(&entry.command);
    let reply = mesh.apply(convert_stamp(entry.stamp), Encoding::V2, &command).unwrap();
    Encoding::V2.decode(&reply).unwrap()
}

/// Describes `reply` without the wording of its refusals, which is not part of the state.
fn describe_reply(reply: &Reply) -> String {
    let get_kind = |refusal: &Refusal| refusal.kind;
    match reply {
        Reply::Applied => String::new(),
        Reply::Enrolled(results) => {
            format!("{:?}", Vec::from_iter(results.iter().map(|it| it.as_ref().map_err(get_kind))))
        }
        Reply::Operated(result) => format!("{:?}", result.as_ref().map_err(get_kind)),
    }
}

/// `encode` returns the bytes that the recording release stored for the state.
fn check_step(step: &Step, reply: &Reply, encode: impl FnOnce() -> Vec<u8>, name: &str) {
    let (entry, expected_reply, checkpoint) = step;
    assert_eq!(describe_reply(reply), describe_reply(expected_reply), "log={name:?}: {entry:?}");
    assert!(
        checkpoint
            .is_none_or(|(_, digest)| blake3::hash(&encode()).as_bytes().starts_with(&digest)),
        "log={name:?}: the state differs at or just before {entry:?}"
    );
}

fn check_logs(sample: &str, release: PreviousRelease) {
    for (name, initial, steps, expected) in &read_logs(sample) {
        let mut mesh = LegacyMesh::decode(initial).unwrap();
        for step in steps {
            let reply = apply_entry(&mut mesh, &step.0);
            check_step(step, &reply, || encode_for_previous_release(&mesh, release).unwrap(), name);
        }
        let expected = LegacyMesh::decode(expected).unwrap();
        assert!(encode_mesh(&mesh) == encode_mesh(&expected), "log={name:?}");
        upgrade_mesh(mesh, name);
    }
}

#[test]
fn a_version_3_log_gives_the_replies_hashes_and_state_that_release_0_2_0_gave() {
    check_logs("replay-v3.zlib", RELEASE_0_2);
}

#[test]
fn a_version_4_log_gives_the_replies_hashes_and_state_that_release_0_3_0_gave() {
    check_logs("replay-v4.zlib", RELEASE_0_3);
}

#[test]
fn a_version_5_log_gives_the_replies_hashes_and_state_that_release_0_4_0_gave() {
    check_logs("../../../ceview-rollout/tests/samples/replay-v5.zlib", PreviousRelease::V0_4);
}

/// The sample has the tests of the upgrades in release 0.4.0. As in a controller, the frozen state
/// machine applies each log up to its upgrade, and the current one applies the rest.
#[test]
fn a_log_with_an_upgrade_gives_the_replies_and_state_that_release_0_4_0_gave() {
    let (release, mut continued_count) = (PreviousRelease::V0_4, 0);
    for (name, initial, steps, expected) in &read_logs("replay-upgrades.zlib") {
        let (mut legacy, mut steps) = (LegacyMesh::decode(initial).unwrap(), steps.iter());
        while legacy.get_version() < 5
            && let Some(step) = steps.next()
        {
            let reply = apply_entry(&mut legacy, &step.0);
            check_step(step, &reply, || Encoding::V2.encode(&legacy), name);
        }
        let mut mesh = upgrade_mesh(legacy, name);
        for step in steps {
            let reply = mesh.apply(&step.0, &mut ());
            check_step(step, &reply, || encode_for_previous_release(&mesh, release).unwrap(), name);
            continued_count += 1;
        }
        let expected: Mesh = upgrade_mesh(LegacyMesh::decode(expected).unwrap(), name);
        assert!(mesh.encode() == expected.encode(), "log={name:?}");
    }
    assert!(continued_count > 100);
}

/// Release 0.4.0 computed the digests, from four upgrades in each log.
#[test]
fn an_upgrade_in_the_middle_of_a_log_gives_the_state_that_release_0_4_0_reached() {
    let test_cases = [
        ("replay-v3.zlib", "da57c54337476cb5bb81c1748f816b247288362bb0b459bae3a78d1f760268a8"),
        ("replay-v4.zlib", "c5c9a587a4fead51de14f358e3bed8529536779fc4b01a93793fda5a166fcea1"),
    ];
    for (sample, expected_digest) in test_cases {
        let mut hasher = blake3::Hasher::new();
        for (name, initial, steps, _) in &read_logs(sample) {
            let mut mesh = LegacyMesh::decode(initial).unwrap();
            for part in steps.chunks(steps.len().div_ceil(4)) {
                let (before, after) = part.split_at(part.len().div_ceil(2));
                before.iter().for_each(|step| drop(apply_entry(&mut mesh, &step.0)));
                let request = Request::new(u128::MAX, "test", Action::UpgradeToVersion5);
                let (stamp, command) =
                    (before[before.len() - 1].0.stamp, Command::Operate(request.into()));
                let mut upgraded = LegacyMesh::decode(&encode_mesh(&mesh)).unwrap();
                apply_entry(&mut upgraded, &Entry { stamp, command });
                for (entry, ..) in after {
                    apply_entry(&mut mesh, entry);
                    apply_entry(&mut upgraded, entry);
                }
                hasher.update(&encode_mesh(&upgraded));
                upgrade_mesh(upgraded, name);
            }
        }
        assert_eq!(hasher.finalize().to_string(), expected_digest, "sample={sample}");
    }
}

#[test]
fn the_version_3_sample_opens_with_its_changes_in_progress() {
    let sample = read_sample("mesh-v3.bin");
    let mesh = LegacyMesh::decode(&sample).unwrap();
    assert!(
        encode_for_previous_release(&(mesh.get_version(), &mesh), RELEASE_0_2).unwrap() == sample
    );
    assert!(upgrade_mesh(mesh, "mesh-v3.bin").iter_open_changes().count() >= 5);
}
