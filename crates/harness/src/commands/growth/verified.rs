//! Remembers which answers the oracle has passed, since its scan of 200 GB takes minutes.
//!
//! A search of spans that no longer change has one right answer, but for its snippets. So when an answer's digest is
//! known, the oracle need only be shown the spans that it names. Any other answer gets the whole scan.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::hash::{DefaultHasher, Hasher};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rayon::prelude::*;

use crate::corpus::Spans;
use crate::figures::Sample;
use crate::generate::Trace;
use crate::oracle::{History, Key, hit_of, key_of};
use crate::volley::{self, Shot};

/// The answers that are known to be right.
pub struct Verified {
    path: Option<PathBuf>,
    /// How many spans match, by the digest of a corpus, a search and its answer.
    matches: BTreeMap<u64, u64>,
}

/// If the hash ever changes, the only harm is another scan.
fn digest(spans: &Spans, shot: &Shot) -> Option<u64> {
    let reply = shot.tried.result.as_ref().ok()?;
    let hits: Vec<Key> = reply.hits.iter().map(key_of).collect();
    let answer = (hits, reply.total, &reply.histogram, &reply.counts);
    let mut hasher = DefaultHasher::new();
    hasher.write(format!("{:?}", (spans, &shot.ask.search, answer)).as_bytes());
    Some(hasher.finish())
}

/// Those of a team's generated spans that are hits of the shots.
fn hit_spans(spans: &Spans, shots: &[Shot]) -> Spans {
    let replies = shots.iter().filter_map(|shot| shot.tried.result.as_ref().ok());
    let keys: HashSet<Key> = replies.flat_map(|reply| reply.hits.iter().map(key_of)).collect();
    let traces: HashSet<u128> = keys.iter().map(|key| key.1).collect();
    let generate = |number| Trace::new(spans.model, spans.team, number as u64);
    let named = (0..spans.traces()).into_par_iter().map(generate);
    let named = named.filter(|trace| traces.contains(&u128::from_be_bytes(trace.id())));
    let fixed = named.map(|trace| trace.filter(|span| keys.contains(&key_of(&hit_of(span)))).collect()).collect();
    Spans { fixed, ..Spans::new(spans.model, spans.team) }
}

impl Verified {
    /// Those that earlier runs left in a folder. Without one, none is remembered.
    pub fn open(folder: Option<&Path>) -> anyhow::Result<Verified> {
        folder.map(fs::create_dir_all).transpose()?;
        let path = folder.map(|folder| folder.join("verified.json"));
        let matches = match path.as_ref().filter(|path| path.exists()) {
            Some(path) => {
                serde_json::from_slice(&fs::read(path)?).with_context(|| format!("reading {}", path.display()))?
            }
            None => BTreeMap::new(),
        };
        Ok(Verified { path, matches })
    }

    /// Judges searches of a generated team to which nothing was sent meanwhile. The samples are in the shots' order.
    pub fn judge(&mut self, spans: &Spans, shots: &[Shot]) -> anyhow::Result<Vec<Sample>> {
        let digests: Vec<Option<u64>> = shots.iter().map(|shot| digest(spans, shot)).collect();
        let known: Vec<Option<u64>> = digests.iter().map(|&digest| self.matches.get(&digest?).copied()).collect();
        let those = |is_known: bool| -> Vec<Shot> {
            shots.iter().zip(&known).filter(|pair| pair.1.is_some() == is_known).map(|pair| pair.0.clone()).collect()
        };
        let judge = |spans, shared, shots| volley::judge(&[Some(History { spans, live: &[], shared })], shots);
        let (old, new) = (those(true), those(false));
        let named = hit_spans(spans, &old);
        let mut judged = [judge(spans, false, &new)?.into_iter(), judge(&named, true, &old)?.into_iter()];
        let mut samples = Vec::new();
        for (digest, known) in digests.into_iter().zip(known) {
            let mut sample = judged[usize::from(known.is_some())].next().context("a search was not judged")?;
            sample.matches = known.or(sample.matches);
            self.matches.extend(digest.zip(sample.matches).filter(|_| sample.wrong.is_none()));
            samples.push(sample);
        }
        if let Some(path) = &self.path {
            let file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
            fs::write(&file, serde_json::to_vec(&self.matches)?)?;
            file.persist(path)?;
        }
        println!("the oracle scanned for {} answers, and had passed {} before", new.len(), old.len());
        Ok(samples)
    }
}

#[test]
fn only_right_answers_are_remembered_and_their_hits_are_still_checked() {
    use crate::client::{Reply, Search, Tried};

    let (spans, size) = crate::corpus::generated(crate::generate::Model::typical(1), 0, 300_000);
    let newest = spans.all().iter().map(hit_of).max_by_key(key_of).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let judge = |spans: &Spans, total, name: &str| {
        let search = Search { limit: 1, count: true, ..Search::new("") };
        let hits = vec![crate::client::Hit { name: name.into(), ..newest.clone() }];
        let result = Ok(Reply { hits, total: Some(total), ..Reply::default() });
        let (tried, now) = (Tried { result, attempts: 1, refusals: 0, first_refusal: None }, std::time::Instant::now());
        let ask = crate::queries::Ask { team: 0, label: "", search };
        let mut verified = Verified::open(Some(folder.path())).unwrap();
        let sample =
            verified.judge(spans, &[Shot { ask, due: now, sent: now, received: now, tried }]).unwrap().remove(0);
        (sample.wrong.is_none(), sample.matches == Some(size.spans), verified.matches.len())
    };
    for _ in 0..2 {
        assert_eq!(judge(&spans, size.spans, &newest.name), (true, true, 1));
        assert_eq!(judge(&spans, size.spans + 1, &newest.name), (false, true, 1));
        assert_eq!(judge(&spans, size.spans, "another name"), (false, true, 1));
    }
    let (grown, _) = crate::corpus::generated(spans.model, 0, 900_000);
    assert_eq!(judge(&grown, size.spans, &newest.name), (false, false, 1));
}
