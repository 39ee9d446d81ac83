//! Keeps a proxy connected to several controllers, as its [`UplinkMonitor`] decides.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_proxy::{MonitorAction, Role, Uplink, UplinkMonitor};
use rand::seq::IteratorRandom;
use tokio::sync::{oneshot, watch};
use tokio_util::task::AbortOnDropHandle;

use super::{Credentials, Shared};

/// Covers the loss of two controllers of five, and finds the nearest of them.
const MAX_UPLINK_COUNT: usize = 5;
/// The uplinks are closed after this long without a session.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// For one slot of a proxy without any uplink, because its nodes wait for the end of the outage.
const MAX_URGENT_BACKOFF: Duration = Duration::from_secs(2);
const MAX_METERED_BACKOFF: Duration = Duration::from_secs(120);
/// An uplink that lasts this long resets the backoff.
const STABLE_UPLINK_AGE: Duration = Duration::from_secs(10);

/// One controller, and the attempt to have an uplink to it.
struct Slot {
    address: String,
    rank: u64,
    backoff: Duration,
    state: SlotState,
}

enum SlotState {
    Waiting { until: Instant },
    Dialing { task: AbortOnDropHandle<()>, connected: oneshot::Receiver<(Uplink, Duration)> },
    Connected { task: AbortOnDropHandle<()>, uplink: Uplink, since: Instant },
}

pub(super) async fn maintain_uplinks(
    shared: Arc<Shared>,
    credentials: watch::Receiver<Credentials>,
    is_metered: bool,
) {
    loop {
        shared.has_new_session.notified().await;
        let mut uplinks =
            Uplinks { slots: Vec::new(), monitor: UplinkMonitor::new(is_metered), is_metered };
        let mut used_at = Instant::now();
        while used_at.elapsed() < IDLE_TIMEOUT {
            let now = Instant::now();
            if shared.count_sessions() > 0 {
                used_at = now;
            }
            let active = uplinks.advance(&credentials.borrow(), now).cloned();
            if shared.active.send_if_modified(|it| std::mem::replace(it, active) != *it) {
                let controller =
                    uplinks.monitor.get_active_id().map(|it| &uplinks.slots[it].address);
                let is_open = shared.active.borrow().is_some();
                tracing::debug!(?controller, is_open, "changed the uplink");
            }
            tokio::time::sleep(UplinkMonitor::<usize>::INTERVAL).await;
        }
        shared.active.send_replace(None);
    }
}

struct Uplinks {
    /// The monitor knows each by its index.
    slots: Vec<Slot>,
    monitor: UplinkMonitor<usize>,
    is_metered: bool,
}

impl Uplinks {
    /// Returns the active uplink.
    fn advance(&mut self, credentials: &Credentials, now: Instant) -> Option<&Uplink> {
        let controllers = &credentials.dialer.cluster.controllers;
        while self.slots.len() < MAX_UPLINK_COUNT
            && let Some(address) = self.select_unused(controllers)
        {
            let state = SlotState::Waiting { until: now };
            self.slots.push(Slot { address, rank: rand::random(), backoff: MIN_BACKOFF, state });
        }
        (0..self.slots.len()).for_each(|index| self.advance_slot(index, credentials, now));
        for action in self.monitor.poll_actions(now) {
            match action {
                MonitorAction::Ping { id, interval } => self.get_uplink(id)?.send_ping(interval),
                MonitorAction::Close(index) => self.close_slot(index, now),
            }
        }
        self.get_uplink(self.monitor.get_active_id().filter(|_| !self.monitor.is_in_outage(now))?)
    }

    fn get_uplink(&self, index: usize) -> Option<&Uplink> {
        match &self.slots[index].state {
            SlotState::Connected { uplink, .. } => Some(uplink),
            SlotState::Waiting { .. } | SlotState::Dialing { .. } => None,
        }
    }

    fn select_unused(&self, controllers: &[String]) -> Option<String> {
        let is_unused = |address: &&String| self.slots.iter().all(|slot| slot.address != **address);
        controllers.iter().filter(is_unused).choose(&mut rand::rng()).cloned()
    }

    fn advance_slot(&mut self, index: usize, credentials: &Credentials, now: Instant) {
        let controllers = &credentials.dialer.cluster.controllers;
        let slot = &mut self.slots[index];
        match &mut slot.state {
            SlotState::Waiting { until } if now < *until => {}
            SlotState::Waiting { .. } => {
                // A larger cluster has a controller that this proxy has not tried, and a smaller one
                // may have lost this one.
                let replacement = self.select_unused(controllers);
                let slot = &mut self.slots[index];
                replacement.into_iter().for_each(|address| slot.address = address);
                if controllers.contains(&slot.address) {
                    slot.state = start_uplink(slot.address.clone(), credentials.clone());
                }
            }
            SlotState::Dialing { task, .. } | SlotState::Connected { task, .. }
                if task.is_finished() =>
            {
                self.close_slot(index, now)
            }
            SlotState::Dialing { connected, .. } => {
                let Ok((uplink, round_trip_time)) = connected.try_recv() else { return };
                self.monitor.add_uplink(index, slot.rank, round_trip_time, now);
                if let SlotState::Dialing { task, .. } =
                    std::mem::replace(&mut slot.state, SlotState::Waiting { until: now })
                {
                    slot.state = SlotState::Connected { task, uplink, since: now };
                }
            }
            SlotState::Connected { uplink, .. } => {
                self.monitor.update_status(index, uplink.get_remote_status())
            }
        }
    }

    fn close_slot(&mut self, index: usize, now: Instant) {
        self.monitor.remove_uplink(index);
        let limit = match (self.is_metered, index == 0 && self.monitor.get_active_id().is_none()) {
            (true, _) => MAX_METERED_BACKOFF,
            (false, true) => MAX_URGENT_BACKOFF,
            (false, false) => MAX_BACKOFF,
        };
        let slot = &mut self.slots[index];
        slot.backoff = match slot.state {
            SlotState::Connected { since, .. } if now >= since + STABLE_UPLINK_AGE => MIN_BACKOFF,
            _ => (slot.backoff * 2).min(limit),
        };
        slot.state =
            SlotState::Waiting { until: now + slot.backoff.mul_f64(rand::random_range(0.5..1.0)) };
    }
}

fn start_uplink(address: String, credentials: Credentials) -> SlotState {
    let (sender, connected) = oneshot::channel();
    let task = tokio::spawn(async move {
        let Credentials { dialer, keys } = credentials;
        let Some(keys) = keys else { return };
        let result = dialer.dial_uplink(&address, &keys).await;
        // A rotation has to be able to erase them (R12).
        drop(keys);
        let cause = match result {
            Ok((socket, round_trip_time)) => {
                let uplink = Uplink::new(Role::Proxy);
                let _ = sender.send((uplink.clone(), round_trip_time));
                uplink.run(socket, || true).await.to_string()
            }
            Err(error) => error.to_string(),
        };
        tracing::debug!(%address, %cause, "the proxy has no uplink to a controller");
    });
    SlotState::Dialing { task: AbortOnDropHandle::new(task), connected }
}
