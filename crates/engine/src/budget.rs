//! A resource that is held and given back: bytes of memory, requests to the store, places at the door.
//!
//! What is held can't be taken back, so fair order alone would leave a quiet team waiting for a flood to finish
//! something. A budget therefore has two parts. The main part is granted strictly in fair order, so a large request is
//! never starved by small ones. The headroom is granted out of turn, but only to teams that hold little.
//! For the same reason scans may hold only so much of either part, which leaves room for pages.

use std::{
    collections::BTreeMap,
    ops::{AddAssign, SubAssign},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use crate::{
    Cause, Charge, Late, Map, Overloaded, Share, Work,
    account::{Account, InPhase, Phase},
    fair::{Class, FairQueue, Flow, Pressing, Ticket, Tier},
    memory::Root,
};

/// Teams are charged for amount times time. This much time is charged at the grant, so that turns rotate at once.
const DOWN_PAYMENT: Duration = Duration::from_millis(10);
/// Pages can save up a lead over scans of the whole budget for this long.
const MOST_LEAD: Duration = Duration::from_millis(250);
/// How far a grant moves a request down its team's order.
const GRANT_SERVICE: Duration = Duration::from_micros(50);
/// How many of the most deserving teams are considered for headroom that has come free.
const HEADROOM_CANDIDATES: usize = 16;
/// Holding this little, a permit may always wait for more. Otherwise one team's large requests would get others' refused.
const TRIFLE: usize = 128 << 10;
/// A request may borrow so many times a share for what it holds more than once.
const MOST_LENT: usize = 4;

/// The size of a budget.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Size {
    pub main: usize,
    pub headroom: usize,
    /// A team may use headroom while it holds no more than this in all.
    pub light: usize,
    /// A team that holds some already is granted no more than this in all.
    pub heavy: usize,
    /// Scans that hold some already are granted no more of the main part than this, and may grow into half of the rest.
    pub scans: usize,
}

impl Size {
    /// With no headroom, and no bound on anyone's part.
    pub const fn plain(main: usize) -> Self {
        Self { main, headroom: 0, light: 0, heavy: usize::MAX, scans: usize::MAX }
    }
}

/// Whose a grant is. It stays in the tier that it was first given in, whatever its request becomes.
#[derive(Clone, Copy)]
struct Holder<'a> {
    account: &'a Account,
    tier: Tier,
}

impl Holder<'_> {
    fn key(self) -> (Tier, u32) {
        (self.tier, self.account.team)
    }

    fn flow(self) -> Flow {
        Flow { is_scan: self.tier == Tier::Scans, ..self.account.flow() }
    }
}

#[derive(Debug, Clone, Copy, Default)]
struct Grant {
    main: usize,
    headroom: usize,
}

impl Grant {
    fn total(self) -> usize {
        self.main + self.headroom
    }
}

impl AddAssign for Grant {
    fn add_assign(&mut self, more: Self) {
        (self.main, self.headroom) = (self.main + more.main, self.headroom + more.headroom);
    }
}

impl SubAssign for Grant {
    fn sub_assign(&mut self, less: Self) {
        (self.main, self.headroom) = (self.main - less.main, self.headroom - less.headroom);
    }
}

struct Waiter {
    waiting: InPhase,
    tier: Tier,
    amount: usize,
    reply: oneshot::Sender<Permit>,
}

impl Waiter {
    fn holder(&self) -> Holder<'_> {
        Holder { account: &self.waiting.account, tier: self.tier }
    }
}

/// A budget's state at one moment, for metrics.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Usage {
    pub limit: usize,
    pub used: usize,
    pub waiting: usize,
    pub waited: Duration,
}

struct State {
    size: Size,
    /// For a share of memory: its root, and how much it may grant without asking that.
    root: Option<(Arc<Root>, usize)>,
    share: Option<Share>,
    used: Grant,
    used_by_scans: Grant,
    held: Map<(Tier, u32), usize>,
    queue: FairQueue<Waiter>,
    /// Only for memory. At a door no work can be lost yet, and reads of a full link take longer in this order.
    pressing: Pressing,
    /// At a door, those who have waited this long go first, whatever their teams have had.
    urgent_after: Option<Duration>,
    /// When each waiter becomes urgent.
    urgent_at: BTreeMap<Ticket, Instant>,
    waited: Duration,
}

