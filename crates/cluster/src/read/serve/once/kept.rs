//! The results of segments that a node has finished or has under way, by team, question and segment.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use tidewrack_engine::{Charge, Engine, LONGEST_READ, Reused, Share, Work};
use tokio::{sync::watch, time::Instant};

use super::{
    basis::{Asked, Basis},
    course::{Course, JobName},
};
use crate::ledger::TeamId;

/// What a result takes beside its bytes, and a question beside its results.
const ENTRY: usize = 256;
const QUESTION: usize = 640;

type Name = (TeamId, u128);

pub struct Kept {
    /// The most that finished results may take.
    pub room: usize,
    state: Mutex<State>,
    pub(super) courses: watch::Sender<BTreeMap<JobName, Arc<Course>>>,
    pub(super) engine: Engine,
}

struct State {
    finished: BTreeMap<Name, Results>,
    under_way: BTreeMap<(Name, u128), UnderWay>,
    charge: Charge,
}

/// Those of one question. A segment has only its latest.
struct Results {
    by_object: BTreeMap<u128, Arc<Finished>>,
    /// What they were found for, and what they take without that.
    asked: Vec<Arc<Asked>>,
    bytes: usize,
    used: Instant,
}

pub struct Finished {
    pub basis: Basis,
    /// Encoded.
    pub response: Vec<u8>,
    pub cost: Reused,
}

/// Tells those who wait for a segment of its result. It is closed without one if the search fails.
pub type News = watch::Sender<Option<Arc<Finished>>>;

struct UnderWay {
    basis: Basis,
    news: News,
    work: Work,
}

/// What there is of a segment's result.
pub enum Earlier {
    Finished(Arc<Finished>),
    /// With the account of the request that has begun it.
    UnderWay(Arc<Asked>, watch::Receiver<Option<Arc<Finished>>>, Work),
}

impl Earlier {
    pub fn asked(&self) -> &Arc<Asked> {
        match self {
            Self::Finished(finished) => &finished.basis.asked,
            Self::UnderWay(asked, ..) => asked,
        }
    }
}

/// A segment's search, which others can join until this is dropped.
pub struct Begun {
    kept: Arc<Kept>,
    basis: Basis,
    pub news: News,
}

impl Finished {
    fn bytes(&self) -> usize {
        ENTRY + self.response.capacity()
    }
}

impl Results {
    fn bytes(&self) -> usize {
        QUESTION + self.bytes + self.asked.iter().map(|asked| asked.bytes).sum::<usize>()
    }

    /// Lets go of the searches that none of its results is for.
    fn tidy(&mut self) {
        self.asked.retain(|asked| Arc::strong_count(asked) > 1);
    }
}

impl State {
    fn find(&mut self, basis: &Basis) -> Option<Earlier> {
        if let Some(results) = self.finished.get_mut(&basis.asked.name) {
            results.used = Instant::now();
            if let Some(finished) = results.by_object.get(&basis.subject.object).filter(|it| it.basis.serves(basis)) {
                return Some(Earlier::Finished(finished.clone()));
            }
        }
        let other =
            self.under_way.get(&(basis.asked.name, basis.subject.object)).filter(|it| it.basis.serves(basis))?;
        Some(Earlier::UnderWay(other.basis.asked.clone(), other.news.subscribe(), other.work.clone()))
    }

    /// Drops questions until the rest take no more than this. The team that has most loses its idlest, again and again.
    fn shrink_to(&mut self, bytes: usize) {
        let mut order = Vec::from_iter(self.finished.iter().map(|(&name, it)| (Reverse(it.used), name, it.bytes())));
        order.sort_unstable();
        let mut held = BTreeMap::<TeamId, usize>::new();
        let mut order = Vec::from_iter(order.into_iter().map(|(_, name, bytes)| {
            let held = held.entry(name.0).or_default();
            *held += bytes;
            (*held, name, bytes)
        }));
        order.sort_unstable();
        let mut all = self.charge.bytes();
        while all > bytes
            && let Some((_, name, freed)) = order.pop()
        {
            self.finished.remove(&name);
            all -= freed;
        }
        self.charge.set(all);
    }
}

impl Kept {
    pub fn new(engine: &Engine) -> Arc<Self> {
        let state =
            State { finished: BTreeMap::new(), under_way: BTreeMap::new(), charge: engine.charge(Share::Kept, 0) };
        let (room, state) = (engine.shares().search / 2, Mutex::new(state));
        Arc::new(Self { room, state, courses: Default::default(), engine: engine.clone() })
    }

    pub fn find(&self, basis: &Basis) -> Option<Earlier> {
        self.state.lock().find(basis)
    }

    pub fn knows(&self, asked: &Asked) -> bool {
        let state = self.state.lock();
        state.finished.contains_key(&asked.name)
            || state.under_way.range((asked.name, 0)..=(asked.name, u128::MAX)).next().is_some()
    }

    /// Lists a segment as under way, unless another request has got there first and the caller `may_join` that one.
    pub fn begin(self: &Arc<Self>, basis: &Basis, work: &Work, may_join: bool) -> Result<Begun, Earlier> {
        let mut state = self.state.lock();
        if may_join && let Some(earlier) = state.find(basis) {
            return Err(earlier);
        }
        let news = News::new(None);
        let own = UnderWay { basis: basis.clone(), news: news.clone(), work: work.without_place() };
        let replaced = state.under_way.insert((basis.asked.name, basis.subject.object), own);
        // That may be the end of an account, which then presents its bill.
        drop((state, replaced));
        Ok(Begun { kept: self.clone(), basis: basis.clone(), news })
    }

