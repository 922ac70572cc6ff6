//! The segments of the real load.

use std::cmp::Reverse;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::{Context, anyhow, ensure};
use futures::executor::block_on;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewrack_cluster::stock::Stock;
use tidewrack_harness::corpus::{Recipe, Spans};
use tidewrack_harness::generate::{EPOCH, Model};
use tidewrack_index::{Segment, directory::Directory, volume::Volume};

use crate::files::{Folder, stored_at};

#[derive(Debug, Serialize, Deserialize)]
pub struct Original {
    pub segment: Segment,
    /// Its column of the directory that listed it.
    pub filter: Directory,
    time_offsets: Vec<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Originals {
    /// That of the cluster which made them.
    pub format: u8,
    pub model: Model,
    /// The folder of their traces, unless those are generated.
    pub traces: Option<PathBuf>,
    /// They hold the first team's spans that end before this time.
    pub end: u64,
    /// Newest first.
    pub all: Vec<Original>,
    /// These two are indexes into `all`. What was left over after the last full merge is in neither.
    pub needles: Vec<usize>,
    pub haystack: Vec<usize>,
    #[serde(skip)]
    spans: OnceLock<Result<Spans, String>>,
}

impl Originals {
    pub const NAME: &str = "originals";

    /// Writes each segment's filter to the folder. The needles are neighbours in time, so that few of their traces go on in
    /// the haystack.
    pub fn extract(
        folder: &Folder,
        (format, mut stock): (u8, Stock),
        (spans, traces): (Spans, Option<PathBuf>),
        needles: usize,
    ) -> anyhow::Result<Originals> {
        stock.segments.sort_by_key(|segment| Reverse(segment.last_start));
        let extract = |(index, segment): (usize, &Segment)| {
            let listed = stock.directories.iter().find(|(_, columns)| columns.contains(&segment.object.id));
            let (directory, columns) = listed.context("a segment is in no directory")?;
            let own = [(directory.clone(), columns.iter().map(|&id| id == segment.object.id).collect())];
            let filter = block_on(Directory::merge(folder, &own, &mut folder.new_objects(index as u128)))?;
            Ok(Original { segment: segment.clone(), filter, time_offsets: block_on(segment.time_offsets(folder))? })
        };
        let all = stock.segments.par_iter().enumerate().map(extract).collect::<anyhow::Result<Vec<_>>>()?;
        let mean = all.iter().map(|original| original.segment.spans).sum::<u32>() / all.len().max(1) as u32;
        let mut full = Vec::from_iter((0..all.len()).filter(|&index| 2 * all[index].segment.spans > mean));
        ensure!(full.len() > needles, "the load made {} full segments, too few for {needles} needles", full.len());
        let (model, end, haystack) = (spans.model, spans.ends.end, full.split_off(needles));
        Ok(Originals { format, model, traces, end, all, haystack, needles: full, spans: Ok(spans).into() })
    }

    /// All that they hold. The first call reads the files of real traces, on all cores, so it must not come from a job of Rayon's.
    pub fn spans(&self) -> anyhow::Result<&Spans> {
        let read = || match self.traces.clone() {
            None => Ok(Spans { ends: EPOCH..self.end, ..Spans::new(self.model, 0) }),
            real => Recipe { size: 0, real, teams: 1, model: self.model }.build().map(|mut teams| teams.remove(0).0),
        };
        self.spans.get_or_init(|| read().map_err(|error| format!("{error:#}"))).as_ref().map_err(|why| anyhow!("{why}"))
    }

    /// How many nanoseconds of their team's stream make so many bytes.
    pub fn time_for(&self, bytes: u64) -> u64 {
        if self.traces.is_none() {
            return self.model.time_for(bytes as f64);
        }
        let (newer, oldest) = (&self.all[..self.all.len() - 1], &self.all[self.all.len() - 1]);
        let input: u64 = newer.iter().map(|original| original.segment.input_bytes).sum();
        ((newer[0].segment.last_start - oldest.segment.last_start) as f64 * bytes as f64 / input as f64) as u64 + 1
    }

    /// The nanoseconds from each full segment's last start back to the next one's, as shares of their mean. Merges end several
    /// together, and a page must look at all of those. After the oldest comes what is left of the time of their bytes.
    pub fn rhythm(&self) -> Vec<f64> {
        let segments = Vec::from_iter(self.used().map(|original| &self.all[original].segment));
        let mut gaps = Vec::from_iter(segments.windows(2).map(|pair| pair[0].last_start - pair[1].last_start));
        let whole = self.time_for(segments.iter().map(|segment| segment.input_bytes).sum());
        gaps.push(whole.saturating_sub(gaps.iter().sum()));
        let mean = gaps.iter().sum::<u64>().max(1) as f64 / gaps.len() as f64;
        gaps.into_iter().map(|gap| gap as f64 / mean).collect()
    }

    pub fn filters(&self) -> Vec<&Directory> {
        self.all.iter().map(|original| &original.filter).collect()
    }

    /// The indexes of the needles and the haystack.
    pub fn used(&self) -> impl Iterator<Item = usize> {
        self.needles.iter().chain(&self.haystack).copied()
    }
}

impl Original {
    pub fn has_column(&self) -> bool {
        Volume::suits(&self.segment)
    }

    /// Some whole stored pages, with their times moved by `shift`.
    pub fn pages(&self, folder: &Folder, shift: i64, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (id, len) = (self.segment.object.id, Segment::TIME_LEN as u64);
        let mut pages = folder.stored(id, range.clone())?;
        let first = self.time_offsets.partition_point(|at| stored_at(at + len) <= range.start);
        for &at in self.time_offsets[first..].iter().take_while(|&&at| stored_at(at) < range.end) {
            // It may go on in a page that was not asked for.
            let mut time = folder.bytes(id, &(at..at + len))?[..].try_into().map_err(io::Error::other)?;
            Segment::shift_time(&mut time, shift).map_err(io::Error::other)?;
            for (place, byte) in (at..).map(stored_at).zip(time).filter(|(place, _)| range.contains(place)) {
                pages[(place - range.start) as usize] = byte;
            }
        }
        Ok(pages)
    }
}
