//! Searches that investigators would make, drawn from the text of a corpus.
//!
//! A phrase's rarity can't be told from its words, so several times too many candidates are drawn, the oracle counts
//! them in a sample of the team's traces, and those that fit their kind best are kept.

use std::collections::{HashMap, HashSet};

use anyhow::ensure;
use rayon::prelude::*;

use crate::client::{Order, Search};
use crate::corpus::Spans;
use crate::oracle::text::{Number, decoded, readings, spaced, typed_values, uncoloured, values};
use crate::oracle::{Matcher, hit_of};
use crate::otlp::Record;
use crate::rng::{Rng, zipf_shares};

/// How many of a team's commonest words count as very common.
const COMMON_WORDS: usize = 200;
/// A common phrase is in at least one span of this many.
const COMMON_ONE_IN: usize = 20;
const SURPLUS: usize = 4;

/// The kinds of search.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, clap::ValueEnum, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// An id that one or two traces hold.
    Id,
    /// A term that no span holds.
    Absent,
    /// Three to six very common words that few traces have in that order.
    RarePhrase,
    /// 20 to 200 tokens, pasted with their punctuation.
    Passage,
    /// Two or three words that at least one span in twenty holds.
    CommonPhrase,
    /// Words, ids and phrases joined by AND, OR and NOT.
    Boolean,
    /// Seven to twelve very common words that few traces have in that order.
    LongPhrase,
    /// Such a phrase with one word changed for another very common one, so that hardly any span has it.
    NearMiss,
}

impl Kind {
    /// All the kinds in the incident burst, which has equal parts of each.
    pub const ALL: [Kind; 6] =
        [Kind::Id, Kind::Absent, Kind::RarePhrase, Kind::Passage, Kind::CommonPhrase, Kind::Boolean];

    /// Its name in reports.
    pub fn name(self) -> &'static str {
        ["id", "absent", "rare-phrase", "passage", "common-phrase", "boolean", "long-phrase", "near-miss"]
            [self as usize]
    }
}

/// A search to make.
#[derive(Debug, Clone)]
pub struct Ask {
    /// The index of the team that makes it.
    pub team: usize,
    /// The row of the report that it belongs to.
    pub label: &'static str,
    /// The search.
    pub search: Search,
}

/// The text as a quoted phrase.
pub fn quote(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
}

fn is_word(token: &str) -> bool {
    token.chars().all(char::is_alphabetic)
}

/// A span's longest value, decoded, and its field.
pub(crate) fn longest_value(record: &Record) -> (String, String) {
    let mut longest = (String::new(), String::new());
    values(record, |field, value| {
        if value.len() > longest.1.len() {
            longest = (field.to_owned(), value.to_owned());
        }
    });
    (longest.0, uncoloured(&decoded(&longest.1)).into_owned())
}

/// Draws queries from one team's spans.
pub struct Drawer<'a> {
    spans: &'a Spans,
    common: HashSet<String>,
}