impl State {
    fn in_main(&self, amount: usize) -> Option<Grant> {
        let root_allows =
            |(root, floor): &(Arc<Root>, usize)| self.used.main + amount <= *floor || root.has_room(amount);
        let fits = amount <= self.size.main.saturating_sub(self.used.main);
        (amount == 0 || (fits && self.root.as_ref().is_none_or(root_allows)))
            .then_some(Grant { main: amount, headroom: 0 })
    }

    /// A door is for one kind of request, so it has no tiers.
    fn holder<'a>(&self, account: &'a Account) -> Holder<'a> {
        Holder { account, tier: if self.urgent_after.is_some() { account.class.into() } else { account.tier() } }
    }

    fn resize(&mut self, size: Size) {
        self.size = size;
        self.queue.limit_lead(size.main as u128 * MOST_LEAD.as_micros());
    }

    /// What a team's pages hold counts against its scans, but not the other way round.
    fn held_by(&self, Holder { account, tier }: Holder) -> usize {
        let held = |tier| self.held.get(&(tier, account.team)).copied().unwrap_or(0);
        held(tier) + if tier == Tier::Scans { held(Tier::Pages) } else { 0 }
    }

    fn would_be_heavy(&self, holder: Holder, amount: usize) -> bool {
        let held = self.held_by(holder);
        held > 0 && amount > 0 && held.saturating_add(amount) > self.size.heavy
    }

    fn would_crowd_pages(&self, tier: Tier, amount: usize) -> bool {
        let held = self.used_by_scans.main;
        tier == Tier::Scans && held > 0 && amount > 0 && held.saturating_add(amount) > self.size.scans
    }

    /// Whether a scan that holds `own` must not grow by so much.
    fn would_outgrow_scans(&self, own: usize, more: usize) -> bool {
        let Size { main, scans, .. } = self.size;
        scans < main && self.used_by_scans.main > own && self.used_by_scans.main + more > scans.midpoint(main)
    }

    fn in_headroom(&self, holder: Holder, amount: usize) -> Option<Grant> {
        let Size { main, headroom, light, scans, .. } = self.size;
        let own_part = match holder.tier {
            Tier::Scans if scans < main => (headroom / 2).saturating_sub(self.used_by_scans.headroom),
            _ if holder.account.cause() == Cause::Prefetch => 0,
            _ => headroom,
        };
        let room = light.saturating_sub(self.held_by(holder)).min(headroom.saturating_sub(self.used.headroom));
        (amount <= room.min(own_part)).then_some(Grant { main: 0, headroom: amount })
    }

    /// One who waits for their own team holds up nobody else.
    fn may_go(&self, waiter: &Waiter) -> bool {
        !self.would_be_heavy(waiter.holder(), waiter.amount)
    }

    /// Whether the next scan waits for other scans, and so holds up only scans.
    fn are_scans_held(&self) -> bool {
        let next = self.queue.heads_in(Tier::Scans).find(|(_, waiter)| self.may_go(waiter));
        next.is_some_and(|(_, waiter)| self.would_crowd_pages(Tier::Scans, waiter.amount))
    }

    /// What can be granted without passing anyone who waits for the main part.
    fn at_once(&self, holder: Holder, amount: usize) -> Option<Grant> {
        let is_ahead =
            |tier| self.queue.has_any(tier) && (tier == holder.tier || tier != Tier::Scans || !self.are_scans_held());
        let is_too_much = self.would_be_heavy(holder, amount) || self.would_crowd_pages(holder.tier, amount);
        let unclaimed = amount == 0 || !(is_too_much || Tier::ALL.into_iter().any(is_ahead));
        self.in_main(amount).filter(|_| unclaimed).or_else(|| self.in_headroom(holder, amount))
    }

    fn hold(&mut self, holder @ Holder { account, tier }: Holder, grant: Grant) {
        self.used += grant;
        if tier == Tier::Scans {
            self.used_by_scans += grant;
        }
        if let Some((root, _)) = &self.root {
            root.add(grant.total());
            account.holding.reserved.fetch_add(grant.total(), Relaxed);
        }
        self.share.iter().for_each(|&share| _ = account.request.held[share as usize].fetch_add(grant.total(), Relaxed));
        *self.held.entry(holder.key()).or_default() += grant.total();
    }

    fn let_go(&mut self, holder @ Holder { account, tier }: Holder, grant: Grant, held_for: Duration) {
        self.used -= grant;
        if tier == Tier::Scans {
            self.used_by_scans -= grant;
        }
        self.root.iter().for_each(|_| _ = account.holding.reserved.fetch_sub(grant.total(), Relaxed));
        self.share.iter().for_each(|&share| _ = account.request.held[share as usize].fetch_sub(grant.total(), Relaxed));
        match self.held.get_mut(&holder.key()) {
            Some(held) if *held > grant.total() => *held -= grant.total(),
            _ => _ = self.held.remove(&holder.key()),
        }
        // Use that delayed nobody is free, or a team would pay later for having been alone.
        if self.queue.len() > 0 {
            self.queue.charge(holder.flow(), grant.total() as u128 * held_for.as_micros());
        }
    }

    fn enqueue(&mut self, waiter: Waiter, urgent: bool) -> Ticket {
        let waited = self.share.map(|_| waiter.waiting.account.waited());
        let ticket = self.queue.push(waiter.holder().flow(), waiter);
        waited.inspect(|&waited| self.pressing.insert(ticket, waited));
        let after = if urgent { Some(Duration::ZERO) } else { self.urgent_after };
        self.urgent_at.extend(after.map(|after| (ticket, Instant::now() + after)));
        ticket
    }

    fn next_grant(&self) -> Option<(Ticket, Grant)> {
        let urgent = self.urgent_at.first_key_value().filter(|(_, at)| **at <= Instant::now());
        let urgent = urgent.and_then(|(&ticket, _)| Some((ticket, self.queue.get(ticket)?)));
        let first = urgent.or_else(|| {
            let are_scans_held = self.are_scans_held();
            let may_go = |(ticket, waiter): &(Ticket, &Waiter)| {
                !(are_scans_held && ticket.tier == Tier::Scans) && self.may_go(waiter)
            };
            let fair = self.queue.heads().find(may_go)?;
            self.pressing.first(&self.queue).filter(|first| fair.0.tier == Tier::Pages && may_go(first)).or(Some(fair))
        });
        first.and_then(|(ticket, first)| Some((ticket, self.in_main(first.amount.min(self.size.main))?))).or_else(
            || {
                let mut candidates = self.queue.first_heads(HEADROOM_CANDIDATES);
                candidates
                    .find_map(|(ticket, waiter)| Some((ticket, self.in_headroom(waiter.holder(), waiter.amount)?)))
            },
        )
    }

    fn dispatch(&mut self) -> Vec<(Waiter, Grant)> {
        let mut granted = Vec::new();
        while let Some((ticket, grant)) = self.next_grant() {
            let Some(waiter) = self.queue.take(ticket) else { break };
            self.urgent_at.remove(&ticket);
            self.pressing.take(ticket);
            let holder = waiter.holder();
            self.hold(holder, grant);
            holder.account.attain(GRANT_SERVICE);
            self.queue.charge(holder.flow(), grant.total() as u128 * DOWN_PAYMENT.as_micros());
            granted.push((waiter, grant));
        }
        granted
    }
}

