//! Cuts a request into parts: each identity once, each trace to one writer, and no part too large for one record or too small for a call.

use std::{cmp::Reverse, collections::HashMap, sync::Arc};

use tidewrack_mesh::Addr;
use tidewrack_spans::{
    TraceId,
    otlp::{Origin, Span},
};
use xxhash_rust::xxh3::xxh3_64;

use super::limits::PART_BYTES;
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{Advice, TeamId},
    members::{Members, Placement, mix, takes},
    tails::NAMES_PER_BYTE,
};

/// A larger span holds its lane for tens or hundreds of milliseconds. So such spans have lanes of their own, whose
/// numbers have this bit set.
const LARGE_SPAN: (usize, u32) = (1 << 20, 1 << 31);
/// Notes have a lane of their own too, with this bit, so that searches of spans ask none of their extents. They all go to the team's
/// first writer, since they are few, and each extent makes a segment.
const NOTES: u32 = 1 << 30;

/// One of a team's open extents: a node, and one of its lanes.
#[derive(Debug, Clone, PartialEq)]
pub struct Slot {
    pub node: Addr,
    pub lane: u32,
    /// The node's.
    pub weight: u8,
}

/// The spans that will make one part, and where they go.
pub struct PartPlan {
    pub slot: Slot,
    /// Places among the request's spans, ordered by origin and then by key.
    pub spans: Vec<u32>,
    /// As protobuf.
    pub bytes: usize,
    /// Its [share](apportion) of the request's length, which is what the ledger counts.
    pub counted: usize,
}

/// The nodes that may write for a team, best first, and its slots.
pub fn choose(members: &Members, team: TeamId, advice: &Advice) -> Outcome<(Vec<Addr>, Vec<Slot>)> {
    let placement = members.placement();
    let (mut writers, mut fit) = (Vec::new(), 0);
    for node in placement.writers(team) {
        writers.push(node.clone());
        fit += usize::from(members.fit(&placement, node));
        // In a large cluster, a few beyond the team's width are enough to fall back on.
        if fit > advice.width as usize + placement.replicas {
            break;
        }
    }
    writers.sort_by_cached_key(|node| (!members.fit(&placement, node), !members.healthy(&placement, node)));
    let usable = writers.get(..fit.max(1)).ok_or_else(|| Fault::unavailable("no node takes writes"))?;
    let slots = slots(&placement, usable, advice);
    Ok((writers, slots))
}

/// The team's slots on the first of these writers: one on each, and more while its lanes need them, up to one a core.
fn slots(placement: &Placement, writers: &[Addr], advice: &Advice) -> Vec<Slot> {
    let nodes = &writers[..writers.len().min(advice.width.max(1) as usize)];
    let lanes = |node| {
        let cores = placement.roster.members.get(node).map_or(1, |member| member.profile.cores);
        (advice.lanes as usize).div_ceil(nodes.len()).min(cores).max(1) as u32
    };
    nodes
        .iter()
        .flat_map(|node| (0..lanes(node)).map(|lane| Slot { node: node.clone(), lane, weight: placement.weight(node) }))
        .collect()
}

/// Leaves the copy of each identity that stands: the latest end, and of those the last in the request. Returns the
/// start times of the others. Both are in order.
pub fn settle(spans: &mut Vec<Span>) -> Vec<u64> {
    spans.reverse();
    spans.sort_by_key(|span| (span.key, Reverse(span.end)));
    let repeats = spans.windows(2).filter(|pair| pair[0].key == pair[1].key).map(|pair| pair[0].key.start).collect();
    spans.dedup_by_key(|span| span.key);
    repeats
}

/// Gives each trace its place among the slots, of which there must be one at least.
pub fn router(slots: &[Slot]) -> impl Fn(TraceId) -> usize + use<> {
    let slots =
        Vec::from_iter(slots.iter().map(|slot| (mix(Placement::hash(&slot.node), slot.lane.into()), slot.weight)));
    move |trace| {
        let trace = xxh3_64(&trace.0);
        let rank = |(hash, weight)| (takes(weight, mix(hash, trace)), mix(hash, trace));
        (0..slots.len()).max_by_key(|&slot| rank(slots[slot])).unwrap_or(0)
    }
}

