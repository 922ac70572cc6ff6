//! A model of a team in which every read takes one round, and any source may be told to hold any hits.

use tidewrack_spans::query::Query;

use super::*;
use crate::members::mix;

const PAGE: usize = 20;
/// The spans and the text of a segment with 2 MB of input, and of one with 11 GB.
const SMALL: (u64, u64) = (40, 1 << 20);
const LARGE: (u64, u64) = (225_000, 5 << 29);
/// The ranks that one segment covers.
const STRETCH: u64 = 1_000_000;
const COLUMNS: u32 = 700;

/// A source, the ranks of its first hits, and whether its directory passes it.
struct Modelled {
    source: Source,
    hits: Vec<u64>,
    passes: bool,
    /// The ranks of rows that its preview takes for matches too.
    hidden: Vec<u64>,
    /// What its preview says that it has cost.
    cost: u32,
}

#[derive(Default)]
struct Run {
    page: Vec<u64>,
    /// The directories' round included. Without previews, a wave counts as one.
    rounds: usize,
    segments: usize,
    widest: usize,
    directories: usize,
    /// The hits that segments have read.
    hits: usize,
    /// The segments that volumes were asked about.
    bounded: usize,
}

fn uniform(seed: u64, draw: u64) -> f64 {
    (mix(seed, draw) >> 11) as f64 / (1u64 << 53) as f64
}

/// Segments that follow one another in time. Each has `density` occurrences on average, which are in one to seven spans.
/// The directories pass a share `vain` of those that have none.
fn team(count: u32, (spans, text): (u64, u64), density: f64, vain: f64, seed: u64) -> Vec<Modelled> {
    let segment = |id: u32| {
        let (seed, edge) = (mix(seed, id.into()), u64::from(id) * STRETCH);
        let (mut hits, mut at) = (Vec::new(), 0.0);
        while hits.len() < PAGE {
            let draw = 2 * hits.len() as u64;
            at -= uniform(seed, draw).ln() / density;
            if at >= 1.0 {
                break;
            }
            hits.extend(vec![edge + (at * STRETCH as f64) as u64; 1 + mix(seed, draw + 1) as usize % 7]);
        }
        let source = Source {
            id,
            edge,
            end: edge + STRETCH,
            bulk: STRETCH,
            spans,
            text: Some(text),
            column: Some((id / COLUMNS, id % COLUMNS)),
            is_kept: false,
            matches: Matches::Unknown,
        };
        let passes = !hits.is_empty() || uniform(seed, u64::MAX) < vain;
        Modelled { source, passes, hits, hidden: Vec::new(), cost: 0 }
    };
    (0..count).map(segment).collect()
}

fn plain(sources: Vec<Source>) -> Waves {
    Waves::new(&Search::new(Query::And(Vec::new()), PAGE), sources, Previewing::Never)
}

enum Event {
    /// Some sources, which are read up to a rank.
    Wave(Vec<u32>, u64),
    Preview(u32),
    Directory(u32),
    Volumes(Vec<u32>),
}

/// Searches the team and checks the page. Answers that come in the same round do so in an order drawn from `seed`.
fn run(team: &[Modelled], seed: u64) -> Run {
    run_for(&Search::new(Query::And(Vec::new()), PAGE), Previewing::Never, team, seed)
}

fn previewed(query: &str, team: &[Modelled], seed: u64) -> Run {
    run_for(&Search::new(Query::parse(query).unwrap(), PAGE), Previewing::Cut, team, seed)
}

