//! The subcommands that the agent-only build leaves out.

use crate::commands;
use crate::options::GlobalOptions;

#[derive(clap::Subcommand)]
pub enum OperatorCommand {
    /// Summarize the mesh: its range, nodes and open changes
    Overview,
    /// Apply, read, test and explain firewall rules
    #[command(subcommand)]
    Policy(commands::policy::Arguments),
    /// Grant, list and revoke access that ends by itself
    #[command(subcommand)]
    Access(commands::access::Arguments),
    /// Move the mesh to a new address range, or some nodes to new addresses
    Renumber(commands::renumber::Arguments),
    /// Move a running WireGuard mesh to Ceview; --dry-run shows its machines and the flows that the policy denies
    Adopt(commands::adopt::Arguments),
    /// Exclude prefixes from the mesh, and release the ranges that renumbers have retired
    #[command(subcommand)]
    Range(commands::range::Arguments),
    /// Rotate node keys
    #[command(subcommand)]
    Key(commands::key::Arguments),
    /// Follow, abort and approve changes
    #[command(subcommand)]
    Change(commands::change::Arguments),
    /// List, retag and revoke nodes
    #[command(subcommand)]
    Node(commands::node::Arguments),
    /// List sites, and which of them are isolated
    #[command(subcommand)]
    Site(commands::site::Arguments),
    /// Find out why one node cannot reach another
    Trace(commands::trace::Arguments),
    /// Import and export names, addresses and tags as CSV
    #[command(subcommand)]
    Inventory(commands::inventory::Arguments),
    /// Create, list and revoke enrollment and operator tokens
    #[command(subcommand)]
    Token(commands::token::Arguments),
    /// Read and change mesh-wide settings
    #[command(subcommand)]
    Settings(commands::settings::Arguments),
    /// Print who changed what
    Audit(commands::events::AuditArguments),
    /// Print or follow what happens in the mesh
    Events(commands::events::Arguments),
    /// Create, run and administer controllers
    Controller(commands::controller::Arguments),
    /// Add, run, list and remove relays that are apart from the controllers
    #[command(subcommand)]
    Relay(commands::relay::Arguments),
    /// Start local clusters, and run scenarios of traffic, changes and faults
    Lab(commands::lab::Arguments),
    /// Run all three transitions and a leader kill on a local cluster
    Demo(commands::demo::Arguments),
}

impl OperatorCommand {
    pub fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        match self {
            Self::Overview => commands::overview::run(options),
            Self::Policy(arguments) => commands::policy::run(arguments, options),
            Self::Access(arguments) => commands::access::run(arguments, options),
            Self::Renumber(arguments) => commands::renumber::run(arguments, options),
            Self::Adopt(arguments) => commands::adopt::run(arguments, options),
            Self::Range(arguments) => commands::range::run(arguments, options),
            Self::Key(arguments) => commands::key::run(arguments, options),
            Self::Change(arguments) => commands::change::run(arguments, options),
            Self::Node(arguments) => commands::node::run(arguments, options),
            Self::Site(arguments) => commands::site::run(arguments, options),
            Self::Trace(arguments) => commands::trace::run(arguments, options),
            Self::Inventory(arguments) => commands::inventory::run(arguments, options),
            Self::Token(arguments) => commands::token::run(arguments, options),
            Self::Settings(arguments) => commands::settings::run(arguments, options),
            Self::Audit(arguments) => commands::events::run_audit(arguments, options),
            Self::Events(arguments) => commands::events::run(arguments, options),
            Self::Controller(arguments) => commands::controller::run(arguments, options),
            Self::Relay(arguments) => commands::relay::run(arguments, options),
            Self::Lab(arguments) => commands::lab::run(arguments, options),
            Self::Demo(arguments) => commands::demo::run(arguments, options),
        }
    }
}
