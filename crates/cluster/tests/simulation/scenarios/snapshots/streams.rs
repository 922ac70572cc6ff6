//! Every reply in pieces is of one snapshot or fails, with either kind of key, whatever happens between two of its pieces.

use std::sync::Arc;

use tidewrack_cluster::{Caller, NoteReader, NoteRequest, Result, Scope, TraceReader};
use tidewrack_spans::{
    SpanId, SpanKey,
    note::Annotation,
    otlp::{Origin, Span},
    query::Traces,
};
use tokio::sync::mpsc;

use super::*;
use crate::spans::{EPOCH, trace};

const HOUR: u64 = 3_600_000_000_000;
/// The traces that are read. Another has only a sealed span, and no annotations.
const READ: [u64; 2] = [1, 2];
const OTHER: u64 = 3;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Route {
    Trace,
    Outline,
    Export,
    Unsealed,
    NotesOfTraces,
    Notes,
    UnsealedNotes,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Change {
    Replace,
    DeleteOther,
    DeleteUnread,
    Expire,
}

enum Reader {
    Spans(TraceReader),
    Hits(TraceReader),
    Notes(NoteReader),
}

/// A span with its end, or an annotation with its value.
type Item = (SpanKey, u64);

impl Route {
    async fn open(self, node: &Node, caller: &Caller) -> Result<Reader> {
        let (work, traces) = (&node.admit_read(caller, true).await?, Arc::from(READ.map(trace)));
        let notes = |traces, only_unsealed| {
            node.read_annotations(caller, work, NoteRequest { traces, only_unsealed, ..NoteRequest::default() })
        };
        Ok(match self {
            Self::Trace => Reader::Spans(node.read_trace(caller, work, trace(1), None).await?),
            Self::Outline => Reader::Hits(node.read_trace(caller, work, trace(1), None).await?),
            Self::Export => Reader::Spans(node.read_traces(caller, work, Traces::Among(traces), None).await?),
            Self::Unsealed => Reader::Spans(node.read_unsealed(caller, work).await?),
            Self::NotesOfTraces => Reader::Notes(notes(Some(traces), false).await?),
            Self::Notes => Reader::Notes(notes(None, false).await?),
            Self::UnsealedNotes => Reader::Notes(notes(None, true).await?),
        })
    }

    /// Saves a version of enough for three pieces, and returns what the route then has.
    async fn save(self, world: &World, version: u64) -> Vec<Item> {
        let aged = |trace, id, start| {
            let span = Version::new(trace, id, 0).starting(EPOCH - HOUR + start);
            Version { end: span.end + version, ..span }
        };
        let (spans, name) = match self {
            Self::Trace => (Vec::from_iter((1..=3).map(|id| aged(1, id, id))), 3 << 20),
            Self::Outline => (Vec::from_iter((1..=16_400).map(|id| aged(1, id, id / 100))), 1),
            Self::Export | Self::Unsealed => (vec![aged(1, 1, 1), aged(2, 2, 1), aged(1, 3, 2)], 3 << 20),
            _ => return save_notes(world, version).await,
        };
        let origin = Arc::default();
        save_spans(world, spans.iter().map(|span| span.span_with_long_name(&origin, name)).collect()).await;
        spans.iter().map(|span| (span.key, span.end)).collect()
    }
}

/// Without a marker.
pub async fn save_spans(world: &World, spans: Vec<Span>) {
    let save = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
    world.request((TEAM, &world.any()), Class::Ingest, save).await.unwrap().unwrap();
}

async fn save_notes(world: &World, version: u64) -> Vec<Item> {
    let note = |id: u64| Annotation {
        trace: trace(READ[id as usize % 2]),
        span: Some(SpanId(id.to_be_bytes())),
        name: format!("n{}", id % 3),
        value: version.into(),
        comment: None,
        key_id: String::new(),
        time: 0,
    };
    let notes = Vec::from_iter((1..=8_400).map(note));
    let mut items = Vec::from_iter(notes.iter().map(|note| (note.key(), version)));
    let save = async |node: Node, caller, work| node.annotate(&caller, &work, notes).await;
    world.request((TEAM, &world.any()), Class::Ingest, save).await.unwrap().unwrap();
    items.sort_unstable();
    items
}

impl Reader {
    async fn next(&mut self) -> Result<Option<Vec<Item>>> {
        Ok(match self {
            Self::Spans(reader) => reader.next().await?.map(|it| it.spans.iter().map(|it| (it.key, it.end)).collect()),
            Self::Hits(reader) if !reader.has_more() => None,
            Self::Hits(reader) => Some(reader.next_hits().await?.iter().map(|hit| (hit.key, hit.end)).collect()),
            Self::Notes(reader) => {
                let item = |note: &Annotation| (note.key(), note.value.as_u64().unwrap());
                reader.next().await?.map(|(page, _)| page.iter().map(item).collect())
            }
        })
    }
}

/// Whether the reply is what the route had at its start, if a change and a seal come after so many of its pieces.
fn is_whole(route: Route, change: Change, pieces: usize, is_across: bool) -> Result<bool> {
    play(1, calm(), async |world| {
        world.save(TEAM, &[Version::new(OTHER, 1, 1)]).await;
        world.flush().await;
        let (expected, machine) = (route.save(world, 0).await, world.any());
        let last = expected.last().unwrap().0.trace;
        let (key, name) = (world.clients.key(TEAM), world.team_statuses().await.remove(0).name);
        let ((pause, mut paused), (resume, mut resumed)) = (mpsc::channel(1), mpsc::channel(1));
        let read = async move |node: Node| {
            let caller = if is_across {
                let (_, key) = node.create_across_key("all", None, seconds(3_600), None).await?;
                node.enter(&node.authenticate(&key, Scope::Read).await?, &name).await?
            } else {
                node.authenticate(&key, Scope::Read).await?
            };
            let (mut reader, mut all) = (route.open(&node, &caller).await?, Vec::new());
            while let Some(piece) = reader.next().await? {
                all.push(piece);
                if all.len() == pieces {
                    pause.send(()).await.unwrap();
                    resumed.recv().await;
                }
            }
            Ok(all.concat() == expected)
        };
        let meanwhile = async {
            paused.recv().await.expect("the reply has too few pieces");
            match change {
                Change::Replace => drop(route.save(world, 1).await),
                Change::DeleteOther => assert!(world.delete(TEAM, &machine, trace(OTHER)).await),
                Change::DeleteUnread => assert!(world.delete(TEAM, &machine, last).await),
                Change::Expire => {
                    wait(2_000).await;
                    assert_eq!(world.set_retention(TEAM, &machine, Some(seconds(1))).await, Some(Ok(())));
                }
            }
            world.flush().await;
            wait(60_000).await;
            resume.send(()).await.unwrap();
        };
        let outcome = tokio::join!(machine.ask(read), meanwhile).0.unwrap();
        assert!(world.total("search_replans") > 0, "{route:?}, {change:?}: nothing has moved");
        outcome
    })
}

fn check(routes: &[Route]) {
    let changes = [Change::DeleteUnread, Change::DeleteOther, Change::Replace, Change::Expire];
    for (&route, change) in routes.iter().flat_map(|route| changes.map(|change| (route, change))) {
        for pieces in [1, 2] {
            let outcome = is_whole(route, change, pieces, (pieces + change as usize).is_multiple_of(2));
            let may_fail = matches!(change, Change::DeleteUnread | Change::Expire);
            let is_right = outcome == Ok(true) || (may_fail && matches!(outcome, Err(Error::Unavailable(_))));
            assert!(is_right, "{route:?}, {change:?} after {pieces}: {outcome:?}");
        }
    }
}

#[test]
fn a_trace_is_of_one_snapshot_and_fails_only_for_what_it_needs() {
    check(&[Route::Trace, Route::Outline]);
}

#[test]
fn several_traces_are_of_one_snapshot_and_fail_only_for_what_they_need() {
    check(&[Route::Export]);
}

#[test]
fn unsealed_spans_are_of_one_snapshot_and_fail_only_for_what_they_need() {
    check(&[Route::Unsealed]);
}

#[test]
fn a_list_of_annotations_is_of_one_snapshot_and_fails_only_for_what_it_needs() {
    check(&[Route::NotesOfTraces, Route::Notes, Route::UnsealedNotes]);
}

/// The barrier and the store are each slow, and each within its own limit. `World::request` checks the five seconds.
#[test]
fn a_list_of_annotations_that_has_waited_is_refused_in_time() {
    play(1, calm(), async |world| {
        save_notes(world, 0).await;
        world.flush().await;
        world.bucket.hold(|verb, path| verb == Verb::Get && path.starts_with("data"));
        world.restart_all().await;
        let list = async |node: Node, caller, work| {
            wait(3_000).await;
            node.read_annotations(&caller, &work, NoteRequest::default()).await?.next().await.map(drop)
        };
        assert_eq!(world.request((TEAM, &world.any()), Class::Search, list).await, None);
    });
}

#[test]
fn downloads_reserve_memory_for_their_resources_and_take_turns_for_it() {
    const BYTES: usize = 24 << 20;
    play(1, calm(), async |world| {
        // A schema URL.
        let resource = [vec![3 << 3 | 2], postcard::to_stdvec(&BYTES).unwrap(), vec![b'x'; BYTES]].concat();
        let origin = Arc::new(Origin::new(resource.into(), Default::default()).unwrap());
        save_spans(world, vec![span(1).span(&origin)]).await;
        let key = world.clients.key(TEAM);
        let read = async move |node: Node| {
            let caller = node.authenticate(&key, Scope::Read).await.unwrap();
            let download = async |_| {
                let work = node.admit_read(&caller, true).await?;
                let chunk = node.read_trace(&caller, &work, trace(1), None).await?.next().await?.unwrap();
                wait(300).await;
                Result::Ok(chunk.permit.bytes() > BYTES)
            };
            join_all([(); 3].map(download)).await
        };
        assert_eq!(world.any().ask(read).await.unwrap(), [Ok(true), Ok(true), Ok(true)]);
    });
}
