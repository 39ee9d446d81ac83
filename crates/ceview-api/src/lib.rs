//! Types and client of the operator HTTP API.
//!
//! ```no_run
//! # async fn apply(text: String) -> Result<(), Box<dyn std::error::Error>> {
//! use ceview_api::{ChangeState, Client, Config, Operation, PolicyRequest};
//!
//! let client = Client::new(&Config::load("operator.toml".as_ref())?)?;
//! let request = PolicyRequest { text, ..PolicyRequest::default() };
//! let change = client.submit_change(&Operation::ApplyPolicy(request)).await?;
//! client.wait_for_change(change.id, ChangeState::Enforced).await?;
//! # Ok(())
//! # }
//! ```

mod client;
mod config;
pub mod controllers;
pub mod duration;
mod failover;
mod known_policy;
mod operation;
mod read_parameters;
mod transport;
mod types;
pub mod upgrade;

pub use client::Client;
pub use config::{Config, ConfigError, encode_pem, format_operator_token};
pub use duration::parse_duration;
pub use failover::ClientError;
pub use known_policy::KnownPolicy;
pub use operation::Operation;
pub use types::*;

/// Makes a write safe to repeat: the same token, key, path and body return the first outcome.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";

/// Asks the controller to commit a refusal, so that a delayed earlier attempt cannot take effect.
pub const FINAL_ATTEMPT_HEADER: &str = "ceview-final-attempt";

/// Has [`WriteQuery::base_record`]. Earlier releases ignore a header, and refuse an unknown parameter.
pub const BASE_RECORD_HEADER: &str = "ceview-base-record";

/// On a 504 that answers a final attempt: the status with which this attempt was refused. The refusal
/// is not committed, so an earlier attempt can still take effect.
pub const ATTEMPT_REFUSAL_HEADER: &str = "ceview-attempt-refusal";

/// On a refusal that is committed, so that no attempt of the request can take effect.
pub const COMMITTED_REFUSAL_HEADER: &str = "ceview-committed-refusal";

/// On every response: the release of the controller. Releases before 0.6.0 do not send it.
pub const RELEASE_HEADER: &str = "ceview-release";

/// Has [`Config::membership`]. A controller whose disk predates that membership answers with 503.
pub const MEMBERSHIP_HEADER: &str = "ceview-membership";

/// The size limit of a request body that carries a policy or a list of nodes.
pub const MAX_BULK_BODY_BYTES: usize = 64 << 20;

/// The size limit of such a body from a read-only token.
pub const MAX_READ_ONLY_BODY_BYTES: usize = 16 << 20;

/// The size limit of any other request body.
pub const MAX_BODY_BYTES: usize = 256 << 10;

/// The largest `limit` of a page.
pub const MAX_PAGE_SIZE: usize = 200_000;
