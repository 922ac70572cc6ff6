//! Which aliases each team has, when they start, and which directory and volume list them.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{anyhow, ensure};
use tidewrack_cluster::Shelving;
use tidewrack_harness::units::parse_bytes;

use crate::originals::Originals;

/// Where the nodes' lowest level of directories ends.
const FIRST_LEVEL: u64 = 8 << 30;
/// About the filter of a full segment.
const FULL_FILTER: u64 = 200_000_000;

#[derive(Debug, Default, clap::Args)]
#[command(next_help_heading = "Aliases", about = None, long_about = None)]
pub struct Shape {
    /// The input that the largest team addresses.
    #[arg(long, value_parser = parse_bytes, required_unless_present_any = ["segments", "real"])]
    size: Option<u64>,
    /// Instead, its number of segments.
    #[arg(long, conflicts_with = "size")]
    segments: Option<u32>,
    /// How many teams there are. Their sizes follow Zipf's law.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    teams: u32,
    /// Use only so many of the haystack's segments.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    distinct: Option<u32>,
    /// The columns of a directory at each level, largest first, if not as the nodes' merges leave them.
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
    levels: Vec<u32>,
    /// Spread the needles over only so many of the newest segments. In the real load they are the very newest.
    #[arg(long)]
    needles_within: Option<usize>,
    /// Use no aliases, but the real load's own bucket, to compare the two.
    #[arg(long, conflicts_with_all = ["size", "segments", "teams", "distinct", "levels", "needles_within"])]
    pub real: bool,
}

#[derive(Debug, Clone, Copy)]
pub struct Alias {
    pub original: usize,
    /// The nanoseconds that are added to its times.
    pub shift: i64,
}

/// One team.
#[derive(Debug)]
pub struct Layout {
    /// Newest first.
    pub aliases: Vec<Alias>,
    /// Each lists a range of those.
    pub directories: Vec<Range<usize>>,
    /// The aliases in each volume, oldest first, and then those that have a single column.
    pub volumes: Vec<Vec<usize>>,
    /// No alias starts later, and every span on top does.
    pub end: u64,
}

impl Layout {
    /// Each directory's originals.
    pub fn columns(&self) -> impl Iterator<Item = Vec<usize>> {
        self.directories.iter().map(|range| self.aliases[range.clone()].iter().map(|alias| alias.original).collect())
    }

    /// The originals of a volume's aliases.
    pub fn originals(&self, aliases: &[usize]) -> Vec<usize> {
        aliases.iter().map(|&alias| self.aliases[alias].original).collect()
    }

    /// Its segments, directories and volumes, in words.
    pub fn describe(&self) -> String {
        let (wide, single): (Vec<_>, Vec<_>) = self.volumes.iter().map(Vec::len).partition(|&width| width > 1);
        format!(
            "{} segments, in directories of {:?}, {} volumes of {} and {} single columns",
            self.aliases.len(),
            Vec::from_iter(self.directories.iter().map(Range::len)),
            wide.len(),
            wide.first().unwrap_or(&0),
            single.len()
        )
    }
}

/// The volumes that nodes with these arguments keep.
pub fn shelving(arguments: &[String]) -> anyhow::Result<Shelving> {
    let given = arguments.iter().rev().find_map(|argument| argument.strip_prefix("--shelving="));
    given.map_or(Ok(Shelving::USUAL), str::parse).map_err(|why| anyhow!("--shelving: {why}"))
}

/// What each column adds to the length of a directory. Nodes go by lengths when they merge, cache and ask directories, so
/// those of small segments are filled up with zeros.
pub fn column_bytes(originals: &Originals) -> u64 {
    let filters = originals.haystack.iter().map(|&index| originals.all[index].filter.stored());
    FULL_FILTER.max(filters.sum::<u64>() / originals.haystack.len() as u64)
}

impl Shape {
    /// So many teams, of which the largest has this size, or else these segments.
    pub fn new(size: u64, segments: Option<u32>, teams: u32) -> Shape {
        Shape { size: Some(size), segments, teams, ..Shape::default() }
    }

