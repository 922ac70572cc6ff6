//! Directories against plain lists of each segment's tokens.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use futures::executor::block_on;
use parking_lot::Mutex;
use proptest::{collection::vec, prelude::*, sample::select};
use tidewrack_spans::{
    TraceId,
    query::{Phrase, Query, Traces},
    text::Token,
};

use super::{
    COMMON_WORDS, Detail, Directory, Keys, Lookup, Part, ROW_BITS,
    frame::{self, Encoder, FRAME},
    guide::GuideWriter,
    key::Key,
    key_set::KeySet,
    merge::Lengths,
    plan::Plan,
    section::{Reader, Section},
    spline::Fitter,
};
use crate::{Error, Io, Object, Output, Result, Reuse, with_shrunk_thresholds};

mod stragglers;

const DETAILS: [Detail; 4] = [Detail::Triples, Detail::Full, Detail::Words, Detail::LongRuns];

/// Finished objects, numbered from 0.
#[derive(Default)]
struct Shelf {
    objects: Vec<Bytes>,
    /// Whether all of them count as cached.
    is_cached: bool,
    /// Otherwise, only what was read to be kept does.
    kept: Mutex<Vec<(u128, Range<u64>)>>,
    /// How many of each four ranges are in memory.
    in_memory: u64,
    /// A byte of an object whose checksum fails.
    damaged: Option<(u128, u64)>,
    reads: AtomicUsize,
    bytes_read: AtomicUsize,
}

impl Io for Shelf {
    async fn read(&self, object: Object, ranges: &[Range<u64>], reuse: Reuse) -> Result<Vec<Bytes>> {
        if self.damaged.is_some_and(|(id, at)| id == object.id && ranges.iter().any(|range| range.contains(&at))) {
            return Err(Error::Corrupt("a checksum".into()));
        }
        let kept = ranges.iter().filter(|_| reuse == Reuse::Always).map(|range| (object.id, range.clone()));
        self.kept.lock().extend(kept);
        self.reads.fetch_add(ranges.len(), Relaxed);
        let read = |range: &Range<u64>| {
            self.bytes_read.fetch_add((range.end - range.start) as usize, Relaxed);
            self.objects[object.id as usize].slice(range.start as usize..range.end as usize)
        };
        Ok(ranges.iter().map(read).collect())
    }

    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        let holds =
            |(id, kept): &(u128, Range<u64>)| *id == object.id && kept.start <= range.start && range.end <= kept.end;
        !self.is_cached && !self.kept.lock().iter().any(holds)
    }

    fn in_memory(&self, object: Object, range: &Range<u64>, _: Reuse) -> Option<Bytes> {
        (random(range.start, 0) % 4 < self.in_memory).then(|| {
            self.reads.fetch_add(1, Relaxed);
            self.objects[object.id as usize].slice(range.start as usize..range.end as usize)
        })
    }

    fn claim(&self, _: usize) -> Result<()> {
        Ok(())
    }

    fn release(&self, _: usize) {}
}

/// The shelf's next objects: the number of the first, the open one and those before it.
struct Draft(u128, Vec<u8>, Vec<Bytes>);

impl Output for Draft {
    async fn write(&mut self, bytes: Bytes) -> Result<()> {
        self.1.extend(bytes);
        Ok(())
    }

    async fn finish(&mut self) -> Result<Object> {
        let object = Object { id: self.0 + self.2.len() as u128, len: self.1.len() as u64 };
        self.2.push(std::mem::take(&mut self.1).into());
        Ok(object)
    }
}

impl Shelf {
    fn add<T>(&mut self, write: impl AsyncFnOnce(&Shelf, &mut Draft) -> T) -> T {
        let mut draft = Draft(self.objects.len() as u128, Vec::new(), Vec::new());
        let written = block_on(write(self, &mut draft));
        self.objects.extend(draft.2.into_iter().chain([draft.1.into()]));
        written
    }

    fn filter(&mut self, segment: &Content) -> Directory {
        let tokens = segment.values.iter().map(|value| value.len() as u64).sum();
        let mut keys = Keys::within(tokens, Keys::least_memory(tokens));
        keys.limit(segment.detail);
        let common = ["a", "b", "c", "d"].into_iter().take(usize::from(segment.number) + 2).map(String::from);
        keys.set_common(common.chain((0..16).map(word)).collect::<Vec<_>>().iter().map(String::as_bytes));
        for value in &segment.values {
            let digests: Vec<_> = value.iter().map(|token| Keys::digest(Token::new(token.as_bytes()))).collect();
            value.iter().for_each(|token| keys.add_term(token.as_bytes()));
            for start in (0..digests.len()).step_by(17) {
                keys.add_run(&digests[start.saturating_sub(Keys::CONTEXT)..digests.len().min(start + 17)]);
            }
        }
        keys.add_trace(trace(segment.number));
        keys.add_field(&field(segment.number));
        self.add(async |_, out| keys.write(out).await).unwrap()
    }

