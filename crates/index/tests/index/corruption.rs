//! Damaged records and segments give errors or wrong answers, since checksums are kept elsewhere. They never panic,
//! hang or take memory without bound.

use bytes::Bytes;
use fastrand::Rng;
use tidewrack_index::{Error, Filter, Fingerprint, Keep, Order, Search, Segment, Source, Tail, Visible, merge, seal};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::Query;

use crate::corpus::{Author, draft, prose, sealed, spans, tail_of, text};
use crate::exact::seeds;
use crate::grams::with_grams;
use crate::oracle::{everything, phrase};
use crate::shelf::Shelf;

fn damage(bytes: &[u8], within: std::ops::Range<usize>, rng: &mut Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.usize(1..4) {
        let at = rng.usize(within.clone());
        let run = at..bytes.len().min(at + rng.usize(1..10));
        match rng.u8(..5) {
            0 => bytes[at] ^= 1 << rng.u8(..8),
            1 => bytes[at] = bytes[at].wrapping_add([1, 255][rng.usize(..2)]),
            2 => bytes[at] = rng.u8(..),
            3 => bytes[run].fill([0, 0x7f, 0xff][rng.usize(..3)]),
            _ => rng.fill(&mut bytes[run]),
        }
    }
    bytes
}

/// Uses a source in every way. Returns how many of them failed.
fn exercise(shelf: &Shelf, source: Source, batch: &[Span]) -> usize {
    let queries = [
        "",
        "w0",
        "\"w0 w1\"",
        "\"w1 w0 w0 w1 w0 w1\"",
        "@note:w1 OR NOT alpha",
        "w1 beta",
        "@service.name:=alpha OR @tags:>0",
    ];
    let queries = queries.map(|query| Query::parse(query).unwrap());
    let more = [phrase(["tick", "tock"].repeat(20)), Query::HasField("note".into())];
    let old = Visible { snapshot: 1, deleted: [batch[1].key.trace].into(), ..Visible::default() };
    let mut failures = usize::from(shelf.run(source.fields(shelf, &old, 0, "", usize::MAX)).is_err());
    for (at, query) in queries.into_iter().chain(more).enumerate() {
        let filter = Filter { trace: (at == 2).then_some(batch[0].key.trace), start: at as u64, ..Filter::default() };
        let order = if at % 3 == 0 { Order::Oldest } else { Order::Newest };
        let search = Search {
            filter,
            order,
            count: at % 2 == 1,
            facets: (at == 1).then(|| crate::oracle::breakdown(7)),
            ..Search::new(query, 5)
        };
        let used = shelf.run(async {
            let hits = source.search(shelf, &search, &everything()).await?.hits;
            let places: Vec<_> = hits.into_iter().map(|hit| hit.place).collect();
            let snippets = source.snippets(shelf, &search.query, &places).await;
            source.spans(shelf, &places).await.and(snippets)
        });
        failures += usize::from(used.is_err());
    }
    failures
}

fn batch(seed: u64) -> Vec<Span> {
    let periodic =
        |start| draft(start, start, vec![text("note", "tick tock w0 ".repeat(100) + &"tick tock ".repeat(300))]);
    [
        spans(vec![periodic(1000), periodic(1001), draft(7, 1002, vec![text("long", prose(seed, 17_000))])]),
        Author::new(seed).batch(0..500, if seed.is_multiple_of(8) { 300 } else { 12 }),
    ]
    .concat()
}

#[test]
fn damaged_segments_never_panic() {
    let (mut failures, mut rng) = (0, Rng::with_seed(1));
    for seed in seeds(0, 16) {
        let shelf = Shelf::default();
        let batch = batch(seed);
        let inputs: [Segment; 2] = [1, 2].map(|saved| sealed(&shelf, batch.clone(), saved));
        let (segment, whole) = (&inputs[0], shelf.bytes(inputs[0].object));
        shelf.limit_memory(256 << 20);
        // Tables are in this order in the object, and each gets the same share of the damage whatever its size.
        let sizes = shelf.run(segment.table_sizes(&shelf)).unwrap();
        let end_of = |table: usize| sizes[..table].iter().map(|(_, len)| *len as usize).sum::<usize>();
        for round in 0..if seed % 8 == 0 { 22 } else { 110 } {
            let table = round % sizes.len();
            let place = end_of(table)..end_of(table + 1);
            shelf.put(segment.object.id, damage(&whole, place, &mut rng).into());
            shelf.cache_only(None);
            failures += exercise(&shelf, Source::Segment(segment), &batch);
            failures += usize::from(shelf.run(segment.standing(&shelf, &[batch[0].key])).is_err());
            failures += usize::from(shelf.run(segment.suspects(&shelf, &[Fingerprint::of(&batch[0].key)])).is_err());
            let keep = Keep { retain_from: rng.u64(..2) * 250, ..Keep::default() };
            match shelf.run(merge(&shelf, &inputs, &keep, &mut shelf.output())) {
                Ok(written) => written
                    .segments
                    .iter()
                    .for_each(|(merged, _)| _ = exercise(&shelf, Source::Segment(merged), &batch)),
                Err(_) => failures += 1,
            }
        }
    }
    assert!(failures > 1000, "only {failures} uses noticed the damage");
}

