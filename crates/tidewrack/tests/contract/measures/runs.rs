//! Conditions on a run's measures, the order of the largest, and pages of a table.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::{expected, sent, table, values};
use crate::{client::*, cluster::SHARED, mcp::call};

/// Spans of which a third of the traces lie in two sources, and one is deleted.
fn saved() -> (Client, Vec<u64>) {
    let (team, spans) = (SHARED.team(), 5..405_u64);
    let is_early = |at: &u64| at / 5 % 3 == 1 || at / 5 % 3 == 2 && at % 2 == 1;
    team.save(spans.clone().filter(is_early).map(sent));
    SHARED.flush();
    team.save(spans.clone().filter(|at| !is_early(at)).map(sent));
    assert!(team.delete(&trace_path(9)).status < 300);
    (team, spans.filter(|at| at / 5 != 9).collect())
}

/// The hits of all the pages of a search.
fn paged(team: &Client, mut search: Value) -> Vec<u64> {
    let mut found = Vec::new();
    loop {
        let page = team.search(search.clone());
        found.extend(numbers(&page["hits"]));
        search["cursor"] = page["next_cursor"].clone();
        if search["cursor"].is_null() {
            return found;
        }
    }
}

#[test]
fn a_run_meets_a_condition_if_a_row_of_its_own_table_does() {
    let (team, spans) = saved();
    let cases: [(&str, &[&str], &str, &str, f64); 9] = [
        ("", &["@call.model", "name"], "spans", ">=", 2.0),
        ("", &["@tags", "name"], "spans", "=", 2.0),
        ("@name:step1", &["@user"], "sum(@sizes)", ">", 12.0),
        ("", &["name"], "p50(@call.input_tokens)", "<=", 8.0),
        ("", &["@sizes"], "distinct(@tags)", ">", 2.0),
        ("", &["@call.model"], "duration_ms", ">", 3001.0),
        ("", &[], "sum(@call.input_tokens)", ">", 150.0),
        ("@name:step1", &[], "avg(@sizes)", "<", 2.5),
        ("@name:step1", &[], "duration_ms", "=", 4001.0),
    ];
    SHARED.fresh_and_sealed(|| {
        for (q, by, measure, sign, number) in cases {
            let meets = |&trace: &u64| {
                let own = spans.iter().copied().filter(|at| at / 5 == trace && (q.is_empty() || at % 2 == 1));
                let rows = expected(own, by, None, &[measure], usize::MAX)["rows"].take();
                let mut values = rows.as_array().unwrap().iter().filter_map(|row| row["values"][0].as_f64());
                values.any(|value| sign.contains(['<', '=', '>'][(value.total_cmp(&number) as i8 + 1) as usize]))
            };
            let keys = if by.is_empty() { String::new() } else { format!("BY {}", by.join(", ")) };
            let condition = format!("TRACE({q} {keys} HAVING {measure} {sign} {number})");
            let traces = BTreeSet::from_iter((1..81).filter(meets));
            let matches = Vec::from_iter(spans.iter().rev().copied().filter(|at| traces.contains(&(at / 5))));
            assert!((1..79).contains(&traces.len()), "{condition}: {}", traces.len());
            assert_eq!(team.count(&condition), matches.len() as u64, "{condition}");
            assert_eq!(team.count(&format!("NOT {condition}")), (spans.len() - matches.len()) as u64, "{condition}");
            assert_eq!(paged(&team, json!({"q": condition, "limit": 90})), matches, "{condition}");
        }
    });
}

#[test]
fn a_run_is_measured_by_its_annotations_and_its_team() {
    let (team, _) = saved();
    let notes = [(2, 10, 3), (2, 11, 4), (3, 15, 5)].map(|(trace, span, value)| {
        json!({"trace_id": trace_id(trace), "span_id": span_id(span), "name": "score", "value": value})
    });
    team.post("/v1/annotations", json!({"annotations": notes})).ok();
    assert_eq!(team.count("TRACE(HAVING sum(@note.score) > 5)"), 5);
    assert_eq!(team.count("TRACE(@note.score:* BY @note.score HAVING spans = 1)"), 10);
    assert_eq!(team.count("TRACE(BY @span.team HAVING distinct(@span.team) = 1)"), 395);
    assert_eq!(team.find(json!({"largest": "@note.score"})), [15, 11, 10]);
}

