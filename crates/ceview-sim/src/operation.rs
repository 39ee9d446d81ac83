//! What a simulated operator asks for, and the credentials that simulated nodes present.

use std::net::Ipv4Addr;
use std::time::Duration;

use ceview_model::control::IdentityProof;
use ceview_model::{AddressReport, Addresses, Binding, InterfaceReport, Listener, TCP};
use ceview_node::KeyPair;
use ceview_rollout::{
    AccessRequest, Action, ChangeKind, Command, Mesh, NodeSelection, PartName, PolicyRequest,
    RenumberRequest, Report, Request, Settings, Token, TokenHash, TokenScope,
};
use ipnet::Ipv4Net;

use crate::policy::{TAG_COUNT, format_name, format_part, format_tag};
use crate::{RuleChange, Slot};

pub(crate) const INITIAL_RANGE: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(10, 10, 0, 0), 16);

#[derive(Clone, Debug)]
pub enum Operation {
    ChangeRules(RuleChange),
    Renumber(Ipv4Net),
    StageRenumber(Ipv4Net),
    /// Advances one node of the open renumber, or all of them.
    Advance(Option<Slot>),
    /// Takes one node of the open renumber back, or all of them.
    Revert(Option<Slot>),
    ApproveRetire,
    /// Puts one node, or all of them, on the new or the old version of the oldest staged rule change.
    MoveStage {
        slot: Option<Slot>,
        is_advanced: bool,
    },
    /// Confirms the oldest staged rule change.
    Confirm,
    /// The node reports where its service listens.
    SetService(Slot, ServiceState),
    /// The node reports an interface of an old mesh.
    ReportLegacyInterface(Slot),
    /// Moves one node within the range.
    Move(Slot, Ipv4Addr),
    /// `None` rotates the keys of every node.
    Rotate(Option<Slot>),
    /// Aborts the newest open change of this kind.
    Abort(ChangeKind),
    /// Starts the oldest queued rule change, although removed flows can pass.
    StartQueued,
    GrantAccess(crate::Grant, Duration),
    /// Revokes the oldest active access grant.
    RevokeAccess,
    Revoke(Slot),
    ConfirmDown(Slot),
    Other(Action),
}

#[derive(Clone, Copy, Debug)]
pub enum ServiceState {
    OnOldAddress,
    OnNewAddress,
    OnBothAddresses,
    Stopped,
}

impl ServiceState {
    pub(crate) fn list_addresses(self, own: Addresses) -> Vec<Ipv4Addr> {
        let (old, new) = (own.original(), own.iter().find(|&it| it != own.original()));
        match self {
            Self::OnOldAddress => vec![old],
            Self::OnNewAddress => vec![new.unwrap_or(old)],
            Self::OnBothAddresses => own.iter().collect(),
            Self::Stopped => Vec::new(),
        }
    }
}

/// Returns the secret of the token that enrolls nodes with `tag`.
pub(crate) fn get_token_secret(tag: u8) -> [u8; 32] {
    [tag; 32]
}

/// Signatures are verified by the I/O layer, so they are empty here.
pub(crate) fn create_proof(pair: &KeyPair) -> IdentityProof {
    IdentityProof { key: pair.identity_key, signature: Vec::new() }
}

impl Operation {
    /// Lists what sets up a new mesh.
    pub(crate) fn list_setup(settings: &Settings) -> Vec<Self> {
        let tokens = (0..TAG_COUNT).map(|tag| {
            let scope = TokenScope::Enroll {
                tags: vec![format_tag(tag)],
                user: None,
                remaining_uses: None,
                allows_other_names: true,
                site: None,
            };
            Self::create_token(get_token_secret(tag), scope)
        });
        let actions =
            [Action::Initialize { range: INITIAL_RANGE }, Action::SetSettings(settings.clone())];
        actions.into_iter().map(Self::Other).chain(tokens).collect()
    }

    pub(crate) fn create_token(secret: [u8; 32], scope: TokenScope) -> Self {
        let token =
            Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
        Self::Other(Action::CreateToken { hash: TokenHash::from_secret(&secret), token })
    }

    pub fn create_part(name: PartName) -> Self {
        Self::Other(Action::CreatePart { name, destinations: vec![ceview_model::Selector::Any] })
    }

    pub(crate) fn get_rule_change(&self) -> Option<&RuleChange> {
        match self {
            Self::ChangeRules(change) => Some(change),
            _ => None,
        }
    }

