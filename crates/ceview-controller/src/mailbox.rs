//! The bounded queue of notices from the state machine to one node's connection.

use std::task::{Poll, Waker};

use ceview_rollout::Notice;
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

#[derive(Default)]
struct Inner {
    notices: Vec<Notice>,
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
    /// Never blocks, so a stuck node delays no other.
    pub fn push(&self, notice: Notice) {
        self.edit(|inner| match inner.closed {
            Some(_) => {}
            None if inner.notices.len() < MAX_NOTICE_COUNT => inner.notices.push(notice),
            None => (inner.notices, inner.closed) = (Vec::new(), Some(MailboxClosed::Overflow)),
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

    /// Moves the queued notices into `notices`, which must be empty.
    pub fn take(&self, notices: &mut Vec<Notice>) -> Result<(), MailboxClosed> {
        let mut inner = self.0.lock();
        std::mem::swap(&mut inner.notices, notices);
        inner.closed.map_or(Ok(()), Err)
    }

    /// Waits until [`Mailbox::take`] has a notice or an error to return.
    pub async fn wait_until_ready(&self) {
        self.wait_until(|inner| inner.closed.is_some() || !inner.notices.is_empty()).await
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
