//! Sends each case through a tail, its replica, its segments and their merges, and compares all with the oracle.

use std::collections::BTreeMap;

use fastrand::Rng;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, any_value::Value};
use tidewrack_index::directory::{Directory, Lookup};
use tidewrack_index::{
    Breakdown, Dimension, Error, Filter, Fingerprint, Grouping, Keep, Mark, Order, Saved, Search, Segment, Source,
    Tail, Visible, Written,
};
use tidewrack_index::{lean_merge_memory, merge, merge_memory_within, seal};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Comparison, Equality, Fields, Phrase, Query, Traces};
use tidewrack_spans::text::cut;
use tidewrack_spans::{SpanKey, Status};

use crate::corpus::{Author, FIELDS, attribute, draft, json_array, sealed, spans, tail_of, text, with_resource};
use crate::oracle::{Copy, check, check_fields, everything, phrase};
use crate::shelf::Shelf;

/// A segment, with its filter and the copies that it should hold.
#[derive(Clone)]
struct Held {
    segment: Segment,
    filter: Directory,
    copies: Vec<Copy>,
}

struct Case {
    shelf: Shelf,
    author: Author,
    /// Every committed copy, wherever it is.
    all: Vec<Copy>,
    /// What the ledger would know: of two copies of a span, one replaced the other.
    marks: Vec<Mark>,
    last_saved: u64,
    /// How many searches had a match.
    matched: usize,
    /// A batch that each tail takes first, and that is never committed.
    filler: Vec<Span>,
}

impl Case {
    fn rng(&mut self) -> &mut Rng {
        &mut self.author.rng
    }

    fn any_copy(&mut self) -> Copy {
        let at = self.author.rng.usize(..self.all.len());
        self.all[at].clone()
    }

    /// A stretch of some value, perhaps spoiled by a word or spliced to another.
    fn tokens(&mut self) -> Vec<String> {
        let copy = self.any_copy();
        let value = self.rng().choice(&copy.values);
        let tokens: Vec<&str> = value.map_or(Vec::new(), |value| value.spaced.split_whitespace().collect());
        let len = [1, 2, 3, 4, 5, 5, 6, 7, 9, 12, 13, 30, 150, 1000][self.rng().usize(..14)].min(tokens.len());
        let first = self.rng().usize(..=tokens.len() - len);
        let mut tokens: Vec<String> = tokens[first..first + len].iter().map(|&token| token.to_owned()).collect();
        match self.rng().u8(..8) {
            _ if tokens.is_empty() => tokens.push("w0".into()),
            0 => tokens[self.author.rng.usize(..len)] = "w1".into(),
            1 if len < 20 => tokens.extend(self.tokens().into_iter().take(6)),
            2 if len > 2 => _ = tokens.remove(self.author.rng.usize(..len)),
            _ => {}
        }
        tokens
    }

    /// Some value, perhaps slightly changed or in another field.
    fn equality(&mut self) -> Equality {
        let copy = self.any_copy();
        let value = self.rng().choice(&copy.values).unwrap();
        let mut text = value.sent.clone().unwrap_or_else(|| format!("{:?}", value.number.unwrap()));
        let mut field = value.field.as_str();
        match self.rng().u8(..12) {
            0 => text.push(' '),
            1 => text = text.to_uppercase(),
            2 => _ = text.pop(),
            3 => field = "input",
            4 => (field, text) = ("status.message", String::new()),
            _ => {}
        }
        Equality { fields: Fields::new(field), text, is_quoted: self.rng().bool() }
    }

    /// A prefix, a comparison or a set of traces.
    fn range(&mut self) -> Query {
        let fields = Fields::new(["input", "tags", FIELDS[2], FIELDS[1]][self.rng().usize(..4)]);
        let mut traces = Vec::from_iter((0..self.rng().usize(..4)).map(|_| self.any_copy().span.key.trace));
        traces.sort();
        match self.rng().u8(..10) {
            0 => Query::InTraces(Traces::Between(traces.first().copied().unwrap_or_default(), traces.get(1).copied())),
            1 | 2 => Query::InTraces(Traces::Among(traces.into())),
            3..6 => {
                let number = (f64::from(self.rng().i8(-18..18)) / 2.0).to_string();
                Query::Compares(Comparison { fields, is_above: self.rng().bool(), or_equal: self.rng().bool(), number })
            }
            _ => {
                let mut tokens = self.tokens();
                let last = tokens.last_mut().unwrap();
                last.truncate(last.ceil_char_boundary(self.author.rng.usize(1..=last.len())));
                Query::Phrase(Phrase { fields: self.sometimes(|_| fields), tokens, is_prefix: true })
            }
        }
    }

