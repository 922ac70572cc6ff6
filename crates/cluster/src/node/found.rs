//! The operator's side of a team's [lost and found](crate::ledger::found): listing, importing and discarding.

use std::{collections::BTreeSet, sync::Arc};

use tidewrack_engine::{Class, Permit, Work};
use tidewrack_spans::otlp::Span;

use super::admin::no_such_team;
use crate::{
    Error, Handled, Listed, ListedSpan, Node, Reason, Result, Selection,
    base::fault::{Fault, Outcome},
    found::object,
    ledger::{
        Refusal, TeamCommand, View,
        found::{Claim, Entry, FoundObject, Stage},
        replay::FoundCommand,
    },
};

/// A page ends with the object that brings it to so many spans, or to so many bytes that were read.
const PAGE: (usize, u64) = (1_000, 16 * object::MOST_BYTES as u64);

/// What a selection has of one object.
struct Picked {
    found: Arc<FoundObject>,
    /// Each with its place in the object. `None` if they can't be told.
    spans: Option<Vec<(u32, Span, Reason)>>,
    _memory: Option<Permit>,
}

impl Selection {
    fn has(&self, span: &Span, reason: Reason) -> bool {
        self.trace.is_none_or(|trace| trace == span.key.trace)
            && self.span.is_none_or(|id| id == span.key.span)
            && self.reason.is_none_or(|own| own == reason)
            && self.version.is_none_or(|version| version == span.digest())
    }

    fn names_a_span(&self) -> bool {
        self.trace.is_some() && self.span.is_some()
    }

    /// Whether the operator has asked for its spans even if their client was told that they are not saved.
    fn overrules_refusals(&self) -> bool {
        self.names_a_span() || self.version.is_some() || self.reason.is_some()
    }

    /// Whether it means all of an object whose spans can't be told.
    fn has_unreadable(&self) -> bool {
        let names_spans = self.trace.is_some() || self.span.is_some() || self.version.is_some();
        !names_spans && self.reason.is_none_or(|reason| reason == Reason::Unreadable)
    }
}

/// Why an object's spans are imported only if they are asked for: their requests may have been turned down, or they are not as
/// they were sent. It outweighs an entry's own reason.
fn refusal_of(found: &FoundObject) -> Option<Reason> {
    match found.claim {
        Claim::None(reason @ (Reason::Refused | Reason::Revoked)) => Some(reason),
        Claim::DEFACED => Some(Reason::Unreadable),
        _ => None,
    }
}

/// An upkeep job or a rival request has changed the object since it was read.
fn overtaken(fault: Fault) -> Fault {
    match fault {
        Fault::Ledger(Refusal::Gone | Refusal::Stale) => Fault::unavailable("the list has changed meanwhile"),
        other => no_such_team(other),
    }
}

/// Goes through the objects of one page.
struct Page<'a> {
    view: Arc<View>,
    selection: &'a Selection,
    work: Work,
    /// The least id of the objects that are left, if any may be.
    cursor: Option<u128>,
    /// The spans that were picked, and the bytes that were read.
    taken: (usize, u64),
}

impl Page<'_> {
    /// The next object that has any of the selection.
    async fn next(&mut self) -> Outcome<Option<Picked>> {
        while let Some(from) = self.cursor {
            let next = self.view.found.range(from..).map(|(_, found)| found).find(|found| found.left() > 0).cloned();
            self.cursor = next.as_ref().map(|found| found.object.id);
            let Some(found) = next.filter(|_| self.taken.0 < PAGE.0 && self.taken.1 < PAGE.1) else { break };
            self.cursor = Some(found.object.id + 1);
            if found.is_raw() || found.damaged {
                match self.selection.has_unreadable() {
                    true => return Ok(Some(Picked { found, spans: None, _memory: None })),
                    false => continue,
                }
            }
            let (all, memory) = object::spans_of(&found, &self.work).await?;
            let (cutoff, mut spans) = (self.view.cutoff_of(&found), Vec::new());
            for ((at, span), &entry) in (0..).zip(all).zip(&found.entries) {
                let is_erased = span.time() < cutoff || self.view.purging.contains_key(&span.key.trace);
                if let Entry::Listed(reason) = entry
                    && let reason = refusal_of(&found).unwrap_or(reason)
                    && !is_erased
                    && self.selection.has(&span, reason)
                {
                    spans.push((at, span, reason));
                }
            }
            self.taken = (self.taken.0 + spans.len(), self.taken.1 + found.bytes);
            if !spans.is_empty() {
                return Ok(Some(Picked { found, spans: Some(spans), _memory: Some(memory) }));
            }
        }
        Ok(None)
    }
}

impl Node {
    /// A page of the spans from before a loss that were not saved.
    #[crate::boxed]
    pub async fn list_found(&self, team: &str, selection: &Selection) -> Result<Listed> {
        let (mut page, mut listed) = (self.page(team, selection).await?, Listed::default());
        while let Some(Picked { found, spans, .. }) = page.next().await? {
            match spans {
                Some(spans) => {
                    listed.spans.extend(spans.iter().map(|(_, span, reason)| listing(span, *reason, selection)))
                }
                None => listed.unreadable.push((found.object.id, found.left() as u64)),
            }
        }
        Ok(Listed { next_cursor: page.cursor, ..listed })
    }

