//! The `tidewrack-rig` command.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(tidewrack_rig::Command::parse().run());
    // A scan or a transfer that is no longer wanted must not hold the exit up.
    runtime.shutdown_background();
    outcome
}
