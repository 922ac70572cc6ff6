//! Takes odd spans through every operation, at one size and at ten times that. Each operation must give the right answer,
//! allocate no more than it has reserved, and pause often. The steps of a search for one phrase or text must grow no faster
//! than the spans.
//!
//! The allocator counts for the whole process, so this is one test in a program of its own. `TIDEWRACK_SHAPE` picks the
//! shapes whose names contain it, `TIDEWRACK_SHAPE_BYTES` sets one size, and `TIDEWRACK_SEED` the seed. `TIDEWRACK_SHARD=2/6`
//! takes the second of every six shapes, so that six processes can share them. The length of steps is judged only with
//! `JUDGE_SPEED=1`, since they take nearly twice the CPU time on a busy machine.

#![expect(clippy::unwrap_used, reason = "the helpers of tests may fail as loudly as the tests")]

mod meter;
mod pairs;
mod shapes;

use std::collections::BTreeSet;
use std::time::Duration;

use meter::{Meter, Usage};
use shapes::{SHAPES, Shape};
use tidewrack_index::{
    Breakdown, Dimension, Grouping, Keep, Search, Segment, Source, Tail, Visible, merge, merge_memory, seal,
    seal_memory,
};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Fields, Phrase, Query};

const SIZES: [usize; 2] = [600_000, 6_000_000];
/// One shape is also played at a size at which it outweighs all that a merge reserves in any case.
const LARGER: (&str, usize) = ("keys of many spans", 12_000_000);
/// What an operation may allocate beyond its reservation, whatever its input.
const SLACK: usize = 1 << 20;
/// What a dictionary may take beyond [`Tail::GROWTH`].
const DICTIONARY: usize = 56 << 20;
/// A step should take a millisecond or two. This leaves room for a build without optimisation on a slow core.
const LONGEST_STEP: Duration = Duration::from_millis(100);
/// How many times more steps a search may take for ten times the size. If it were quadratic, it would take a hundred.
const STEPS_GROWTH: usize = 20;
/// The memory for a page of keys.
const ROOM: usize = 1 << 20;

struct Case {
    name: String,
    meter: Meter,
    faults: Vec<String>,
    /// The steps of the last operation.
    steps: usize,
    /// Those of the search for one phrase or text that took the most, and what that was.
    dearest: (usize, String),
}

impl Case {
    /// Runs an operation that has `reserved` so much, besides what it claims.
    fn run<T>(&mut self, what: &str, reserved: usize, operation: impl AsyncFnOnce(&Meter) -> T) -> T {
        let (output, Usage { allocated, claimed, unclaimed, longest_step, cpu, steps }) =
            self.meter.run(operation(&self.meter));
        let [allocated, charged] = [allocated, claimed + reserved].map(|bytes| bytes as f64 / 1e6);
        let line = format!(
            "{}, {what}: {allocated:.1} of {charged:.1} MB ({:.1} before its claim); {cpu:.0?} in {steps} steps of up to {longest_step:.0?}",
            self.name,
            unclaimed.saturating_sub(reserved) as f64 / 1e6
        );
        println!("{line}");
        // A span that was read is checked in one step, which takes tens of milliseconds for a million values.
        let allowed = if what.ends_with("spans") { 3 * LONGEST_STEP } else { LONGEST_STEP };
        let is_slow = longest_step > allowed && std::env::var_os("JUDGE_SPEED").is_some();
        self.faults.extend((unclaimed > reserved + SLACK || is_slow).then_some(line));
        self.steps = steps;
        output
    }

