//! The product's directory, built and read in memory.

use std::{
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use futures::executor::block_on;
use rustix::time::{ClockId, clock_gettime};
use tidewrack_index::{
    Io, Object, Output, Result, Reuse,
    directory::{Directory, Keys, Lookup},
};
use tidewrack_spans::text::Token;

use crate::corpus::{Corpus, Phrase, count};

/// The unit in which the engine reads.
pub const PAGE: u64 = 8192;

/// This thread's CPU time in seconds, which other work on the machine disturbs less than the wall clock.
pub fn cpu() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

struct Meter<'a> {
    objects: &'a [Bytes],
    reads: AtomicU64,
    pages: AtomicU64,
}

impl Meter<'_> {
    fn new(objects: &[Bytes]) -> Meter<'_> {
        Meter { objects, reads: 0.into(), pages: 0.into() }
    }
}

impl Io for Meter<'_> {
    async fn read(&self, object: Object, ranges: &[Range<u64>], _: Reuse) -> Result<Vec<Bytes>> {
        self.reads.fetch_add(ranges.len() as u64, Relaxed);
        self.pages.fetch_add(ranges.iter().map(|range| range.end.div_ceil(PAGE) - range.start / PAGE).sum(), Relaxed);
        let object = &self.objects[object.id as usize];
        Ok(ranges.iter().map(|range| object.slice(range.start as usize..range.end as usize)).collect())
    }

    fn lacks(&self, _: Object, _: &Range<u64>) -> bool {
        true
    }

    fn claim(&self, _: usize) -> Result<()> {
        Ok(())
    }

    fn release(&self, _: usize) {}
}

struct Draft(usize, Vec<u8>);

impl Output for Draft {
    async fn write(&mut self, bytes: Bytes) -> Result<()> {
        self.1.extend_from_slice(&bytes);
        Ok(())
    }

    async fn finish(&mut self) -> Result<Object> {
        Ok(Object { id: self.0 as u128, len: self.1.len() as u64 })
    }
}

pub fn product(corpus: &Corpus) -> anyhow::Result<()> {
    let digests: Vec<u32> = corpus.vocabulary.iter().map(|token| Keys::digest(Token::new(token.as_bytes()))).collect();
    let (mut objects, mut level, mut seconds) = (Vec::<Bytes>::new(), Vec::new(), 0.0);
    let per_token = |seconds: f64| seconds * 1e9 / corpus.tokens() as f64;
    let size = |level: &[Directory]| level.iter().map(|directory| directory.object.len as f64).sum::<f64>();
    for segment in &corpus.segments {
        let digest = |run: &[u32]| run.iter().map(|&term| digests[term as usize]).collect::<Vec<_>>();
        let runs: Vec<_> = segment.split(|&term| term == 0).map(digest).collect();
        let (start, mut draft) = (cpu(), Draft(objects.len(), Vec::new()));
        let mut keys = Keys::new(segment.len() as u64);
        runs.iter().for_each(|run| keys.add_run(run));
        let terms: std::collections::HashSet<_> = segment.iter().filter(|&&term| term != 0).collect();
        terms.into_iter().for_each(|&term| keys.add_term(corpus.vocabulary[term as usize].as_bytes()));
        level.push(block_on(keys.write(&mut draft))?);
        seconds += cpu() - start;
        objects.push(draft.1.into());
    }
    loop {
        let share = 100.0 * size(&level) / corpus.distinct_bytes as f64;
        println!("{} directories: {share:.1}% of distinct, {:.1} ns a token", level.len(), per_token(seconds));
        if level.len() == 1 {
            break;
        }
        let (start, mut merged) = (cpu(), Vec::new());
        for inputs in level.chunks(16) {
            let inputs: Vec<_> = inputs.iter().map(|input| (input.clone(), vec![true; input.columns()])).collect();
            let mut draft = Draft(objects.len(), Vec::new());
            merged.push(block_on(Directory::merge(&Meter::new(&objects), &inputs, &mut draft))?);
            objects.push(draft.1.into());
        }
        (level, seconds) = (merged, cpu() - start);
    }
    println!("layout: {} bytes", postcard::to_stdvec(&level[0])?.len());
    let look_up = |phrase: &Phrase| {
        let (meter, start) = (Meter::new(&objects), cpu());
        let lookup = Lookup::new(&phrase.query, None).expect("a phrase has keys");
        let found = block_on(level[0].candidates(&meter, &lookup)).expect("the directory is intact");
        let seconds = cpu() - start;
        assert!(corpus.ideal(phrase, 4).iter().zip(&found).all(|(ideal, found)| found >= ideal));
        [count(&found), meter.reads.into_inner() as f64, (meter.pages.into_inner() * PAGE) as f64 / 1e3, seconds * 1e6]
    };
    for (index, measure) in ["candidates", "reads", "KB read", "CPU µs"].iter().enumerate() {
        corpus.report(&format!("directory: {measure}"), size(&level), |phrase| look_up(phrase)[index]);
    }
    Ok(())
}