pub(crate) struct Budget {
    state: Mutex<State>,
    root: Option<(Arc<Root>, Share)>,
    /// What is held by those who wait for more.
    held_by_waiters: AtomicUsize,
}

impl Budget {
    pub fn new(size: Size) -> Arc<Self> {
        Self::with_root(size, None, 0)
    }

    /// A share of memory.
    pub fn under(root: &Arc<Root>, share: Share, size: Size, floor: usize) -> Arc<Self> {
        Self::with_root(size, Some((root.clone(), share)), floor)
    }

    fn with_root(size: Size, root: Option<(Arc<Root>, Share)>, floor: usize) -> Arc<Self> {
        let (queue, urgent_at) = (FairQueue::new(0), BTreeMap::new());
        let mut state = State {
            size,
            root: root.clone().map(|(root, _)| (root, floor)),
            share: root.as_ref().map(|(_, share)| *share),
            used: Grant::default(),
            used_by_scans: Grant::default(),
            held: Map::default(),
            queue,
            pressing: Pressing::default(),
            urgent_after: None,
            urgent_at,
            waited: Duration::ZERO,
        };
        state.resize(size);
        Arc::new(Self { state: Mutex::new(state), root, held_by_waiters: AtomicUsize::new(0) })
    }

    /// A budget whose waiters can be passed by other teams' for only so long.
    pub fn with_urgency(size: Size, after: Duration) -> Arc<Self> {
        let budget = Self::new(size);
        budget.state.lock().urgent_after = Some(after);
        budget
    }