fn run_for(search: &Search, previewing: Previewing, team: &[Modelled], seed: u64) -> Run {
    let mut waves = Waves::new(search, team.iter().map(|it| it.source).collect(), previewing);
    waves.keepers_answered();
    let (mut run, mut events, mut asked) = (Run::default(), Vec::new(), BTreeSet::new());
    let mut found = BTreeMap::<u32, Vec<u64>>::new();
    while let Some(step) = waves.step() {
        let segments = || step.wave.iter().chain(&step.previews);
        assert!(step.tails.iter().chain(segments()).all(|&id| asked.insert(id)), "a source was asked twice");
        (run.segments, run.directories) = (run.segments + segments().count(), run.directories + step.directories.len());
        events.extend(step.directories.into_iter().map(|directory| (run.rounds + 1, Event::Directory(directory))));
        run.bounded += step.volumes.len();
        events.extend(step.volumes.chunks(64).map(|segments| (run.rounds + 1, Event::Volumes(segments.to_vec()))));
        events.extend(step.previews.iter().map(|&id| (run.rounds + 1, Event::Preview(id))));
        let cut = step.cut.unwrap_or(u64::MAX);
        events.extend(step.previewed.into_values().map(|ids| (run.rounds + 1, Event::Wave(ids, cut))));
        let has_text = |&id: &u32| previewing != Previewing::Never && !team[id as usize].hits.is_empty();
        let (long, short) = step.wave.into_iter().partition(has_text);
        for (sources, round) in [(step.tails, run.rounds), (short, run.rounds + 1), (long, run.rounds + 2)] {
            events.extend((!sources.is_empty()).then_some((round, Event::Wave(sources, u64::MAX))));
        }
        let width = |(_, event): &(_, Event)| if let Event::Wave(wave, _) = event { wave.len() } else { 0 };
        run.widest = run.widest.max(events.iter().map(width).sum());
        let next =
            (0..events.len()).min_by_key(|&at| (events[at].0, mix(seed, at as u64))).expect("it waits for nothing");
        let (round, event) = events.remove(next);
        run.rounds = round;
        match event {
            Event::Wave(wave, cut) => {
                for &id in &wave {
                    let hits = first(team[id as usize].hits.iter().filter(|&&rank| rank <= cut));
                    run.hits += hits.len();
                    found.insert(id, hits);
                }
                run.page = first(found.values().flatten());
                waves.landed(&wave, run.page.clone());
            }
            Event::Preview(id) => {
                let Modelled { hits, hidden, cost, .. } = &team[id as usize];
                let mut likely = [&hits[..], hidden].concat();
                likely.sort_unstable();
                likely.truncate(Preview::enough(PAGE));
                waves.previewed(id, &Preview { first: likely.first().copied(), likely, cost: *cost });
            }
            Event::Volumes(segments) => {
                let counts = segments.iter().map(|&id| (id, team[id as usize].hits.len() as u64));
                // Volumes can't tell of a segment here and there.
                let known = counts.filter(|&(id, _)| !mix(seed, id.into()).is_multiple_of(500));
                waves.bounded(&segments, &Vec::from_iter(known.map(|(id, count)| (id, count..=count))));
            }
            Event::Directory(directory) => {
                let own = team.iter().filter(|it| it.source.column.is_some_and(|(own, _)| own == directory));
                let passes = Vec::from_iter(own.map(|it| it.passes));
                // Both its keeper and the store may answer.
                (0..=seed % 2).for_each(|_| waves.listed(directory, &passes));
            }
        }
    }
    assert_eq!(run.page, first(team.iter().flat_map(|it| &it.hits)));
    run
}

fn first<'a>(hits: impl Iterator<Item = &'a u64>) -> Vec<u64> {
    let mut hits: Vec<_> = hits.copied().collect();
    hits.sort_unstable();
    hits.truncate(PAGE);
    hits
}

/// The mean of the segments that a hundred searches read, and how many of them needed more than one wave after the directories.
fn sample(count: u32, size: (u64, u64), density: f64, vain: f64) -> (f64, usize) {
    let runs: Vec<_> = (0..100).map(|seed| run(&team(count, size, density, vain, seed), seed)).collect();
    let mean = |of: fn(&Run) -> usize| runs.iter().map(of).sum::<usize>() as f64 / 100.0;
    let (segments, late) = (mean(|run| run.segments), runs.iter().filter(|run| run.rounds > 2).count());
    let rounds = mean(|run| run.rounds);
    println!(
        "{count:4} of {:6} spans, {density:7} in each, {vain} vain: {segments:6.1} read, {rounds:.2} rounds, {late}% late",
        size.0
    );
    (segments, late)
}

#[test]
fn a_search_of_large_segments_follows_its_matches_and_not_the_team() {
    for density in [0.0, 0.001, 0.01, 0.1, 0.5, 2.0, 5.0, 30.0, 10_000.0] {
        let [few, some, many] = [49, 490, 4_900].map(|count| sample(count, LARGE, density, 0.0002));
        assert!([few, some, many].iter().all(|&(segments, late)| segments < 16.0 && late <= 5), "{density}");
        // Until there is a page of matches, more data has more of them to read.
        assert!(density < 0.1 || some.0 <= 2.5 * few.0 && many.0 <= 1.2 * some.0, "{density}");
    }
}

