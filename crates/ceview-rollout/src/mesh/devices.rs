//! Adds devices, and lets their active gateway enroll them.

use std::collections::{BTreeMap, BTreeSet};

use ceview_model::{
    DeviceLink, GatewaySecret, Generation, IdentityKey, InstanceId, NodeId, Operation,
    WireguardKey, parse_device_name,
};

use crate::devices::{Device, DeviceRow, Group};
use crate::events::format_quantity;
use crate::generations::Draft;
use crate::membership::{Membership, StalenessCheck};
use crate::{
    Behavior, CutOffReason, Enrollment, Gate, Mesh, Node, Observer, PublicKeys, Refusal,
    Reservation, TokenHash,
};

/// Each device takes two file descriptors of its gateway, and one enrollment in a takeover.
const MAX_GROUP_DEVICE_COUNT: usize = 4096;

impl Mesh {
    pub fn get_device(&self, node_id: NodeId) -> Option<(&Device, &Group)> {
        let device = self.devices.devices.get(&node_id)?;
        Some((device, &self.devices.groups[&device.via]))
    }

    /// Iterates over the gateways that have lost the device `node`, are not revoked, and may still run it.
    pub fn iter_former_gateways(&self, node: &Node) -> impl Iterator<Item = &Node> {
        let device = self.get_device(node.id()).filter(|_| self.has_replaced_instance(node));
        let gateway_ids = device.into_iter().flat_map(|(_, group)| &group.unconfirmed_gateways);
        gateway_ids
            .filter_map(|&id| self.get_node(id))
            .filter(|gateway| gateway.is_member() && gateway.is_leased(self.now()))
    }

    /// Returns the generation that `node` has acknowledged. For a device, that is the lowest of
    /// the gateways that may run it.
    pub fn get_enforced_generation(&self, node: &Node) -> Generation {
        match self.devices.devices.get(&node.id()) {
            Some(device) if self.has_replaced_instance(node) => {
                self.get_acked(node.id()).min(device.replaced_ack)
            }
            _ => self.get_acked(node.id()),
        }
    }

    pub(super) fn has_replaced_instance(&self, node: &Node) -> bool {
        node.instances.get_replaced_lease_end(Generation(u64::MAX), self.now()).is_some()
    }

    /// Imports `reservations`, of which `rows` are devices. Returns the message for the audit log.
    pub(super) fn import_devices(
        &mut self,
        reservations: &[Reservation],
        rows: &[DeviceRow],
        seed: &GatewaySecret,
        observer: &mut dyn Observer,
    ) -> Result<String, Refusal> {
        let mut staged = self.clone();
        let node_names = staged.import_inventory(reservations)?;
        let mut changed_groups = BTreeSet::new();
        let (mut device_names, mut rekeyed_names) = (Vec::new(), Vec::new());
        let mut routes_by_ranges = BTreeMap::new();
        for row in rows {
            let (is_added, node_id) = (staged.add_device(row)?, staged.find_node(&row.name)?.id());
            let routes = routes_by_ranges.entry(staged.list_client_ranges(node_id));
            let routes =
                routes.or_insert_with_key(|ranges| self.list_client_routes(ranges)).clone();
            if let (DeviceLink::Wireguard(key), true) = (row.link, is_added) {
                staged.add_client_key(node_id, key, seed, &routes)?;
            }
            let configs = &staged.devices.devices[&node_id].configs;
            let new_key = row.new_key.filter(|&key| configs.iter().all(|it| it.key != key));
            if let Some(key) = new_key {
                staged.add_client_key(node_id, key, seed, &routes)?;
                rekeyed_names.push(row.name.clone());
            }
            device_names.extend(is_added.then(|| row.name.clone()));
            changed_groups.extend((is_added || new_key.is_some()).then(|| row.via.clone()));
        }
        for via in &changed_groups {
            staged.validate_via(via)?;
        }
        *self = staged;
        self.reconcile_gateways(changed_groups.clone(), observer);
        changed_groups.iter().for_each(|via| self.choose_preferred_gateway(via));
        if !self.common.version.supports(Behavior::NamedImports) {
            return Ok(describe_import_counts(
                [&node_names, &device_names, &rekeyed_names].map(Vec::len),
            ));
        }
        let clauses = [
            ("reserve", node_names, "node"),
            ("add", device_names, "device"),
            ("set a new key for", rekeyed_names, "WireGuard client"),
        ];
        let clauses =
            Vec::from_iter(clauses.iter().filter(|(_, names, _)| !names.is_empty()).map(
                |(verb, names, noun)| format!("{verb} {}", self.describe_imported(names, noun)),
            ));
        Ok(match clauses.is_empty() {
            true => "import an inventory that changes nothing".into(),
            false => clauses.join(", and "),
        })
    }

