//! Access grants (R39): each justifies its flows for its duration, and those have to work until its end.
//!
//! A grant selects nodes by their declared tags, so a run that has one must not retag its ends.

use std::ops::Range;
use std::time::Duration;

use crate::report::{Findings, Promise};
use crate::{Event, FlowDeclaration, History, Policy, Timestamp};

/// A node's clock may run this much slower than real time: 1 part in 100.
const DRIFT_DIVISOR: u32 = 100;
/// A flow has to be delivered in the last part of its grant that is this long: the gap that P3 allows.
const MAX_GAP: Duration = Duration::from_secs(2);

struct AccessGrant {
    policy: Policy,
    /// When a node can have it at all.
    possible: Range<Timestamp>,
    /// When it ends at the earliest.
    certain_end: Timestamp,
}

pub(super) struct AccessGrants(Vec<AccessGrant>);

impl AccessGrants {
    pub fn new(history: &History) -> Self {
        let grants = history.events.iter().filter_map(|&(saved_at, ref event)| {
            let &Event::AccessGranted { requested_at, duration, ref grant } = event else {
                return None;
            };
            Some(AccessGrant {
                policy: Policy { grants: vec![(**grant).clone()] },
                possible: requested_at..saved_at + duration + duration / DRIFT_DIVISOR,
                certain_end: requested_at + duration,
            })
        });
        Self(grants.collect())
    }

    fn iter_grants_of(
        &self,
        history: &History,
        flow: &FlowDeclaration,
    ) -> impl Iterator<Item = &AccessGrant> {
        let [source, destination] = [flow.source, flow.destination].map(|end| {
            history
                .get_node(end)
                .declaration
                .as_deref()
                .expect("History::load rejects undeclared nodes")
        });
        self.0
            .iter()
            .filter(move |it| it.policy.allows(source, destination, flow.protocol, flow.port))
    }

    /// Lists the times at which a grant can allow `flow`.
    pub fn list_periods(&self, history: &History, flow: &FlowDeclaration) -> Vec<Range<Timestamp>> {
        self.iter_grants_of(history, flow).map(|grant| grant.possible.clone()).collect()
    }

    /// Checks that no grant ends early. A node may lack it if it had a fault when the grant was made.
    pub fn check_ends(&self, history: &History, findings: &mut Findings) {
        for record in &history.flows {
            let flow = record.get_declaration();
            let ends = [flow.source, flow.destination];
            for AccessGrant { possible, certain_end, .. } in self.iter_grants_of(history, flow) {
                let last_part = *certain_end - MAX_GAP..*certain_end;
                let mut faults = ends.iter().flat_map(|&end| history.iter_faults(end));
                let is_excused = faults.any(|fault| {
                    let may_miss_grant =
                        fault.blocks_control() && fault.start < possible.start + MAX_GAP;
                    (fault.blocks_tunnel(ends) || may_miss_grant)
                        && fault.start < last_part.end
                        && possible.start < fault.end + history.run.recovery_timeout
                });
                if !is_excused
                    && last_part.end < history.draining
                    && record.sends.iter().filter(|time| last_part.contains(time)).count() > 1
                    && !record.deliveries[0].iter().any(|it| last_part.contains(&it.sent_at))
                {
                    findings.add(Promise::P3, || {
                        let (flow, end) = (history.describe_flow(flow), history.format_time(last_part.end));
                        format!("{flow}: nothing was delivered in the last 2 s of its access grant, until {end}")
                    });
                }
            }
        }
    }
}
