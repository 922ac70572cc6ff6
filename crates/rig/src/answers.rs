//! The oracle: one brute-force scan of the real load, from which the answer for any team of aliases follows.
//!
//! The scan is the harness's, on spans that are generated or read again. Only which original holds a span is taken from the segments,
//! and every span must be in exactly one.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use anyhow::{Context, ensure};
use futures::executor::block_on;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewrack_harness::client::Hit;
use tidewrack_harness::corpus::Spans;
use tidewrack_harness::figures::Sample;
use tidewrack_harness::narrowing::{self, Narrowing, Question};
use tidewrack_harness::oracle::{History, Key, Matcher, hit_of, key_of, passes};
use tidewrack_harness::queries::{self, Ask, Kind};
use tidewrack_harness::rng::Rng;
use tidewrack_harness::volley::{self, Shot};
use tidewrack_index::{self as index, Source, Visible};
use tidewrack_spans::query::Query;

use crate::files::Folder;
use crate::layout::Layout;
use crate::originals::Originals;

/// The hits of a search of the burst.
const PAGE: usize = 20;

/// The spans of one original that match one query.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Matches {
    count: u64,
    /// A page of them, each with the number of its trace.
    newest: BinaryHeap<Reverse<(Key, usize)>>,
}

impl Matches {
    fn offer(&mut self, span: Reverse<(Key, usize)>) {
        if self.newest.len() < PAGE {
            self.newest.push(span);
        } else if let Some(mut oldest) = self.newest.peek_mut().filter(|oldest| span < **oldest) {
            *oldest = span;
        }
    }
}

/// Searches of the burst, and what each original has for them.
#[derive(Debug, Serialize, Deserialize)]
pub struct Answers {
    searches: Vec<Drawn>,
    /// By question, and then by original. The empty one is among them.
    matches: HashMap<Question, Vec<Matches>>,
}

/// One search of the burst.
#[derive(Debug, Serialize, Deserialize)]
struct Drawn {
    kind: Kind,
    count: bool,
    plain: Question,
    /// What it asks in a narrowed burst, if it is of that third.
    narrowed: Option<(Narrowing, Question)>,
}

fn draw(spans: &Spans, searches: usize) -> anyhow::Result<Vec<Drawn>> {
    let (seed, asks) = (spans.model.seed, queries::incident(&[spans], &Kind::ALL, searches, spans.model.seed)?);
    let drawn = |(number, Ask { label, search, .. }): (usize, Ask)| {
        let kind = Kind::ALL.into_iter().find(|kind| kind.name() == label).context("a search is of no kind")?;
        let narrow = || Narrowing::draw(&search.q, kind == Kind::Boolean, spans, &mut Rng::new(&[seed, number as u64]));
        let narrowed = number.is_multiple_of(narrowing::EVERY).then(narrow).transpose()?;
        Ok(Drawn { kind, count: search.count, plain: Question::of(&search), narrowed })
    };
    asks.into_par_iter().enumerate().map(drawn).collect()
}

/// The original that holds each span.
fn holders(folder: &Folder, originals: &Originals) -> anyhow::Result<HashMap<Key, usize>> {
    let everything = index::Search::new(Query::And(Vec::new()), usize::MAX);
    let (visible, mut holders) = (Visible { snapshot: u64::MAX, ..Visible::default() }, HashMap::new());
    for (at, original) in originals.all.iter().enumerate() {
        for hit in block_on(Source::Segment(&original.segment).search(folder, &everything, &visible))?.hits {
            let key = (hit.key.start, u128::from_be_bytes(hit.key.trace.0), u64::from_be_bytes(hit.key.span.0));
            ensure!(holders.insert(key, at).is_none(), "the real load has span {key:x?} twice");
        }
    }
    Ok(holders)
}