/// The place of a slot in this zone for an agent's trace, unless the zone has too few of the slots to take all of its agents.
pub fn near_slot(placement: &Placement, zone: &str, slots: &[Slot], trace: TraceId) -> Option<usize> {
    let places = Vec::from_iter((0..slots.len()).filter(|&at| placement.zone(&slots[at].node) == Some(zone)));
    let near = Vec::from_iter(places.iter().map(|&at| slots[at].clone()));
    let weight = |slots: &[Slot]| slots.iter().map(|slot| u64::from(slot.weight)).sum::<u64>();
    let has_room = xxh3_64(&trace.0) % weight(slots).max(1) < weight(&near) * placement.zones() as u64;
    has_room.then(|| places[router(&near)(trace)])
}

/// How many bytes of text a span counts for, without its origin.
fn span_weight(span: &Span) -> usize {
    span.body.len() + span.names as usize / NAMES_PER_BYTE
}

fn origin_weight(origin: &Origin) -> usize {
    origin.resource.len() + origin.scope.len() + origin.names as usize / NAMES_PER_BYTE
}

/// How many bytes of text a part counts for when it is indexed.
pub fn weight(spans: &[Span]) -> usize {
    let runs = spans.chunk_by(|a, b| Arc::ptr_eq(&a.origin, &b.origin));
    runs.map(|run| origin_weight(&run[0].origin) + run.iter().map(span_weight).sum::<usize>()).sum()
}

/// Splits settled spans among the slots, of which there must be one at least. A request without spans has one part too.
///
/// The spans of a slot that would get fewer than `least` bytes go to the one that gets most.
pub fn split(spans: &[Span], slots: &[Slot], part_spans: usize, least: usize) -> Vec<PartPlan> {
    let slot_of = router(slots);
    let mut origins = HashMap::new();
    let mut order: Vec<((u32, u32), u32, u32)> = (0..)
        .zip(spans)
        .map(|(at, span)| {
            let lane = if span_weight(span) > LARGE_SPAN.0 { LARGE_SPAN.1 } else { 0 };
            let slot = if span.is_note() { (0, NOTES) } else { (slot_of(span.key.trace) as u32, lane) };
            let next = origins.len() as u32;
            (slot, *origins.entry(Arc::as_ptr(&span.origin)).or_insert(next), at)
        })
        .collect();
    let mut loads = vec![0; slots.len()];
    let is_ordinary = |((_, lane), ..): &((u32, u32), u32, u32)| *lane == 0;
    for &((slot, _), _, at) in order.iter().filter(|span| is_ordinary(span)) {
        loads[slot as usize] += spans[at as usize].body.len();
    }
    let fullest = (0..slots.len()).max_by_key(|&slot| loads[slot]).unwrap_or(0) as u32;
    for ((slot, _), ..) in order.iter_mut().filter(|span| is_ordinary(span) && loads[span.0.0 as usize] < least) {
        *slot = fullest;
    }
    order.sort_unstable();

    let (mut plans, mut last, mut weight) = (Vec::<PartPlan>::new(), None, 0);
    for (slot, origin, at) in order {
        let span = &spans[at as usize];
        let origin_bytes = span.origin.resource.len() + span.origin.scope.len();
        let (is_new, shared) = (usize::from(last != Some((slot, origin))), origin_weight(&span.origin));
        let added = span_weight(span) + is_new * shared;
        // A huge origin would otherwise be sent again with every span.
        let fits = |plan: &&mut PartPlan| plan.spans.len() < part_spans && weight + added <= PART_BYTES + shared;
        match plans.last_mut().filter(|_| last.is_some_and(|(last, _)| last == slot)).filter(fits) {
            Some(plan) => {
                plan.spans.push(at);
                plan.bytes += span.body.len() + is_new * origin_bytes;
                weight += added;
            }
            None => {
                let usual = slots[slot.0 as usize].clone();
                let slot = Slot { lane: usual.lane | slot.1, ..usual };
                plans.push(PartPlan { slot, spans: vec![at], bytes: span.body.len() + origin_bytes, counted: 0 });
                weight = span_weight(span) + shared;
            }
        }
        last = Some((slot, origin));
    }
    if plans.is_empty() {
        plans.push(PartPlan { slot: slots[0].clone(), spans: Vec::new(), bytes: 0, counted: 0 });
    }
    plans
}

