use std::time::Duration;

use tidewrack_index::{Object, Part, Segment};

use super::*;
use crate::{
    Shelving,
    ledger::{
        Change, Done, Inputs, Job, LongMerge, Outputs, Refusal, Sealed, Swap, Update,
        account::Account,
        policy::{self, Caps},
    },
};

const CAPS: Caps =
    Caps { spans: 10, memory: 1 << 30, shelving: Shelving { least_segments: 2, narrowest: 4, widest: 6 } };

fn object(job: u64, at: u32) -> Object {
    Object { id: object_id(1, job, at), len: 9 }
}

fn segment(number: u64) -> u128 {
    object(number, 0).id
}

/// It has the segments 1 to `count`, each of which ends in the second of its number.
fn team(count: u64) -> Account {
    team_with(count, &[])
}

/// The same, and they have these parts.
fn team_with(count: u64, parts: &[Part]) -> Account {
    let mut account = Account::new(1, "acme".into());
    let sealed = |number| {
        let mut segment = Segment::placeholder(object(number, 0));
        (segment.spans, segment.standing, segment.last_start) = (10, 10, number * 1_000_000_000);
        segment.parts = parts.iter().copied().collect();
        Arc::new(Sealed { segment, marked_through: 0, purged_through: 0, damaged: false })
    };
    account.swap(Swap { new_segments: (1..=count).map(sealed).collect(), ..Swap::default() });
    account.view.next_id = 100;
    account
}

impl Account {
    fn start(&mut self, inputs: Inputs) -> Result<u64, Refusal> {
        let job = Job { inputs, worker: "a".into(), ticket: self.view.version << 16 };
        self.begin(job).map(|done| if let Done::Id(job) = done { job } else { panic!("{done:?}") })
    }

    /// Ends a job with a volume of two objects, and returns its id.
    fn end(&mut self, job: u64, segments: Vec<u128>, vocabulary: u64, shelf: Option<u32>) -> Result<u128, Refusal> {
        let volume = Volume::placeholder(object(job, 1), vec![object(job, 0)], segments.len(), vocabulary);
        self.finish(job, Outputs::Volume(Some(Arc::new(Shelved { volume, segments, shelf }))), None)
            .map(|_| object(job, 1).id)
    }

    fn column(&mut self, number: u64, vocabulary: u64) -> u128 {
        let job = self.start(Inputs::Column(segment(number))).unwrap();
        self.end(job, vec![segment(number)], vocabulary, None).unwrap()
    }

    /// A long merge without parts. Returns its number.
    fn plan(&mut self, ids: &[u128]) -> u64 {
        let (id, inputs) = (self.start(Inputs::Volumes(ids.into())).unwrap(), self.view.live_inputs(ids).unwrap());
        self.finish(id, Outputs::Plan(Arc::new(LongMerge { id, inputs, parts: Vec::new(), shelf: None })), None)
            .unwrap();
        id
    }

    fn volume(&mut self, numbers: impl Iterator<Item = u64>) -> u128 {
        let columns = Vec::from_iter(numbers.map(|number| self.column(number, 0)));
        let merge = self.plan(&columns);
        let (job, merge) = (self.start(Inputs::Join(merge)).unwrap(), self.view.merges[&merge].clone());
        self.end(job, self.view.volumes_of(&merge.inputs).unwrap().segments, 0, merge.shelf).unwrap()
    }

    fn remove(&mut self, numbers: impl IntoIterator<Item = u64>) {
        self.swap(Swap { objects: numbers.into_iter().map(segment).collect(), ..Swap::default() });
    }

    fn due(&self) -> Vec<Vec<u128>> {
        let due = policy::merges(&self.view, &CAPS).into_iter();
        due.filter_map(|inputs| if let Inputs::Volumes(ids) = inputs { Some(ids) } else { None }).collect()
    }
}

#[test]
fn a_columns_job_keeps_no_rewrite_waiting_and_ends_with_its_segment() {
    let mut team = team(2);
    let job = team.start(Inputs::Column(segment(1))).unwrap();
    assert_eq!(team.start(Inputs::Column(segment(1))), Err(Refusal::Taken));
    assert!(team.start(Inputs::Segments(vec![segment(1)])).is_ok());
    team.remove([1]);
    assert_eq!(team.end(job, vec![segment(1)], 0, None), Err(Refusal::Gone));
    team.column(2, 0);
    assert_eq!(team.start(Inputs::Column(segment(2))), Err(Refusal::Gone), "it has one");
}

