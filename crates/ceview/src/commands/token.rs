//! `ceview token`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use ceview_api::{Operation, Token, TokenScope, TokenState, WriteScope};

use crate::commands::controller::fetch_config;
use crate::operator::format::{format_list, format_quantity, format_relative, format_table};
use crate::operator::output_file::build_output_path_parser;
use crate::operator::submit::{DryRunArguments, submit_action};
use crate::options::{GlobalOptions, parse_keyword};
use crate::output::{note, print_result};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Print a new token: by default one that enrolls one node
    Create(CreateArguments),
    /// List tokens, without their secrets
    List {
        /// Also list expired, used-up and revoked tokens
        #[arg(long)]
        all: bool,
    },
    /// Revoke a token; nodes that it enrolled stay
    Revoke {
        id: String,
        #[command(flatten)]
        preview: DryRunArguments,
    },
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// The tags of the nodes that enroll with the token
    #[arg(long = "tag", value_name = "TAG", value_delimiter = ',', num_args = 1..)]
    tags: Vec<String>,
    /// The owner of those nodes
    #[arg(long)]
    user: Option<String>,
    /// The site of those nodes; without it, an imported name keeps its site
    #[arg(long, conflicts_with_all = ["replace", "operator"])]
    site: Option<String>,
    /// Enroll any number of nodes
    #[arg(long)]
    reusable: bool,
    /// Enroll at most this many nodes
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    uses: Option<u32>,
    /// Also enroll names that were not imported, although imported rows have these tags
    #[arg(long, conflicts_with_all = ["replace", "operator"])]
    allow_other_names: bool,
    /// Remove each node when it stops, or when it has been offline for its lease
    #[arg(long, conflicts_with_all = ["replace", "operator"])]
    ephemeral: bool,
    /// How long such a node forwards without a controller, and can delay a change [default: 2m]
    #[arg(long, value_name = "DURATION", requires = "ephemeral", value_parser = ceview_api::parse_duration)]
    ephemeral_lease: Option<Duration>,
    /// A duration, or never [default: 30d to enroll, never for an operator]
    #[arg(long, value_name = "DURATION", value_parser = parse_lifetime)]
    expires: Option<Lifetime>,
    /// Enroll a new machine with the name, address and tags of this node, which is then revoked
    #[arg(long, value_name = "NAME", conflicts_with_all = ["tags", "user", "reusable", "uses"])]
    replace: Option<String>,
    /// Create a token for this API instead; the name appears in the audit log
    #[arg(long, value_name = "NAME", conflicts_with_all = ["tags", "user", "reusable", "uses", "replace"])]
    operator: Option<String>,
    /// Allow the operator only reads and dry runs
    #[arg(long, requires = "operator", conflicts_with_all = ["tags", "user", "reusable", "uses", "replace"])]
    read_only: bool,
    /// Allow the operator only these actions: policy, policy:PART, nodes, enroll, renumber, keys or diagnose
    #[arg(long = "scope", value_name = "SCOPE", value_delimiter = ',', num_args = 1.., value_parser = parse_scope)]
    #[arg(requires = "operator", conflicts_with_all = ["tags", "user", "reusable", "uses", "replace", "read_only"])]
    scopes: Option<Vec<Scope>>,
    /// Write the operator a configuration file with the token, instead of printing it
    #[arg(long, value_name = "FILE", requires = "operator", conflicts_with_all = ["tags", "user", "reusable", "uses", "replace"])]
    #[arg(value_parser = build_output_path_parser())]
    write_config: Option<PathBuf>,
}

#[derive(Clone)]
enum Scope {
    Kind(WriteScope),
    PolicyPart(String),
}

fn parse_scope(text: &str) -> Result<Scope, serde_json::Error> {
    match text.split_once(':') {
        Some((kind, part)) if kind.eq_ignore_ascii_case("policy") => {
            Ok(Scope::PolicyPart(part.into()))
        }
        _ => parse_keyword(text).map(Scope::Kind),
    }
}

/// `None` never expires.
#[derive(Clone, Copy)]
struct Lifetime(Option<Duration>);

