//! The placement that lost: each segment's own binary fuse filter, kept on the searcher's disk and not transposed.

use std::{fs::File, io::Write, os::unix::fs::FileExt, time::Instant};

use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};
use xorf::{BinaryFuse8, Filter};

use crate::{
    corpus::{Corpus, Phrase, count, gram},
    keys::{CHOSEN, Classes},
    layouts::cpu,
};

/// A lookup touches one byte in each of three neighbouring stretches of the filter. One read of a page stands for it
/// here, which flatters large filters, whose stretches are far apart.
const READ: usize = 4096;

pub fn study(corpus: &Corpus) -> anyhow::Result<()> {
    let classes = Classes::new(corpus);
    let build =
        |segment: &Vec<u32>| BinaryFuse8::try_from(&CHOSEN.stored(&classes, segment)).map_err(anyhow::Error::msg);
    let filters = corpus.segments.par_iter().map(build).collect::<anyhow::Result<Vec<_>>>()?;
    let asked = |phrase: &Phrase| CHOSEN.asked(&classes, phrase).into_iter().map(gram).collect::<Vec<_>>();
    let in_memory = |phrase: &Phrase| {
        let (keys, start) = (asked(phrase), cpu());
        let found: Vec<_> = filters.iter().map(|filter| keys.iter().all(|key| filter.contains(key))).collect();
        (count(&found), (cpu() - start) * 1e6)
    };
    let bytes = filters.iter().map(Filter::len).sum::<usize>() as f64;
    corpus.report("local: candidates", bytes, |phrase| in_memory(phrase).0);
    corpus.report("local, in memory: CPU µs", bytes, |phrase| in_memory(phrase).1);

    let mut file = tempfile::tempfile()?;
    filters.iter().try_for_each(|filter| file.write_all(&filter.fingerprints))?;
    file.write_all(&[0; READ])?;
    file.sync_all()?;
    fadvise(&file, 0, None, Advice::Random)?;
    for (place, evict) in [("in the page cache", false), ("on disk", true)] {
        let (start, clock) = (cpu(), Instant::now());
        let sample: Vec<_> = corpus.phrases.iter().step_by(40).collect();
        for phrase in &sample {
            if evict {
                fadvise(&file, 0, None, Advice::DontNeed)?;
            }
            read(&file, &filters, &asked(phrase))?;
        }
        let each = |seconds: f64| seconds * 1e3 / sample.len() as f64;
        println!(
            "local, {place}: {:.2} CPU ms and {:.2} ms a query",
            each(cpu() - start),
            each(clock.elapsed().as_secs_f64())
        );
    }
    Ok(())
}

/// Makes the reads of one query: in each filter, one for every key up to the first that is absent.
fn read(file: &File, filters: &[BinaryFuse8], keys: &[u64]) -> std::io::Result<()> {
    let (mut page, mut offset) = ([0; READ], 0);
    for filter in filters {
        let needed = 1 + keys.iter().take_while(|key| filter.contains(key)).count();
        for key in keys.iter().take(needed) {
            file.read_exact_at(&mut page, (offset + key % filter.len() as u64) / READ as u64 * READ as u64)?;
        }
        offset += filter.len() as u64;
    }
    Ok(())
}
