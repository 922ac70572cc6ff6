//! Slows a flood while it delays the threads that serve every team's sockets.
//!
//! The pool is fair, but a search also crosses the runtime about ten times, and that serves in order of arrival. A flood
//! gives it work in step with what the pool gets done, and leaves the kernel no idle core to wake it on. So while other
//! teams' searches are [slowed](crate::bystanders) and the runtime is late, the flood rests between its slices. Small requests cost the pool little beside
//! their [overhead](crate::overhead) on the runtime, so a flood's requests also start in line, as its share of that pays for
//! them. The door sees both as queueing.

use std::time::Duration;

use tokio::time::Instant;

use crate::{
    Map,
    bystanders::{Bystanders, Load, Need},
    fair::Class,
};

const WINDOW: Duration = Duration::from_millis(250);
/// The pool is flooded once a few sources have dominated it for this long, which outlasts an incident's burst.
const LASTING: Duration = Duration::from_secs(4);
/// Time counts for so much more if it is no such burst: if requests are refused, or the sources don't search.
const NO_BURST: u32 = 8;
/// More searches in a row than this are no burst, however soon they came. An incident has 600, over all teams and nodes.
const LARGEST_BURST: u32 = 640;
/// Nor are so many writes, or searches, of one team in a window, which then ends early. An incident is of dozens of teams, and
/// takes seconds.
const RUSH: [u32; 2] = [24, 64];
const PROBE_EVERY: Duration = Duration::from_millis(2);
/// The runtime is late if a task takes longer than this to get two turns, and longer than a round trip between nodes:
/// every search makes several. The steps aim at one probe in six at most.
const LATE: Duration = Duration::from_micros(400);
const STEP_UP: f64 = 0.015;
/// A long stall holds up few probes, so it counts for up to so many.
const MOST_STEPS: f64 = 8.0;
const STEP_DOWN: f64 = 0.003;
/// The rest for each unit of CPU. The runtime may be late for reasons that no rest can cure, so it goes beyond the
/// usual only for probes that were stalled, which is so many times late, or for a flood that swamps the door or its line.
const USUAL_REST: f64 = 2.0;
pub(crate) const MOST_REST: f64 = 9.0;
const STALLED: f64 = 2.5;
/// With this much rest a flood is held back.
const NOTICEABLE_REST: f64 = 0.5;
/// A runtime that is so many times late slows any quick search, so the rest need not wait for those to show it.
const JAMMED: f64 = 6.0;
/// The same beside small writes. A steady writer that catches up jams the runtime briefly, and would overrun its door in the
/// rest that follows.
const JAMMED_BY_SMALL: f64 = 20.0;
/// For so long after any other flood has begun, a jam raises the rest so many times faster.
const ONSET: (Duration, f64) = (Duration::from_secs(1), 6.0);
/// A rest that gets writes refused, and that no team asks for, falls so many times faster.
const RELENTING: f64 = 5.0;
/// So many refusals in a window swamp a door, and so many requests a line. A steady team that the usual rest holds back a
/// little has far fewer.
const SWAMPING: u32 = 16;
/// A flood's overhead gets one part of the runtime in so many times its rest: a quarter at the usual rest.
const OVERHEAD_PRICE: f64 = 2.0;
/// A request that would have to wait longer than this in its line is refused.
const LONGEST_LINE: Duration = Duration::from_millis(1_400);
/// Shorter rests are saved up.
const SHORTEST_REST: Duration = Duration::from_micros(500);

/// A team's searches, or its ingest with the sealing and merging that follow.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Source {
    team: u32,
    searches: bool,
}

impl Source {
    fn of(class: Class, team: u32) -> Self {
        Self { team, searches: class == Class::Search }
    }
}

/// What a source has had in one window.
#[derive(Clone, Copy, Default)]
struct Used {
    /// For how long its slices have kept a thread.
    kept: Duration,
    overhead: Duration,
    /// How many searches were let in.
    searches: u32,
    writes: u32,
}