impl<'a> Drawer<'a> {
    /// Learns the team's common words.
    pub fn new(spans: &'a Spans, rng: &mut Rng) -> anyhow::Result<Drawer<'a>> {
        let mut drawer = Drawer { spans, common: HashSet::new() };
        let mut counts: HashMap<String, usize> = HashMap::new();
        for _ in 0..60 {
            for word in spaced(&drawer.excerpt(rng)?.1).split_whitespace().filter(|token| is_word(token)) {
                *counts.entry(word.to_owned()).or_default() += 1;
            }
        }
        let mut ranked: Vec<(usize, String)> = counts.into_iter().map(|(word, count)| (count, word)).collect();
        ranked.sort_unstable();
        drawer.common = ranked.into_iter().rev().take(COMMON_WORDS).map(|(_, word)| word).collect();
        Ok(drawer)
    }

    /// A field and up to 8 KB of its value, from anywhere in the team's history.
    fn excerpt(&self, rng: &mut Rng) -> anyhow::Result<(String, String)> {
        let trace = self.spans.any_trace(rng)?;
        let (field, text) = longest_value(rng.pick(&trace));
        let from = text.ceil_char_boundary(rng.below(text.len().saturating_sub(4000).max(1)));
        let mut excerpt = &text[from..text.floor_char_boundary(from + 8000)];
        if from > 0 {
            excerpt = excerpt.trim_start_matches(char::is_alphanumeric);
        }
        if from + 8000 < text.len() {
            excerpt = excerpt.trim_end_matches(char::is_alphanumeric);
        }
        Ok((field, excerpt.to_owned()))
    }

    /// A run of `len` words of the text, all very common or none.
    fn run(&self, text: &str, len: usize, common: bool, rng: &mut Rng) -> Option<String> {
        let tokens = spaced(text);
        let tokens: Vec<&str> = tokens.split_whitespace().collect();
        let fits = |run: &&[&str]| run.iter().all(|token| is_word(token) && self.common.contains(*token) == common);
        let runs: Vec<&[&str]> = tokens.windows(len).filter(fits).collect();
        (!runs.is_empty()).then(|| rng.pick(&runs).join(" "))
    }

    fn boolean(&self, text: &str, rng: &mut Rng) -> Option<String> {
        let shape = rng.below(6);
        let mut run = |len, common| self.run(text, len, common, rng);
        Some(match shape {
            0 => format!("{} {}", run(1, false)?, run(1, false)?),
            1 => format!("\"{}\" AND {}", run(2, true)?, run(1, false)?),
            2 => format!("({} OR {}) NOT {}", run(1, false)?, run(1, false)?, run(1, false)?),
            3 => format!("\"{}\" OR \"{}\"", run(4, true)?, run(2, false)?),
            4 => format!("{} NOT \"{}\"", run(1, false)?, run(2, true)?),
            _ => format!("{} ({} OR {})", run(1, true)?, id(text, rng)?, absent(rng)),
        })
    }

    fn near_miss(&self, text: &str, rng: &mut Rng) -> Option<String> {
        let (phrase, other) = (self.run(text, rng.between(7, 12), true, rng)?, self.run(text, 1, true, rng)?);
        let mut words: Vec<&str> = phrase.split(' ').collect();
        let place = rng.below(words.len());
        (std::mem::replace(&mut words[place], &other) != other).then(|| quote(&words.join(" ")))
    }

    fn draw_from(&self, kind: Kind, text: &str, rng: &mut Rng) -> Option<String> {
        match kind {
            Kind::Id => id(text, rng),
            Kind::Absent => Some(absent(rng)),
            Kind::RarePhrase => Some(quote(&self.run(text, rng.between(3, 6), true, rng)?)),
            Kind::Passage => passage(text, rng),
            Kind::CommonPhrase => Some(quote(&self.run(text, 2 + usize::from(rng.chance(0.3)), true, rng)?)),
            Kind::Boolean => self.boolean(text, rng),
            Kind::LongPhrase => Some(quote(&self.run(text, rng.between(7, 12), true, rng)?)),
            Kind::NearMiss => self.near_miss(text, rng),
        }
    }

    /// A query of about that kind, and a field that holds its text. A team without such text gets an absent term.
    pub fn draw(&self, kind: Kind, rng: &mut Rng) -> anyhow::Result<(String, String)> {
        for _ in 0..if kind == Kind::Absent { 0 } else { 40 } {
            let (field, text) = self.excerpt(rng)?;
            if let Some(query) = self.draw_from(kind, &text, rng) {
                return Ok((query, field));
            }
        }
        Ok((absent(rng), "name".into()))
    }

    /// Distinct queries of these kinds, in order.
    pub fn choose(&self, kinds: &[Kind], rng: &mut Rng) -> anyhow::Result<Vec<String>> {
        let judged = |kind| !matches!(kind, Kind::Absent | Kind::Passage | Kind::Boolean);
        let wanted = kinds.iter().flat_map(|&kind| vec![kind; if judged(kind) { SURPLUS } else { 1 }]);
        let seeded: Vec<(Kind, u64)> = wanted.map(|kind| (kind, rng.bits())).collect();
        let draw = |&(kind, seed): &(Kind, u64)| Ok((kind, self.draw(kind, &mut Rng::new(&[seed]))?.0));
        let mut drawn = seeded.par_iter().map(draw).collect::<anyhow::Result<Vec<(Kind, String)>>>()?;
        let mut distinct = HashSet::new();
        drawn.retain(|(_, query)| distinct.insert(query.clone()));
        let (counts, sampled) = self.sample(&drawn)?;
        let misfit = |&index: &usize| match (drawn[index].0, counts[index]) {
            (Kind::Id | Kind::RarePhrase | Kind::LongPhrase, (traces, _)) => traces.saturating_sub(1),
            (Kind::NearMiss, (traces, _)) => traces,
            (Kind::CommonPhrase, (_, spans)) => (sampled / COMMON_ONE_IN).saturating_sub(spans),
            _ => 0,
        };
        let mut best: Vec<usize> = (0..drawn.len()).collect();
        best.sort_by_key(misfit);
        // Shuffled, or the first burst would get the best fits and the last one the worst.
        let mut order: Vec<usize> = (0..kinds.len()).collect();
        rng.shuffle(&mut order);
        let mut chosen = vec![String::new(); kinds.len()];
        for place in order {
            let kind = kinds[place];
            let mut next =
                best.iter().position(|&index| drawn[index].0 == kind).map(|at| drawn[best.remove(at)].1.clone());
            for _ in 0..100 {
                if next.is_none() {
                    next = Some(self.draw(kind, rng)?.0).filter(|query| distinct.insert(query.clone()));
                }
            }
            chosen[place] = next.unwrap_or_else(|| absent(rng));
        }
        Ok(chosen)
    }

    /// How many traces and spans of a sample each query matches, and how many spans the sample has.
    fn sample(&self, drawn: &[(Kind, String)]) -> anyhow::Result<(Vec<(usize, usize)>, usize)> {
        let matcher = Matcher::new(drawn.iter().map(|(_, query)| query.as_str()))?;
        let step = (self.spans.traces() / 60).clamp(1, 16.max(self.spans.traces() / 600));
        let traces = (0..self.spans.traces()).into_par_iter().step_by(step);
        let traces: Vec<Vec<Vec<u32>>> =
            traces.map(|index| self.spans.map_trace(index, |span| matcher.matches(span))).collect();
        let mut counts = vec![(0, 0); drawn.len()];
        for trace in &traces {
            let mut in_trace = HashSet::new();
            for &query in trace.iter().flatten() {
                counts[query as usize].0 += usize::from(in_trace.insert(query));
                counts[query as usize].1 += 1;
            }
        }
        Ok((counts, traces.iter().map(Vec::len).sum()))
    }

    /// A phrase that runs through the place where the two readings of some value part: in one of them, or from one
    /// into the other. `None` if the team has next to no such values.
    fn beside_escape(&self, rng: &mut Rng) -> anyhow::Result<Option<String>> {
        for _ in 0..20 {
            let (trace, mut pairs) = (self.spans.any_trace(rng)?, Vec::new());
            values(rng.pick(&trace), |_, value| {
                let both: Vec<String> = readings(value).map(|reading| spaced(&reading)).collect();
                pairs.extend(<[String; 2]>::try_from(both).ok().filter(|[first, second]| first != second));
            });
            let Some(pair) = pairs.get(rng.below(pairs.len().max(1))) else { continue };
            let [first, second] = pair.each_ref().map(|tokens| Vec::from_iter(tokens.split_whitespace()));
            let same = first.iter().zip(&second).take_while(|(a, b)| a == b).count();
            let [start, rest] = [0; 2].map(|_| if rng.chance(0.8) { &second } else { &first });
            let (before, after) = (*rng.pick(&[0, 0, 1, 3, 20]), *rng.pick(&[0, 0, 1, 6, 150]));
            let tokens = start.iter().take(same + 1).skip(same.saturating_sub(before));
            let tokens: Vec<&str> = tokens.chain(rest.iter().skip(same + 1).take(after)).copied().collect();
            let phrase = tokens.join(" ");
            if (1..8000).contains(&phrase.len()) {
                return Ok(Some(quote(&phrase)));
            }
        }
        Ok(None)
    }

    /// One to fourteen tokens of some value, of which the last is cut short, perhaps in a field.
    fn prefix(&self, field: &str, rng: &mut Rng) -> anyhow::Result<Option<String>> {
        let tokens = spaced(&self.excerpt(rng)?.1);
        let tokens: Vec<&str> = tokens.split_whitespace().collect();
        let fits = |run: &&[&str]| run.iter().all(|token| token.is_ascii()) && run[run.len() - 1].len() >= 3;
        let runs: Vec<&[&str]> = tokens.windows(*rng.pick(&[1, 1, 2, 3, 8, 14])).filter(fits).collect();
        let Some(run) = runs.get(rng.below(runs.len().max(1))) else { return Ok(None) };
        let (word, cut) = (run.join("_"), rng.below(run[run.len() - 1].len() - 2));
        let field = if rng.chance(0.3) { format!("@{}:", quote(field)) } else { String::new() };
        Ok(Some(format!("{field}{}*", &word[..word.len() - cut])))
    }

    /// A search that uses the API's other options too. It always asks for a count.
    pub fn varied(&self, rng: &mut Rng) -> anyhow::Result<Search> {
        let kind = *rng.pick(&Kind::ALL);
        let (query, field) = self.draw(kind, rng)?;
        let trace = self.spans.any_trace(rng)?;
        let hit = hit_of(rng.pick(&trace));
        let nameable = kind != Kind::Boolean && !field.contains(|c: char| c.is_whitespace() || "\"():".contains(c));
        let mut search = Search::new(match rng.below(27) {
            0 | 1 if nameable => format!("@{field}:{query}"),
            2 if nameable => format!("{query} NOT @{field}:{query}"),
            3 => format!("NOT ({query})"),
            4 if spaced(&hit.name) != " " => format!("@name:{} OR ({query})", quote(&hit.name)),
            5 if rng.chance(0.5) => String::new(),
            6 if kind != Kind::Boolean => query.to_uppercase(),
            7..10 => self.beside_escape(rng)?.unwrap_or(query),
            10 | 11 => equality(rng.pick(&trace), rng),
            12 => format!("{} OR ({query}) NOT {}", equality(rng.pick(&trace), rng), equality(rng.pick(&trace), rng)),
            13 if kind != Kind::Boolean && !query.contains(['“', '”']) => {
                format!("@{}:“{}”", quote(&field), query.trim_matches('"'))
            }
            14 | 15 => self.prefix(&field, rng)?.unwrap_or(query),
            16 => comparison(&trace, rng),
            17 => format!("({query}) {} NOT {}", comparison(&trace, rng), comparison(&trace, rng)),
            18..23 => {
                let other = match rng.below(4) {
                    0 => equality(rng.pick(&trace), rng),
                    1 => comparison(&trace, rng),
                    _ => self.draw(*rng.pick(&Kind::ALL), rng)?.0,
                };
                match rng.below(6) {
                    0 => format!("TRACE({query})"),
                    1 => format!("({query}) NOT TRACE({other})"),
                    2 => format!("TRACE({query}) TRACE({other}) OR @name:={}", quote(&hit.name)),
                    3 => format!("({other}) TRACE({query})"),
                    _ => format!("({query}) TRACE({other})"),
                }
            }
            _ => query,
        });
        (search.count, search.limit) = (true, *rng.pick(&[0, 1, 20, 20, 20, 20, 100, 300]));
        search.snippets = rng.chance(0.8);
        match rng.below(16) {
            0..3 => search.order = Order::Oldest,
            3 => search.start = Some(hit.start_time_unix_nano),
            4 => search.end = Some(hit.start_time_unix_nano),
            5 => search.trace_id = Some(hit.trace_id),
            6 => search.status = Some(*rng.pick(&["unset", "ok", "error"])),
            7 => {
                search.min_duration_ms =
                    Some(hit.end_time_unix_nano.saturating_sub(hit.start_time_unix_nano) / 1_000_000)
            }
            8 => search.group_by = Some("trace"),
            9 => search = search.with_facets(),
            _ => {}
        }
        if rng.chance(0.2) {
            let (mut any, mut numeric) = (vec!["model".to_owned()], vec!["name".to_owned()]);
            typed_values(rng.pick(&trace), |field, _, number| {
                any.push(field.to_owned());
                numeric.extend(number.map(|_| field.to_owned()));
            });
            search.fields = vec![rng.pick(&any).clone(), rng.pick(&numeric).clone()];
            search.count_by.push(format!("@{}", rng.pick(&any)));
            search.sum = vec![format!("@{}", rng.pick(&numeric))];
        }
        Ok(search)
    }
}

/// `@field:=value` for one of a span's values, or for one that is nearly the same.
fn equality(record: &Record, rng: &mut Rng) -> String {
    let mut equalities = Vec::new();
    typed_values(record, |field, text, number| {
        let value = match (text.filter(|text| text.len() < 2000), number, rng.below(6)) {
            (_, Some(Number::Double(double)), _) => format!("{double:?}"),
            (_, Some(Number::Int(int)), 0) => format!("{int}.0"),
            (_, Some(Number::Int(int)), 1..3) => int.to_string(),
            (Some(text), _, 0) => quote(&text.to_uppercase()),
            (Some(text), _, 1) => quote(text.trim_end_matches(char::is_alphanumeric)),
            (Some(text), ..) => quote(text),
            (None, ..) => return,
        };
        equalities.push(format!("@{}:={value}", quote(field)));
    });
    rng.pick(&equalities).clone()
}

/// A comparison with one of a trace's numbers, or with one near it.
fn comparison(trace: &[Record], rng: &mut Rng) -> String {
    let mut numbers = vec![("name".to_owned(), "0".to_owned())];
    for record in trace.iter().take(50) {
        typed_values(record, |field, _, number| match number {
            Some(Number::Int(int)) => numbers.push((field.into(), format!("{int}{}", rng.pick(&["", "", ".0", ".5"])))),
            Some(Number::Double(double)) if double.is_finite() => numbers.push((field.into(), format!("{double:?}"))),
            _ => {}
        });
    }
    let (field, number) = rng.pick(&numbers);
    format!("@{}:{}{number}", quote(field), rng.pick(&["<", "<=", ">", ">="]))
}

fn absent(rng: &mut Rng) -> String {
    if rng.chance(0.5) {
        return format!("{:016x}", rng.bits());
    }
    (0..rng.between(10, 14)).map(|_| char::from(b'a' + rng.below(26) as u8)).collect()
}

fn id(text: &str, rng: &mut Rng) -> Option<String> {
    let is_id = |word: &&str| {
        let mixed = word.contains(|c: char| c.is_ascii_digit()) && word.contains(|c: char| c.is_ascii_alphabetic());
        let is_hex = word.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-');
        let is_code = word.len() == 6 && word.bytes().all(|byte| byte.is_ascii_digit() || byte.is_ascii_uppercase());
        mixed && !word.starts_with('-') && ((is_hex && (12..=64).contains(&word.len())) || is_code)
    };
    let ids: Vec<&str> = text.split(|c: char| !c.is_alphanumeric() && c != '-').filter(is_id).collect();
    (!ids.is_empty()).then(|| (*rng.pick(&ids)).to_owned())
}

fn passage(text: &str, rng: &mut Rng) -> Option<String> {
    let parts: Vec<&str> = text.split_inclusive(|c: char| c.is_ascii() && !c.is_ascii_alphanumeric()).collect();
    let (wanted, mut tokens, mut pasted) = (rng.between(20, 200), 0, String::new());
    for part in parts.iter().skip(rng.below(parts.len() / 2 + 1)) {
        let more = spaced(part).split_whitespace().count();
        if tokens + more > wanted {
            break;
        }
        tokens += more;
        pasted.push_str(part);
    }
    (tokens >= 20).then(|| quote(&pasted))
}

/// Top-20 searches in equal parts of `kinds`, from teams in proportion to `activity`. Every `count_every`th of each
/// kind also asks for a count. Any stretch of them has about the same mix, and no team repeats a query.
pub fn mix(
    teams: &[&Spans],
    activity: &[f64],
    kinds: &[Kind],
    (searches, count_every): (usize, usize),
    seed: u64,
) -> anyhow::Result<Vec<Ask>> {
    ensure!(!teams.is_empty() && !kinds.is_empty(), "searches need a team and a kind");
    let mut rng = Rng::new(&[seed, searches as u64]);
    // The cycle starts anywhere, so that many short lists add up to the right mix.
    let first = Rng::new(&[seed]).below(kinds.len() * count_every);
    let slot =
        |i: usize| (rng.weighted(activity), kinds[i % kinds.len()], (i / kinds.len()) % count_every == count_every - 1);
    let mut slots: Vec<(usize, Kind, bool)> = (first..first + searches).map(slot).collect();
    slots.chunks_mut(60).for_each(|stretch| rng.shuffle(stretch));
    let of_team = |(team, spans): (usize, &&Spans)| {
        let mut rng = Rng::new(&[seed, team as u64, 1]);
        let kinds: Vec<Kind> = slots.iter().filter(|slot| slot.0 == team).map(|slot| slot.1).collect();
        if kinds.is_empty() { Ok(Vec::new()) } else { Drawer::new(spans, &mut rng)?.choose(&kinds, &mut rng) }
    };
    let mut queries = teams.par_iter().enumerate().with_max_len(1).map(of_team).collect::<anyhow::Result<Vec<_>>>()?;
    queries.iter_mut().for_each(|queries| queries.reverse());
    let ask = |(team, kind, count): (usize, Kind, bool)| {
        Some(Ask { team, label: kind.name(), search: Search { count, ..Search::new(queries[team].pop()?) } })
    };
    Ok(slots.into_iter().filter_map(ask).collect())
}

/// One search of the incident burst in this many asks for a count.
pub const COUNT_EVERY: usize = 10;

/// The searches of incident bursts, in which activity follows team size.
pub fn incident(teams: &[&Spans], kinds: &[Kind], searches: usize, seed: u64) -> anyhow::Result<Vec<Ask>> {
    mix(teams, &zipf_shares(teams.len()), kinds, (searches, COUNT_EVERY), seed)
}
