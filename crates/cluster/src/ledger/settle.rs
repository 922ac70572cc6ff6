//! Which copy of a span stands: the one with the later end, and then the one that is saved last.
//!
//! Only that last rule depends on the order of commits. A commit may arrive long after its client was refused and has gone
//! on, so it says what it had seen, and replaces a copy of equal end only if it had seen that.

use std::{cell::LazyCell, sync::Arc};

use tidewrack_index::Mark;
use tidewrack_spans::{SpanKey, note::is_note};

use super::{Part, Refusal, Sender, account::Account, found::Stage};

/// The ledger remembers the spans of a part that [repeat](Fate::Repeats) others one by one, unless they are more than this.
const NAMED_REPEATS: usize = 512;

#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Stands,
    Loses,
    /// It loses to an equal copy, which the client has thus asked for once more.
    Repeats,
    /// It loses a [`Tie`].
    Yields,
}

/// A span that meets a copy with the same end and other content.
pub struct Tie {
    pub key: SpanKey,
    /// The sequence number of that copy.
    pub standing: u64,
    /// That of the span's last exact resend, if the ledger remembers one by its key.
    pub resent: Option<u64>,
}

/// Says whether the span [stands](Fate::Stands) or [yields](Fate::Yields), or else refuses its whole request.
pub type Decide<'a> = &'a dyn Fn(Tie) -> Option<Fate>;

/// What a request would do if it were the next.
#[derive(Default)]
pub struct Settled {
    /// For each span of each part.
    pub fates: Vec<Vec<Fate>>,
    /// They name the loser wherever a span meets an earlier copy.
    pub marks: Vec<Mark>,
    /// Whether one of those copies has an equal end, so that their order matters, or such a copy may be hidden.
    pub has_rival: bool,
    /// How many notes are for deleted traces.
    pub dropped: u32,
    /// Whether a span replaces a copy that ends later, and that only a date on probation hides.
    pub undoes_hidden: bool,
}

impl Account {
    /// A request has each identity once, so its parts are settled against earlier requests only. Spans that start before the
    /// `cutoff` lose, beside those that the present retention covers. With nothing to `decide` ties it follows the rules of
    /// formats 2 and 3: a span wins them, and loses to an equal copy.
    pub(super) fn settle(&self, parts: &[Arc<Part>], cutoff: u64, decide: Option<Decide>) -> Option<Settled> {
        self.settle_for(Sender::Unnamed, parts, cutoff, decide)
    }

