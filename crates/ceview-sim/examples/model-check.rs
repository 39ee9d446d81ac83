//! Searches the model's configurations, and prints the state count of each.

use std::process::ExitCode;
use std::time::Instant;

use ceview_sim::model_check::{
    check_configuration, list_full_configurations, list_quick_configurations,
};
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The configurations to search. The default is all of them.
    names: Vec<String>,
}

fn main() -> ExitCode {
    let names = Arguments::parse().names;
    let mut configurations = [list_quick_configurations(), list_full_configurations()].concat();
    if let Some(name) = names.iter().find(|&name| configurations.iter().all(|it| it.name != name)) {
        let known: Vec<_> = configurations.iter().map(|it| it.name).collect();
        eprintln!("no configuration is named {name:?}; use one of {known:?}");
        return ExitCode::from(2);
    }
    configurations.retain(|it| names.is_empty() || names.iter().any(|name| name == it.name));
    let mut exit_code = ExitCode::SUCCESS;
    for configuration in configurations {
        let (name, started_at) = (configuration.name, Instant::now());
        match check_configuration(&configuration, None) {
            Ok(statistics) => println!("{name}: {statistics:?} in {:.1?}", started_at.elapsed()),
            Err(counterexample) => {
                println!("{name}: {counterexample}");
                exit_code = ExitCode::FAILURE;
            }
        }
    }
    exit_code
}