    /// Returns `false` if the device exists.
    fn add_device(&mut self, row: &DeviceRow) -> Result<bool, Refusal> {
        let DeviceRow { name, via, link, new_key } = row;
        let node = self.find_node(name)?;
        let help = format!("run `ceview node remove {name}`, and add it again");
        if new_key.is_some() && matches!(link, DeviceLink::Lan(_)) {
            return Err(Refusal::invalid(format!(
                "{name} is no WireGuard client, so it has no key"
            )));
        }
        if let Some((device, _)) = self.get_device(node.id()) {
            let is_same_link =
                device.link == *link || Some(device.link) == new_key.map(DeviceLink::Wireguard);
            let (current, help) = match (device.link, link) {
                _ if device.via == *via && is_same_link => return Ok(false),
                (DeviceLink::Lan(address), _) => (format!("lan_address {address}"), help),
                (DeviceLink::Wireguard(key), DeviceLink::Wireguard(_)) if device.via == *via => (
                    format!("wireguard_key {key}"),
                    "replace a key with `ceview node set-key`, or the column new_wireguard_key"
                        .into(),
                ),
                (DeviceLink::Wireguard(key), _) => (format!("wireguard_key {key}"), help),
            };
            let message = format!("{name} has {current} and via {}", device.via);
            return Err(Refusal::conflict(message).with_help(help));
        }
        if node.membership != Membership::Reserved {
            let message = format!("{name} is enrolled or revoked, so it cannot become a device");
            return Err(Refusal::conflict(message).with_help(help));
        }
        if let DeviceLink::Lan(address) = link
            && matches!(address.octets()[0], 0 | 127 | 224..)
        {
            let message = format!("{name} has lan_address {address}, which no LAN host can have");
            return Err(Refusal::invalid(message));
        }
        if self.devices.groups.contains_key(name) {
            return Err(Refusal::conflict(format!("{name} is the gateway of other devices")));
        }
        if let Some(Group { devices, .. }) = self.devices.groups.get(via) {
            if let (Some(&owner), DeviceLink::Lan(address)) = (devices.get(link), link) {
                let owner = self.common.members[owner].name();
                let message = format!("{name} and {owner} have lan_address {address} via {via}");
                return Err(Refusal::conflict(message)
                    .with_help("give the gateways of each LAN a tag of their own"));
            }
            if devices.len() == MAX_GROUP_DEVICE_COUNT {
                let message =
                    format!("via {via} has the limit of {MAX_GROUP_DEVICE_COUNT} devices");
                return Err(Refusal::invalid(message));
            }
        }
        self.devices.insert_device(node.id(), via.clone(), *link);
        Ok(true)
    }

    fn validate_via(&self, via: &str) -> Result<(), Refusal> {
        if via.contains(':') {
            return ceview_policy::validate_tag(via).map_err(Refusal::invalid);
        }
        match self.find_node(via) {
            Ok(node) if self.get_device(node.id()).is_some() => {
                Err(Refusal::invalid(format!("via names {via}, which is a device itself")))
            }
            Ok(node) if node.name() == via => Ok(()),
            _ => Err(Refusal::invalid(format!("via {via:?} is neither a tag nor a node's name"))
                .with_help("write a tag with its prefix, such as tag:north-gateway")),
        }
    }

    /// Refuses to give a node the `name` by which devices select their gateway, or to take it away.
    pub(super) fn validate_unselected_name(&self, name: &str) -> Result<(), Refusal> {
        match self.devices.groups.contains_key(name.to_ascii_lowercase().as_str()) {
            true => Err(Refusal::conflict(format!("devices have {name} as their via"))
                .with_help("remove those devices, or reserve the name with `ceview node add`")),
            false => Ok(()),
        }
    }

    /// Refuses an enrollment token for `name` if its agent would become a device or get devices
    /// that were added for a removed node.
    pub(super) fn validate_agent_name(&self, name: &str) -> Result<(), Refusal> {
        match self.find_node(name) {
            Ok(node) if self.get_device(node.id()).is_some() => {
                Err(Refusal::conflict(format!("{name} is a device, which its gateway enrolls"))
                    .with_help(format!("use a token from `ceview token create --replace {name}`")))
            }
            Ok(_) => Ok(()),
            Err(_) => self.validate_unselected_name(name),
        }
    }

    /// Returns the device that `name` stands for, if `token_hash` is that of its active gateway.
    pub(super) fn find_enrolling_device(
        &self,
        name: &str,
        token_hash: TokenHash,
    ) -> Option<NodeId> {
        let node_id = parse_device_name(name)?;
        let (device, group) = self.get_device(node_id)?;
        let gateway = self.devices.gateways.get(&group.active_gateway?)?;
        (gateway.token_hash == token_hash && device.has_node()).then_some(node_id)
    }

