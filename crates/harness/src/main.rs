//! The `tidewrack-harness` command.

use clap::Parser;
use tidewrack_harness::commands::Command;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    Command::parse().run().await
}