    /// A budget in which every request gets on, however many of its team's go first.
    pub fn going_round(size: Size) -> Arc<Self> {
        let budget = Self::new(size);
        budget.state.lock().queue.goes_round = true;
        budget
    }

    pub fn usage(&self) -> Usage {
        let state = self.state.lock();
        let limit = state.size.main + state.size.headroom;
        Usage { limit, used: state.used.total(), waiting: state.queue.len(), waited: state.waited }
    }

    /// What a team holds, and one for each of its waiters.
    pub fn asked_by(&self, class: Class, team: u32) -> usize {
        let state = self.state.lock();
        state.held.get(&(class.into(), team)).copied().unwrap_or(0) + state.queue.len_of(class.into(), team)
    }

    /// How many of a team's requests wait, and how many grants would come up to and including its next one.
    pub fn backlog(&self, class: Class, team: u32) -> (usize, usize) {
        let state = self.state.lock();
        (state.queue.len_of(class.into(), team), state.queue.turns_until(class.into(), team))
    }

    /// How long the oldest waiter has waited, in a budget [with urgency](Self::with_urgency).
    pub fn longest_wait(&self) -> Duration {
        let state = self.state.lock();
        let oldest = state.urgent_at.values().next().zip(state.urgent_after);
        oldest.map_or(Duration::ZERO, |(&urgent_at, after)| (urgent_at - after).elapsed())
    }

    /// The team that holds most, and how much.
    pub fn heaviest(&self) -> Option<(u32, usize)> {
        self.state.lock().held.iter().map(|(&(_, team), &held)| (team, held)).max_by_key(|&(_, held)| held)
    }

    pub fn resize(self: &Arc<Self>, size: Size) {
        self.change(|state| state.resize(size));
    }

    /// Grants what has become possible because the root has room again.
    pub fn retry(self: &Arc<Self>) {
        self.change(|_| ());
    }

    pub fn is_within_floor(&self) -> bool {
        let state = self.state.lock();
        state.root.as_ref().is_none_or(|(_, floor)| state.used.main <= *floor)
    }

    /// Whether `amount` could be had with no waiting.
    pub fn has_room(&self, account: &Account, amount: usize) -> bool {
        let state = self.state.lock();
        state.at_once(state.holder(account), amount).is_some()
    }

    /// Grants `amount`, clamped to the main part, if that takes no waiting.
    pub fn try_acquire(self: &Arc<Self>, account: &Arc<Account>, amount: usize) -> Option<Permit> {
        let mut state = self.state.lock();
        let holder = state.holder(account);
        let grant = state.at_once(holder, amount.min(state.size.main))?;
        state.hold(holder, grant);
        drop(state);
        account.attain(GRANT_SERVICE);
        Some(self.permit(account.clone(), holder.tier, grant))
    }

    /// Waits for `amount`, clamped to the main part. Dropping the future leaves the queue.
    pub async fn acquire(self: &Arc<Self>, account: &Arc<Account>, amount: usize) -> Permit {
        if let Some(permit) = self.try_acquire(account, amount) {
            return permit;
        }
        let tier = self.state.lock().holder(account).tier;
        self.wait_for(account, tier, amount, false).await
    }

