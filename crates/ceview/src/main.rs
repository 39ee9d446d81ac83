//! The `ceview` binary: parses the command line and dispatches to one module for each subcommand.

mod commands;
mod exit;
mod logging;
mod operator;
mod options;
mod output;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::options::GlobalOptions;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Renumbers addresses, rotates keys and changes firewall rules on a live WireGuard mesh
#[derive(Parser)]
#[command(name = "ceview", version, after_help = exit::HELP)]
struct Cli {
    #[command(flatten)]
    options: GlobalOptions,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Summarize the mesh: its range, nodes and open changes
    Overview,
    /// Apply, read, test and explain firewall rules
    #[command(subcommand)]
    Policy(commands::policy::Arguments),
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
    /// Run a node in the foreground
    Agent(Box<commands::agent::Arguments>),
    /// Show the state of the node on this machine
    Status(commands::status::Arguments),
    /// Test the network of the node on this machine, and name what to repair
    Doctor(commands::doctor::Arguments),
    /// Send echo requests from the node on this machine to a peer
    Ping(commands::ping::Arguments),
    /// Delete the interface, routes and firewall rules that a stopped `agent --tun` has left
    RemoveTun {
        #[arg(default_value = ceview_agent::apps::DEFAULT_INTERFACE_NAME)]
        name: String,
    },
    /// Finish the streams that a stopping agent passes on
    #[command(hide = true, name = ceview_agent::apps::DELIVERY_COMMAND)]
    DeliverStreams,
    /// Create, run and administer controllers
    Controller(commands::controller::Arguments),
    /// Start local clusters, and run scenarios of traffic, changes and faults
    Lab(commands::lab::Arguments),
    /// Run all three transitions and a leader kill on a local cluster
    Demo(commands::demo::Arguments),
    /// Print a shell completion script
    Completions(commands::completions::Arguments),
}

fn main() -> ExitCode {
    let Cli { options, command } = Cli::parse();
    // Logging starts a thread.
    if let Command::Agent(arguments) = &command
        && let Err(error) = commands::agent::drop_capabilities(arguments)
    {
        return exit::report(Err(error));
    }
    let log_guard = logging::initialize(options.log_format);
    let result = match command {
        Command::Overview => commands::overview::run(&options),
        Command::Policy(arguments) => commands::policy::run(arguments, &options),
        Command::Renumber(arguments) => commands::renumber::run(arguments, &options),
        Command::Adopt(arguments) => commands::adopt::run(arguments, &options),
        Command::Range(arguments) => commands::range::run(arguments, &options),
        Command::Key(arguments) => commands::key::run(arguments, &options),
        Command::Change(arguments) => commands::change::run(arguments, &options),
        Command::Node(arguments) => commands::node::run(arguments, &options),
        Command::Inventory(arguments) => commands::inventory::run(arguments, &options),
        Command::Token(arguments) => commands::token::run(arguments, &options),
        Command::Settings(arguments) => commands::settings::run(arguments, &options),
        Command::Audit(arguments) => commands::events::run_audit(arguments, &options),
        Command::Events(arguments) => commands::events::run(arguments, &options),
        Command::Agent(arguments) => commands::agent::run(*arguments),
        Command::Status(arguments) => commands::status::run(arguments, &options),
        Command::Doctor(arguments) => commands::doctor::run(arguments, &options),
        Command::Ping(arguments) => commands::ping::run(arguments, &options),
        Command::RemoveTun { name } => ceview_agent::apps::remove_interface(&name),
        Command::DeliverStreams => ceview_agent::apps::deliver_inherited_streams(),
        Command::Controller(arguments) => commands::controller::run(arguments, &options),
        Command::Lab(arguments) => commands::lab::run(arguments, &options),
        Command::Demo(arguments) => commands::demo::run(arguments, &options),
        Command::Completions(arguments) => commands::completions::run(arguments),
    };
    drop(log_guard);
    exit::report(result)
}
