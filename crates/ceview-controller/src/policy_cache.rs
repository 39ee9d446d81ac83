//! Keeps the policy compiler's cache current, so that a rule change need not first read every node
//! after an enrollment, or parse the whole policy after a restart (`journal/pipelined-fan-out.md`).

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::state::SharedState;

const MIN_INTERVAL: Duration = Duration::from_millis(250);
/// While nodes keep enrolling, the work takes at most this part of one thread's time.
const MAX_DUTY_CYCLE: f64 = 0.05;

/// Runs until the future is dropped.
pub(crate) async fn warm_policy_cache(state: Arc<SharedState>) {
    let mut warm_key = None;
    loop {
        let (key, started_at) =
            (state.try_read().map(|it| it.get_policy_cache_key()), Instant::now());
        if key.is_some() && key != warm_key {
            let state = state.clone();
            let _ =
                crate::heap::spawn_blocking(move || state.clone_mesh().warm_policy_cache()).await;
            warm_key = key;
        }
        tokio::time::sleep(MIN_INTERVAL.max(started_at.elapsed().div_f64(MAX_DUTY_CYCLE))).await;
    }
}