    fn merge(&mut self, inputs: &[(Directory, Vec<bool>)]) -> Result<Directory> {
        self.add(async |io, out| Directory::merge(io, inputs, out).await)
    }

    /// Merges them as if they were long.
    fn merge_long(&mut self, inputs: &[Directory]) -> Directory {
        let inputs: Vec<_> = inputs.iter().map(|input| (input.clone(), vec![true; input.columns()])).collect();
        let lengths = Lengths { part: 300 << 10, guided: 0, outlives_damage: |_| true };
        self.add(async |io, out| Directory::merge_with(io, &inputs, lengths, out).await).unwrap()
    }

    /// Merges them in parts, of which the later ones are written first.
    fn merge_in_parts(&mut self, inputs: &[(Directory, Vec<bool>)], bytes: u64) -> Directory {
        let mut parts = Part::plan(inputs, bytes).unwrap();
        for part in parts.iter_mut().rev() {
            *part = self.add(async |io, out| part.write(io, inputs, out).await).unwrap();
        }
        self.add(async |io, out| Part::join(io, inputs, &parts, out).await).unwrap()
    }

    /// The positions of a section in a range, as they are found with its guide.
    fn positions(&self, directory: &Directory, section: usize, range: Range<u64>) -> Vec<u64> {
        let (section, mut found) = (&directory.sections[section], Vec::new());
        let read = |bytes| block_on(directory.read(self, &[bytes], Reuse::Never)).unwrap().remove(0);
        let cells = section.guide.as_ref().map(|guide| read(guide.locate(&range))).unwrap_or_default();
        let mut reader = Reader::new(read(section.locate(range.clone(), &cells)), range.start).unwrap();
        reader.take_below(range.end, |positions| found.extend(positions)).unwrap();
        found
    }

    fn directory(&mut self, segments: &[Content]) -> Directory {
        let filters: Vec<_> = segments.iter().map(|segment| (self.filter(segment), vec![true])).collect();
        self.merge(&filters).unwrap()
    }

    fn candidates(&self, directory: &Directory, query: &Query) -> Vec<bool> {
        let Some(lookup) = Lookup::new(query, None) else { return vec![true; directory.columns()] };
        block_on(directory.candidates(self, &lookup)).unwrap()
    }

    fn holders(&self, directory: &Directory, key: Key) -> Vec<bool> {
        block_on(directory.candidates(self, &Lookup::of(Plan::Has(key)))).unwrap()
    }

    /// What every key of the query leaves.
    fn survivors(&self, directory: &Directory, query: &Query) -> Vec<bool> {
        let Some(lookup) = Lookup::new(query, None) else { return vec![true; directory.columns()] };
        let passes = directory.candidates_in(&self.objects[directory.object.id as usize], &lookup).unwrap();
        block_on(directory.look_again(self, &lookup, &passes, 1e4)).unwrap()
    }
}

/// A segment of one span, whose trace and only field follow from its number.
#[derive(Debug, Clone)]
struct Content {
    number: u8,
    detail: Detail,
    values: Vec<Vec<String>>,
}

impl Content {
    fn matches(&self, query: &Query) -> bool {
        match query {
            Query::Phrase(Phrase { tokens, .. }) => {
                self.values.iter().any(|value| value.windows(tokens.len()).any(|window| window == tokens))
            }
            Query::Equals(equality) => self.matches(&equality.implied()),
            Query::Compares(_) | Query::Inspects(_) | Query::Trace(_) | Query::InTraces(_) => {
                unreachable!("none is drawn here")
            }
            Query::HasField(name) => *name == field(self.number),
            Query::Not(inner) => !self.matches(inner),
            Query::And(parts) => parts.iter().all(|part| self.matches(part)),
            Query::Or(parts) => parts.iter().any(|part| self.matches(part)),
        }
    }
}

fn trace(number: u8) -> TraceId {
    TraceId([number; 16])
}

fn field(number: u8) -> String {
    format!("field.{number}")
}

fn phrase(tokens: &[String]) -> Query {
    Query::Phrase(Phrase::new(None, tokens.to_vec()))
}

fn random(seed: u64, index: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), seed)
}

fn word(rank: u64) -> String {
    (0..4).map(|place| char::from(b'a' + (rank >> (4 * place) & 15) as u8)).collect()
}

/// Text in which a few words are in every segment and most are in few.
fn prose(number: u8, tokens: u64) -> Content {
    let token = |index| word((random(number.into(), index) % 65_536) >> (random(!0, index) % 16));
    Content { number, detail: Detail::Full, values: vec![(0..tokens).map(token).collect()] }
}

fn token() -> impl Strategy<Value = String> {
    prop_oneof![4 => "[a-d]", 1 => "id0[0-2]"]
}

fn query() -> impl Strategy<Value = Query> {
    let leaf = prop_oneof![
        5 => vec(token(), 1..9).prop_map(|tokens| phrase(&tokens)),
        1 => (0..4u8).prop_map(|number| Query::HasField(field(number))),
    ];
    leaf.prop_recursive(4, 24, 5, |inner| {
        prop_oneof![
            inner.clone().prop_map(|query| Query::Not(Box::new(query))),
            vec(inner.clone(), 0..5).prop_map(Query::And),
            vec(inner, 0..5).prop_map(Query::Or),
        ]
    })
}

