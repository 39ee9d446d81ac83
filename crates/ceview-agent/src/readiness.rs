//! Tells systemd when the services that depend on the agent can start, and that a stop is still making progress.

use std::time::Duration;

use sd_notify::NotifyState;

use crate::NodeHandle;

/// A node that cannot enroll must not delay the boot for longer.
const ADDRESS_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The unit's `TimeoutStopSec`, which then covers only a hung process and the rest of the stop.
const STOP_TIMEOUT_EXTENSION: Duration = Duration::from_secs(30);
const EXTENSION_INTERVAL: Duration = Duration::from_secs(1);

/// Does nothing unless systemd has asked for the notification.
pub(crate) fn notify_ready() {
    if let Err(error) = sd_notify::notify(&[NotifyState::Ready]) {
        tracing::warn!(%error, "cannot notify systemd through NOTIFY_SOCKET");
    }
}

/// Runs `stop`, which ends by itself once no data moves, and keeps systemd from killing the agent before.
pub(crate) async fn extend_stop_timeout<T>(stop: impl Future<Output = T>) -> T {
    let mut stop = std::pin::pin!(stop);
    loop {
        if let Ok(output) = tokio::time::timeout(EXTENSION_INTERVAL, &mut stop).await {
            return output;
        }
        let extension_us = STOP_TIMEOUT_EXTENSION.as_micros() as u32;
        let _ = sd_notify::notify(&[NotifyState::ExtendTimeoutUsec(extension_us)]);
    }
}

/// Notifies once the kernel interface of `node` has its addresses. An enrolled node reads them from
/// its disk, and so needs no controller.
pub(crate) async fn notify_when_bindable(node: NodeHandle) {
    let wait_for_addresses = async {
        let is_bindable = |address| std::net::UdpSocket::bind((address, 0)).is_ok();
        while !node.get_state().addresses.is_some_and(|it| it.iter().all(is_bindable)) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let _ = tokio::time::timeout(ADDRESS_TIMEOUT, wait_for_addresses).await;
    notify_ready();
}
