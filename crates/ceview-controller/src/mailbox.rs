//! The bounded queue of notices from the state machine to one node's connection.

use std::task::{Poll, Waker};

use ceview_rollout::Notice;
use ceview_session::{Priority, ReceiptId};
use parking_lot::Mutex;

/// A connection this far behind is closed. Its node loses nothing, because it can replay.
/// One batch can bring a hub a notice for each of its peers, so the limit is above that count.
const MAX_NOTICE_COUNT: usize = 65_536;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum MailboxClosed {
    #[error("the node has a newer connection to this controller")]
    Superseded,
    #[error("the node is more than {MAX_NOTICE_COUNT} notices behind")]
    Overflow,
    #[error("this controller installed a snapshot")]
    StateReplaced,
    #[error("the connection ended")]
    Disconnected,
}

#[derive(Default)]
pub(crate) struct Mailbox(Mutex<Inner>);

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
    is_paced: bool,
    pacing: Pacing,
    closed: Option<MailboxClosed>,
    waker: Option<Waker>,
    usage_support: Option<UsageSupport>,
}

/// The link of a node that answers usage queries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum UsageSupport {
    Unmetered,
    Metered,
}

impl Mailbox {
    /// Without `is_paced`, each notice wakes the connection at once.
    pub fn new(is_paced: bool) -> Self {
        Self(Mutex::new(Inner { is_paced, ..Inner::default() }))
    }

    /// Returns the priority with which the caller has to queue this mailbox for [`Self::release`].
    pub fn push(&self, notice: Notice) -> Option<Priority> {
        let mut inner = self.0.lock();
        if inner.closed.is_some() {
            return None;
        }
        if inner.notices.len() >= MAX_NOTICE_COUNT {
            drop(inner);
            self.close(MailboxClosed::Overflow);
            return None;
        }
        let priority = Priority::from(&notice);
        inner.notices.push(notice);
        match inner.pacing {
            Pacing::Released(_) => return None,
            Pacing::Waiting(current) if current <= priority => return None,
            Pacing::Idle | Pacing::Waiting(_) => inner.pacing = Pacing::Waiting(priority),
        }
        if !inner.is_paced {
            drop(inner);
            self.release(None);
            return None;
        }
        Some(priority)
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.0.lock().pacing, Pacing::Waiting(_))
    }

    /// Wakes the connection, unless it has taken its notices meanwhile.
    pub fn release(&self, receipt_id: Option<ReceiptId>) {
        self.edit(|inner| {
            if let Pacing::Waiting(_) = inner.pacing {
                inner.pacing = Pacing::Released(receipt_id);
            }
        });
    }

    pub fn set_usage_support(&self, support: UsageSupport) {
        self.0.lock().usage_support = Some(support);
    }

    /// Returns `None` also if the connection has ended.
    pub fn get_usage_support(&self) -> Option<UsageSupport> {
        let inner = self.0.lock();
        inner.usage_support.filter(|_| inner.closed.is_none())
    }

    /// `Superseded` outranks the other reasons, because it decides who reports the node offline.
    pub fn close(&self, reason: MailboxClosed) {
        self.edit(|inner| {
            inner.notices = Vec::new();
            inner.closed =
                inner.closed.filter(|&it| it == MailboxClosed::Superseded).or(Some(reason));
        });
    }

    /// Moves the queued notices into `notices`, which must be empty. Returns the receipt to ask
    /// the node for.
    pub fn take(&self, notices: &mut Vec<Notice>) -> Result<Option<ReceiptId>, MailboxClosed> {
        let mut inner = self.0.lock();
        std::mem::swap(&mut inner.notices, notices);
        match (inner.closed, std::mem::take(&mut inner.pacing)) {
            (Some(reason), _) => Err(reason),
            (None, Pacing::Released(receipt_id)) => Ok(receipt_id),
            (None, Pacing::Idle | Pacing::Waiting(_)) => Ok(None),
        }
    }

    /// Waits until the mailbox is released or closed.
    pub async fn wait_until_ready(&self) {
        self.wait_until(|inner| {
            inner.closed.is_some() || matches!(inner.pacing, Pacing::Released(_))
        })
        .await
    }

    /// Waits until the node has a newer connection to this controller.
    pub async fn wait_until_superseded(&self) {
        self.wait_until(|inner| inner.closed == Some(MailboxClosed::Superseded)).await
    }

    async fn wait_until(&self, condition: impl Fn(&Inner) -> bool) {
        std::future::poll_fn(|context| {
            let mut inner = self.0.lock();
            if condition(&inner) {
                return Poll::Ready(());
            }
            inner.waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    fn edit(&self, edit: impl FnOnce(&mut Inner)) {
        let mut inner = self.0.lock();
        edit(&mut inner);
        let waker = inner.waker.take();
        drop(inner);
        if let Some(waker) = waker {
            waker.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_newer_connection_ends_the_wait_of_a_closed_one() {
        let mailbox = Mailbox::default();
        mailbox.close(MailboxClosed::Disconnected);
        assert!(mailbox.wait_until_superseded().now_or_never().is_none());
        let supersede = async { mailbox.close(MailboxClosed::Superseded) };
        tokio::join!(biased; mailbox.wait_until_superseded(), supersede);
    }
}