    /// A stretch of some value, which may start and end inside words, with some of its characters made vaguer.
    fn pattern(&mut self) -> Query {
        let copy = self.any_copy().clone();
        let rng = self.rng();
        let text = Vec::from_iter(copy.any_text(rng).chars());
        let start = rng.usize(..=text.len());
        let end = text.len().min(start + rng.usize(..30));
        let mut pattern = String::from(["", "(?i)"][rng.usize(..2)]) + if start == 0 && rng.bool() { "^" } else { "" };
        for &c in &text[start..end] {
            let literal = format!("\\x{{{:x}}}", u32::from(c));
            pattern += &match rng.u8(..40) {
                0 => "(?s:.)".into(),
                1 => literal + ["?", "+", "*"][rng.usize(..3)],
                2 => format!("(?:{literal}|zz )"),
                3 => format!("[{literal},]"),
                _ => literal,
            };
        }
        pattern += if end == text.len() && rng.bool() { "$" } else { "" };
        let field = ["", "", "@input:", "@name:", "@tags:"][rng.usize(..5)];
        Query::parse(&format!("{field}REGEX(\"{pattern}\")")).unwrap()
    }

    fn query(&mut self, depth: u8) -> Query {
        if self.rng().u8(..8) == 0 {
            return self.pattern();
        }
        if self.rng().u8(..5) == 0 {
            return self.range();
        }
        match self.rng().u8(..if depth == 0 { 14 } else { 20 }) {
            0 => Query::HasField(["note", "rare.3", "blob", "service.name"][self.rng().usize(..4)].into()),
            1..=3 => {
                let fields = Some(Fields::new(["input", "name", FIELDS[2], FIELDS[1]][self.rng().usize(..4)]));
                Query::Phrase(Phrase::new(fields, self.tokens()))
            }
            4 | 5 => Query::Equals(self.equality()),
            14 | 15 => Query::Not(Box::new(self.query(depth - 1))),
            16 | 17 => Query::And((0..self.rng().usize(..3)).map(|_| self.query(depth - 1)).collect()),
            18 | 19 => Query::Or((0..self.rng().usize(1..5)).map(|_| self.query(depth - 1)).collect()),
            _ => phrase(self.tokens()),
        }
    }

    fn sometimes<T>(&mut self, draw: impl FnOnce(&mut Case) -> T) -> Option<T> {
        (self.rng().u8(..8) == 0).then(|| draw(self))
    }

    fn search(&mut self) -> Search {
        let key = |case: &mut Case| case.any_copy().span.key;
        let filter = Filter {
            start: self.sometimes(key).map_or(0, |key| key.start),
            end: self.sometimes(key).map(|key| key.start),
            trace: self.sometimes(key).map(|key| key.trace),
            span: self.sometimes(|case| case.sometimes(key)).flatten().map(|key| key.span),
            status: self.sometimes(|case| [Status::Unset, Status::Ok, Status::Error][case.rng().usize(..3)]),
            name: self.sometimes(|case| case.sometimes(|case| case.any_copy().span.name().to_owned())).flatten(),
            service: self.sometimes(|case| case.any_copy().span.origin.service().to_owned()),
            min_duration_ns: self.sometimes(|case| case.rng().u64(..20)).unwrap_or(0),
            ..Filter::default()
        };
        Search {
            query: self.query(2),
            filter,
            order: if self.rng().bool() { Order::Newest } else { Order::Oldest },
            limit: [0, 1, 3, 20, 10_000][self.rng().usize(..5)],
            after: self.sometimes(key),
            until: self.sometimes(key),
            count: self.rng().bool(),
            facets: self.sometimes(|case| crate::oracle::breakdown(case.rng().u64(1..50))),
            by_trace: self.sometimes(|_| ()).is_some(),
            spacing: 0,
            notes: Vec::new(),
            snippets: true,
        }
    }

    fn visible(&mut self) -> Visible {
        let snapshot = self.sometimes(|case| case.author.rng.u64(..=case.last_saved)).unwrap_or(self.last_saved);
        let deleted = self.sometimes(|case| case.any_copy().span.key.trace).into_iter().collect();
        Visible { snapshot, marks: self.marks.clone(), deleted }
    }

