//! The right answers, by a brute-force scan of whole values.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use prost::Message;
use regex::Regex;
use tidewrack_index::{
    Breakdown, Dimension, Facets, GroupKey, Grouping, Groups, Hit, Keep, Mark, Measured, Order, Scalar, Search,
    Segment, Snippet, Sortable, Source, Visible,
};
use tidewrack_spans::SpanKey;
use tidewrack_spans::otlp::{STATUS_MESSAGE, Span, Value};
use tidewrack_spans::query::{Comparison, Equality, Fields, Inspection, Pattern, Phrase, Picker, Query, Test};
use tidewrack_spans::text::{Mode, Reading, Tokenizer};

use crate::shelf::Shelf;

/// A saved copy of a span.
#[derive(Debug, Clone)]
pub struct Copy {
    pub span: Span,
    pub saved: u64,
    pub replaced: Option<u64>,
    pub values: Vec<Text>,
}

/// One reading of a value.
#[derive(Debug, Clone)]
pub struct Text {
    pub field: String,
    /// Its tokens between spaces, so that a phrase is a substring.
    pub spaced: String,
    decoded: String,
    is_second: bool,
    /// The value as it was sent, unless it is a double.
    pub sent: Option<String>,
    /// Only small integers are drawn, so a double holds each.
    pub number: Option<f64>,
}

fn spaced(text: &str, mode: Mode) -> String {
    let mut spaced = String::from(" ");
    Tokenizer::new().tokens(text, mode, |token| {
        spaced.push_str(str::from_utf8(token).unwrap());
        spaced.push(' ');
    });
    spaced
}

fn needle(phrase: &Phrase) -> String {
    format!(" {}{}", phrase.tokens.join(" "), if phrase.is_prefix { "" } else { " " })
}

impl Text {
    fn equals(&self, Equality { fields, text, is_quoted }: &Equality) -> bool {
        let number = text.parse().ok().filter(|_| !is_quoted && text.ends_with(|last: char| last.is_ascii_digit()));
        fields.contains(&self.field) && (self.sent.as_ref() == Some(text) || number.is_some() && number == self.number)
    }

    fn compares(&self, Comparison { fields, is_above, or_equal, number }: &Comparison) -> bool {
        let typed: f64 = number.parse().unwrap();
        let holds = |own: f64| *or_equal && own == typed || if *is_above { own > typed } else { own < typed };
        fields.contains(&self.field) && self.number.is_some_and(holds)
    }

    /// A backslash that ends a piece is shown, although in a second reading it escapes the quote after it.
    fn shows(&self, snippet: &str) -> bool {
        let bare = |text: &str| text.replace('\\', "");
        self.decoded.contains(snippet) || self.is_second && bare(&self.decoded).contains(&bare(snippet))
    }
}

impl Copy {
    pub fn new(span: &Span, saved: u64) -> Copy {
        let mut values = Vec::new();
        let mut add = |field: &str, value: Value| {
            let (sent, number) = match value {
                Value::Double(double) => (None, Some(double)),
                Value::Int(int) => (Some(int.to_string()), Some(int as f64)),
                _ => (Some(value.to_text().into_owned()), None),
            };
            let text = sent.as_deref().unwrap_or_default();
            for reading in Reading::BOTH {
                let (mode, mut decoded) = (Mode::of_whole(text).read_as(reading), String::new());
                Tokenizer::new().decode(text, mode, &mut decoded);
                let is_second = reading == Reading::Second;
                if !is_second || values.last().is_some_and(|first: &Text| first.decoded != decoded) {
                    let (field, spaced, sent) = (field.to_owned(), spaced(text, mode), sent.clone());
                    values.push(Text { field, spaced, decoded, is_second, sent, number });
                }
            }
        };
        span.values(&mut add);
        span.origin.values(&mut add);
        Copy { span: span.clone(), saved, replaced: None, values }
    }

    /// The copy once the marks are applied.
    fn marked(&self, marks: &[Mark]) -> Option<u64> {
        let own = marks.iter().filter(|mark| (mark.key, mark.saved) == (self.span.key, self.saved));
        own.map(|mark| mark.replaced).chain(self.replaced).min()
    }