#[test]
fn a_volume_goes_whole_with_its_last_segment_or_with_any_damaged_object() {
    for is_damaged in [false, true] {
        let mut team = team(2);
        let index = team.volume(1..=2);
        let part = index - 1;
        team.remove([1]);
        assert!(team.view.may_need(part) && team.view.layout.shelved().eq([segment(2)]));
        team.retired.clear();
        match is_damaged {
            true => _ = team.damaged(&[part]),
            false => team.remove([2]),
        }
        assert!(team.retired.ends_with(&[index, part]) && !team.view.may_need(part) && !team.view.may_need(index));
    }
}

#[test]
fn a_merge_outlasts_a_columns_segment_but_not_its_damage() {
    let mut team = team(3);
    let columns = [1, 2, 3].map(|number| team.column(number, 0));
    let merge = team.plan(&columns);
    team.remove([1]);
    assert!(team.view.merges.contains_key(&merge));
    team.damaged(&[columns[1]]);
    assert!(team.view.merges.is_empty() && team.due().contains(&vec![columns[0]]), "the dead column is to be dropped");
}

#[test]
fn each_volume_gets_the_first_free_shelf() {
    let mut team = team(12);
    let volumes = [1, 3, 5].map(|first| team.volume(first..first + 2));
    assert_eq!(volumes.map(|id| team.view.layout.volumes[&id].shelf), [0, 1, 2].map(Some));
    team.remove([3, 4]);
    let columns = [7, 8, 9, 10, 11].map(|number| team.column(number, 0));
    let merges = [&columns[..2], &columns[2..4], &[volumes[2], columns[4]]].map(|ids| team.plan(ids));
    assert_eq!(merges.map(|id| team.view.merges[&id].shelf), [1, 3, 2].map(Some));
}

#[test]
fn columns_are_merged_oldest_first_with_their_like_and_stragglers_once_nothing_is_to_come() {
    let mut team = team(9);
    let former = [8, 9].map(|number| team.column(number, 7));
    assert!(team.due().is_empty());
    let mut columns = [5, 4, 3, 2, 1].map(|number| team.column(number, 0));
    columns.reverse();
    assert_eq!(team.due(), [&columns[..4], &former]);
    team.start(Inputs::Column(segment(6))).unwrap();
    assert_eq!(team.due(), [&columns[..4]]);
}

#[test]
fn nodes_that_are_too_small_for_a_column_make_none_and_want_volumes_as_wide_as_others_do() {
    let mut team = team_with(192, &[Part::Secret, Part::Slots]);
    (1..=5).for_each(|number| _ = team.column(number, 0));
    let due = |memory| policy::volume_jobs(&team.view, &Caps { memory, ..CAPS }, [&Default::default(); 2]);
    assert!(!due(1 << 30).is_empty() && due(1 << 30).iter().all(|inputs| matches!(inputs, Inputs::Column(_))));
    assert_eq!(due(1), []);
}

#[test]
fn a_volume_that_has_lost_half_is_merged_again_unless_the_rest_expires_soon() {
    let mut team = team(20);
    let volume = team.volume(1..=4);
    let columns = [19, 20].map(|number| team.column(number, 0));
    team.remove([1]);
    assert!(team.due().is_empty());
    team.remove([2]);
    assert_eq!(team.due(), [[volume, columns[0], columns[1]]]);
    team.change_settings(|settings| settings.retention = Some(Duration::from_secs(20)));
    assert!(team.due().is_empty());
}

#[test]
fn a_copy_of_the_view_that_is_too_old_for_the_changes_gets_the_volumes() {
    let mut team = team(40);
    team.volume(1..=2);
    let mut copy = Arc::new(team.view.clone());
    team.remove([1, 2]);
    team.volume(3..=4);
    (0..9_000).for_each(|request| team.change(Change::Staging(request / 2, request % 2 == 0)));
    let update = postcard::to_stdvec(&team.update_from(Some(copy.version))).unwrap();
    postcard::from_bytes::<Update>(&update).unwrap().apply_to(&mut copy);
    assert_eq!(*copy, team.view);
}
