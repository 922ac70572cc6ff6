//! An upgrade without a stop. The next release is a real one, or a debug build plays one in whose format most records and messages differ.

use anyhow::{Context, ensure};
use serde_json::{Value, json};

use super::{Kind, Saboteur};
use crate::client::{Call, Failure};

const VARIABLE: &str = "TIDEWRACK_TEST_LATEST_FORMAT";

struct Release {
    program: String,
    /// The format that a debug build is to play.
    plays: Option<u64>,
}

impl Saboteur<'_> {
    /// It takes the nodes to the next release, back, and on again, and raises the format if that release has a later one.
    /// It ends with every node killed, so that they start from what they have stored. A second time, that is all it does.
    pub(super) async fn upgrade(&mut self, nodes: &[usize]) -> anyhow::Result<()> {
        if !std::mem::replace(&mut self.has_upgraded, true) {
            let format = self.status().await?["format"].as_u64().context("the status has no format")? + 1;
            let this = &Release { program: self.stage.cluster.program(0)?.clone(), plays: None };
            let next = &match self.next_release {
                Some(program) => Release { program: program.into(), plays: None },
                None => Release { program: this.program.clone(), plays: Some(format) },
            };
            let (most, rest) = nodes.split_at(nodes.len() / 2 + 1);
            self.replace(nodes, next).await?;
            self.stage.cluster.flush().await?;
            let has_later_format = next.plays.is_some() || self.latest_format().await? >= format;
            println!("the next release has {} format", if has_later_format { "a later" } else { "the same" });
            self.replace(nodes, this).await?;
            self.replace(most, next).await?;
            self.crash(rest, Kind::Kill).await?;
            if has_later_format && !rest.is_empty() {
                let early = self.raise(format).await;
                let cause = format!("unknown to {} of the nodes", rest.len());
                let is_refused =
                    matches!(&early, Err(Failure::Rejected { status: 409, message }) if message.contains(&cause));
                ensure!(is_refused, "beside a stopped node that lacks the format, the raise got {early:?}");
            }
            self.stage.recover().await?;
            self.replace(rest, next).await?;
            self.crash(rest, Kind::Kill).await?;
            if has_later_format {
                self.raise(format).await?;
            }
            self.rest(1_000, 2_000).await;
            self.stage.recover().await?;
            self.stage.cluster.flush().await?;
            self.rest(1_000, 2_000).await;
        }
        self.crash(nodes, Kind::Kill).await
    }

    /// Restarts nodes in turn, as a release.
    async fn replace(&mut self, nodes: &[usize], release: &Release) -> anyhow::Result<()> {
        for &node in nodes {
            self.stage.terminate(node).await?;
            self.stage.cluster.program(node)?.clone_from(&release.program);
            let environment = self.stage.cluster.environment(node);
            environment.remove(VARIABLE);
            environment.extend(release.plays.map(|format| (VARIABLE.into(), format.to_string())));
            self.stage.recover().await?;
        }
        Ok(())
    }

    async fn status(&self) -> Result<Value, Failure> {
        let cluster = &self.stage.cluster;
        cluster.client.json(&Call::get("/v1/admin/status", cluster.admin_token())).await
    }

    /// The latest that any node knows.
    async fn latest_format(&self) -> anyhow::Result<u64> {
        let status = self.status().await?;
        let nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.filter_map(|node| node["latest_format"].as_u64()).max().context("no node tells its latest format")
    }

    async fn raise(&self, format: u64) -> Result<Value, Failure> {
        let cluster = &self.stage.cluster;
        let call = Call::post("/v1/admin/upgrade", cluster.admin_token(), &json!({"format": format}));
        cluster.client.json(&call).await
    }
}
