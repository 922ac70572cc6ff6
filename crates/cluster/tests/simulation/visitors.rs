//! Teams that come and go beside those whose history is checked. Whatever state they leave in, nobody else may notice.

use std::time::Duration;

use tidewrack_cluster::{Error, Node, Result, Scope};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    spans::{Version, trace},
    world::{Machine, World},
};

/// It sorts after the names of the other teams, which are numbered in that order.
const NAME: &str = "visitor";

/// A team whose requests the history check does not follow.
pub struct Visitor {
    pub name: String,
    pub key: String,
}

impl Visitor {
    pub async fn arrive(world: &World) -> Self {
        // A creation that reports failure may have taken its name.
        let create = |node: Node| {
            let name = format!("{NAME} {}", world.clients.fresh_name());
            async move { Ok(Self { key: node.create_team(&name).await?.api_key, name }) }
        };
        world.admin("a team is created", create).await
    }

    pub async fn send(&self, via: &Machine, span: Version) -> Option<Result<()>> {
        let key = self.key.clone();
        via.ask(async move |node| {
            let (caller, spans) = (node.authenticate(&key, Scope::Full).await?, vec![span.span(&Default::default())]);
            node.ingest(&caller, &node.admit_write(&caller).await?, spans).await.map(drop)
        })
        .await
    }

    pub async fn delete_trace(&self, via: &Machine, number: u64) -> Option<Result<()>> {
        let key = self.key.clone();
        via.ask(async move |node| {
            let caller = node.authenticate(&key, Scope::Full).await?;
            node.delete_trace(&caller, &node.admit_write(&caller).await?, trace(number)).await
        })
        .await
    }
}

pub async fn delete_team(world: &World, name: &str) {
    let delete = |node: Node| {
        let name = name.to_owned();
        async move {
            match node.delete_team(&name).await {
                // A try that reported failure has succeeded.
                Err(Error::NotFound(_)) => Ok(()),
                outcome => outcome,
            }
        }
    };
    world.admin("a team is deleted", delete).await;
}

/// For a while, has teams write, delete a trace, and be deleted themselves at any stage of what that sets off.
pub async fn run(world: &World, length: Duration) {
    let until = Instant::now() + length;
    let visits = async || {
        let mut rng = world.sim.rng();
        loop {
            let visitor = Visitor::arrive(world).await;
            for id in 1..rng.range(2..5) {
                visitor.send(&world.any(), Version::new(1 + id % 2, id, id)).await;
                sleep(rng.millis(0..1_000)).await;
            }
            visitor.delete_trace(&world.any(), rng.range(1..4)).await;
            sleep(rng.millis(0..7_000) * u32::from(rng.chance(0.7))).await;
            delete_team(world, &visitor.name).await;
            let late = visitor.send(&world.any(), Version::new(1, 9, 9)).await;
            assert!(!matches!(late, Some(Ok(()))), "a deleted team has saved a span");
        }
    };
    timeout_at(until, async { tokio::join!(visits(), visits()) }).await.ok();
}

/// Deletes the teams that were still there when their time ran out.
pub async fn see_off(world: &World) {
    // A creation that was cut short is tried for 3 s more.
    sleep(Duration::from_secs(4)).await;
    for team in world.team_statuses().await.iter().filter(|team| team.name.starts_with(NAME)) {
        delete_team(world, &team.name).await;
    }
}
