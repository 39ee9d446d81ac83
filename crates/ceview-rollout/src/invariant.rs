//! The error of [`Mesh::check_invariants`](crate::Mesh::check_invariants).

/// A cache differs from the state that it derives from, or two parts of the state disagree.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("mesh invariant violated: {0}")]
pub struct InvariantError(pub String);

/// Returns an [`InvariantError`] with the formatted message unless `condition` holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::InvariantError(format!($($message)+)));
        }
    };
}

pub(crate) use ensure;
