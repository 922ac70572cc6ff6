//! Keeps a source that can't be read from failing a page that ends before it. Waves ask for many on the chance of needing them.

use std::time::Duration;

use super::waves::Waves;
use crate::{
    Error,
    base::fault::{Fault, Outcome},
    read::snapshot::Snapshot,
};

/// A search that is older has no time left for a second call that waits for the store in vain.
const EARLY: Duration = Duration::from_millis(1_500);

/// A call that has failed for some of its sources, at least.
pub struct Failed {
    pub sources: Vec<u32>,
    /// The segments that the fault names as gone or corrupt.
    pub named: Vec<u32>,
    fault: Fault,
}

impl Failed {
    /// Returns the fault if it is the request's own, as a refusal is.
    pub fn new(snapshot: &Snapshot, sources: Vec<u32>, fault: Fault) -> Outcome<Self> {
        let (Fault::Moved(_) | Fault::Corrupt(_) | Fault::Elsewhere(_) | Fault::Final(Error::Unavailable(_))) = fault
        else {
            return Err(fault);
        };
        let (objects, outlines) = (fault.objects(), snapshot.current.catalog().segments.outlines());
        let is_named = |&source: &u32| outlines.get(source as usize).is_some_and(|it| objects.contains(&it.object.id));
        Ok(Self { named: sources.iter().copied().filter(is_named).collect(), sources, fault })
    }
}

/// The least edge of the sources that were given up, and the fault there.
#[derive(Default)]
pub struct Failures(Option<(u64, Fault)>);

impl Failures {
    /// Gives up a source of the call, and all that come after it. Returns those before it, which are to be asked again.
    pub fn add(
        &mut self,
        Failed { sources, named, fault }: Failed,
        waves: &mut Waves,
        age: Duration,
    ) -> Outcome<Vec<u32>> {
        let awaited = waves.awaited(&sources);
        let given_up = match named.is_empty() {
            true => awaited.get(if age < EARLY { awaited.len() / 2 } else { 0 }),
            false => awaited.iter().find(|source| named.contains(&source.id)),
        };
        if let Some(source) = given_up {
            let Some(last) = source.edge.checked_sub(1) else { return Err(fault) };
            waves.end_at(last);
            self.0 = Some((source.edge, fault));
        }
        waves.ended(&sources);
        Ok(waves.awaited(&sources).iter().map(|source| source.id).collect())
    }

    /// Fails unless the finished page ends before all that was given up.
    pub fn check(self, waves: &Waves) -> Outcome<()> {
        let is_needed = |(edge, _): &(u64, Fault)| waves.last_rank().is_none_or(|last| last >= *edge);
        self.0.filter(is_needed).map_or(Ok(()), |(_, fault)| Err(fault))
    }
}