    fn keep(&mut self) -> Keep {
        Keep {
            has_parts: self.rng().u8(..4) > 0,
            secret: Some([self.rng().u8(..); 16]),
            ahead_after: u64::MAX,
            marks: self.marks.iter().copied().filter(|_| self.author.rng.bool()).collect(),
            deleted: (0..3).filter_map(|_| self.sometimes(|case| case.any_copy().span.key.trace)).collect(),
            horizon: self.author.rng.u64(..=self.last_saved),
            retain_from: self.sometimes(|case| case.any_copy().span.key.start).unwrap_or(0),
            former_cutoffs: Vec::new(),
            max_spans: self.sometimes(|case| case.rng().u32(3..20)).unwrap_or(u32::MAX),
            memory: [0, usize::MAX][self.rng().usize(..2)],
            gram_bytes: [None, Some(300), Some(5_000), Some(1 << 20)][self.rng().usize(..4)],
            filters: Vec::new(),
            lexicon: None,
            is_interim: self.rng().bool(),
            is_lean: false,
        }
    }

    /// Commits a batch, or sometimes not. Returns its sequence number.
    fn commit(&mut self, batch: &[Span]) -> u64 {
        if !self.all.is_empty() && self.sometimes(|_| ()).is_some() {
            return 0;
        }
        self.last_saved += self.author.rng.u64(1..3);
        let saved = self.last_saved;
        for span in batch {
            let is_marked =
                |copy: &&Copy| self.marks.iter().any(|mark| (mark.key, mark.saved) == (span.key, copy.saved));
            if let Some(standing) = self.all.iter().find(|copy| copy.span.key == span.key && !is_marked(copy)) {
                let loser = if span.end >= standing.span.end { standing.saved } else { saved };
                self.marks.push(Mark { key: span.key, saved: loser, replaced: saved });
            }
            self.all.push(Copy::new(span, saved));
        }
        self.marks.sort();
        saved
    }

    fn check(&mut self, sources: &[Source], copies: &[Copy], filter: Option<&Directory>, searches: usize) {
        for _ in 0..searches {
            let (search, visible) = (self.search(), self.visible());
            for &source in sources {
                let matches = check(&self.shelf, source, copies, &search, &visible);
                self.matched += usize::from(matches > 0);
                if let Some(filter) = filter.filter(|_| matches > 0)
                    && let Some(lookup) = Lookup::new(&search.query, &search.filter)
                {
                    let passes = self.shelf.run(filter.candidates(&self.shelf, &lookup)).unwrap();
                    let may_match = self.shelf.run(filter.look_again(&self.shelf, &lookup, &passes, 1e4));
                    assert_eq!(may_match.unwrap(), [true], "the filter prunes {}", search.query);
                }
            }
        }
        let visible = self.visible();
        sources.iter().for_each(|&source| check_fields(&self.shelf, source, copies, &visible));
    }

    /// Checks what a seal or a merge made of some copies.
    fn check_written(&mut self, written: Written, copies: &[Copy], keep: &Keep) -> Vec<Held> {
        let matches = |mark: &&Mark| copies.iter().any(|copy| (copy.span.key, copy.saved) == (mark.key, mark.saved));
        assert_eq!(written.applied, keep.marks.iter().filter(matches).copied().collect::<Vec<_>>());
        let mut kept: Vec<Copy> = copies.iter().filter_map(|copy| copy.kept(keep)).collect();
        kept.sort_by_key(|copy| (copy.span.key, copy.saved));
        let mut held = Vec::new();
        for (segment, filter) in written.segments {
            let copies: Vec<Copy> = kept.drain(..segment.spans as usize).collect();
            self.check_record(&segment, &copies);
            self.check(&[Source::Segment(&segment)], &copies, Some(&filter), 4 + copies.len() / 2);
            held.push(Held { segment, filter, copies });
        }
        assert!(kept.is_empty(), "copies are lost");
        held
    }

    fn check_record(&self, segment: &Segment, copies: &[Copy]) {
        let extremes =
            |of: fn(&Copy) -> u64| (copies.iter().map(of).min().unwrap(), copies.iter().map(of).max().unwrap());
        assert_eq!((segment.first_start, segment.last_start), extremes(|copy| copy.span.key.start));
        assert_eq!((segment.first_saved, segment.last_saved), extremes(|copy| copy.saved));
        assert_eq!(segment.last_replaced, extremes(|copy| copy.replaced.unwrap_or(0)).1);
        assert_eq!(segment.standing as usize, copies.iter().filter(|copy| copy.replaced.is_none()).count());
        assert_eq!(segment.input_bytes, copies.iter().map(|copy| copy.span.body.len() as u64).sum::<u64>());

        let mut best: BTreeMap<SpanKey, Saved> = BTreeMap::new();
        for Copy { span, saved, .. } in copies.iter().filter(|copy| copy.replaced.is_none()) {
            if best.get(&span.key).is_none_or(|best| (best.end, best.saved) < (span.end, *saved)) {
                best.insert(span.key, Saved { end: span.end, saved: *saved, digest: span.digest() });
            }
        }
        let held = std::collections::BTreeSet::from_iter(copies.iter().map(|copy| copy.span.key));
        let keys: Vec<SpanKey> = self.all.iter().map(|copy| copy.span.key).collect();
        let standing = self.shelf.run(segment.standing(&self.shelf, &keys)).unwrap();
        for (key, standing) in keys.iter().zip(standing) {
            assert_eq!(standing.as_ref(), best.get(key));
            let suspects = self.shelf.run(segment.suspects(&self.shelf, &[Fingerprint::of(key)])).unwrap();
            assert_eq!(suspects == [0], held.contains(key));
        }
    }