fn rising() -> impl Strategy<Value = Vec<u64>> {
    vec((0..44u32, any::<u64>(), 1..200u64), 0..40).prop_map(|stretches| {
        let gaps = stretches
            .into_iter()
            .flat_map(|(bits, seed, len)| (0..len).map(move |index| random(seed, index) % (1 << bits) + 1));
        let add = |position: &mut u64, gap| Some(std::mem::replace(position, *position + gap));
        gaps.scan(0, add).collect()
    })
}

proptest! {
    #[test]
    fn frames_give_back_their_positions(positions in rising(), batch in 1..300usize) {
        let (mut encoder, mut queue, mut frames) = (Encoder::new(), Vec::new(), Vec::new());
        for batch in positions.chunks(batch) {
            queue.extend(batch);
            let taken = encoder.encode(&queue, false, &mut frames);
            queue.drain(..taken);
        }
        prop_assert_eq!(encoder.encode(&queue, true, &mut frames), queue.len());
        let mut decoded = Vec::new();
        frames.chunks(FRAME).for_each(|frame| frame::decode(frame, &mut decoded).unwrap());
        prop_assert_eq!(decoded, positions);
    }

    #[test]
    fn skipping_chunks_loses_no_wanted_position_and_adds_none(positions in rising(), width in 1..4u64) {
        let mut frames = Vec::new();
        Encoder::new().encode(&positions, true, &mut frames);
        for frame in frames.chunks(FRAME) {
            let mut all = Vec::new();
            frame::decode(frame, &mut all).unwrap();
            for start in all.iter().flat_map(|&position| [position.saturating_sub(width - 1), position]).step_by(5) {
                let (wanted, mut near) = (start..start + width, Vec::new());
                frame::decode_near(frame, &wanted, &mut near).unwrap();
                prop_assert!(near.len() < 100 && near.iter().all(|it| positions.binary_search(it).is_ok()));
                let count = |list: &[u64]| list.partition_point(|&it| it < wanted.end) - list.partition_point(|&it| it < start);
                prop_assert_eq!(count(&near), count(&all));
            }
        }
    }

    #[test]
    fn the_spline_reaches_both_ends_of_every_frame(firsts in rising(), reach in 0..4u32) {
        let mut fitter = Fitter::new(reach);
        firsts.iter().for_each(|&first| fitter.push(first));
        let spline = fitter.finish();
        for (frame, &first) in firsts.iter().enumerate() {
            for position in [first, firsts.get(frame + 1).map_or(first + 1000, |next| next - 1)] {
                let frames = spline.frames(position..position + 1);
                prop_assert!(frames.contains(&(frame as u64)));
                prop_assert!(frames.end - frames.start <= 2 * u64::from(reach) + 2);
            }
        }
    }

    #[test]
    fn the_guide_reaches_both_ends_of_every_frame(firsts in rising(), expected in 0..20_000u64) {
        let end = firsts.last().map_or(1, |last| last + 1000);
        let mut writer = GuideWriter::new(end, expected);
        firsts.iter().for_each(|&first| writer.push(first));
        let (guide, cells) = writer.finish(0);
        for (frame, &first) in firsts.iter().enumerate() {
            for position in [first, firsts.get(frame + 1).unwrap_or(&end) - 1] {
                let (positions, place) = (position..position + 1, guide.locate(&(position..position + 1)));
                prop_assert_eq!(place.end - place.start, 12);
                let frames = guide.frames(&positions, &cells[place.start as usize..place.end as usize]);
                prop_assert!(frames.contains(&(frame as u64)));
            }
        }
    }

    #[test]
    fn no_match_is_pruned_through_merges_and_dropped_columns(
        groups in vec(vec(((vec(vec(token(), 0..40), 0..3), select(&DETAILS)), any::<bool>()), 1..4), 1..4),
        queries in vec(query(), 8),
    ) {
        let mut shelf = Shelf::default();
        let (mut inputs, mut kept) = (Vec::new(), Vec::new());
        for group in groups {
            let (values, keep): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            let content = |(number, (values, detail))| Content { number, detail, values };
            let segments: Vec<_> = (0..).zip(values).map(content).collect();
            inputs.push((shelf.directory(&segments), keep.clone()));
            kept.extend(segments.into_iter().zip(keep).filter(|(_, keep)| *keep).map(|(segment, _)| segment));
        }
        let directory = shelf.merge(&inputs).unwrap();
        prop_assert_eq!(directory.columns(), kept.len());
        let held = kept.iter().flat_map(|segment| &segment.values).flat_map(|value| (4..9).flat_map(|len| value.windows(len).step_by(3)));
        for query in &held.map(phrase).take(100).chain(queries).collect::<Vec<_>>() {
            let candidates = shelf.candidates(&directory, query);
            for found in [candidates, shelf.survivors(&directory, query)] {
                prop_assert!(kept.iter().zip(found).all(|(segment, found)| found || !segment.matches(query)));
            }
        }
        let holders = block_on(directory.with_traces(&shelf, &[trace(1), trace(9)])).unwrap();
        prop_assert_eq!(holders, kept.iter().map(|segment| segment.number == 1).collect::<Vec<_>>());
    }
}

