//! Picks the one copy of each span and annotation that would stand if all the files were saved in order.
//!
//! An import that keeps the team's copies sends no other, since a node would keep the first that it was sent. So it reads the files twice.

use std::collections::HashMap;

use anyhow::{Context, Error, Result, ensure};
use indicatif::ProgressBar;
use tidewrack_spans::{SpanKey, note};

use super::source::Source;
use crate::api::annotations::Annotation;

const CHANGED: &str = "a file has changed while it was being read; import it again";

/// A copy's identity and end.
pub type Version = (SpanKey, u64);

pub fn version_of(annotation: &Annotation) -> Result<Version> {
    Ok((annotation.clone().checked().map_err(Error::msg)?.key(), note::END))
}

/// Those of one kind.
#[derive(Default)]
pub struct Contest {
    /// Each winner: its end, and its number among all copies.
    best: HashMap<SpanKey, (u64, u64)>,
    /// How many copies the first reading has had, and the second.
    entered: u64,
    judged: u64,
    /// How many winners the second has met.
    won: usize,
}

impl Contest {
    fn enter(&mut self, (key, end): Version) {
        self.entered += 1;
        let best = self.best.entry(key).or_default();
        *best = (end, self.entered).max(*best);
    }

    /// Whether the next copy of the second reading is a winner.
    pub fn wins(&mut self, (key, end): Version) -> Result<bool> {
        self.judged += 1;
        let own = (end, self.judged);
        let wins = *self.best.get(&key).filter(|&&best| best >= own).context(CHANGED)? == own;
        self.won += usize::from(wins);
        Ok(wins)
    }
}

#[derive(Default)]
pub struct Winners {
    pub spans: Contest,
    pub notes: Contest,
}

impl Winners {
    /// Makes the first reading. Damage is left for the second to report.
    pub async fn find(sources: &[Source], progress: &ProgressBar) -> Result<Self> {
        let mut winners = Winners::default();
        for source in sources {
            let mut groups = source.read(progress)?;
            while let Some(group) = groups.next().await? {
                group.items.iter().for_each(|(span, _)| winners.spans.enter((span.key, span.end)));
                for annotation in &group.annotations {
                    winners.notes.enter(version_of(annotation)?);
                }
            }
        }
        Ok(winners)
    }

    /// Fails unless the second reading has met every winner.
    pub fn finish(self) -> Result<()> {
        ensure!([self.spans, self.notes].iter().all(|contest| contest.won == contest.best.len()), CHANGED);
        Ok(())
    }
}
