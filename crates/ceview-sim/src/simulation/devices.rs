//! One device and its gateways. Each gateway runs the device's node as a machine of its own.
//!
//! The nodes, the reports and the controllers are the production code. A script decides when a gateway
//! claims the device, in place of the beacons on a LAN.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use ceview_model::{
    ChangeId, DeviceLink, GatewayReport, GatewaySecret, GatewayStatus, InstanceId, WireguardKey,
    format_device_name,
};
use ceview_node::{KeyPair, SecretKeys, StoredNode};
use ceview_rollout::{Action, ChangeKind, ChangeState, DeviceRow, Reservation};
use ceview_tunnel::PrivateKey;
use rand::RngExt;

use super::clones::ClonedMachine;
use super::{Machine, Simulation};
use crate::policy::{create_identity, format_name, format_tag, get_initial_tag};
use crate::{Operation, Slot};

pub(super) struct Device {
    slot: Slot,
    gateways: BTreeMap<Slot, Gateway>,
    /// The keys that a standby would have fetched last.
    mirrored_keys: Vec<KeyPair>,
    /// The key with which the WireGuard client has had its last handshake.
    client_key: Option<WireguardKey>,
    /// The link that the device had when each rotation was saved.
    rotated_links: BTreeMap<ChangeId, DeviceLink>,
}

#[derive(Default)]
struct Gateway {
    /// The term and the instance of the node that it runs.
    running: Option<(u64, InstanceId)>,
    is_claiming: bool,
    /// The last status, and the process that has it.
    reported: Option<(u64, GatewayStatus)>,
}

impl Simulation {
    /// Makes `slot` a device of `gateways`, which must be the only nodes with their tag. Call it before
    /// the first step.
    pub fn add_device(&mut self, slot: Slot, gateways: [Slot; 2], link: DeviceLink) -> Result<()> {
        self.machines[slot].down_until_ms = u64::MAX;
        self.device = Some(Device {
            slot,
            gateways: gateways.map(|it| (it, Gateway::default())).into(),
            mirrored_keys: Vec::new(),
            client_key: None,
            rotated_links: BTreeMap::new(),
        });
        self.import_device(link, None)?;
        self.claim_device(gateways[0]);
        Ok(())
    }

    fn get_device_mut(&mut self) -> &mut Device {
        self.device.as_mut().expect("the simulation has a device")
    }

    fn find_link(&self, slot: Slot) -> Option<DeviceLink> {
        let node = self.mesh().find_node(&format_name(slot)).ok()?;
        Some(self.mesh().get_device(node.id())?.0.link)
    }

    fn import_device(&mut self, link: DeviceLink, new_key: Option<WireguardKey>) -> Result<()> {
        let Device { slot, ref gateways, .. } = *self.get_device_mut();
        let via = format_tag(get_initial_tag(*gateways.keys().next().context("no gateway")?));
        let identity = create_identity(slot, get_initial_tag(slot));
        let action = Action::ImportDevices {
            reservations: vec![Reservation { identity, address: None }],
            devices: vec![DeviceRow { name: format_name(slot), via, link, new_key }],
            seed: GatewaySecret::default(),
        };
        self.operate(Operation::Other(action), None).map(drop)
    }

    /// Gives the WireGuard client a file with `key`, which it loads at once.
    pub fn load_client_key(&mut self, key: WireguardKey) -> Result<()> {
        let slot = self.get_device_mut().slot;
        self.get_device_mut().client_key = Some(key);
        self.import_device(self.find_link(slot).context("no device")?, Some(key))
    }

    /// Makes `gateway` claim the device until it is active.
    pub fn claim_device(&mut self, gateway: Slot) {
        self.get_device_mut().gateways.entry(gateway).or_default().is_claiming = true;
    }

    /// Crashes `gateway` and the node that it runs. Only the gateway's own node starts again.
    pub fn crash_gateway(&mut self, gateway: Slot, duration_ms: u64) {
        self.crash_machine(gateway, duration_ms);
        self.stop_device_node(gateway);
    }

    fn stop_device_node(&mut self, gateway: Slot) {
        let device = self.get_device_mut();
        let (slot, state) = (device.slot, device.gateways.entry(gateway).or_default());
        let Some((_, instance)) = state.running.take() else { return };
        self.clones.retain(|clone| clone.machine.instance != instance);
        if self.machines[slot].instance == instance {
            self.machines[slot].crash(&mut self.environment);
            self.machines[slot].down_until_ms = u64::MAX;
        }
    }