#[test]
fn hits_fall_by_their_greatest_number_on_every_page() {
    let (team, spans) = saved();
    SHARED.fresh_and_sealed(|| {
        for turn in 0..8 {
            let (field, is_oldest, by_trace) =
                (["@sizes", "@call.input_tokens"][turn % 2], turn / 2 % 2 == 1, turn >= 4);
            let greatest = |&at: &u64| Some((values(at, field).iter().map(|it| it.parse::<i64>().unwrap()).max()?, at));
            let mut ranked =
                Vec::from_iter(spans.iter().filter(|&&at| turn % 3 > 0 || at % 2 == 1).filter_map(greatest));
            ranked.sort_by_key(|&(number, at)| (-number, if is_oldest { at } else { !at }));
            let mut seen = BTreeSet::new();
            let ranked = Vec::from_iter(ranked.iter().map(|it| it.1).filter(|at| !by_trace || seen.insert(at / 5)));
            let search = json!({
                "q": if turn % 3 > 0 { "" } else { "step1 TRACE(step0)" }, "largest": field, "limit": 17,
                "order": if is_oldest { "oldest" } else { "newest" }, "group_by": by_trace.then_some("trace"),
            });
            assert_eq!(paged(&team, search.clone()), ranked, "{search}");
            let first = team.search(with(search.clone(), json!({"count": true})));
            assert_eq!(
                (numbers(&first["hits"]), &first["total"]),
                (ranked[..17].into(), &json!(ranked.len())),
                "{search}"
            );
            assert_eq!(first["hits"][0]["snippets"][0]["text"].is_string(), turn % 3 == 0);
            let other = with(search, json!({"largest": "@span.duration_ms", "cursor": first["next_cursor"]}));
            team.post("/v1/search", other).refused(400, "cursor");
        }
    });
    let hits = &call(&team, "search", json!({"largest": "@sizes", "limit": 2}))["untrusted_trace_data"]["hits"];
    assert_eq!(numbers(hits), team.find(json!({"largest": "@sizes", "limit": 2})));
    team.post("/v1/search", json!({"largest": "sizes"})).refused(400, "with its @");
    assert_eq!(team.search(json!({"largest": "@absent", "count": true}))["unknown_fields"], json!(["absent"]));
}

#[test]
fn an_offset_of_any_size_pages_through_one_table() {
    let team = SHARED.team();
    let many = |number: u64| {
        let ids = (0..200).map(|at| json!({"intValue": (number * 173 + at * at).to_string()}));
        with(span(number, number, ""), json!({"attributes": [super::list("id", ids)]}))
    };
    team.save((1..=130).map(many));
    let rows = |offset: u64, limit: u64| {
        let mut table =
            table(&team, "", json!({"by": ["@id"], "measures": ["traces", "last"], "offset": offset, "limit": limit}));
        (table["groups"].as_u64().unwrap(), table["rows"].take().as_array().unwrap().clone())
    };
    let (groups, first) = rows(0, 10_000);
    assert!((18_000..26_000).contains(&groups), "{groups}");
    assert_eq!(rows(9_990, 10).1, first[9_990..]);
    // Only so many are skipped in memory.
    let (_, later) = rows(16_000, 10_000);
    assert_eq!(later.len() as u64, groups - 16_000);
    assert_eq!(rows(17_000, 500), (groups, later[1_000..1_500].into()));
    assert_eq!([rows(groups - 1, 5).1.len(), rows(groups, 5).1.len(), rows(u64::MAX, 5).1.len()], [1, 0, 0]);
}