impl Used {
    fn sum(all: impl Iterator<Item = Used>) -> Used {
        all.fold(Used::default(), |sum, one| Used {
            kept: sum.kept + one.kept,
            overhead: sum.overhead + one.overhead,
            searches: sum.searches + one.searches,
            writes: sum.writes + one.writes,
        })
    }

    /// Whether it is many requests, and two thirds of what `all` sources have had.
    fn is_rush(self, all: impl FnOnce() -> Duration) -> bool {
        (self.writes >= RUSH[0] || self.searches >= RUSH[1]) && self.total() * 3 > all() * 2
    }

    fn total(self) -> Duration {
        self.kept + self.overhead
    }
}

/// Decides who rests and for how long. It has no clock or thread of its own.
pub(crate) struct Restraint {
    cores: u32,
    /// The runtime's.
    threads: u32,
    window_start: Instant,
    used: Map<Source, Used>,
    /// How many requests the doors have refused in this window.
    pub refused: u32,
    /// Whether those of the last swamped them.
    swamped: bool,
    /// When each flood's next request may start.
    lines: Map<Source, Instant>,
    /// When a line was last swamped.
    long_line: Option<Instant>,
    bystanders: Bystanders,
    /// What they needed at the end of the last window.
    need: Need,
    /// When a window was last dominated.
    dominated: Option<Instant>,
    /// By how much time the windows that ingest dominated lead the others, and the same for searches. So a burst of
    /// searches does not answer for the ingest before it, nor excuse it.
    leads: [Duration; 2],
    /// How many searches the windows have had that searches have dominated without a break.
    searches_in_a_row: u32,
    /// Empty unless the pool is flooded, and there is another team to spare.
    floods: Vec<Source>,
    /// When there last were none.
    calm: Instant,
    /// Whether they are writes that cost mostly overhead.
    is_small: bool,
    next_probe: Instant,
    /// The quickest that is known.
    round_trip: Option<Duration>,
    /// The rest for each unit of CPU.
    ratio: f64,
    owed: Duration,
    resume: Instant,
    /// The sum of all rests.
    pub rested: Duration,
}

impl Restraint {
    pub fn new(cores: usize, threads: usize, now: Instant) -> Self {
        Self {
            cores: cores as u32,
            threads: threads as u32,
            window_start: now,
            used: Map::default(),
            refused: 0,
            swamped: false,
            lines: Map::default(),
            long_line: None,
            bystanders: Bystanders::default(),
            need: Need::default(),
            dominated: None,
            leads: Default::default(),
            searches_in_a_row: 0,
            floods: Vec::new(),
            calm: now,
            is_small: false,
            next_probe: now,
            round_trip: None,
            ratio: 0.0,
            owed: Duration::ZERO,
            resume: now,
            rested: Duration::ZERO,
        }
    }

    /// Notes a client's search, or a part of one.
    pub fn searched(&mut self, team: u32, now: Instant) {
        self.bystanders.searched(team, now);
    }

    /// Notes the answer to a client's search, with its whole time and its CPU time unless it waited for the store.
    pub fn answered(&mut self, team: u32, times: Option<(Duration, Duration)>, now: Instant) {
        let is_loud = self.dominated.is_some_and(|at| now - at < 4 * WINDOW);
        let load = match is_loud {
            true if self.refuses_writes() => Load::Refused,
            true if self.ratio >= NOTICEABLE_REST => Load::HeldBack,
            true => Load::Busy,
            false => Load::Calm,
        };
        self.bystanders.answered(team, times, load, now);
    }

    /// Whether any team but this one has searched lately.
    pub fn has_others(&self, team: Option<u32>, now: Instant) -> bool {
        self.bystanders.has(|other| Some(other) != team, now)
    }

    pub fn round_trip_took(&mut self, took: Duration) {
        self.round_trip = Some(self.round_trip.map_or(took, |quickest| quickest.min(took)));
    }

