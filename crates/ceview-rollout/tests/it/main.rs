//! Drives the state machine with scripted nodes, one behavior in each test.

mod admission;
mod adoption;
mod deadlines;
mod devices;
mod enforcement;
mod enrollment;
mod exclusions;
mod fleet;
mod instances;
mod late_proposals;
mod open_flows;
mod peering;
mod policy_store;
mod queue_blockers;
mod queued_changes;
mod renumber;
mod renumber_holds;
mod replay;
mod retired_ranges;
mod revocation;
mod rotation;
mod rule_change;
mod stored_entries;
mod stored_format;
mod unseen_changes;
mod waits;