#[test]
fn one_wave_of_small_segments_is_the_last() {
    for density in [0.0, 0.001, 0.01, 0.1, 1.0, 10.0] {
        for count in [300, 3_000] {
            let (segments, late) = sample(count, SMALL, density, 0.001);
            assert!(segments < 100.0 && late == 0, "{density}");
        }
    }
}

#[test]
fn candidates_that_all_disappoint_are_read_in_few_waves_within_the_budget() {
    for (count, size, rounds, widest) in [(3_000, SMALL, 5, 3_000), (4_900, LARGE, 13, 650)] {
        // With no hit at all, and with a page that lacks one to the end.
        for found in [0, PAGE - 1] {
            let mut team = team(count, size, 0.0, 1.0, 1);
            team[0].hits = vec![0; found];
            let run = run(&team, 1);
            println!("{count} vain, {found} found: {} rounds, {} at once", run.rounds, run.widest);
            assert_eq!(run.segments, count as usize);
            assert!(run.rounds <= rounds + 3 * usize::from(found > 0) && run.widest <= widest);
        }
    }
}

fn with_volumes(mut team: Vec<Modelled>) -> Vec<Modelled> {
    team.iter_mut().for_each(|it| it.source.matches = Matches::Unasked(it.source.id / 64));
    team
}

#[test]
fn volumes_rule_out_the_candidates_that_disappoint() {
    let vain = || team(4_900, LARGE, 0.0, 1.0, 1);
    let (without, with) = (run(&vain(), 1), run(&with_volumes(vain()), 1));
    println!(
        "{} segments in {} rounds; with volumes {} in {}",
        without.segments, without.rounds, with.segments, with.rounds
    );
    assert!(with.segments < 100 && with.rounds <= 6 && without.rounds > 10);
    assert_eq!(run(&with_volumes(team(4_900, LARGE, 30.0, 0.0, 1)), 1).bounded, 0);
}

/// The means of the rounds, segments and hits that a hundred searches read, and their most rounds.
fn sample_previewed(query: &str, team: impl Fn(u64) -> Vec<Modelled>) -> ([f64; 3], usize) {
    let runs = Vec::from_iter((0..100).map(|seed| previewed(query, &with_volumes(team(seed)), seed)));
    let mean = |of: fn(&Run) -> usize| runs.iter().map(of).sum::<usize>() as f64 / 100.0;
    let means = [mean(|run| run.rounds), mean(|run| run.segments), mean(|run| run.hits)];
    let most = runs.iter().map(|run| run.rounds).max().unwrap();
    println!("{query}: {means:.1?}, and at most {most} rounds");
    (means, most)
}

#[test]
fn a_phrase_takes_three_rounds_however_rare_and_two_if_the_first_segments_fill_the_page() {
    for density in [0.0005, 0.01, 0.1, 0.5, 2.0, 5.0, 30.0, 10_000.0] {
        let ([rounds, segments, hits], most) =
            sample_previewed("\"of the same\"", |seed| team(4_900, LARGE, density, 0.0002, seed));
        assert!(most <= 3 && segments < 32.0 && hits < 35.0, "{density}");
        assert!(density < 5.0 || (rounds < 2.05 && segments < 5.0), "{density}");
    }
}

#[test]
fn a_team_of_a_few_small_segments_is_searched_without_previews() {
    let first_step = |count| {
        let sources = team(count, SMALL, 5.0, 0.0, 1).into_iter().map(|it| Source { column: None, ..it.source });
        let search = Search::new(Query::parse("word").unwrap(), PAGE);
        Waves::new(&search, sources.collect(), Previewing::Cut).step().unwrap()
    };
    assert_eq!((first_step(2).wave, first_step(2).previews), (vec![0, 1], Vec::new()));
    assert!(!first_step(30).previews.is_empty());
}

#[test]
fn one_wave_is_enough_for_a_phrase_that_is_everywhere_and_rare() {
    let (_, most) = sample_previewed("\"of the same\"", |seed| {
        let mut team = team(490, LARGE, 10_000.0, 0.0, seed);
        team.iter_mut().for_each(|it| it.hits.truncate(1 + mix(seed, it.source.id.into()) as usize % 2));
        team
    });
    assert_eq!(most, 3);
}

