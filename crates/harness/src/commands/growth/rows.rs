//! The searches whose cost is measured, by the row of the report that they belong to.

use crate::client::{Order, Search};
use crate::corpus::Spans;
use crate::queries::{Ask, Drawer, Kind};
use crate::rng::Rng;

/// The most bars that the web page draws.
const BARS: u64 = 100;
/// The kinds whose matches are everywhere, so that their counts grow with the team.
pub const WIDE: [Kind; 3] = [Kind::RarePhrase, Kind::CommonPhrase, Kind::Boolean];

/// Searches that are measured together. Those without a kind have the burst's kinds in equal parts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Row {
    /// The newest 20.
    Top(Kind),
    /// The oldest 20.
    Oldest,
    /// The newest 20 in any tenth of the team's history.
    Bounded,
    /// The newest 20, and the total.
    Count(Kind),
    /// The total in any tenth of the team's history.
    BoundedCount,
    /// What the web page asks for after its hits: the total, a histogram, and counts by service, name and status.
    /// It has the wide kinds in equal parts.
    Histogram,
}

impl Row {
    /// Every row, in the report's order.
    pub fn all() -> Vec<Row> {
        let kinds = || Kind::ALL.into_iter().chain([Kind::LongPhrase, Kind::NearMiss]);
        let tops = kinds().map(Row::Top).chain([Row::Oldest, Row::Bounded]);
        tops.chain(kinds().map(Row::Count)).chain([Row::BoundedCount, Row::Histogram]).collect()
    }

    fn label(self) -> &'static str {
        match self {
            Row::Top(kind) | Row::Count(kind) => kind.name(),
            Row::Oldest => "oldest",
            Row::Bounded | Row::BoundedCount => "time-bounds",
            Row::Histogram => "histogram",
        }
    }

    /// Whether its searches count every match.
    pub fn counts(self) -> bool {
        matches!(self, Row::Count(_) | Row::BoundedCount | Row::Histogram)
    }

    /// Its name in the report.
    pub fn name(self) -> String {
        format!("{}{}", self.label(), if self.counts() { " + count" } else { "" })
    }

    fn kinds(self, each: usize) -> Vec<Kind> {
        let kind = |number: usize| match self {
            Row::Top(kind) | Row::Count(kind) => kind,
            Row::Histogram => WIDE[number % WIDE.len()],
            _ => Kind::ALL[number % Kind::ALL.len()],
        };
        (0..if self.counts() { each / 2 } else { each }).map(kind).collect()
    }

    fn ask(self, query: String, spans: &Spans, rng: &mut Rng) -> Ask {
        let history = spans.ends.end - spans.ends.start;
        let mut search = Search { count: self.counts(), ..Search::new(query) };
        match self {
            Row::Top(_) | Row::Count(_) => {}
            Row::Oldest => search.order = Order::Oldest,
            Row::Bounded | Row::BoundedCount => {
                let start = spans.ends.start + (rng.unit() * 0.9 * history as f64) as u64;
                (search.start, search.end) = (Some(start), Some(start + history / 10));
            }
            Row::Histogram => {
                let histogram_interval_ms = Some(history.div_ceil(BARS * 1_000_000));
                search = Search { histogram_interval_ms, ..Search::count(search.q).with_facets() };
            }
        }
        Ask { team: 0, label: self.label(), search }
    }
}

/// Each row's searches of `spans`, no two with the same query: `each` top 20s, or half as many counts. The queries of
/// counts are drawn from `start`. With the same start at every size, their growth is not drowned by their variety.
pub fn draw(rows: &[Row], (start, spans): (&Spans, &Spans), each: usize, seed: u64) -> anyhow::Result<Vec<Vec<Ask>>> {
    let choose = |counts: bool, spans: &Spans| {
        let mut rng = Rng::new(&[seed, each as u64, 2, counts.into()]);
        let kinds: Vec<Kind> =
            rows.iter().filter(|row| row.counts() == counts).flat_map(|row| row.kinds(each)).collect();
        anyhow::Ok(Drawer::new(spans, &mut rng)?.choose(&kinds, &mut rng)?.into_iter())
    };
    let (mut queries, mut rng) = ([choose(false, spans)?, choose(true, start)?], Rng::new(&[seed, each as u64, 3]));
    let of_row = |row: &Row| {
        let queries = queries[usize::from(row.counts())].by_ref().take(row.kinds(each).len());
        queries.map(|query| row.ask(query, spans, &mut rng)).collect()
    };
    Ok(rows.iter().map(of_row).collect())
}

#[test]
fn long_phrases_match_and_near_misses_do_not() {
    let (spans, _) = crate::corpus::generated(crate::generate::Model::typical(1), 0, 4_000_000);
    let asks = draw(&[Row::Top(Kind::LongPhrase), Row::Top(Kind::NearMiss)], (&spans, &spans), 3, 0).unwrap().concat();
    assert!(asks.iter().all(|ask| (7..=12).contains(&ask.search.q.split(' ').count())), "{asks:?}");
    let matcher = crate::oracle::Matcher::new(asks.iter().map(|ask| ask.search.q.as_str())).unwrap();
    let matched: std::collections::BTreeSet<u32> = spans.all().iter().flat_map(|span| matcher.matches(span)).collect();
    assert_eq!(matched, [0, 1, 2].into());
}