    /// What a seal or a merge leaves of it.
    pub fn kept(&self, keep: &Keep) -> Option<Copy> {
        let replaced = self.marked(&keep.marks);
        let gone = self.saved == 0
            || replaced.is_some_and(|replaced| replaced == self.saved || replaced <= keep.horizon)
            || keep.deleted.contains(&self.span.key.trace)
            || self.span.key.start < keep.retain_from
            || keep.former_cutoffs.iter().any(|&(through, from)| self.saved <= through && self.span.key.start < from);
        (!gone).then(|| Copy { replaced, ..self.clone() })
    }

    fn is_visible(&self, visible: &Visible) -> bool {
        self.saved != 0
            && self.saved <= visible.snapshot
            && self.marked(&visible.marks).is_none_or(|replaced| replaced > visible.snapshot)
            && !visible.deleted.contains(&self.span.key.trace)
    }

    fn values_with<'a>(&'a self, phrase: &'a Phrase) -> impl Iterator<Item = &'a Text> {
        let (needle, fields) = (needle(phrase), &phrase.fields);
        let in_field = move |value: &&Text| fields.as_ref().is_none_or(|fields| fields.contains(&value.field));
        self.values.iter().filter(in_field).filter(move |value| value.spaced.contains(&needle))
    }

    /// Calls `each` with what some fields select of the whole span and its resource.
    pub fn pick(&self, fields: &Fields, mut each: impl FnMut(&str, Value)) {
        let fields = [fields];
        for mut picker in [Picker::of_span(&self.span, &fields), Picker::of_origin(&self.span.origin, &fields)] {
            while let Some((_, picked)) = picker.step() {
                picked.into_iter().for_each(|picked| each(picked.field, picked.value));
            }
        }
    }

    /// The fields of the values that pass, and those values, if it is about a computed field or any value will do.
    fn passing(&self, Inspection { fields, test, .. }: &Inspection) -> Option<Vec<(String, String)>> {
        (fields.is_computed() || *test == Test::Exists).then(|| {
            let mut passing = Vec::new();
            self.pick(fields, |field, value| {
                passing.extend(test.accepts(value).then(|| (field.into(), value.to_text().into())))
            });
            passing
        })
    }

    /// The fields in which a pattern has a match.
    fn fields_with<'a>(&'a self, Inspection { fields, test, .. }: &'a Inspection) -> impl Iterator<Item = &'a str> {
        let Test::Pattern(pattern) = test else { unreachable!("only patterns are drawn") };
        let regex = regex_of(pattern);
        let texts =
            self.values.iter().filter(|value| value.sent.is_some()).map(|value| (&*value.field, &*value.decoded));
        let texts = texts.chain(self.lacks_message_field().then_some((STATUS_MESSAGE, "")));
        texts.filter(move |(field, text)| fields.contains(field) && regex.is_match(text)).map(|(field, _)| field)
    }

    /// Some reading of some value.
    pub fn any_text(&self, rng: &mut fastrand::Rng) -> &str {
        &self.values[rng.usize(..self.values.len())].decoded
    }

    pub fn matches(&self, query: &Query) -> bool {
        match query {
            Query::Phrase(phrase) => self.values_with(phrase).next().is_some(),
            Query::Equals(Equality { fields, text, .. })
                if text.is_empty() && fields.name() == STATUS_MESSAGE && !self.has_status_message() =>
            {
                true
            }
            Query::Equals(equality) => self.values.iter().any(|value| value.equals(equality)),
            Query::Compares(comparison) => self.values.iter().any(|value| value.compares(comparison)),
            Query::Inspects(inspection) if let Some(passing) = self.passing(inspection) => !passing.is_empty(),
            Query::Inspects(inspection) => self.fields_with(inspection).next().is_some(),
            Query::InTraces(traces) => traces.contains(&self.span.key),
            Query::Trace(_) => unreachable!("a source is never asked that"),
            Query::HasField(field) => self.values.iter().any(|value| value.field == *field),
            Query::Not(inner) => !self.matches(inner),
            Query::And(parts) => parts.iter().all(|part| self.matches(part)),
            Query::Or(parts) => parts.iter().any(|part| self.matches(part)),
        }
    }

    /// Whether the span has no value of that field. Those of its resource don't matter.
    fn lacks_message_field(&self) -> bool {
        let mut lacks = true;
        self.span.values(|field, _| lacks &= field != STATUS_MESSAGE);
        lacks
    }

    fn has_status_message(&self) -> bool {
        let span = opentelemetry_proto::tonic::trace::v1::Span::decode(&self.span.body[..]).unwrap();
        span.status.is_some_and(|status| !status.message.is_empty())
    }