#[test]
fn a_narrowed_page_takes_one_round_more_however_many_segments_pass_in_vain() {
    for density in [0.0, 0.0005, 0.01, 0.1, 0.5, 2.0, 30.0] {
        let vain = |seed| team(4_900, LARGE, density, 1.0, seed);
        let ([rounds, segments, hits], most) = sample_previewed("@name:word", vain);
        assert!(rounds < 4.3 && most <= 5 && segments < 40.0 && hits < 35.0, "{density}");
        // A plain search asks no volume in its first round.
        assert!(sample_previewed("word other", vain).0[0] < 5.1, "{density}");
    }
}

fn passage() -> String {
    format!("\"{}\"", "word ".repeat(40))
}

#[test]
fn boilerplate_is_previewed_in_few_segments_although_many_new_ones_lack_it() {
    let ([_, segments, _], most) = sample_previewed(&passage(), |seed| {
        // Forty small segments come first, and then directories of six and of all the other large ones.
        let mut team = team(600, LARGE, 10_000.0, 0.0, seed);
        for (it, at) in team.iter_mut().zip(0..) {
            let (directory, first) = [(0, 0), (1, 40), (2, 46)].into_iter().rfind(|it| it.1 <= at).unwrap();
            (it.source.column, it.cost) = (Some((directory, at - first)), 14);
            if directory == 0 {
                (it.source.spans, it.passes, it.hits) = (LARGE.0 / 50, false, Vec::new());
            }
        }
        team
    });
    assert!(most == 3 && segments < 10.0);
}

#[test]
fn dear_previews_that_show_no_match_make_the_next_wave_narrow() {
    let next_wave = |cost| {
        let sources = team(600, LARGE, 0.0, 1.0, 1).iter().map(|it| Source { column: None, ..it.source }).collect();
        let search = Search::new(Query::parse("word NOT other").unwrap(), PAGE);
        let mut waves = Waves::new(&search, sources, Previewing::Cut);
        waves
            .step()
            .unwrap()
            .previews
            .into_iter()
            .for_each(|id| waves.previewed(id, &Preview { cost, ..Preview::default() }));
        waves.step().unwrap().previews.len()
    };
    assert!(3 * next_wave(100) < next_wave(4), "{} and {}", next_wave(100), next_wave(4));
}

#[test]
fn a_narrowed_passage_without_a_match_asks_all_volumes_at_once() {
    let ([_, segments, _], most) = sample_previewed(&format!("@name:{}", passage()), |seed| {
        team(4_900, LARGE, 0.0, 1.0, seed).into_iter().map(|it| Modelled { cost: 14, ..it }).collect()
    });
    assert!(most <= 5 && segments < 30.0);
}

#[test]
fn a_passage_that_disappoints_waits_for_a_second_look() {
    let team = with_volumes(team(COLUMNS, LARGE, 0.0, 1.0, 1));
    let search = Search::new(Query::parse(&passage()).unwrap(), PAGE);
    let mut waves = Waves::new(&search, team.iter().map(|it| it.source).collect(), Previewing::Cut);
    waves.step();
    waves.listed(0, &[]);
    let mut doubted = Vec::new();
    for id in waves.step().unwrap().previews {
        waves.previewed(id, &Preview::default());
        doubted.extend(waves.doubted(|_| true));
        assert!(waves.step().is_some_and(|step| step.previews.len() + step.wave.len() + step.volumes.len() == 0));
    }
    assert_eq!(doubted.len(), 1);
    waves.narrowed(0, &[]);
    assert!(!waves.step().unwrap().volumes.is_empty());
}

#[test]
fn a_scarce_match_is_read_before_the_other_directories_have_answered() {
    let team = team(4_900, LARGE, 0.0, 0.0, 1);
    let search = Search::new(Query::parse("a1b2c3d4e5").unwrap(), PAGE);
    let mut waves = Waves::new(&search, team.iter().map(|it| it.source).collect(), Previewing::Cut);
    assert!(waves.step().is_some_and(|step| step.directories.len() == 7 && step.previews.is_empty()));
    waves.listed(6, &Vec::from_iter((0..COLUMNS).map(|column| column == 5)));
    assert_eq!(waves.step().unwrap().wave, [6 * COLUMNS + 5]);
}

