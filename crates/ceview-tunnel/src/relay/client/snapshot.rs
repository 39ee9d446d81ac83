//! Carries what a node has found out about its network to its next process (R40).
//!
//! That process queries each relay again, and publishes the same endpoints meanwhile.

use std::net::SocketAddr;

use ceview_model::Endpoints;
use serde::{Deserialize, Serialize};

use super::selection::{Selection, SelectionSnapshot};
use super::{RelayClient, Route, TranslationCheck, Underlay};
use crate::{Context, Event};

#[derive(Serialize, Deserialize)]
pub(crate) struct RelaySnapshot {
    local_addresses: Vec<SocketAddr>,
    home: Option<SocketAddr>,
    controller: Option<SocketAddr>,
    selection: SelectionSnapshot,
    standby: Option<SocketAddr>,
    route: Route,
    translation: TranslationCheck,
    endpoints: Option<Endpoints>,
}

impl RelayClient {
    pub fn export(&self) -> RelaySnapshot {
        RelaySnapshot {
            local_addresses: self.local_addresses.clone(),
            home: self.home,
            controller: self.table.get_controller(),
            selection: self.selection.export(),
            standby: self.standby.relay,
            route: self.route,
            translation: self.translation.clone(),
            endpoints: self.endpoints.clone(),
        }
    }

    /// `build_underlay` gets the local addresses and the controller of the previous process. Returns
    /// false if that had none.
    pub fn import(
        &mut self,
        context: &mut Context<'_>,
        snapshot: RelaySnapshot,
        build_underlay: impl FnOnce(Vec<SocketAddr>, SocketAddr) -> Underlay,
    ) -> bool {
        let RelaySnapshot {
            local_addresses,
            home,
            controller,
            selection,
            standby,
            route,
            translation,
            endpoints,
        } = snapshot;
        self.route = route;
        let Some((home, controller)) = home.zip(controller) else { return false };
        self.selection = Selection::import(selection, context.now);
        context.output.events.extend(endpoints.clone().map(Event::EndpointsChanged));
        (self.home, self.translation, self.endpoints) = (Some(home), translation, endpoints);
        self.local_addresses.clone_from(&local_addresses);
        self.standby.relay = standby;
        self.set_underlay(context, build_underlay(local_addresses, controller));
        true
    }
}
