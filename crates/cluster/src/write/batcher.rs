//! Carries log records to one holder, many in a call.
//!
//! A call costs both nodes far more than a record's bytes do, and the holder an fsync. So one is under way at a time,
//! which makes calls fuller as nodes get slower, and a record that no acknowledgment waits for rides with a later one.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tidewrack_mesh::Addr;
use tokio::{
    sync::Notify,
    time::{Instant, timeout, timeout_at},
};

use super::{
    Writing,
    extent::{Holder, OwnExtent},
    limits::{CALL_BYTES, HOLDER_TIMEOUT, MAX_OWED, SLOWEST_HOLDER},
    relay::Relay,
    replica::Append,
    tally::Receipt,
    tick::Due,
};
use crate::{
    base::fault::{Fault, Outcome},
    tails::stream,
};

/// One record for one holder.
pub struct Entry {
    pub own: Arc<OwnExtent>,
    pub holder: usize,
    pub batch: u32,
    pub record: Bytes,
    pub due: Due,
    pub is_for_standby: bool,
    pub receipt: Receipt,
}

pub struct Batcher {
    node: Addr,
    state: Mutex<State>,
    hurried: Notify,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Entry>,
    /// When the queue should leave.
    due: Option<Due>,
    /// Whether it was hurried since it was last empty. An acknowledgment may then wait for it.
    is_hurried: bool,
    /// Whether a task is working through it.
    running: bool,
    /// Bytes of records that the holder has not confirmed.
    owed: usize,
    /// When the call that is under way began, and how long calls have lately taken.
    calling_since: Option<Instant>,
    usual: Duration,
}

impl Entry {
    fn holder(&self) -> &Holder {
        &self.own.holders[self.holder]
    }

    fn stream(&self) -> u128 {
        stream(self.own.team, self.own.id)
    }

    async fn save_here(&self, writing: &Writing) -> Outcome<()> {
        let (journal, record) = (&writing.replica.journal, self.record.clone());
        Ok(journal.append_within(self.due.sync_delay(), self.stream(), self.batch, record).await?)
    }

    fn is_lost(&self) -> bool {
        self.holder().lost.load(Ordering::Relaxed)
    }

    /// The holder that has the record, and could pass it on to this one.
    fn relay(&self) -> Option<&Addr> {
        let via = &self.own.holders[self.holder().via?];
        (via.confirmed.load(Ordering::Relaxed) > self.batch && !via.lost.load(Ordering::Relaxed)).then_some(&via.node)
    }

    fn settle(self, outcome: Outcome<()>) {
        self.holder().confirmed.fetch_max(if outcome.is_ok() { self.batch + 1 } else { 0 }, Ordering::Relaxed);
        self.holder().lost.fetch_or(outcome.is_err(), Ordering::Relaxed);
        self.receipt.give(outcome);
    }
}

impl Batcher {
    pub fn new(node: Addr) -> Self {
        Self { node, state: Mutex::default(), hurried: Notify::new() }
    }

    /// How long a call is likely to take.
    pub fn delay(&self) -> Duration {
        let state = self.state.lock();
        state.usual.max(state.calling_since.map_or(Duration::ZERO, |since| since.elapsed()))
    }

    /// Sends what is waiting by then, or as soon as the call before it has returned.
    pub fn hurry(&self, by: Due) {
        let mut state = self.state.lock();
        let is_sooner = state.due.as_mut().is_some_and(|due| by.send < std::mem::replace(due, due.min(by)).send);
        if (state.running && !std::mem::replace(&mut state.is_hurried, true)) || is_sooner {
            self.hurried.notify_one();
        }
    }

    /// Queues a record, to leave with the next that is hurried.
    pub fn add(self: &Arc<Self>, writing: &Arc<Writing>, entry: Entry) {
        let Some(entry) = self.accept(entry) else { return };
        let mut state = self.state.lock();
        state.queue.push_back(entry);
        state.due.get_or_insert_with(|| writing.at_leisure());
        if !std::mem::replace(&mut state.running, true) {
            tokio::spawn(self.clone().run(writing.clone()));
        }
    }

    /// Sends a record in a call of its own, beside whatever else is under way. This node's journal needs no `message`.
    pub async fn send_alone(&self, writing: &Writing, entry: Entry, message: Option<Bytes>) {
        let Some(entry) = self.accept(entry) else { return };
        // It may follow a record that is still here.
        self.hurry(Due::now());
        self.deliver(writing, vec![entry], message).await;
    }

    fn accept(&self, entry: Entry) -> Option<Entry> {
        let mut state = self.state.lock();
        if entry.is_lost() || state.owed > MAX_OWED {
            entry.settle(Err(self.left_behind()));
            return None;
        }
        state.owed += entry.record.len();
        Some(entry)
    }

    fn left_behind(&self) -> Fault {
        Fault::elsewhere(format!("{} is too slow, or missed an earlier record", self.node))
    }

