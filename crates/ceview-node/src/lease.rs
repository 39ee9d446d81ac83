//! A node's permission to forward (R17, R19).

use std::ops::RangeInclusive;

use ceview_model::control::{LeaseGrant, LeaseTerms};
use ceview_model::{FencingToken, Generation, InstanceId, LeaseHistory, LeaseNumber};
use serde::{Deserialize, Serialize};

use crate::client::{ClockAnchor, ClockKnowledge};
use crate::{Millis, StopReason, to_millis};

/// The least time for which a request may be unanswered before the node checks its connection.
const MIN_ANSWER_TIMEOUT_MS: u64 = 1000;
/// The same timeout for a node without a lease. It is longer, because a fleet that starts at once
/// waits for its commits, and the check must not make it redial.
const UNLEASED_ANSWER_TIMEOUT_MS: u64 = 4000;
/// Covers the time for which a proxy can delay a node, and a renewal on a direct connection.
const MIN_SAFE_REMAINDER_MS: u64 = 8000;

/// Both clocks of a machine at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClockReading {
    /// Changes with each boot. `boot_ms` is comparable only between equal IDs.
    pub boot_id: u128,
    pub boot_ms: Millis,
    pub unix_ms: u64,
}

/// A lease that allows `offline_start`. No other lease is written to disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredLease {
    epoch: u64,
    saved_at: ClockReading,
    remaining_ms: u64,
    /// A copy of the disk does not inherit the lease (R28).
    #[serde(with = "ceview_model::encoding::added")]
    instance: InstanceId,
    /// `None` in a lease that release 0.4.0 stored.
    #[serde(with = "ceview_model::encoding::added")]
    token: Option<FencingToken>,
    /// Valid only in the boot of `saved_at`.
    #[serde(with = "ceview_model::encoding::added")]
    anchor: Option<ClockAnchor>,
}

impl StoredLease {
    /// Moves an exported lease to another machine, whose clocks read `asked_at` before the export.
    pub fn import(self, asked_at: ClockReading) -> Self {
        let anchor = self.anchor.map(|it| it.rebase(self.saved_at.boot_ms, asked_at.boot_ms));
        Self { saved_at: asked_at, anchor, ..self }
    }

    /// Returns the time left at `now`, or `None` if there is none or it cannot be known.
    fn get_remaining_ms(&self, now: ClockReading) -> Option<u64> {
        let elapsed_ms = if now.boot_id == self.saved_at.boot_id {
            now.boot_ms.checked_sub(self.saved_at.boot_ms)?
        } else {
            // Only the wall clock spans a reboot, and it proves nothing if it went backwards.
            // The uptime is a lower bound whatever the wall clock says.
            now.unix_ms.checked_sub(self.saved_at.unix_ms)?.max(now.boot_ms)
        };
        self.remaining_ms.checked_sub(elapsed_ms).filter(|&remaining_ms| remaining_ms > 0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Lease {
    pub epoch: u64,
    pub expires_at: Millis,
    renews_at: Millis,
    /// When a renewal that was overdue is so again. Its next connection can fail too.
    overdue_again_at: Option<Millis>,
    duration_ms: u64,
    pub allows_offline_start: bool,
    token: Option<FencingToken>,
    anchor: Option<ClockAnchor>,
}

/// The steps of obtaining the next lease. They restart with each connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Renewal {
    #[default]
    Idle,
    Requested {
        request_id: u64,
        asked_at: Millis,
        overdue_at: Option<Millis>,
    },
    Granted {
        lease: Lease,
        generation: Generation,
    },
}

/// A reload serializes it, after [`Self::handle_disconnect`] (R40).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct LeaseState {
    current: Result<Lease, StopReason>,
    #[serde(skip)]
    renewal: Renewal,
    next_request_id: u64,
    process_id: [u8; 4],
    /// The numbers of the grants that this process has had without a gap.
    consecutive_grants: Option<RangeInclusive<LeaseNumber>>,
}

impl LeaseState {
    pub fn restore(
        stored: Option<StoredLease>,
        instance: InstanceId,
        seed: u64,
        now: ClockReading,
    ) -> Self {
        let process_id = ((seed ^ seed >> 32) as u32).to_le_bytes();
        let stored = stored.filter(|it| [instance, InstanceId::UNKNOWN].contains(&it.instance));
        let current = stored.ok_or(StopReason::NoLease).and_then(|stored| {
            let remaining_ms = stored.get_remaining_ms(now).ok_or(StopReason::LeaseExpired)?;
            Ok(Lease {
                epoch: stored.epoch,
                expires_at: now.boot_ms.saturating_add(remaining_ms),
                renews_at: now.boot_ms,
                overdue_again_at: None,
                duration_ms: remaining_ms,
                allows_offline_start: true,
                token: stored.token.map(|token| FencingToken { process_id, ..token }),
                anchor: stored.anchor.filter(|_| stored.saved_at.boot_id == now.boot_id),
            })
        });
        Self {
            current,
            renewal: Renewal::Idle,
            next_request_id: seed,
            process_id,
            consecutive_grants: None,
        }
    }