#[test]
fn a_merge_keeps_every_answer_of_segments_of_mixed_sizes() {
    let mut shelf = Shelf::default();
    let content = |(number, len)| Content { detail: DETAILS[usize::from(number) % 3], ..prose(number, len) };
    let segments: Vec<_> = (0..).zip([0, 400_000, 30, 50_000, 3_000]).map(content).collect();
    let filters: Vec<_> = segments.iter().map(|segment| shelf.filter(segment)).collect();
    let whole = shelf.directory(&segments);
    let part = shelf.merge(&[(whole.clone(), vec![true, true, false, false, true])]).unwrap();
    for (column, segment) in segments.iter().enumerate() {
        for (index, tokens) in segment.values[0].chunks(5).take(300).enumerate() {
            let query = phrase(&tokens[..1 + index % 5]);
            assert!(shelf.survivors(&whole, &query)[column]);
            for (key, _) in Lookup::new(&query, None).unwrap().keys {
                let alone: Vec<_> = filters.iter().map(|filter| shelf.holders(filter, key)[0]).collect();
                assert_eq!(shelf.holders(&whole, key), alone);
                assert_eq!(shelf.holders(&part, key), [alone[0], alone[1], alone[4]]);
            }
        }
    }
}

#[test]
fn a_merge_of_more_than_one_window_loses_nothing() {
    let mut shelf = Shelf::default();
    let segment = prose(0, 400_000);
    let filter = shelf.filter(&segment);
    let directory = shelf.merge(&vec![(filter, vec![true]); 24]).unwrap();
    assert!(shelf.reads.load(Relaxed) > 24 * directory.sections.len(), "some section took several reads of each input");
    for tokens in segment.values[0].chunks(3).step_by(50) {
        assert_eq!(shelf.candidates(&directory, &phrase(tokens)), [true; 24]);
    }
}

#[test]
fn a_long_directory_is_cut_into_parts_and_its_guides_narrow_its_reads() {
    let mut shelf = Shelf::default();
    let segments: Vec<_> = (0..4).map(|number| prose(number, 200_000)).collect();
    let plain = shelf.directory(&segments);
    let long = shelf.merge_long(std::slice::from_ref(&plain));
    assert!(long.objects().count() > 4 && long.objects().all(|object| object.len < 700 << 10));
    let again = shelf.merge(&[(long.clone(), vec![true; 4])]).unwrap();
    assert_eq!(shelf.objects[again.object.id as usize], shelf.objects[plain.object.id as usize]);
    let queries: Vec<_> = segments[1].values[0].chunks(3).take(3000).map(phrase).collect();
    let [(wide, expected), _, (narrow, found)] = [&plain, &long, &long].map(|directory| {
        shelf.bytes_read.store(0, Relaxed);
        let found: Vec<_> = queries.iter().map(|query| shelf.candidates(directory, query)).collect();
        (shelf.bytes_read.load(Relaxed), found)
    });
    assert_eq!(found, expected);
    assert!(narrow < wide * 3 / 4, "{narrow} bytes with the guides, and {wide} without");
}

#[test]
fn a_merge_in_parts_has_the_same_positions_and_finds_each() {
    let content = |(number, len)| Content { detail: DETAILS[usize::from(number) % 3], ..prose(number, len) };
    let (segments, mut guided) = (Vec::from_iter((0..).zip([0, 5_000, 30, 3_000, 900]).map(content)), 0);
    for seed in 0..12 {
        let (mut shelf, bytes) = (Shelf::default(), [40, 2_500, 1 << 20][seed as usize % 3]);
        let (first, second) = (shelf.directory(&segments[..3]), shelf.directory(&segments[3..]));
        let inputs = [(first, vec![true; 3]), (second, vec![seed % 2 == 0, true])];
        let whole = shelf.merge(&inputs).unwrap();
        let joined = with_shrunk_thresholds(seed, || shelf.merge_in_parts(&inputs, bytes));
        guided += usize::from(joined.sections[0].guide.is_some() && joined.objects().count() > 12);
        for (index, section) in whole.sections.iter().enumerate() {
            let [expected, found] =
                [&whole, &joined].map(|it| shelf.positions(it, index, 0..section.width() << ROW_BITS));
            assert_eq!((&found, joined.sections[index].positions), (&expected, section.positions));
            for &position in expected.iter().step_by(17) {
                assert_eq!(shelf.positions(&joined, index, position..position + 1), [position], "seed {seed}");
            }
        }
    }
    assert!(guided >= 3, "{guided} have a guide over several parts");
}

