//! The limits that bound the time and memory of every operation on a policy.

/// The largest policy text.
pub const MAX_POLICY_BYTES: usize = 8 << 20;
/// The most JSON values and keys in a policy. The syntax tree takes up to 200 bytes for each.
pub const MAX_VALUE_COUNT: usize = 1_000_000;
/// The most rules that a policy may expand to: one for each source, destination and service.
pub const MAX_RULE_COUNT: usize = 250_000;
/// The most source and destination pairs that the `tests` of a policy may expand to.
pub const MAX_ASSERTION_COUNT: usize = 100_000;
/// The largest inventory or address map.
pub const MAX_CSV_BYTES: usize = 64 << 20;
/// The most selectors in a policy. A user or CIDR block counts where it is defined and at each use.
pub(crate) const MAX_SELECTOR_COUNT: usize = 1_000_000;