fn parse_lifetime(text: &str) -> anyhow::Result<Lifetime> {
    if text == "never" {
        return Ok(Lifetime(None));
    }
    let lifetime = ceview_api::parse_duration(text)?;
    anyhow::ensure!(!lifetime.is_zero(), "the token would be expired; `never` sets no expiry");
    Ok(Lifetime(Some(lifetime)))
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match arguments {
        Arguments::Create(arguments) => create_token(options, arguments),
        Arguments::List { all } => options.run_with_client(async |client| {
            let mut tokens = client.list_tokens().await?;
            tokens.retain(|token| all || token.state == TokenState::Valid);
            let to_row = |token: &Token| {
                [
                    token.id.clone(),
                    token.state.to_string(),
                    format_expiry(token),
                    describe_scope(&token.scope),
                ]
            };
            print_result(options.json, &tokens, |tokens| {
                format_table(["ID", "STATE", "EXPIRES", "SCOPE"], tokens.iter().map(to_row))
            })
        }),
        Arguments::Revoke { id, preview } => {
            let confirmation = format!("token {id} is revoked");
            submit_action(options, &Operation::RevokeToken(id), preview, confirmation)
        }
    }
}

fn create_token(options: &GlobalOptions, arguments: CreateArguments) -> anyhow::Result<()> {
    let CreateArguments {
        tags,
        user,
        site,
        reusable,
        uses,
        expires,
        replace,
        operator,
        read_only,
        write_config,
        scopes,
        allow_other_names,
        ephemeral,
        ephemeral_lease,
    } = arguments;
    write_config.as_deref().map(validate_config_path).transpose()?;
    let scope = match (operator, replace) {
        (Some(name), _) => {
            let (mut kinds, mut policy_parts) = (Vec::new(), Vec::new());
            for scope in scopes.iter().flatten().cloned() {
                match scope {
                    Scope::Kind(kind) => kinds.push(kind),
                    Scope::PolicyPart(part) => policy_parts.push(part),
                }
            }
            TokenScope::Operator { name, read_only, scopes: scopes.map(|_| kinds), policy_parts }
        }
        (None, Some(name)) => TokenScope::Replace { name },
        (None, None) => TokenScope::Enroll {
            tags,
            user,
            site,
            reusable,
            remaining_uses: uses,
            allow_other_names,
            ephemeral,
            ephemeral_lease,
        },
    };
    let Lifetime(lifetime) = expires.unwrap_or(Lifetime(scope.get_default_lifetime()));
    let (config, created) = options.run_with_client(async |client| {
        let config = if write_config.is_some() { Some(fetch_config(client).await?) } else { None };
        Ok((config, client.create_token(scope, lifetime).await?))
    })?;
    let details = &created.details;
    note(&format!(
        "token {}: {}; expires {}",
        details.id,
        describe_scope(&details.scope),
        format_expiry(details)
    ));
    let Some((path, mut config)) = write_config.zip(config) else {
        return print_result(options.json, &created, |created| created.token.clone());
    };
    // The caller's addresses can be those of a load balancer.
    config.controllers = options.load_config()?.controllers;
    config.token = created.token.clone();
    config
        .save(&path)
        .with_context(|| format!("cannot write {path:?}; revoke token {}", details.id))?;
    print_result(options.json, details, |_| format!("wrote {path:?}"))
}

/// Finds a mistyped `path` before the token exists.
fn validate_config_path(path: &Path) -> anyhow::Result<()> {
    anyhow::ensure!(
        path.symlink_metadata().is_err(),
        "{path:?} exists, and its token would be lost; choose another --write-config"
    );
    let probe =
        ceview_proto::write_secret_file(path, b"\n").and_then(|()| std::fs::remove_file(path));
    probe.with_context(|| format!("cannot write {path:?}"))
}

fn format_expiry(token: &Token) -> String {
    token.expires_unix_ms.map_or("never".into(), format_relative)
}

fn describe_scope(scope: &TokenScope) -> String {
    match scope {
        TokenScope::Enroll { tags, user, site, remaining_uses, ephemeral, .. } => {
            let noun = if *ephemeral { "ephemeral node" } else { "node" };
            let nodes = remaining_uses
                .map_or(format!("any number of {noun}s"), |it| format_quantity(it.into(), noun));
            let attributes: Vec<_> = tags.iter().chain(user).map(String::as_str).collect();
            let attributes =
                if attributes.is_empty() { "untagged".into() } else { attributes.join(" ") };
            let site = site.as_ref().map(|site| format!(" in site {site}")).unwrap_or_default();
            format!("enrolls {nodes} as {attributes}{site}")
        }
        TokenScope::Replace { name } => format!("replaces {name}"),
        TokenScope::Operator { name, scopes: Some(scopes), policy_parts, .. } => {
            let parts = policy_parts.iter().map(|part| format!("policy:{part}"));
            let scopes = scopes.iter().map(ToString::to_string).chain(parts);
            format!("operator {name} with scopes {}", format_list(scopes))
        }
        TokenScope::Operator { name, read_only: true, .. } => format!("read-only operator {name}"),
        TokenScope::Operator { name, read_only: false, .. } => format!("admin operator {name}"),
    }
}
