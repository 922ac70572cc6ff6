//! One team's spans cut into segments of tokens, and the burst's phrases with their true answers.

use std::ops::Range;

use prost::Message;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use tidewrack_harness::{
    corpus::Recipe,
    generate::Stream,
    oracle::text::values,
    otlp::Record,
    queries::{self, Kind},
};
use tidewrack_spans::{
    query::Query,
    text::{Tokenizer, cut, token_hash},
};

pub const KINDS: [Kind; 4] = [Kind::Absent, Kind::Id, Kind::RarePhrase, Kind::Passage];
/// The burst's rare phrases have up to this many words.
pub const LONGEST: usize = 6;
const CONTEXT: usize = LONGEST - 1;
const QUERIES_PER_KIND: usize = 300;

/// An index into the vocabulary. 0 is no token, and separates runs.
pub type Term = u32;

pub struct Corpus {
    pub vocabulary: Vec<String>,
    /// Each segment's runs: its distinct pieces, and the tokens on either side of its distinct seams.
    pub segments: Vec<Vec<Term>>,
    pub input_bytes: u64,
    pub distinct_bytes: u64,
    pub phrases: Vec<Phrase>,
    /// For each of the phrases' [`grams`], which segments hold it.
    pub holders: FxHashMap<u64, Vec<bool>>,
}

pub struct Phrase {
    pub kind: Kind,
    pub query: Query,
    pub terms: Vec<Term>,
}

/// Names a few neighbouring tokens.
pub fn gram(terms: &[Term]) -> u64 {
    let mix = |hash: u64, &term: &Term| {
        let product = u128::from(hash ^ u64::from(term)) * 0x9e37_79b9_7f4a_7c15;
        ((product >> 64) as u64 ^ product as u64).wrapping_mul(0xd6e8_feb8_6659_fd93)
    };
    terms.iter().fold(0x243f_6a88_85a3_08d3, mix)
}

/// Every stretch of up to [`LONGEST`] tokens in a run or of a segment.
pub fn grams(terms: &[Term]) -> impl Iterator<Item = &[Term]> {
    terms.split(|&term| term == 0).flat_map(|run| (1..=LONGEST).flat_map(|len| run.windows(len)))
}

#[derive(Default)]
struct Builder {
    tokenizer: Tokenizer,
    terms: FxHashMap<Vec<u8>, Term>,
    pieces: FxHashMap<(u64, u16), Range<usize>>,
    seams: FxHashSet<u64>,
    runs: Vec<Term>,
    distinct_bytes: u64,
}

fn intern(terms: &mut FxHashMap<Vec<u8>, Term>, token: &[u8]) -> Term {
    let next = terms.len() as Term + 1;
    terms.get(token).copied().unwrap_or_else(|| *terms.entry(token.to_vec()).or_insert(next))
}

impl Builder {
    fn add(&mut self, value: &str) {
        let mut seam: Vec<Term> = Vec::new();
        cut(value, |range, mode| {
            let piece = &value[range];
            let run = self.pieces.entry((token_hash(piece.as_bytes()), mode.0)).or_insert_with(|| {
                let start = self.runs.len();
                self.tokenizer.tokens(piece, mode, |token| self.runs.push(intern(&mut self.terms, token)));
                self.runs.push(0);
                self.distinct_bytes += piece.len() as u64;
                start..self.runs.len() - 1
            });
            let (run, before) = (run.clone(), seam.len());
            seam.extend(self.runs[run.clone()].iter().take(CONTEXT));
            if (1..seam.len()).contains(&before) && self.seams.insert(gram(&seam)) {
                self.runs.extend(seam.iter().chain(&[0]));
            }
            seam.extend(self.runs[run.clone()].iter().skip(CONTEXT.max(run.len().saturating_sub(CONTEXT))));
            seam.drain(..seam.len().saturating_sub(CONTEXT));
        });
    }

    fn end_segment(&mut self) -> Vec<Term> {
        self.pieces.clear();
        self.seams.clear();
        std::mem::take(&mut self.runs)
    }
}