    /// All results of one question.
    pub(super) fn results_of(&self, name: Name) -> Vec<Arc<Finished>> {
        self.state.lock().finished.get(&name).map(|it| it.by_object.values().cloned().collect()).unwrap_or_default()
    }

    pub(super) fn keep(&self, finished: Arc<Finished>) {
        let (state, asked) = (&mut *self.state.lock(), finished.basis.asked.clone());
        let before = state.finished.get(&asked.name).map_or(0, Results::bytes);
        if before + QUESTION + finished.bytes() + asked.bytes > self.room / 4 * 3 {
            return;
        }
        let new = || Results { by_object: BTreeMap::new(), asked: Vec::new(), bytes: 0, used: Instant::now() };
        let results = state.finished.entry(asked.name).or_insert_with(new);
        results.bytes += finished.bytes();
        results.bytes -= results.by_object.insert(finished.basis.subject.object, finished).map_or(0, |old| old.bytes());
        if !results.asked.iter().any(|known| Arc::ptr_eq(known, &asked)) {
            results.tidy();
            results.asked.push(asked);
        }
        results.used = Instant::now();
        state.charge.set(state.charge.bytes() - before + results.bytes());
        if state.charge.bytes() > self.room {
            state.shrink_to(self.room / 4 * 3);
        }
    }

    /// The segments that it has results of.
    pub fn objects(&self) -> BTreeSet<u128> {
        let mut objects = BTreeSet::new();
        self.state.lock().finished.values().for_each(|results| objects.extend(results.by_object.keys()));
        objects
    }

    /// Drops the results of segments that are gone, and of questions that no request or job can still be waiting for.
    pub fn sweep(&self, gone: &BTreeSet<u128>) {
        let (of_jobs, state) = (self.of_jobs(), &mut *self.state.lock());
        state.finished.retain(|name, results| {
            let dropped = results.by_object.extract_if(.., |object, _| gone.contains(object));
            results.bytes -= dropped.map(|(_, finished)| finished.bytes()).sum::<usize>();
            results.tidy();
            (results.used.elapsed() < LONGEST_READ || of_jobs.contains(name)) && !results.by_object.is_empty()
        });
        state.charge.set(state.finished.values().map(Results::bytes).sum());
    }
}

impl Begun {
    pub fn finish(self, response: Vec<u8>, cost: Reused) {
        let finished = Arc::new(Finished { basis: self.basis.clone(), response, cost });
        self.kept.keep(finished.clone());
        self.news.send_replace(Some(finished));
    }
}

impl Drop for Begun {
    fn drop(&mut self) {
        let (mut state, key) = (self.kept.state.lock(), (self.basis.asked.name, self.basis.subject.object));
        let is_listed = state.under_way.get(&key).is_some_and(|listed| listed.news.same_channel(&self.news));
        let own = is_listed.then(|| state.under_way.remove(&key));
        drop((state, own));
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_engine::Class;
    use tidewrack_spans::query::Query;

    use super::{super::basis::tests::Case, *};

    fn basis(team: TeamId, word: usize, object: u128) -> Basis {
        let query = Query::parse(&format!("word{word}")).unwrap();
        Case::new().with(|it| (it.team, it.search.query, it.segment.object.id) = (team, query, object)).asked().1
    }

    fn finish(engine: &Engine, kept: &Arc<Kept>, basis: &Basis, bytes: usize) {
        let Ok(begun) = kept.begin(basis, &engine.work(1, Class::Search), true) else { panic!("it is known") };
        begun.finish(vec![0; bytes], Reused::default());
    }

    #[tokio::test(start_paused = true)]
    async fn a_result_goes_with_its_segment_or_once_no_request_can_need_it() {
        let engine = crate::test_engine();
        let (kept, both) = (Kept::new(&engine), [basis(1, 0, 1), basis(1, 0, 2)]);
        let are_kept = || both.each_ref().map(|basis| kept.find(basis).is_some());
        both.iter().for_each(|basis| finish(&engine, &kept, basis, 1 << 20));
        assert!(engine.charged(Share::Kept) > 2 << 20 && kept.find(&basis(2, 0, 1)).is_none());
        assert_eq!((kept.objects(), are_kept()), ([1, 2].into(), [true, true]));
        kept.sweep(&[1].into());
        assert_eq!((engine.charged(Share::Kept) >> 20, are_kept()), (1, [false, true]));
        tokio::time::sleep(LONGEST_READ).await;
        kept.sweep(&BTreeSet::new());
        assert_eq!((engine.charged(Share::Kept), are_kept()), (0, [false, false]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_team_that_fills_the_room_loses_its_own_idlest_results() {
        let engine = crate::test_engine();
        let kept = Kept::new(&engine);
        finish(&engine, &kept, &basis(2, 0, 1), 1 << 20);
        for word in 0..100 {
            tokio::time::advance(LONGEST_READ / 1_000).await;
            finish(&engine, &kept, &basis(1, word, 1), 1 << 20);
            assert!(engine.charged(Share::Kept) <= kept.room);
        }
        let are_kept = [basis(2, 0, 1), basis(1, 0, 1), basis(1, 99, 1)].map(|basis| kept.find(&basis).is_some());
        assert_eq!(are_kept, [true, false, true]);
    }

    #[tokio::test]
    async fn a_search_that_fails_leaves_nothing_to_wait_for() {
        let engine = crate::test_engine();
        let (kept, work) = (Kept::new(&engine), engine.work(1, Class::Search));
        let begun = kept.begin(&basis(1, 0, 1), &work, true).ok();
        let Err(Earlier::UnderWay(_, mut news, _)) = kept.begin(&basis(1, 0, 1), &work, true) else { panic!() };
        drop(begun);
        assert!(news.changed().await.is_err() && kept.find(&basis(1, 0, 1)).is_none());
    }
}