    /// Compares against `now` itself, so that a paused process cannot forward late.
    pub fn get_lease(&self, now: Millis) -> Result<Lease, StopReason> {
        let lease = self.current?;
        if now < lease.expires_at { Ok(lease) } else { Err(StopReason::LeaseExpired) }
    }

    /// Returns the newest granted lease, whether or not it is in use yet.
    pub fn get_newest(&self) -> Option<Lease> {
        match self.renewal {
            Renewal::Granted { lease, .. } => Some(lease),
            _ => self.current.ok(),
        }
    }

    pub fn is_storable(&self) -> bool {
        self.current.is_ok_and(|lease| lease.allows_offline_start)
    }

    pub fn to_stored(&self, instance: InstanceId, now: ClockReading) -> Option<StoredLease> {
        self.export(instance, now).filter(|_| self.is_storable())
    }

    /// Returns the lease in use, even if it allows no offline start.
    pub fn export(&self, instance: InstanceId, now: ClockReading) -> Option<StoredLease> {
        let Lease { epoch, expires_at, token, anchor, .. } = self.get_lease(now.boot_ms).ok()?;
        let remaining_ms = expires_at - now.boot_ms;
        Some(StoredLease { epoch, saved_at: now, remaining_ms, instance, token, anchor })
    }

    pub fn is_requesting(&self) -> bool {
        matches!(self.renewal, Renewal::Requested { .. })
    }

    pub fn is_request_due(&self, now: Millis) -> bool {
        self.renewal == Renewal::Idle && !self.current.is_ok_and(|lease| now < lease.renews_at)
    }

    /// Starts a request if one is due, and returns its ID.
    pub fn poll_request(&mut self, now: Millis) -> Option<u64> {
        if !self.is_request_due(now) {
            return None;
        }
        let request_id = self.next_request_id;
        self.next_request_id = request_id.wrapping_add(1);
        let overdue_at = self.current.map_or(now + UNLEASED_ANSWER_TIMEOUT_MS, |lease| {
            lease.expires_at.saturating_sub(lease.duration_ms / 2).max(now + MIN_ANSWER_TIMEOUT_MS)
        });
        self.renewal =
            Renewal::Requested { request_id, asked_at: now, overdue_at: Some(overdue_at) };
        Some(request_id)
    }

    /// Returns whether the lease is missing, or could expire if a proxy delayed its renewal.
    pub fn is_at_risk(&self, now: Millis) -> bool {
        self.current.ok().is_none_or(|lease| {
            lease.expires_at.saturating_sub(now) < MIN_SAFE_REMAINDER_MS.max(lease.duration_ms / 2)
        })
    }

    /// Returns true once for a request that is still unanswered when half of the lease has passed,
    /// or after [`UNLEASED_ANSWER_TIMEOUT_MS`] without a lease. Until the lease is renewed, it returns
    /// true again whenever half of the remainder has passed.
    pub fn take_overdue_request(&mut self, now: Millis) -> bool {
        let take_due = |time: &mut Option<Millis>| time.take_if(|time| *time <= now).is_some();
        let mut is_overdue = match &mut self.renewal {
            Renewal::Requested { overdue_at, .. } => take_due(overdue_at),
            Renewal::Idle | Renewal::Granted { .. } => false,
        };
        if let Ok(lease) = &mut self.current {
            is_overdue |= take_due(&mut lease.overdue_again_at);
            if is_overdue {
                let delay_ms = lease.expires_at.saturating_sub(now) / 2;
                lease.overdue_again_at =
                    (delay_ms >= MIN_ANSWER_TIMEOUT_MS).then_some(now + delay_ms);
            }
        }
        is_overdue
    }

