//! One request's use of the engine.

use std::{
    future::poll_fn,
    ops::Range,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep_until};

use crate::{
    Cause, Charge, Class, Engine, InLine, Late, Overloaded, Past, Permit, Reuse, Reused, Served, Share, Stats,
    StoreError, Trail, Upload,
    account::{Account, Phase},
    cancel,
    costs::Vain,
    deadline::{LONGEST_READ, TO_FINISH, WAIT_LIMIT},
    door::Place,
    pool::{Length, Pool},
    shortage::Counted,
};

/// How long a read that has reached its limit waits to hear why its parts have.
const LAST_REPORT: Duration = Duration::from_millis(200);
/// What a poll is taken to cost in a simulation, which has no CPU time.
const SIMULATED_POLL: Duration = Duration::from_micros(100);

/// One request's account. What it asks for is granted fairly among teams, and among a team's requests.
#[derive(Clone)]
pub struct Work {
    engine: Engine,
    pub(crate) account: Arc<Account>,
    _place: Option<Arc<Place>>,
    team: u32,
    is_urgent: bool,
    is_repeated: bool,
}

impl Work {
    pub(crate) fn new(engine: Engine, account: Arc<Account>, place: Option<Place>) -> Self {
        account.costs.get_or_init(|| engine.store().costs.clone());
        Self { engine, team: account.team, account, _place: place.map(Arc::new), is_urgent: false, is_repeated: false }
    }

    /// The same account, for work that may outlast the request and must not keep its place at the door.
    pub fn without_place(&self) -> Self {
        Self { _place: None, ..self.clone() }
    }

    /// The same account, for reads that a short answer waits for. They are sent twice while the node can afford that.
    pub fn urgent(&self) -> Self {
        Self { is_urgent: true, ..self.clone() }
    }

    /// The same account, for work that another node has failed at or is late with. It may be what silenced that node, so
    /// none of its [steps](Self::step) runs on an event loop, here or on a node that is given a part of it.
    pub fn repeated(&self) -> Self {
        Self { is_repeated: true, ..self.clone() }
    }

    /// Makes a [scan](Cause::Scan) of a search from now on, with all its clones.
    pub fn become_scan(&self) {
        self.account.become_scan();
    }

    /// Gives upkeep the same share as ingest from now on, since writes are about to wait for it.
    pub fn hasten(&self) {
        self.account.is_pressing.store(true, Relaxed);
    }

    /// Notes a call to another node, which earns part of a hedge.
    pub fn earn_hedge(&self) {
        self.engine.0.reader.flights.allowance.lock().earn_by_call();
    }

    /// Whether the work of a call that is late may be asked for elsewhere too. If so, that is paid for.
    pub fn may_hedge(&self) -> bool {
        !self.engine.0.pool.iter().any(|pool| pool.is_late()) && self.engine.0.reader.flights.may_hedge_call()
    }

    /// Whose data it works on. That is whose request it is, unless it is [reading](Self::reading) another's.
    pub fn team(&self) -> u32 {
        self.team
    }

    /// The same account, for work on a team's data that takes nothing of that team's share.
    pub fn reading(&self, team: u32) -> Self {
        Self { team, ..self.clone() }
    }

    /// What it is for.
    pub fn cause(&self) -> Cause {
        self.account.cause()
    }

    /// Whose memory and share of the node it uses.
    pub fn class(&self) -> Class {
        self.account.class
    }

    /// Runs a future on the CPU pool, inside the runtime's context. It should yield about once a millisecond, by waking
    /// itself and returning `Pending`. It is dropped if the caller is, and its panic reaches the caller.
    pub fn run<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> impl Future<Output = T> {
        // Boxed at once. An async function has room for each copy that it makes, so nested ones grew to megabytes.
        self.run_boxed(Length::Long, Box::pin(future))
    }

