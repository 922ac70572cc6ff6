//! Which copy of a span stands: the one with the later end, and then the one that is saved last.
//!
//! Only that last rule depends on the order of commits. A commit may arrive long after its client was refused and has gone
//! on, so it says what it had seen, and replaces a copy of equal end only if it had seen that.

use std::{cell::LazyCell, collections::BTreeSet, sync::Arc};

use tidewrack_index::Mark;

use super::{Part, account::Account, strays::Sight};

/// The ledger remembers the spans of a part that [repeat](Fate::Repeats) others one by one, unless they are more than this.
const NAMED_REPEATS: usize = 512;

#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Stands,
    Loses,
    /// It loses to an equal copy, which the client has thus asked for once more.
    Repeats,
}

/// Who wants a request saved.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Client,
    /// It is a [stray](super::strays) batch, so a span of it loses where a client's request would be overtaken. So does
    /// one that starts before `cutoff`, which a retention has reached since the batch was first written.
    Stray {
        cutoff: u64,
    },
}

/// What a request would do if it were the next.
pub struct Settled {
    /// For each span of each part.
    pub fates: Vec<Vec<Fate>>,
    /// They name the loser wherever a span meets an earlier copy.
    pub marks: Vec<Mark>,
    /// Whether one of those copies has an equal end, so that their order matters, or such a copy may be hidden.
    pub has_rival: bool,
    /// Whether it is a stray that one of them shows was never acknowledged. All its spans lose then.
    pub is_refuted: bool,
}

impl Account {
    /// `None` if it would undo a request that it has not `seen`. Without that it follows the rules of formats 2 and 3.
    /// A request has each identity once, so its parts are settled against earlier requests only.
    pub(super) fn settle(&self, parts: &[Arc<Part>], seen: Option<Sight>, origin: Origin) -> Option<Settled> {
        let (settings, saved) = (&self.view.settings, self.view.sequence + 1);
        // These may have been lost with their holders. A holder that has just taken a part has all of that extent.
        let doubtful = LazyCell::new(|| {
            let others = self.view.extents.iter().filter(|(id, _)| parts.iter().all(|part| part.extent != **id));
            BTreeSet::from_iter(others.flat_map(|(_, extent)| extent.sequences()))
        });
        // And these may be given up with their segments.
        let damaged = LazyCell::new(|| {
            Vec::from_iter(self.view.segments.values().filter(|sealed| sealed.damaged).map(|sealed| sealed.bounds()))
        });
        let is_safe = |start: u64, saved: u64| {
            let within = |value, (first, last)| (first..=last).contains(&value);
            !doubtful.contains(&saved) && !damaged.iter().any(|it| within(start, it.starts) && within(saved, it.saved))
        };
        // Until a loss is mended, a stray may yet replace a copy, and a mark may hide it for nothing.
        let is_mended = !settings.may_save_strays() && settings.undecided.is_empty();
        let (mut all_fates, mut marks, mut has_rival) = (Vec::new(), Vec::new(), false);
        for part in parts {
            let (mut sealed, before) = (part.sealed.iter().peekable(), marks.len());
            let (repeats, mut fates) = (LazyCell::new(|| self.repeats.standing(part)), Vec::new());
            for ((index, &(key, version)), recent) in (0..).zip(&part.spans).zip(self.recent.standing(part)) {
                let sealed = sealed.next_if(|(at, _)| *at == index).map(|&(_, copy)| copy);
                has_rival |= key.start < settings.cutoff_for(0);
                if key.start < settings.retain_from {
                    fates.push(Fate::Loses);
                    continue;
                }
                let earlier = recent.or(sealed).filter(|copy| key.start >= settings.cutoff_for(copy.saved));
                has_rival |= earlier.is_some_and(|copy| copy.version.end == version.end);
                let fate = match (earlier, seen) {
                    _ if self.deleted.contains(&key.trace) || part.deleted.binary_search(&key.trace).is_ok() => {
                        Fate::Loses
                    }
                    _ if matches!(origin, Origin::Stray { cutoff } if key.start < cutoff) => Fate::Loses,
                    (Some(copy), _) if copy.version.end > version.end => Fate::Loses,
                    (Some(copy), None) if copy.version == version => Fate::Loses,
                    (Some(copy), Some(_)) if copy.version == version && is_mended && is_safe(key.start, copy.saved) => {
                        Fate::Repeats
                    }
                    (Some(copy), Some(seen)) if copy.version.end == version.end && copy.version != version => {
                        if copy.saved <= seen.refuted_through {
                            let fates = parts.iter().map(|part| vec![Fate::Loses; part.spans.len()]).collect();
                            return Some(Settled { fates, marks: Vec::new(), has_rival, is_refuted: true });
                        }
                        let mut sent = repeats[index as usize].into_iter().chain([copy]);
                        // A client may name a number from below the floor.
                        let is_repeated = self.repeated_in_bulk.may_have_since(seen.through, &key)
                            || (origin == Origin::Client && self.repeats_forgotten > seen.through);
                        match (is_repeated || sent.any(|copy| !seen.covers(copy.saved)), origin) {
                            (true, Origin::Client) => return None,
                            (true, Origin::Stray { .. }) => Fate::Loses,
                            (false, _) => Fate::Stands,
                        }
                    }
                    _ => Fate::Stands,
                };
                has_rival |= fate == Fate::Loses;
                let loser = if fate == Fate::Stands { earlier.map(|copy| copy.saved) } else { Some(saved) };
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
        Some(Settled { fates: all_fates, marks, has_rival, is_refuted: false })
    }

    pub(super) fn remember_repeats(&mut self, saved: u64, part: &Arc<Part>, repeats: &[bool]) {
        match repeats.iter().filter(|&&repeats| repeats).count() {
            0 => {}
            1..=NAMED_REPEATS => self.repeats.add(saved, part.clone(), repeats),
            _ => self.repeated_in_bulk.add(saved, part.clone()),
        }
    }
}
