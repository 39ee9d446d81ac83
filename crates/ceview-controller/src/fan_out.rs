//! Wakes the connections that have notices, at the pace of the replica's [`Pacer`].

use std::sync::Arc;
use std::time::Instant;

use ceview_rollout::Notice;
use ceview_session::{Pacer, Receipt};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::mailbox::Mailbox;

type MailboxPacer = Pacer<Arc<Mailbox>>;

pub(crate) struct FanOut {
    pacer: Mutex<MailboxPacer>,
    /// Signals that mailboxes have started to wait.
    backlog: Notify,
}

impl Default for FanOut {
    fn default() -> Self {
        Self { pacer: Pacer::new(Instant::now()).into(), backlog: Notify::new() }
    }
}

impl FanOut {
    /// Never waits for a node, so a stuck one delays no other.
    pub fn deliver_notice(&self, mailbox: &Arc<Mailbox>, notice: Notice) {
        if let Some(priority) = mailbox.push(notice) {
            self.edit_pacer(|pacer| pacer.push_item(mailbox.clone(), priority));
        }
    }

    pub fn handle_receipt(&self, receipt: Receipt) {
        self.edit_pacer(|pacer| pacer.handle_receipt(receipt));
    }

    /// Never returns.
    pub async fn run_timer(&self) {
        loop {
            self.backlog.notified().await;
            while self.edit_pacer(|_| {}) {
                tokio::time::sleep(MailboxPacer::INTERVAL).await;
            }
        }
    }

    /// Runs `edit`, releases the mailboxes that may send, and returns whether others still wait.
    fn edit_pacer(&self, edit: impl FnOnce(&mut MailboxPacer)) -> bool {
        let mut pacer = self.pacer.lock();
        let (had_items, now) = (pacer.has_items(), Instant::now());
        edit(&mut pacer);
        while let Some((mailbox, receipt_id)) = pacer.poll_item(|it| it.is_waiting(), now) {
            mailbox.release(receipt_id);
        }
        if pacer.has_items() && !had_items {
            self.backlog.notify_one();
        }
        pacer.has_items()
    }
}
