//! Every path of a search against the oracle. Thresholds are shrunk, in another way for each search, so that a few hundred
//! spans take the paths of millions. The text comes from a few templates, so most spans nearly match any passage.

use fastrand::Rng;
use opentelemetry_proto::tonic::common::v1::{KeyValue, any_value::Value};
use opentelemetry_proto::tonic::trace::v1 as proto;
use tidewrack_index::directory::{Directory, Lookup};
use tidewrack_index::{
    Dimension, Filter, Keep, Mark, Order, Search, Segment, Source, Tail, Visible, merge, seal, with_shrunk_thresholds,
};
use tidewrack_spans::Status;
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Comparison, Equality, Fields, Phrase, Query, Traces};

use crate::corpus::{attribute, draft, json_array, tail_of, text, with_resource};
use crate::exact::seeds;
use crate::oracle::{Copy, breakdown, by_labels, check_as_cached};
use crate::shelf::Shelf;

const BATCHES: u64 = 4;
const SEARCHES: usize = 120;

/// Sentences whose variants differ in a word or two.
struct Templates {
    rng: Rng,
    vocabulary: u32,
    /// The variants of each sentence.
    variants: Vec<Vec<Vec<String>>>,
    /// The share of sentences whose variant is drawn at random. That of the others changes as time goes on.
    disorder: f64,
    conversations: Vec<Vec<String>>,
}

impl Templates {
    fn new(mut rng: Rng) -> Templates {
        let (vocabulary, disorder) = ([3, 12, 60, 400][rng.usize(..4)], [0.0, 0.0, 0.03, 1.0][rng.usize(..4)]);
        let mut all = Templates { rng, vocabulary, variants: Vec::new(), disorder, conversations: vec![vec![]; 4] };
        for _ in 0..all.rng.usize(1..4) {
            let sentence = Vec::from_iter((0..all.rng.usize(8..60)).map(|_| all.word()));
            let mut variants = vec![sentence; all.rng.usize(2..8)];
            for words in &mut variants[1..] {
                let at = all.rng.usize(..words.len());
                words[at] = all.word();
            }
            all.variants.push(variants);
        }
        all
    }

    fn word(&mut self) -> String {
        format!("word{}", f64::from(self.vocabulary + 1).powf(self.rng.f64()) as u32)
    }

    /// `age` goes from 0 to 1 over the spans.
    fn sentence(&mut self, age: f64) -> String {
        let variants = &self.variants[self.rng.usize(..self.variants.len())];
        let draw = if self.rng.f64() < self.disorder { self.rng.f64() } else { age };
        let words = &variants[(draw.powi(4) * variants.len() as f64) as usize % variants.len()];
        match self.rng.u8(..12) {
            0 => words[..self.rng.usize(..words.len())].join(" "),
            1 => (words.join(" ") + "\n").repeat(self.rng.usize(2..12)),
            _ => words.join(" "),
        }
    }

    fn attributes(&mut self, start: u64, age: f64) -> Vec<KeyValue> {
        let (sentence, note) = (self.sentence(age), [self.word(), self.word()].join(" "));
        let said = match self.rng.u8(..10) {
            0 => note.clone(),
            1 => sentence,
            2..5 => {
                // Each part is a piece, so passages cross seams.
                let which = self.rng.usize(..self.conversations.len());
                let (head, tail) = sentence.split_at(sentence[..sentence.len() / 2].rfind(' ').unwrap_or(0));
                let conversation = &mut self.conversations[which];
                conversation.drain(..conversation.len().saturating_sub(4));
                conversation.extend([head, tail].map(|part| format!("{} {part}", "-".repeat(260))));
                json_array(conversation)
            }
            _ => format!("job {start}: {sentence} {note}"),
        };
        let mut attributes = vec![text(["input.value", "tags"][self.rng.usize(..2)], said), text("note", note)];
        attributes.extend((self.rng.u8(..8) > 0).then(|| attribute("tokens", Value::IntValue(self.rng.i64(0..30)))));
        attributes
    }

