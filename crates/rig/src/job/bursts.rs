//! The searches of each burst, and what became of them.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;

use anyhow::{Context, ensure};
use flate2::{Compression, write::GzEncoder};
use serde_json::Value;
use tidewrack_harness::client::{Client, Team};
use tidewrack_harness::commands::fleet::{BURST_WINDOW, SEARCHING_TEAMS};
use tidewrack_harness::figures::{Sample, latency, percentile};
use tidewrack_harness::narrowing;
use tidewrack_harness::queries::{self, Ask, Kind};
use tidewrack_harness::rng::{Rng, zipf_shares};
use tidewrack_harness::volley::{self, Shot};

use super::faults::Spell;
use super::options::{Burst, Job, SECOND};
use crate::answers::Answers;

/// How many of the largest teams search.
pub fn searching_teams(job: &Job) -> usize {
    job.options.traffic.teams.min(SEARCHING_TEAMS)
}

/// Gives a team the search at this place, or else the next of its kind that the team has not had. Teams share no object and
/// no cache, so another team's having made it saves nothing.
fn unasked(all: &[Ask], (place, team): (usize, usize), asked: &mut HashSet<(usize, usize)>) -> Option<Ask> {
    let kind = |at: usize| (all[at].label, all[at].search.count);
    let mut places = (place..place + all.len()).map(|at| at % all.len());
    let found = places.find(|&at| kind(at) == kind(place % all.len()) && asked.insert((team, at)))?;
    Some(Ask { team, ..all[found].clone() })
}

/// Each burst's searches, of which no team makes one twice. They are the rig's, or else are drawn from the spans with this
/// seed that are sent before the first.
pub fn draw(job: &Job, answers: Option<&Answers>, seed: u64) -> anyhow::Result<Vec<Vec<Ask>>> {
    let (needed, traffic) = (job.bursts().map(|burst| burst.searches).sum(), &job.options.traffic);
    let (activity, mut rng) = (zipf_shares(searching_teams(job)), Rng::new(&[]));
    let lanes = traffic.lanes(1).into_iter().take(activity.len());
    let spans = Vec::from_iter(lanes.map(|lane| traffic.sent_by(seed, &lane, job.options.quiet)));
    let (spans, mut drawn, mut asked) = (Vec::from_iter(&spans), 0, HashSet::new());
    let on_top = if answers.is_none() { queries::incident(&spans, &Kind::ALL, needed, seed)? } else { Vec::new() };
    let draw = |burst: Burst| {
        let mut asks = match answers {
            Some(answers) => {
                let all = Vec::from_iter(answers.searches(burst.is_narrowed));
                let ask = |place| unasked(&all, (place, rng.weighted(&activity)), &mut asked);
                let asks: Option<_> = (drawn..drawn + burst.searches).map(ask).collect();
                asks.with_context(|| format!("the rig's {} searches are too few; build it with more", all.len()))?
            }
            None => Vec::from_iter(on_top.iter().skip(drawn).take(burst.searches).cloned()),
        };
        if burst.is_narrowed && answers.is_none() {
            narrowing::narrow(&mut asks, &spans, seed + drawn as u64)?;
        }
        drawn += asks.len();
        ensure!(asks.len() == burst.searches, "this takes {needed} searches, and only {drawn} could be drawn");
        asks.iter_mut().for_each(|ask| ask.search.count &= burst.has_counts);
        Ok(asks)
    };
    job.bursts().map(draw).collect()
}

/// A burst that has ended. Its lists are by search.
pub struct Fired {
    /// Its place among all.
    pub index: usize,
    pub at: u64,
    pub is_beside_ingest: bool,
    /// The titles of its own faults, and of those that still went on.
    faults: Vec<String>,
    pub shots: Vec<Shot>,
    pub samples: Vec<Sample>,
    /// The node that each was first sent to.
    pub first_nodes: Vec<usize>,
    /// When each ended, in seconds from the burst's start.
    ends: Vec<f64>,
    /// Whether all of its answer has been checked.
    pub are_whole: Vec<bool>,
}

impl Fired {
    /// Sends a burst to these nodes, at a time.
    pub async fn fire(
        job: &Job,
        (index, at): (usize, u64),
        (client, nodes): (&Client, &[usize]),
        (teams, asks): (&[Team], &[Ask]),
    ) -> anyhow::Result<Fired> {
        job.sleep_until(at).await;
        let first = Rng::new(&[index as u64]).below(nodes.len());
        let shots = volley::open_loop(&client.starting_at(first), teams, asks, BURST_WINDOW).await?;
        Ok(Fired {
            index,
            at,
            is_beside_ingest: index >= job.options.idle_bursts.len() && !job.options.loads.is_empty(),
            faults: Vec::new(),
            samples: shots.iter().map(Shot::sample).collect(),
            first_nodes: nodes.iter().copied().cycle().skip(first).take(shots.len()).collect(),
            ends: shots.iter().map(|shot| job.clock.at(shot.received).saturating_sub(at) as f64 / 1e9).collect(),
            are_whole: vec![false; shots.len()],
            shots,
        })
    }

