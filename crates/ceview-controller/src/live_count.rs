//! A gauge that a cancelled task cannot leave too high.

use std::sync::Arc;

/// The number of its [`LiveGuard`]s that exist.
#[derive(Default)]
pub struct LiveCount(Arc<()>);

pub struct LiveGuard {
    _reference: Arc<()>,
}

impl LiveCount {
    pub fn create_guard(&self) -> LiveGuard {
        LiveGuard { _reference: self.0.clone() }
    }

    pub fn get_count(&self) -> u64 {
        Arc::strong_count(&self.0) as u64 - 1
    }
}
