//! `tidewrack backup`.

use anyhow::Result;

use super::{settings::Bucket, terminal};

#[derive(Debug, clap::Args)]
#[command(after_help = "The cluster may be running. Run `tidewrack flush` first to include all that is saved.")]
pub struct Args {
    #[command(flatten)]
    bucket: Bucket,
    /// Where the backup is kept: an empty bucket or prefix, or an earlier backup of this cluster, which it updates
    #[arg(long, value_name = "URL", value_delimiter = ',', required = true)]
    to: Vec<String>,
    /// Go on without the segments that are missing or corrupt, though an earlier backup there may have their spans
    #[arg(long)]
    without_damaged: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let (from, to) = (args.bucket.open()?, args.bucket.store_credentials.open(&args.to)?);
    terminal::print_text(&tidewrack_cluster::backup(&from, &to, getrandom::u64()?, args.without_damaged).await?)
}
