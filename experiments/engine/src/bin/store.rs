//! The test store alone, in a process of its own so that its CPU is not counted.

use clap::Parser;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: tidewrack_store::Args,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    tidewrack_store::run(Command::parse().args).await
}