    /// Batches that overlap in time. Some of each one's spans were in the one before.
    fn batches(&mut self) -> Vec<Vec<Span>> {
        let (count, trace_len) = ([30, 100, 200][self.rng.usize(..3)], [1, 7, 90][self.rng.usize(..3)]);
        let hosts = [self.word(), self.word(), self.sentence(0.0) + " "];
        let mut batch = |number: u64| {
            let mut span = |start: u64| {
                let mut span =
                    draft(start / trace_len, start, self.attributes(start, start as f64 / (4.2 * count as f64)));
                span.name = format!("step {}", self.rng.u8(..4));
                span.end_time_unix_nano += number + if self.rng.u8(..15) == 0 { 100 } else { 0 };
                let code = if self.rng.u8(..10) == 0 { 2 } else { 0 };
                span.status = Some(proto::Status { code, message: String::new() });
                let host = self.rng.usize(..40).saturating_sub(37);
                let resource = vec![text("service.name", format!("s{host}")), text("host", hosts[host].clone())];
                with_resource(resource, vec![span]).remove(0)
            };
            Vec::from_iter((number * count..(number + 1) * count + count / 10).map(|start| span(start + 1)))
        };
        (0..BATCHES).map(&mut batch).collect()
    }
}

/// Draws searches of some copies.
struct Asker<'a> {
    rng: Rng,
    copies: &'a [Copy],
}

impl<'a> Asker<'a> {
    fn any(&mut self) -> &'a Copy {
        self.rng.choice(self.copies).unwrap()
    }

    fn one_in(&mut self, times: u8) -> bool {
        self.rng.u8(..times) == 0
    }

    /// A stretch of some span's longest value, perhaps with one word in the place of another.
    fn phrase(&mut self, lens: &[usize]) -> Query {
        // What has only just begun to be said is asked about most.
        let recent = &self.copies[self.copies.len() * [0, 9][self.rng.usize(..2)] / 10..];
        let value = self.rng.choice(recent).unwrap().values.iter().max_by_key(|value| value.spaced.len()).unwrap();
        let all = Vec::from_iter(value.spaced.split_whitespace());
        let len = all.len().min(*self.rng.choice(lens).unwrap());
        let mut tokens = Vec::from_iter(self.rng.choice(all.windows(len)).unwrap().iter().map(|it| it.to_string()));
        if self.one_in(5) {
            tokens[self.rng.usize(..len)] = self.rng.choice(&all).unwrap().to_string();
        }
        let is_prefix = self.one_in(6);
        if is_prefix {
            tokens[len - 1].truncate(self.rng.usize(4..7));
        }
        let fields = self.one_in(8).then(|| Fields::new(["input", "tags"][self.rng.usize(..2)]));
        Query::Phrase(Phrase { fields, tokens, is_prefix })
    }

    fn passage(&mut self) -> Query {
        self.phrase(&[7, 9, 13, 14, 20, 30, 45, 120])
    }

    fn leaf(&mut self) -> Query {
        match self.rng.u8(..12) {
            0 => {
                let values = &self.any().values;
                let value = self.rng.choice(values).unwrap().clone();
                let (fields, text) = (Fields::new(&value.field), value.sent.unwrap_or_default());
                Query::Equals(Equality { fields, text, is_quoted: self.rng.bool() })
            }
            1 => {
                let (fields, number) = (Fields::new("tokens"), self.rng.u8(..30).to_string());
                Query::Compares(Comparison { fields, is_above: self.rng.bool(), or_equal: self.rng.bool(), number })
            }
            2 => {
                let mut traces = Vec::from_iter((0..self.rng.usize(1..30)).map(|_| self.any().span.key.trace));
                traces.sort();
                Query::InTraces(Traces::Among(traces.into()))
            }
            3 => Query::parse(&format!("REGEX(\"job \\d*{}: word1\")", self.rng.u8(..10))).unwrap(),
            4 | 5 => self.passage(),
            _ => self.phrase(&[1, 1, 1, 2, 3, 6]),
        }
    }

    fn query(&mut self) -> Query {
        let not = |query| Query::Not(Box::new(query));
        let (passage, leaf) = (self.passage(), self.leaf());
        match self.rng.u8(..12) {
            0..3 => passage,
            3 => leaf,
            4 => not(passage),
            5 | 6 => Query::Or(vec![leaf, passage]),
            7 | 8 => Query::And(vec![leaf, not(passage)]),
            9 => Query::And(vec![leaf, passage]),
            10 => Query::And(vec![Query::Or(vec![leaf, passage]), not(self.leaf())]),
            _ => Query::Or(vec![self.query(), self.query()]),
        }
    }

    fn search(&mut self) -> Search {
        let filter = Filter {
            start: if self.one_in(6) { self.any().span.key.start } else { 0 },
            end: self.one_in(6).then(|| self.any().span.key.start),
            trace: self.one_in(12).then(|| self.any().span.key.trace),
            status: self.one_in(5).then_some(Status::Error),
            name: self.one_in(8).then(|| self.any().span.name().to_owned()),
            service: self.one_in(10).then(|| self.any().span.origin.service().to_owned()),
            min_duration_ns: if self.one_in(8) { 50 } else { 0 },
            ..Filter::default()
        };
        let mut facets = self.one_in(3).then(|| breakdown(self.rng.u64(1..300)));
        if let Some(facets) = facets.as_mut().filter(|_| self.one_in(3)) {
            // These alone can be counted from columns.
            facets.groups.retain(|it, _| {
                matches!(it.by.last(), Some(Dimension::Time(_))) && it.numbers.is_empty() || by_labels(1).contains(it)
            });
            facets.trace = None;
        }
        let count = self.one_in(4);
        let limit = if (count || facets.is_some()) && self.rng.bool() { 0 } else { [1, 2, 5, 20][self.rng.usize(..4)] };
        Search {
            filter,
            order: if self.one_in(3) { Order::Oldest } else { Order::Newest },
            after: self.one_in(5).then(|| self.any().span.key),
            until: self.one_in(10).then(|| self.any().span.key),
            spacing: [0, 0, 10, u32::MAX][self.rng.usize(..4)],
            snippets: self.rng.bool(),
            count,
            facets,
            by_trace: self.one_in(5),
            ..Search::new(self.query(), limit)
        }
    }
}