    fn play(&mut self, Shape { spans, mut queries }: Shape, len: usize) {
        let (mut tail, mut replica, growth) =
            (Tail::with_roles(), Tail::new(), Tail::GROWTH * len + DICTIONARY.min(24 * len));
        let record = self.run("append", growth, async |_| {
            let record = tail.append(&spans).await;
            tail.index().await;
            record
        });
        self.run("replay", growth, async |_| {
            replica.replay(&record).await.unwrap();
            replica.index().await;
        });
        drop((tail, record));
        let sealed = self.run("seal", seal_memory(&replica), async |mut meter| {
            seal(&replica, &[1], &Keep { memory: 0, ..Keep::default() }, &mut meter).await.unwrap().segments.remove(0).0
        });

        let many = |each: fn(usize) -> String, count| Vec::from_iter((0..count).map(each)).join(" OR ");
        queries.push((String::new(), spans.len()));
        queries.push((many(|_| "@tool:span".into(), 1000), 0));
        queries.push((many(|at| format!("@k{at}:span"), 1000), 0));
        queries.push((format!("NOT ({})", many(|at| format!("\"a a a a a a z{at}z_\""), 140)), spans.len()));
        queries.push(("NOT @list:>=0 OR @list:>=0".into(), spans.len()));
        queries.push((format!("NOT (100* {}q*)", "a".repeat(20)), spans.len()));
        self.read("tail", Source::Tail { tail: &replica, saved: &[1] }, &spans, &queries);
        drop(replica);
        self.read("sealed", Source::Segment(&sealed), &spans, &queries);

        let (first, last) = (&spans[0], &spans[spans.len() - 1]);
        assert_eq!(self.merge("deleting it", std::slice::from_ref(&sealed), first).spans as usize, spans.len() - 1);
        let lean = Keep { deleted: vec![last.key.trace], memory: 0, is_lean: true, ..Keep::default() };
        let rewrite = async |mut meter: &Meter| merge(meter, std::slice::from_ref(&sealed), &lean, &mut meter).await;
        assert_eq!(self.run("lean", 0, rewrite).unwrap().segments[0].0.spans as usize, spans.len() - 1);
        let rest = self.merge("deleting another", &[sealed], last);
        let mut tail = Tail::with_roles();
        self.meter.run(async {
            tail.append(std::slice::from_ref(last)).await;
            tail.index().await;
        });
        let other =
            self.meter.run(seal(&tail, &[1], &Keep::default(), &mut &self.meter)).0.unwrap().segments.remove(0).0;
        let merged = self.merge("merging", &[rest, other], None);
        self.read("merged", Source::Segment(&merged), &spans, &queries);
    }

