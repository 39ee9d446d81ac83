//! The `ceview` binary: parses the command line and dispatches to one module for each subcommand.

// The node's commands share modules with the operator's, whose unused parts the linker drops.
#![cfg_attr(not(feature = "operator"), allow(dead_code))]

mod commands;
mod exit;
mod logging;
mod operator;
#[cfg(feature = "operator")]
mod operator_command;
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
    #[cfg(feature = "operator")]
    #[command(flatten)]
    Operator(Box<operator_command::OperatorCommand>),
    /// Run a node in the foreground
    Agent(Box<commands::agent::Arguments>),
    /// Show the state of the node on this machine
    Status(commands::status::Arguments),
    /// Test the network of a node, and name what to repair
    Doctor(commands::doctor::Arguments),
    /// Send echo requests from the node on this machine to a peer
    Ping(commands::ping::Arguments),
    /// Replace the running agent with the installed program, and keep its connections
    Reload(commands::reload::Arguments),
    /// Delete the interface, routes and firewall rules that a stopped `agent --tun` has left
    RemoveTun {
        #[arg(default_value = ceview_agent::apps::DEFAULT_INTERFACE_NAME)]
        name: String,
    },
    /// Make the mesh's ranges unreachable from a boot until `agent --tun` starts
    CloseRanges {
        /// The agent's data directory
        #[arg(long = "data-dir", env = "CEVIEW_DATA_DIR", value_name = "DIR")]
        data_directory: std::path::PathBuf,
    },
    /// Finish the streams that a stopping agent passes on
    #[command(hide = true, name = ceview_agent::apps::DELIVERY_COMMAND)]
    DeliverStreams,
    /// Stand for an agent that a reload has moved to another process
    #[command(hide = true, name = ceview_agent::WAIT_COMMAND)]
    WaitForAgent,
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
    let mut replacement = None;
    let result = match command {
        #[cfg(feature = "operator")]
        Command::Operator(command) => command.run(&options),
        Command::Agent(arguments) => commands::agent::run(*arguments).map(|it| replacement = it),
        Command::Status(arguments) => commands::status::run(arguments, &options),
        Command::Doctor(arguments) => commands::doctor::run(arguments, &options),
        Command::Ping(arguments) => commands::ping::run(arguments, &options),
        Command::Reload(arguments) => commands::reload::run(arguments, &options),
        Command::WaitForAgent => ceview_agent::wait_for_agent(),
        Command::RemoveTun { name } => ceview_agent::apps::remove_interface(&name),
        Command::CloseRanges { data_directory } => {
            ceview_agent::apps::close_ranges(&data_directory)
        }
        Command::DeliverStreams => ceview_agent::apps::deliver_inherited_streams(),
        Command::Completions(arguments) => commands::completions::run(arguments),
    };
    drop(log_guard);
    if let Some(mut command) = replacement {
        let error = anyhow::Error::from(std::os::unix::process::CommandExt::exec(&mut command));
        return exit::report(Err(error.context("cannot execute the agent's program again")));
    }
    exit::report(result)
}