    async fn run_boxed<T: Send + 'static>(
        &self,
        length: Length,
        future: Pin<Box<impl Future<Output = T> + Send + 'static>>,
    ) -> T {
        let future = self.counted(future);
        if let Some(pool) = &self.engine.0.pool {
            let (future, _caller) = cancel::with_guard(future);
            return pool.spawn(self.account.clone(), length, future).await;
        }
        let mut future = Box::pin(future);
        poll_fn(|context| {
            self.account.spend_cpu(SIMULATED_POLL, Duration::ZERO);
            future.as_mut().poll(context)
        })
        .await
    }

    /// Like [`Self::run`], but it may run on an event loop, which saves waking two threads. Every socket waits meanwhile, so
    /// each poll must end within about a millisecond, whatever the input.
    pub fn step<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> impl Future<Output = T> {
        self.step_boxed(Box::pin(future))
    }

    async fn step_boxed<T: Send + 'static>(&self, future: Pin<Box<impl Future<Output = T> + Send + 'static>>) -> T {
        let mut future = Box::pin(self.counted(future));
        if !self.is_repeated
            && let Some(output) = Pool::run_in_place(&self.account, future.as_mut()).await
        {
            return output;
        }
        self.run_boxed(if self.is_repeated { Length::Long } else { Length::Short }, future).await
    }

    /// Like [`Self::step`], for all that a node does for a request. A simulation charges only for the steps inside it.
    pub async fn in_turn<T: Send + 'static>(&self, handler: BoxFuture<'static, T>) -> T {
        if self.engine.0.pool.is_some() { self.step(handler).await } else { handler.await }
    }

    /// The same for work that must go on even if its caller leaves.
    pub fn detach(&self, task: BoxFuture<'static, ()>) {
        match &self.engine.0.pool {
            Some(pool) => pool.spawn(self.account.clone(), Length::Short, task).detach(),
            None => drop(tokio::spawn(task)),
        }
    }

    /// Reserves memory from the class's share, or the whole share if more is asked. It fails if it is still waiting
    /// when the request is [overdue](Self::overdue). Two requests that each call this while holding a permit may block
    /// each other until then, so holders use [`Permit::try_grow`] or [`Permit::ensure`].
    pub async fn reserve(&self, bytes: usize) -> Result<Permit, Overloaded> {
        self.unless_overdue(self.engine.0.memory.branch(self.class().into()).acquire(&self.account, bytes)).await
    }

    /// The same from any share, and up to [`Shares::largest`](crate::Shares::largest) whatever its size. A write waits
    /// only while that leaves it time to finish.
    pub async fn reserve_from(&self, share: Share, bytes: usize) -> Result<Permit, Overloaded> {
        let permit = self.unless_overdue(self.engine.0.memory.reserve(&self.account, share, bytes));
        if self.class() == Class::Ingest { self.leaving_time(permit).await? } else { permit.await }
    }

    /// Charges for memory that is taken whether or not its share has room.
    pub fn charge(&self, bytes: usize) -> Charge {
        self.engine.charge(self.class().into(), bytes)
    }

    /// Charges for results that outlive the reservation they were made in, until the request ends or is
    /// [delivered](Self::delivered). They replace or take in its earlier ones, so only the largest count.
    pub fn keep_results(&self, bytes: usize) {
        let mut results = self.account.results.lock();
        let charge = results.get_or_insert_with(|| self.charge(0));
        charge.set(bytes.max(charge.bytes()));
    }

    /// Reserves memory for one step, which must wait for no other memory and for no client while it holds this. It
    /// comes from a share of its own, so a request may hold a [reservation](Self::reserve) while its steps take their
    /// turns, here or on other nodes. Upkeep has only its one share.
    pub async fn reserve_step(&self, bytes: usize) -> Result<Permit, Overloaded> {
        self.reserve_from(if self.class() == Class::Upkeep { Share::Upkeep } else { Share::Steps }, bytes).await
    }

    /// Runs a request, or another node's part of one, and drops it with all its waits and steps once it is late: at its
    /// deadline, when it is stopped, or for a search when it is overdue. It belongs outside [`Self::run`], where it needs no turn itself.
    pub async fn within<T>(&self, request: impl Future<Output = T>) -> Result<T, Late> {
        let mut vain = scopeguard::guard(Some(Vain::Dropped), |vain| self.account.set_vain(vain));
        let outcome = tokio::select! {
            biased;
            outcome = self.counted(request) => Ok(outcome),
            cause = self.stopped() => Err(cause),
            refusal = self.overdue(), if self.class() == Class::Search => Err(refusal.into()),
            cause = self.past_deadline() => {
                self.promote();
                Err(cause)
            }
        };
        *vain = outcome.is_err().then_some(Vain::Refused);
        outcome
    }

    /// Counts its work as done in vain, since it has ended with an error. [`Self::within`] sees only those of lateness.
    pub fn failed(&self) {
        self.account.set_vain(Some(Vain::Refused));
    }

    /// Charges the request for the CPU time of something that is polled on an event loop, out of turn.
    pub fn charging<F: Future>(&self, future: Pin<Box<F>>) -> impl Future<Output = F::Output> + use<F> {
        Pool::charging(self.engine.0.pool.clone(), self.account.clone(), future)
    }

    async fn past_deadline(&self) -> Late {
        self.only_left(Duration::ZERO).await;
        let cause = self.unless_store_is_slow(self.account.deadline().cause());
        // That refusal is final. Its parts on other nodes end now too, and only they may know that the store is slow.
        if cause == Late::TooLong(LONGEST_READ) && self.trail().path().calls > 0 {
            sleep_until(self.deadline() + LAST_REPORT).await;
        }
        cause
    }

    /// Why a request ends whose waits have made it too long. If it has read a slow store, it may well be in time on another try.
    pub fn unless_store_is_slow(&self, cause: Late) -> Late {
        if self.engine.0.reader.flights.are_slow() && self.total().read_rounds > 0 { Late::Stalled } else { cause }
    }

    /// Ends once the request has been stopped for the memory that it holds. [`Self::within`] heeds that by itself.
    pub async fn stopped(&self) -> Late {
        let is_hopeless = self.account.holding.stopped().await;
        self.promote();
        if is_hopeless { Late::TooLarge } else { self.refusal().into() }
    }

    fn counted<F>(&self, future: F) -> Counted<F> {
        Counted::new(&self.engine, &self.account, future)
    }

    /// Waits for a turn that the engine does not give out. It counts as any other wait for a turn.
    pub async fn turn<T>(&self, turn: impl Future<Output = T>) -> Result<T, Overloaded> {
        let mut turn = std::pin::pin!(turn);
        if let std::task::Poll::Ready(granted) = futures::poll!(&mut turn) {
            return Ok(granted);
        }
        let _waiting = self.account.enter(Phase::Waiting);
        self.unless_overdue(self.leaving_time(turn)).await?
    }

    /// Waits for something, but only while that leaves time to finish a write.
    pub async fn leaving_time<T>(&self, wait: impl Future<Output = T>) -> Result<T, Overloaded> {
        tokio::select! {
            biased;
            outcome = wait => Ok(outcome),
            () = self.only_left(TO_FINISH) => Err(self.refusal()),
        }
    }

    /// Ends when the deadline is no further off than this. Upkeep has none.
    async fn only_left(&self, left: Duration) {
        if self.class() == Class::Upkeep {
            return std::future::pending().await;
        }
        while Instant::now() + left < self.deadline() {
            sleep_until(self.deadline() - left).await;
        }
    }

    async fn unless_overdue<T>(&self, turn: impl Future<Output = T>) -> Result<T, Overloaded> {
        tokio::select! {
            biased;
            granted = turn => Ok(granted),
            refusal = self.overdue() => Err(refusal),
        }
    }

    /// Adds `more` to a permit, up to the whole share, going ahead of new reservations. Requests that grow at once may
    /// block each other until one is overdue, so callers let few do so.
    pub async fn grow(&self, permit: &mut Permit, more: usize) -> Result<(), Overloaded> {
        self.unless_overdue(permit.grow(more)).await
    }

    /// Ends once the request has spent nearly 2 s in all waiting for its turns, with none of it being served. Racing a
    /// request against this bounds its wait for the CPU too. For upkeep it never ends.
    pub async fn overdue(&self) -> Overloaded {
        self.account.overdue().await;
        self.promote();
        self.refusal()
    }

    fn promote(&self) {
        self.engine.0.pool.iter().for_each(|pool| pool.promote(&self.account));
    }

    fn refusal(&self) -> Overloaded {
        self.engine.0.overdue[self.class() as usize].fetch_add(1, Relaxed);
        self.engine.door(self.class()).hint(&self.account, WAIT_LIMIT / 2)
    }

    /// Makes the rest of the request count as a new one, in its waits and in its team's order. A streamed reply calls
    /// it for each part: refusing it midway would waste all that it has sent, and streams take turns this way.
    pub fn delivered(&self) {
        self.account.renew(self.engine.next_number());
    }

    /// A number that the request's [parts](crate::Requests::part) on this node have in common.
    pub fn request(&self) -> u32 {
        self.account.request.name
    }

    /// The CPU time of all its parts on this node.
    pub fn cpu_of_request(&self) -> Duration {
        Duration::from_nanos(self.account.request.cpu.load(Relaxed))
    }

    /// That of the calling thread, to tell what some of its work costs. An inline engine measures none.
    pub fn thread_cpu(&self) -> Duration {
        self.engine.0.pool.as_ref().map_or(Duration::ZERO, |_| crate::pool::thread_cpu())
    }

    /// Whether any of its parts has reserved some of a share.
    pub fn holds(&self, share: Share) -> bool {
        self.account.request.held[share as usize].load(Relaxed) > 0
    }

    /// Keeps the request's waits on this node from counting, while something that they wait for is at work elsewhere.
    pub fn served(&self) -> Served {
        Served::new(&self.account.request)
    }

    /// Earns time for a call to another node that has succeeded, and was served from then on with so many rounds of reads.
    pub fn answered(&self, asked: Instant, rounds: u32) {
        self.account.answered(asked, rounds);
    }

    /// When the request came to its first door, or was last [delivered](Self::delivered).
    pub fn arrived(&self) -> Instant {
        self.account.deadline().arrived
    }

    /// When the request is refused, unless work that is done for it by then earns it more time.
    pub fn deadline(&self) -> Instant {
        self.account.earn_by_slices();
        self.account.deadline().at()
    }

    /// The same as other parts of the request are told it.
    pub fn shared_deadline(&self) -> Instant {
        self.account.earn_by_slices();
        self.account.deadline().shared()
    }

    /// The deadline that its work alone has earned.
    pub fn earned_until(&self) -> Instant {
        self.account.earn_by_slices();
        self.account.deadline().by_work()
    }

    /// Notes that it has taken over another request's result.
    pub fn reuse(&self, reused: Reused) {
        self.account.record(|stats| stats.add(Stats { reused, ..Stats::default() }));
    }

    /// Moves the deadline to that of a part of the request on another node, if that is later.
    pub fn extend_to(&self, deadline: Instant) {
        self.account.extend_to(deadline);
    }

    /// Earns the time to move so many bytes between nodes.
    pub fn moving(&self, bytes: usize) {
        self.account.progress(0, bytes as u64);
    }

    /// Notes that all of the request has arrived. What its client took beyond `allowed` is no part of its age. Later calls do nothing.
    pub fn received(&self, allowed: Duration) {
        self.account.received(allowed);
    }

    /// The work of reads that this write needs first. It has the same deadline, and needs none of the memory that the write holds.
    pub fn reads_beside(&self) -> Work {
        let Past { age, earned, .. } = self.past();
        self.engine.work(self.team, Cause::Lookup).inherit(Past { earned, ..Past::aged(age) })
    }

    /// To be sent with any part of the request that goes to another node.
    pub fn past(&self) -> Past {
        let payer = Some(self.account.team).filter(|&payer| payer != self.team);
        Past { is_repeated: self.is_repeated, payer, ..self.account.past() }
    }

    /// Takes on the past of the request that this is a part of, so that it has one deadline on all nodes, and one limit
    /// on its waits.
    pub fn inherit(self, past: Past) -> Self {
        self.account.inherit(past);
        Self { is_repeated: self.is_repeated || past.is_repeated, ..self }
    }

    /// Reads ranges of the object `id`, which has `len` bytes, in one round trip. They come back verified, in the order
    /// asked, in buffers that the caller's permit has to cover. If they are all cached it does not wait.
    pub async fn read(
        &self,
        id: u128,
        len: u64,
        ranges: &[Range<u64>],
        reuse: Reuse,
    ) -> Result<Vec<Bytes>, StoreError> {
        self.engine.0.reader.read(&self.account, (id, len), ranges, reuse, self.is_urgent).await
    }

    /// Whether scans wait for the link to the store, and other requests' reads have a good part of it.
    pub fn shares_the_link(&self) -> bool {
        self.engine.0.reader.flights.link.is_shared(&self.account)
    }

    /// Whether reading a range of an object would need the store.
    pub fn lacks(&self, id: u128, range: &Range<u64>) -> bool {
        self.engine.0.reader.lacks(id, range)
    }

    /// A range of an object, if it is in memory.
    pub fn in_memory(&self, id: u128, range: &Range<u64>, reuse: Reuse) -> Option<Bytes> {
        self.engine.0.reader.in_memory(id, range, reuse)
    }

    /// Starts a new object. The caller's permit has to cover [`Upload::MEMORY`].
    pub fn upload(&self, id: u128) -> Upload {
        Upload::new(self.engine.store(), id)
    }

    /// See [`Store::prompt_id`](crate::Store::prompt_id).
    pub fn prompt_id(&self, first: u128) -> u128 {
        self.engine.store().prompt_id(first)
    }

    /// What the request has cost so far on this node.
    pub fn stats(&self) -> Stats {
        self.account.local()
    }

    /// The same with its parts on other nodes.
    pub fn total(&self) -> Stats {
        self.account.total()
    }

    /// Has `bill` told the [total](Self::total) once the last clone is dropped.
    pub fn when_ended(&self, bill: impl FnOnce(Stats) + Send + 'static) {
        *self.account.bill.lock() = Some(Box::new(bill));
    }

    /// Where its time is going.
    pub fn trail(&self) -> &Trail {
        &self.account.trail
    }

    /// Reports what a part of the request cost on another node, so that its waits there count here too.
    pub fn charge_remote(&self, part: Stats) {
        self.account.charge_remote(part);
    }

    /// Reports that another node has refused a part of the request for overload, when it had waited up to so long in all.
    /// Its door would otherwise take it for a success that never queued.
    pub fn refused_elsewhere(&self, waited: Duration) {
        self.account.note_refusal(waited);
    }

    /// Counts this node's part of a page or a scan among its team's, until the result is dropped. A search that has hardly begun is
    /// refused if those leave it too little time.
    pub fn join_line(&self, is_scan: bool) -> Result<InLine, Overloaded> {
        self.engine.0.lines.join(&self.account, is_scan, self.engine.next_number()).ok_or_else(|| {
            let door = if is_scan { &self.engine.0.scans } else { &self.engine.0.searches };
            door.refused.fetch_add(1, Relaxed);
            self.account.note_refusal(Duration::ZERO);
            door.hint(&self.account, WAIT_LIMIT / 2)
        })
    }
}
