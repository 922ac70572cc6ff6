//! Teams that grow for a long time under the policy, in records alone. `--nocapture` shows what that costs.

use std::{ops::Range, sync::Arc};

use tidewrack_index::{Object, directory::Directory};

use super::*;
use crate::{
    ledger::{Content, Extent, Listing, scale::some_directory},
    members::mix,
};

/// The spans of a segment of 11 GB, which here are the cap that binds.
const FULL: u32 = 225_000;
const CAPS: Caps = Caps { spans: FULL, memory: 900 << 20, shelving: Shelving::USUAL };
const TEXT_PER_SPAN: u64 = 8_800;
const FILTER_PER_SPAN: u64 = 890;

struct Team {
    view: View,
    blank: Directory,
    next_id: u128,
    /// The spans that were sealed, which is also the time.
    sealed: u64,
    /// The spans that merges wrote, and the bytes that they wrote of directories.
    rewritten: (u64, u64),
    /// The merges under way, each with the time at which it ends.
    running: Vec<(u64, Inputs)>,
}

impl Team {
    fn new() -> Self {
        let blank = futures::executor::block_on(some_directory());
        Self { view: View::default(), blank, next_id: 1 << 64, sealed: 0, rewritten: (0, 0), running: Vec::new() }
    }

    fn object(&mut self, len: u64) -> Object {
        self.next_id += 1;
        // Ids say nothing of age.
        Object { id: u128::from(mix(self.next_id as u64, 1)) << 64 | self.next_id, len }
    }

    fn list(&mut self, segments: Vec<u128>) -> u64 {
        let spans: u64 = segments.iter().map(|id| u64::from(self.view.layout.segments[id].segment.spans)).sum();
        let mut directory = self.blank.clone();
        directory.object = self.object(spans * FILTER_PER_SPAN);
        Arc::make_mut(&mut self.view.layout.directories)
            .insert(directory.object.id, Arc::new(Listing::new(directory, segments, None)));
        spans * FILTER_PER_SPAN
    }

    fn add(&mut self, spans: u32, times: Range<u64>) {
        let mut segment = Segment::placeholder(self.object(u64::from(spans) * 6_000));
        (segment.spans, segment.standing, segment.text_bytes) = (spans, spans, u64::from(spans) * TEXT_PER_SPAN);
        (segment.first_start, segment.last_start, segment.last_saved) = (times.start, times.end, 1);
        let sealed = Sealed { segment, marked_through: 0, purged_through: 0, damaged: false };
        let id = sealed.id();
        Arc::make_mut(&mut self.view.layout.segments).insert(id, Arc::new(sealed));
        self.list(vec![id]);
    }

    /// Seals about so many spans.
    fn seal(&mut self, spans: u32) {
        let spans = spans - (mix(self.sealed, 2) % u64::from(spans / 4)) as u32;
        self.add(spans, self.sealed..self.sealed + u64::from(spans));
        self.sealed += u64::from(spans);
    }

    fn finish(&mut self, inputs: Inputs) {
        match inputs {
            Inputs::Segments(ids) => {
                let gone =
                    Vec::from_iter(ids.iter().flat_map(|id| Arc::make_mut(&mut self.view.layout.segments).remove(id)));
                let each = || gone.iter().map(|sealed| &sealed.segment);
                let spans: u32 = each().map(|segment| segment.spans).sum();
                self.rewritten.0 += u64::from(spans);
                let (first, last) = (each().map(|it| it.first_start).min(), each().map(|it| it.last_start).max());
                self.add(spans, first.unwrap()..last.unwrap());
            }
            Inputs::Directories(ids) => {
                let gone = ids.iter().flat_map(|id| Arc::make_mut(&mut self.view.layout.directories).remove(id));
                let mut segments: Vec<_> = gone.flat_map(|listing| listing.segments.clone()).collect();
                segments.retain(|id| self.view.layout.segments.contains_key(id));
                self.rewritten.1 += if segments.is_empty() { 0 } else { self.list(segments) };
            }
            _ => unreachable!("the policy only merges, and no merge here is planned in parts"),
        }
    }

    /// Ends the merges whose time has come, and starts those that are due. A node merges directories eight times as fast
    /// as the largest team's filters are made, and up to eight nodes share a long merge.
    fn tend(&mut self) {
        let ended: Vec<_> = self.running.extract_if(.., |(end, _)| *end <= self.sealed).collect();
        ended.into_iter().for_each(|(_, inputs)| self.finish(inputs));
        let job =
            |(_, inputs): &(_, Inputs)| crate::ledger::Job { inputs: inputs.clone(), worker: "a".into(), ticket: 0 };
        self.view.jobs = Arc::new((0..).zip(self.running.iter().map(job)).collect());
        for inputs in merges(&self.view, &CAPS) {
            let listings = inputs.ids().into_iter().filter_map(|id| self.view.layout.directories.get(&id));
            let bytes: u64 = listings.map(|listing| listing.directory.object.len).sum();
            self.running.push((self.sealed + bytes / FILTER_PER_SPAN / 8 / (bytes >> 30).clamp(1, 8), inputs));
        }
    }

