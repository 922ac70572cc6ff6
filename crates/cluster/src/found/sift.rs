//! Decides what becomes of each span in a team's doubtful batches. It only chooses between saving and listing: a copy is
//! dropped only for an equal one, for a later end, or for a receipt that shows it to have been replaced.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use tidewrack_spans::SpanKey;

use super::{
    expiry::{Expiry, Retentions, Terms},
    notes::{KeyTag, Note, Noted, Print, Request, hash_of},
};
use crate::{
    Reason,
    ledger::{
        VOID, View,
        epoch::{self, Epoch},
        found::Claim,
        v4::Turn,
    },
};

/// The spans of one batch that are to be kept.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Wanted {
    pub batch: u32,
    pub claim: (Epoch, Claim),
    /// The spans with another claim, by the [hashes](super::notes::hash_of) of their keys. Those with none are not kept.
    pub except: BTreeMap<u128, Option<(Epoch, Claim)>>,
    /// It is sent in the call's payload, which 0.3.0 leaves empty and ignores.
    #[serde(skip)]
    pub expiry: Expiry,
}

/// What the ledger that a group goes on from says of a batch.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum State {
    /// Nothing, so its commit may have been lost.
    Unlisted,
    /// Only the end of a log has its commit, with this sequence number. That end may be one that no majority ever took.
    Logged(u64),
    /// Its extent was closed without it.
    ShutOut,
}

/// Those of an extent's first `batches` that are not known to be committed. The `view` is at the end of a log, which may be a
/// deposed leader's. So only the `settled` one says which extents took no more commits.
pub fn doubtful(view: &View, settled: &View, extent: u64, batches: u32) -> BTreeMap<u32, State> {
    let saved =
        |view: &View, batch: u32| view.fresh.extents.get(&extent).map(|it| *it.saved.get(batch as usize).unwrap_or(&0));
    let may_take = |view: &View, batch| match view.fresh.extents.get(&extent) {
        // Reading a state of format 1 closes all its extents, whatever its log went on to commit.
        Some(listed) => (!listed.closed || (listed.outdated && view.epoch() == 0)) && saved(view, batch) == Some(0),
        None => view.may_issue(extent),
    };
    // The leap between the two has dealt with its unlisted batches.
    let is_dealt_with = settled.epoch().max(epoch::of(extent)) < view.epoch();
    let state = |batch| match (may_take(settled, batch) || may_take(view, batch), saved(view, batch)) {
        (true, Some(number @ 1..)) => Some(State::Logged(number)),
        (true, _) if !is_dealt_with || may_take(view, batch) => Some(State::Unlisted),
        (_, Some(0)) => Some(State::ShutOut),
        _ => None,
    };
    (0..batches).filter(|_| !view.settings.deleted).filter_map(|batch| Some((batch, state(batch)?))).collect()
}

/// A team's doubtful batches, by extent and number.
pub type Doubtful = BTreeMap<(u64, u32), (State, Noted)>;

/// What is known of a team beside its batches.
pub struct Evidence {
    /// The epoch after the one that its ledger is in.
    pub loss: Epoch,
    /// The sequence number that it goes on from, and the last that is known to be committed.
    pub sequence: u64,
    pub settled: u64,
    /// Whether most voters' logs were read. Unless a disk is old, they have every commit.
    pub has_most_logs: bool,
    /// The keys whose revocation is known to be committed.
    pub revoked: BTreeSet<KeyTag>,
    /// The state that it goes on from.
    pub view: View,
}

#[derive(Clone, Default)]
pub struct Sifted {
    candidates: Vec<Candidate>,
    /// By extent, in order.
    pub wanted: BTreeMap<u64, Vec<Wanted>>,
    /// How many copies of spans those have.
    pub spans: usize,
    /// The spans whose versions only the clocks could order.
    pub by_clocks: usize,
    /// A longer retention than the ledger's, which a receipt shows to have been set.
    pub longer: Option<Terms>,
}

impl Sifted {
    /// Chooses again among these too.
    pub(super) fn with(mut self, more: Vec<Candidate>) -> Self {
        self.candidates.extend(more);
        self.candidates.sort_by_key(|candidate| candidate.place);
        Self { longer: self.longer, ..choose(self.candidates) }
    }

    /// Chooses again without the spans that have these keys.
    pub fn leaving_out(self, keys: &[SpanKey]) -> Self {
        self.keeping(keys, false)
    }

    /// Chooses again among only those.
    pub fn only(self, keys: &[SpanKey]) -> Self {
        self.keeping(keys, true)
    }

    fn keeping(mut self, keys: &[SpanKey], named: bool) -> Self {
        let keys = BTreeSet::from_iter(keys.iter().map(hash_of));
        let leaves = |print: &mut Print| keys.contains(&print.key) != named;
        for Candidate { spans, limits, .. } in &mut self.candidates {
            limits.extend(spans.iter_mut().flat_map(|spans| spans.extract_if(.., leaves)).map(|it| (it.key, None)));
        }
        self.candidates.retain(|it| it.spans.as_ref().is_none_or(|spans| !spans.is_empty()));
        self.with(Vec::new())
    }

