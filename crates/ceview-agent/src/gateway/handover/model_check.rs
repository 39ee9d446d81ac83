//! Explores every schedule of a handover between the production [`Handover`] and a model of two
//! standbys' `MirrorClient`s. Requests can be late or lost, and so can responses.

use std::collections::{BTreeSet, HashSet};

use super::*;

const MAX_REQUEST_COUNTS: [u8; 2] = [5, 2];

/// A defect that the check has to find.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// A standby's new `MirrorClient` starts its sequence again.
    SequenceReset,
    /// The active gateway ignores the order of the requests.
    UnorderedRequests,
    /// It does not tell the standbys apart.
    AnonymousRequests,
    /// A standby that runs its copies says that it has none.
    RequestWhileRunning,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Request {
    standby: usize,
    /// Counts the standby's requests, and identifies the response.
    number: u8,
    sequence: u8,
    has_copies: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Standby {
    request_count: u8,
    sequence: u8,
    /// What the response to the last request makes of `has_copies`.
    response: Option<bool>,
    has_copies: bool,
    runs_copies: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    handover: Handover,
    standbys: [Standby; 2],
    requests: BTreeSet<Request>,
}

impl State {
    fn deliver_request(&mut self, request: Request, is_connected: bool, defect: Option<Mutation>) {
        let Request { standby, number, sequence, has_copies } = request;
        self.requests.remove(&request);
        let sequence = match (defect, self.handover) {
            (Some(Mutation::UnorderedRequests), Handover::Granted { sequence, .. }) => sequence + 1,
            _ => sequence.into(),
        };
        let key = if defect == Some(Mutation::AnonymousRequests) { 0 } else { standby as u8 };
        let (via, term, mirror_version, needs_copies) = ("tag:a".into(), 1, 0, true);
        let request = SyncRequest {
            via,
            term,
            sequence,
            mirror_version,
            needs_copies,
            has_copies,
            handshake_time: Default::default(),
        };
        let response =
            match self.handover.handle_request(WireguardKey([key; 32]), &request, is_connected) {
                HandoverAction::Grant => Some(true),
                HandoverAction::Revoke => Some(false),
                HandoverAction::None | HandoverAction::Release => None,
            };
        // An earlier request was on a connection that the standby has closed.
        if self.standbys[standby].request_count == number {
            self.standbys[standby].response = response;
        }
    }

    fn list_successors(&self, defect: Option<Mutation>) -> Vec<Self> {
        let mut successors = Vec::new();
        let mut add_step = |step: &dyn Fn(&mut Self)| {
            let mut successor = self.clone();
            step(&mut successor);
            successors.push(successor);
        };
        for &request in &self.requests {
            for is_connected in [false, true] {
                add_step(&|it| it.deliver_request(request, is_connected, defect));
            }
        }
        for (index, &standby) in self.standbys.iter().enumerate() {
            let Standby { request_count, sequence, response, has_copies, runs_copies } = standby;
            let mut set_standby = |standby, request: Option<Request>| {
                add_step(&|it| {
                    it.standbys[index] = standby;
                    it.requests.extend(request);
                })
            };
            if request_count < MAX_REQUEST_COUNTS[index]
                && (!runs_copies || defect == Some(Mutation::RequestWhileRunning))
            {
                let (number, sequence) = (request_count + 1, sequence + 1);
                set_standby(
                    Standby { request_count: number, sequence, response: None, ..standby },
                    Some(Request { standby: index, number, sequence, has_copies }),
                );
            }
            if let Some(has_copies) = response {
                set_standby(Standby { has_copies, response: None, ..standby }, None);
            }
            if has_copies {
                set_standby(Standby { has_copies: false, runs_copies: true, ..standby }, None);
            }
            // Its node stops forwarding for a while, which discards the copies and the client.
            let sequence = if defect == Some(Mutation::SequenceReset) { 0 } else { sequence };
            let request_count = (request_count + 1).min(MAX_REQUEST_COUNTS[index] + 1);
            set_standby(Standby { request_count, sequence, ..Standby::default() }, None);
        }
        successors
    }
}

/// Returns the number of states, or `None` if two of the gateways can run the nodes with their leases.
fn explore_schedules(defect: Option<Mutation>) -> Option<usize> {
    let (mut visited, mut pending) = (HashSet::new(), vec![State::default()]);
    while let Some(state) = pending.pop() {
        let holders = state.standbys.iter().filter(|it| it.has_copies || it.runs_copies);
        if holders.count() + usize::from(state.handover == Handover::None) > 1 {
            return None;
        }
        let successors = state.list_successors(defect).into_iter();
        pending.extend(successors.filter(|it| visited.insert(it.clone())));
    }
    Some(visited.len())
}

#[test]
fn no_schedule_resumes_the_originals_while_a_standby_has_copies() {
    let state_count = explore_schedules(None).expect("a copy outlives its grant");
    assert!(state_count > 1000, "state_count={state_count}");
    for defect in [
        Mutation::SequenceReset,
        Mutation::UnorderedRequests,
        Mutation::AnonymousRequests,
        Mutation::RequestWhileRunning,
    ] {
        assert_eq!(explore_schedules(Some(defect)), None, "defect={defect:?}");
    }
}
