//! Sets of owners, as runs that are in order and apart. Those who hold some text are mostly a few runs among very many.

use std::ops::Range;

use crate::term::coalesce;

pub(super) type Runs = Vec<Range<u32>>;

pub(super) fn intersection(a: &[Range<u32>], b: &[Range<u32>]) -> Runs {
    let ((few, mut many), mut both) = (if a.len() < b.len() { (a, b) } else { (b, a) }, Runs::new());
    for run in few {
        many = &many[many.partition_point(|other| other.end <= run.start)..];
        let overlapping = many.iter().take_while(|other| other.start < run.end);
        both.extend(overlapping.map(|other| other.start.max(run.start)..other.end.min(run.end)));
    }
    both
}

pub(super) fn difference(runs: &[Range<u32>], mut others: &[Range<u32>]) -> Runs {
    let mut left = Runs::new();
    for &Range { mut start, end } in runs {
        others = &others[others.partition_point(|other| other.end <= start)..];
        for other in others.iter().take_while(|other| other.start < end) {
            left.extend((start < other.start).then_some(start..other.start));
            start = other.end;
        }
        left.extend((start < end).then_some(start..end));
    }
    left
}

pub(super) fn unite(runs: &mut Runs, mut more: Runs) {
    if runs.is_empty() {
        *runs = more;
    } else if !more.is_empty() {
        runs.append(&mut more);
        coalesce(runs, 0);
    }
}
