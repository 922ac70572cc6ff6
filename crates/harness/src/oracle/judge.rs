//! Compares one answer with the scan.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{Answered, History, Key, Row, fields, key_of};
use crate::client::{Hit, Order, Reply, Search};

/// The oracle's finding on one answer.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Verdict {
    /// How many spans had to match. With `group_by`, how many traces.
    pub matches: u64,
    /// How many could, with those that were being saved or removed.
    pub most: u64,
    /// How many of its hits are among the history's spans.
    pub known_hits: usize,
    /// What is wrong with the answer, if anything.
    pub wrong: Option<String>,
}

/// Whether a span passes a search's filters.
pub fn passes(search: &Search, hit: &Hit) -> bool {
    let (start, end) = (hit.start_time_unix_nano, hit.end_time_unix_nano);
    search.start.is_none_or(|from| start >= from)
        && search.end.is_none_or(|until| start < until)
        && search.trace_id.as_ref().is_none_or(|id| *id == hit.trace_id)
        && search.at.as_ref().is_none_or(|at| at.has(hit))
        && search.after.as_ref().is_none_or(|after| !after.has(hit))
        && search.status.is_none_or(|status| status == hit.status)
        && search.service.as_ref().is_none_or(|service| *service == hit.service)
        && search.min_duration_ms.is_none_or(|ms| end.saturating_sub(start) >= ms * 1_000_000)
}

fn name(hit: &Hit) -> String {
    format!("span {} of trace {} (start {})", hit.span_id, hit.trace_id, hit.start_time_unix_nano)
        .escape_debug()
        .collect()
}

/// `rows` are in ascending order, and `index` is the answer's number in them. They have the values of the `names`.
pub(super) fn judge((rows, names): (&[Row], &[&str]), history: History, index: usize, answer: &Answered) -> Verdict {
    let Answered { search, reply, sent, received } = *answer;
    let find = |hit: &Hit| {
        let place = |row: &Row| (row.key, row.hit.end_time_unix_nano);
        rows.binary_search_by_key(&(key_of(hit), hit.end_time_unix_nano), place).ok().map(|at| &rows[at])
    };
    let seen: HashSet<usize> = reply.hits.iter().filter_map(|hit| find(hit)?.request).collect();
    // Whether the snapshot has a request, if that can be known.
    let has = |number: usize| {
        let request = &history.live[number];
        let is_certain = seen.contains(&number) || request.acknowledged.is_some_and(|at| at < sent);
        if request.sent > received { Some(false) } else { is_certain.then_some(true) }
    };
    // Each possible match in the search's order, and whether it must be in the snapshot.
    let mut possible: Vec<(&Row, bool)> = Vec::new();
    for row in rows.iter().filter(|row| row.matches.binary_search(&(index as u32)).is_ok() && passes(search, &row.hit))
    {
        let deletion = history.spans.deleted.get(&row.key.1).filter(|deletion| deletion.sent <= received);
        let needs = [
            row.request.map_or(Some(true), has),
            row.replaced_by.map_or(Some(false), has).map(|replaced| !replaced),
            deletion.map_or(Some(true), |deletion| (deletion.acknowledged < sent).then_some(false)),
        ];
        if !needs.contains(&Some(false)) {
            possible.push((row, !needs.contains(&None)));
        }
    }
    if search.order == Order::Newest {
        possible.reverse();
    }
    let mut numbers = HashMap::new();
    if let Some(field) = &search.largest {
        numbers.extend(possible.iter().filter_map(|(row, _)| Some((row.key, fields::greatest(row, field, names)?))));
        possible.retain(|(row, _)| numbers.contains_key(&row.key));
        possible.sort_by(|(a, _), (b, _)| numbers[&b.key].total_cmp(&numbers[&a.key]));
    }
    let size = |only_certain: bool| {
        let rows = possible.iter().filter(|(_, certain)| *certain || !only_certain);
        match search.group_by {
            Some(_) => rows.map(|(row, _)| row.key.1).collect::<HashSet<_>>().len() as u64,
            None => rows.count() as u64,
        }
    };
    let (least, most) = (size(true), size(false));
    let known: Vec<&Hit> = reply.hits.iter().filter(|hit| !history.shared || find(hit).is_some()).collect();
    let wrong =
        check_hits((&possible, &numbers), &known, index, answer).err().or_else(|| match (search.count, reply.total) {
            (false, None) => None,
            (true, Some(total)) if least <= total && (total <= most || history.shared) => None,
            (_, total) => Some(format!("the total is {total:?}, and {least} to {most} match")),
        });
    // While requests are in flight, too many sets of counts would be right to be worth checking.
    let settled = !history.shared && possible.iter().all(|(_, certain)| *certain);
    let matches = || possible.iter().map(|(row, _)| &row.hit).collect::<Vec<_>>();
    let wrong = wrong.or_else(|| settled.then(|| check_facets(&matches(), search, reply).err())?);
    let matches = || possible.iter().map(|(row, _)| *row).collect::<Vec<_>>();
    let wrong = wrong.or_else(|| settled.then(|| fields::check(&matches(), names, search, reply).err())?);
    let table = search.aggregate.as_ref().filter(|_| settled);
    let wrong = wrong.or_else(|| fields::check_table((rows, names), &matches(), table?, reply).err());
    Verdict { matches: least, most, known_hits: known.len(), wrong }
}

