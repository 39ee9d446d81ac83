//! `ceview demo`: all three transitions and a leader kill, under traffic, on a local cluster.

use anyhow::Result;
use ceview_lab::{Plan, PlanOptions, RunOptions, Scenario};

use crate::options::GlobalOptions;
use crate::output::note;

const SCENARIO: &str = include_str!("../../../../scenarios/demo.toml");

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of nodes
    #[arg(long, default_value_t = 200, value_name = "N", value_parser = clap::value_parser!(u32).range(10..=40_000))]
    nodes: u32,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> Result<()> {
    let scenario = Scenario::parse(SCENARIO)?;
    let plan = Plan::expand_to_size(scenario, PlanOptions::default(), arguments.nodes as usize)?;
    let build_options = |directory| RunOptions::new("demo".into(), directory, note);
    super::lab::run_and_report(plan, None, build_options, None, options)
}
