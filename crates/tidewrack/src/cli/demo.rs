//! `tidewrack demo`: the first thing to run.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewrack_spans::otlp;

use super::{
    client::{Client, Target},
    import::Sender,
    samples, search,
    settings::{self, Tuning},
    terminal::{Style, line, print},
    up::{self, files::Cluster},
};
use crate::api::types::{GroupBy, Search, SearchResults};

const QUERY: &str = r#""connection reset by peer""#;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Folder for the cluster. An existing one is resumed
    #[arg(long, default_value = "tidewrack-data")]
    dir: PathBuf,
    /// The first node's port; the eleven after it are used too [default: 4318]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
}

pub async fn run(Args { dir, base_port }: Args) -> Result<()> {
    let tuning = Tuning { memory_limit: Some(settings::MIN_MEMORY), ..Tuning::default() };
    print("Starting three nodes and an object store...")?;
    up::run_with(up::Args { dir, base_port, tuning, ..up::Args::default() }, tour).await
}

async fn tour(dir: &Path, cluster: &Cluster) -> Result<()> {
    let client = Target::local(dir).as_team("default", true).await?;
    let present: SearchResults = client.post(&["search"], &Search::default()).await?;
    if present.hits.is_empty() {
        send_samples(&client).await?;
    }
    let (dir, url) = (line(&dir.to_string_lossy()), &cluster.nodes[0].url);
    let command = format!("$ tidewrack search --dir {dir} --by-trace --count -n 3 '{QUERY}'");
    print(&format!("\n{}\n", Style::Strong.paint(&command)))?;
    let search =
        Search { q: Some(QUERY.into()), count: Some(true), group_by: Some(GroupBy::Trace), ..Search::default() };
    search::show(&client, search, 3, false).await?;
    let key = client.token();
    print(&format!("\nWeb page:  {url}/\nAPI key:   {key}\n\nTo send your own spans:"))?;
    print(&format!("  export OTEL_EXPORTER_OTLP_ENDPOINT={url} OTEL_EXPORTER_OTLP_PROTOCOL=http/protobuf"))?;
    print(&format!("  export OTEL_EXPORTER_OTLP_HEADERS=Authorization=Bearer%20{key}"))?;
    print(&format!("or: tidewrack import --dir {dir} FILE\n\nCtrl-C stops the cluster."))
}

async fn send_samples(client: &Client) -> Result<()> {
    let now = u64::try_from(super::process::now().as_nanos())?;
    let request = otlp::parse(otlp::json_to_protobuf(&serde_json::to_vec(&samples::traces(now))?)?.into())?;
    let mut sender = Sender::new(client.clone(), 1);
    for span in request.spans {
        sender.push(span).await?;
    }
    sender.flush().await?;
    print(&format!("Saved {} spans of sample agent traces.", sender.saved()))
}
