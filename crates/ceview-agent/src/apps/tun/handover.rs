//! Passes the kernel interface to the process's successor, with the packets that wait in it (R40).

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::device::Device;
use super::interface::Interface;
use super::legacy_link::{LegacyLink, LegacyLinkSnapshot};
use crate::reload::{Descriptor, Descriptors};

#[derive(Serialize, Deserialize)]
pub(crate) struct InterfaceSnapshot {
    device: Descriptor,
    index: u32,
    has_udp_offload: bool,
    addresses: BTreeSet<Ipv4Addr>,
    legacy_link: Option<LegacyLinkSnapshot>,
}

pub(crate) struct InheritedInterface {
    pub(super) device: Device,
    /// Packets for these pass before the first update of the kernel.
    pub(super) addresses: BTreeSet<Ipv4Addr>,
    pub(super) legacy_link: Option<LegacyLink>,
}

pub(crate) struct InterfaceHandle {
    pub(super) device: Arc<Device>,
    pub(super) addresses: watch::Receiver<BTreeSet<Ipv4Addr>>,
    pub(super) legacy_link: Option<Arc<LegacyLink>>,
    pub(super) interface: Arc<Mutex<Interface>>,
}

impl InheritedInterface {
    pub fn new(snapshot: InterfaceSnapshot, files: &mut Descriptors) -> anyhow::Result<Self> {
        Ok(Self {
            device: Device::new(
                files.take_file(snapshot.device)?,
                snapshot.index,
                snapshot.has_udp_offload,
            )?,
            addresses: snapshot.addresses,
            legacy_link: snapshot
                .legacy_link
                .map(|it| LegacyLink::import(it, files))
                .transpose()?,
        })
    }
}

impl InterfaceHandle {
    pub fn export_snapshot(&self, files: &mut Descriptors) -> io::Result<InterfaceSnapshot> {
        let addresses = self.addresses.borrow().clone();
        Ok(InterfaceSnapshot {
            device: files.add_file(&*self.device)?,
            index: self.device.index,
            has_udp_offload: self.device.has_udp_offload,
            addresses,
            legacy_link: self.legacy_link.as_ref().map(|it| it.export(files)).transpose()?,
        })
    }

    /// Waits for the update of the kernel that is in progress, and allows no other.
    pub async fn release(&self) {
        let interface = self.interface.clone();
        let _ = tokio::task::spawn_blocking(move || interface.lock().is_released = true).await;
    }
}