    /// Builds the command as the API would. Returns `None` if `mesh` already shows it to be invalid.
    /// A rule change of a part that does not exist only creates that part.
    pub(crate) fn to_command(
        &self,
        mesh: &Mesh,
        idempotency_key: u128,
        deadline: Option<Duration>,
    ) -> Option<Command> {
        let renumber = |range, explicit_addresses| {
            Action::Renumber(RenumberRequest {
                range,
                explicit_addresses,
                is_retire_manual: false,
                is_staged: matches!(self, Self::StageRenumber(_)),
                deadline,
            })
        };
        let find_renumber = || {
            mesh.iter_open_changes()
                .find(|it| it.kind == ChangeKind::Renumber)
                .map(|it| it.id)
                .or(mesh.get_open_adoption_id())
        };
        let find_stage =
            || Some(mesh.iter_open_changes().find(|it| mesh.summarize_stage(it).is_some())?.id);
        let part = format_part(self.get_rule_change().map_or(0, |change| change.part));
        let Ok(mesh) = &mesh.select_part(&part) else {
            return Self::create_part(part).to_command(mesh, idempotency_key, deadline);
        };
        let action = match self {
            Self::ChangeRules(change) => {
                let (retags, is_overlapping) = (change.list_identities(), change.is_overlapping);
                let policy = change.format_policy().map(|text| mesh.compile_policy(&text, &retags));
                let policy = policy.transpose().ok()?;
                Action::ApplyPolicy(PolicyRequest {
                    policy,
                    retags,
                    is_overlapping,
                    is_serial: change.is_serial,
                    staging: ceview_rollout::Staging {
                        is_staged: change.is_staged,
                        revert_after: change.revert_after,
                    },
                    deadline,
                    ..PolicyRequest::default()
                })
            }
            Self::Renumber(range) | Self::StageRenumber(range) => renumber(*range, [].into()),
            Self::Advance(slot) => {
                Action::Advance { id: find_renumber()?, selection: select_nodes(*slot) }
            }
            Self::Revert(slot) => {
                Action::Revert { id: find_renumber()?, selection: select_nodes(*slot) }
            }
            &Self::MoveStage { slot, is_advanced: true } => {
                Action::Advance { id: find_stage()?, selection: select_nodes(slot) }
            }
            &Self::MoveStage { slot, is_advanced: false } => {
                Action::Revert { id: find_stage()?, selection: select_nodes(slot) }
            }
            Self::Confirm => Action::Confirm(find_stage()?),
            Self::ApproveRetire => Action::ApproveRetire(find_renumber()?),
            &Self::SetService(slot, state) => return report_service(mesh, slot, state),
            &Self::ReportLegacyInterface(slot) => {
                let interface = InterfaceReport { legacy: Some(Box::default()), ..<_>::default() };
                return report_interface(mesh, slot, interface);
            }
            Self::Move(slot, address) => {
                renumber(mesh.get_range()?, [(format_name(*slot), *address)].into())
            }
            Self::Rotate(slot) => {
                let selection = select_nodes(*slot);
                Action::RotateKeys { selection, deadline }
            }
            Self::Abort(kind) => {
                Action::Abort(mesh.iter_open_changes().rfind(|change| change.kind == *kind)?.id)
            }
            Self::StartQueued => {
                Action::StartChange(mesh.iter_open_changes().find(|it| it.generation.is_none())?.id)
            }
            Self::GrantAccess(grant, duration) => Action::GrantAccess(Box::new(AccessRequest {
                source: mesh.parse_grant_source(&grant.source.format()).ok()?,
                destination: mesh.parse_grant_destination(&grant.destination.format()).ok()?,
                services: Mesh::parse_grant_services(&[format!("udp:{}", grant.port)]).ok()?,
                duration: *duration,
                part: PartName::MAIN,
                basis: None,
            })),
            Self::RevokeAccess => Action::RevokeAccess(mesh.iter_active_grants().next()?.grant.id),
            Self::Revoke(slot) => Action::Revoke(format_name(*slot)),
            Self::ConfirmDown(slot) => Action::ConfirmDown(format_name(*slot)),
            Self::Other(action) => action.clone(),
        };
        let request = mesh.prepare_request(Request::new(idempotency_key, "operator", action));
        Some(Command::Operate(Box::new(request.ok()?)))
    }
}

fn select_nodes(slot: Option<Slot>) -> NodeSelection {
    slot.map_or(NodeSelection::All, |slot| NodeSelection::Node(format_name(slot)))
}

fn report_service(mesh: &Mesh, slot: Slot, state: ServiceState) -> Option<Command> {
    let node = mesh.find_node(&format_name(slot)).ok()?;
    let (own, listener) = (node.record.addresses, Listener { protocol: TCP, port: 5432 });
    let sockets =
        state.list_addresses(own).into_iter().map(|address| Binding { listener, address });
    report_interface(mesh, slot, InterfaceReport::new(own, &sockets.collect(), Vec::new()))
}

fn report_interface(mesh: &Mesh, slot: Slot, interface: InterfaceReport) -> Option<Command> {
    let node = mesh.find_node(&format_name(slot)).ok()?;
    let report = AddressReport {
        epoch: mesh.head().epoch,
        generation: mesh.get_acked(node.id()),
        interface: Some(interface),
        ..AddressReport::default()
    };
    let reports = vec![(node.id(), Report::Addresses(report.into()))];
    Some(Command::Reports { replica: node.replica?, sequence: 0, reports })
}