    pub fn note_faults(&mut self, job: &Job, spells: &[Spell]) {
        let met = |number| spells.iter().any(|spell| spell.fault == number && spell.overlaps(&self.window()));
        let own = job.options.faults.iter().enumerate().filter(|(at, fault)| fault.burst == self.index || met(*at));
        self.faults = own.map(|(_, fault)| fault.title()).collect();
    }

    pub fn has_counts(&self) -> bool {
        self.samples.iter().any(|sample| sample.count)
    }

    pub fn name(&self) -> String {
        format!("burst {}", self.index + 1)
    }

    /// What sets it apart from the main job's.
    pub fn title(&self, job: &Job) -> String {
        let mut parts = vec![self.samples.len().to_string()];
        parts.extend((!self.has_counts()).then(|| "no counts".into()));
        parts.extend(job.bursts().nth(self.index).filter(|it| it.is_narrowed).map(|_| "narrowed".into()));
        parts.extend((!self.is_beside_ingest).then(|| "no ingest".into()));
        parts.extend(self.faults.iter().cloned());
        parts.join(", ")
    }

    /// The seconds after which this share of its searches had ended.
    pub fn ended(&self, share: f64) -> f64 {
        percentile(self.ends.iter().copied(), share)
    }

    /// From its start until then.
    pub fn until(&self, share: f64) -> Range<u64> {
        self.at..self.at + (self.ended(share) * 1e9) as u64 + 1
    }

    /// The whole seconds that hold it.
    pub fn window(&self) -> Range<u64> {
        self.at..self.until(1.0).end.next_multiple_of(SECOND)
    }

    pub fn headline(&self, job: &Job) -> String {
        let of = |count: bool, p| latency(self.samples.iter().filter(|sample| sample.count == count), p);
        let counts = format!("counts' median {:.0} ms, slowest {:.0}; ", of(true, 0.5), of(true, 1.0));
        format!(
            "{} ({}): top 20's median {:.0} ms, p99 {:.0}; {}{} failed, {} refusals; all had ended after {:.1} s",
            self.name().to_uppercase(),
            self.title(job),
            of(false, 0.5),
            of(false, 0.99),
            if self.has_counts() { &counts } else { "" },
            self.samples.iter().filter(|sample| sample.failed.is_some()).count(),
            self.samples.iter().map(|sample| sample.refusals).sum::<u32>(),
            self.ended(1.0),
        )
    }
}

/// Rounds numbers, and drops what is zero or unset.
fn shorten(value: &mut Value) {
    match value {
        Value::Number(number) if number.is_f64() => *value = (number.as_f64().unwrap_or(0.0).round() as i64).into(),
        Value::String(text) => text.truncate(text.floor_char_boundary(200)),
        Value::Object(fields) => {
            fields.values_mut().for_each(shorten);
            fields.retain(|_, field| !field.is_null() && *field != 0 && *field != false);
        }
        _ => {}
    }
}

/// Writes a line of JSON for each search, in the order of the rig's.
pub fn write(job: &Job, bursts: &[Fired]) -> anyhow::Result<()> {
    let file = File::create(job.options.out.join("searches.jsonl.gz"))?;
    let mut file = BufWriter::new(GzEncoder::new(file, Compression::default()));
    for burst in bursts {
        for ((sample, &node), shot) in burst.samples.iter().zip(&burst.first_nodes).zip(&burst.shots) {
            let cause = |text: &String| text.split("; the search was").next().unwrap_or(text).to_owned();
            let (first_refusal, failed) = (sample.first_refusal.as_ref().map(cause), sample.failed.as_ref().map(cause));
            let mut line = serde_json::to_value(Sample { first_refusal, failed, ..sample.clone() })?;
            (line["burst"], line["first_node"]) = ((burst.index + 1).into(), job.places[node].name.as_str().into());
            shorten(&mut line);
            line["search"] = serde_json::to_value(&shot.ask.search)?;
            writeln!(file, "{line}")?;
        }
    }
    file.into_inner().map_err(|error| error.into_error())?.finish()?;
    Ok(())
}

#[test]
fn a_team_makes_no_search_twice_and_keeps_to_the_mix() {
    use tidewrack_harness::client::Search;

    let all =
        ["a", "b", "c", "d"].map(|q| Ask { team: 0, label: "", search: Search { count: q == "c", ..Search::new(q) } });
    let mut asked = HashSet::new();
    let turns = [(0, 0), (1, 0), (2, 0), (3, 1), (4, 1), (5, 0), (6, 1), (6, 0)];
    let made = turns.map(|turn| unasked(&all, turn, &mut asked).map_or("-".into(), |ask| ask.search.q));
    assert_eq!(made.concat(), "abcdadc-");
}