    /// Returns whether `grant`, which is from `recovery_epoch`, answers the open request.
    pub fn handle_grant(&mut self, grant: LeaseGrant, recovery_epoch: u64) -> bool {
        let Renewal::Requested { request_id, asked_at, .. } = self.renewal else {
            self.handle_newest_epoch(grant.epoch);
            return false;
        };
        if grant.request_id != request_id {
            return false;
        }
        let granted = LeaseNumber { recovery_epoch, lease_epoch: grant.epoch };
        let previous = LeaseNumber { lease_epoch: grant.epoch.wrapping_sub(1), ..granted };
        let continued = self.consecutive_grants.take().filter(|grants| *grants.end() == previous);
        let number = continued.map_or(granted, |grants| *grants.start());
        self.consecutive_grants = Some(number..=granted);
        let token =
            FencingToken { process_id: self.process_id, number, is_fence: grant.needs_fence };
        let duration_ms = to_millis(grant.duration);
        let lease = Lease {
            epoch: grant.epoch,
            expires_at: asked_at.saturating_add(duration_ms),
            renews_at: asked_at.saturating_add(get_renewal_interval_ms(duration_ms, request_id)),
            overdue_again_at: None,
            duration_ms,
            allows_offline_start: grant.allows_offline_start,
            token: Some(token),
            anchor: grant.clocks.map(|clocks| ClockAnchor::new(clocks, asked_at)),
        };
        self.renewal = Renewal::Granted { lease, generation: grant.generation };
        true
    }

    /// Makes a renewal due if the lease has other terms. An open request is granted on `terms`.
    pub fn handle_terms(&mut self, terms: LeaseTerms) {
        let terms = (to_millis(terms.duration), terms.allows_offline_start);
        let is_outdated = |lease: Lease| (lease.duration_ms, lease.allows_offline_start) != terms;
        if !self.is_requesting() && self.get_newest().is_some_and(is_outdated) {
            self.restart_renewal();
        }
    }

    /// Makes a renewal due if a lease with `epoch` is newer than that of this process. Peers that have
    /// seen the token of its holder refuse this process until then (R34).
    pub fn handle_newest_epoch(&mut self, epoch: u64) {
        if !self.is_requesting() && self.get_newest().is_some_and(|lease| lease.epoch < epoch) {
            self.restart_renewal();
        }
    }

    pub fn get_clock_knowledge(&self) -> ClockKnowledge {
        self.current.as_ref().map_or(ClockKnowledge::NoLease, |lease| {
            lease.anchor.map_or(ClockKnowledge::Unknown, ClockKnowledge::Anchored)
        })
    }

    /// Makes the next renewal due at `time`, unless it is due earlier.
    pub fn renew_by(&mut self, time: Millis) {
        self.current.iter_mut().for_each(|lease| lease.renews_at = lease.renews_at.min(time));
    }

    /// Returns the token of the lease in use.
    pub fn get_token(&self) -> Option<FencingToken> {
        self.current.ok()?.token
    }

    /// Ignores a stored lease, whose token an earlier process was granted.
    pub fn get_history(&self) -> LeaseHistory {
        match (self.current, &self.consecutive_grants) {
            (Err(StopReason::Duplicate), _) => LeaseHistory::Refused,
            (_, Some(grants)) => LeaseHistory::Granted(FencingToken {
                process_id: self.process_id,
                number: *grants.end(),
                is_fence: false,
            }),
            (_, None) => LeaseHistory::Empty,
        }
    }

    /// Starts using a granted lease once its generation is applied. Returns whether it did.
    pub fn activate_grant(&mut self, applied: Generation) -> bool {
        let Renewal::Granted { lease, generation } = self.renewal else { return false };
        if generation > applied {
            return false;
        }
        self.current = Ok(lease);
        self.renewal = Renewal::Idle;
        true
    }

    /// Abandons the open request, and makes the next one due.
    pub fn restart_renewal(&mut self) {
        self.renewal = Renewal::Idle;
        if let Ok(lease) = &mut self.current {
            lease.renews_at = 0;
        }
    }

    pub fn handle_disconnect(&mut self) {
        if self.renewal != Renewal::Idle {
            self.restart_renewal();
        }
    }

    pub fn discard_lease(&mut self, reason: StopReason) {
        self.current = Err(reason);
        self.renewal = Renewal::Idle;
    }

    /// Returns the next renewal, expiry or timeout of a request after `now`.
    pub fn poll_timeout(&self, now: Millis) -> Option<Millis> {
        let overdue_at = match self.renewal {
            Renewal::Requested { overdue_at, .. } => overdue_at.map(|time| time.max(now)),
            Renewal::Idle | Renewal::Granted { .. } => None,
        };
        let deadlines = self.current.iter().flat_map(|lease| [lease.renews_at, lease.expires_at]);
        let overdue_again_at = self.current.ok().and_then(|it| Some(it.overdue_again_at?.max(now)));
        deadlines.filter(|&deadline| deadline > now).chain(overdue_at).chain(overdue_again_at).min()
    }
}

/// A day's lease is renewed about hourly, so that a node that goes offline keeps nearly all of it.
/// A short lease is renewed at up to a third of its duration. The random `request_id` adds jitter.
fn get_renewal_interval_ms(duration_ms: u64, request_id: u64) -> u64 {
    let interval_ms = (duration_ms / 24).max(60_000).min(duration_ms / 3);
    interval_ms - request_id % (interval_ms / 4 + 1)
}