    /// Applies those of `enrollments` that are for enrolled devices. They have a generation of their
    /// own, because another enrollment of the entry can drop the peerings that it edits.
    pub(super) fn take_over_devices(
        &mut self,
        enrollments: &[Enrollment],
        staleness: &StalenessCheck,
        observer: &mut dyn Observer,
    ) {
        let (mut draft, mut node_ids) = (Draft::default(), Vec::new());
        for enrollment in enrollments {
            if let Some(node_id) =
                self.find_enrolling_device(&enrollment.name, enrollment.token_hash)
                && self.common.members.is_member(node_id)
                && !staleness.is_stale(enrollment)
                && self.rotations.keys().are_unused(&enrollment.keys)
            {
                self.take_over_device(&mut draft, node_id, enrollment.keys, observer);
                node_ids.push(node_id);
            }
        }
        self.common.publish_unless_empty(draft, observer);
        // Before the publication, the loss of the old keys would make every pending enrollment stale.
        let generation = self.head().generation;
        for node_id in node_ids {
            self.common.members.set_membership_generation(node_id, generation);
        }
    }

    /// Moves the enrolled device `node_id` to a new instance with `keys`. It keeps its peerings.
    /// Gates count the old instance until its gateway has confirmed its stop (R28).
    fn take_over_device(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        keys: PublicKeys,
        observer: &mut dyn Observer,
    ) {
        let (node, now) = (&self.common.members[node_id], self.now());
        let (was_active, enforced) = (node.is_active(), self.get_enforced_generation(node));
        let device = &mut self.devices.devices[&node_id];
        device.replaced_ack = enforced;
        let via = device.via.clone();
        let group = &self.devices.groups[&via];
        let inherited_keys = self
            .rotations
            .find_oldest_keys(node_id)
            .filter(|_| was_active && group.has_inherited_keys);
        if Gate::FormerGateway.is_open(self.confirm_former_gateways(&via, &[])) {
            self.end_device_lease(&via, node_id);
        }
        self.common.members.replace_instance(node_id, InstanceId::UNKNOWN, now);
        self.common.members.end_lease(node_id);
        if was_active {
            self.deactivate_node(node_id, Membership::CutOff(CutOffReason::NoGateway), observer);
        } else {
            draft.edit_record(&self.common.peerings, Operation::SetCutOff(node_id, false));
        }
        self.rotations.replace_keys(draft, node_id, keys, inherited_keys, &self.common);
        self.common.members.activate(node_id);
        self.common.members.restart_grace_period(node_id, now);
        self.common.start_incarnation(node_id, observer);
    }

    /// Cuts off the enrolled devices of `via`, so that the former gateway cannot resync them.
    pub(super) fn cut_off_devices(&mut self, via: &str, observer: &mut dyn Observer) {
        let node_ids = Vec::from_iter(self.devices.groups[via].devices.values().copied());
        let is_active = |id: &NodeId| self.common.members[*id].is_active();
        let active = Vec::from_iter(node_ids.iter().copied().filter(is_active));
        self.cut_off_nodes(&active, CutOffReason::NoGateway, observer);
        self.invalidate_device_keys(&node_ids, observer);
    }

    /// Gives those of `node_ids` that are enrolled keys whose private halves do not exist. An active
    /// node stays active, so its peers keep its connections until its gateway has enrolled it again.
    pub(super) fn invalidate_device_keys(
        &mut self,
        node_ids: &[NodeId],
        observer: &mut dyn Observer,
    ) {
        let mut draft = Draft::default();
        for &node_id in node_ids {
            let node = &self.common.members[node_id];
            // A node that offered these keys first would make two nodes share them.
            let mut candidates = (0..).map(|attempt| self.derive_unusable_keys(node_id, attempt));
            let keys = candidates.find(|keys| self.rotations.keys().are_unused(keys));
            let keys = keys.expect("the candidates never end");
            if node.is_active() {
                self.take_over_device(&mut draft, node_id, keys, observer);
            } else if node.is_member() {
                self.rotations.replace_keys(&mut draft, node_id, keys, None, &self.common);
            }
        }
        self.common.publish_unless_empty(draft, observer);
    }

    fn derive_unusable_keys(&self, node_id: NodeId, attempt: u64) -> PublicKeys {
        let input = [node_id.0.into(), self.head().generation.0, attempt].map(u64::to_le_bytes);
        let digest = blake3::derive_key("ceview device without a gateway", input.as_flattened());
        PublicKeys { wireguard: WireguardKey(digest), identity: IdentityKey(digest) }
    }
}

fn describe_import_counts([node_count, device_count, key_count]: [usize; 3]) -> String {
    let (nodes, devices) =
        (format_quantity(node_count, "node"), format_quantity(device_count, "device"));
    let keys = match key_count {
        0 => String::new(),
        _ => format!(" and {}", format_quantity(key_count, "new client key")),
    };
    format!("reserve {nodes} from an inventory, and add {devices}{keys}")
}
