//! What the services of a node pass to the process's successor (R40).

use std::io;
use std::os::fd::OwnedFd;

use serde::{Deserialize, Serialize};

use super::drain::{Claim, PredecessorLink, SuccessorLink};
use super::{Apps, DnsLink, tun};
use crate::reload::{Channel, Descriptor, Descriptors};

#[derive(Serialize, Deserialize)]
pub(crate) struct AppsSnapshot {
    listeners: Vec<(String, Descriptor)>,
    interface: Option<tun::InterfaceSnapshot>,
    /// The link to the userspace stack of the previous process, and the flows that stay there.
    stack: Option<(Descriptor, Vec<Claim>)>,
    /// The link on which the previous process sends its DNS queries.
    #[serde(with = "ceview_model::encoding::added")]
    dns: Option<Descriptor>,
}

#[derive(Default)]
pub(crate) struct InheritedApps {
    pub(super) listeners: Vec<(String, OwnedFd)>,
    pub(super) interface: Option<tun::InheritedInterface>,
    pub(super) predecessor: Option<PredecessorLink>,
    pub(super) dns_channel: Option<Channel>,
}

impl InheritedApps {
    pub fn new(snapshot: AppsSnapshot, files: &mut Descriptors) -> anyhow::Result<Self> {
        let AppsSnapshot { listeners, interface, stack, dns } = snapshot;
        let listeners = listeners.into_iter().map(|(name, it)| Ok((name, files.take_file(it)?)));
        Ok(Self {
            listeners: listeners.collect::<anyhow::Result<_>>()?,
            interface: interface.map(|it| tun::InheritedInterface::new(it, files)).transpose()?,
            predecessor: match stack {
                Some((link, claims)) => Some(PredecessorLink::new(
                    Channel::from_socket(files.take_file(link)?)?,
                    claims,
                )),
                None => None,
            },
            dns_channel: match dns {
                Some(link) => Some(Channel::from_socket(files.take_file(link)?)?),
                None => None,
            },
        })
    }
}

impl Apps {
    /// Also returns this process's ends of the links for [`Self::drain_connections`] and for DNS.
    pub(crate) fn export_snapshot(
        &self,
        files: &mut Descriptors,
    ) -> io::Result<(AppsSnapshot, Option<SuccessorLink>, Option<DnsLink>)> {
        let (mut stack, mut link) = (None, None);
        if let Some(sockets) = &self.sockets {
            let (channel, remote_end) = Channel::create_pair()?;
            let (own_end, claims) = self.open_successor_link(sockets, channel);
            link = Some(own_end);
            stack = Some((files.add_file(remote_end)?, claims));
        }
        let (mut dns, mut dns_link) = (None, None);
        if let Some(server) = self.dns.clone() {
            let (channel, remote_end) = Channel::create_pair()?;
            (dns, dns_link) =
                (Some(files.add_file(remote_end)?), Some(DnsLink { server, channel }));
        }
        let interface = self.interface.as_ref().map(|it| it.export_snapshot(files)).transpose()?;
        Ok((
            AppsSnapshot {
                listeners: self.listeners.export_sockets(files)?,
                interface,
                stack,
                dns,
            },
            link,
            dns_link,
        ))
    }

    /// Returns once this process edits the kernel's routes and firewall no more.
    pub(crate) async fn release_interface(&self) {
        if let Some(interface) = &self.interface {
            interface.release().await;
        }
    }
}
