//! The `ceview` binary: parses the command line and dispatches to one module for each subcommand.

mod commands;
mod exit;
mod logging;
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
    /// Create, run and administer controllers
    Controller(commands::controller::Arguments),
    /// Print a shell completion script
    Completions(commands::completions::Arguments),
}

fn main() -> ExitCode {
    let Cli { options, command } = Cli::parse();
    logging::initialize(options.log_format);
    exit::report(match command {
        Command::Controller(arguments) => commands::controller::run(arguments, &options),
        Command::Completions(arguments) => commands::completions::run(arguments),
    })
}