/// The same spans as a tail, as its seal, and as the merge of a seal for each batch.
struct Case {
    shelf: Shelf,
    /// Batch `n` was saved at `n + 1`, and replaces what it repeats.
    copies: Vec<Copy>,
    marks: Vec<Mark>,
    tail: Tail,
    segments: Vec<(Segment, Directory, Vec<Copy>)>,
}

const SAVED: [u64; BATCHES as usize] = [1, 2, 3, 4];

impl Case {
    fn new(rng: &mut Rng) -> Case {
        let (shelf, batches) = (Shelf::default(), Templates::new(rng.fork()).batches());
        let copies =
            batches.iter().zip(SAVED).flat_map(|(batch, saved)| batch.iter().map(move |it| Copy::new(it, saved)));
        let mut copies = Vec::from_iter(copies);
        copies.sort_by_key(|copy| (copy.span.key, copy.saved));
        let twice = copies.windows(2).filter(|pair| pair[0].span.key == pair[1].span.key);
        let marks = twice.map(|pair| Mark { key: pair[0].span.key, saved: pair[0].saved, replaced: pair[1].saved });
        let (marks, tail) = (marks.collect(), tail_of(&shelf, &batches).0);
        let mut case = Case { shelf, copies, marks, tail, segments: Vec::new() };

        let (shelf, keep) = (&case.shelf, case.keep(rng));
        let whole = shelf.run(seal(&case.tail, &SAVED, &keep, &mut shelf.output())).unwrap().segments.remove(0);
        case.add(whole, &keep, rng);

        let (shelf, keep) = (&case.shelf, Keep { is_interim: true, ..Keep::default() });
        let one = |(batch, saved): (Vec<Span>, u64)| {
            shelf
                .run(seal(&tail_of(shelf, &[batch]).0, &[saved], &keep, &mut shelf.output()))
                .unwrap()
                .segments
                .remove(0)
        };
        let (inputs, filters): (Vec<_>, Vec<_>) = batches.into_iter().zip(SAVED).map(one).unzip();
        let filters = inputs.iter().map(|input| input.object.id).zip(filters).collect();
        let gram_bytes = [None, Some(2_000), Some(1 << 20), Some(1 << 20)][rng.usize(..4)];
        let keep = Keep { gram_bytes, filters, is_interim: rng.bool(), ..case.keep(rng) };
        let merged = shelf.run(merge(shelf, &inputs, &keep, &mut shelf.output())).unwrap().segments.remove(0);
        case.add(merged, &keep, rng);
        case
    }

