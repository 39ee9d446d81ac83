//! A mesh with one enrolled node, for unit tests.

use ceview_model::{IdentityKey, WireguardKey};
use ceview_rollout::{
    Action, Command, Enrollment, Entry, Mesh, PublicKeys, Request, Stamp, Token, TokenHash,
    TokenScope,
};

pub const KEYS: PublicKeys =
    PublicKeys { wireguard: WireguardKey([1; 32]), identity: IdentityKey([1; 32]) };

pub fn apply_command(mesh: &mut Mesh, command: Command) {
    let stamp = Stamp { clock_id: 1, monotonic_ms: 0, unix_ms: 0 };
    mesh.apply(&Entry { stamp, command }, &mut ());
}

pub fn apply_action(mesh: &mut Mesh, key: u128, action: Action) {
    apply_command(mesh, Command::Operate(Box::new(Request::new(key, "test", action))));
}

pub fn build_mesh() -> Mesh {
    let (tags, hash) = (vec!["tag:scanner".into()], TokenHash([2; 32]));
    let scope = TokenScope::Enroll {
        allows_other_names: false,
        tags,
        user: None,
        remaining_uses: None,
        site: None,
    };
    let token = Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
    let mut mesh = Mesh::default();
    apply_action(&mut mesh, 1, Action::Initialize { range: "10.10.0.0/16".parse().unwrap() });
    apply_action(&mut mesh, 2, Action::CreateToken { hash, token });
    let enrollment = Enrollment::new(hash, "scanner-1".into(), KEYS);
    apply_command(&mut mesh, Command::Enroll(vec![enrollment]));
    mesh
}
