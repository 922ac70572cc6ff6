//! Teams that come, write, delete a trace, and are deleted at any stage of what that sets off. Others must not notice.

use std::sync::Arc;
use std::time::Duration;

use hyper::Method;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{Load, SETTLED_WITHIN, SILENCE, nap};
use crate::client::{Call, Export, Search, Team};
use crate::history::record::KeyLife;
use crate::history::spans::{self, Draft, Identity};
use crate::rng::Rng;

impl Load {
    fn visitor_prefix(&self) -> String {
        format!("{}-visitor", self.teams[0].name)
    }

    /// A team's deletion is judged as the revocation of its key. Some teams stay, for [`Self::wait_for_purges`].
    pub(super) async fn visit_forever(self: Arc<Self>, mut rng: Rng) {
        while self.is_running() {
            let name = format!("{}-{:x}", self.visitor_prefix(), rng.bits());
            let create = Call::post("/v1/admin/teams", &self.admin_token, &json!({ "name": name }));
            let made: Value = serde_json::from_slice(&self.insist(&create, &mut rng).await.1).unwrap_or_default();
            let Some(api_key) = made["api_key"].as_str() else {
                nap(&mut rng, 1_000).await;
                continue;
            };
            let team = Team { name, api_key: api_key.to_owned() };
            let draft = Draft { id: Identity { chapter: 0, trace: 0, span: 0 }, stage: 0, size: 100 };
            let erase = format!("/v1/traces/{:032x}", spans::trace_id(0, 0));
            let write = Call::export(&team, &Export::new(&spans::records(0, &[draft]), false));
            let mut uses = self.insist(&write, &mut rng).await.0;
            uses.extend(self.insist(&Call::new(Method::DELETE, erase, api_key), &mut rng).await.0);
            nap(&mut rng, 10_000).await;
            if rng.chance(0.2) {
                continue;
            }
            uses.extend(self.insist(&write, &mut rng).await.0);
            let delete = Call::new(Method::DELETE, format!("/v1/admin/teams/{}", team.name), &self.admin_token);
            let (revocations, _) = self.insist(&delete, &mut rng).await;
            for call in [write, Call::post("/v1/search", api_key, &Search::new("c0"))] {
                uses.push(self.attempt(rng.below(self.nodes()), &call, SILENCE).await.0);
            }
            self.history.lock().keys.push(KeyLife { uses, revocations });
        }
    }

    /// Notes a breakdown unless the deleted traces of all this run's teams leave the bucket.
    pub async fn wait_for_purges(&self) {
        let (began, visitors) = (Instant::now(), self.visitor_prefix());
        let is_ours = |name: &String| name.starts_with(&visitors) || self.teams.iter().any(|team| team.name == *name);
        loop {
            let waiting = self.client.status(&self.admin_token).await.map(|status| {
                let waiting = status.teams.into_iter().filter(|(name, it)| it.deletions_pending > 0 && is_ours(name));
                waiting.map(|(name, _)| name).collect::<Vec<_>>()
            });
            if waiting.as_ref().is_ok_and(Vec::is_empty) {
                return;
            }
            if began.elapsed() > SETTLED_WITHIN {
                return self.history.lock().breakdowns.push(format!("deletions were never finished: {waiting:?}"));
            }
            sleep(Duration::from_millis(500)).await;
        }
    }
}