fn tally<K: Ord>(keys: impl Iterator<Item = K>) -> BTreeMap<K, u64> {
    let mut counts = BTreeMap::new();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    counts
}

fn check_facets(matches: &[&Hit], search: &Search, reply: &Reply) -> Result<(), String> {
    if let Some(interval) = search.histogram_interval_ms.map(|ms| ms * 1_000_000) {
        let expected = tally(matches.iter().map(|hit| hit.start_time_unix_nano / interval * interval));
        if !reply.histogram.iter().map(|bucket| (&bucket.start_time_unix_nano, &bucket.count)).eq(&expected) {
            return Err(format!("the histogram is {:?}, not {expected:?}", reply.histogram));
        }
    }
    for dimension in search.count_by.iter().map(String::as_str).filter(|dimension| !dimension.starts_with('@')) {
        let values = Vec::from_iter(matches.iter().map(|hit| match dimension {
            "service" => &hit.service,
            "name" => &hit.name,
            _ => &hit.status,
        }));
        let expected = tally(values.iter().copied());
        let pairs: HashSet<_> = values.iter().copied().zip(matches.iter().map(|hit| &hit.trace_id)).collect();
        let traces = search.group_by.map(|_| tally(pairs.into_iter().map(|(value, _)| value))).unwrap_or_default();
        let right = reply.counts.get(dimension).is_some_and(|counts| {
            let listed: u64 = counts.values.iter().map(|entry| entry.count).sum();
            counts.values.len() == expected.len().min(1000)
                && counts.values.iter().all(|entry| expected.get(&entry.value) == Some(&entry.count))
                && counts.values.iter().all(|entry| entry.traces == traces.get(&entry.value).copied())
                && listed + counts.other == matches.len() as u64
        });
        if !right {
            return Err(format!("the counts by {dimension} are {:?}, not {expected:?}", reply.counts.get(dimension)));
        }
    }
    Ok(())
}

/// In a search for the largest, `numbers` has that of each possible match.
fn check_hits(
    (possible, numbers): (&[(&Row, bool)], &HashMap<Key, f64>),
    known: &[&Hit],
    index: usize,
    answer: &Answered,
) -> Result<(), String> {
    let (search, hits) = (answer.search, &answer.reply.hits);
    let before = |a: Key, b: Key| match (numbers.get(&a), numbers.get(&b)) {
        (own, other) if own != other => own > other,
        _ if search.order == Order::Newest => a > b,
        _ => a < b,
    };
    if hits.len() > search.limit || !hits.is_sorted_by(|a, b| before(key_of(a), key_of(b))) {
        return Err(format!("its {} hits are too many, repeated or out of order", hits.len()));
    }
    let (mut known, mut traces) = (known.iter().peekable(), HashSet::new());
    for &(row, certain) in possible {
        if hits.len() == search.limit && hits.last().is_none_or(|last| before(key_of(last), row.key)) {
            break;
        }
        if search.group_by.is_some() && traces.contains(&row.key.1) {
            continue;
        }
        // Of a span that is being replaced, either copy may be the hit.
        let is_other_copy =
            |hit: &Hit| !certain && key_of(hit) == row.key && hit.end_time_unix_nano != row.hit.end_time_unix_nano;
        match known.next_if(|hit| !before(row.key, key_of(hit)) && !is_other_copy(hit)) {
            Some(hit) if key_of(hit) != row.key => return Err(format!("{} should not be a hit", name(hit))),
            Some(hit) => {
                if (Hit { snippets: Vec::new(), fields: BTreeMap::new(), ..(*hit).clone() }) != row.hit
                    || (!search.snippets && !hit.snippets.is_empty())
                {
                    return Err(format!("got {hit:?}, expected {:?}", row.hit));
                }
                if let Some((_, why)) = row.wrong_snippets.iter().find(|(of, _)| *of == index) {
                    return Err(format!("{} {why}", name(hit)));
                }
                traces.insert(row.key.1);
            }
            None if certain => return Err(format!("{} is missing", name(&row.hit))),
            None => {}
        }
    }
    known.next().map_or(Ok(()), |hit| Err(format!("{} should not be a hit", name(hit))))
}
