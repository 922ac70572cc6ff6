//! Annotations, and the snapshots that followers go on from, through losses, restores and erasure.

use object_store::ObjectStoreExt;
use tidewrack_cluster::{Error, SearchRequest};
use tidewrack_engine::Class;
use tidewrack_spans::{note::Annotation, query::Query};

use super::*;
use crate::spans::trace;

impl World {
    pub async fn annotate(&self, id: u64, value: u64) {
        self.annotate_via(|| self.any(), id, value).await;
    }

    pub async fn annotate_via(&self, via: impl Fn() -> Rc<Machine>, id: u64, value: u64) {
        let (span, comment, key_id, time) = Default::default();
        let note = Annotation { trace: trace(id), span, name: "n".into(), value: value.into(), comment, key_id, time };
        let attempt = async || {
            let notes = vec![note.clone()];
            let annotate = async |node: Node, caller, work| node.annotate(&caller, &work, notes).await;
            self.request((TEAM, &via()), Class::Ingest, annotate).await
        };
        self.until("an annotation is saved", attempt).await.unwrap();
    }

    /// How many spans match, apart from markers, and the snapshot.
    async fn matching(&self, query: &str, after: Option<&String>) -> Result<(usize, String), Error> {
        let attempt = async || {
            let query = Query::parse(query).unwrap();
            let request = SearchRequest { query, after: after.cloned(), ..Question::everything().request() };
            let search = async |node: Node, caller, work| node.search(&caller, &work, request).await;
            self.request((TEAM, &self.any()), Class::Search, search).await
        };
        let reply = self.until("a search is answered", attempt).await?;
        Ok((reply.hits.iter().filter(|(hit, _)| !Version::is_marker(&hit.key)).count(), reply.snapshot))
    }

    pub async fn noted(&self, value: u64) -> usize {
        self.matching(&format!("@note.n:={value}"), None).await.unwrap().0
    }
}

#[test]
fn a_loss_keeps_the_last_of_each_note_and_ends_old_snapshots() {
    play_with_ledger_nodes(async |world, machines| {
        world.annotate(1, 1).await;
        world.seal_each([1]).await;
        let (_, old) = world.matching("", None).await.unwrap();
        world.checkpoint_no_more().await;
        world.save(TEAM, &[Version::new(2, 2, 5)]).await;
        for (id, value) in [(1, 2), (2, 7), (1, 3)] {
            world.annotate(id, value).await;
        }
        world.lose_the_voters(&machines).await;
        world.bucket.release();
        world.flush().await;
        assert_eq!([world.noted(3).await, world.noted(7).await], [1, 1]);
        assert_eq!(world.matching("", Some(&old)).await, Err(Error::CursorExpired));
        let (all, new) = world.matching("", None).await.unwrap();
        world.save(TEAM, &[span(3)]).await;
        assert_eq!((all, world.matching("", Some(&new)).await.unwrap().0), (2, 1));
    });
}

#[test]
fn a_note_whose_segment_is_missing_at_a_loss_is_listed_and_can_be_imported() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        let before = world.bucket.data().await;
        world.annotate(1, 1).await;
        world.flush().await;
        let new = world.bucket.data().await.into_iter().filter(|it| !before.contains(it)).map(|it| it.location);
        let segment = new.min_by_key(|path| path.filename().map(String::from)).unwrap();
        world.checkpoint_no_more().await;
        world.annotate(1, 2).await;
        world.cut_the_power();
        let whole = world.bucket.copy();
        world.bucket.objects().delete(&segment).await.unwrap();
        machines[3..].iter().for_each(|holder| world.boot(holder));
        wait(2_000).await;
        world.lose_the_voters(&machines).await;
        world.bucket.release();
        wait(30_000).await;
        assert_eq!((world.team_statuses().await[TEAM].lost_and_found, world.spans().await), (1, vec![span(1)]));
        damage::copy(&whole, &world.bucket, &segment).await;
        let name = world.team_name().await;
        let page = machines[3].ask(async move |node| node.list_found(&name, &Selection::default()).await).await;
        let key = page.unwrap().unwrap().spans[0].key;
        assert_eq!(world.import(named(Version { key, ..span(1) })).await.cleared, 1);
        assert_eq!((world.noted(2).await, world.spans().await), (1, vec![span(1)]));
    });
}

#[test]
fn an_old_snapshot_is_followed_through_merges_and_notes_are_restored_and_then_erased() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        let (_, old) = world.matching("", None).await.unwrap();
        for id in 2..=6 {
            world.annotate(1, id).await;
            world.seal_each([id]).await;
        }
        world.admin("merging starts", async |node| node.compact().await).await;
        wait(1_500_000).await;
        world.until_segments(2).await;
        assert_eq!(world.matching("@note.n:=6", Some(&old)).await.unwrap().0, 5);

        let world = world.restore("again", world.bucket.copy(), false).await;
        assert_eq!((world.noted(6).await, world.matching("", Some(&old)).await), (6, Err(Error::CursorExpired)));
        assert!(world.delete(TEAM, &world.any(), trace(1)).await);
        // The markers are left.
        world.until_segments(1).await;
        world.annotate(2, 1).await;
        world.flush().await;
        assert_eq!(world.set_retention(TEAM, &world.any(), Some(seconds(1))).await, Some(Ok(())));
        world.until_segments(0).await;
    });
}