    /// How many directories a search of these times reads.
    fn directories(&self, times: Range<u64>) -> usize {
        let within = |sealed: &Arc<Sealed>| sealed.segment.may_start_within(&(times.start..=times.end));
        let needed = |listing: &&Arc<Listing>| {
            listing.segments.iter().flat_map(|id| self.view.layout.segments.get(id)).any(within)
        };
        self.view.layout.directories.values().filter(needed).count()
    }
}

#[test]
fn segments_end_up_nearly_full_after_few_merges() {
    for (megabytes, most_merges) in
        [(2, 3.0), (4, 3.0), (7, 2.0), (10, 2.0), (14, 2.0), (20, 2.0), (30, 2.0), (45, 2.0)]
    {
        let (mut team, mut most_waiting) = (Team::new(), 0);
        let is_final = |sealed: &&Arc<Sealed>| CAPS.is_final(&sealed.segment);
        while team.sealed < 12 * u64::from(FULL) {
            team.seal(((megabytes << 20) / TEXT_PER_SPAN) as u32);
            team.tend();
            most_waiting =
                most_waiting.max(team.view.layout.segments.values().filter(|sealed| !is_final(sealed)).count());
        }
        let fills: Vec<_> =
            team.view.layout.segments.values().filter(is_final).map(|it| 100 * it.segment.spans / FULL).collect();
        let (least, mean) = (*fills.iter().min().unwrap(), fills.iter().sum::<u32>() / fills.len() as u32);
        let merges = team.rewritten.0 as f64 / team.sealed as f64;
        println!(
            "seals of {megabytes} MB: {mean}% full, at least {least}%, after {merges:.2} merges; {most_waiting} wait"
        );
        assert!(least >= 75 && merges <= most_merges && most_waiting <= 40);
    }
}

#[test]
fn the_directories_of_54_tb_are_few_and_follow_time() {
    let (mut team, mut counts) = (Team::new(), Vec::new());
    for (segments, most_directories, most_merges) in [(91, 8, 5.5), (910, 12, 7.5), (4_900, 14, 9.0)] {
        while team.view.layout.segments.len() < segments {
            team.seal(FULL + FULL / 7);
            // Deletions have an old segment rewritten now and then.
            if team.view.layout.segments.len().is_multiple_of(100) {
                let any = *team.view.layout.segments.keys().nth(team.view.layout.segments.len() / 2).unwrap();
                team.finish(Inputs::Segments(vec![any]));
            }
            team.tend();
            counts.push(team.view.layout.directories.len());
        }
        let last = &counts[segments - segments / 5..];
        let (mean, most) = (last.iter().sum::<usize>() as f64 / last.len() as f64, *last.iter().max().unwrap());
        let hundredth = |at| team.directories(team.sealed / 100 * at..team.sealed / 100 * (at + 1));
        let bounded = (0..100).map(hundredth).sum::<usize>() as f64 / 100.0;
        let merges = team.rewritten.1 as f64 / (team.sealed * FILTER_PER_SPAN) as f64;
        let largest =
            team.view.layout.directories.values().map(|listing| listing.directory.object.len).max().unwrap() >> 30;
        println!(
            "{segments} segments: {mean:.1} directories, {most} at most, {bounded:.1} for a hundredth of the time"
        );
        println!("  merged {merges:.1} times; the largest has {largest} GiB");
        assert!(most <= most_directories && merges <= most_merges && bounded < 2.0);
    }
}

#[test]
fn a_backlog_of_filters_is_merged_with_its_neighbours_in_time() {
    let mut team = Team::new();
    (0..1_000).for_each(|_| team.seal(FULL));
    merges(&team.view, &CAPS).into_iter().for_each(|inputs| team.finish(inputs));
    let read = team.directories(team.sealed / 2..team.sealed / 2 + team.sealed / 100);
    assert!(team.view.layout.directories.len() <= 20 && read <= 4, "{read}");
}

/// A team that has sealed so many full extents, and is writing at these nodes.
fn sending(seals: usize, writers: &[&str]) -> Team {
    let mut team = Team::new();
    (0..seals as u64).for_each(|at| team.add(((40 << 20) / TEXT_PER_SPAN) as u32, at..at + 1));
    for (id, &writer) in (0..).zip(writers) {
        let (replicas, saved, content) = (vec![writer.into()], Vec::new(), Content::NONE);
        let extent =
            Extent { replicas, roster: 0, opened: 0, deletions: 0, closed: false, saved, content, outdated: false };
        team.view.fresh.extents.insert(id, Arc::new(extent));
    }
    team
}

