//! Bounds the requests that wait where no door counts them.

use std::collections::BTreeMap;

use parking_lot::Mutex;

/// How many requests wait, in all and by team. Past `CROWD` in all a team may have only `EACH`, and past `MOST` none.
#[derive(Default)]
pub struct Crowd<const CROWD: usize, const EACH: usize, const MOST: usize>(
    Mutex<(usize, BTreeMap<Option<u32>, usize>)>,
);

/// Those whose keys are being looked up in the ledger, by the team that each names.
pub type KeyLookups = Crowd<1024, 64, 2048>;

/// The searches that wait for a match.
#[derive(Default)]
pub struct Followers {
    /// Each may have a connection, and so one of the node's files.
    searches: Crowd<3072, 64, 4096>,
    /// The KiB that large ones keep beyond the usual.
    excess: Crowd<{ 96 << 10 }, { 2 << 10 }, { 128 << 10 }>,
}

impl Followers {
    /// Counts one with so many bytes beyond the usual until the result is dropped, if there is room.
    pub fn enter(&self, account: u32, excess: usize) -> Option<impl Sized> {
        let large =
            if excess > 0 { Some(self.excess.enter_as(Some(account), excess.div_ceil(1 << 10))?) } else { None };
        Some((self.searches.enter(Some(account))?, large))
    }
}

impl<const CROWD: usize, const EACH: usize, const MOST: usize> Crowd<CROWD, EACH, MOST> {
    /// Counts one until the result is dropped, if there is room.
    pub fn enter(&self, team: Option<u32>) -> Option<impl Sized> {
        self.enter_as(team, 1)
    }

    /// The same for one that counts as so many.
    fn enter_as(&self, team: Option<u32>, weight: usize) -> Option<impl Sized> {
        let (all, teams) = &mut *self.0.lock();
        if *all >= MOST || (*all >= CROWD && teams.get(&team).is_some_and(|own| *own >= EACH)) {
            return None;
        }
        *all += weight;
        *teams.entry(team).or_default() += weight;
        Some(scopeguard::guard((), move |()| {
            let (all, teams) = &mut *self.0.lock();
            *all -= weight;
            let left = teams.remove(&team).map(|own| own - weight);
            teams.extend(left.filter(|&left| left > 0).map(|left| (team, left)));
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn look_ups_of_one_teams_keys_leave_room_for_other_teams() {
        let lookups = KeyLookups::default();
        let fill = |team| Vec::from_iter(std::iter::from_fn(|| lookups.enter(Some(team))));
        let (flood, other) = (fill(1), fill(2));
        assert_eq!((flood.len(), other.len()), (1024, 64));
        assert_eq!((3..1000).map(fill).collect::<Vec<_>>().iter().map(Vec::len).sum::<usize>(), 1024 - 64);
        drop((flood, other));
        assert_eq!(*lookups.0.lock(), Default::default());
    }
}