    /// Notes a slice that kept a thread for `wall`, and used `cpu`. Returns whether to [probe](Self::probed) the runtime.
    pub fn served(&mut self, class: Class, team: u32, (wall, cpu): (Duration, Duration), now: Instant) -> bool {
        let source = Source::of(class, team);
        // A steady team's seal fills the pool for seconds, and on a busy machine its writes wait for a core. Neither
        // makes it a flood.
        match class {
            Class::Search => self.used.entry(source).or_default().kept += wall,
            Class::Ingest => self.used.entry(source).or_default().kept += cpu,
            Class::Upkeep => {}
        }
        self.end_window(now);
        if !self.is_flood(class, team) {
            return false;
        }
        self.owed += cpu.mul_f64(self.ratio) / self.cores;
        if self.owed >= SHORTEST_REST {
            self.rested += self.owed;
            self.resume = self.resume.max(now) + std::mem::take(&mut self.owed);
        }
        self.is_probe_due(now)
    }

    /// Notes [overhead](crate::overhead). Returns whether to [probe](Self::probed) the runtime.
    pub fn handled(&mut self, class: Class, team: u32, cost: Duration, now: Instant) -> bool {
        if class == Class::Upkeep {
            return false;
        }
        let source = Source::of(class, team);
        self.used.entry(source).or_default().overhead += cost;
        self.end_window(now);
        if !self.is_flood(class, team) {
            return false;
        }
        let spacing = self.spacing(cost);
        let line = self.lines.entry(source).or_insert(now);
        *line = (now.max(*line) + spacing).min(now + LONGEST_LINE + WINDOW);
        self.is_probe_due(now)
    }

    /// How long a request of about this overhead must wait before it starts, or `None` if that is too long.
    pub fn turn(&mut self, class: Class, team: u32, cost: Duration, now: Instant) -> Option<Duration> {
        let source = Source::of(class, team);
        let used = self.used.entry(source).or_default();
        *if source.searches { &mut used.searches } else { &mut used.writes } += 1;
        let (used, is_known) = (*used, self.leads[usize::from(source.searches)] >= LASTING);
        if !is_known && now > self.window_start && used.is_rush(|| Used::sum(self.used.values().copied()).total()) {
            self.judge_window(now);
        }
        let wait = self.lines.get(&source).map_or(Duration::ZERO, |line| *line - now);
        if wait > self.spacing(cost) * SWAMPING {
            self.long_line = Some(now);
        }
        Some(wait).filter(|wait| *wait <= LONGEST_LINE)
    }

    fn spacing(&self, cost: Duration) -> Duration {
        cost.mul_f64(OVERHEAD_PRICE * self.ratio) / self.threads
    }

    fn is_probe_due(&mut self, now: Instant) -> bool {
        let due = now >= self.next_probe;
        if due {
            self.next_probe = now + PROBE_EVERY;
        }
        due
    }

    /// Learns how long a task took to get two turns on the runtime.
    pub fn probed(&mut self, lag: Duration) {
        let late = LATE.max(self.round_trip.unwrap_or_default());
        let is_enough = self.ratio >= USUAL_REST && !self.swamped && self.long_line.is_none();
        let is_new = self.window_start - self.calm < ONSET.0;
        let up = STEP_UP * if is_new && !self.is_small && lag > late.mul_f64(JAMMED) { ONSET.1 } else { 1.0 };
        // A little rest takes much of a small writer's rate, so the first that is asked for counts for less.
        let (asked, jammed) =
            if self.is_small { ((self.need.rest / 2.0).powi(2), JAMMED_BY_SMALL) } else { (self.need.rest, JAMMED) };
        let is_unasked = self.ratio > asked && !self.need.is_unsure;
        let down = STEP_DOWN * if is_unasked && self.refuses_writes() { RELENTING } else { 1.0 };
        let late = match (self.ratio < asked, self.need.is_unsure) {
            (true, _) if !is_enough => late,
            (false, false) => late.mul_f64(jammed),
            _ => late.mul_f64(STALLED),
        };
        let step = if lag > late { up * lag.div_duration_f64(PROBE_EVERY).clamp(1.0, MOST_STEPS) } else { -down };
        self.ratio = (self.ratio + step).clamp(0.0, MOST_REST);
    }