#[test]
fn a_backlog_of_seals_is_merged_by_sevens_and_their_filters_are_left_alone_meanwhile() {
    let due = merges(&sending(30, &[]).view, &CAPS);
    assert_eq!(due.len(), 4);
    assert!(due.iter().all(|inputs| matches!(inputs, Inputs::Segments(ids) if ids.len() == 7)));
}

#[test]
fn a_small_merge_goes_to_the_writer_that_keeps_least_and_is_interim_if_the_team_is_busy() {
    let mut team = sending(8, &["a", "b"]);
    for listing in Arc::make_mut(&mut team.view.layout.directories).values_mut() {
        Arc::make_mut(listing).keeper = Some("a".into());
    }
    let segments = Vec::from_iter(team.view.layout.segments.values().map(|sealed| sealed.segment.clone()));
    let first = |count| Inputs::Segments(segments[..count].iter().map(|segment| segment.object.id).collect());
    assert_eq!(keepers(&team.view, &first(7)), [&Addr::from("b"), &Addr::from("a")]);
    assert!(keepers(&team.view, &first(8)).is_empty(), "its filter is too large to be kept");
    assert!(is_interim(&sending(8, &["a"]).view, &segments, &CAPS));
    assert!(!is_interim(&sending(8, &[]).view, &segments, &CAPS));
}

#[test]
fn a_compaction_waits_for_a_merge_under_way_and_then_merges_each_byte_once() {
    let mut team = sending(10, &[]);
    let [first] = &merges(&team.view, &CAPS)[..] else { panic!("seven seals are due") };
    let first = first.clone();
    Arc::make_mut(&mut team.view.jobs)
        .insert(1, crate::ledger::Job { inputs: first.clone(), worker: "a".into(), ticket: 0 });
    Arc::make_mut(&mut team.view.settings).compact_through = 1;
    assert_eq!(merges(&team.view, &CAPS), []);
    team.view.jobs = Arc::default();
    team.finish(first);
    let due = merges(&team.view, &CAPS);
    assert!(due.iter().any(|inputs| matches!(inputs, Inputs::Segments(ids) if ids.len() == 4)), "{due:?}");
}

#[test]
fn a_merge_that_is_not_the_last_takes_its_words_from_the_newest_full_segment_or_the_oldest_with_grams() {
    let taken = |full: Range<u64>, caps: Caps| {
        let mut view = sending(8, &[]).view;
        let segments = Vec::from_iter(view.layout.segments.values().map(|sealed| sealed.segment.clone()));
        for sealed in Arc::make_mut(&mut view.layout.segments).values_mut().map(Arc::make_mut) {
            let age = sealed.segment.last_start;
            (sealed.segment.last_saved, sealed.damaged) = (age, age == 5);
            sealed.segment.spans = if full.contains(&age) { FULL } else { 1 };
            sealed.segment.parts = (age > 1).then_some(Part::Slots).into_iter().collect();
        }
        lexicon(&view, &segments, &caps).map(|segment| segment.last_saved)
    };
    assert_eq!([taken(0..0, CAPS), taken(3..6, CAPS)], [Some(2), Some(4)]);
    assert_eq!(taken(3..6, Caps { spans: FULL / 4, ..CAPS }), None);
}

#[test]
fn the_directories_of_a_keeper_that_is_gone_are_merged_like_those_without_one() {
    let mut team = Team::new();
    (0..30).for_each(|at| team.add(FULL / 10, at..at + 1));
    let due = |view: &View| directory_merges(view, &CAPS, &BTreeSet::new());
    let unkept = due(&team.view);
    assert!(!unkept.is_empty());
    for listing in Arc::make_mut(&mut team.view.layout.directories).values_mut() {
        Arc::make_mut(listing).keeper = Some("a".into());
    }
    forget_keepers(&mut team.view, |node| node.as_str() == "b");
    assert_eq!(due(&team.view), []);
    forget_keepers(&mut team.view, |node| node.as_str() == "a");
    assert_eq!(due(&team.view), unkept);
}

#[test]
fn a_directory_is_kept_by_its_maker_whoever_writes() {
    let keepers = |writers: &[&str], maker: &str| {
        let mut view = sending(30, writers).view;
        for listing in Arc::make_mut(&mut view.layout.directories).values_mut() {
            Arc::make_mut(listing).keeper = Some(maker.into());
        }
        String::from_iter(crate::views::Catalog::after(None, &view).keepers.iter().map(|(node, _)| node.as_str()))
    };
    assert_eq!([keepers(&["a", "b"], "b"), keepers(&["a", "b"], "c"), keepers(&[], "c")], ["b", "c", "c"]);
}
