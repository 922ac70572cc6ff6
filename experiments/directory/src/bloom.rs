//! The layout that lost: a bit-sliced Bloom filter, with one bit for each segment in every row.
//!
//! All segments must have the same number of rows, so the filter is sized for the mean one. A key's rows are either
//! anywhere, which costs a read each, or within one block, which costs one long read and more false positives.

use rayon::prelude::*;

use crate::{
    corpus::{Corpus, Phrase, count, gram},
    keys::{CHOSEN, Classes},
    layouts::PAGE,
};

struct Sliced {
    rows: u64,
    block: u64,
    hashes: u64,
    /// Held by column here, since only the answers and the sizes of reads are measured.
    columns: Vec<Vec<u64>>,
}

impl Sliced {
    fn rows_of(&self, key: u64) -> impl Iterator<Item = usize> {
        let first = key % (self.rows / self.block) * self.block;
        let within = move |index: u64| gram(&[(key >> 32) as u32, key as u32, index as u32]) >> 16;
        (0..self.hashes).map(move |index| (first + within(index) % self.block) as usize)
    }

    fn column(&self, keys: &[u64]) -> Vec<u64> {
        let mut bits = vec![0; self.rows.div_ceil(64) as usize];
        keys.iter().flat_map(|&key| self.rows_of(key)).for_each(|row| bits[row / 64] |= 1 << (row % 64));
        bits
    }

    fn candidates(&self, keys: &[u64]) -> Vec<bool> {
        let rows: Vec<_> = keys.iter().flat_map(|&key| self.rows_of(key)).collect();
        self.columns.iter().map(|bits| rows.iter().all(|row| bits[row / 64] >> (row % 64) & 1 == 1)).collect()
    }
}

pub fn study(corpus: &Corpus) {
    let classes = Classes::new(corpus);
    let keys: Vec<_> = corpus.segments.par_iter().map(|segment| CHOSEN.stored(&classes, segment)).collect();
    let (segments, total) = (keys.len() as u64, keys.iter().map(Vec::len).sum::<usize>() as u64);
    for (bits_per_key, hashes, blocked) in [(8, 5, false), (8, 5, true), (12, 7, false), (12, 7, true)] {
        let rows = bits_per_key * total / segments;
        let mut filter = Sliced { rows, block: if blocked { 512 } else { rows }, hashes, columns: Vec::new() };
        filter.columns = keys.par_iter().map(|keys| filter.column(keys)).collect();
        let asked = |phrase: &Phrase| CHOSEN.asked(&classes, phrase).into_iter().map(gram).collect::<Vec<_>>();
        let (reads, read_bytes) = if blocked { (1, PAGE.max(512 * segments / 8)) } else { (hashes, PAGE) };
        let name = format!("Bloom {bits_per_key} bits, {reads} x {} KB a key", read_bytes / 1000);
        corpus.report(&name, (rows * segments / 8) as f64, |phrase| count(&filter.candidates(&asked(phrase))));
    }
}
