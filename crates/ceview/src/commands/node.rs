//! `ceview node`.

mod add;
mod client_config;
mod confirm_down;
mod revoke;

use ceview_api::{Node, NodeDetail, NodeFilter, NodeState, Operation, RenameRequest, TagRequest};

use crate::operator::format::{
    format_count, format_fields, format_list, format_quantity, format_table, format_time, indent,
};
use crate::operator::submit::{RuleChangeArguments, SubmitArguments, submit_change};
use crate::options::{GlobalOptions, parse_keyword};
use crate::output::print_result;

const EARLIER_SUFFIX: &str = ceview_rollout::Node::EARLIER_INSTANCE_SUFFIX;
const SHOWN_PEER_COUNT: usize = 10;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Add a device, which needs no agent, or reserve a name for an agent that enrolls later
    Add(add::Arguments),
    /// Give a WireGuard client a new key; the old one works until the new one's first handshake
    SetKey(client_config::SetKeyArguments),
    /// Print or write the file of a WireGuard client
    Config(client_config::ConfigArguments),
    /// List nodes in name order
    List {
        /// Only nodes with this tag
        #[arg(long)]
        tag: Option<String>,
        /// Only nodes of this site; "" for those without one
        #[arg(long)]
        site: Option<String>,
        /// live, offline, cut_off, reserved or revoked
        #[arg(long, value_parser = parse_keyword::<NodeState>)]
        state: Option<NodeState>,
        /// Only nodes with at least this many unacknowledged generations
        #[arg(long, value_name = "COUNT", num_args = 0..=1, default_missing_value = "1")]
        lag: Option<u64>,
        /// Only nodes that report an error
        #[arg(long)]
        failing: bool,
        /// Only devices and WireGuard clients
        #[arg(long)]
        devices: bool,
        /// Only nodes with this text in their name, tags, user, site or address; an exact match comes first
        #[arg(long, value_name = "TEXT")]
        search: Option<String>,
        /// Only nodes that are connected through this proxy
        #[arg(long, value_name = "NAME")]
        proxy: Option<String>,
        /// Only nodes whose agent has such a version: 0.4.0, 0.4, '<0.5' or '>=0.4.1, <0.6'
        #[arg(long, value_name = "REQUIREMENT")]
        version: Option<String>,
    },
    /// Show a node's state, lease, keys and peers
    Show {
        /// A node name or address
        #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
        name: String,
    },
    /// Change a node's tags, user or site, as a rule change
    Tag {
        name: String,
        #[command(flatten)]
        edit: TagEdit,
        #[command(flatten)]
        change: RuleChangeArguments,
    },
    /// State that nodes are powered off, so that no change waits for them; one that returns resyncs
    ConfirmDown {
        #[command(flatten)]
        selection: confirm_down::Selection,
        #[command(flatten)]
        submit: SubmitArguments,
    },
    /// Rename a node that the policy does not name; its connections stay open
    Rename {
        name: String,
        new_name: String,
        #[command(flatten)]
        submit: SubmitArguments,
    },
    /// Revoke lost or compromised nodes; they keep their names and addresses
    Revoke {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        submit: SubmitArguments,
    },
    /// Revoke a node, free its name and quarantine its address
    Remove {
        name: String,
        #[command(flatten)]
        submit: SubmitArguments,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct TagEdit {
    /// The complete new set of tags
    // Without the conflict, `--add a b` would make `b` the whole set and drop the other tags.
    #[arg(value_name = "TAG", value_delimiter = ',', conflicts_with_all = ["add", "remove"])]
    tags: Vec<String>,
    /// The same as the positional tags
    #[arg(long, visible_alias = "tag", value_name = "TAG", value_delimiter = ',', num_args = 1..)]
    set: Vec<String>,
    /// Add tags, separated by commas, and keep the others
    #[arg(long, value_name = "TAG", value_delimiter = ',')]
    add: Vec<String>,
    /// Remove tags, separated by commas, and keep the others
    #[arg(long, value_name = "TAG", value_delimiter = ',')]
    remove: Vec<String>,
    /// Remove every tag
    #[arg(long, conflicts_with_all = ["tags", "set", "remove"])]
    clear: bool,
    /// The new owner, which rules see while the node has no tags; "" for none
    #[arg(long)]
    user: Option<String>,
    /// The new site; "" for none
    #[arg(long)]
    site: Option<String>,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match arguments {
        Arguments::Add(arguments) => add::add_node(options, arguments),
        Arguments::SetKey(arguments) => client_config::set_key(options, arguments),
        Arguments::Config(arguments) => client_config::export_config(options, arguments),
        Arguments::List { tag, site, state, lag, failing, devices, search, proxy, version } => {
            options.run_with_client(async |client| {
                let nodes = client
                    .list_nodes(&NodeFilter {
                        tag,
                        site,
                        state,
                        min_lag: lag,
                        failing: failing.then_some(true),
                        device: devices.then_some(true),
                        search,
                        proxy,
                        version,
                    })
                    .await?;
                print_result(options.json, &nodes, |nodes| render_list(nodes))
            })
        }
        Arguments::Show { name } => options.run_with_client(async |client| {
            let limit = if options.json { ceview_api::MAX_PAGE_SIZE } else { SHOWN_PEER_COUNT };
            print_result(options.json, &client.get_node(&name, limit).await?, render_detail)
        }),
        Arguments::Tag { name, edit, change } => {
            let TagEdit { tags, set, add, remove, clear, user, site } = edit;
            let set = Some([tags, set].concat()).filter(|tags| clear || !tags.is_empty());
            let request = TagRequest { set, add, remove, user, site, options: change.to_options() };
            submit_change(options, &Operation::TagNode(name, request), change.into_submit(false))
        }
        Arguments::ConfirmDown { selection, submit } => {
            confirm_down::confirm_down(options, selection, submit)
        }
        Arguments::Rename { name, new_name, submit } => {
            submit_change(options, &Operation::RenameNode(name, RenameRequest { new_name }), submit)
        }
        Arguments::Revoke { names, submit } => revoke::revoke_nodes(options, &names, submit),
        Arguments::Remove { name, submit } => {
            submit_change(options, &Operation::RemoveNode(name), submit)
        }
    }
}

fn render_list(nodes: &[Node]) -> String {
    let to_row = |node: &Node| {
        [
            node.name.clone(),
            if node.error.is_some() {
                format!("{}, failing", node.state)
            } else {
                node.state.to_string()
            },
            format_list(&node.addresses)
                + &node.former_address.map(|it| format!(" (was {it})")).unwrap_or_default(),
            node.generation.to_string(),
            node.lag.to_string(),
            format_list(&node.agent_version),
            format_list(
                node.tags
                    .iter()
                    .chain(&node.user)
                    .chain(&node.site.as_ref().map(|it| format!("site:{it}"))),
            ),
        ]
    };
    format_table(
        ["NAME", "STATE", "ADDRESSES", "GENERATION", "LAG", "VERSION", "TAGS"],
        nodes.iter().map(to_row),
    )
}

fn render_detail(detail: &NodeDetail) -> String {
    let node = &detail.node;
    let state = match (&detail.cut_off_reason, detail.offline_since_unix_ms) {
        (Some(reason), _) => format!("{}, because {reason}", node.state),
        (None, Some(since)) => format!("{} since {}", node.state, format_time(since)),
        (None, None) => node.state.to_string(),
    };
    let ellipsis = if detail.peers.len() as u64 == detail.peer_count { "" } else { " ..." };
    let peers =
        format!("{}: {}{ellipsis}", format_count(detail.peer_count), format_list(&detail.peers));
    let controller = node.controller.as_ref().map(|controller| match &node.proxy {
        Some(proxy) => format!("{controller}, through proxy {proxy}"),
        None => format!("{controller}, directly"),
    });
    let service = node.proxy_service.as_ref().map(|service| {
        let public = service.public_addresses.iter().map(|address| format!("{address} (public)"));
        let lan = service.lan_addresses.iter().filter(|it| !service.public_addresses.contains(it));
        let addresses = format_list(lan.map(ToString::to_string).chain(public));
        format!("{} on TCP {addresses}", format_quantity(service.session_count, "session"))
    });
    let fields = format_fields([
        ("state", Some(state)),
        ("error", node.error.clone()),
        ("addresses", Some(format_list(&node.addresses))),
        ("tags", Some(format_list(&node.tags))),
        ("user", node.user.clone()),
        ("site", node.site.clone()),
        ("device", node.device.as_ref().map(add::describe_link)),
        (
            "client key",
            node.device
                .as_ref()
                .and_then(|it| it.wireguard.as_ref())
                .map(client_config::describe_keys),
        ),
        ("gateway", node.device.as_ref().map(add::describe_gateways)),
        ("generation", Some(format!("{}, with {} unacknowledged", node.generation, node.lag))),
        (
            "awaited by",
            (!detail.awaited_by.is_empty())
                .then(|| format!("change {}", format_list(&detail.awaited_by))),
        ),
        ("controller", controller),
        ("as a proxy", service),
        ("agent version", node.agent_version.clone()),
        (
            "earlier run",
            detail.earlier_lease_expires_unix_ms.map(|it| {
                let (name, time) = (&node.name, format_time(it));
                format!(
                    "a copy or an old disk may forward until {time}; if none does, run \
                     `ceview node confirm-down {name}{EARLIER_SUFFIX}`"
                )
            }),
        ),
        ("lease ends", detail.lease_expires_unix_ms.map(format_time)),
        (
            "cut-off",
            detail.cut_off_unix_ms.map(|it| match detail.cut_off_by {
                Some(id) => format!("{}, unless it answers change {id}", format_time(it)),
                None => format!("{}, unless it renews", format_time(it)),
            }),
        ),
        (
            "ephemeral",
            node.is_ephemeral.then(|| "it is removed when it stops or its lease ends".into()),
        ),
        ("enrolled with", detail.token_id.as_ref().map(|id| format!("token {id}"))),
        ("public keys", Some(format_list(&node.public_keys))),
        ("keys created", detail.keys_created_unix_ms.map(format_time)),
        ("endpoints", Some(format_list(&detail.endpoints))),
        ("relay", detail.relay.map(|relay| relay.to_string())),
        ("peers", Some(if detail.peer_count == 0 { "-".into() } else { peers })),
    ]);
    format!("Node {}\n{}", node.name, indent(&fields))
}