    fn refuses_writes(&self) -> bool {
        (self.swamped || self.refused >= SWAMPING) && self.floods.iter().all(|flood| !flood.searches)
    }

    pub fn is_flood(&self, class: Class, team: u32) -> bool {
        self.floods.contains(&Source::of(class, team))
    }

    /// When the floods' rest ends, if they are resting.
    pub fn resumes(&self, now: Instant) -> Option<Instant> {
        Some(self.resume).filter(|resume| now < *resume)
    }

    fn end_window(&mut self, now: Instant) {
        if now - self.window_start >= WINDOW {
            self.judge_window(now);
        }
    }

    /// Sources that each had a quarter of a window dominate it if together they had two thirds of it, and a third of
    /// what the pool could have given. For ingest a tenth will do, since repeated text costs the pool little. So will overhead
    /// that took a quarter of the runtime, or a part of each.
    fn judge_window(&mut self, now: Instant) {
        if self.floods.is_empty() {
            self.calm = now;
        }
        self.long_line.take_if(|at| now - *at > WINDOW);
        let length = now - std::mem::replace(&mut self.window_start, now);
        let refused = std::mem::take(&mut self.refused);
        self.swamped = refused >= SWAMPING;
        self.bystanders.forget_the_gone(now);
        let all = Used::sum(self.used.values().copied()).total();
        let (loud, used): (Vec<Source>, Vec<Used>) =
            self.used.drain().filter(|(_, used)| used.total() * 4 > all).unzip();
        let is_rush = used.iter().any(|used| used.is_rush(|| all));
        let theirs = Used::sum(used.into_iter());
        let is_ingest = loud.iter().all(|source| !source.searches);
        let enough = length * self.cores / if is_ingest { 10 } else { 3 };
        let load = theirs.kept.div_duration_f64(enough) + theirs.overhead.div_duration_f64(length * self.threads / 4);
        let dominated = theirs.total() * 3 > all * 2 && load * (1.0 + self.ratio) > 1.0;
        if dominated {
            (self.dominated, self.is_small) = (Some(now), is_ingest && theirs.overhead > theirs.kept);
        }
        self.searches_in_a_row =
            if dominated && !is_ingest { self.searches_in_a_row.saturating_add(theirs.searches) } else { 0 };
        for (searches, lead) in [false, true].into_iter().zip(&mut self.leads) {
            if dominated && loud.iter().any(|source| source.searches == searches) {
                // Ingest comes in waves, so a flood is remembered through a lull.
                let weight = if refused > 0 || !searches { NO_BURST } else { 1 };
                *lead = (*lead + length * weight).min(LASTING * 3 / 2);
                if is_rush || searches && self.searches_in_a_row > LARGEST_BURST {
                    *lead = (LASTING + WINDOW).max(*lead);
                }
                self.floods.retain(|flood| flood.searches != searches);
                self.floods.extend(loud.iter().filter(|source| source.searches == searches));
            } else {
                *lead = lead.saturating_sub(length);
            }
        }
        self.floods.retain(|flood| self.leads[usize::from(flood.searches)] >= LASTING);
        let need = self.bystanders.need(|team| self.floods.iter().all(|flood| flood.team != team), now);
        self.need = need.unwrap_or_default();
        if self.floods.is_empty() || need.is_none() {
            self.floods.clear();
            (self.ratio, self.resume) = (0.0, now);
        }
        self.lines.retain(|source, _| self.floods.contains(source));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::bystanders::LATELY;

    const OVERHEAD: Duration = Duration::from_micros(400);
    const SLICE: Duration = Duration::from_millis(1);
    const SECOND: Duration = Duration::from_secs(1);
    const USUAL: Duration = Duration::from_millis(3);
    const SEARCHES: (Class, u32) = (Class::Search, 1);
    const INGEST: (Class, u32) = (Class::Ingest, 1);

    /// One thread, on which team 9 may search ten times a second.
    struct Bench {
        restraint: Restraint,
        now: Instant,
        lag: Duration,
        others: bool,
        refusals: bool,
        /// How many times the usual those searches take, by the share of the time that the sources have. `None` if they
        /// are answered by another node.
        slowdown: Option<fn(f64) -> f64>,
        next_search: Instant,
    }

    impl Bench {
        fn new() -> Bench {
            let now = Instant::now();
            Bench {
                restraint: Restraint::new(1, 1, now),
                now,
                lag: LATE * 2,
                others: true,
                refusals: true,
                slowdown: Some(|_| 4.0),
                next_search: now,
            }
        }

        fn let_others_search(&mut self) {
            if self.others && self.now >= self.next_search {
                self.next_search = self.now + SECOND / 10;
                self.restraint.searched(9, self.now);
                if let Some(slowdown) = self.slowdown {
                    let took = USUAL.mul_f64(if self.restraint.dominated.is_some() {
                        slowdown(1.0 / (1.0 + self.restraint.ratio))
                    } else {
                        1.0
                    });
                    self.restraint.answered(9, Some((took, SLICE / 10)), self.now);
                }
            }
        }

        /// Has the sources take turns for a while, and returns the share of it in which they ran.
        fn run(&mut self, sources: &[(Class, u32)], time: Duration) -> f64 {
            let (end, mut slices) = (self.now + time, 0);
            while self.now < end {
                self.let_others_search();
                if self.others && slices % 100 == 0 {
                    self.restraint.served(Class::Search, 9, (SLICE / 10, SLICE / 10), self.now);
                }
                self.restraint.refused += u32::from(self.refusals);
                self.now = self.restraint.resumes(self.now).unwrap_or(self.now) + SLICE;
                let (class, team) = sources[slices as usize % sources.len()];
                if self.restraint.served(class, team, (SLICE, SLICE), self.now) {
                    self.restraint.probed(self.lag);
                }
                slices += 1;
            }
            (SLICE * slices).div_duration_f64(time)
        }

        /// Has clients send requests that cost only overhead, one after another. Returns the share of the time that those took.
        fn ask(&mut self, (class, team): (Class, u32), clients: usize, time: Duration) -> f64 {
            let (start, mut starts, mut served) = (self.now, VecDeque::from(vec![self.now; clients]), 0);
            while self.now < start + time {
                self.now = self.now.max(starts.pop_front().unwrap()) + OVERHEAD;
                self.let_others_search();
                starts.push_back(self.now + self.restraint.turn(class, team, OVERHEAD, self.now).unwrap());
                if self.restraint.handled(class, team, OVERHEAD, self.now) {
                    self.restraint.probed(self.lag);
                }
                served += 1;
            }
            self.now = self.now.max(starts.pop_back().unwrap());
            (OVERHEAD * served).div_duration_f64(self.now - start)
        }
    }

    #[test]
    fn while_the_runtime_is_late_a_flood_that_swamps_the_door_and_slows_others_keeps_a_tenth() {
        for (sources, kept) in [
            (&[SEARCHES, (Class::Search, 2)][..], 0.09..0.11),
            (&[INGEST, (Class::Upkeep, 1)], 0.09..0.11),
            (&[SEARCHES, INGEST, (Class::Search, 2)], 0.09..0.11),
        ] {
            let mut bench = Bench::new();
            bench.run(sources, 5 * SECOND);
            assert!(kept.contains(&bench.run(sources, SECOND)), "{sources:?}");
            assert!(!bench.restraint.is_flood(Class::Search, 9));
            bench.lag = LATE / 2;
            bench.run(sources, 20 * SECOND);
            assert_eq!(bench.run(sources, SECOND), 1.0);
        }
    }

    #[test]
    fn refused_searches_keep_a_third_or_more_if_that_spares_the_others() {
        let spared_at_two_fifths: fn(f64) -> f64 = |share| 1.3 + (share - 0.4) * 3.0;
        for (slowdown, kept) in
            [(Some(spared_at_two_fifths), 0.35..0.45), (Some(|_| 1.9), 0.99..1.01), (None, 0.99..1.01)]
        {
            let mut bench = Bench { slowdown, ..Bench::new() };
            bench.run(&[SEARCHES], 20 * SECOND);
            let share = bench.run(&[SEARCHES], 20 * SECOND);
            assert!(kept.contains(&share), "{share} is not in {kept:?}");
        }
    }

    #[test]
    fn small_writes_that_slow_nobody_twofold_go_unhindered_however_many_wait() {
        let mut bench = Bench { slowdown: Some(|_| 1.9), lag: LATE * 10, ..Bench::new() };
        assert!(bench.ask(INGEST, 100, 20 * SECOND) > 0.99);
    }

    #[test]
    fn a_writer_that_was_refused_for_a_passing_slowdown_is_free_again() {
        let mut bench = Bench::new();
        bench.run(&[INGEST], 5 * SECOND);
        bench.slowdown = Some(|_| 1.45);
        bench.run(&[INGEST], 15 * SECOND);
        assert_eq!(bench.run(&[INGEST], SECOND), 1.0);
    }

    #[test]
    fn a_stalled_runtime_counts_for_teams_whose_searches_end_elsewhere() {
        let mut bench = Bench { slowdown: None, lag: LATE * 3, ..Bench::new() };
        bench.run(&[SEARCHES], 5 * SECOND);
        assert!(bench.run(&[SEARCHES], SECOND) < 0.11);
    }

    #[test]
    fn a_flood_that_is_not_refused_keeps_a_third() {
        for source in [INGEST, SEARCHES] {
            let mut bench = Bench { refusals: false, ..Bench::new() };
            bench.run(&[source], 7 * SECOND);
            assert!((0.32..0.35).contains(&bench.run(&[source], SECOND)));
        }
    }

    #[test]
    fn overhead_alone_makes_a_flood_which_keeps_less_of_the_runtime_if_its_line_is_long() {
        for (source, clients, kept) in [(INGEST, 4, 0.24..0.26), (INGEST, 100, 0.05..0.06), (SEARCHES, 100, 0.05..0.06)]
        {
            let mut bench = Bench::new();
            bench.ask(source, clients, 20 * SECOND);
            let share = bench.ask(source, clients, 20 * SECOND);
            assert!(kept.contains(&share), "{source:?} of {clients} clients: {share}");
            assert_eq!(bench.restraint.turn(Class::Search, 9, OVERHEAD, bench.now), Some(Duration::ZERO));
        }
        for mut bench in [Bench { others: false, ..Bench::new() }, Bench { lag: LATE / 2, ..Bench::new() }] {
            assert!(bench.ask(INGEST, 100, 20 * SECOND) > 0.99);
        }
    }

    #[test]
    fn a_thousand_searches_are_no_burst() {
        let mut bench = Bench { refusals: false, ..Bench::new() };
        let mut search = |count| {
            for team in (1..=2).cycle().take(count) {
                bench.restraint.turn(Class::Search, team, OVERHEAD, bench.now);
                bench.run(&[(Class::Search, team)], SLICE);
            }
            bench.restraint.is_flood(Class::Search, 1)
        };
        assert_eq!([search(600), search(400)], [false, true]);
    }

    #[test]
    fn one_teams_rush_is_held_back_at_once() {
        let mut bench = Bench { lag: LATE * 10, ..Bench::new() };
        bench.ask(SEARCHES, 1, 60 * OVERHEAD);
        assert!(!bench.restraint.is_flood(Class::Search, 1));
        bench.ask(SEARCHES, 100, SECOND / 8);
        assert!(bench.restraint.ratio > USUAL_REST);
    }

    #[test]
    fn searches_keep_a_tenth_while_the_runtime_stalls() {
        let mut bench = Bench { lag: LATE * 25, ..Bench::new() };
        bench.run(&[SEARCHES], 3 * SECOND);
        assert!((0.09..0.11).contains(&bench.run(&[SEARCHES], SECOND)));
    }

    #[test]
    fn a_lag_that_is_small_beside_the_networks_costs_no_rest() {
        let mut bench = Bench::new();
        bench.restraint.round_trip_took(bench.lag * 2);
        assert_eq!(bench.run(&[INGEST], 5 * SECOND), 1.0);
        bench.restraint.round_trip_took(LATE);
        bench.restraint.round_trip_took(SECOND);
        assert!(bench.run(&[INGEST], 5 * SECOND) < 0.5);
    }

    #[test]
    fn a_search_before_the_pool_fell_idle_is_not_taken_for_a_recent_one() {
        let mut bench = Bench::new();
        bench.run(&[INGEST], SLICE);
        (bench.others, bench.now) = (false, bench.now + LATELY);
        assert_eq!(bench.run(&[INGEST], 5 * SECOND), 1.0);
    }

    #[test]
    fn ingest_is_a_flood_at_once_but_its_teams_searches_are_not() {
        let mut bench = Bench { refusals: false, ..Bench::new() };
        bench.run(&[INGEST], SECOND);
        assert_eq!([INGEST, SEARCHES].map(|(class, team)| bench.restraint.is_flood(class, team)), [true, false]);
    }

    #[test]
    fn a_steady_team_is_no_flood_while_it_is_sealed_or_its_machine_is_busy() {
        let mut bench = Bench::new();
        let sealing: Vec<_> = [INGEST].into_iter().chain([(Class::Upkeep, 1); 19]).collect();
        assert_eq!(bench.run(&sealing, 5 * SECOND), 1.0);
        for _ in 0..5_000 {
            bench.now += SLICE;
            bench.restraint.served(Class::Ingest, 1, (SLICE, SLICE / 20), bench.now);
        }
        assert!(!bench.restraint.is_flood(Class::Ingest, 1));
    }

    #[test]
    fn a_lone_team_a_crowd_and_a_merge_never_rest() {
        assert_eq!(Bench { others: false, ..Bench::new() }.run(&[SEARCHES, INGEST], 20 * SECOND), 1.0);
        assert_eq!(Bench::new().run(&[1, 2, 3, 4, 5].map(|team| (Class::Search, team)), 20 * SECOND), 1.0);
        assert_eq!(Bench::new().run(&[(Class::Upkeep, 1)], 20 * SECOND), 1.0);
    }

    #[test]
    fn a_burst_that_is_not_refused_rests_only_if_it_lasts_even_after_a_flood_of_ingest() {
        let mut bench = Bench { refusals: false, ..Bench::new() };
        bench.run(&[INGEST], 3 * SECOND);
        assert!(bench.run(&[SEARCHES], 3 * SECOND) > 0.99);
        bench.run(&[SEARCHES], 3 * SECOND);
        assert!(bench.run(&[SEARCHES], SECOND) < 0.35);
    }

    #[test]
    fn a_team_that_floods_with_ingest_and_searches_by_turns_rests_in_both() {
        let mut bench = Bench { refusals: false, ..Bench::new() };
        let mut turns = || [bench.run(&[INGEST], SECOND), bench.run(&[SEARCHES], 3 * SECOND)];
        let shares: Vec<_> = (0..6).map(|_| turns()).collect();
        assert!(shares[3..].iter().flatten().all(|share| *share < 0.5), "{shares:?}");
    }

    #[test]
    fn a_flood_is_free_again_once_the_others_or_its_load_have_gone() {
        let mut bench = Bench::new();
        bench.run(&[SEARCHES], 2 * SECOND);
        bench.others = false;
        bench.run(&[SEARCHES], LATELY + SECOND);
        assert_eq!(bench.run(&[SEARCHES], SECOND), 1.0);

        (bench.others, bench.refusals) = (true, false);
        assert!(bench.run(&[SEARCHES], 2 * SECOND) < 0.9);
        bench.now += 10 * SECOND;
        assert_eq!(bench.run(&[SEARCHES], 3 * SECOND), 1.0);
    }
}