#[test]
fn waves_grow_although_their_answers_come_one_by_one() {
    for found in [0, 5] {
        let sources = team(2_000, LARGE, 0.0, 1.0, 1).iter().map(|it| Source { column: None, ..it.source }).collect();
        let mut waves = plain(sources);
        let (mut under_way, mut round) = (BTreeSet::new(), 0);
        while let Some(step) = waves.step() {
            under_way.extend(step.wave.into_iter().map(|id| (round + 1, id)));
            let (due, id) = under_way.pop_first().unwrap();
            waves.landed(&[id], vec![0; found]);
            round = due;
        }
        assert!(round <= 12, "{round} rounds with {found} found");
    }
}

#[test]
fn segments_that_overlap_are_read_together_and_a_few_old_spans_are_no_overlap() {
    let (mut abreast, mut stretched) = (team(100, LARGE, 10_000.0, 0.0, 1), team(100, LARGE, 10_000.0, 0.0, 1));
    for it in &mut abreast[..6] {
        let shift = it.source.edge - u64::from(it.source.id);
        it.hits.iter_mut().chain([&mut it.source.edge]).for_each(|rank| *rank -= shift);
        it.source.end = 6 * STRETCH;
    }
    let mut waves = plain(abreast.iter().map(|it| it.source).collect());
    waves.keepers_answered();
    assert_eq!(waves.step().unwrap().wave, [0]);
    waves.listed(0, &[]);
    assert_eq!(waves.step().unwrap().wave, [1, 2, 3, 4, 5]);
    stretched.iter_mut().for_each(|it| it.source.end += 200 * STRETCH);
    assert!((0..10).all(|seed| run(&stretched, seed).segments == 1));
}

#[test]
fn many_small_segments_that_end_together_are_read_together() {
    let source = |it: &Modelled| Source { edge: it.source.id.into(), end: STRETCH, column: None, ..it.source };
    let sources = team(12, (5_000, 8 << 20), 100.0, 0.0, 1).iter().map(source).collect();
    assert_eq!(plain(sources).step().unwrap().wave.len(), 12);
}

#[test]
fn most_of_a_full_page_is_expected_to_go_while_segments_of_the_same_times_are_under_way() {
    let source = |it: &Modelled| Source { edge: 0, end: STRETCH, column: None, ..it.source };
    let sources = team(8, (5_000, 8 << 20), 100.0, 0.0, 1).iter().map(source).collect();
    let mut waves = plain(sources);
    let staying = waves.step().unwrap().wave.into_iter().map(|id| {
        waves.landed(&[id], vec![STRETCH / 2; if id == 0 { 3 } else { PAGE }]);
        waves.likely_to_stay()
    });
    assert_eq!(Vec::from_iter(staying), [3, 9, 11, 14, 16, 18, 19, 20]);
}

#[test]
fn tails_that_fill_the_page_leave_the_store_alone() {
    let mut team = team(100, LARGE, 1_000.0, 0.0, 1);
    team.iter_mut().take(30).for_each(|tail| (tail.source.text, tail.source.column) = (None, None));
    let run = run(&team, 1);
    assert_eq!((run.segments, run.directories, run.rounds), (0, 0, 0));
}

#[test]
fn slow_tails_hold_up_nothing_after_their_head_start() {
    let mut sources: Vec<_> = team(100, LARGE, 0.0, 0.0, 1).iter().map(|it| it.source).collect();
    sources.iter_mut().take(30).for_each(|tail| (tail.text, tail.column, tail.spans) = (None, None, 10));
    let mut waves = plain(sources);
    waves.asked(&Vec::from_iter(0..30));
    assert!(
        waves.step().is_some_and(|step| step.is_head_start && step.tails.is_empty() && step.directories.is_empty())
    );
    waves.end_head_start();
    waves.keepers_answered();
    let step = waves.step().unwrap();
    assert_eq!((step.wave, step.directories, step.is_head_start), (vec![30], [0].into(), false));
}

