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

/// What the parser accepts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    pub byte_count: usize,
    pub value_count: usize,
    pub rule_count: usize,
    /// Counts each user and CIDR block where it is defined and wherever it is used.
    pub selector_count: usize,
}

impl Limits {
    pub const DEFAULT: Self = Self {
        byte_count: MAX_POLICY_BYTES,
        value_count: MAX_VALUE_COUNT,
        rule_count: MAX_RULE_COUNT,
        selector_count: 1_000_000,
    };
}
