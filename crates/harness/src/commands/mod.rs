//! The subcommands, one module each.

pub mod generate;

/// Generates agent traces, and checks and measures a Tidewrack cluster through its public API.
#[derive(Debug, clap::Parser)]
#[command(name = "tidewrack-harness")]
pub enum Command {
    /// Write generated traces to files.
    Generate(generate::Options),
}

impl Command {
    /// Runs the command. A wrong answer from the cluster is an error.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Generate(options) => generate::run(&options),
        }
    }
}