    /// Fills a tail and its replica, checks both, and seals them.
    fn extent(&mut self, times: std::ops::Range<u64>, most: usize) -> Vec<Held> {
        let mut batches: Vec<Vec<Span>> =
            (0..self.rng().usize(1..5)).map(|_| self.author.batch(times.clone(), most)).collect();
        batches.insert(0, spans(vec![draft(0, times.start, vec![text("note", self.author.value())])]));
        let mut saved: Vec<u64> = batches.iter().map(|batch| self.commit(batch)).collect();
        let copies: Vec<Copy> = batches
            .iter()
            .zip(&saved)
            .flat_map(|(batch, &saved)| batch.iter().map(move |span| Copy::new(span, saved)))
            .collect();
        if !self.filler.is_empty() {
            batches.insert(0, self.filler.clone());
            saved.insert(0, 0);
        }
        let (tail, records) = tail_of(&self.shelf, &batches);
        let mut replica = Tail::new();
        records.iter().for_each(|record| self.shelf.run(replica.replay(record)).unwrap());
        self.shelf.run(replica.index());
        let sources = [&tail, &replica].map(|tail| Source::Tail { tail, saved: &saved });
        self.check(&sources, &copies, None, 20);
        // Snippets may be asked of another holder than the one that found the hits.
        let search = Search::new(self.query(1), 100);
        let [ours, theirs] = sources.map(|source| self.shelf.run(source.search(&self.shelf, &search, &everything())));
        assert_eq!(ours, theirs);

        let keep = self.keep();
        let [written, again] =
            [&tail, &replica].map(|tail| self.shelf.run(seal(tail, &saved, &keep, &mut self.shelf.output())).unwrap());
        for ((ours, _), (theirs, _)) in written.segments.iter().zip(&again.segments) {
            assert!(ours.spans <= keep.max_spans);
            assert!(self.shelf.bytes(ours.object) == self.shelf.bytes(theirs.object), "a replica seals other bytes");
        }
        self.check_written(written, &copies, &keep)
    }

    fn merge(&mut self, inputs: &[Held]) -> Vec<Held> {
        let segments: Vec<Segment> = inputs.iter().map(|held| held.segment.clone()).collect();
        let copies: Vec<Copy> = inputs.iter().flat_map(|held| held.copies.iter().cloned()).collect();
        let filters = inputs.iter().map(|held| (held.segment.object.id, held.filter.clone())).collect();
        let keep = Keep { filters, ..self.keep() };
        let (written, cost) = self.shelf.measure(merge(&self.shelf, &segments, &keep, &mut self.shelf.output()));
        assert!(cost.memory <= merge_memory_within(&segments, keep.memory));
        let held = self.check_written(written.unwrap(), &copies, &keep);
        if self.last_saved.is_multiple_of(3) {
            let keep = Keep { is_lean: true, gram_bytes: None, ..keep.clone() };
            let (written, cost) = self.shelf.measure(merge(&self.shelf, &segments, &keep, &mut self.shelf.output()));
            assert!(cost.memory <= lean_merge_memory(&segments, keep.memory));
            return self.check_written(written.unwrap(), &copies, &keep);
        }
        held
    }
}

