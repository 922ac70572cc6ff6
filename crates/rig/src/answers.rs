//! The oracle: one brute-force scan of the real load, from which the answer for any team of aliases follows.
//!
//! The scan is the harness's, on spans that are generated again. Only which original holds a span is taken from the segments,
//! and every span must be in exactly one.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use anyhow::{Context, ensure};
use futures::executor::block_on;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewrack_harness::client::{Hit, Search};
use tidewrack_harness::corpus::Spans;
use tidewrack_harness::figures::Sample;
use tidewrack_harness::oracle::{History, Key, Matcher, hit_of, key_of};
use tidewrack_harness::queries::{self, Ask, Kind};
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
    /// Each with its kind, and whether it asks for a count.
    searches: Vec<(String, Kind, bool)>,
    /// By query, and then by original. The empty query is among them.
    matches: HashMap<String, Vec<Matches>>,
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
    let (spans, mut is_within) = (originals.spans(), HashMap::new());
    for (key, original) in holders {
        *is_within.entry(key.1.to_be_bytes()).or_insert(true) &= originals.needles.contains(original);
    }
    let picked =
        Vec::from_iter((0..spans.traces()).filter(|&at| is_within.get(&spans.generated(at).id()) == Some(&true)));
    ensure!(
        !picked.is_empty(),
        "no trace lies in the needles alone; build the rig with more of them, or fewer --agents"
    );
    println!("the searches are drawn from {} traces", picked.len());
    Ok(Spans { picked, ..spans })
}

impl Answers {
    pub const NAME: &str = "answers";

    /// Draws the searches from the needles, and scans all of the real load for them.
    pub fn scan(folder: &Folder, originals: &Originals, searches: usize) -> anyhow::Result<Answers> {
        let (spans, holders) = (originals.spans(), holders(folder, originals)?);
        let asks = queries::incident(&[&of_needles(originals, &holders)?], &Kind::ALL, searches, originals.model.seed)?;
        let queries = Vec::from_iter(asks.iter().map(|ask| ask.search.q.as_str()).chain([""]));
        let matcher = Matcher::new(queries.iter().copied())?;
        let mut found = vec![vec![Matches::default(); originals.all.len()]; queries.len()];
        // With the newest first, few spans enter a page.
        for traces in Vec::from_iter((0..spans.traces()).rev()).chunks(4096) {
            println!("{} traces are left to scan", traces[0] + 1);
            let scan = |&trace| spans.map_trace(trace, |span| (key_of(&hit_of(span)), trace, matcher.matches(span)));
            for (key, trace, queries) in traces.par_iter().with_max_len(4).flat_map_iter(scan).collect::<Vec<_>>() {
                let original = *holders.get(&key).with_context(|| format!("the real load lacks span {key:x?}"))?;
                for query in queries {
                    let matches = &mut found[query as usize][original];
                    matches.count += 1;
                    matches.offer(Reverse((key, trace)));
                }
            }
        }
        let matches = HashMap::<_, _>::from_iter(queries.iter().map(|&query| query.to_owned()).zip(found));
        let sent: u64 = matches[""].iter().map(|matches| matches.count).sum();
        ensure!(sent == holders.len() as u64, "the real load has {} spans, and was sent {sent}", holders.len());
        let kept = |Ask { label, search, .. }| {
            Some((search.q, Kind::ALL.into_iter().find(|kind| kind.name() == label)?, search.count))
        };
        Ok(Answers { searches: asks.into_iter().filter_map(kept).collect(), matches })
    }

    /// The searches, all for the first team. Any stretch of them has about the burst's mix.
    pub fn searches(&self) -> impl ExactSizeIterator<Item = Ask> {
        let ask = |(query, kind, count): &(String, Kind, bool)| Ask {
            team: 0,
            label: kind.name(),
            search: Search { count: *count, ..Search::new(query) },
        };
        self.searches.iter().map(ask)
    }

    /// Judges the part of each answer that is from its team's aliases. Spans on top start after every alias, so what is
    /// left is an answer about them alone. With it come the matches among the aliases, and what is wrong with their part.
    pub fn peel(&self, (originals, layouts): (&Originals, &[Layout]), shots: &[Shot]) -> (Vec<Shot>, Vec<Peeled>) {
        let split = |shot: &Shot| {
            let (mut shot, mut verdict) = (shot.clone(), (0, None));
            if let (Ask { team, search, .. }, Ok(reply)) = (&shot.ask, &mut shot.tried.result) {
                let (layout, matches) = (&layouts[*team], &self.matches[&search.q]);
                let count: u64 = layout.aliases.iter().map(|alias| matches[alias.original].count).sum();
                let on_top = reply.hits.iter().take_while(|hit| hit.start_time_unix_nano > layout.end).count();
                let (hits, room) = (reply.hits.split_off(on_top), search.limit.saturating_sub(on_top));
                let too_low = reply.total.filter(|&total| total < count);
                let too_low = too_low.map(|total| format!("the total is {total}, and {count} match in aliases"));
                verdict = (count, too_low.or(check(originals, &page(layout, matches, room), &search.q, &hits).err()));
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
fn check(originals: &Originals, page: &[Shifted], query: &str, hits: &[Hit]) -> Result<(), String> {
    let (expected, got) = (Vec::from_iter(page.iter().map(|span| span.0)), Vec::from_iter(hits.iter().map(key_of)));
    if let Some(at) = (0..=got.len()).find(|&at| got.get(at) != expected.get(at)) {
        return Err(format!("hit {at} of the aliases is {:x?}, not {:x?}", got.get(at), expected.get(at)));
    }
    let (matcher, mut traces) = (Matcher::new([query]).map_err(|error| error.to_string())?, HashMap::new());
    for (hit, &(key, trace, shift)) in hits.iter().zip(page) {
        let trace = traces.entry(trace).or_insert_with(|| originals.spans().trace(trace));
        let span = trace.iter().find(|it| it.span.span_id == key.2.to_be_bytes()).ok_or("the generator has changed")?;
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