    /// Writes none, some or all of the marks into a segment.
    fn keep(&self, rng: &mut Rng) -> Keep {
        let share = rng.u8(..3);
        Keep { marks: self.marks.iter().copied().filter(|_| rng.u8(..2) < share).collect(), ..Keep::default() }
    }

    /// Adds a segment, in which some further marks and a deletion may become dead rows.
    fn add(&mut self, (mut segment, filter): (Segment, Directory), keep: &Keep, rng: &mut Rng) {
        let mut copies = Vec::from_iter(self.copies.iter().filter_map(|copy| copy.kept(keep)));
        if rng.bool() {
            let mut later = Keep { deleted: vec![rng.choice(&copies).unwrap().span.key.trace], ..self.keep(rng) };
            later.marks.retain(|mark| !keep.marks.contains(mark));
            let burial = self.shelf.run(segment.burial(&self.shelf, &later.marks, &later.deleted)).unwrap();
            segment = segment.after(&burial, 0).unwrap();
            copies = copies.iter().filter_map(|copy| copy.kept(&later)).collect();
        }
        self.segments.push((segment, filter, copies));
    }

    /// Returns the matches.
    fn check(&self, search: &Search, rng: &mut Rng) -> usize {
        let snapshot = if rng.u8(..6) == 0 { rng.u64(1..=BATCHES) } else { BATCHES };
        let deleted = (rng.u8(..6) == 0).then(|| rng.choice(&self.copies).unwrap().span.key.trace);
        let all = Visible { snapshot, marks: self.marks.clone(), deleted: deleted.into_iter().collect() };
        let shelf = &self.shelf;
        for (segment, filter, copies) in &self.segments {
            // A segment that knows all its marks may be told none.
            let knows_all =
                copies.windows(2).all(|two| two[0].span.key != two[1].span.key || two[0].replaced.is_some());
            let visible =
                if knows_all && rng.bool() { Visible { marks: Vec::new(), ..all.clone() } } else { all.clone() };
            match [0..0, segment.hot(), 0..segment.object.len, 0..segment.object.len].get(rng.usize(..6)) {
                Some(cached) => shelf.cache_only(Some((segment.object, cached.clone()))),
                None => drop(shelf.cache_essentials(segment)),
            }
            if check_as_cached(shelf, Source::Segment(segment), copies, search, &visible) > 0
                && let Some(lookup) = Lookup::new(&search.query, search.filter.trace)
            {
                let passes = shelf.run(filter.candidates(shelf, &lookup)).unwrap();
                let may_match = shelf.run(filter.look_again(shelf, &lookup, &passes, 1e4)).unwrap();
                assert_eq!(may_match, [true], "the filter prunes {}", search.query);
            }
        }
        check_as_cached(shelf, Source::Tail { tail: &self.tail, saved: &SAVED }, &self.copies, search, &all)
    }
}

fn run_cases(first: u64) {
    let (seeds, mut matched) = (seeds(first, 8), [0; 3]);
    for seed in seeds.clone() {
        let mut rng = Rng::with_seed(seed);
        println!("seed {seed}");
        let case =
            if seed % 4 == 0 { Case::new(&mut rng) } else { with_shrunk_thresholds(seed, || Case::new(&mut rng)) };
        let mut asker = Asker { rng: rng.fork(), copies: &case.copies };
        for _ in 0..SEARCHES {
            let search = asker.search();
            let matches = with_shrunk_thresholds(rng.u64(..), || case.check(&search, &mut rng));
            matched[usize::from(matches > 0) + usize::from(matches > 20)] += 1;
        }
    }
    let least = seeds.count() * SEARCHES / 10;
    assert!(matched.iter().all(|&searches| searches >= least), "none, few and many matches: {matched:?}");
}

#[test]
fn every_path_matches_the_oracle() {
    std::thread::scope(|scope| (0..4).for_each(|part| _ = scope.spawn(move || run_cases(part << 32))));
}
