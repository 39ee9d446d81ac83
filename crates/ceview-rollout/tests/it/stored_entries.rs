//! The encoding of log entries, which belongs to version 1 of a controller's log. Postcard stores
//! a variant as its index, so a variant may only be appended.

use std::net::Ipv4Addr;
use std::time::Duration;

use ceview_model::control::{ClusterInfo, NodeStatus, OldAddressUse, PeerTarget};
use ceview_model::encoding::Encoding;
use ceview_model::{ChangeId, Endpoints, Generation, Identity, NodeId};
use ceview_rollout::*;

use crate::fleet::{Fleet, make_keys};

fn list_reports() -> Vec<Report> {
    let (generation, keys) = (Generation(7), make_keys(1));
    let endpoints = Endpoints {
        fence: None,
        capabilities: Default::default(),
        version: 2,
        direct: vec!["192.0.2.1:7200".parse().unwrap()],
        relay: Some("192.0.2.2:7100".parse().unwrap()),
    };
    vec![
        Report::Online,
        Report::Offline,
        Report::Ack { epoch: 1, generation },
        Report::Status(NodeStatus { is_forwarding: true, error: Some("disk full".into()) }),
        Report::RequestLease { request_id: 3 },
        Report::ReleaseLease { epoch: 1 },
        Report::OfferKeys { request: generation, keys: keys.into() },
        Report::ConfirmKeys { generation, owners: vec![NodeId(4)] },
        Report::RequestPeering(PeerTarget::Address(Ipv4Addr::new(10, 10, 0, 1))),
        Report::RequestPeering(PeerTarget::Name("server-1".into())),
        Report::Idle(vec![NodeId(5)]),
        Report::SetEndpoints(endpoints.into()),
        Report::Resync(Box::new(Resync {
            incarnation: 6,
            held_keys: vec![keys.identity],
            offer: Some((generation, keys)),
            ..Resync::default()
        })),
        Report::OldAddressUses(vec![OldAddressUse { peer: NodeId(8), protocol: 6, port: 443 }]),
    ]
}

fn get_released_settings() -> Settings {
    Settings { is_overlapping: false, ..Settings::default() }
}

fn list_actions() -> Vec<Action> {
    let (range, address) = ("100.64.0.0/10".parse().unwrap(), Ipv4Addr::new(100, 64, 0, 9));
    let (deadline, id) = (Some(Duration::from_secs(60)), ChangeId(2));
    let user = Some("ada@example.com".into());
    let identity =
        Identity { name: "server-1".into(), tags: vec!["tag:server".into()], user, site: None };
    let grants = [("tag:scanner", "10.10.0.0/24", "tcp:443"), ("*", "server-1", "*")];
    let policy = Fleet::new_site().make_policy_request(&grants);
    let create_token = |scope| Action::CreateToken {
        hash: TokenHash([1; 32]),
        token: Token { scope, expires_unix_ms: Some(5), is_revoked: false, ephemeral_lease: None },
    };
    vec![
        Action::Initialize { range },
        Action::SetCluster(ClusterInfo {
            version: 1,
            controllers: vec!["one.example.com:7100".into()],
            trust_anchors: vec![vec![2, 3]],
            ..Default::default()
        }),
        Action::StartRecoveryEpoch,
        Action::ApplyPolicy(PolicyRequest {
            retags: vec![identity.clone()],
            if_match: Some(id),
            deadline,
            ..policy
        }),
        Action::Renumber(RenumberRequest {
            range,
            explicit_addresses: [("server-1".into(), address)].into(),
            is_retire_manual: true,
            is_staged: false,
            deadline,
        }),
        Action::RotateKeys { selection: NodeSelection::All, deadline },
        Action::RotateKeys { selection: NodeSelection::Tag("tag:server".into()), deadline },
        Action::RotateKeys { selection: NodeSelection::Node("server-1".into()), deadline },
        Action::Abort(id),
        Action::ApproveRetire(id),
        Action::ApproveCutOff(id),
        Action::ConfirmDown("server-1".into()),
        Action::Revoke("server-1".into()),
        Action::Remove("server-1".into()),
        create_token(TokenScope::Enroll {
            tags: identity.tags.clone(),
            user: identity.user.clone(),
            remaining_uses: Some(3),
            allows_other_names: false,
            site: None,
        }),
        create_token(TokenScope::Replace { name: "server-1".into() }),
        create_token(TokenScope::Operator {
            name: "ada".into(),
            is_restricted: true,
            scopes: Vec::new(),
        }),
        Action::ImportInventory(vec![Reservation { identity, address: Some(address) }]),
        Action::RevokeToken("0123456789ab".into()),
        Action::SetSettings(get_released_settings()),
        Action::ReplaceSettings {
            expected: get_released_settings().into(),
            settings: get_released_settings().into(),
        },
        Action::Refuse(Refusal::conflict("message").with_help("help")),
        Action::Audit("request to download a backup".into()),
    ]
}

fn list_entries() -> Vec<Entry> {
    let reports = list_reports().into_iter().map(|report| (NodeId(1), report)).collect();
    let enrollment = Enrollment::new(TokenHash([1; 32]), "server-1".into(), make_keys(1));
    let commands = [
        Command::Tick,
        Command::Reports { replica: ReplicaId(1), sequence: 2, reports },
        Command::Enroll(vec![enrollment]),
    ];
    let to_command = |action| Command::Operate(Request::new(3, "ada", action).into());
    let commands = commands.into_iter().chain(list_actions().into_iter().map(to_command));
    let stamp = Stamp { clock_id: 1, monotonic_ms: 2, unix_ms: 3 };
    commands.map(|command| Entry { stamp, command }).collect()
}

/// Version 2 of the mesh state added one action.
#[test]
fn the_upgrade_action_keeps_its_encoding() {
    assert_eq!(Encoding::V1.decode::<Action>(&[19]).unwrap(), Action::UpgradeToVersion2);
}

#[test]
fn the_entries_of_each_version_decode_to_the_same_commands() {
    let expected = list_entries();
    let get_path =
        |version| format!("{}/tests/samples/entries-v{version}.bin", env!("CARGO_MANIFEST_DIR"));
    for (version, encoding) in [(1, Encoding::V1), (2, Encoding::V2)] {
        let sample = std::fs::read(get_path(version)).unwrap();
        assert_eq!(encoding.decode::<Vec<Entry>>(&sample).unwrap(), expected);
    }
}
