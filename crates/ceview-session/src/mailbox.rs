//! The bounded queue of notices from the state machine to one node's connection.

use std::task::{Poll, Waker};

use ceview_model::{KeyStep, Keys, NodeId, Operation};
use ceview_rollout::Notice;
use parking_lot::Mutex;

use crate::packet_count::PacketCounter;
use crate::{ReceiptId, Route};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Changes who may talk to whom: rules, tags, revocations and cut-offs.
    RuleChange,
    Other,
    /// A step of a rotation or of a renumber.
    Transition,
}

impl From<&Notice> for Priority {
    fn from(notice: &Notice) -> Self {
        let delta = match notice {
            Notice::Delta { delta, .. } => delta,
            // A renumber starts with these, for every node. They must not take its step past the backlog.
            Notice::Ranges(_) | Notice::Exclusions(_) => return Self::Transition,
            _ => return Self::Other,
        };
        let classify = |operation: &Operation| match operation {
            Operation::AddPeer(_) => Self::Other,
            _ if operation.is_transition_step() => Self::Transition,
            _ => Self::RuleChange,
        };
        // A renumber also translates the rules, which changes no verdict (R10).
        if delta.iter().any(|operation| matches!(operation, Operation::SetAddresses(..))) {
            return Self::Transition;
        }
        delta.iter().map(classify).min().unwrap_or(Self::Other)
    }
}

/// What a request for keys counts for its answer, which is verified and copied to every follower. Those
/// of a whole fleet at once would delay the next rule change.
const OFFER_BYTES: usize = 215;

/// A connection this far behind is closed. Its node loses nothing, because it can replay.
/// One batch can bring a hub a notice for each of its peers, so the limit is above that count.
const MAX_NOTICE_COUNT: usize = 65_536;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MailboxClosed {
    #[error("the node has a newer connection to this controller")]
    Superseded,
    #[error("the node is more than {MAX_NOTICE_COUNT} notices behind")]
    Overflow,
    #[error("this controller installed a snapshot")]
    StateReplaced,
    #[error("the connection ended")]
    Disconnected,
}

pub struct Mailbox {
    proxy_id: Option<NodeId>,
    /// The loopback interface has no queue to overflow.
    is_paced: bool,
    inner: Mutex<Inner>,
}

#[derive(Clone, Copy, Default)]
enum Pacing {
    #[default]
    Idle,
    Waiting(Priority),
    Released(Option<ReceiptId>),
}

#[derive(Default)]
struct Inner {
    notices: Vec<Notice>,
    /// An estimate of what `notices` take on the wire.
    byte_count: usize,
    pacing: Pacing,
    closed: Option<MailboxClosed>,
    waker: Option<Waker>,
    usage_support: Option<UsageSupport>,
    has_records: bool,
}

/// The link of a node that answers usage queries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UsageSupport {
    Unmetered,
    Metered,
}

impl Mailbox {
    pub fn new(route: Route) -> Self {
        let (proxy_id, is_paced) =
            (route.proxy.map(|proxy| proxy.node_id), !route.remote_address.is_loopback());
        Self { proxy_id, is_paced, inner: Mutex::default() }
    }

    pub fn get_proxy_id(&self) -> Option<NodeId> {
        self.proxy_id
    }

    /// Returns whether the caller has to queue this mailbox at `priority` for [`Self::release`].
    pub(crate) fn push_notice(&self, notice: Notice, priority: Priority) -> bool {
        let mut inner = self.inner.lock();
        if inner.closed.is_some() {
            return false;
        }
        if inner.notices.len() >= MAX_NOTICE_COUNT {
            drop(inner);
            self.close(MailboxClosed::Overflow);
            return false;
        }
        inner.byte_count += estimate_byte_count(&notice);
        inner.notices.push(notice);
        match inner.pacing {
            Pacing::Released(_) => return false,
            Pacing::Waiting(current) if current <= priority => return false,
            Pacing::Idle | Pacing::Waiting(_) => inner.pacing = Pacing::Waiting(priority),
        }
        true
    }

    /// Returns the connection's waker, unless it has taken its notices meanwhile. `record_sent` gets
    /// the number of packets that they will take.
    pub(crate) fn release(
        &self,
        paces_loopback: bool,
        counter: &mut PacketCounter,
        record_sent: impl FnOnce(f64) -> ReceiptId,
    ) -> Option<Waker> {
        let mut inner = self.inner.lock();
        let Pacing::Waiting(priority) = inner.pacing else { return None };
        let awaits_offer =
            priority == Priority::Transition && inner.notices.iter().any(is_key_request);
        let byte_count = inner.byte_count + if awaits_offer { OFFER_BYTES } else { 0 };
        let receipt_id = ((self.is_paced || paces_loopback) && byte_count > 0).then(|| {
            let proxy_id = self.proxy_id;
            let is_shared = inner.has_records && proxy_id.is_some() && !awaits_offer;
            let packet_count =
                is_shared.then(|| counter.add_record(proxy_id, &inner.notices)).flatten();
            record_sent(packet_count.unwrap_or_else(|| counter.add_message(proxy_id, byte_count)))
        });
        inner.pacing = Pacing::Released(receipt_id);
        inner.waker.take()
    }

