//! `tidewrack backup`.

use anyhow::{Result, ensure};
use futures::FutureExt;
use tidewrack_cluster::{Backup, BackupSource, Copiers, Transfer};

use super::{
    client::{AsAdmin, Client},
    process,
    settings::Bucket,
    terminal,
};
use crate::api::{
    backup::{BackedUp, BackupObject, Flushed},
    types::{ClusterReport, Done},
};

const UNFLUSHED: &str = "The cluster was not flushed for this backup. So it lacks the spans that were not sealed yet, which \
    are as a rule those of the last minute (--seal-after), and the teams, keys and deletions of the last 5 s. It does have \
    all that came before the last `tidewrack flush`.";
const UNPROVEN: &str = "The cluster was flushed first, by a node whose release does not say into which bucket. If --store-url \
    names a copy of the nodes' bucket, the backup lacks what came after that copy.";

#[derive(Debug, clap::Args)]
#[command(
    after_help = "The cluster may be running. Its newest spans are only on its nodes, so name it with --url or --dir: it is then \
                  flushed first, and its nodes copy what the store can't. Otherwise the report says what the backup lacks. \
                  If the flush fails, the backup is made without it, and the status is 1."
)]
pub struct Args {
    #[command(flatten)]
    bucket: Bucket,
    /// Where the backup is kept: an empty bucket or prefix, or an earlier backup of this cluster, which it updates
    #[arg(long, value_name = "URL", value_delimiter = ',', required = true)]
    to: Vec<String>,
    /// Go on without the segments that are missing or corrupt, though an earlier backup there may have their spans
    #[arg(long)]
    without_damaged: bool,
    /// How much of what earlier runs saw whole is read again, the longest unseen first: `all`, or a size. Decay in the rest goes unnoticed
    #[arg(long, value_name = "SIZE", default_value = "all", value_parser = recheck)]
    recheck: u64,
    #[command(flatten)]
    admin: AsAdmin,
}

fn recheck(text: &str) -> Result<u64, &'static str> {
    let size = if text == "all" { Ok(u64::MAX) } else { text.parse().map(|size: bytesize::ByteSize| size.0) };
    size.map_err(|_| "expected a size such as 100GiB, or `all`")
}

pub async fn run(args: Args) -> Result<()> {
    let (from, to) = (args.bucket.open()?, args.bucket.store_credentials.open(&args.to)?);
    let (mut nodes, mut failure) = (None, None);
    let extent = match BackupSource::read(&from).await? {
        None => "It has what the backup that it was copied from has.".into(),
        Some(_) if !args.admin.is_named() => {
            format!("{UNFLUSHED}\nFor a flush, name the cluster with --url or --dir, and give its admin token.")
        }
        Some(source) => match flush(&args.admin, source.cluster()).await {
            Ok((client, count, Flushed { checkpoints })) => {
                nodes = Some(copying_to(args.to, client, count));
                if checkpoints.is_empty() {
                    UNPROVEN.into()
                } else {
                    source.has_got(&checkpoints).await?;
                    "The cluster was flushed first, so the backup has all that was saved before this command.".into()
                }
            }
            Err(cause) => {
                failure =
                    Some(cause.context("the backup was made, but without the newest spans, since the flush failed"));
                UNFLUSHED.into()
            }
        },
    };
    let asked =
        Backup { without_damaged: args.without_damaged, recheck: args.recheck, now: process::now().as_secs(), nodes };
    let report = tidewrack_cluster::backup_as(&from, &to, getrandom::u64()?, asked).await?;
    terminal::print_text(&format!("{report}\n{extent}"))?;
    failure.map_or(Ok(()), Err)
}

fn copying_to(to: Vec<String>, client: Client, count: usize) -> Copiers {
    let ask = move |Transfer { backup, id, len, may_be_there }| {
        let (client, asked) = (
            client.clone(),
            BackupObject { to: to.clone(), backup, object: format!("{id:032x}"), bytes: len, may_be_there },
        );
        async move {
            let reply = client.post::<BackedUp>(&["admin", "backup-object"], &asked).await;
            reply.map(|reply| reply.outcome).map_err(|cause| format!("{cause:#}"))
        }
        .boxed()
    };
    Copiers { count, ask: Box::new(ask) }
}

/// Returns a client of the cluster, how many of its nodes can copy, and its reply.
///
/// A failure does not stop the backup, which is needed most when the cluster is in trouble.
async fn flush(admin: &AsAdmin, cluster: u64) -> Result<(Client, usize, Flushed)> {
    let client = admin.connect()?;
    let ClusterReport { cluster_id: named, nodes, .. } = client.get(&["admin", "status"]).await?;
    ensure!(named == format!("{cluster:016x}"), "the nodes that were asked are not this bucket's cluster");
    let client = client.patient();
    let flushed = client.post(&["admin", "flush"], &Done {}).await?;
    Ok((client, nodes.iter().filter(|node| node.up && node.roles.compact).count(), flushed))
}
