//! The commands that take nodes out of a cluster, for a while or for good.

use std::time::Duration;

use anyhow::Result;
use reqwest::StatusCode;
use tokio::time::{Instant, sleep};

use crate::api::{
    nodes::{Nodes, ReservedStop},
    types::Done,
};
use crate::cli::{
    client::{AsAdmin, request_id, status_of},
    terminal::{line, print},
};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Succeed if the cluster serves without a node or a zone, and reserve that stop until it has restarted
    MayStop {
        #[command(flatten)]
        nodes: Nodes,
        /// Keep asking for up to this long, such as 5min
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        wait: Option<Duration>,
        /// Take the reservation back instead
        #[arg(long, conflicts_with = "wait")]
        cancel: bool,
        #[command(flatten)]
        admin: AsAdmin,
    },
    /// Move the work of a node or a zone to the others, so that it can be switched off for good
    Drain {
        #[command(flatten)]
        nodes: Nodes,
        #[command(flatten)]
        admin: AsAdmin,
    },
}

fn named(Nodes { node, zone }: &Nodes) -> String {
    let kind = if zone.is_some() { "Zone " } else { "" };
    format!("{kind}{}", line(node.as_deref().or(zone.as_deref()).unwrap_or_default()))
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Drain { nodes, admin } => {
            admin.connect()?.patient().post::<Done>(&["admin", "drain"], &nodes).await?;
            print(&format!("{} is drained, and can be switched off.", named(&nodes)))
        }
        Command::MayStop { nodes, cancel: true, admin, .. } => {
            admin.connect()?.post::<Done>(&["admin", "may-stop", "cancel"], &nodes).await?;
            print(&format!("{} has no stop reserved.", named(&nodes)))
        }
        Command::MayStop { nodes, wait, admin, .. } => {
            let (client, id, began) = (admin.connect()?.patient(), request_id()?, Instant::now());
            while let Err(error) = client.post_once::<ReservedStop>(&["admin", "may-stop"], &nodes, &id).await {
                let may_pass = status_of(&error).is_none_or(|it| it == StatusCode::CONFLICT || it.is_server_error());
                if !may_pass || began.elapsed() >= wait.unwrap_or_default() {
                    return Err(error);
                }
                sleep(Duration::from_secs(1)).await;
            }
            print(&format!("{} may stop now.", named(&nodes)))
        }
    }
}