    fn merge<'a>(&mut self, what: &str, inputs: &[Segment], deleted: impl Into<Option<&'a Span>>) -> Segment {
        let deleted = Vec::from_iter(deleted.into().map(|span| span.key.trace));
        let keep = Keep { deleted, memory: merge_memory(inputs), ..Keep::default() };
        self.run(what, 0, async |mut meter| merge(meter, inputs, &keep, &mut meter).await.unwrap().segments.remove(0).0)
    }

    fn read(&mut self, kind: &str, source: Source, spans: &[Span], queries: &[(String, usize)]) {
        let visible = Visible { snapshot: 1, ..Visible::default() };
        for (text, expected) in queries {
            let (query, shown) = (Query::parse(text).unwrap(), format!("{kind} `{text:.30}`"));
            let page = Search { snippets: true, ..Search::new(query, 20) };
            let search = Search { count: true, ..page.clone() };
            let [first, found] = [(&page, "page"), (&search, "count")].map(|(search, what)| {
                let search = async |meter: &Meter| source.search(meter, search, &visible).await.unwrap();
                let found = self.run(&format!("{shown} {what}"), 0, search);
                if matches!(page.query, Query::Phrase(Phrase { is_prefix: false, .. }) | Query::Equals(_)) {
                    self.dearest = self.dearest.clone().max((self.steps, shown.clone()));
                }
                found
            });
            assert!(first.hits.iter().map(|hit| hit.key).eq(found.hits.iter().map(|hit| hit.key)), "{shown}");
            assert_eq!(
                (found.total as usize, found.hits.len()),
                (*expected, 20.min(*expected)),
                "{}, {shown}",
                self.name
            );
            let places = Vec::from_iter(found.hits.iter().map(|hit| hit.place.clone()));
            if text.is_empty() {
                let read = self.run(&format!("{kind} spans"), 0, async |meter| source.spans(meter, &places).await);
                assert!(read.unwrap().iter().all(|read| spans.iter().any(|span| span.key == read.key && span == read)));
            } else if *expected > 0 && !text.starts_with("NOT") && !text.contains(":=") && !text.contains(":>") {
                let read = async |meter: &Meter| source.snippets(meter, &search.query, &places).await.unwrap();
                for snippets in self.run(&format!("{shown} snippets"), 0, read) {
                    assert!(!snippets.is_empty() && snippets.iter().all(|snippet| snippet.text.len() <= 16 << 10));
                }
            }
        }

        let groupings = [Dimension::Time(1), Dimension::Service, Dimension::Name].map(|it| Grouping::by([it]));
        let facets = Some(Breakdown { trace: Some(Default::default()), ..Breakdown::of(groupings, ROOM) });
        let search = Search { facets, ..Search::new(Query::And(Vec::new()), 0) };
        let found = self.run(&format!("{kind} facets"), 0, async |meter| source.search(meter, &search, &visible).await);
        let (traces, cut) = found.unwrap().facets.trace.into_page();
        let expected = BTreeSet::from_iter(spans.iter().map(|span| span.key.trace));
        let listed = traces.iter().map(|(trace, _)| trace).chain(&cut);
        assert!(listed.eq(expected.iter().take(traces.len() + 1)) && size_of_val(&traces[..]) <= ROOM);

        let fields = ["list", "name", "input"].map(Fields::new);
        let counted = fields.iter().map(|fields| Grouping::by([Dimension::Fields(fields.clone())]));
        let sums =
            Grouping { numbers: fields.iter().map(|fields| (fields.clone(), false)).collect(), ..Grouping::default() };
        let facets = Some(Breakdown::of(counted.chain([sums]), ROOM));
        let search = Search { facets, ..Search::new(Query::And(Vec::new()), 20) };
        let found =
            self.run(&format!("{kind} by field"), 0, async |meter| source.search(meter, &search, &visible).await);
        let (hits, names) = found.map(|found| (found.hits, found.facets.groups[3].clone())).unwrap();
        let places = Vec::from_iter(hits.iter().map(|hit| hit.place.clone()));
        let values = self.run(&format!("{kind} values"), 0, async |meter| source.values(meter, &fields, &places).await);
        assert!(
            !names.into_groups().unwrap().is_empty()
                && values.unwrap().iter().all(|values| !values[1].is_empty() && values[0].len() <= 10_001)
        );

        // With a deletion pending, the recipes decide which fields are listed.
        let visible = Visible { deleted: [spans[spans.len() - 1].key.trace].into(), ..visible };
        let list = async |meter: &Meter| source.fields(meter, &visible, 0, "", ROOM).await.unwrap();
        let (fields, _) = self.run(&format!("{kind} fields"), 0, list).into_page();
        assert!(!fields.is_empty() && fields.iter().map(|(name, _)| name.len()).sum::<usize>() <= ROOM);
    }
}

#[test]
fn odd_spans_stay_within_their_reservations_and_their_slices() {
    let setting = |name| std::env::var(name).ok();
    let seed = setting("TIDEWRACK_SEED").map_or(1, |seed| seed.parse().unwrap());
    let sizes = setting("TIDEWRACK_SHAPE_BYTES").map_or(SIZES.to_vec(), |len| vec![len.parse().unwrap()]);
    let shard = setting("TIDEWRACK_SHARD").unwrap_or_else(|| "1/1".into());
    let [shard, shards]: [usize; 2] = <[_; 2]>::from(shard.split_once('/').unwrap()).map(|it| it.parse().unwrap());
    let shapes = SHAPES.iter().skip(shard - 1).step_by(shards);
    let mut faults = Vec::new();
    for (name, shape) in shapes.filter(|(name, _)| name.contains(&setting("TIDEWRACK_SHAPE").unwrap_or_default())) {
        let mut smaller = None;
        for len in sizes.iter().copied().chain((*name == LARGER.0 && sizes == SIZES).then_some(LARGER.1)) {
            let (name, meter) = (format!("{name}, {len} bytes"), Meter::new(32 * len));
            let mut case = Case { name, meter, faults, steps: 0, dearest: Default::default() };
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut shape = shape(&mut rng, len);
            shape.queries.extend(pairs::queries(&mut rng, &shape.spans));
            case.play(shape, len);
            faults = case.faults;
            let (steps, search) = case.dearest;
            if let Some(fewer) = smaller.replace(steps).filter(|fewer| steps > STEPS_GROWTH * (fewer + 5)) {
                faults.push(format!("{}, {search}: {steps} steps, and at most {fewer} for a tenth", case.name));
            }
        }
    }
    assert!(faults.is_empty(), "with seed {seed}:\n{}", faults.join("\n"));
}