    /// Its values in some fields, as text, and each with its number.
    pub fn values_in(&self, fields: &Fields) -> Vec<(String, Option<f64>)> {
        let is_mixed = |mixed: Fields| self.values.iter().any(|value| mixed.contains(&value.field));
        if fields.is_computed() || fields.mixed_fields().is_some_and(is_mixed) {
            let mut values = Vec::new();
            self.pick(fields, |_, value| {
                let text = value.to_text().into_owned();
                values.push((text.clone(), value.number().map(|_| text.parse().unwrap())));
            });
            return values;
        }
        let own = self.values.iter().filter(|value| !value.is_second && fields.contains(&value.field));
        let text = |value: &Text| value.sent.clone().unwrap_or_else(|| format!("{:?}", value.number.unwrap()));
        let mut values = Vec::from_iter(own.map(|value| (text(value), value.number)));
        let is_left_out = fields.name() == STATUS_MESSAGE && self.lacks_message_field();
        values.splice(..0, is_left_out.then(Default::default));
        values
    }

    fn passes(&self, search: &Search) -> bool {
        let (filter, span) = (&search.filter, &self.span);
        span.key.start >= filter.start
            && filter.end.is_none_or(|end| span.key.start < end)
            && filter.trace.is_none_or(|trace| trace == span.key.trace)
            && filter.span.is_none_or(|id| id == span.key.span)
            && filter.status.is_none_or(|status| status == span.status)
            && filter.name.as_ref().is_none_or(|name| name == span.name())
            && filter.service.as_ref().is_none_or(|service| service == span.origin.service())
            && span.end.saturating_sub(span.key.start) >= filter.min_duration_ns
    }

    fn check_hit(&self, hit: &Hit, snippets: &[Snippet], query: &Query) {
        let span = &self.span;
        assert_eq!(
            (hit.end, hit.parent, hit.status, hit.size),
            (span.end, span.parent, span.status, span.body.len() as u64)
        );
        assert_eq!((&*hit.name, &*hit.service), (span.name(), span.origin.service()));
        let phrases = query.positive_phrases();
        let (computed, patterns): (Vec<_>, Vec<_>) =
            query.shown_inspections().into_iter().partition(|it| it.fields.is_computed());
        let computed = Vec::from_iter(computed.into_iter().flat_map(|it| self.passing(it).unwrap()));
        let by_pattern = Vec::from_iter(patterns.into_iter().flat_map(|it| self.fields_with(it)));
        let shows = !by_pattern.is_empty()
            || !computed.is_empty()
            || phrases.iter().any(|phrase| self.values_with(phrase).next().is_some());
        assert!(if shows { (1..=3).contains(&snippets.len()) } else { snippets.is_empty() }, "{query}: {snippets:?}");
        for snippet in snippets {
            assert!(snippet.text.len() <= 16 << 10);
            let is_in = |text: &str| {
                let whole = |reading| spaced(text, Mode::of_whole(text).read_as(reading));
                Reading::BOTH.map(whole).iter().any(|whole| whole.contains(spaced(&snippet.text, Mode::PLAIN).trim()))
            };
            if computed.iter().any(|(field, text)| *field == snippet.field && is_in(text)) {
                continue;
            }
            let is_of_pattern = |value: &Text| value.field == snippet.field && value.shows(&snippet.text);
            if by_pattern.contains(&&*snippet.field)
                && (snippet.text.is_empty() || self.values.iter().any(is_of_pattern))
            {
                continue;
            }
            if let Some((head, tail)) = snippet.text.split_once(" … ").filter(|_| snippet.text.len() > 16_000) {
                // It is the two ends of a longer match, and the cut may go through a token.
                let [first, last] = [head, tail].map(|end| spaced(end, Mode::PLAIN));
                let is_of = |value: &Text| value.shows(head) && value.shows(tail);
                let shown = |phrase: &&Phrase| {
                    // A prefix's last token may go on.
                    let end = |text: &str| match text.trim_end().rsplit_once(' ') {
                        Some((whole, _)) if phrase.is_prefix => whole.to_owned(),
                        _ => text.to_owned(),
                    };
                    needle(phrase).starts_with(first.trim_end())
                        && end(&needle(phrase)).ends_with(&end(last.trim_start()))
                        && self.values_with(phrase).any(|value| value.field == snippet.field && is_of(value))
                };
                assert!(phrases.iter().any(shown), "{query}: a cut snippet of {}: {:?}", snippet.field, snippet.text);
                continue;
            }
            let tokens = spaced(&snippet.text, Mode::PLAIN);
            let is_of = |value: &Text| value.field == snippet.field && value.shows(&snippet.text);
            let shown = |phrase: &&Phrase| tokens.contains(&needle(phrase)) && self.values_with(phrase).any(is_of);
            assert!(phrases.iter().any(shown), "{query}: {snippet:?}");
        }
    }
}

