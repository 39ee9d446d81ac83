//! Runs a range of seeds in parallel, and prints each one that fails.

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use ceview_sim::simulation::{
    Coverage, run_seed, run_seed_with_access, run_seed_with_parts, run_seed_with_sites,
    run_seed_with_stages,
};
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1000)]
    seed_count: u64,
    #[arg(long, default_value_t = 4)]
    thread_count: usize,
    /// Prints every event to stderr. Use it with `--seed-count 1`.
    #[arg(long)]
    trace: bool,
    /// Spreads the rule changes over several parts of the policy.
    #[arg(long)]
    parts: bool,
    /// Also grants and revokes access.
    #[arg(long, conflicts_with = "parts")]
    access: bool,
    /// Like `--parts`, and also moves nodes between sites.
    #[arg(long, conflicts_with = "access")]
    sites: bool,
    /// Stages some rule changes, and leaves some unconfirmed.
    #[arg(long, conflicts_with_all = ["parts", "access", "sites"])]
    stages: bool,
}

fn main() -> ExitCode {
    let Arguments { first_seed, seed_count, thread_count, trace, parts, access, sites, stages } =
        Arguments::parse();
    let run_seed = if parts { run_seed_with_parts } else { run_seed };
    let run_seed = if access { run_seed_with_access } else { run_seed };
    let run_seed = if sites { run_seed_with_sites } else { run_seed };
    let run_seed = if stages { run_seed_with_stages } else { run_seed };
    let (next_index, failure_count, started_at) =
        (AtomicU64::new(0), AtomicU64::new(0), Instant::now());
    let run_index = |index: u64| {
        let seed = first_seed.wrapping_add(index);
        let result = std::panic::catch_unwind(|| run_seed(seed, trace));
        result.unwrap_or_else(|_| Err(anyhow::anyhow!("panicked"))).unwrap_or_else(|error| {
            println!("seed {seed}: {error:#}");
            failure_count.fetch_add(1, Ordering::Relaxed);
            Coverage::default()
        })
    };
    let run_thread = || {
        let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        indexes.take_while(|&index| index < seed_count).map(run_index).sum::<Coverage>()
    };
    let coverage: Coverage = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count.max(1)).map(|_| scope.spawn(run_thread)).collect();
        threads.into_iter().map(|thread| thread.join().expect("a seed panicked")).sum()
    });
    let failure_count = failure_count.into_inner();
    println!(
        "{failure_count} of {seed_count} seeds failed in {:.1?}\n{coverage:#?}",
        started_at.elapsed()
    );
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
