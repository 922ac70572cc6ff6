//! Where the time of the slowest searches went, by their own `stats`.

use crate::figures::Sample;

/// The percent of a phase's top 20s that count as its slowest. The p99 lies among them.
pub const SLOWEST: usize = 3;

/// What is told of them.
pub const COLUMNS: [&str; 17] = [
    "n", "all", "client", "door", "routing", "barrier", "tails", "direct.", "segments", "snippets", "other", "store",
    "transit", "retries", "cpu", "calls", "nodes",
];
/// The columns that begin a group.
const GROUPS: [&str; 3] = ["door", "store", "calls"];

/// The slowest of the answered searches, with their places among the samples. They are counts, or else top 20s.
pub fn among<'a>(samples: impl Iterator<Item = &'a Sample>, counts: bool) -> Vec<(usize, &'a Sample)> {
    let mut answered = Vec::from_iter(samples.enumerate().filter(|(_, it)| it.count == counts && it.failed.is_none()));
    answered.sort_by(|a, b| b.1.latency_ms.total_cmp(&a.1.latency_ms));
    answered.truncate((answered.len() * SLOWEST).div_ceil(100));
    answered
}

/// The number of those and their means, by column. `None` if they have no paths, as before release 0.3.0.
///
/// `client` is the time before the answering node began, such as earlier tries. With it, the stages add up to `all`, and so do the waits.
pub fn means(answered: &[(usize, &Sample)]) -> Option<[f64; COLUMNS.len()]> {
    let mut means = [0.0; COLUMNS.len()];
    for (_, Sample { latency_ms, stats, .. }) in answered {
        let (stages, waits) = (stats.stages_ms?.each(), stats.waits_ms?.each());
        let before = [answered.len() as f64, *latency_ms, latency_ms - stages.iter().sum::<f64>()];
        let figures = before.into_iter().chain(stages).chain(waits).chain([stats.calls, stats.nodes].map(f64::from));
        means.iter_mut().zip(figures).for_each(|(mean, figure)| *mean += figure / answered.len() as f64);
    }
    (!answered.is_empty()).then_some(means)
}

fn print_line(name: &str, cells: [String; COLUMNS.len()]) {
    let cell = |(column, cell): (&str, String)| {
        format!("{} {cell:>1$}", if GROUPS.contains(&column) { " |" } else { "" }, column.len().max(5))
    };
    println!("{name:<20}{}", String::from_iter(COLUMNS.into_iter().zip(cells).map(cell)));
}

/// Prints a line for each phase.
pub fn print<'a>(phases: impl Iterator<Item = (&'a str, &'a Vec<Sample>)>) {
    let rows = Vec::from_iter(phases.filter_map(|(name, samples)| Some((name, means(&among(samples.iter(), false))?))));
    if !rows.is_empty() {
        print_line(&format!("slowest {SLOWEST}%, mean ms"), COLUMNS.map(String::from));
    }
    for (name, means) in rows {
        print_line(name, means.map(|mean| format!("{mean:.0}")));
    }
}

#[test]
fn only_the_slowest_answered_pages_count_and_old_replies_give_no_line() {
    use serde_json::json;

    let sample = |ms: u32, has_path: bool| -> Sample {
        let mut stats = json!({"took_ms": 0, "queued_ms": 0, "cpu_ms": 0, "segments": 0, "segments_read": 0,
            "store_requests": 0, "store_bytes": 0, "read_rounds": 0});
        if has_path {
            stats["stages_ms"] = json!({"barrier": 2, "segments": ms - 3});
            (stats["waits_ms"], stats["calls"]) = (json!({"store": ms - 6, "cpu": 5}), json!(7));
        }
        let sample = json!({"label": "", "count": ms == 500, "team": 0, "latency_ms": ms, "late_ms": 0, "attempts": 1,
            "refusals": 0, "stats": stats, "failed": (ms == 600).then_some("")});
        serde_json::from_value(sample).unwrap()
    };
    let of = |has_paths| {
        means(&among(Vec::from_iter((11..=110).chain([500, 600]).map(|ms| sample(ms, has_paths))).iter(), false))
    };
    let expected = [3, 109, 1, 0, 0, 2, 0, 0, 106, 0, 0, 103, 0, 0, 5, 7, 0].map(f64::from);
    assert_eq!(of(true).map(|means| means.map(f64::round)), Some(expected));
    assert_eq!(of(false), None);
}