/// The traces that lie wholly in the needles.
fn of_needles(originals: &Originals, holders: &HashMap<Key, usize>) -> anyhow::Result<Spans> {
    let (spans, mut is_within) = (originals.spans()?, HashMap::new());
    for (key, original) in holders {
        *is_within.entry(key.1.to_be_bytes()).or_insert(true) &= originals.needles.contains(original);
    }
    let id = |at: usize| {
        spans.fixed.get(at).map_or_else(|| spans.generated(at).id().into(), |it| it[0].span.trace_id.clone())
    };
    let picked = Vec::from_iter((0..spans.traces()).filter(|&at| is_within.get(&id(at)[..]) == Some(&true)));
    ensure!(
        !picked.is_empty(),
        "no trace lies in the needles alone; build the rig with more of them, or fewer --agents"
    );
    println!("the searches are drawn from {} traces", picked.len());
    let none = Spans { ends: spans.ends.clone(), ..Spans::new(spans.model, spans.team) };
    Ok(match spans.fixed.is_empty() {
        true => Spans { picked, ..none },
        false => Spans { fixed: picked.iter().map(|&at| spans.trace(at)).collect(), ..none },
    })
}

impl Answers {
    pub const NAME: &str = "answers";

    /// Draws the searches from the needles, and scans all of the real load for them.
    pub fn scan(folder: &Folder, originals: &Originals, searches: usize) -> anyhow::Result<Answers> {
        let (spans, holders) = (originals.spans()?, holders(folder, originals)?);
        let (searches, all) = (draw(&of_needles(originals, &holders)?, searches)?, Question::default());
        let asked = searches.iter().flat_map(|it| [&it.plain].into_iter().chain(it.narrowed.iter().map(|it| &it.1)));
        let questions = Vec::from_iter(asked.chain([&all]));
        let queries = Vec::from_iter(questions.iter().map(|question| question.search(false)));
        let matcher = Matcher::new(queries.iter().map(|search| search.q.as_str()))?;
        let mut found = vec![vec![Matches::default(); originals.all.len()]; queries.len()];
        // With the newest first, few spans enter a page.
        for traces in Vec::from_iter((0..spans.traces()).rev()).chunks(4096) {
            println!("{} traces are left to scan", traces[0] + 1);
            let scan = |&trace| {
                spans.map_trace(trace, |span| {
                    let (hit, mut matching) = (hit_of(span), matcher.matches(span));
                    matching.retain(|&query| passes(&queries[query as usize], &hit));
                    (key_of(&hit), trace, matching)
                })
            };
            for (key, trace, queries) in traces.par_iter().with_max_len(4).flat_map_iter(scan).collect::<Vec<_>>() {
                let original = *holders.get(&key).with_context(|| format!("the real load lacks span {key:x?}"))?;
                for query in queries {
                    let matches = &mut found[query as usize][original];
                    matches.count += 1;
                    matches.offer(Reverse((key, trace)));
                }
            }
        }
        let matches = HashMap::<_, _>::from_iter(questions.into_iter().cloned().zip(found));
        let sent: u64 = matches[&all].iter().map(|matches| matches.count).sum();
        ensure!(sent == holders.len() as u64, "the real load has {} spans, and was sent {sent}", holders.len());
        Ok(Answers { searches, matches })
    }

    /// The searches, all for the first team. Any stretch of them has about the burst's mix.
    pub fn searches(&self, are_narrowed: bool) -> impl ExactSizeIterator<Item = Ask> {
        self.searches.iter().map(move |Drawn { kind, count, plain, narrowed }| {
            let narrowed = narrowed.as_ref().filter(|_| are_narrowed);
            let (label, question) = narrowed.map_or((kind.name(), plain), |(how, question)| (how.name(), question));
            Ask { team: 0, label, search: question.search(*count) }
        })
    }