    async fn wait_for(self: &Arc<Self>, account: &Arc<Account>, tier: Tier, amount: usize, urgent: bool) -> Permit {
        let (reply, granted) = oneshot::channel();
        let waiter = Waiter { waiting: account.enter(Phase::Waiting), tier, amount, reply };
        let ticket = self.change(|state| state.enqueue(waiter, urgent));
        let _queued = Queued { budget: self, ticket, since: Instant::now() };
        granted.await.expect("a waiter leaves the queue only with a permit, or when this future is dropped")
    }

    /// Changes the state, then grants what has become possible.
    fn change<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        let granted = state.dispatch();
        drop(state);
        for (waiter, grant) in granted {
            // If the waiter has just left, the permit comes back and is dropped, which needs the lock.
            _ = waiter.reply.send(self.permit(waiter.waiting.account.clone(), waiter.tier, grant));
        }
        result
    }

    fn permit(self: &Arc<Self>, account: Arc<Account>, tier: Tier, grant: Grant) -> Permit {
        self.take_back(grant.total());
        Permit { budget: self.clone(), account, tier, grant, loan: None, since: Instant::now() }
    }

    fn take_back(&self, bytes: usize) {
        self.root.iter().for_each(|(root, _)| root.evict(bytes));
    }
}

struct Queued<'a> {
    budget: &'a Arc<Budget>,
    ticket: Ticket,
    since: Instant,
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.budget.change(|state| {
            state.waited += self.since.elapsed();
            state.urgent_at.remove(&self.ticket);
            state.pressing.withdraw(self.ticket);
            state.queue.withdraw(self.ticket)
        });
    }
}

/// Reserved memory, which is freed on drop.
pub struct Permit {
    budget: Arc<Budget>,
    account: Arc<Account>,
    tier: Tier,
    grant: Grant,
    /// What it has beyond its whole share.
    loan: Option<Charge>,
    since: Instant,
}