/// Shares out a request's length. The parts' own lengths don't add up to it, since each has its resources again.
pub fn apportion(plans: &mut [PartPlan], mut length: usize) {
    let mut left: usize = plans.iter().map(|plan| plan.bytes).sum();
    for plan in plans {
        plan.counted = (length as u128 * plan.bytes as u128 / left.max(1) as u128) as usize;
        (length, left) = (length - plan.counted, left - plan.bytes);
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn span(id: u8, bytes: usize) -> Span {
        let mut body = [&[0x0a, 16][..], &[1; 16], &[0x12, 8], &[id; 8], &[0x2a]].concat();
        body.extend([bytes as u8 | 0x80, (bytes >> 7) as u8 | 0x80, (bytes >> 14) as u8]);
        body.resize(body.len() + bytes, b'x');
        Span::new(Arc::default(), body.into()).expect("it is a span with a long name")
    }

    #[test]
    fn a_part_is_sized_by_the_names_that_its_spans_make() {
        let spans = Vec::from_iter((1..=10).map(|id| Span { names: 6 << 20, ..span(id, 20_000) }));
        let plans = split(&spans, &[Slot { node: "a".into(), lane: 1, weight: 1 }], 100, 0);
        assert_eq!(Vec::from_iter(plans.iter().map(|plan| plan.spans.len())), [2; 5]);
        assert!(weight(&spans[..2]) > 3 << 20);
    }

    #[test]
    fn small_parts_join_the_largest_and_the_others_stay_with_their_traces() {
        let slots = Vec::from_iter((0..400).map(|lane| Slot { node: "a".into(), lane, weight: 16 }));
        let of_trace = |(id, bytes)| {
            let span = span(id, bytes);
            Span { key: tidewrack_spans::SpanKey { trace: TraceId([id; 16]), ..span.key }, ..span }
        };
        let spans = Vec::from_iter((1..).zip([900, 30_000, 2_000, 90_000, 1_500_000, 500]).map(of_trace));
        let [apart, joined] = [0, 8_000].map(|least| split(&spans, &slots, 100, least));
        let slot_of = |plans: &[PartPlan], at| plans.iter().find(|plan| plan.spans.contains(&at)).unwrap().slot.clone();
        assert_eq!((apart.len(), joined.len()), (6, 3));
        assert_eq!([0, 1, 2, 3, 4, 5].map(|at| slot_of(&joined, at)), [3, 1, 3, 3, 4, 3].map(|at| slot_of(&apart, at)));
    }

    #[test]
    fn a_slow_writer_loses_traces_in_proportion_and_no_others_move() {
        let route = |slow| {
            let slot = |lane| Slot { node: "a".into(), lane, weight: if lane == 0 { slow } else { 16 } };
            let slot_of = router(&[0, 1, 2, 3].map(slot));
            Vec::from_iter((0..4_000_u128).map(|trace| slot_of(TraceId(trace.to_be_bytes()))))
        };
        let (even, uneven) = (route(16), route(4));
        assert!((200..300).contains(&uneven.iter().filter(|&&slot| slot == 0).count()));
        assert!(even.into_iter().zip(uneven).all(|(before, after)| before == after || before == 0));
    }

    #[test]
    fn agents_write_in_their_own_zones_as_far_as_that_leaves_the_writers_even() {
        let placement = crate::members::some_placement(9, 3, 1);
        for (width, least_near) in [(1, 0.3), (2, 0.6), (3, 0.99), (4, 0.85), (8, 0.9)] {
            let slot = |node: &Addr| Slot { node: node.clone(), lane: 0, weight: 16 };
            let slots = Vec::from_iter(placement.roster.members.keys().take(width).map(slot));
            let (mut loads, mut near) = (vec![0; width], 0);
            for agent in 0..6_000_u128 {
                let (trace, zone) = (TraceId(agent.to_be_bytes()), (agent % 3).to_string());
                let at = near_slot(&placement, &zone, &slots, trace).unwrap_or_else(|| router(&slots)(trace));
                loads[at] += 1;
                near += u32::from(placement.zone(&slots[at].node) == Some(&zone));
            }
            assert!(f64::from(near) > 6_000.0 * least_near, "{near} with {width}");
            assert!(loads.iter().all(|load| load * width < 7_500), "{loads:?}");
        }
    }

    #[test]
    fn a_large_span_does_not_share_a_lane_with_small_ones() {
        let slot = Slot { node: "a".into(), lane: 1, weight: 1 };
        let spans = [span(1, 20_000), span(2, 1_500_000), span(3, 900_000)];
        let plans = split(&spans, std::slice::from_ref(&slot), 100, 0);
        let lane_of = |at| &plans.iter().find(|plan| plan.spans.contains(&at)).expect("every span is in one").slot;
        assert_eq!([lane_of(0), lane_of(2)], [&slot; 2]);
        assert!(lane_of(1).node == slot.node && lane_of(1).lane != slot.lane);
    }
}