impl Corpus {
    pub fn build(recipe: &Recipe, segment_bytes: u64) -> anyhow::Result<Corpus> {
        let (spans, size) = recipe.build()?.remove(0);
        let mut real: Vec<Record> = spans.fixed.concat();
        real.sort_by_key(|record| record.span.end_time_unix_nano);
        let mut stream = Stream::new(spans.model, 0);
        let batches = std::iter::from_fn(|| Some(stream.batch(1 << 20, spans.ends.end).spans));
        let (mut builder, mut segments, mut bytes) = (Builder::default(), Vec::new(), 0);
        for record in real.into_iter().chain(batches.take_while(|batch| !batch.is_empty()).flatten()) {
            if bytes >= segment_bytes * (segments.len() as u64 + 1) {
                segments.push(builder.end_segment());
            }
            values(&record, |_, value| builder.add(value));
            bytes += record.span.encoded_len() as u64;
        }
        segments.push(builder.end_segment());

        let mut phrases = Vec::new();
        for kind in KINDS {
            for ask in queries::mix(&[&spans], &[1.0], &[kind], (QUERIES_PER_KIND, 10), 1)? {
                let query = Query::parse(&ask.search.q)?;
                let tokens = &query.phrases()[0].tokens;
                let terms = tokens.iter().map(|token| intern(&mut builder.terms, token.as_bytes())).collect();
                phrases.push(Phrase { kind, query, terms });
            }
        }
        let mut vocabulary = vec![String::new(); builder.terms.len() + 1];
        for (token, term) in builder.terms {
            vocabulary[term as usize] = String::from_utf8(token)?;
        }
        let (input_bytes, distinct_bytes) = (size.bytes, builder.distinct_bytes);
        let holders = holders(&segments, &phrases);
        let corpus = Corpus { vocabulary, segments, input_bytes, distinct_bytes, phrases, holders };
        let (count, tokens) = (corpus.segments.len(), corpus.tokens() / 1_000_000);
        println!(
            "{count} segments, {} MB, {} MB distinct, {tokens}M tokens",
            input_bytes / 1_000_000,
            distinct_bytes / 1_000_000
        );
        Ok(corpus)
    }

    pub fn tokens(&self) -> usize {
        self.segments.iter().flatten().filter(|&&term| term != 0).count()
    }

    /// Which segments hold every stretch of a phrase up to a length. No filter of such keys can do better.
    pub fn ideal(&self, phrase: &Phrase, longest: usize) -> Vec<bool> {
        let holders: Vec<_> = grams(&phrase.terms)
            .filter(|terms| terms.len() <= longest)
            .map(|terms| &self.holders[&gram(terms)])
            .collect();
        (0..self.segments.len()).map(|segment| holders.iter().all(|holders| holders[segment])).collect()
    }

    /// Prints a design's size and, for each kind of query, the median, mean and 99th percentile of a measure.
    pub fn report(&self, design: &str, bytes: f64, measure: impl Fn(&Phrase) -> f64 + Sync) {
        let share = |of: u64| 100.0 * bytes / of as f64;
        print!("{design:36} {:5.1}% of distinct {:5.2}% of input", share(self.distinct_bytes), share(self.input_bytes));
        for kind in KINDS {
            let mut all: Vec<f64> =
                self.phrases.par_iter().filter(|phrase| phrase.kind == kind).map(&measure).collect();
            all.sort_by(f64::total_cmp);
            let mean = all.iter().sum::<f64>() / all.len() as f64;
            print!(" | {} {:.1}/{mean:.1}/{:.0}", kind.name(), all[all.len() / 2], all[all.len() * 99 / 100]);
        }
        println!();
    }
}

fn holders(segments: &[Vec<Term>], phrases: &[Phrase]) -> FxHashMap<u64, Vec<bool>> {
    let wanted: FxHashSet<u64> = phrases.iter().flat_map(|phrase| grams(&phrase.terms)).map(gram).collect();
    let held = |segment: &Vec<Term>| grams(segment).map(gram).filter(|gram| wanted.contains(gram)).collect();
    let held: Vec<FxHashSet<u64>> = segments.par_iter().map(held).collect();
    wanted.par_iter().map(|gram| (*gram, held.iter().map(|held| held.contains(gram)).collect())).collect()
}

pub fn count(found: &[bool]) -> f64 {
    found.iter().filter(|&&found| found).count() as f64
}