/// Returns how many searches had a match.
fn run_case(seed: u64, batch_size: usize, filler: &[Span]) -> usize {
    println!("seed {seed}");
    let author = Author::new(seed);
    let mut case = Case {
        shelf: Shelf::default(),
        author,
        all: Vec::new(),
        marks: Vec::new(),
        last_saved: 0,
        matched: 0,
        filler: filler.to_vec(),
    };
    let width = 2 * batch_size as u64;
    let mut held: Vec<Held> =
        (0..3).flat_map(|extent| case.extent(width * extent / 2..width * (extent + 2) / 2, batch_size)).collect();
    while held.len() > 1 {
        case.rng().shuffle(&mut held);
        let count = case.rng().usize(1..=held.len());
        let inputs: Vec<Held> = held.drain(..count).collect();
        held.extend(case.merge(&inputs));
    }
    if let Some(last) = held.first() {
        case.check(&[Source::Segment(&last.segment)], &last.copies, Some(&last.filter), 30);
        let remade = case.shelf.run(tidewrack_index::filter(&case.shelf, &last.segment, 0, &mut case.shelf.output()));
        case.check(&[Source::Segment(&last.segment)], &last.copies, Some(&remade.unwrap()), 15);
    }
    case.matched
}

/// `TIDEWRACK_CASES` multiplies the number of seeds.
pub fn seeds(first: u64, count: u64) -> std::ops::Range<u64> {
    let times = std::env::var("TIDEWRACK_CASES").map_or(1, |times| times.parse().unwrap());
    first..first + count * times
}

#[test]
fn small_cases_match_the_oracle() {
    assert!(seeds(0, 60).map(|seed| run_case(seed, 8, &[])).sum::<usize>() > 2000);
}

#[test]
fn cases_of_many_blocks_match_the_oracle() {
    assert!(seeds(1 << 32, 3).map(|seed| run_case(seed, 150, &[])).sum::<usize>() > 500);
}

/// A span of so many distinct words, which no author uses.
fn distinct_words(count: u32) -> Vec<Span> {
    spans(vec![draft(1, 1, vec![text("note", (0..count).map(|word| format!("z{word:x} ")).collect::<String>())])])
}

#[test]
fn cases_match_the_oracle_when_the_dictionary_has_no_room_for_their_words() {
    let filler = distinct_words(800_000);
    assert!(seeds(1 << 33, 2).map(|seed| run_case(seed, 20, &filler)).sum::<usize>() > 100);
}

#[test]
fn a_word_without_a_number_is_not_taken_for_another_with_its_hash() {
    let shelf = Shelf::default();
    let (tail, _) = tail_of(&shelf, &[distinct_words(1_800_000)]);
    let count = |words: Vec<Query>| {
        let search = Search { count: true, ..Search::new(Query::Or(words), 0) };
        shelf.run(Source::Tail { tail: &tail, saved: &[1] }.search(&shelf, &search, &everything())).unwrap().total
    };
    // A million hashes of 31 bits: about one absent word in 2,000 shares one.
    for first in (0..20_000).step_by(1000) {
        assert_eq!(count((first..first + 1000).map(|word| phrase([format!("y{word}")])).collect()), 0);
    }
    assert_eq!(count(vec![phrase([format!("z{:x}", 1_799_999)])]), 1);
}