/// Checks all that a source says in answer to a search, given the copies that it holds. Returns the matches.
pub fn check(shelf: &Shelf, source: Source, copies: &[Copy], search: &Search, visible: &Visible) -> usize {
    shelf.cache_only(None);
    check_as_cached(shelf, source, copies, search, visible)
}

/// The same, with whatever the shelf has cached.
pub fn check_as_cached(shelf: &Shelf, source: Source, copies: &[Copy], search: &Search, visible: &Visible) -> usize {
    let mut matches: Vec<&Copy> = copies
        .iter()
        .filter(|copy| copy.is_visible(visible) && copy.passes(search) && copy.matches(&search.query))
        .collect();
    matches.sort_by_key(|copy| copy.span.key);
    if search.order == Order::Newest {
        matches.reverse();
    }
    let found = shelf.run(source.search(shelf, search, visible)).unwrap();
    assert_eq!(found.total, if search.count { matches.len() as u64 } else { 0 }, "{search:?}");
    check_facets(found.facets, &matches, &search.facets.clone().unwrap_or_default());

    let (mut traces, total) = (BTreeSet::new(), matches.len());
    let is_past = |copy: &Copy, key| search.order.compare(&copy.span.key, &key).is_gt();
    matches.retain(|copy| match search.by_trace {
        true => traces.insert(copy.span.key.trace),
        false => search.after.is_none_or(|after| is_past(copy, after)),
    });
    matches.truncate(search.limit);
    if let Source::Segment(segment) = source
        && (1..=64).contains(&search.limit)
        && !(search.count || search.by_trace || search.facets.is_some())
    {
        check_preview(shelf, segment, &matches, search, visible);
    }
    // Hits past the hint may be left out, but only from the end.
    let needed = matches.iter().filter(|copy| search.until.is_none_or(|until| !is_past(copy, until))).count();
    matches.truncate(found.hits.len().max(needed));
    let keys: Vec<_> = found.hits.iter().map(|hit| hit.key).collect();
    assert_eq!(keys, matches.iter().map(|copy| copy.span.key).collect::<Vec<_>>(), "{search:?}");

    let places: Vec<_> = found.hits.iter().map(|hit| hit.place.clone()).collect();
    let snippets = shelf.run(source.snippets(shelf, &search.query, &places)).unwrap();
    let spans = shelf.run(source.spans(shelf, &places)).unwrap();
    assert_eq!((snippets.len(), spans.len()), (matches.len(), matches.len()));
    if let Some(asked) = &search.facets {
        let fields = asked.groups.keys().flat_map(|grouping| &grouping.numbers).map(|(fields, _)| fields.clone());
        let fields = Vec::from_iter(BTreeSet::from_iter(fields));
        let found = shelf.run(source.values(shelf, &fields, &places)).unwrap();
        let text = |scalar: &Scalar| match scalar {
            Scalar::Text(text) => text.clone(),
            Scalar::Int(int) => int.to_string(),
            Scalar::Double(double) => format!("{double:?}"),
            Scalar::Bool(bool) => bool.to_string(),
        };
        for (copy, found) in matches.iter().zip(found) {
            for (fields, found) in fields.iter().zip(found) {
                assert!(
                    found.iter().map(text).eq(copy.values_in(fields).iter().map(|(text, _)| cut(text))),
                    "{fields}"
                );
            }
        }
    }
    for (((copy, hit), snippets), span) in matches.into_iter().zip(&found.hits).zip(snippets).zip(spans) {
        assert!(span == copy.span, "span {:?} comes back changed", span.key);
        if search.limit > 0 {
            hit.snippets.iter().chain([&snippets]).for_each(|snippets| copy.check_hit(hit, snippets, &search.query));
        }
    }
    total
}