    /// The earlier node keeps running beside the new one until its own gateway stops it.
    fn start_device_node(&mut self, gateway: Slot, term: u64, name: smol_str::SmolStr) {
        (self.last_id, self.clone_count) = (self.last_id + 1, self.clone_count + 1);
        let (instance, random) = (InstanceId(self.last_id), &mut self.environment.random);
        let secrets = SecretKeys { wireguard: random.random(), identity: random.random() };
        let key = PrivateKey::from_bytes(secrets.wireguard).public_key();
        let device = self.get_device_mut();
        device.gateways.entry(gateway).or_default().running = Some((term, instance));
        let (slot, mut machine) = (device.slot, Machine::new(device.slot));
        let new_pair = KeyPair::new(KeyPair::ENROLLMENT, key, secrets);
        machine.disk = StoredNode::with_inherited_keys(device.mirrored_keys.clone(), new_pair);
        (machine.instance, machine.device_name) = (instance, Some(name));
        (machine.token_secret, machine.down_until_ms) = ([gateway as u8 | 0x80; 32], self.now_ms());
        machine.attachment = self.machines[slot].attachment.copy_with_port_offset(self.clone_count);
        machine.update_clock(self.now_ms());
        let machine = std::mem::replace(&mut self.machines[slot], machine);
        if machine.get_client().is_some() {
            self.clones.push(ClonedMachine { machine, until_ms: u64::MAX });
        }
    }

    pub(super) fn advance_gateways(&mut self) -> Result<()> {
        let Some(device) = &mut self.device else { return Ok(()) };
        if let Some(keys) = self.machines[device.slot].get_client().and_then(|it| it.export_keys())
        {
            device.mirrored_keys = keys;
        }
        for gateway in Vec::from_iter(device.gateways.keys().copied()) {
            self.advance_gateway(gateway);
        }
        self.check_client_keys()
    }

    fn advance_gateway(&mut self, gateway: Slot) -> Option<()> {
        let process_number = self.machines[gateway].process_number;
        let node = self.machines[gateway].get_node_mut()?;
        let assignment = node.get_gateway_assignment().cloned().unwrap_or_default();
        let gateway_id = node.client().view()?.local.id;
        let group = assignment.groups.first().filter(|it| it.active_gateway == Some(gateway_id));
        let assigned = group.and_then(|it| Some((it.term, it.devices.first()?.0)));
        if self.get_device_mut().gateways[&gateway].running.map(|it| it.0)
            != assigned.map(|it| it.0)
        {
            self.stop_device_node(gateway);
            if let Some((term, node_id)) = assigned {
                self.start_device_node(gateway, term, format_device_name(node_id));
            }
        }
        let device = self.get_device_mut();
        let state = device.gateways.get_mut(&gateway)?;
        state.is_claiming &= group.is_none();
        let status = GatewayStatus {
            revision: assignment.revision,
            heard_groups: vec![0],
            claimed_groups: Vec::from_iter(state.is_claiming.then_some(0)),
            mirrored_groups: Vec::from_iter((!device.mirrored_keys.is_empty()).then_some(0)),
            confirmed_keys: Vec::from_iter(group.and(device.client_key)),
            ..GatewayStatus::default()
        };
        let reported = (process_number, status.clone());
        if state.reported.replace(reported.clone()) != Some(reported) {
            let report = GatewayReport { token_secret: [gateway as u8 | 0x80; 32], status };
            self.machines[gateway].get_node_mut()?.set_gateway_report(report);
            self.machines[gateway].cancel_idle();
        }
        Some(())
    }

    /// Checks R12 for a WireGuard client. Every rotation of a script selects it.
    fn check_client_keys(&mut self) -> Result<()> {
        let (Some(device), mesh) = (&mut self.device, &self.cluster.mesh) else { return Ok(()) };
        let node_id = mesh.find_node(&format_name(device.slot))?.id();
        let Some((state, _)) = mesh.get_device(node_id) else { return Ok(()) };
        for change in mesh.iter_open_changes().filter(|it| it.kind == ChangeKind::KeyRotation) {
            device.rotated_links.entry(change.id).or_insert(state.link);
        }
        for (&id, &link) in &device.rotated_links {
            let is_accepted = state.configs.iter().any(|it| DeviceLink::Wireguard(it.key) == link);
            ensure!(
                !is_accepted || mesh.get_change(id)?.state != ChangeState::Complete,
                "R12: rotation {id} is complete, and the gateways accept the client's old key"
            );
        }
        Ok(())
    }
}
