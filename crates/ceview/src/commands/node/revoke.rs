//! `ceview node revoke`: one change for each node.

use anyhow::{Result, ensure};
use ceview_api::{Client, NodeDetail, Operation, TokenState};

use crate::operator::submit::{SubmitArguments, submit_change, submit_changes};
use crate::options::GlobalOptions;
use crate::output::{note, warn};

pub fn revoke_nodes(
    options: &GlobalOptions,
    names: &[String],
    submit: SubmitArguments,
) -> Result<()> {
    options.run_with_client(async |client| report_tokens(client, names).await)?;
    let operations = Vec::from_iter(names.iter().cloned().map(Operation::RevokeNode));
    match operations.as_slice() {
        [operation] => submit_change(options, operation, submit),
        _ => submit_changes(options, &operations, submit),
    }
}

/// Also finds a mistyped name before any node is revoked.
async fn report_tokens(client: &Client, names: &[String]) -> Result<()> {
    let tokens = client.list_tokens().await?;
    for name in names {
        let NodeDetail { node, token_id, .. } = client.get_node(name, 0).await?;
        ensure!(
            node.name.eq_ignore_ascii_case(name),
            "{name} is an address; its node is named {}",
            node.name
        );
        match token_id {
            Some(id) if tokens.iter().any(|it| it.id == id && it.state == TokenState::Valid) => {
                warn(&format!(
                    "{name} enrolled with token {id}, which is still valid; if the machine may hold it, run `ceview token revoke {id}`"
                ))
            }
            Some(id) => note(&format!("{name} enrolled with token {id}, which is no longer valid")),
            None => note(&format!("no enrollment token is recorded for {name}")),
        }
    }
    Ok(())
}
