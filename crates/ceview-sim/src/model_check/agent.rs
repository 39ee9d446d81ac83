//! One node of the model: its production client, its disk and its connection.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, bail};
use ceview_model::control::ControllerMessage;
use ceview_model::{Endpoints, Head, InstanceId, LockId, NodeId, WireguardKey};
use ceview_node::{
    ClientConfig, ClientError, ClockReading, ControlClient, KeyPair, SecretKeys, StoredNode,
};
use ceview_rollout::{Notice, Report, Session, SessionOutput};

use crate::Slot;
use crate::operation::{create_proof, get_token_secret};
use crate::policy::{format_name, get_initial_tag};

#[derive(Clone, Hash)]
pub(super) struct Agent {
    pub slot: Slot,
    pub start_count: u8,
    pub key_count: u8,
    pub client: ControlClient,
    pub disk: StoredNode,
    /// Every write fails, until the next start.
    pub is_disk_full: bool,
    /// Endpoints matter only for their fence, and multiply the states. So only a node that has a copy
    /// or starts offline reports them.
    pub publishes_fence: bool,
    pub session: Option<Session>,
    /// What the session has sent and the client has not received.
    pub inbox: VecDeque<ControllerMessage>,
    /// The owner and the key of a tunnel session that outlasts the switch of that key.
    pub lasting_session: Option<(NodeId, WireguardKey)>,
}

fn read_clock(now_ms: u64) -> ClockReading {
    ClockReading { boot_id: 0, boot_ms: now_ms, unix_ms: now_ms }
}

fn build_config(slot: Slot, instance: InstanceId, start_count: u8) -> ClientConfig {
    ClientConfig {
        name: format_name(slot),
        instance,
        token_secret: Some(get_token_secret(get_initial_tag(slot))),
        heartbeat_timeout: Duration::from_secs(10),
        seed: instance.0 * 100_000 + u64::from(start_count) * 1000,
    }
}

impl Agent {
    pub fn start(
        slot: Slot,
        instance: InstanceId,
        start_count: u8,
        disk: StoredNode,
        now_ms: u64,
    ) -> Result<Self> {
        let config = build_config(slot, instance, start_count);
        let mut client = ControlClient::restore(config, disk.clone(), read_clock(now_ms))?;
        // With another lock, a clone would also make its original a suspected instance (R33), which
        // would hide a missing `Gate::EarlierInstance`.
        client.set_lock_id(LockId(1));
        Ok(Self {
            slot,
            start_count,
            key_count: 0,
            client,
            publishes_fence: disk.header.lease.is_some(),
            disk,
            is_disk_full: false,
            session: None,
            inbox: VecDeque::new(),
            lasting_session: None,
        })
    }

    /// Starts a copy of the disk on a machine with the same hardware identifiers.
    pub fn start_exact_clone(&self, lock_id: LockId, now_ms: u64) -> Result<Self> {
        let start_count = self.start_count + 10 * lock_id.0 as u8;
        let mut clone =
            Self::start(self.slot, self.client.instance(), start_count, self.disk.clone(), now_ms)?;
        clone.client.set_lock_id(lock_id);
        Ok(clone)
    }

    /// Returns whether the node has a connection, and nothing to receive, store or report.
    pub fn is_settled(&self, now_ms: u64) -> bool {
        self.session.is_some()
            && self.inbox.is_empty()
            && !self.client.is_write_due(now_ms)
            && self.client.clone().poll_message(now_ms, create_proof).is_none()
    }

    pub fn restart(&mut self, disk: StoredNode, now_ms: u64) -> Result<()> {
        *self = Self::start(self.slot, self.client.instance(), self.start_count + 1, disk, now_ms)?;
        Ok(())
    }

    /// Replaces the process with one that continues its client (R40).
    pub fn reload(&mut self, now_ms: u64) -> Result<()> {
        let config = build_config(self.slot, self.client.instance(), self.start_count);
        let snapshot = self.client.export_snapshot(read_clock(now_ms));
        self.client = ControlClient::import_snapshot(config, snapshot, read_clock(now_ms))?;
        self.client.set_lock_id(LockId(1));
        self.disconnect();
        Ok(())
    }

    pub fn disconnect(&mut self) {
        self.client.handle_disconnect();
        self.session = None;
        self.inbox.clear();
    }

    /// Generates the keys that are asked for, and writes everything that the disk takes.
    pub fn persist(&mut self, now_ms: u64) -> Result<()> {
        if let Some(request) = self.client.get_key_request() {
            let mut bytes = [0; 32];
            self.key_count += 1;
            let instance = self.client.instance().0 as u8;
            bytes[..4].copy_from_slice(&[
                self.slot as u8,
                instance,
                self.start_count,
                self.key_count,
            ]);
            let secrets = SecretKeys { wireguard: bytes, identity: bytes };
            self.client.add_keys(KeyPair::new(request, WireguardKey(bytes), secrets));
        }
        while let Some(write) = self.client.poll_write(read_clock(now_ms)) {
            if self.is_disk_full {
                self.client.handle_write_result(Err(crate::FULL_DISK_ERROR.into()), now_ms);
                break;
            }
            self.disk.apply_write(write);
            self.client.handle_write_result(Ok(()), now_ms);
        }
        // Folding the log makes disks with the same content the same state.
        Ok(self.disk.replay_log()?)
    }

    pub fn receive(&mut self, message: ControllerMessage) -> Result<()> {
        match self.client.handle_message(message) {
            Ok(_) if !self.client.needs_reconnect() => {}
            Ok(_) | Err(ClientError::Rejected(_)) => self.disconnect(),
            Err(error) => bail!("P1: slot={} refused a message: {error}", self.slot),
        }
        if self.publishes_fence && self.client.get_fencing_token().is_some_and(|it| it.is_fence) {
            self.client.set_endpoints(Endpoints::default());
        }
        self.confirm_keys();
        Ok(())
    }

    /// Confirms each switched key at once, which is the earliest that a data plane could, unless it
    /// is that of `lasting_session`.
    pub fn confirm_keys(&mut self) {
        let owners =
            self.client.view().map(|view| view.peers.keys().copied().chain([view.local.id]));
        for owner in Vec::from_iter(owners.into_iter().flatten()) {
            if self.lasting_session.is_none_or(|(node_id, _)| node_id != owner) {
                self.client.confirm_keys(owner);
            }
        }
    }

    /// Passes everything that the client has to say through its session, and returns the reports.
    pub fn send_messages(&mut self, head: Head, now_ms: u64) -> Result<Vec<Report>> {
        let Some(session) = &mut self.session else { return Ok(Vec::new()) };
        let mut output = SessionOutput::default();
        while let Some(message) = self.client.poll_message(now_ms, create_proof) {
            session.handle_message(message, head, &mut output)?;
        }
        self.inbox
            .extend(output.messages.into_iter().filter(|it| *it != ControllerMessage::Heartbeat));
        Ok(output.reports)
    }

    pub fn handle_notice(&mut self, notice: Notice) {
        let session = self.session.as_mut().filter(|_| !matches!(notice, Notice::Endpoints { .. }));
        let Some(session) = session else { return };
        let mut output = SessionOutput::default();
        match session.handle_notice(notice, &mut output) {
            Ok(()) => self.inbox.extend(output.messages),
            // What was sent before the connection closed can still arrive.
            Err(_) => self.session = None,
        }
    }
}
