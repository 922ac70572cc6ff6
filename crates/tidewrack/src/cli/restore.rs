//! `tidewrack restore`.

use anyhow::{Result, ensure};

use super::{
    process,
    settings::{self, Bucket},
    terminal,
};

#[derive(Debug, clap::Args)]
#[command(after_help = "Stop every node first. It needs TIDEWRACK_SECRET and the AWS_* keys, as a node does.")]
pub struct Args {
    #[command(flatten)]
    bucket: Bucket,
    /// Do it. Without this, it only says what would be kept and lost
    #[arg(long)]
    yes: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let (store, secret) = (args.bucket.open()?, settings::secret(settings::SECRET)?);
    let report = tidewrack_cluster::restore(&store, &secret, process::random()?, args.yes).await?;
    terminal::print_text(&report)?;
    ensure!(args.yes, "nothing was changed; add --yes to restore");
    Ok(())
}
