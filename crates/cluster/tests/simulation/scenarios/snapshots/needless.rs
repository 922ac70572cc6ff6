//! A search is not refused for what it doesn't need, nor for good when another try would be answered.

use object_store::ObjectStoreExt;
use tidewrack_cluster::{CountBy, Result, Scope, SearchReply, SearchRequest};
use tidewrack_index::{Dimension, Filter, Order};
use tidewrack_spans::{
    note::Annotation,
    query::{Fields, Query},
};

use super::{streams::save_spans, *};

/// However long it takes.
async fn search(world: &World, via: &Machine, request: SearchRequest) -> Result<SearchReply> {
    let key = world.clients.key(TEAM);
    let search = async move |node: Node| {
        let caller = node.authenticate(&key, Scope::Read).await?;
        node.search(&caller, &node.admit_read(&caller, true).await?, request).await
    };
    via.ask(search).await.unwrap()
}

fn counting(query: &str) -> SearchRequest {
    SearchRequest { query: Query::parse(query).unwrap(), ..SearchRequest::counting(Filter::default()) }
}

#[test]
fn a_missing_segment_fails_only_the_pages_that_reach_it() {
    for nodes in [1, 3] {
        play(nodes, calm(), async |world| {
            let mut objects = Vec::new();
            for id in 1..=3 {
                save_spans(world, vec![span(id).span(&Default::default())]).await;
                world.flush().await;
                objects.push(world.bucket.data().await);
            }
            let second = objects[1].iter().filter(|it| !objects[0].contains(it)).map(|it| &it.location);
            world.bucket.objects().delete(second.min_by_key(|path| path.filename()).unwrap()).await.unwrap();
            world.restart_all().await;
            let (all, ends) = ("NOT marker", "id1 OR id3");
            let pages = [
                (all, Order::Newest, 1, Some(vec![3])),
                (all, Order::Oldest, 1, Some(vec![1])),
                (ends, Order::Newest, 5, Some(vec![3, 1])),
                (all, Order::Newest, 2, None),
                (all, Order::Oldest, 2, None),
                ("id2", Order::Newest, 1, None),
            ];
            for (query, order, limit, expected) in pages {
                let request = SearchRequest { order, limit, count: false, ..counting(query) };
                let found = match search(world, &world.any(), request).await {
                    Err(Error::Damaged(_)) => None,
                    reply => Some(Vec::from_iter(reply.unwrap().hits.iter().map(|(hit, _)| hit.key))),
                };
                let expected = expected.map(|ids| Vec::from_iter(ids.into_iter().map(|id| span(id).key)));
                assert_eq!(found, expected, "{query}, {order:?}, {limit}");
            }
        });
    }
}

#[test]
fn a_trace_with_more_annotations_than_fit_refuses_no_count_of_other_spans() {
    const SPANS: u64 = 12_000;
    play(1, calm(), async |world| {
        let spans = Vec::from_iter((1..=SPANS).map(span).chain([Version::new(2, SPANS + 1, 0)]));
        for spans in spans.chunks(2_001) {
            let note = |span: &Version| Annotation {
                trace: span.key.trace,
                span: Some(span.key.span),
                name: "n".into(),
                value: format!("{:.<4000}", span.key.span.to_string()).into(),
                comment: None,
                key_id: String::new(),
                time: 0,
            };
            let notes = spans.iter().map(note).collect();
            let annotate = async |node: Node, caller, work| node.annotate(&caller, &work, notes).await;
            world.request((TEAM, &world.any()), Class::Ingest, annotate).await.unwrap().unwrap();
            world.save(TEAM, spans).await;
        }
        let by = Dimension::Fields(Fields::parse("note.n").unwrap());
        let (own, other) = (spans[7].key, spans[SPANS as usize].key);
        let counts = [
            (other, "", Filter { trace: Some(other.trace), ..Filter::default() }),
            (own, "", Filter { span: Some(own.span), ..Filter::default() }),
            (own, "id8", Filter::default()),
        ];
        for (key, query, filter) in counts {
            let count_by = CountBy { values: [by.clone()].into(), ..CountBy::default() };
            let reply =
                search(world, &world.any(), SearchRequest { filter, count_by, ..counting(query) }).await.unwrap();
            let values = &reply.counts.values[&by].values;
            assert!(matches!(&values[..], [(value, 1)] if value.starts_with(&key.span.to_string())), "{values:?}");
        }
    });
}
