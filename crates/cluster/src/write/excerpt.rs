//! Sends a part to another zone without the text that its writer has had lately, such as a conversation's earlier turns.
//!
//! The protobuf is cut into chunks by its content. The gateway asks which of them the writer lacks, and sends only those. A chunk's name
//! is short, so a digest of the whole shows that the right ones were put together. See `journal/excerpts.md`.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use fastcdc::v2020::FastCDC;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Charge, Engine, Share, Work};
use tidewrack_mesh::Addr;
use tidewrack_spans::otlp;
use tokio::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{
    Writing,
    limits::{LARGE_PART, LONGEST_PASSED},
    wire::{self, Content, Form},
};
use crate::{
    base::{
        cpu::step_unless,
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    ledger::TeamId,
};

/// The least, usual and most bytes of a chunk.
const CHUNK: (usize, usize, usize) = (512, 1_024, 8_192);
/// A shorter part is not worth a second call.
const SHORTEST: usize = 16 << 10;
/// A chunk that is not used again is kept for one or two such times.
const GENERATION: Duration = Duration::from_secs(30);
/// Chunks get this part of the memory for tails, on top of it.
const SHARE_OF_TAILS: usize = 4;
/// What a chunk takes beside its bytes.
const OVERHEAD: usize = 48;

type Name = [u8; 8];
type Generation = HashMap<(TeamId, Name), Arc<[u8]>>;

/// What a writer needs beside the new chunks, which are the payload.
#[derive(Serialize, Deserialize)]
pub struct Excerpt {
    chunks: Vec<Chunk>,
    /// The length of the new ones together, and of all.
    new: usize,
    pub inflated: usize,
    digest: [u8; 16],
    /// Whether it is a client's request, which nobody has looked into yet.
    pub is_original: bool,
}

#[derive(Serialize, Deserialize)]
enum Chunk {
    Known(Name),
    /// The payload's next so many bytes.
    New(usize),
}

/// The chunks that a writer has had lately.
pub struct Chunks {
    budget: usize,
    kept: Mutex<Kept>,
    charge: Charge,
}

struct Kept {
    /// The younger first, each with its memory.
    generations: [(Generation, usize); 2],
    began: Instant,
}

fn cut(protobuf: &[u8]) -> impl Iterator<Item = &[u8]> {
    FastCDC::new(protobuf, CHUNK.0, CHUNK.1, CHUNK.2).map(|chunk| &protobuf[chunk.offset..][..chunk.length])
}

fn name(chunk: &[u8]) -> Name {
    xxh3_64(chunk).to_le_bytes()
}

impl Kept {
    /// One that is found starts its time again.
    fn find(&mut self, key: (TeamId, Name)) -> Option<Arc<[u8]>> {
        let [(young, young_bytes), (old, old_bytes)] = &mut self.generations;
        young.get(&key).cloned().or_else(|| {
            let chunk = old.remove(&key)?;
            (*young_bytes, *old_bytes) = (*young_bytes + chunk.len() + OVERHEAD, *old_bytes - chunk.len() - OVERHEAD);
            young.insert(key, chunk.clone());
            Some(chunk)
        })
    }

    fn keep(&mut self, key: (TeamId, Name), chunk: &[u8]) {
        if self.find(key).is_none() {
            self.generations[0].0.insert(key, chunk.into());
            self.generations[0].1 += chunk.len() + OVERHEAD;
        }
    }
}

impl Chunks {
    pub fn new(engine: &Engine) -> Self {
        let kept = Mutex::new(Kept { generations: Default::default(), began: Instant::now() });
        Self { budget: engine.shares().tails / SHARE_OF_TAILS, kept, charge: engine.charge(Share::Calls, 0) }
    }

    /// Drops the older generation if the younger is full or old.
    pub fn trim(&self) {
        let mut kept = self.kept.lock();
        let is_due = kept.generations[0].1 > self.budget / 2 || kept.began.elapsed() > GENERATION;
        let _dropped = is_due.then(|| {
            kept.began = Instant::now();
            kept.generations.swap(0, 1);
            std::mem::take(&mut kept.generations[0])
        });
        self.charge.set(kept.generations.iter().map(|(_, bytes)| bytes).sum());
        drop(kept);
    }

    fn lacking(&self, team: TeamId, names: &[Name]) -> Vec<u8> {
        let mut kept = self.kept.lock();
        let mut bit = |(at, name): (usize, &Name)| u8::from(kept.find((team, *name)).is_none()) << at;
        names.chunks(8).map(|names| names.iter().enumerate().map(&mut bit).sum()).collect()
    }

    /// Keeps the chunks of a part that came whole.
    pub fn learn(&self, team: TeamId, protobuf: &[u8]) {
        if protobuf.len() <= LONGEST_PASSED {
            let chunks = Vec::from_iter(cut(protobuf).map(|chunk| (name(chunk), chunk)));
            let mut kept = self.kept.lock();
            chunks.into_iter().for_each(|(name, chunk)| kept.keep((team, name), chunk));
        }
        self.trim();
    }

    /// The protobuf that an excerpt was made of.
    pub fn complete(&self, team: TeamId, excerpt: &Excerpt, payload: &[u8]) -> Outcome<Vec<u8>> {
        if excerpt.new > excerpt.inflated || excerpt.inflated > LONGEST_PASSED {
            return Err(Fault::garbled());
        }
        let new = super::packed::inflate_zstd(payload, excerpt.new).map_err(Fault::elsewhere)?;
        let (mut new, mut protobuf, mut kept) = (&new[..], Vec::with_capacity(excerpt.inflated), self.kept.lock());
        let is_whole = excerpt.chunks.iter().all(|chunk| {
            let added = match *chunk {
                Chunk::Known(name) => kept.find((team, name)).map(|chunk| protobuf.extend_from_slice(&chunk)),
                Chunk::New(len) => new.split_off(..len).map(|chunk| {
                    kept.keep((team, name(chunk)), chunk);
                    protobuf.extend_from_slice(chunk);
                }),
            };
            added.is_some() && protobuf.len() <= excerpt.inflated
        });
        drop(kept);
        self.trim();
        match is_whole && xxh3_128(&protobuf).to_le_bytes() == excerpt.digest {
            true => Ok(protobuf),
            false => Err(Fault::elsewhere("the writer no longer has the text that a part left out")),
        }
    }
}

/// Asks a writer which of a team's chunks it lacks. The reply has a bit for each.
#[derive(Serialize, Deserialize)]
pub struct Lacking(TeamId, Vec<Name>);

impl Call for Lacking {
    const SERVICE: Service = Service::Lacking;
    type Server = Writing;
    type Reply = Vec<u8>;

    async fn serve(self, writing: Arc<Writing>, _: Bytes) -> Outcome<(Vec<u8>, Vec<u8>)> {
        Ok((writing.chunks.lacking(self.0, &self.1), Vec::new()))
    }
}

/// A part's protobuf, and the length and name of each of its chunks.
struct Draft {
    protobuf: Vec<u8>,
    chunks: Vec<(usize, Name)>,
    is_original: bool,
}

impl Draft {
    fn new(protobuf: Vec<u8>, is_original: bool) -> Self {
        Self { chunks: cut(&protobuf).map(|chunk| (chunk.len(), name(chunk))).collect(), protobuf, is_original }
    }

    fn names(&self) -> Vec<Name> {
        self.chunks.iter().map(|&(_, name)| name).collect()
    }

    fn finish(self, lacking: &[u8]) -> Outcome<(Excerpt, Vec<u8>)> {
        let (mut rest, mut new, mut sent) =
            (&self.protobuf[..], Vec::with_capacity(self.protobuf.len()), HashSet::new());
        let chunks = Vec::from_iter(self.chunks.iter().enumerate().map(|(at, &(len, name))| {
            let bytes;
            (bytes, rest) = rest.split_at(len);
            if lacking.get(at / 8).is_some_and(|bits| bits >> (at % 8) & 1 == 0) || !sent.insert(name) {
                return Chunk::Known(name);
            }
            new.extend_from_slice(bytes);
            Chunk::New(len)
        }));
        let (inflated, digest) = (self.protobuf.len(), xxh3_128(&self.protobuf).to_le_bytes());
        Ok((Excerpt { chunks, new: new.len(), inflated, digest, is_original: self.is_original }, wire::compress(&new)?))
    }
}

impl Writing {
    /// Whether a part of so many bytes goes to this writer as an excerpt.
    pub(super) fn takes_excerpt(&self, node: &Addr, bytes: usize) -> bool {
        self.cx.config.spares_zones
            && (SHORTEST..=LONGEST_PASSED).contains(&bytes)
            && tidewrack_format::current() >= 7
            && !self.is_near(node)
    }

    /// `None` if the part must go whole.
    pub(super) async fn excerpt(
        &self,
        node: &Addr,
        (content, bytes): (Content, usize),
        work: &Work,
    ) -> Outcome<Option<(Form, Vec<u8>)>> {
        let draft = async move {
            let (protobuf, is_original) = match content {
                Content::Spans(spans) => (otlp::encode(&spans), false),
                Content::Packed(packed) => (packed.inflate()?, true),
            };
            (protobuf.len() <= LONGEST_PASSED).then(|| Draft::new(protobuf, is_original))
        };
        let Some(draft) = step_unless(bytes > LARGE_PART, work, draft).await else { return Ok(None) };
        let lacking = self.cx.call(node, &Lacking(work.team(), draft.names())).await?;
        let (excerpt, payload) = step_unless(bytes > LARGE_PART, work, async move { draft.finish(&lacking) }).await?;
        Ok(Some((Form::Excerpt(excerpt), payload)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::members::mix;

    fn noise(seed: u64, len: u64) -> Vec<u8> {
        (0..len).map(|at| mix(mix(at, 1), seed) as u8).collect()
    }

    fn excerpt(chunks: &Chunks, team: TeamId, protobuf: &[u8]) -> (Excerpt, Vec<u8>) {
        let draft = Draft::new(protobuf.to_vec(), false);
        let lacking = chunks.lacking(team, &draft.names());
        draft.finish(&lacking).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn only_text_that_is_new_to_the_team_is_sent() {
        let chunks = Chunks::new(&crate::test_engine());
        let sent_kb = |team, protobuf: &[u8]| {
            let (excerpt, payload) = excerpt(&chunks, team, protobuf);
            assert!(chunks.complete(team, &excerpt, &payload).unwrap() == protobuf);
            payload.len() / 10_000 * 10
        };
        let [first, second, third] = [1, 2, 3].map(|seed| noise(seed, 100_000));
        chunks.learn(1, &first);
        assert_eq!(sent_kb(1, &[&second[..], &first, &second].concat()), 100);
        assert_eq!(sent_kb(1, &[&first[7..], &second, &third].concat()), 100);
        assert_eq!([1, 2].map(|team| sent_kb(team, &third)), [0, 100]);
        for _ in 0..2 {
            tokio::time::sleep(2 * GENERATION).await;
            chunks.trim();
            assert_eq!(sent_kb(1, &third), 0);
        }
        assert_eq!(sent_kb(1, &first), 100);
    }

    #[tokio::test]
    async fn an_excerpt_that_does_not_add_up_is_refused_and_memory_is_bounded() {
        let (chunks, text) = (Chunks { budget: 1 << 20, ..Chunks::new(&crate::test_engine()) }, noise(0, 50_000));
        chunks.learn(1, &text[..30_000]);
        let spoilers: [fn(&mut Excerpt); 5] = [
            |it| it.chunks.swap(1, 2),
            |it| it.chunks.push(Chunk::New(usize::MAX)),
            |it| it.chunks[0] = Chunk::Known([0; 8]),
            |it| it.inflated = usize::MAX,
            |it| it.inflated -= 1,
        ];
        for spoil in spoilers {
            let (mut excerpt, payload) = excerpt(&chunks, 1, &text);
            spoil(&mut excerpt);
            assert!(chunks.complete(1, &excerpt, &payload).is_err());
        }
        let (excerpt, payload) = excerpt(&chunks, 1, &text);
        (1..40).for_each(|seed| chunks.learn(1, &noise(seed, 50_000)));
        assert!(chunks.kept.lock().generations.iter().map(|(_, bytes)| bytes).sum::<usize>() < 1_200_000);
        assert!(chunks.complete(1, &excerpt, &payload).is_err());
    }
}