/// A preview bounds the first of a page's matches, and the page can then be cut at any.
fn check_preview(shelf: &Shelf, segment: &Segment, page: &[&Copy], search: &Search, visible: &Visible) {
    let first = shelf.run(segment.preview(shelf, search, visible)).unwrap().first;
    if let Some(copy) = page.first() {
        let bound = SpanKey { start: first.expect("a preview misses all matches"), ..copy.span.key };
        assert!(search.order.compare(&bound, &copy.span.key).is_le(), "{search:?}");
    }
    let kept = page.len().div_ceil(2);
    let cut = Search { until: page[..kept].last().map(|copy| copy.span.key), ..search.clone() };
    let hits = shelf.run(segment.search_previewed(shelf, &cut, visible)).unwrap().hits;
    let expected = page.iter().take(kept.max(hits.len()));
    assert!(hits.iter().map(|hit| hit.key).eq(expected.map(|copy| copy.span.key)), "{cut:?}");
    for (hit, copy) in hits.iter().zip(page) {
        hit.snippets.iter().for_each(|snippets| copy.check_hit(hit, snippets, &search.query));
    }
}

/// Asks for the counts by each of some fields, for their numbers, and for the first two's combinations, with room for all.
pub fn by_fields(fields: &[Fields]) -> Breakdown {
    let keys = || fields.iter().cloned().map(Dimension::Fields);
    let numbers = |is_listed| fields.iter().rev().map(move |fields| (fields.clone(), is_listed));
    let all =
        Grouping { by: Vec::new(), numbers: numbers(false).collect(), sets: keys().collect(), ..Grouping::default() };
    let combined = Grouping {
        by: keys().take(2).chain([Dimension::Time(64)]).collect(),
        numbers: numbers(true).take(2).collect(),
        sets: vec![Dimension::trace(), Dimension::Name],
        has_ends: true,
        has_times: true,
        is_digested: false,
    };
    Breakdown::of(keys().map(|key| Grouping::by([key])).chain([all, combined]), usize::MAX)
}

/// The groupings that columns alone answer in every format that has any.
pub fn by_labels(interval: u64) -> [Grouping; 5] {
    let [time, service, name, status] =
        [Dimension::Time(interval), Dimension::Service, Dimension::Name, Dimension::status()];
    let combined = vec![name.clone(), status.clone(), time.clone()];
    [vec![time], vec![service], vec![name], vec![status], combined].map(Grouping::by)
}

/// Asks for every count, with room for all.
pub fn breakdown(interval: u64) -> Breakdown {
    let mut asked =
        by_fields(&["tags", "name", "input", "note", STATUS_MESSAGE, "v", "list", "tokens"].map(Fields::new));
    asked.groups.extend(Breakdown::of(by_labels(interval), 0).groups);
    Breakdown { trace: Some(Default::default()), ..asked }
}

fn cut(text: &str) -> String {
    let head = &text[..text.ceil_char_boundary(2000)];
    if text.len() > 2000 { format!("{head}… [{} bytes]", text.len()) } else { text.to_owned() }
}

fn check_facets(mut found: Facets, matches: &[&Copy], asked: &Breakdown) {
    found.groups.resize_with(asked.groups.len(), Groups::default);
    asked.groups.keys().zip(found.groups).for_each(|(grouping, groups)| check_groups(groups, matches, grouping));
    let mut counts = BTreeMap::new();
    let traces =
        matches.iter().map(|copy| copy.span.key.trace).filter(|&it| asked.trace.is_some_and(|first| it >= first));
    traces.for_each(|trace| *counts.entry(trace).or_default() += 1);
    assert_eq!(found.trace.into_page(), (counts.into_iter().collect(), None));
}

pub fn keys_of(copy: &Copy, dimension: &Dimension) -> Vec<Option<String>> {
    let one = match dimension {
        Dimension::Service => copy.span.origin.service().to_owned(),
        Dimension::Name => copy.span.name().to_owned(),
        Dimension::Time(interval) => GroupKey::part_for_time(copy.span.key.start / interval * interval),
        Dimension::Fields(fields) => {
            let values = copy.values_in(fields).into_iter().filter(|(_, number)| !number.is_some_and(f64::is_nan));
            let hash = |text: &str| blake3::hash(text.as_bytes()).to_hex();
            let key = |(text, _): (String, _)| if text.len() > 2000 { cut(&text) + &hash(&text)[..32] } else { text };
            let keys = BTreeSet::from_iter(values.map(key).map(Some));
            return if keys.is_empty() { vec![None] } else { keys.into_iter().collect() };
        }
    };
    vec![Some(one)]
}

