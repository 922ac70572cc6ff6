//! Answers a search's first call to a node, from memory alone: for the team's tails there, and the directories that it keeps.
//!
//! Nothing in the answer depends on a view, so the call need not wait for the read barrier. A directory never changes. A tail is
//! searched as if all its batches were committed and nothing were replaced or deleted, and the coordinator judges the hits.
//!
//! A team that is sending has dozens of small directories, each with a life of seconds or minutes. Reading them from the store would
//! take most of a search's requests, and merging them would never keep up. See `journal/kept-directories.md` and `journal/first-wave.md`.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use tidewrack_engine::Work;
use tidewrack_index::{self as index, Hit, Io, Lend, Object, Reuse, Search, Source, Visible, directory::Lookup};
use tidewrack_mesh::SHORT_REPLY;

use crate::{
    base::{
        fault::Outcome,
        objects::{Reader, USUAL_MEMORY, metered_where},
    },
    read::{
        Reading,
        memory::hits_memory,
        wire::{FirstWave, OfTails, Response, TailPage, is_plain},
    },
    tails::{Lender, Pinned},
};

impl Reading {
    pub(super) async fn answer_first_wave(&self, wave: &Arc<FirstWave>, work: &Work) -> Outcome<Response> {
        let tails = Arc::new(match wave.tails.as_ref().map(|wanted| wanted.standby) {
            None => Vec::new(),
            Some(None) => self.replica.tails.in_memory(work.team()).await,
            Some(Some((extent, batches))) => vec![(extent, self.replica.pin_standby(work, extent, batches).await?)],
        });
        let answer = |io: Arc<Reader>| {
            let (wave, tails) = (wave.clone(), tails.clone());
            async move {
                let sifted = Box::pin(wave.sift(&io)).await;
                let Some(wanted) = &wave.tails else { return Ok(Response { sifted, ..Response::default() }) };
                Ok(Response { sifted, tails: wanted.pages(&tails, &wave.search, &io).await?, ..Response::default() })
            }
        };
        metered_where(!is_plain(&wave.search.query), work, USUAL_MEMORY, answer).await
    }
}

impl FirstWave {
    async fn sift(&self, io: &Reader) -> Vec<Option<Vec<bool>>> {
        let mut answers = vec![None; self.directories.len()];
        if !answers.is_empty()
            && let Some(lookup) = Lookup::for_one_look(&self.search.query, &self.search.filter)
        {
            for (directory, answer) in self.directories.iter().zip(&mut answers) {
                *answer = directory.candidates(&OnlyCached(io), &lookup).await.ok();
            }
        }
        answers
    }
}

impl OfTails {
    /// Nobody has reserved memory for these. So a tail whose hits would make the reply long is left out, to be asked by itself.
    async fn pages(&self, tails: &[(u64, Pinned)], search: &Search, io: &Reader) -> index::Result<Vec<TailPage>> {
        let fits = |room: &mut usize, page: &TailPage| {
            room.checked_sub(hits_memory(&page.hits)).map(|left| *room = left).is_some()
        };
        let (mut pages, mut search, mut room) = (Vec::new(), search.clone(), SHORT_REPLY);
        for (extent, pinned) in tails {
            let page = self.page(*extent, pinned, &mut search, io).await?;
            if fits(&mut room, &page) {
                // If the page goes further than this tail's answer, the node is called again anyway. Its older tails can wait for that.
                search.until = page.more_after;
                pages.push((page, pinned));
            }
        }
        let mut keys = Vec::from_iter(pages.iter().flat_map(|(page, _)| &page.hits).map(|(_, hit)| hit.key));
        keys.sort_unstable_by(|a, b| search.order.compare(a, b));
        keys.truncate(self.with_snippets);
        let (mut whole, mut room) = (Vec::with_capacity(pages.len()), SHORT_REPLY);
        for (mut page, pinned) in pages {
            let is_shown = |hit: &&Hit| keys.last().is_some_and(|last| search.order.compare(&hit.key, last).is_le());
            let shown = page.hits.iter().map(|(_, hit)| hit).take_while(is_shown);
            let (places, tail) = (Vec::from_iter(shown.map(|hit| hit.place.clone())), &Lender::default());
            if !places.is_empty() {
                let source = Source::Tail { tail, saved: &[] };
                let snippets = pinned.lend(tail, source.snippets(io, &search.query, &places)).await?;
                page.hits.iter_mut().zip(snippets).for_each(|((_, hit), own)| hit.snippets = Some(own));
            }
            if fits(&mut room, &page) {
                whole.push(page);
            }
        }
        Ok(whole)
    }

    async fn page(&self, extent: u64, pinned: &Pinned, search: &mut Search, io: &Reader) -> index::Result<TailPage> {
        let (batches, open) = (pinned.batches(), self.open.iter().find(|(id, _)| *id == extent));
        let committed = open.map_or(if extent < self.first_new { batches } else { 0 }, |&(_, count)| count);
        let (tail, saved) = (&Lender::default(), &vec![1; batches as usize]);
        let mut hits = Vec::new();
        for limit in [self.share, 2 * self.share] {
            search.limit = limit;
            let find = async {
                let all = Visible { snapshot: 1, ..Visible::default() };
                let found = Source::Tail { tail, saved }.search(io, search, &all).await?;
                let tail = tail.tail();
                Ok(Vec::from_iter(found.hits.into_iter().map(|hit| (tail.batch_of(&hit.place), hit))))
            };
            hits = pinned.lend(tail, find).await?;
            // Only what is very common, and so is quickly found, tends to be in the few batches that are not known to be committed.
            if hits.len() < limit || hits.iter().all(|(batch, _)| *batch < committed) {
                break;
            }
        }
        let enough = (1..).zip(&hits).filter(|(_, (batch, _))| *batch < committed).nth(self.share - 1);
        let (found, kept) = (hits.len(), enough.map_or(hits.len(), |(count, _)| count));
        hits.truncate(kept);
        let last = hits.last().filter(|_| kept < found || found >= search.limit).map(|(_, hit)| hit.key);
        let more_after = last.into_iter().chain(search.until).min_by(|a, b| search.order.compare(a, b));
        Ok(TailPage { extent, batches, hits, more_after })
    }
}

/// Refuses any read that would need the store.
struct OnlyCached<'a>(&'a Reader);

impl Io for OnlyCached<'_> {
    async fn read(&self, object: Object, ranges: &[Range<u64>], reuse: Reuse) -> index::Result<Vec<Bytes>> {
        if ranges.iter().any(|range| self.lacks(object, range)) {
            return Err(index::Error::Unavailable(String::new()));
        }
        self.0.read(object, ranges, reuse).await
    }

    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        self.0.lacks(object, range)
    }

    fn in_memory(&self, object: Object, range: &Range<u64>, reuse: Reuse) -> Option<Bytes> {
        self.0.in_memory(object, range, reuse)
    }

    fn claim(&self, bytes: usize) -> index::Result<()> {
        self.0.claim(bytes)
    }

    fn release(&self, bytes: usize) {
        self.0.release(bytes);
    }
}
