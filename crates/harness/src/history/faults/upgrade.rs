//! An upgrade without a stop. A debug build plays the next release, in whose format most records and messages differ.

use anyhow::ensure;
use serde_json::{Value, json};

use super::{Kind, Saboteur};
use crate::client::{Call, Failure};

const VARIABLE: &str = "TIDEWRACK_TEST_MADE_UP_FORMAT";
const NEXT: u8 = 6;

impl Saboteur<'_> {
    /// It ends with every node killed, so that they start from what they have stored. A second time, that is all it does.
    pub(super) async fn upgrade(&mut self, nodes: &[usize]) -> anyhow::Result<()> {
        if !self.stage.cluster.environment(0).contains_key(VARIABLE) {
            let (most, rest) = nodes.split_at(nodes.len() / 2 + 1);
            self.replace(nodes, true).await?;
            self.stage.cluster.flush().await?;
            self.replace(nodes, false).await?;
            self.replace(most, true).await?;
            self.crash(rest, Kind::Kill).await?;
            if !rest.is_empty() {
                let early = self.raise().await;
                let cause = format!("unknown to {} of the nodes", rest.len());
                let is_refused =
                    matches!(&early, Err(Failure::Rejected { status: 409, message }) if message.contains(&cause));
                ensure!(is_refused, "beside a stopped node that lacks the format, the raise got {early:?}");
            }
            self.stage.recover().await?;
            self.replace(rest, true).await?;
            self.crash(rest, Kind::Kill).await?;
            self.raise().await?;
            self.rest(1_000, 2_000).await;
            self.stage.recover().await?;
            self.stage.cluster.flush().await?;
            self.rest(1_000, 2_000).await;
        }
        self.crash(nodes, Kind::Kill).await
    }

    /// Restarts nodes in turn, as the next release or as this one.
    async fn replace(&mut self, nodes: &[usize], by_next: bool) -> anyhow::Result<()> {
        for &node in nodes {
            self.stage.terminate(node).await?;
            let environment = self.stage.cluster.environment(node);
            environment.remove(VARIABLE);
            environment.extend(by_next.then(|| (VARIABLE.into(), NEXT.to_string())));
            self.stage.recover().await?;
        }
        Ok(())
    }

    async fn raise(&self) -> Result<Value, Failure> {
        let cluster = &self.stage.cluster;
        let call = Call::post("/v1/admin/upgrade", cluster.admin_token(), &json!({"format": NEXT}));
        cluster.client.json(&call).await
    }
}