fn check_groups(mut found: Groups, matches: &[&Copy], grouping: &Grouping) {
    let mut expected = BTreeMap::<Vec<Option<String>>, Vec<&Copy>>::new();
    for &copy in matches {
        let mut keys = vec![Vec::new()];
        for parts in grouping.by.iter().map(|dimension| keys_of(copy, dimension)) {
            keys = keys.iter().flat_map(|key| parts.chunks(1).map(move |part| [&key[..], part].concat())).collect();
        }
        keys.into_iter().for_each(|key| expected.entry(key).or_default().push(copy));
    }
    let (rest, page) = (found.cut().cloned(), found.into_groups().unwrap());
    assert_eq!((page.len(), rest), (expected.len(), None), "{grouping:?}");
    for (key, group) in page {
        let copies = expected.remove(&Vec::from_iter(key.parts())).unwrap_or_default();
        assert_eq!((group.spans, group.numbers.len()), (copies.len() as u64, grouping.numbers.len()), "{grouping:?}");
        let keys = || copies.iter().map(|copy| copy.span.key);
        let ends = keys().min().zip(keys().max()).map(<[_; 2]>::from);
        let times = ends.zip(copies.iter().map(|copy| copy.span.end).max()).map(|([first, _], end)| [first.start, end]);
        assert_eq!(group.ends.map(|it| *it), ends.filter(|_| grouping.has_ends));
        assert_eq!(group.times, times.filter(|_| grouping.has_times));
        let distinct = |of| BTreeSet::from_iter(copies.iter().flat_map(|copy| keys_of(copy, of)).flatten()).len();
        let sizes = Vec::from_iter(group.sets.iter().map(Vec::len));
        assert_eq!(sizes, Vec::from_iter(grouping.sets.iter().map(distinct)), "{grouping:?}");
        for ((fields, is_listed), mut found) in grouping.numbers.iter().zip(group.numbers) {
            let numbers = copies.iter().flat_map(|copy| copy.values_in(fields)).filter_map(|(_, number)| number);
            let mut numbers = Vec::from_iter(numbers.filter(|number| !number.is_nan()));
            let double = |it: Measured| it.to_json().trim_matches('"').parse::<f64>().unwrap();
            assert_eq!(
                (double(found.sum.value()), found.count),
                (numbers.iter().sum(), numbers.len() as u64),
                "{fields}"
            );
            numbers.sort_by(f64::total_cmp);
            assert_eq!(
                [found.min(), found.max()].map(|it| it.map(double)),
                [numbers.first().copied(), numbers.last().copied()]
            );
            found.list.nearest.sort_unstable();
            let listed =
                found.list.nearest.iter().map(|&nearest| double(found.measured(Sortable { nearest, rest: 0 })));
            assert!(listed.eq(numbers.into_iter().filter(|_| *is_listed)), "{fields}");
        }
    }
}

pub fn check_fields(shelf: &Shelf, source: Source, copies: &[Copy], visible: &Visible) {
    for from in [0, copies.iter().map(|copy| copy.span.key.start).max().unwrap_or(0)] {
        let kept = copies.iter().filter(|copy| copy.is_visible(visible) && copy.span.key.start >= from);
        let fields: BTreeSet<String> = kept.flat_map(|copy| &copy.values).map(|value| value.field.clone()).collect();
        let (mut listed, mut next) = (Vec::new(), Some(String::new()));
        while let Some(first) = next {
            let page;
            (page, next) =
                shelf.run(source.fields(shelf, visible, from, &first, 100 + 20 * fields.len())).unwrap().into_page();
            listed.extend(page.into_iter().map(|(name, _)| name));
        }
        assert_eq!(listed, Vec::from_iter(fields));
    }
}

pub fn phrase<T: ToString>(tokens: impl IntoIterator<Item = T>) -> Query {
    Query::Phrase(Phrase::new(None, tokens.into_iter().map(|token| token.to_string()).collect()))
}

/// The pattern as the `regex` crate compiles it.
fn regex_of(pattern: &Pattern) -> Rc<Regex> {
    thread_local!(static KNOWN: RefCell<BTreeMap<String, Rc<Regex>>> = RefCell::default());
    let compile = |typed: &String| Regex::new(&typed["REGEX(\"".len()..typed.len() - 2].replace("\\\"", "\"")).unwrap();
    KNOWN.with_borrow_mut(|known| {
        if known.len() > 64 {
            known.clear();
        }
        known.entry(pattern.to_string()).or_insert_with_key(|typed| compile(typed).into()).clone()
    })
}

pub fn everything() -> Visible {
    Visible { snapshot: u64::MAX, ..Visible::default() }
}