#[test]
fn the_packed_values_of_a_crowded_span_match_as_they_would_alone() {
    let values = ["red fox", "", "Red", r"one\ntwo", r#"["a\nb"]"#, "fox", "é,", "\u{1b}[31mend"];
    let filler = (0..5000).map(|_| text("filler", "x"));
    let attributes = filler.chain(values.map(|value| text("list", value))).chain([text("alone", "lone fox")]);
    let keys = (0..20_000).map(|key| match key % 3 {
        0 => attribute(&format!("k{key}"), Value::IntValue([5, -5][key % 2])),
        _ => text(&format!("k{key}"), ["Grey owl", "grey OWL", "5"][key % 5 % 3]),
    });
    let batches = [spans(vec![draft(1, 1, attributes.chain(keys).collect())])];
    let queries = [
        (r#""red fox" @list:two @list:ntwo "a b" é end @alone:"lone fox" @alone:="lone fox""#, 1),
        (r#"@list:="red fox" @list:="" @list:=Red @list:="é," @filler:=x"#, 1),
        (r#"@k9000:5 @k9003:5 @k9001:"grey owl""#, 1),
        (r#"@k9010:owl @k9003:=-5 @k9000:=5 @k9001:="grey OWL" @k9002:="5""#, 1),
        (r#"@k9000:owl OR @k9003:=5 OR @k9003:="5" OR @k9001:="Grey owl" OR "owl grey" OR "owl 5" OR "5 5""#, 0),
        (r#""fox red" OR "red one" OR "x x" OR "two one" OR nb OR @list:lone OR @list:=red OR @filler:=fox"#, 0),
    ];
    let matches = check_everywhere(&batches, queries.map(|(query, _)| Query::parse(query).unwrap()));
    assert_eq!(matches, queries.map(|(_, count)| count));
}

#[test]
fn text_that_cannot_be_cut_matches_and_comes_back() {
    let words = |each: fn(u32) -> String| (0..50_000).map(each).collect::<String>();
    let token = "É1".repeat(200_000);
    let values = [
        format!("start {} end", words(|at| format!(r"\nw{at}q"))),
        format!(r#"["start", "[{}]", "end"]"#, words(|at| format!(r"\u0022w{at}q\u0022,"))),
        json_array(&[
            format!("start {token} w7q {token}x end"),
            format!("{token}\n{}", words(|at| format!("w{at}q="))),
        ]),
    ];
    let batches =
        Vec::from_iter((1..).zip(values).map(|(at, value)| spans(vec![draft(at, at, vec![text("note", value)])])));
    let queries = [
        "w7q",
        "start w0q w1q",
        "start nw0q",
        "w49998q w49999q end",
        "nw9q nw10q",
        "start w7q",
        "w7q end",
        "w9q nw10q",
    ];
    assert_eq!(check_everywhere(&batches, queries.map(|words| phrase(words.split(' ')))), [3, 2, 1, 2, 1, 0, 0, 0]);
}

/// Checks queries against a tail of all batches, and against the merge of a segment for each.
fn check_everywhere(batches: &[Vec<Span>], queries: impl IntoIterator<Item = Query>) -> Vec<usize> {
    let shelf = Shelf::default();
    let saved: Vec<u64> = (1..=batches.len() as u64).collect();
    let copies: Vec<Copy> = batches
        .iter()
        .zip(&saved)
        .flat_map(|(batch, &saved)| batch.iter().map(move |span| Copy::new(span, saved)))
        .collect();
    let (tail, _) = tail_of(&shelf, batches);
    let inputs: Vec<Segment> =
        batches.iter().zip(&saved).map(|(batch, &saved)| sealed(&shelf, batch.clone(), saved)).collect();
    let merged = shelf.run(merge(&shelf, &inputs, &Keep::default(), &mut shelf.output())).unwrap().segments.remove(0).0;
    let mut is_first = true;
    let count = |query| {
        let facets = std::mem::take(&mut is_first).then(|| crate::oracle::breakdown(1));
        let search = Search { count: true, facets, ..Search::new(query, 3) };
        check(&shelf, Source::Tail { tail: &tail, saved: &saved }, &copies, &search, &everything());
        check(&shelf, Source::Segment(&merged), &copies, &search, &everything())
    };
    queries.into_iter().map(count).collect()
}

/// A JSON string that ends a piece, with these words at its end.
fn message(words: &str) -> String {
    format!("{} {words}", "-".repeat(300))
}

fn conversation(start: u64, messages: &[&str]) -> Vec<Span> {
    let value = json_array(&messages.iter().map(|words| message(words)).collect::<Vec<_>>());
    let mut pieces = 0;
    cut(&value, |_, _| pieces += 1);
    assert!(pieces >= messages.len(), "each message is a piece");
    spans(vec![draft(start, start, vec![text("input.value", value)])])
}

#[test]
fn phrases_match_at_every_offset_and_length() {
    let messages = ["a b c d e", "f", "", "g h", "i j k", "", "", "l m n o p q r s", "t", "u v w x y z"];
    let batches: Vec<_> = (0..messages.len()).map(|first| conversation(first as u64, &messages[first..])).collect();
    let tokens: Vec<char> = ('a'..='z').collect();
    let phrases = (1..=tokens.len()).flat_map(|len| tokens.windows(len)).map(phrase);
    assert!(check_everywhere(&batches, phrases).iter().all(|&matches| matches > 0));
}

#[test]
fn pieces_that_are_not_neighbours_make_no_match() {
    // Both first messages end in the same context, so the second messages' pieces would fit after either.
    let batches = [
        conversation(1, &["one x y z", "p q r s t"]),
        conversation(2, &["two x y z", "u v w"]),
        conversation(3, &["two x y z", "p q r s t"]),
    ];
    let queries = ["one x y z u", "two x y z u", "one x y z p q r s t", "two x y z p", "x y z p", "t two", "z u v w p"];
    assert_eq!(check_everywhere(&batches, queries.map(|words| phrase(words.split(' ')))), [0, 1, 1, 1, 2, 0, 0]);
}

#[test]
fn a_merge_keeps_the_context_of_a_piece_after_a_short_dropped_one() {
    // The key between the strings is a piece of one token, and the merge already has it from the newer span.
    let batch = |start, first: &str, second: &str| {
        let value = format!(r#"{{"a":"{}","key":"{}"}}"#, message(first), message(second));
        spans(vec![draft(start, start, vec![text("note", value)])])
    };
    let batches = [batch(1, "old x y z", "p q r"), batch(2, "new x y z", "u v w")];
    let tokens = ["a", "old", "x", "y", "z", "key", "p", "q", "r"];
    let phrases = (1..=tokens.len()).flat_map(|len| tokens.windows(len)).map(phrase);
    assert!(check_everywhere(&batches, phrases).iter().all(|&matches| matches > 0));
}

#[test]
fn periodic_text_matches_up_to_its_length() {
    let batch =
        |start, times: usize| spans(vec![draft(1, start, vec![text("note", "tick tock ".repeat(times) + "end")])]);
    let batches = [batch(1, 400), batch(2, 500), batch(3, 5000)];
    let ticks = |times: usize| phrase(["tick", "tock"].repeat(times).into_iter().chain(["end"]));
    assert_eq!(check_everywhere(&batches, [1, 400, 401, 500, 501].map(ticks)), [3, 3, 2, 2, 1]);
}

#[test]
fn the_same_bytes_give_other_tokens_inside_json() {
    let words = r"first\nsecond ".repeat(400);
    let batch = |start, value: String| spans(vec![draft(1, start, vec![text("note", value)])]);
    let batches = [batch(1, words.clone()), batch(2, format!("[\"{words}\"]")), batch(3, format!("[\"{words}"))];
    // Plain text has both readings, but no phrase runs from one into the other.
    let queries = ["first second", "first nsecond", "nsecond first second"].map(|words| phrase(words.split(' ')));
    assert_eq!(check_everywhere(&batches, queries), [3, 1, 0]);
}

#[test]
fn a_passage_that_many_spans_share_is_counted_exactly() {
    let prompt: Vec<String> = (0..60).map(|word| format!("rule{}", word % 45)).collect();
    let drafts = (0..400).map(|start| draft(start, start, vec![text("system", prompt.join(" "))])).collect();
    let near_misses = (0..prompt.len()).map(|at| {
        let mut spoiled = prompt.clone();
        spoiled[at] = "step".into();
        phrase(spoiled)
    });
    let matches = check_everywhere(&[spans(drafts)], [phrase(&prompt)].into_iter().chain(near_misses));
    assert_eq!((matches[0], matches[1..].iter().sum::<usize>()), (400, 0));
}

#[test]
fn earlier_batches_stay_searchable_while_a_large_one_is_indexed() {
    let shelf = Shelf::default();
    let first = conversation(1, &["w1 w2 w3", "w4 w5"]);
    let words: String = (0..400_000).map(|word| format!("w{} ", word + 1)).collect();
    let second = spans(vec![draft(2, 2, vec![text("note", words)])]);
    let (mut tail, _) = tail_of(&shelf, std::slice::from_ref(&first));
    let copies = [Copy::new(&first[0], 1), Copy::new(&second[0], 2)];
    let search = Search { count: true, ..Search::new(phrase(["w1", "w2", "w3", "w4", "w5"]), 5) };

    drop(shelf.run(tail.prepare(&conversation(3, &["given up"]))));
    tail.add(shelf.run(tail.prepare(&second)).0);
    let mut steps = 0;
    while !tail.index_some() {
        assert_eq!(tail.indexed_batches(), 1);
        check(&shelf, Source::Tail { tail: &tail, saved: &[1] }, &copies[..1], &search, &everything());
        steps += 1;
    }
    assert!(steps >= 5);
    assert_eq!(check(&shelf, Source::Tail { tail: &tail, saved: &[1, 2] }, &copies, &search, &everything()), 2);
}

#[test]
fn a_tail_refuses_to_answer_for_batches_that_it_lacks() {
    let shelf = Shelf::default();
    let (mut tail, _) = tail_of(&shelf, &[conversation(1, &["a"])]);
    let search = Search::new(phrase(["a"]), 10);
    let hits = |tail: &Tail, saved: &[u64]| {
        shelf.run(Source::Tail { tail, saved }.search(&shelf, &search, &everything())).map(|found| found.hits.len())
    };
    assert!(matches!(hits(&tail, &[1, 2]), Err(Error::Unavailable(_))));
    shelf.run(tail.append(&conversation(2, &["a"])));
    assert!(!tail.is_indexed());
    assert!(matches!(hits(&tail, &[1, 2]), Err(Error::Unavailable(_))));
    assert_eq!(hits(&tail, &[1, 0]), Ok(1));
    shelf.run(tail.index());
    assert_eq!(hits(&tail, &[1, 2]), Ok(2));
}

#[test]
fn any_element_of_a_vector_is_found_though_few_have_terms() {
    let vector = |key, first: u32| {
        let element = |at| AnyValue { value: Some(Value::DoubleValue(f64::from(at) / 4.0)) };
        attribute(key, Value::ArrayValue(ArrayValue { values: (first..first + 2000).map(element).collect() }))
    };
    let batches = [
        spans(vec![draft(1, 1, vec![vector("v", 0)]), draft(1, 2, vec![vector("w", 0), vector("v", 1000)])]),
        with_resource(vec![vector("v", 2500)], vec![draft(2, 3, Vec::new())]),
    ];
    let queries = ["@v:=0.25", "@v:=4", "@v:=499.75", "@v:=700", "@v:=1000", "NOT @v:=100", "@v:=100.1", "@v:=\"700\""];
    assert_eq!(check_everywhere(&batches, queries.map(|query| Query::parse(query).unwrap())), [1, 1, 2, 2, 1, 2, 0, 0]);
    let queries = ["@v:>749.5", "@v:>749.75", "@v:<250 NOT @v:<=0", "@w:>=499.75", "@v:>1124.75"];
    assert_eq!(check_everywhere(&batches, queries.map(|query| Query::parse(query).unwrap())), [2, 1, 0, 1, 0]);
    let (tail, _) = tail_of(&Shelf::default(), &batches);
    let sent: usize = batches.iter().flatten().map(|span| span.body.len() + span.origin.resource.len()).sum();
    assert!(tail.text_bytes() < sent + sent / 20, "{} of {sent}", tail.text_bytes());
}

#[test]
fn a_prefix_is_told_from_long_tokens_that_start_alike_and_from_long_lists() {
    let id = |end: &str| format!("id {}{end}{}", "7".repeat(20), "z".repeat(30));
    let words = |each: &str| Vec::from_iter((0..30_000).map(|at| format!("{each} n{at}"))).join(" ");
    let values =
        [id("a"), id("ab"), id("b"), words("common") + " last commons", words("commoner"), "last comma".into()];
    let batches =
        Vec::from_iter((1..).zip(values).map(|(at, value)| spans(vec![draft(at, at, vec![text("note", value)])])));
    let sevens = "7".repeat(20);
    let ids = ["", "a", "ab", "az", "c", &format!("b{}", "z".repeat(30))].map(|end| format!("id_{sevens}{end}*"));
    let words = ["comm*", "common*", "commone*", "commons*", "last_common*", "n29998_commoner_n299*", "n7_comma*"];
    let queries = ids.iter().map(String::as_str).chain(words).map(|query| Query::parse(query).unwrap());
    assert_eq!(check_everywhere(&batches, queries), [3, 2, 1, 1, 0, 1, 3, 2, 1, 1, 1, 1, 0]);
}

#[test]
fn a_sum_of_many_values_reads_their_terms_and_not_the_text_around_them() {
    let numbers =
        |at: u64| [Value::IntValue(-(1 << 60) - at as i64), Value::DoubleValue(at as f64), Value::IntValue(1 << 60)];
    let with_numbers = |at: u64| {
        let values = numbers(at).map(|number| AnyValue { value: Some(number) }).into();
        let tokens = attribute("tokens", Value::ArrayValue(ArrayValue { values }));
        draft(at, at, vec![text("note", crate::corpus::prose(at, 10_000)), tokens])
    };
    let (shelf, tokens) = (Shelf::default(), Fields::new("tokens"));
    let segment = sealed(&shelf, spans((1..=300).map(with_numbers).collect()), 1);
    let counted = Grouping::by([Dimension::Fields(tokens.clone())]);
    let facets =
        Some(Breakdown::of([Grouping { numbers: vec![(tokens, false)], ..Grouping::default() }, counted], usize::MAX));
    let search = Search { facets, ..Search::new(Query::And(Vec::new()), 0) };
    let (found, cost) = shelf.measure(Source::Segment(&segment).search(&shelf, &search, &everything()));
    let [all, counts] = [0, 1].map(|at| found.as_ref().unwrap().facets.groups[at].clone().into_groups().unwrap());
    assert_eq!(all[0].1.numbers[0].sum.to_json(), "0.0");
    let count = |key: &str| counts.iter().find(|(other, _)| other.parts().flatten().eq([key])).map(|(_, it)| it.spans);
    assert_eq!(
        ["-1152921504606846977", "1152921504606846976", "7.0", "7"].map(count),
        [Some(1), Some(300), Some(1), None]
    );
    assert!(cost.bytes < segment.object.len / 20, "{} of {}", cost.bytes, segment.object.len);
}