    /// Each team's layout, largest first. The newest alias starts at `end` at the latest.
    pub fn lay_out(&self, originals: &Originals, shelving: Shelving, end: u64) -> anyhow::Result<Vec<Layout>> {
        if self.real {
            let aliases = (0..originals.all.len()).map(|original| Alias { original, shift: 0 }).collect();
            return Ok(vec![Layout { aliases, directories: Vec::new(), volumes: Vec::new(), end: originals.end }]);
        }
        let (most, segment) = (originals.haystack.len(), |index: usize| &originals.all[index].segment);
        let distinct = self.distinct.map_or(most, |distinct| distinct as usize);
        ensure!(distinct <= most, "--distinct is {distinct}, and the haystack has {most} segments");
        let haystack = &originals.haystack[..distinct];
        let mean = haystack.iter().map(|&index| segment(index).input_bytes as f64).sum::<f64>() / distinct as f64;
        let largest = self.segments.map_or(self.size.unwrap_or(0) as f64 / mean, f64::from);
        let mut levels = Vec::from_iter(self.levels.iter().map(|&columns| columns as usize));
        if levels.is_empty() {
            levels.extend([64, 16, 4, 1].map(|times| times * FIRST_LEVEL.div_ceil(column_bytes(originals)) as usize));
        }
        let (rhythm, mean_gap) = (originals.rhythm(), originals.time_for(mean as u64) as f64);
        let team = |rank: u32| {
            let segments = ((largest / f64::from(rank)).round() as usize).max(1);
            let (directories, within) =
                (directories(segments, &levels), self.needles_within.unwrap_or(segments).min(segments));
            let mut last_start = end;
            let alias = |(original, share): (usize, &f64)| {
                let shift = last_start.wrapping_sub(segment(original).last_start) as i64;
                // With the same shift, two aliases of one original would have the same spans.
                last_start = last_start.saturating_sub((share * mean_gap) as u64 + 1);
                Alias { original, shift }
            };
            let order = order(&directories, (&originals.needles, within), haystack);
            let suited =
                order.iter().copied().enumerate().filter(|&(_, original)| originals.all[original].has_column());
            let volumes = volumes(suited.collect(), shelving);
            let aliases = order.into_iter().zip(rhythm.iter().cycle()).map(alias).collect();
            ensure!(last_start >> 57 > 0, "so many aliases reach back too far; build the rig with more --agents");
            Ok(Layout { aliases, directories, volumes, end })
        };
        (1..=self.teams).map(team).collect()
    }
}

/// Divides segments as merges would: the oldest are in the highest level, each other level has two directories at most, and
/// what is left has three.
fn directories(segments: usize, levels: &[usize]) -> Vec<Range<usize>> {
    let (mut bounds, mut left) = (BTreeSet::from([0, segments]), segments);
    for &columns in levels {
        while left >= columns {
            left -= columns;
            bounds.extend((columns == levels[0] || left < 2 * columns).then_some(left));
        }
    }
    bounds.extend([left / 3, left / 9]);
    bounds.iter().zip(bounds.iter().skip(1)).map(|(&start, &end)| start..end).collect()
}

/// The original of each alias. The needles are spread evenly `within` so many, but each comes first in its directory, and the haystack starts
/// again in each. So most directories of one size are alike, and share a plan.
fn order(directories: &[Range<usize>], (needles, within): (&[usize], usize), haystack: &[usize]) -> Vec<usize> {
    let place = |needle: usize| (2 * needle + 1) * within / (2 * needles.len());
    let columns = |range: &Range<usize>| {
        let own = (0..needles.len()).filter(|&needle| range.contains(&place(needle))).map(|needle| needles[needle]);
        Vec::from_iter(own.chain(haystack.iter().copied().cycle()).take(range.len()))
    };
    directories.iter().flat_map(columns).collect()
}

/// Divides aliases, which come newest first and with their originals, as the nodes' policy would: the oldest fill volumes, and the
/// rest have single columns. A volume takes its originals in turn, so that those with the same ones share a plan, and no column is
/// like the one before.
fn volumes(aliases: Vec<(usize, usize)>, shelving: Shelving) -> Vec<Vec<usize>> {
    if aliases.len() < shelving.least_segments {
        return Vec::new();
    }
    let in_turn = |own: &[(usize, usize)]| {
        let turn = |at: usize| own[..at].iter().filter(|earlier| earlier.1 == own[at].1).count();
        let sorted = BTreeSet::from_iter(own.iter().enumerate().map(|(at, it)| (turn(at), it.1, it.0)));
        Vec::from_iter(sorted.into_iter().map(|(_, _, alias)| alias))
    };
    let full = aliases.rchunks_exact(shelving.width(aliases.len()));
    let single = full.remainder().iter().rev().map(|&(alias, _)| vec![alias]);
    full.map(in_turn).chain(single).collect()
}

#[test]
fn the_oldest_aliases_fill_volumes_and_a_small_team_has_none() {
    let shelving = Shelving { least_segments: 6, narrowest: 4, widest: 4 };
    let of = |originals: &[usize]| volumes(originals.iter().copied().enumerate().collect(), shelving);
    assert_eq!(of(&[7, 8, 8, 8, 7, 0, 8, 7, 7, 8]), [vec![7, 6, 8, 9], vec![5, 4, 2, 3], vec![1], vec![0]]);
    assert!(of(&[7; 5]).is_empty());
}

#[test]
fn the_largest_team_has_its_levels_and_each_needle_once() {
    let directories = directories(4860, &[2112, 528, 132, 33]);
    assert_eq!(Vec::from_iter(directories.iter().map(Range::len)), [1, 2, 6, 33, 66, 528, 2112, 2112]);
    let order = order(&directories, (&[0, 1, 2], 4860), &[3, 4]);
    let needles = order.iter().enumerate().filter(|(_, original)| **original < 3).map(|(place, _)| place);
    assert_eq!((order.len(), Vec::from_iter(needles)), (4860, vec![636, 637, 2748]));
}