    /// How many of them are from before a time. All entries of an object that can't be read count, if any is.
    #[crate::boxed]
    pub async fn listed_before(&self, team: &str, end: u64) -> Result<u64> {
        let all = Selection::default();
        let (mut page, mut count) = (self.page(team, &all).await?, 0);
        while let Some(Picked { found, spans, .. }) = page.next().await? {
            count += match spans {
                Some(spans) => spans.iter().filter(|(_, span, _)| span.time() < end).count(),
                None if found.starts.0 < end => found.left(),
                None => 0,
            };
            // Nothing is kept, so one page can have them all.
            page.taken = (0, 0);
        }
        Ok(count as u64)
    }

    /// Saves a page of them. A span replaces a copy with the same end only if the selection names it by its trace and its id.
    /// Those of refused requests stay listed, unless it names them or their reason.
    #[crate::boxed]
    pub async fn import_found(&self, team: &str, selection: &Selection) -> Result<Handled> {
        let (mut page, mut handled) = (self.page_to_change(team, selection).await?, Handled::default());
        let is_named = selection.names_a_span();
        if is_named {
            self.check_unambiguous(team, selection).await?;
        }
        let revision = if is_named { page.view.sequence } else { 0 };
        while let Some(Picked { found, spans, _memory }) = page.next().await? {
            let Some(spans) = spans.filter(|_| refusal_of(&found).is_none() || selection.overrules_refusals()) else {
                handled.left += found.left() as u64;
                continue;
            };
            let (count, spans) = (spans.len() as u64, spans.into_iter().map(|(at, span, _)| (at, span)).collect());
            let left = self.0.writing.import(&page.view, &found, spans, revision).await.map_err(overtaken)?;
            (handled.cleared, handled.left) = (handled.cleared + count - left, handled.left + left);
        }
        self.secure(&page).await?;
        self.0.lease.may_acknowledge().await?;
        Ok(Handled { next_cursor: page.cursor, ..handled })
    }

    /// Gives a page of them up for good.
    #[crate::boxed]
    pub async fn discard_found(&self, team: &str, selection: &Selection) -> Result<Handled> {
        let (mut page, mut cleared) = (self.page_to_change(team, selection).await?, 0);
        while let Some(Picked { found, spans, .. }) = page.next().await? {
            let entries = match spans {
                Some(spans) => Vec::from_iter(spans.into_iter().map(|(at, ..)| at)),
                None => (0..).zip(&found.entries).filter(|it| *it.1 != Entry::Cleared).map(|(at, _)| at).collect(),
            };
            cleared += entries.len() as u64;
            let command = TeamCommand::Found { object: found.object.id, command: FoundCommand::Discard { entries } };
            self.0.ledger.propose(page.view.team, command).await.map_err(overtaken)?;
        }
        self.secure(&page).await?;
        Ok(Handled { cleared, left: 0, next_cursor: page.cursor })
    }

    /// Only a checkpoint keeps a second loss from listing the cleared spans again. An earlier try may have cleared them.
    async fn secure(&self, page: &Page<'_>) -> Outcome<()> {
        self.0.checkpoint(self.0.ledger.group_of(page.view.team)).await
    }

    /// It fails until the replay has shown what stays listed.
    async fn page<'a>(&self, team: &str, selection: &'a Selection) -> Outcome<Page<'a>> {
        let view = self.0.views.latest(self.0.find_team(team).await?).await.map_err(no_such_team)?.view;
        if view.is_replaying() || view.found.values().any(|found| found.stage == Stage::Due && !found.damaged) {
            return Err(Refusal::Repairing.into());
        }
        let work = self.0.cx.engine.work(view.team, Class::Upkeep);
        Ok(Page { view, selection, work, cursor: selection.cursor.or(Some(0)), taken: (0, 0) })
    }

    async fn page_to_change<'a>(&self, team: &str, selection: &'a Selection) -> Outcome<Page<'a>> {
        self.0.lease.may_acknowledge().await?;
        let page = self.page(team, selection).await?;
        // A try that arrives late must not take what a later loss has listed.
        self.1.check(&(page.view.team, page.view.epoch()))?;
        Ok(page)
    }

    /// Which of several versions stood in the end would depend on their order.
    async fn check_unambiguous(&self, team: &str, selection: &Selection) -> Result<()> {
        let (mut selection, mut versions) = (Selection { cursor: None, ..selection.clone() }, BTreeSet::new());
        loop {
            let Listed { spans, next_cursor, .. } = self.list_found(team, &selection).await?;
            versions.extend(spans.iter().map(|span| span.version));
            selection.cursor = next_cursor;
            match (next_cursor, versions.len()) {
                (_, 2..) => return Err(Error::Invalid("several versions of that span are listed; name one".into())),
                (None, _) => return Ok(()),
                (Some(_), _) => {}
            }
        }
    }
}

fn listing(span: &Span, reason: Reason, selection: &Selection) -> ListedSpan {
    let whole = (selection.version.is_some() || span.is_note()).then(|| span.clone());
    ListedSpan { key: span.key, end: span.end, name: span.name().into(), version: span.digest(), reason, whole }
}