    /// Judges the part of each answer that is from its team's aliases. Spans on top start after every alias, so what is
    /// left is an answer about them alone. With it come the matches among the aliases, and what is wrong with their part.
    pub fn peel(&self, (originals, layouts): (&Originals, &[Layout]), shots: &[Shot]) -> (Vec<Shot>, Vec<Peeled>) {
        let spans = originals.spans().map_err(|error| format!("{error:#}"));
        let split = |shot: &Shot| {
            let (mut shot, mut verdict) = (shot.clone(), (0, None));
            if let (Ask { team, search, .. }, Ok(reply)) = (&shot.ask, &mut shot.tried.result) {
                let (layout, matches) = (&layouts[*team], &self.matches[&Question::of(search)]);
                let count: u64 = layout.aliases.iter().map(|alias| matches[alias.original].count).sum();
                let on_top = reply.hits.iter().take_while(|hit| hit.start_time_unix_nano > layout.end).count();
                let (hits, room) = (reply.hits.split_off(on_top), search.limit.saturating_sub(on_top));
                let too_low = reply.total.filter(|&total| total < count);
                let too_low = too_low.map(|total| format!("the total is {total}, and {count} match in aliases"));
                let wrong = spans.clone().and_then(|it| check(it, &page(layout, matches, room), &search.q, &hits));
                verdict = (count, too_low.or(wrong.err()));
                reply.total = reply.total.map(|total| total.saturating_sub(count));
            }
            (shot, verdict)
        };
        shots.par_iter().map(split).unzip()
    }

    /// Judges searches of teams with these aliases, and these spans on top.
    pub fn judge(
        &self,
        aliases: (&Originals, &[Layout]),
        live: &[Option<History>],
        shots: &[Shot],
    ) -> anyhow::Result<Vec<Sample>> {
        let (on_top, verdicts) = self.peel(aliases, shots);
        let mut samples = volley::judge(live, &on_top)?;
        for ((sample, shot), (count, wrong)) in samples.iter_mut().zip(shots).zip(verdicts) {
            sample.matches = sample.matches.map(|on_top| on_top + count);
            sample.wrong = wrong.map(|why| shot.describe(&why)).or(sample.wrong.take());
        }
        Ok(samples)
    }
}

/// How many spans of the aliases match a search, and what is wrong with that part of its answer.
pub type Peeled = (u64, Option<String>);

/// A span of an alias: its key there, the number of its trace, and its shift.
type Shifted = (Key, usize, i64);

/// The newest matches among a team's aliases.
fn page(layout: &Layout, matches: &[Matches], limit: usize) -> Vec<Shifted> {
    let mut all = BinaryHeap::from_iter(layout.aliases.iter().flat_map(|alias| {
        matches[alias.original].newest.iter().map(|&Reverse(((start, trace_id, span_id), trace))| {
            ((start.wrapping_add_signed(alias.shift), trace_id, span_id), trace, alias.shift)
        })
    }));
    std::iter::from_fn(|| all.pop()).take(limit).collect()
}

/// Compares hits with their spans, snippets included.
fn check(spans: &Spans, page: &[Shifted], query: &str, hits: &[Hit]) -> Result<(), String> {
    let (expected, got) = (Vec::from_iter(page.iter().map(|span| span.0)), Vec::from_iter(hits.iter().map(key_of)));
    if let Some(at) = (0..=got.len()).find(|&at| got.get(at) != expected.get(at)) {
        return Err(format!("hit {at} of the aliases is {:x?}, not {:x?}", got.get(at), expected.get(at)));
    }
    let (matcher, mut traces) = (Matcher::new([query]).map_err(|error| error.to_string())?, HashMap::new());
    for (hit, &(key, trace, shift)) in hits.iter().zip(page) {
        let trace = traces.entry(trace).or_insert_with(|| spans.trace(trace));
        let span = trace.iter().find(|it| it.span.span_id == key.2.to_be_bytes()).ok_or("the spans have changed")?;
        let mut expected = Hit { snippets: hit.snippets.clone(), ..hit_of(span) };
        for time in [&mut expected.start_time_unix_nano, &mut expected.end_time_unix_nano] {
            *time = time.wrapping_add_signed(shift);
        }
        if *hit != expected {
            return Err(format!("got {hit:?}, expected {expected:?}"));
        }
        let checked = matcher.check_snippets(0, &matcher.leaves_in(span), span, &hit.snippets);
        checked.map_err(|why| format!("{key:x?} {why}"))?;
    }
    Ok(())
}
