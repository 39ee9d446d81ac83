//! The JSON bodies and query parameters of API version 1.
//!
//! Responses may gain fields within a version. Requests refuse unknown fields, so that a
//! misspelled or unsupported option never goes unnoticed. Times are milliseconds since the Unix
//! epoch, and durations are strings such as `"30s"`.

mod access;
mod adoption;
mod change;
mod cluster;
mod event;
mod node;
mod part;
mod performance;
mod policy;
mod preview;
mod range;
mod relay;
mod site;
mod token;
mod trace;
mod usage;

pub use access::*;
pub use adoption::*;
pub use change::*;
pub use cluster::*;
pub use event::*;
pub use node::*;
pub use part::*;
pub use performance::*;
pub use policy::*;
pub use preview::*;
pub use range::*;
pub use relay::*;
use serde::{Deserialize, Serialize};
pub use site::*;
pub use token::*;
pub use trace::*;
pub use usage::*;
use utoipa::{IntoParams, ToSchema};

/// The body of every response with a status of 400 or above.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize, ToSchema)]
#[error("{message}")]
pub struct Problem {
    pub code: ProblemCode,
    pub message: String,
    /// The next step for the operator.
    pub help: Option<String>,
}

/// After any code but `outcome_unknown`, the request has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemCode {
    Invalid,
    Unauthenticated,
    Forbidden,
    NotFound,
    Conflict,
    TooLarge,
    /// Too many traces or `doctor` runs, of the token or on one node.
    RateLimited,
    /// This controller cannot reach a majority. Another one may.
    Unavailable,
    /// The write may have been saved. Repeat it with the same `Idempotency-Key`.
    OutcomeUnknown,
}

impl ProblemCode {
    const HTTP_STATUSES: [(Self, u16); 9] = [
        (Self::Invalid, 400),
        (Self::Unauthenticated, 401),
        (Self::Forbidden, 403),
        (Self::NotFound, 404),
        (Self::Conflict, 409),
        (Self::TooLarge, 413),
        (Self::RateLimited, 429),
        (Self::Unavailable, 503),
        (Self::OutcomeUnknown, 504),
    ];

    pub fn to_http_status(self) -> u16 {
        Self::HTTP_STATUSES.iter().find(|it| it.0 == self).expect("each code has a status").1
    }

    pub fn from_http_status(status: u16) -> Option<Self> {
        Self::HTTP_STATUSES.iter().find(|it| it.1 == status).map(|it| it.0)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The `after` parameter of the next page, or null on the last one.
    pub next: Option<String>,
    /// How many items match the filters, on all pages.
    pub total_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// The `next` value of the previous page.
    pub after: Option<String>,
    /// The page size: 100 by default, and at most 200,000.
    pub limit: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReadQuery {
    /// Answer from this controller's state without asking a majority.
    #[serde(default)]
    pub stale: bool,
}

/// How a client learned the base of a file, whose contents may have been replaced since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BaseRecord {
    /// The cluster's text was written into the file.
    Read,
    /// The file has only been applied.
    Applied,
}

impl BaseRecord {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Applied => "applied",
        }
    }

    pub fn parse(text: &[u8]) -> Option<Self> {
        [Self::Read, Self::Applied].into_iter().find(|it| it.as_str().as_bytes() == text)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WriteQuery {
    /// Change nothing, and return a `preview`. A read-only token is enough.
    #[serde(default)]
    pub dry_run: bool,
    /// The reason, in up to 1,000 bytes. It is kept with the change and in the audit log.
    pub message: Option<String>,
    /// The `id` of the policy of which the submitted text is an edit. Unless `force` or `if_match` is
    /// set, a text is refused if it undoes what has changed since that policy. The default is the last
    /// whole text that the caller submitted.
    pub last_read: Option<u64>,
    /// Set if `last_read`, or the `base_id` of an edit, is only what a file held at some time.
    #[serde(skip)]
    pub base_record: Option<BaseRecord>,
    /// Undo the changes to the policy since `last_read`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
    /// Refuse a rule change that ends more connections than this: the `open_count` plus the
    /// `recent_count` of its dry run's `impact`. For approve-retire it limits the `old_address_uses`.
    pub max_ended: Option<u64>,
    /// Refuse a rule change that opens flows for more pairs of nodes than this: the
    /// `opened_pair_count` of its dry run's `flows`.
    pub max_opened: Option<u64>,
    /// The most pairs of nodes that a dry run names in each group of its `impact`; 5 by default.
    pub max_examples: Option<usize>,
    /// For a write to `/v1/policy`: the part of the policy, `main` by default.
    pub part: Option<String>,
}

/// The response to a write.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Outcome {
    /// The change that the request created or affected.
    pub change: Option<Change>,
    /// The rule change left the saved text and tags as they were, so nothing was saved. `change` is
    /// then the newest saved rule change.
    #[serde(default)]
    pub is_unchanged: bool,
    /// Set by a dry run.
    pub preview: Option<Preview>,
    #[serde(default)]
    pub warnings: Vec<String>,
}