#[test]
fn a_page_waits_only_for_the_directories_that_it_needs() {
    let team = team(4_900, LARGE, 1.0, 0.0, 1);
    let mut waves = plain(team.iter().map(|it| it.source).collect());
    assert_eq!(waves.step().unwrap().directories.len(), 7);
    waves.listed(0, &[false, false, true]);
    let wave = waves.step().unwrap().wave;
    assert_eq!(wave[0], 2);
    waves.landed(&wave, vec![2 * STRETCH; PAGE]);
    assert!(waves.step().is_none());
}

#[test]
fn no_segment_is_searched_blindly_while_keepers_may_answer_or_once_one_has() {
    let team = team(1_400, LARGE, 0.0, 0.0, 1);
    let mut waves = plain(team.iter().map(|it| it.source).collect());
    assert!(waves.step().unwrap().wave.is_empty());
    waves.listed(0, &[false; COLUMNS as usize]);
    waves.keepers_answered();
    assert!(waves.step().unwrap().wave.is_empty());
    waves.listed(1, &[false; COLUMNS as usize]);
    assert!(waves.step().is_none());
}

#[test]
fn a_directory_is_asked_again_only_once_its_segments_disappoint() {
    let team = team(COLUMNS, LARGE, 0.0, 1.0, 1);
    let mut waves = plain(team.iter().map(|it| it.source).collect());
    waves.step();
    waves.listed(0, &[]);
    let mut searched = 0;
    while searched < 2 {
        assert!(waves.doubted(|_| true).is_empty());
        let wave = waves.step().unwrap().wave;
        searched += wave.len();
        waves.landed(&wave, Vec::new());
    }
    assert!(matches!(waves.doubted(|_| true)[..], [(0, stake)] if stake > 10_000.0));
    assert!(waves.doubted(|_| true).is_empty());
    waves.narrowed(0, &Vec::from_iter((0..COLUMNS).map(|column| column == 500)));
    assert_eq!(waves.step().unwrap().wave, [500]);
}

#[test]
fn a_rare_match_is_searched_without_waiting_for_newer_directories() {
    let mut sources: Vec<_> = team(30, LARGE, 0.0, 0.0, 1).iter().map(|it| it.source).collect();
    sources.iter_mut().for_each(|source| source.column = Some((source.id, 0)));
    let mut waves = plain(sources);
    assert_eq!(waves.step().unwrap().directories.len(), 30);
    (10..30).for_each(|directory| waves.listed(directory, &[directory == 25]));
    assert_eq!(waves.step().unwrap().wave, [25]);
    waves.listed(3, &[true]);
    assert_eq!(waves.step().unwrap().wave, [3]);
}

#[test]
fn the_page_is_exact_however_sources_overlap_and_answers_come() {
    for seed in 0..500 {
        let draw = |at: u64, below: u64| mix(seed, at) % below;
        let mut team = team(draw(0, 1_500) as u32, SMALL, 0.003 * 3f64.powi(draw(1, 8) as i32), uniform(seed, 2), seed);
        for (it, at) in team.iter_mut().zip((3..).step_by(2)) {
            // Coarse ranks make ties, and some sources start long before their hits.
            it.hits.iter_mut().for_each(|hit| *hit -= *hit % STRETCH);
            it.source.edge = it.source.edge.saturating_sub([0, 0, 0, 3, 500][draw(at, 5) as usize] * STRETCH);
            match draw(at + 1, 40) {
                0 => (it.source.text, it.source.column) = (None, None),
                1..10 => (it.source.spans, it.source.text) = (LARGE.0, Some(LARGE.1)),
                10..14 => it.hidden = vec![it.source.edge; draw(at + 1, 30) as usize],
                14.. if seed % 2 == 0 => it.source.matches = Matches::Unasked(it.source.id / 64),
                _ => {}
            }
        }
        // Columns are numbered anew without the tails.
        let listed = team.iter_mut().filter_map(|it| it.source.column.as_mut());
        listed.zip(0..).for_each(|(column, at)| *column = (at % 3, at / 3));
        let query = Query::parse(["word", "\"of the same\"", "@name:word"][draw(2, 3) as usize]).unwrap();
        team.iter_mut().for_each(|it| it.cost = draw(1_000_000, 100) as u32);
        run_for(&Search::new(Query::parse(&passage()).unwrap(), PAGE), Previewing::Cut, &team, seed);
        for previewing in [Previewing::Never, Previewing::Uncut, Previewing::Cut] {
            run_for(&Search::new(query.clone(), PAGE), previewing, &team, seed);
        }
    }
}