impl Permit {
    fn holder(&self) -> Holder<'_> {
        Holder { account: &self.account, tier: self.tier }
    }

    /// How much is reserved.
    pub fn bytes(&self) -> usize {
        self.grant.total() + self.loan.as_ref().map_or(0, Charge::bytes)
    }

    /// The size of its share, which is the most that it can grow to.
    pub fn limit(&self) -> usize {
        self.budget.state.lock().size.main
    }

    /// Holds at least `bytes`, if that takes no waiting.
    pub fn try_ensure(&mut self, bytes: usize) -> bool {
        let missing = bytes.saturating_sub(self.bytes());
        missing == 0 || self.try_grow(missing)
    }

    /// Holds at least `bytes` without waiting. What only its own request's other permits keep from it is borrowed, since
    /// neither waiting nor trying again would bring that.
    pub fn try_ensure_beside_own(&mut self, bytes: usize) -> Result<(), Late> {
        if self.try_ensure(bytes) {
            return Ok(());
        }
        let (request, more) = (&self.account.request, bytes - self.bytes());
        let busy = Late::Overloaded(Overloaded { retry_after: Duration::from_secs(1) });
        let (root, share) = self.budget.root.as_ref().ok_or(busy)?;
        let state = self.budget.state.lock();
        let (limit, others) = (state.size.main, state.used.total() - request.held[*share as usize].load(Relaxed));
        drop(state);
        if others + bytes > limit || !root.has_room(more) {
            return Err(busy);
        }
        if request.lent.load(Relaxed) + more > MOST_LENT * limit {
            return Err(Late::TooLarge);
        }
        self.borrow(bytes);
        Ok(())
    }

    /// Holds at least `bytes`, or the whole share, for a request that has allocated `in_use` so far.
    ///
    /// Waiting for more while holding some can deadlock. So those who wait that way may together hold an eighth of the
    /// share, nobody waits for more than the other seven eighths, and a request that would break the first rule is refused.
    pub async fn ensure(&mut self, work: &Work, bytes: usize, in_use: usize) -> Result<(), Overloaded> {
        let (budget, limit) = (self.budget.clone(), self.limit());
        let (bytes, for_waiters) = (bytes.min(limit), limit / 8);
        // One search may have several replies on their way from a node.
        let is_reply = matches!(budget.root, Some((_, Share::Replies)));
        if self.try_ensure(bytes) || is_reply && self.try_ensure_beside_own(bytes).is_ok() {
            return Ok(());
        }
        self.shrink_to(in_use);
        let others = budget.held_by_waiters.fetch_add(in_use, Relaxed);
        let _waiting = scopeguard::guard((), |()| _ = budget.held_by_waiters.fetch_sub(in_use, Relaxed));
        if in_use > TRIFLE && others > 0 && others + in_use > for_waiters {
            return Err(Overloaded { retry_after: Duration::from_secs(1) });
        }
        work.grow(self, bytes.min(limit - for_waiters).saturating_sub(self.bytes())).await?;
        // The last eighth is taken if it is free, and borrowed if not.
        if !self.try_ensure(bytes) {
            self.borrow(bytes);
        }
        Ok(())
    }

    /// Has the root lend what it lacks of `bytes`.
    pub(crate) fn borrow(&mut self, bytes: usize) {
        self.loan = self.loan.take().or_else(|| self.budget.root.as_ref().map(|(root, share)| root.charge(*share, 0)));
        self.set_loan(bytes - self.grant.total());
    }

    fn set_loan(&self, bytes: usize) {
        if let Some(loan) = &self.loan {
            self.account.holding.reserved.fetch_add(bytes.wrapping_sub(loan.bytes()), Relaxed);
            self.account.request.lent.fetch_add(bytes.wrapping_sub(loan.bytes()), Relaxed);
            loan.set(bytes);
        }
    }

    /// Bytes that keep as much of this reserved as they take, until the last of them is dropped.
    pub fn cover(mut self, bytes: Vec<u8>) -> Bytes {
        self.shrink_to(bytes.len());
        Bytes::from_owner(Covered(bytes, self))
    }

    /// Reserves `more` if it is free now. It never waits, since waiting while holding memory can deadlock.
    pub fn try_grow(&mut self, more: usize) -> bool {
        let mut state = self.budget.state.lock();
        // Growth passes the queue: refusing it would waste what the holder has already done.
        let in_main = state
            .in_main(more)
            .filter(|_| self.tier != Tier::Scans || !state.would_outgrow_scans(self.grant.main, more));
        let Some(grant) = in_main.or_else(|| state.in_headroom(self.holder(), more)) else { return false };
        state.hold(self.holder(), grant);
        drop(state);
        self.grant += grant;
        self.budget.take_back(more);
        true
    }

    /// Waits for `more`, or for the rest of the main part. It goes first, since others may be waiting for what it holds.
    pub(crate) async fn grow(&mut self, more: usize) {
        let more = more.min(self.budget.state.lock().size.main.saturating_sub(self.grant.main));
        if !self.try_grow(more) {
            let extra = std::mem::take(&mut self.budget.wait_for(&self.account, self.tier, more, true).await.grant);
            self.grant += extra;
        }
    }

    /// Gives back all but `bytes`.
    pub fn shrink_to(&mut self, bytes: usize) {
        self.set_loan(self.bytes().min(bytes).saturating_sub(self.grant.total()));
        let excess = self.grant.total().saturating_sub(bytes);
        let headroom = excess.min(self.grant.headroom);
        let freed = Grant { main: excess - headroom, headroom };
        self.grant -= freed;
        self.budget.root.iter().for_each(|(root, _)| root.free(excess));
        self.budget.change(|state| state.let_go(self.holder(), freed, self.since.elapsed()));
    }
}

/// A buffer, and whatever accounts for it.
pub(crate) struct Covered<B, T>(pub B, pub T);

impl<B: AsRef<[u8]>, T> AsRef<[u8]> for Covered<B, T> {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

impl std::fmt::Debug for Permit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Permit").field(&self.bytes()).finish()
    }
}