    pub(super) fn settle_for(
        &self,
        sender: Sender,
        parts: &[Arc<Part>],
        cutoff: u64,
        decide: Option<Decide>,
    ) -> Option<Settled> {
        let (settings, saved) = (&self.view.settings, self.view.sequence + 1);
        // These may have been lost with their holders. A holder that has just taken a part has all of that extent.
        let mut is_doubtful = self.view.fresh.extents.having(|id| parts.iter().all(|part| part.extent != id));
        // And these may be given up with their segments.
        let mut is_safe = |start: u64, saved: u64| {
            !is_doubtful(saved) && !self.damaged_bounds().iter().any(|it| it.covers(start, saved))
        };
        // Until the replay after a loss is final, it may replace a copy. So a request leaves a copy and a receipt to show that it
        // came later. Until the repair is, a mark may hide a copy for nothing. And a date that was taken back may hide it again.
        let may_replay = self.view.found.values().any(|found| found.stage != Stage::Final);
        let is_mended = !may_replay
            && !settings.may_save_strays()
            && settings.undecided.is_empty()
            && settings.probation.withdrawn().is_none();
        let (mut all_fates, mut marks, mut has_rival) = (Vec::new(), Vec::new(), may_replay);
        let (mut dropped, mut undoes_hidden) = (0, false);
        for part in parts {
            let (mut sealed, before) = (part.sealed.iter().peekable(), marks.len());
            let (repeats, mut fates) = (LazyCell::new(|| self.repeats.standing(part)), Vec::new());
            for ((index, &(key, version)), recent) in (0..).zip(&part.spans).zip(self.recent.standing(part)) {
                let sealed = sealed.next_if(|(at, _)| *at == index).map(|&(_, copy)| copy);
                has_rival |= key.start < settings.cutoff_for(0);
                let may_return = |saved| key.start >= settings.probation.floor(saved);
                if key.start < settings.retain_from {
                    // It was rejected, and must not show if the cutoff is taken back.
                    marks.extend(may_return(saved).then_some(Mark { key, saved, replaced: saved }));
                    fates.push(Fate::Loses);
                    continue;
                }
                let earlier = recent.or(sealed).filter(|copy| key.start >= settings.cutoff_for(copy.saved));
                has_rival |= earlier.is_some_and(|copy| copy.version.end == version.end);
                let fate = match (earlier, decide) {
                    _ if self.deleted.contains(&key.trace) || part.deleted.binary_search(&key.trace).is_ok() => {
                        dropped += u32::from(is_note(&key, version.end));
                        Fate::Loses
                    }
                    _ if key.start < cutoff => Fate::Loses,
                    (Some(copy), _) if copy.version.end > version.end => Fate::Loses,
                    (Some(copy), None) if copy.version == version => Fate::Loses,
                    (Some(copy), _)
                        if copy.version == version && sender == Sender::Client && !self.view.owns(copy.saved) =>
                    {
                        Fate::Stands
                    }
                    (Some(copy), Some(_)) if copy.version == version && is_mended && is_safe(key.start, copy.saved) => {
                        Fate::Repeats
                    }
                    (Some(copy), Some(decide)) if copy.version.end == version.end && copy.version != version => {
                        decide(Tie {
                            key,
                            standing: copy.saved,
                            resent: repeats[index as usize].map(|copy| copy.saved),
                        })?
                    }
                    _ => Fate::Stands,
                };
                has_rival |= fate == Fate::Loses;
                let replaced = earlier.or(recent.or(sealed).filter(|copy| may_return(copy.saved)));
                undoes_hidden |= fate == Fate::Stands && replaced.is_some_and(|copy| copy.version.end > version.end);
                let loser = if fate == Fate::Stands { replaced.map(|copy| copy.saved) } else { Some(saved) };
                marks.extend(loser.map(|loser| Mark { key, saved: loser, replaced: saved }));
                fates.push(fate);
            }
            // The batch will be void. Otherwise a large request that is sent again would take a mark for every span.
            if !fates.contains(&Fate::Stands) {
                marks.truncate(before);
            }
            all_fates.push(fates);
        }
        marks.shrink_to_fit();
        Some(Settled { fates: all_fates, marks, has_rival, dropped, undoes_hidden })
    }

    /// For each span of the part, the end of the copy that stands, if that is unsealed in another extent and not deleted.
    pub(super) fn ends_elsewhere(&self, part: &Part) -> Result<Vec<Option<u64>>, Refusal> {
        // Until it is repaired, a team may lack its recent identities.
        if !self.view.settings.lost.is_empty() {
            return Err(Refusal::Repairing);
        }
        let mut is_elsewhere = self.view.fresh.extents.having(|id| id != part.extent);
        let ends = part.spans.iter().zip(self.recent.standing(part)).map(|((key, _), copy)| {
            copy.filter(|copy| is_elsewhere(copy.saved) && !self.deleted.contains(&key.trace)).map(|it| it.version.end)
        });
        Ok(ends.collect())
    }

    pub(super) fn remember_repeats(&mut self, saved: u64, part: &Arc<Part>, repeats: &[bool]) {
        self.last_resends.note(saved, part, repeats);
        match repeats.iter().filter(|&&repeats| repeats).count() {
            0 => {}
            1..=NAMED_REPEATS => self.repeats.add(saved, part.clone(), repeats),
            _ => self.repeated_in_bulk.add(saved, part.clone()),
        }
    }
}
