//! The `tidewrack-rig` command.

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(tidewrack_rig::Command::parse().run());
    // A scan or a transfer that is no longer wanted must not hold the exit up.
    runtime.shutdown_background();
    // Without a backtrace, the reason is the last line of a machine's log.
    Ok(outcome.inspect_err(|error| eprintln!("Error: {error:#}")).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS))
}
