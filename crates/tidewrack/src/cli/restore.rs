//! `tidewrack restore`.

use std::{net::Ipv4Addr, time::Duration};

use anyhow::{Result, ensure};
use futures::future::join_all;
use tidewrack_cluster::{Restore, Share};
use tidewrack_mesh::{Addr, NetConfig, TcpNetwork};
use tokio::{io::AsyncReadExt, net::TcpStream, time::timeout};

use super::{
    process,
    settings::{self, Bucket},
    terminal,
};

/// How the peer port of a node of format 1 or 2 greets whoever connects.
const EARLIER_GREETINGS: [&[u8; 8]; 2] = [b"tidewrk\x01", b"tidewrk\x02"];
const GREETING_PATIENCE: Duration = Duration::from_secs(6);

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It refuses while a node runs on the bucket. It needs TIDEWRACK_SECRET and keys to the bucket, as a node does."
)]
pub struct Args {
    #[command(flatten)]
    bucket: Bucket,
    /// Do it. Without this, it only says what would be kept and lost
    #[arg(long)]
    yes: bool,
    /// Go on without the segments and checkpoints that are missing or corrupt; what they held is lost for good
    #[arg(long)]
    without_damaged: bool,
    // It spares reading the whole bucket. It is off because it misses corruption inside an object, which a search then
    // meets. Turn it on when the outage can't wait for that reading. See `journal/switches.md`.
    /// Read only the end of each object, which finds those that are missing or cut short
    #[arg(long)]
    quick: bool,
    // It is off because a retention is a promise to erase, and the bucket can't know that one was made longer.
    /// Lift every team's retention, so that nothing expires until you have set them again
    #[arg(long, conflicts_with_all = ["share", "undo"])]
    without_retention: bool,
    // It is off because a list that mixes copies and originals would cost the original cluster its objects.
    /// No other cluster uses any of the URLs, so go on though the first is older than another, as a copy of a running cluster may be
    #[arg(long, conflicts_with_all = ["share", "undo"])]
    unshared: bool,
    /// Only read this share of the objects, such as 3/16, and note in the bucket which are whole. For two days no run reads those again
    #[arg(long, value_name = "I/N", conflicts_with_all = ["yes", "without_damaged", "quick", "undo"])]
    share: Option<Share>,
    /// Give the bucket back to the cluster or the backup that a restore took it from, if no node has started on it since
    #[arg(long, conflicts_with_all = ["without_damaged", "quick"])]
    undo: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let store = args.bucket.open()?;
    if args.undo {
        return terminal::print_text(&tidewrack_cluster::undo_restore(&store, getrandom::u64()?).await?);
    }
    let now = process::now().as_secs();
    if let Some(share) = args.share {
        return terminal::print_text(&tidewrack_cluster::check_share(&store, share, getrandom::u64()?, now).await?);
    }
    let secret = settings::secret(settings::SECRET)?;
    let mut networks = Vec::new();
    if args.yes {
        // The bucket does not say whether the old nodes use TLS. Nobody calls back.
        for tls in [false, true] {
            let (listen, advertise) = ((Ipv4Addr::LOCALHOST, 0).into(), "restore".into());
            networks.push(TcpNetwork::bind(NetConfig { listen, advertise, secret: secret.clone(), tls }).await?);
        }
        let nodes = tidewrack_cluster::nodes_without_roll_call(&store).await?;
        join_all(nodes.iter().map(refuse_if_running)).await.into_iter().collect::<Result<()>>()?;
    }
    let asked = Restore {
        confirmed: args.yes,
        without_damaged: args.without_damaged,
        quick: args.quick,
        without_retention: args.without_retention,
        unshared: args.unshared,
    };
    let report = tidewrack_cluster::restore_asking(&store, &secret, process::random()?, asked, &networks, now).await?;
    terminal::report(&report)?;
    ensure!(args.yes, "nothing was changed; add --yes to restore");
    Ok(())
}

async fn refuse_if_running(node: &Addr) -> Result<()> {
    let mut greeting = [0; 8];
    let listen = async { TcpStream::connect(node.as_str()).await?.read_exact(&mut greeting).await };
    _ = timeout(GREETING_PATIENCE, listen).await;
    ensure!(
        !EARLIER_GREETINGS.contains(&&greeting),
        "node {node}, of an earlier release, is running, so nothing was changed. Run `tidewrack flush`, and stop every \
         node first. To restore beside it, make a copy with `tidewrack backup`"
    );
    Ok(())
}
