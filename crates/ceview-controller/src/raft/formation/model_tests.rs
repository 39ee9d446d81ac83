//! An exhaustive check that no disk images fork a cluster that grows from one voter to three.
//!
//! The log holds only memberships. In each reachable state, every subset of the controllers is
//! started in isolation, each from its current disk or from any earlier image. A fork is a majority
//! that resumes without the last committed membership.

use std::collections::HashSet;

use super::*;

const CONTROLLER_COUNT: usize = 3;
/// The voters and the pending voter of each log entry. Controller `n` has the index `n`.
const SEQUENTIAL_JOINS: [(&[usize], Option<usize>); 5] =
    [(&[0], None), (&[0], Some(1)), (&[0, 1], None), (&[0, 1], Some(2)), (&[0, 1, 2], None)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weakening {
    TrustRemountedDisk,
    GrowSettledSoleVoter,
    IgnorePendingVoter,
    IgnoreLaterMembership,
    TrustRemountedPeer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Disk {
    last_index: usize,
    is_bound: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// `None` before the controller's `join`. Controller 0 leads.
    disks: [Option<Disk>; CONTROLLER_COUNT],
    images: [BTreeSet<Disk>; CONTROLLER_COUNT],
    committed_index: usize,
}

/// A disk from which a controller starts. An image is always in another boot or mount.
#[derive(Clone, Copy, Debug)]
struct Start {
    disk: Disk,
    is_image: bool,
    is_remounted: bool,
}

fn to_id(index: usize) -> ControllerId {
    ControllerId(index as u64 + 1)
}

fn get_voter_set(log_index: usize) -> VoterSet {
    let (voters, pending) = SEQUENTIAL_JOINS[log_index];
    VoterSet {
        voters: voters.iter().copied().map(to_id).collect(),
        pending: pending.into_iter().map(to_id).collect(),
    }
}

struct Model(Option<Weakening>);

impl Model {
    fn list_successors(&self, state: &State) -> Vec<State> {
        let mut successors = Vec::new();
        let mut set_disk = |index: usize, disk: Disk| {
            let mut next = state.clone();
            next.disks[index] = Some(disk);
            next.images[index].insert(disk);
            let last_index = next.disks[0].unwrap().last_index;
            let voters = SEQUENTIAL_JOINS[last_index].0;
            let has_entry = |&&it: &&usize| next.disks[it].unwrap().last_index == last_index;
            if 2 * voters.iter().filter(has_entry).count() > voters.len() {
                next.committed_index = last_index;
            }
            successors.push(next);
        };
        let leader = state.disks[0].unwrap();
        if let Some(&(voters, pending)) = SEQUENTIAL_JOINS.get(leader.last_index + 1)
            && state.committed_index == leader.last_index
            && voters
                .iter()
                .all(|&it| state.disks[it].map(|disk| disk.last_index) == Some(leader.last_index))
            && (pending.is_none()
                || may_add_voter(voters.len(), leader.is_bound)
                || self.0 == Some(Weakening::GrowSettledSoleVoter))
        {
            set_disk(0, Disk { last_index: leader.last_index + 1, is_bound: true });
        }
        for (index, disk) in state.disks.into_iter().enumerate() {
            let Some(disk) = disk else {
                if SEQUENTIAL_JOINS[state.committed_index].1 == Some(index) {
                    set_disk(index, Disk { last_index: state.committed_index, is_bound: true });
                }
                continue;
            };
            if disk.last_index < leader.last_index {
                set_disk(index, Disk { last_index: disk.last_index + 1, ..disk });
            }
            // A follower binds its disk only after it has stored the entry.
            set_disk(
                index,
                Disk { is_bound: !get_voter_set(disk.last_index).may_settle(), ..disk },
            );
        }
        successors
    }

    fn get_disk_status(&self, start: &Start) -> DiskStatus {
        let is_detected = start.disk.is_bound && self.0 != Some(Weakening::TrustRemountedDisk);
        if start.is_remounted && is_detected { DiskStatus::Remounted } else { DiskStatus::Trusted }
    }

    /// Returns the log index of the newest membership in `starts`, if its voters all resume.
    fn find_majority(&self, state: &State, starts: &BTreeMap<usize, Start>) -> Option<usize> {
        let newest_index = starts.values().map(|start| start.disk.last_index).max()?;
        let voters = SEQUENTIAL_JOINS[newest_index].0;
        let may_recover = |index: &usize| {
            let Some(start) = starts.get(index) else { return false };
            if !SEQUENTIAL_JOINS[start.disk.last_index].0.contains(index) {
                return true;
            }
            let mut evidence = RestartEvidence {
                id: to_id(*index),
                disk: self.get_disk_status(start),
                newest: get_voter_set(newest_index),
                is_behind: start.disk.last_index < newest_index.min(state.committed_index),
                answers: BTreeMap::from_iter(starts.iter().map(|(&peer, start)| {
                    let is_voter = SEQUENTIAL_JOINS[start.disk.last_index].0.contains(&peer);
                    (to_id(peer), is_voter && self.get_disk_status(start) == DiskStatus::Trusted)
                })),
            };
            match self.0 {
                Some(Weakening::IgnorePendingVoter) => evidence.newest.pending.clear(),
                Some(Weakening::IgnoreLaterMembership) => evidence.is_behind = false,
                Some(Weakening::TrustRemountedPeer) => {
                    evidence.answers.values_mut().for_each(|is_trusted| *is_trusted = true);
                }
                _ => {}
            }
            decide_restart(&evidence) == RestartDecision::Recover
        };
        // The recovery of each voter awaits all the others.
        voters.iter().all(may_recover).then_some(newest_index)
    }

    fn find_fork(&self, state: &State) -> Option<BTreeMap<usize, Start>> {
        let mut combinations = vec![BTreeMap::new()];
        for index in 0..CONTROLLER_COUNT {
            let current = state.disks[index].into_iter().flat_map(|disk| {
                [false, true].map(|is_remounted| Start { disk, is_image: false, is_remounted })
            });
            let images = (state.images[index].iter()).map(|&disk| Start {
                disk,
                is_image: true,
                is_remounted: true,
            });
            let previous = combinations.clone();
            for start in current.chain(images) {
                combinations.extend(previous.iter().cloned().map(|mut starts| {
                    starts.insert(index, start);
                    starts
                }));
            }
        }
        let committed = get_voter_set(state.committed_index);
        combinations.into_iter().find(|starts| {
            let images = Vec::from_iter(starts.values().filter(|start| start.is_image));
            // Two images of three are a rolled-back majority, which is assumed not to happen. The
            // rule still stops them, unless one is settled or a current disk vouches for them.
            let is_covered = images.len() <= 1
                || (images.len() == starts.len() && images.iter().all(|it| it.disk.is_bound));
            is_covered
                && (self.find_majority(state, starts))
                    .is_some_and(|index| get_voter_set(index).voters.len() < committed.voters.len())
        })
    }

    /// Returns a fork, or else every reachable state.
    fn search(&self) -> Result<HashSet<State>, BTreeMap<usize, Start>> {
        let first = Disk { last_index: 0, is_bound: true };
        let mut stack = vec![State {
            disks: [Some(first), None, None],
            images: [[first].into(), [].into(), [].into()],
            committed_index: 0,
        }];
        let mut visited = HashSet::new();
        while let Some(state) = stack.pop() {
            if visited.insert(state.clone()) {
                self.find_fork(&state).map_or(Ok(()), Err)?;
                stack.extend(self.list_successors(&state));
            }
        }
        Ok(visited)
    }
}

#[test]
fn no_image_forks_a_cluster_that_has_grown() {
    let states = Model(None).search().unwrap();
    assert!(states.iter().any(|state| state.committed_index == 4), "no cluster has three voters");
}

#[test]
fn a_cluster_restarts_by_itself_unless_it_is_forming_and_remounted() {
    let model = Model(None);
    for state in model.search().unwrap() {
        for is_remounted in [false, true] {
            let starts = BTreeMap::from_iter((0..CONTROLLER_COUNT).filter_map(|index| {
                Some((index, Start { disk: state.disks[index]?, is_image: false, is_remounted }))
            }));
            let is_forming =
                state.committed_index < 4 && starts.values().any(|it| it.disk.is_bound);
            let has_majority = model.find_majority(&state, &starts).is_some();
            assert!(has_majority || (is_forming && is_remounted), "state={state:?}");
        }
    }
}

#[test]
fn each_weakened_rule_permits_a_fork() {
    use Weakening::*;
    for weakening in [
        TrustRemountedDisk,
        GrowSettledSoleVoter,
        IgnorePendingVoter,
        IgnoreLaterMembership,
        TrustRemountedPeer,
    ] {
        assert!(Model(Some(weakening)).search().is_err(), "weakening={weakening:?}");
    }
}
