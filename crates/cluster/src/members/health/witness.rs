//! Tells a peer whether this node passes a test that the peer fails.
//!
//! Requests to the bucket are billed, and in an outage all nodes ask at once. So a witness that has just failed says no untried,
//! and one that has just passed in full tries only once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::Unanswered;
use tidewrack_mesh::{Addr, Lane};
use tokio::time::Instant;

use super::{HUNG, ROOM, ROUND, SETTLED, TRY, Test};
use crate::{
    base::{
        fault::Outcome,
        peer::{Call, Service, frame, outcome_of},
    },
    members::Members,
};

/// The requests to the bucket that must pass in a row. One would pass by chance while the bucket fails most for everyone.
const IN_A_ROW: usize = 8;
/// A longer pause ends the row.
const LONGEST_GAP: Duration = SETTLED.saturating_mul(2);

/// Asks a peer whether it passes a test now. With the bucket, it tries the very read that the caller gets no answer to.
#[derive(Serialize, Deserialize)]
pub struct Witness(pub(super) Test, pub(super) Option<Unanswered>);

impl Call for Witness {
    const SERVICE: Service = Service::Test;
    const LANE: Lane = Lane::Probe;
    type Server = Members;
    type Reply = bool;

    async fn serve(self, members: Arc<Members>, _: Bytes) -> Outcome<(bool, Vec<u8>)> {
        let Self(test, read) = self;
        let once = || members.try_once(test, members.witnesses(), read.clone(), TRY.1);
        let passes = match test {
            Test::Bucket(_) | Test::Permission(_) => members.health.vouching.passes(test, once).await,
            Test::Disk if members.disk_delay() > HUNG / 3 => false,
            Test::Room if !members.cx.space.has_room_for_journal(ROOM.1) => false,
            Test::Links if members.is_overloaded() => false,
            _ => once().await.is_ok(),
        };
        Ok((passes, Vec::new()))
    }
}

/// What this node has lately found, by test.
#[derive(Default)]
pub struct Vouching(Mutex<BTreeMap<Test, Record>>);

#[derive(Default, Clone, Copy)]
struct Record {
    /// Its own run of the test is overdue.
    is_in_doubt: bool,
    /// Until when one try is enough, and until when it makes none.
    passed_until: Option<Instant>,
    failed_until: Option<Instant>,
    /// How long the last failure stood. That doubles with each in a row.
    rest: Duration,
}

impl Vouching {
    fn change<T>(&self, test: Test, change: impl FnOnce(&mut Record) -> T) -> T {
        change(self.0.lock().entry(test).or_default())
    }

    /// Has this node vouch for nothing in a test, until the result is dropped.
    pub fn doubt(&self, test: Test) -> impl Sized + Send {
        self.change(test, |record| (record.is_in_doubt, record.passed_until) = (true, None));
        scopeguard::guard((), move |()| self.change(test, |record| record.is_in_doubt = false))
    }

    /// For how many endpoints this node's own tests are overdue.
    pub fn doubted_endpoints(&self) -> usize {
        let endpoint = |(test, record): (&Test, &Record)| match *test {
            Test::Bucket(at) | Test::Permission(at) if record.is_in_doubt => Some(at),
            _ => None,
        };
        BTreeSet::from_iter(self.0.lock().iter().filter_map(endpoint)).len()
    }

    /// One try at least is new, since an outage may have just begun.
    async fn passes<F: Future<Output = Outcome<()>>>(&self, test: Test, once: impl Fn() -> F) -> bool {
        let (record, now) = (self.change(test, |record| *record), Some(Instant::now()));
        if record.is_in_doubt || now < record.failed_until {
            return false;
        }
        let more = if now < record.passed_until { 0 } else { IN_A_ROW - 1 };
        let passed = once().await.is_ok() && try_join_all(Vec::from_iter((0..more).map(|_| once()))).await.is_ok();
        let rest = if passed { Duration::ZERO } else { (2 * record.rest).clamp(2 * ROUND, SETTLED) };
        let (passed_until, failed_until) = (passed.then(|| Instant::now() + LONGEST_GAP), Some(Instant::now() + rest));
        self.change(test, |record| *record = Record { passed_until, failed_until, rest, ..*record });
        passed
    }
}

impl Members {
    /// Only a doubt about the links is worth a handshake for each question.
    pub(super) async fn ask_witness(&self, peer: &Addr, call: &Witness) -> Outcome<bool> {
        let network = &self.cx.network;
        let lane = if call.0 == Test::Links || network.suspect(peer) { Witness::LANE } else { Lane::Control };
        let reply = network.call(peer, Witness::SERVICE.number(self.cx.cluster), lane, frame(call, Vec::new())).await?;
        Ok(outcome_of::<Witness>(&reply)?.0)
    }
}
