//! Later pages judge `TRACE(...)` as the first did for ten minutes, whatever expires.

use tidewrack_cluster::SearchRequest;
use tidewrack_spans::query::Query;

use super::*;

const TRACES: u64 = 12;
/// Names of spans.
const POISON: u64 = 7;
const SEND: u64 = 8;

impl World {
    /// Only the keys of the hits are real.
    pub async fn page_of(&self, query: &str, cursor: Option<String>) -> Result<(Vec<Version>, Option<String>), Error> {
        let request = SearchRequest {
            query: Query::parse(query).unwrap(),
            filter: Default::default(),
            order: Order::Newest,
            limit: 2,
            count: false,
            snippets: false,
            count_by: Default::default(),
            fields: Vec::new(),
            by_trace: false,
            largest: None,
            cursor,
            at: None,
            after: None,
        };
        let attempt = async || {
            let request = request.clone();
            let search = async |node: Node, caller, work| node.search(&caller, &work, request).await;
            self.request((TEAM, &self.any()), Class::Search, search).await
        };
        let reply = self.until("a page is answered", attempt).await?;
        let hits = reply.hits.iter().map(|(hit, _)| Version { key: hit.key, ..span(1) });
        Ok((hits.collect(), reply.next_cursor))
    }

    async fn offer_named(&self, name: u64, spans: &[Version]) {
        self.offer(&Vec::from_iter(spans.iter().map(|span| Version { name, ..*span }))).await;
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Case {
    Steady,
    Outage,
    Set,
    Shortened,
    SetAndLifted,
}

#[test]
fn a_cursor_judges_traces_as_its_first_page_did_for_ten_minutes_and_then_the_expired_spans_go() {
    for case in [Case::Steady, Case::Outage, Case::Set, Case::Shortened, Case::SetAndLifted] {
        play(3, calm(), async |world| {
            let fresh = Vec::from_iter((1..=TRACES).rev().map(|trace| Version::new(trace, 2, trace)));
            let old = |trace| {
                let mut span = Version::new(trace, 1, trace);
                span.key.start -= (DAY * 30 - seconds(60)).as_nanos() as u64;
                span
            };
            let poison = Vec::from_iter((1..=TRACES / 2).map(old));
            match case {
                Case::Steady | Case::Outage => world.retain_days(&world.any(), Some(30)).await,
                Case::Shortened => world.retain_days(&world.any(), Some(90)).await,
                Case::Set | Case::SetAndLifted => {}
            }
            // One segment expires whole, one in part, and one span is sealed only once it has expired.
            world.offer_named(POISON, &poison[..2]).await;
            world.flush().await;
            world.offer_named(POISON, &poison[2..5]).await;
            world.offer_named(SEND, &fresh).await;
            world.flush().await;
            world.offer_named(POISON, &poison[5..]).await;

            if case == Case::Outage {
                world.bucket.hold(|verb, _| verb == crate::bucket::Verb::Put);
            }
            let (clean, poisoned) = fresh.split_at(fresh.len() / 2);
            let searches = [
                ("TRACE(@name:7)", poisoned),
                ("NOT TRACE(@name:7)", clean),
                ("TRACE(@name:7 THEN @name:8)", poisoned),
            ];
            let mut firsts = Vec::new();
            for (query, _) in searches {
                firsts.push(world.page_of(query, None).await.unwrap());
            }
            let is_changed = !matches!(case, Case::Steady | Case::Outage);
            if is_changed {
                world.retain_days(&world.any(), Some(1)).await;
            }
            if case == Case::SetAndLifted {
                world.retain_days(&world.any(), None).await;
            }
            wait(90_000).await;
            world.bucket.release();
            world.offer_named(0, &[Version::new(99, 1, 0)]).await;
            world.admin("merging starts", async |node| node.compact().await).await;
            wait(500_000).await;

            assert_eq!(world.page_of("@name:7", None).await.unwrap().0, [], "{case:?}");
            for ((query, wanted), (mut hits, mut cursor)) in searches.into_iter().zip(firsts.clone()) {
                while cursor.is_some() {
                    let page = world.page_of(query, cursor).await.unwrap_or_else(|error| panic!("{case:?}: {error}"));
                    hits.extend(page.0);
                    cursor = page.1;
                }
                hits.retain(|hit| hit.key.trace != Version::new(99, 1, 0).key.trace);
                assert!(
                    hits.iter().map(|hit| hit.key).eq(wanted.iter().map(|it| it.key)),
                    "{case:?}, {query}: {hits:?}"
                );
            }

            let held = world.team_statuses().await[0].stored_bytes;
            wait(150_000).await;
            assert_eq!(world.page_of(searches[0].0, firsts[0].1.clone()).await, Err(Error::CursorExpired), "{case:?}");
            assert_eq!(world.page_of("@name:7", None).await.unwrap().0, [], "{case:?}");
            if is_changed {
                assert!(world.team_statuses().await[0].stored_bytes < held, "{case:?}");
            }
        });
    }
}

#[test]
fn a_cursor_whose_hold_was_slow_outlasts_a_retention_that_is_set_afterwards() {
    play(3, calm(), async |world| {
        world.offer_named(POISON, &[aged(1, 40)]).await;
        world.offer_named(SEND, &[span(2), span(3), span(4)]).await;
        let sync = |millis: std::ops::Range<u64>| {
            world.machines().iter().for_each(|machine| world.sim.disk(&machine.addr).set_sync_ms(millis.clone()))
        };
        sync(1_200..1_201);
        let (_, cursor) = world.page_of("TRACE(@name:7)", None).await.unwrap();
        sync(1..2);
        wait(5_000).await;
        world.retain_days(&world.any(), Some(30)).await;
        let (hits, _) = world.page_of("TRACE(@name:7)", cursor).await.unwrap();
        assert_eq!(Vec::from_iter(hits.iter().map(|hit| hit.key)), [span(2).key]);
    });
}

#[test]
fn segments_that_a_hold_keeps_apart_are_merged_though_the_team_goes_on_searching() {
    play(1, calm(), async |world| {
        for id in 1..=3 {
            world.offer(&[aged(id, 40), span(10 + id)]).await;
            world.flush().await;
        }
        world.page_of("TRACE(@name:7)", None).await.unwrap();
        world.retain_days(&world.any(), Some(30)).await;
        world.retain_days(&world.any(), None).await;
        world.admin("merging starts", async |node| node.compact().await).await;
        let mut segments = Vec::new();
        for _ in 0..40 {
            wait(20_000).await;
            world.page_of("TRACE(@name:7)", None).await.unwrap();
            segments.push(world.team_statuses().await[0].segments);
        }
        assert_eq!((segments[30], segments[39], world.retained().await.len()), (3, 1, 3));
    });
}