#[test]
fn a_damaged_page_costs_only_its_own_keys_even_after_merges() {
    let mut shelf = Shelf::default();
    let segments: Vec<_> = (0..2).map(|number| prose(number, 400_000)).collect();
    let directory = shelf.directory(&segments);
    let row = 1 << 22;
    let (triples, width) = (&directory.sections[2], directory.sections[2].width());
    let frames = triples.locate(row * width..(row + 1) * width, &[]);
    shelf.damaged = Some((directory.object.id, frames.start.midpoint(frames.end)));
    assert!(matches!(shelf.merge(&[(directory.clone(), vec![true; 2])]), Err(Error::Corrupt(_))), "it is short");
    let once = shelf.merge_long(std::slice::from_ref(&directory));
    let twice = shelf.merge_long(std::slice::from_ref(&once));
    assert!((1..1 << 17).contains(&twice.sections[2].lost_rows()));
    for directory in [directory, once, twice] {
        assert_eq!(shelf.holders(&directory, Key { section: 2, hash: row << 41 }), [true; 2]);
        assert!(segments[1].values[0].chunks(3).take(5000).all(|it| shelf.candidates(&directory, &phrase(it))[1]));
        let absent = (0..1000).map(|index| Key { section: 2, hash: random(5, index) });
        assert!(absent.filter(|&key| shelf.holders(&directory, key)[0]).count() < 30);
    }
}

#[test]
fn no_match_is_pruned_by_directories_that_pass_for_long_and_are_damaged_before_each_merge() {
    let segments: Vec<_> = (0..6).map(|number| prose(number, 3_000 * u64::from(number))).collect();
    let (mut cut, mut guided, mut lost) = (0, 0, 0);
    for seed in 0..24 {
        let mut shelf = Shelf { is_cached: seed % 2 == 0, ..Shelf::default() };
        with_shrunk_thresholds(seed, || {
            let (mut directory, mut listed) = (shelf.directory(&segments[..2]), Vec::from_iter(&segments[..2]));
            for (segment, round) in segments[2..].iter().zip(0..) {
                let objects = Vec::from_iter(directory.objects());
                let (object, at) = (objects[random(seed, round) as usize % objects.len()], random(!seed, round));
                shelf.damaged = directory.outlives_damage().then_some((object.id, at % object.len.max(1)));
                let keep = Vec::from_iter((0..listed.len()).map(|column| (at >> (2 * column)) % 4 > 0));
                let inputs = [(directory.clone(), keep.clone()), (shelf.filter(segment), vec![true])];
                let merged = match (seed + round) % 3 {
                    0 => shelf.merge_in_parts(&inputs, 5_000),
                    _ => shelf.merge(&inputs).unwrap(),
                };
                let kept = listed.iter().zip(keep).filter_map(|(segment, keep)| keep.then_some(*segment));
                let kept = Vec::from_iter(kept.chain([segment]));
                for (directory, listed) in [(&directory, &listed), (&merged, &kept)] {
                    for (column, segment) in listed.iter().enumerate() {
                        for (index, tokens) in segment.values[0].chunks_exact(8).take(100).enumerate() {
                            let lookup = Lookup::new(&phrase(&tokens[..1 + index % 8]), None).unwrap();
                            let passes = block_on(directory.candidates(&shelf, &lookup)).unwrap();
                            assert!(block_on(directory.look_again(&shelf, &lookup, &passes, 1e4)).unwrap()[column]);
                        }
                        assert!(block_on(directory.with_traces(&shelf, &[trace(segment.number)])).unwrap()[column]);
                    }
                }
                (directory, listed) = (merged, kept);
            }
            cut += usize::from(!directory.further.is_empty());
            guided += usize::from(directory.sections[0].guide.is_some());
            lost += usize::from(directory.sections.iter().any(|section| section.lost_rows() > 0));
        });
    }
    assert!(cut.min(guided).min(lost) >= 10, "{cut} in parts, {guided} with guides, {lost} with lost rows");
}

#[test]
fn absent_keys_cost_one_short_read_and_leave_few_candidates() {
    let mut shelf = Shelf::default();
    let directory = shelf.directory(&(0..40).map(|number| prose(number, 30_000)).collect::<Vec<_>>());
    let count = |query: Query| shelf.candidates(&directory, &query).into_iter().filter(|&found| found).count();
    shelf.reads.store(0, Relaxed);
    shelf.bytes_read.store(0, Relaxed);
    // A collision with a common word counts for many columns at once, so the rate needs many queries to settle.
    let for_words: usize = (0..30_000).map(|index| count(phrase(&[format!("absent{index}")]))).sum();
    assert!(for_words <= 40 * 30_000 / 2048, "{for_words}");
    assert_eq!(shelf.reads.load(Relaxed), 30_000);
    assert!(shelf.bytes_read.load(Relaxed) <= 30_000 * 8 * FRAME);
}

