//! The `tidewrack-harness` command.

use clap::Parser;
use tidewrack_harness::commands::Command;

fn main() -> anyhow::Result<()> {
    Command::parse().run()
}