    /// Chooses again if these batches, which can't be turned into spans, or these spans of batches had a part in the choice.
    pub(super) fn without(
        mut self,
        unreadable: &BTreeSet<(u64, u32)>,
        defaced: &BTreeSet<((u64, u32), u128)>,
    ) -> Option<Self> {
        let mut had_a_part = false;
        for Candidate { place, spans, limits, claim, .. } in &mut self.candidates {
            if unreadable.contains(place) {
                had_a_part |= spans.take().is_some();
                // It may be readable the next time.
                claim.1 = claim.1.max(Claim::None(Reason::Conflict));
            }
            let Some(spans) = spans else { continue };
            for print in spans.extract_if(.., |print| defaced.contains(&(*place, print.key))) {
                limits.insert(print.key, Some(Claim::None(Reason::Conflict)));
                had_a_part = true;
            }
        }
        had_a_part.then(|| choose(self.candidates))
    }
}

/// Of the copies of a span with the same end, the highest is saved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// It is not saved, whatever else there is.
    Out,
    /// It follows another version in its extent. So it would have had a receipt there, had it been acknowledged.
    Follower,
    /// It may have been acknowledged, and began at this time by its gateway's clock.
    Unproven(u64),
    /// It has a receipt with this sequence number.
    Proven(u64),
}

/// A batch that has spans.
#[derive(Clone)]
pub(super) struct Candidate {
    pub place: (u64, u32),
    /// `None` if they can't be decoded.
    pub spans: Option<Vec<Print>>,
    /// By the hashes of their keys, the most that some of its spans may claim. Those with none are not among the `spans`.
    pub limits: BTreeMap<u128, Option<Claim>>,
    pub rank: Rank,
    pub claim: (Epoch, Claim),
    pub expiry: Expiry,
}

/// A commit that only the end of a lone log has proves nothing: the next leader may have refused the request, or have put it
/// after others. So its batches are judged like the rest, and the ledger [takes them back](crate::ledger::Holdings::copied).
pub fn sift(batches: Doubtful, evidence: &Evidence) -> Sifted {
    let (mut receipts, mut refused) = (HashMap::new(), BTreeSet::new());
    let mut parts = HashMap::<u64, BTreeSet<u32>>::new();
    for (state, noted) in batches.values() {
        match noted.note {
            Some(Note::Receipt { request, saved }) => _ = receipts.insert(request, saved),
            Some(Note::Refusal { request }) => _ = refused.insert(request),
            Some(Note::Part { request, at, .. }) if *state != State::ShutOut => {
                parts.entry(request.id).or_default().insert(at);
            }
            _ => {}
        }
    }
    let settled = if evidence.has_most_logs { evidence.sequence } else { evidence.settled.min(evidence.sequence) };
    let loss = evidence.loss;
    let out = |reason| (Rank::Out, (loss, Claim::None(reason)));
    let may_be_refused = |request: Request| request.seen == Request::GUARDED || refused.contains(&request.id);
    let (retentions, mut candidates) = (Retentions::of(&batches, evidence), Vec::new());
    for (place, (state, noted)) in batches {
        let receipt = match noted.note {
            Some(Note::Part { request, .. }) => receipts.get(&request.id).copied(),
            _ => None,
        };
        let logged = match state {
            // A void batch has no number of its own, and may have lost to a copy that is taken back.
            State::Logged(VOID) => Some(receipt.unwrap_or(evidence.sequence)),
            State::Logged(number) => Some(number),
            _ => None,
        };
        // The ledger may have the commit though it lists no such batch, as after a seal that made no segment.
        let is_in_ledger = receipt.is_some_and(|saved| saved <= evidence.settled.min(settled));
        if is_in_ledger || logged.is_some_and(|at| at <= settled) || noted.spans.as_ref().is_some_and(Vec::is_empty) {
            continue;
        }
        let (rank, claim) = match (noted.note, receipt) {
            (Some(Note::Part { request, .. }), None) if evidence.revoked.contains(&request.key) => out(Reason::Revoked),
            (Some(Note::Part { request, .. }), None) if may_be_refused(request) => out(Reason::Refused),
            _ if state == State::ShutOut => out(Reason::Uncommitted),
            // Unless a disk is old, the logs have this commit too, and may have later ones.
            (_, Some(saved)) if saved <= settled => out(Reason::Conflict),
            (_, Some(saved)) => (Rank::Proven(saved), (loss, Claim::Proven)),
            _ if evidence.has_most_logs => out(Reason::Uncommitted),
            (Some(Note::Part { request, of, .. }), _) if logged.is_none() && parts[&request.id].len() < of as usize => {
                out(Reason::Incomplete)
            }
            (Some(Note::Part { request, .. }), _) => (Rank::Unproven(request.began), (loss, Claim::Unproven)),
            (Some(Note::Replay { loss, claim: claim @ (Claim::Proven | Claim::Stood(_)) }), _) => {
                (Rank::Proven(if let Claim::Stood(at) = claim { at } else { epoch::start(loss) }), (loss, claim))
            }
            (Some(Note::Replay { loss, .. }), _) => (Rank::Unproven(0), (loss, Claim::Unproven)),
            (Some(Note::Stray { turn, .. }), _) => standing(turn),
            // Without a note, only its place tells when it was written.
            _ => (Rank::Unproven(0), (loss, Claim::Unproven)),
        };
        let is_gone = !evidence.view.fresh.extents.contains_key(&place.0) && !evidence.view.may_issue(place.0);
        let expiry = retentions.expiry(state, noted.note, is_gone);
        candidates.push(Candidate { place, spans: noted.spans, limits: BTreeMap::new(), rank, claim, expiry });
    }
    Sifted { longer: retentions.longer, ..choose(candidates) }
}