#[test]
fn a_rare_phrase_of_common_words_is_pruned_though_its_short_runs_are_everywhere() {
    let mut shelf = Shelf::default();
    let dense = |number: u8| {
        let words = (0..20_000).map(|index| word(random(number.into(), index) % 8));
        Content { number, detail: Detail::Full, values: vec![words.collect()] }
    };
    let segments: Vec<_> = (0..20).map(dense).collect();
    let directory = shelf.directory(&segments);
    for len in [6, 9] {
        let (mut passed, mut matched) = (0, 0);
        for query in segments[0].values[0].chunks(len).take(50).map(phrase) {
            let candidates = shelf.candidates(&directory, &query);
            assert!(candidates[0]);
            passed += candidates.into_iter().filter(|&passes| passes).count();
            matched += segments.iter().filter(|segment| segment.matches(&query)).count();
        }
        assert!(passed <= matched + 10 && matched < 200, "{passed} passed, {matched} match");
    }
}

#[test]
fn a_column_without_runs_is_pruned_by_words_and_costs_no_read_for_runs() {
    let mut shelf = Shelf::default();
    let segment = Content { detail: Detail::Words, ..prose(0, 1000) };
    let filter = shelf.filter(&segment);
    let mut tokens = segment.values[0][..30].to_vec();
    tokens.reverse();
    assert_eq!(shelf.candidates(&filter, &phrase(&tokens)), [true]);
    assert_eq!(shelf.reads.load(Relaxed), 2);
    tokens[9] = "elsewhere".into();
    assert_eq!(shelf.candidates(&filter, &phrase(&tokens)), [false]);
}

#[test]
fn a_long_or_wide_query_reads_a_bounded_number_of_keys() {
    let mut shelf = Shelf::default();
    let segment = prose(0, 1000);
    let filter = shelf.filter(&segment);
    let tokens = &segment.values[0];
    let reads = |query: Query| {
        assert_eq!(shelf.candidates(&filter, &query), [true]);
        shelf.reads.swap(0, Relaxed)
    };
    assert!((1..=8).contains(&reads(phrase(tokens))));
    assert!((1..=16).contains(&reads(Query::And(tokens.chunks(3).map(phrase).collect()))));
    assert_eq!(reads(Query::Or(tokens.chunks(3).map(phrase).collect())), 0);
    assert_eq!(reads(Query::Not(Box::new(phrase(&tokens[..1])))), 0);
}

#[test]
fn a_long_list_of_ids_or_traces_is_asked_of_a_directory_with_many_segments() {
    let mut shelf = Shelf::default();
    let id = |number: u8, at: usize| format!("id{number}x{at}");
    let content = |number| {
        let values = vec![Vec::from_iter((0..20_000).map(|at| id(number, at)))];
        Content { number, detail: Detail::Full, values }
    };
    let segments = Vec::from_iter((0..80).map(content));
    let [few, many] = [&segments[..1], &segments].map(|segments| shelf.directory(segments));
    let ids = Query::Or((0..260).map(|at| phrase(&[id(3, at)])).collect());
    let traces = Query::InTraces(Traces::Among([3].into_iter().chain(100..165).map(trace).collect()));
    for query in [ids, traces] {
        let passes = shelf.candidates(&many, &query);
        assert!(passes[3] && passes.iter().filter(|&&passes| passes).count() < 30, "{passes:?}");
        shelf.reads.store(0, Relaxed);
        assert_eq!((shelf.candidates(&few, &query), shelf.reads.load(Relaxed)), (vec![true], 0));
    }
}

#[test]
fn a_second_look_finds_the_one_word_in_which_a_passage_differs() {
    let mut shelf = Shelf::default();
    let template: Vec<_> = (0..120).map(|index| word(random(7, index) % 4096)).collect();
    let filled = |number: u8| {
        let mut tokens = template.clone();
        // A short word, which nothing marks as the telling one.
        tokens[usize::from(number) * 3] = "x".into();
        Content { number, detail: Detail::Full, values: vec![tokens] }
    };
    let segments: Vec<_> = (0..40).map(filled).collect();
    let directory = shelf.directory(&segments);
    let mut passed = 0;
    for (column, segment) in segments.iter().enumerate() {
        let lookup = Lookup::new(&phrase(&segment.values[0]), None).unwrap();
        let passes = block_on(directory.candidates(&shelf, &lookup)).unwrap();
        passed += passes.iter().filter(|&&passes| passes).count();
        assert!(lookup.is_worth_again(200.0) && !lookup.is_worth_again(30.0));
        shelf.reads.store(0, Relaxed);
        let left = block_on(directory.look_again(&shelf, &lookup, &passes, 200.0)).unwrap();
        assert_eq!(left, Vec::from_iter((0..40).map(|other| other == column)));
        assert!(shelf.reads.load(Relaxed) <= 70);
    }
    assert!(passed > 400, "the first look leaves much to do, not only {passed}");
    assert!(!Lookup::new(&phrase(&template[..1]), None).unwrap().is_worth_again(1e4));
}