    /// Tells the pacer that the session's updates go into shared frames.
    pub fn enable_records(&self) {
        self.inner.lock().has_records = true;
    }

    pub fn set_usage_support(&self, support: UsageSupport) {
        self.inner.lock().usage_support = Some(support);
    }

    /// Returns `None` also if the connection has ended.
    pub fn get_usage_support(&self) -> Option<UsageSupport> {
        let inner = self.inner.lock();
        inner.usage_support.filter(|_| inner.closed.is_none())
    }

    /// `Superseded` outranks the other reasons, because it decides who reports the node offline.
    pub fn close(&self, reason: MailboxClosed) {
        let mut inner = self.inner.lock();
        inner.notices = Vec::new();
        inner.closed = inner.closed.filter(|&it| it == MailboxClosed::Superseded).or(Some(reason));
        let waker = inner.waker.take();
        drop(inner);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Moves the queued notices into `notices`, which must be empty. Returns what the node's
    /// acknowledgement of them confirms.
    pub fn take_notices(
        &self,
        notices: &mut Vec<Notice>,
    ) -> Result<Option<ReceiptId>, MailboxClosed> {
        let mut inner = self.inner.lock();
        std::mem::swap(&mut inner.notices, notices);
        inner.byte_count = 0;
        match (inner.closed, std::mem::take(&mut inner.pacing)) {
            (Some(reason), _) => Err(reason),
            (None, Pacing::Released(receipt_id)) => Ok(receipt_id),
            (None, Pacing::Idle | Pacing::Waiting(_)) => Ok(None),
        }
    }

    /// Returns whether notices wait for the fan-out to release them.
    pub fn is_held(&self) -> bool {
        let inner = self.inner.lock();
        inner.closed.is_none() && matches!(inner.pacing, Pacing::Waiting(_))
    }

    /// Returns whether the mailbox is released or closed.
    pub fn is_ready(&self) -> bool {
        self.inner.lock().is_ready()
    }

    /// Like [`Self::is_ready`], and otherwise wakes `waker` when it is.
    pub fn poll_ready(&self, waker: &Waker) -> bool {
        self.poll_condition(Inner::is_ready, waker).is_ready()
    }

    /// Waits until the node has a newer connection to this controller.
    pub async fn wait_until_superseded(&self) {
        let is_superseded = |inner: &Inner| inner.closed == Some(MailboxClosed::Superseded);
        std::future::poll_fn(|context| self.poll_condition(is_superseded, context.waker())).await
    }

    fn poll_condition(&self, condition: impl Fn(&Inner) -> bool, waker: &Waker) -> Poll<()> {
        let mut inner = self.inner.lock();
        if condition(&inner) {
            return Poll::Ready(());
        }
        inner.waker.get_or_insert_with(|| waker.clone()).clone_from(waker);
        Poll::Pending
    }
}

impl Inner {
    fn is_ready(&self) -> bool {
        self.closed.is_some() || matches!(self.pacing, Pacing::Released(_))
    }
}

fn is_key_request(notice: &Notice) -> bool {
    matches!(notice, Notice::Delta { delta, .. } if matches!(delta[..], [Operation::SetKeyRequest(Some(_))]))
}

/// Returns the typical size of what `notice` makes a session send, without encoding it.
fn estimate_byte_count(notice: &Notice) -> usize {
    match notice {
        Notice::Delta { delta, has_key_steps, .. } => estimate_delta_bytes(delta, *has_key_steps),
        Notice::Presence(_) | Notice::IdentityRequired(_) => 0,
        _ => 30,
    }
}

/// With `has_key_steps`, each `SetKeys` counts in its short form.
pub(crate) fn estimate_delta_bytes(delta: &[Operation], has_key_steps: bool) -> usize {
    let estimate_operation = |operation: &Operation| match operation {
        Operation::EditRules(delta) => 40 * (delta.added.len() + delta.removed.len()),
        Operation::ReplaceRules(rules) => 40 * rules.as_slice().len(),
        Operation::AddPeer(_) | Operation::EditAccess(_) => 120,
        Operation::SetKeys(..) if !has_key_steps => 70,
        Operation::SetIdentity(..) => 70,
        Operation::SetKeys(_, keys) if matches!(**keys, Keys::Accepting { .. }) => 37,
        Operation::AdvanceKeys(_, KeyStep::Accept(_)) => 37,
        Operation::SetAddresses(..) => 14,
        Operation::SetKeys(..)
        | Operation::AdvanceKeys(..)
        | Operation::RemovePeer(_)
        | Operation::RemoveIdlePeer(_)
        | Operation::SetCutOff(..)
        | Operation::SetLegacyState(..)
        | Operation::SetKeyRequest(_) => 5,
    };
    5 + delta.iter().map(estimate_operation).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::Context;

    use super::*;

    #[test]
    fn a_newer_connection_ends_the_wait_of_a_closed_one() {
        let mailbox = Mailbox::new(Route { remote_address: [192, 0, 2, 1].into(), proxy: None });
        let context = &mut Context::from_waker(Waker::noop());
        mailbox.close(MailboxClosed::Disconnected);
        let mut superseded = pin!(mailbox.wait_until_superseded());
        assert!(superseded.as_mut().poll(context).is_pending());
        mailbox.close(MailboxClosed::Superseded);
        assert!(superseded.poll(context).is_ready());
    }
}