/// One span of a candidate.
#[derive(Clone, Copy)]
struct Copy<'a> {
    of: &'a Candidate,
    print: Print,
    rank: Rank,
}

/// Leaves one copy of each span its claim. The candidates are in order of their places.
pub(super) fn choose(candidates: Vec<Candidate>) -> Sifted {
    let (mut sifted, mut copies) = (Sifted::default(), Vec::new());
    for of in &candidates {
        copies.extend(of.spans.iter().flatten().map(|&print| Copy { of, print, rank: of.rank }));
    }
    copies.sort_by_key(|copy| copy.print.key);
    let mut exceptions = BTreeMap::<_, BTreeMap<_, _>>::new();
    for versions in copies.chunk_by_mut(|a, b| a.print.key == b.print.key) {
        let claims =
            if let [only] = versions { vec![Some(only.of.claim)] } else { contest(versions, &mut sifted.by_clocks) };
        for (Copy { of, print, .. }, claim) in versions.iter().zip(claims) {
            sifted.spans += usize::from(claim.is_some());
            if claim != Some(of.claim) {
                exceptions.entry(of.place).or_default().insert(print.key, claim);
            }
        }
    }
    for &Candidate { place, claim, expiry, ref limits, .. } in &candidates {
        let mut except = exceptions.remove(&place).unwrap_or_default();
        for (&key, &most) in limits {
            let own: &mut Option<(Epoch, Claim)> = except.entry(key).or_insert(Some(claim));
            *own = own.zip(most).map(|((loss, own), most)| (loss, own.max(most)));
        }
        sifted.wanted.entry(place.0).or_default().push(Wanted { batch: place.1, claim, except, expiry });
    }
    Sifted { candidates, ..sifted }
}

/// The claims of one span's copies, which are in order of their places. A copy has none if it need not be kept.
fn contest(copies: &mut [Copy], by_clocks: &mut usize) -> Vec<Option<(Epoch, Claim)>> {
    for extent in copies.chunk_by_mut(|a, b| a.of.place.0 == b.of.place.0) {
        // For each end, the content of the copies so far, or `None` if they differ.
        let mut contents = HashMap::new();
        for Copy { print, rank, .. } in extent.iter_mut().filter(|copy| copy.rank != Rank::Out) {
            let content = contents.entry(print.end).or_insert(Some(print.content));
            content.take_if(|content| *content != print.content);
            if content.is_none() && matches!(rank, Rank::Unproven(1..)) {
                *rank = Rank::Follower;
            }
        }
    }
    let mut ranked = Vec::from_iter(copies.iter().filter(|it| it.rank != Rank::Out));
    ranked.sort_by_key(|it| (it.print.end, it.rank, it.of.place));
    let mut is_by_clocks = false;
    let claim = |copy: &Copy| {
        // One that was sent after a longer retention is not left out for one that had expired before that.
        let best = ranked.iter().rfind(|best| best.of.expiry.outlasts(copy.of.expiry));
        let Some(best) = best.filter(|best| best.of.place != copy.of.place) else { return Some(copy.of.claim) };
        let is_equal = (copy.print.end, copy.print.content) == (best.print.end, best.print.content);
        match copy.rank {
            _ if is_equal || copy.print.end < best.print.end => None,
            Rank::Proven(_) => None,
            Rank::Out => Some(copy.of.claim),
            rank => {
                is_by_clocks |= matches!((rank, best.rank), (Rank::Unproven(_), Rank::Unproven(_)));
                Some((copy.of.claim.0, Claim::None(Reason::Conflict)))
            }
        }
    };
    let claims = copies.iter().map(claim).collect();
    *by_clocks += usize::from(is_by_clocks);
    claims
}

/// What a stray's turn says of it. Holders may have let go of its receipt since, so that is not looked for.
pub(super) fn standing(turn: Turn) -> (Rank, (Epoch, Claim)) {
    let written = epoch::of(turn.extent);
    match turn.began == 0 && turn.seen > epoch::start(written) {
        true => (Rank::Proven(turn.seen), (written + 1, Claim::Proven)),
        false => (Rank::Unproven(turn.began), (written + 1, Claim::Unproven)),
    }
}