#[test]
fn keys_that_cost_no_request_are_all_used() {
    let mut shelf = Shelf::default();
    let segment = prose(0, 1000);
    let filter = shelf.filter(&segment);
    let changed = |at: usize| {
        let mut tokens = segment.values[0][..40].to_vec();
        tokens[at] = "x".into();
        phrase(&tokens)
    };
    let passed = |shelf: &Shelf| (0..40).filter(|&at| shelf.candidates(&filter, &changed(at))[0]).count();
    let uncached = passed(&shelf);
    shelf.is_cached = true;
    assert!(2 * passed(&shelf) < uncached, "{} and {uncached}", passed(&shelf));
}

#[test]
fn keys_in_memory_give_the_same_answers_and_are_fetched_only_while_they_matter() {
    let mut shelf = Shelf { is_cached: true, ..Shelf::default() };
    let segments = Vec::from_iter((0..).zip(DETAILS).map(|(number, detail)| Content { detail, ..prose(number, 2000) }));
    let directories = [shelf.directory(&segments), shelf.filter(&segments[1])];
    let (texts, mut reads) = ([1, 7].map(|number| prose(number, 2000).values.remove(0)), [0; 3]);
    for at in 0..300 {
        let [own, other] = texts.each_ref().map(|text| phrase(&text[at..][..1 + at % 23]));
        let both = vec![other.clone(), own.clone()];
        for query in [own, other, Query::Or(both.clone()), Query::And(both)] {
            let (directory, lookup) = (&directories[at % 2], Lookup::for_one_look(&query, None).unwrap());
            let bytes = &shelf.objects[directory.object.id as usize];
            let expected = directory.candidates_in(bytes, &Lookup::new(&query, None).unwrap());
            for (reads, in_memory) in reads.iter_mut().zip([0, 2, 4]) {
                shelf.in_memory = in_memory;
                assert_eq!(block_on(directory.candidates(&shelf, &lookup)), expected, "{query:?}");
                *reads += shelf.reads.swap(0, Relaxed);
            }
        }
    }
    assert!(3 * reads[2] < 2 * reads[0], "{reads:?}");
}

#[test]
fn a_phrase_whose_words_are_known_to_be_common_reads_only_its_long_run() {
    let mut shelf = Shelf::default();
    let segments = [0, 1].map(|number| Content { values: vec![Vec::from_iter((0..20).map(word))], ..prose(number, 0) });
    let directory = shelf.directory(&segments);
    // Only the first sixteen words are common.
    for (words, expected) in [(3..9, 1), (11..17, 3)] {
        let query = phrase(&segments[0].values[0][words]);
        shelf.candidates(&directory, &query);
        let common = Lookup::new(&query, None).unwrap().keys.iter().filter(|it| it.0.section == COMMON_WORDS).count();
        shelf.reads.store(0, Relaxed);
        assert_eq!(shelf.candidates(&directory, &query), [true; 2]);
        assert_eq!(shelf.reads.load(Relaxed) - common, expected);
    }
}

#[test]
fn a_trace_id_prunes_even_when_the_query_cannot() {
    let mut shelf = Shelf::default();
    let directory = shelf.directory(&[prose(0, 10), prose(1, 10)]);
    let anything = Query::And(Vec::new());
    assert!(Lookup::new(&anything, None).is_none());
    let lookup = Lookup::new(&anything, Some(trace(1))).unwrap();
    assert_eq!(block_on(directory.candidates(&shelf, &lookup)).unwrap(), [false, true]);
}

#[test]
fn a_set_over_its_budget_gets_coarser_and_loses_nothing() {
    const BUDGET: usize = 3 << 20;
    let mut set = KeySet::new(4_000_000, 12, BUDGET);
    (0..4_000_000).for_each(|index| set.insert([(random(1, index), true)], &mut [0]));
    let mut shelf = Shelf::default();
    let section = shelf.add(async |_, out| set.write(Vec::new(), 0, out).await).unwrap();
    let len = section.len();
    assert!(len < 5 * BUDGET as u64 / 4, "at full precision it would take 6.7 MB, and it took {len}");
    let holds = |hash| {
        let key = Key { section: 0, hash };
        let range = section.locate(key.row() * section.width()..(key.row() + 1) * section.width(), &[]);
        section.holders(key, &shelf.objects[0][range.start as usize..range.end as usize]).unwrap()[0]
    };
    assert!((0..4_000_000).step_by(997).all(|index| holds(random(1, index))));
    assert!((0..1000).filter(|&index| holds(random(2, index))).count() < 300);
}

/// Checks that a section of one column lists just these hashes, as far as its precision tells them apart.
fn assert_lists(object: &Bytes, section: &Section, hashes: impl Iterator<Item = u64>) {
    let (range, mut listed) = (section.locate(0..section.width() << ROW_BITS, &[]), Vec::new());
    let frames = object[range.start as usize..range.end as usize].chunks(FRAME);
    frames.for_each(|frame| frame::decode(frame, &mut listed).unwrap());
    let mut expected = Vec::from_iter(hashes.map(|hash| hash >> (64 - ROW_BITS - u32::from(section.slot_bits[0]))));
    radsort::sort(&mut expected);
    expected.dedup();
    assert!(!listed.is_empty() && listed == expected, "{} are listed, of {}", listed.len(), expected.len());
}

