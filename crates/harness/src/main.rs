//! The `tidewrack-harness` command.

use clap::Parser;
use tidewrack_harness::commands::Command;

// Spans are written on one thread and freed on another, which makes the system allocator fault pages in again and again.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    Command::parse().run().await
}