#[test]
fn damaged_pairs_never_panic() {
    let (shelf, batch, mut rng) = (Shelf::default(), batch(1), Rng::with_seed(3));
    let segment = with_grams(&shelf, &[sealed(&shelf, batch.clone(), 1)], 1 << 20);
    let (whole, sizes) = (shelf.bytes(segment.object), shelf.run(segment.table_sizes(&shelf)).unwrap());
    let (terms, footer) = (sizes[0].1 as usize, whole.len() - sizes[sizes.len() - 1].1 as usize);
    // The lists are the first terms, and their words take the last 4 KB of the footer.
    let places = [terms..terms + 1000, footer..whole.len(), whole.len() - 4100..whole.len() - 4000];
    let keep = Keep { gram_bytes: Some(1000), ..Keep::default() };
    let mut failures = 0;
    for place in places.into_iter().cycle().take(300) {
        shelf.put(segment.object.id, damage(&whole, place, &mut rng).into());
        shelf.cache_only(None);
        failures += exercise(&shelf, Source::Segment(&segment), &batch);
        failures +=
            usize::from(shelf.run(merge(&shelf, std::slice::from_ref(&segment), &keep, &mut shelf.output())).is_err());
    }
    assert!(failures > 100, "only {failures} uses noticed the damage");
}

#[test]
fn damaged_slots_never_panic() {
    let (shelf, batch, mut rng) = (Shelf::default(), batch(8), Rng::with_seed(4));
    let segment = with_grams(&shelf, &[sealed(&shelf, batch.clone(), 1)], 1 << 20);
    let (whole, mut places, mut at) = (shelf.bytes(segment.object), Vec::new(), 0);
    for (table, len) in shelf.run(segment.table_sizes(&shelf)).unwrap() {
        let place = at..at + len as usize;
        at = place.end;
        places.extend(["sets", "rowmap", "slots", "slotrows", "labels"].contains(&&*table).then_some(place));
    }
    // The part ends the footer, before the ranked words.
    places.push(whole.len() - 4400..whole.len() - 4100);
    let (keep, mut failures) = (Keep { retain_from: 100, ..Keep::default() }, 0);
    for place in places.into_iter().cycle().take(180) {
        shelf.put(segment.object.id, damage(&whole, place, &mut rng).into());
        shelf.cache_only(None);
        failures += exercise(&shelf, Source::Segment(&segment), &batch);
        failures +=
            usize::from(shelf.run(merge(&shelf, std::slice::from_ref(&segment), &keep, &mut shelf.output())).is_err());
    }
    assert!(failures > 30, "only {failures} uses noticed the damage");
}

/// Takes a record apart, damages its entries or its text, and compresses it again, so that zstd doesn't notice first.
fn damage_inside(record: &[u8], rng: &mut Rng) -> Vec<u8> {
    let (mut out, mut rest) = (record[..2].to_vec(), &record[2..]);
    let victim = rng.usize(..5) / 4;
    for part in 0..2 {
        let raw_len = prost::encoding::decode_varint(&mut rest).unwrap();
        let frame_len = prost::encoding::decode_varint(&mut rest).unwrap();
        let mut raw = zstd::bulk::decompress(rest.split_off(..frame_len as usize).unwrap(), raw_len as usize).unwrap();
        if part == victim {
            raw = damage(&raw, 0..raw.len(), rng);
        }
        let frame = zstd::bulk::compress(&raw, 1).unwrap();
        [raw.len(), frame.len()].into_iter().for_each(|len| prost::encoding::encode_varint(len as u64, &mut out));
        out.extend(frame);
    }
    out.extend(rest);
    out
}

#[test]
fn damaged_records_never_panic_and_leave_the_tail_usable() {
    let (mut refused, mut rng) = (0, Rng::with_seed(2));
    for seed in seeds(0, 12).map(|seed| 2 * seed + 1) {
        let shelf = Shelf::default();
        let batches = [batch(seed), batch(seed + 1000)];
        let (_, records): (_, Vec<Bytes>) = tail_of(&shelf, &batches);
        for round in 0..100 {
            let mut tail = Tail::new();
            shelf.run(tail.replay(&records[0])).unwrap();
            let damaged = match round % 5 {
                0 => damage(&records[1], 0..records[1].len(), &mut rng),
                1 => records[1][..rng.usize(..records[1].len())].to_vec(),
                _ => damage_inside(&records[1], &mut rng),
            };
            let is_refused = shelf.run(tail.replay(&damaged)).is_err();
            if is_refused {
                refused += 1;
                shelf.run(tail.replay(&records[1])).unwrap();
            }
            shelf.run(tail.index());
            let failures = exercise(&shelf, Source::Tail { tail: &tail, saved: &[1, 2] }, &batches[0]);
            assert!(!is_refused || failures == 0);
            let written = shelf.run(seal(&tail, &[1, 2], &Keep::default(), &mut shelf.output())).unwrap();
            exercise(&shelf, Source::Segment(&written.segments[0].0), &batches[0]);
        }
    }
    assert!(refused > 400, "only {refused} records were refused");
}

#[test]
fn records_out_of_order_are_refused() {
    let shelf = Shelf::default();
    let (_, records) = tail_of(&shelf, &[batch(1), batch(2)]);
    assert!(matches!(shelf.run(Tail::new().replay(&records[1])), Err(Error::Corrupt(_))));
}