#[test]
fn a_set_with_under_two_bits_for_each_hash_sorts_few_of_them_and_lists_them_exactly() {
    const HASHES: u64 = 6_000_000;
    let (mut set, mut late_nanos) = (KeySet::new(HASHES, 8, 5 << 18), 0);
    let hashes = |first| (first..first + 1000).map(|index| random(1, index));
    for first in (0..HASHES).step_by(1000) {
        set.insert(hashes(first).map(|hash| (hash, true)), &mut vec![0; hashes(first).count()]);
        late_nanos += set.take_nanos() * usize::from(first > 2 * HASHES / 3);
    }
    assert_eq!(late_nanos, 0);
    let mut shelf = Shelf::default();
    let section = shelf.add(async |_, out| set.write(Vec::new(), 0, out).await).unwrap();
    assert_lists(&shelf.objects[0], &section, (0..HASHES).step_by(1000).flat_map(hashes));
}

#[test]
fn a_filter_lists_just_the_runs_of_its_values_however_they_come_in_batches() {
    for seed in 0..12 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let words = Vec::from_iter((0..12).map(word).chain(["a1b2c3".into()]));
        let digests = Vec::from_iter(words.iter().map(|word| Keys::digest(Token::new(word.as_bytes()))));
        let value =
            |at: usize| Vec::from_iter((0..[1, 4, 7, 60, 1500][at % 5]).map(|_| digests[rng.usize(..digests.len())]));
        let (values, mut shelf) = (Vec::from_iter((0..20).map(value)), Shelf::default());
        let filter = with_shrunk_thresholds(seed, || {
            let mut keys = Keys::new(20_000);
            keys.set_common(words[..9].iter().map(String::as_bytes));
            for (value, len) in values.iter().map(|value| (value, rng.usize(1..=value.len()))) {
                for start in (0..value.len()).step_by(len) {
                    keys.add_run(&value[start.saturating_sub(Keys::CONTEXT)..value.len().min(start + len)]);
                    block_on(keys.catch_up());
                }
            }
            shelf.add(async |_, out| keys.write(out).await).unwrap()
        });
        let runs = |len, words: usize| {
            let words = &digests[..words];
            values
                .iter()
                .flat_map(move |value| value.windows(len))
                .filter(|run| run.iter().all(|it| words.contains(it)))
        };
        for len in 2..=4 {
            assert_lists(&shelf.objects[0], &filter.sections[len - 1], runs(len, 12).map(|run| Key::run(run).hash));
        }
        let long = (4..=6).flat_map(|len| runs(len, 9)).map(|run| Key::long_run(run).hash);
        assert_lists(&shelf.objects[0], &filter.sections[4], long);
    }
}

#[test]
fn damaged_bytes_and_layouts_never_panic() {
    let mut shelf = Shelf::default();
    let segments = [prose(0, 2000), prose(1, 300)];
    let directory = shelf.directory(&segments);
    let (id, layout) = (directory.object.id as usize, postcard::to_stdvec(&directory).unwrap());
    let intact = shelf.objects[id].clone();
    let mut causes = BTreeSet::new();
    for seed in 0..1500 {
        let damage = |bytes: &[u8], times| {
            let mut bytes = bytes.to_vec();
            for index in 0..times {
                let (at, len) = (random(seed, index) as usize, bytes.len());
                bytes[at % len] = (at >> 56) as u8;
            }
            bytes
        };
        let (of_bytes, of_layout) = if seed % 2 == 0 { (1 + seed % 40, 0) } else { (0, 1 + seed % 3) };
        shelf.objects[id] = damage(&intact, of_bytes).into();
        let Ok(mut damaged) = postcard::from_bytes::<Directory>(&damage(&layout, of_layout)) else { continue };
        damaged.object = directory.object;
        let lookup = Lookup::new(&phrase(&segments[0].values[0][..4]), Some(trace(0))).unwrap();
        let found = block_on(damaged.candidates(&shelf, &lookup));
        for error in [found.err(), shelf.merge(&[(damaged, vec![true, seed % 3 == 0])]).err()].into_iter().flatten() {
            let (Error::Corrupt(cause) | Error::UnknownFormat(cause)) = error else { panic!("{error}") };
            causes.insert(cause);
        }
    }
    assert!(causes.len() >= 4, "{causes:?}");
}

#[test]
fn a_directory_of_a_later_version_is_refused() {
    let mut shelf = Shelf::default();
    let mut directory = shelf.directory(&[prose(0, 400), prose(1, 40)]);
    // A corrupt one would be dropped and deleted.
    directory.version += 1;
    let errors =
        [block_on(directory.with_traces(&shelf, &[trace(0)])).err(), shelf.merge(&[(directory, vec![true; 2])]).err()];
    assert!(errors.iter().all(|error| matches!(error, Some(Error::UnknownFormat(_)))), "{errors:?}");
}