    async fn run(self: Arc<Self>, writing: Arc<Writing>) {
        while let Some(due) = self.next_departure() {
            if due > Instant::now() && timeout_at(due, self.hurried.notified()).await.is_ok() {
                continue;
            }
            let (entries, due, relay) = self.load(&writing);
            if entries.is_empty() {
                continue;
            }
            let began = Instant::now();
            self.state.lock().calling_since = Some(began);
            let answered = if let Some(relay) = relay
                && let Some(outcomes) = self.send_through(&writing, &relay, append(&entries, due, false)).await
            {
                self.settle(entries, Ok(outcomes))
            } else {
                let message = message(&entries, due, false);
                self.deliver(&writing, entries, Some(message)).await
            };
            let mut state = self.state.lock();
            if !answered {
                // Those that queued meanwhile would only wait as long again.
                state.queue.iter().for_each(|entry| entry.holder().lost.store(true, Ordering::Relaxed));
                state.due = state.due.map(|_| Due::now());
            }
            (state.calling_since, state.usual) = (None, (state.usual * 7 + began.elapsed()) / 8);
        }
    }

    fn next_departure(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        state.running = state.due.is_some();
        state.is_hurried &= state.running;
        state.due.map(|due| due.send)
    }

    /// Takes the records for one call, and names the holder that should pass them on, if any.
    fn load(&self, writing: &Writing) -> (Vec<Entry>, Due, Option<Addr>) {
        let mut state = self.state.lock();
        let relay = state.queue.front().and_then(Entry::relay).filter(|_| !state.is_hurried).cloned();
        let (mut entries, mut bytes) = (Vec::new(), 0);
        let joins = |entry: &Entry| relay.is_none() || entry.relay() == relay.as_ref();
        while let Some(entry) = state.queue.pop_front_if(|entry| bytes < CALL_BYTES && joins(entry)) {
            if entry.is_lost() {
                state.owed -= entry.record.len();
                entry.settle(Err(self.left_behind()));
            } else {
                bytes += entry.record.len();
                entries.push(entry);
            }
        }
        let due = state.due.unwrap_or_else(Due::now);
        // The newest records are still on their way to the relay.
        let is_early = |next: &Entry| relay.is_some() && next.holder().via.is_some() && next.relay().is_none();
        state.due = state.queue.front().map(|next| if is_early(next) { writing.at_leisure() } else { due });
        state.is_hurried &= state.due.is_some();
        (entries, due, relay)
    }

    /// The holder's answer, unless the relay fails or an acknowledgment would wait for it.
    async fn send_through(&self, writing: &Writing, relay: &Addr, append: Append) -> Option<Vec<Outcome<()>>> {
        let call = Relay(self.node.clone(), append);
        let hurried = async {
            while !self.state.lock().is_hurried {
                self.hurried.notified().await;
            }
        };
        let (run, outcomes) = tokio::select! {
            biased;
            reply = timeout(HOLDER_TIMEOUT, writing.cx.call(relay, &call)) => reply.ok()?.ok()?,
            () = hurried => return None,
        };
        writing.members.check_run(&self.node, run).ok().map(|()| outcomes)
    }

    /// Returns whether the holder answered.
    async fn deliver(&self, writing: &Writing, entries: Vec<Entry>, message: Option<Bytes>) -> bool {
        let patience = HOLDER_TIMEOUT + Duration::from_secs((self.state.lock().owed / SLOWEST_HOLDER) as u64);
        let saving = async {
            let (run, outcomes) = match message {
                Some(message) => writing.cx.send::<Append>(&self.node, message).await?.0,
                None => (writing.members.run(), join_all(entries.iter().map(|entry| entry.save_here(writing))).await),
            };
            writing.members.check_run(&self.node, run).map(|()| outcomes)
        };
        let reply = timeout(patience, saving).await.unwrap_or_else(|_| Err(self.left_behind()));
        self.settle(entries, reply)
    }

    /// Gives out the receipts, and returns whether the holder answered.
    fn settle(&self, entries: Vec<Entry>, reply: Outcome<Vec<Outcome<()>>>) -> bool {
        self.state.lock().owed -= entries.iter().map(|entry| entry.record.len()).sum::<usize>();
        for (at, entry) in entries.into_iter().enumerate() {
            entry.settle(match &reply {
                Ok(outcomes) => outcomes.get(at).cloned().unwrap_or_else(|| Err(Fault::garbled())),
                Err(fault) => Err(fault.clone()),
            });
        }
        reply.is_ok()
    }
}

fn append(entries: &[Entry], due: Due, may_overtake: bool) -> Append {
    let header = |entry: &Entry| (entry.stream(), entry.batch, entry.record.len(), entry.is_for_standby);
    // A call that may overtake others is framed once for all holders.
    let leads = |entry: &Entry| {
        entry.own.holders.iter().filter_map(|holder| holder.via).any(|via| via == entry.holder || may_overtake)
    };
    let (records, is_relayable) = (entries.iter().map(header).collect(), entries.iter().any(leads));
    Append { records, may_overtake, delay: due.sync_delay(), is_relayable }
}

/// The call that carries these records.
pub fn message(entries: &[Entry], due: Due, may_overtake: bool) -> Bytes {
    append(entries, due, may_overtake).with(entries.iter().map(|entry| &entry.record))
}
