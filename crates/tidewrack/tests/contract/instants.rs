//! Requests of several steps, and cursors, while spans are replaced, are deleted or expire.

mod pieces;

use std::{
    io::Read,
    time::{SystemTime, UNIX_EPOCH},
};

use reqwest::Method;
use serde_json::{Value, json};

use crate::{
    client::*,
    cluster::{SHARED, eventually},
};

const MINUTE: u64 = 60;
const DAY: u64 = 86_400;

/// A span that started so many seconds ago.
fn aged(trace: u64, number: u64, seconds: u64) -> Value {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
    let start = ((now - seconds) * 1_000_000_000 + number).to_string();
    with(span(trace, number, ""), json!({"startTimeUnixNano": start, "endTimeUnixNano": start}))
}

fn retain(team: &str, seconds: u64) {
    SHARED.admin().put(&format!("/v1/admin/teams/{team}/retention"), json!({"seconds": seconds})).ok();
}

/// The body of a reply during which the retention falls to a day, unless it breaks off.
fn read_while_expiring((name, team): &(String, Client), path: &str) -> Option<Value> {
    let mut reply =
        eventually("the reply begins", || team.request(Method::GET, path).send().ok()?.error_for_status().ok());
    retain(name, DAY);
    let mut body = Vec::new();
    reply.read_to_end(&mut body).ok().map(|_| serde_json::from_slice(&body).unwrap())
}

#[test]
fn an_outline_has_no_hole_where_spans_expire_meanwhile() {
    // The first pages are more than the sockets hold, so the last are not read until the client goes on.
    let (team, name) = (SHARED.named_team(), json!({"name": "n".repeat(1_500)}));
    let age = |number| if number <= 40_000 { 2 * DAY } else { MINUTE };
    team.1.save((1..=40_010).map(|number| with(aged(1, number, age(number)), name.clone())));
    if let Some(outline) = read_while_expiring(&team, &(trace_path(1) + "?view=outline")) {
        assert_eq!(outline["spans"].as_array().unwrap().len(), 40_010);
    }
}

#[test]
fn a_long_list_of_fields_is_whole_though_its_spans_expire_meanwhile() {
    let (team, long) = (SHARED.named_team(), "f".repeat(2_000));
    let field = |number| json!({"attributes": [text(&format!("{number}{long}"), "x")]});
    team.1.save((1..=15_000).map(|number| with(aged(1, number, 2 * DAY), field(number))));
    let list = read_while_expiring(&team, "/v1/fields").expect("it does not break off");
    assert_eq!(
        list["fields"].as_array().unwrap().iter().filter(|name| name.as_str().unwrap().ends_with(&long)).count(),
        15_000
    );
}

#[test]
fn a_cursor_by_trace_fits_the_budget_of_an_mcp_reply() {
    let (name, team) = SHARED.named_team();
    retain(&name, DAY);
    team.save(long_traces(150));
    let (mut search, mut hits) = (json!({"group_by": "trace", "order": "oldest", "max_bytes": 4096}), 0);
    while hits == 0 || !search["cursor"].is_null() {
        let page = crate::mcp::call(&team, "search", search.clone());
        hits += page["untrusted_trace_data"]["hits"].as_array().unwrap().len();
        search["cursor"] = page["next_cursor"].clone();
    }
    assert_eq!(hits, 150);
}

/// Lists the team's traces, oldest first, and calls `between` between pages.
fn pages_by_trace(team: &Client, limit: u64, between: impl Fn()) -> Result<Vec<u64>, u16> {
    let mut search = json!({"group_by": "trace", "order": "oldest", "limit": limit});
    let mut traces = Vec::new();
    loop {
        let reply = team.post("/v1/search", search.clone());
        let page = if reply.status == 200 { reply.json() } else { return Err(reply.status) };
        let trace = |hit: &Value| u64::from_str_radix(hit["trace_id"].as_str().unwrap(), 16).unwrap();
        traces.extend(page["hits"].as_array().unwrap().iter().map(trace));
        if page["next_cursor"].is_null() {
            return Ok(traces);
        }
        between();
        search["cursor"] = page["next_cursor"].clone();
    }
}

/// Each has a span that is ten minutes short of a day old, and a new one.
fn long_traces(count: u64) -> impl Iterator<Item = Value> {
    (1..=count).flat_map(move |trace| [aged(trace, trace, DAY - 10 * MINUTE), aged(trace, count + trace, MINUTE)])
}

#[test]
fn a_trace_is_listed_once_though_its_first_span_expires_between_pages() {
    for (count, limit, retention) in [(10, 5, None), (10, 3, Some(DAY)), (700, 300, Some(DAY)), (100, 60, None)] {
        let (name, team) = SHARED.named_team();
        retention.inspect(|&seconds| retain(&name, seconds));
        team.save(long_traces(count));
        let expire = || {
            retain(&name, DAY / 2);
            SHARED.flush();
        };
        assert_eq!(pages_by_trace(&team, limit, expire), Ok(Vec::from_iter(1..=count)));
    }
}

#[test]
fn a_later_page_groups_by_no_value_of_an_expired_span() {
    let (name, team) = SHARED.named_team();
    let named = |number, seconds, name| with(aged(1, number, seconds), json!({"name": name}));
    team.save([named(1, DAY, "old"), named(2, MINUTE, "new")]);
    let searches = [json!({}), json!({"q": "TRACE(old)"}), json!({"group_by": "trace", "order": "oldest"})];
    let later_pages = searches.map(|search| {
        let search = with(search, json!({"limit": 1, "aggregate": {"by": ["TRACE(@name)"]}}));
        let first = team.post("/v1/search", search.clone()).ok();
        assert_eq!(first["aggregate"]["groups"], 2);
        with(search, json!({"cursor": first["next_cursor"]}))
    });
    retain(&name, DAY / 2);
    eventually("the old span expires", || (team.count("old") == 0).then_some(()));
    for search in later_pages {
        let page = team.post("/v1/search", search.clone()).ok();
        assert_eq!(page["aggregate"]["rows"], json!([{"by": ["new"], "values": [1]}]), "{search}");
    }
}

/// The last traces are found only behind more repeats than one search asks for.
#[test]
fn a_cursor_by_trace_lasts_however_many_of_its_hits_expire() {
    for (count, limit, pages) in [(400, 30, 7), (5_000, 900, 5)] {
        let (name, team) = SHARED.named_team();
        team.save(long_traces(count));
        let passed = std::cell::Cell::new(0);
        let between = || {
            match passed.replace(passed.get() + 1) + 1 {
                1 => retain(&name, 2 * DAY),
                page if page == pages => retain(&name, DAY / 2),
                _ => return,
            }
            SHARED.flush();
        };
        assert_eq!(pages_by_trace(&team, limit, between), Ok(Vec::from_iter(1..=count)));
    }
}

/// Each page takes two traces, and then the cutoff overtakes the cursor. Hours count back from now.
#[test]
fn a_trace_whose_first_span_expired_between_two_pages_is_still_listed_once() {
    const HOUR: u64 = 3_600;
    let traces: [&[u64]; 9] =
        [&[50, 5], &[49, 43, 4], &[46, 3], &[45, 40, 2], &[44], &[41, 1], &[36, 29, 6], &[35, 34, 7], &[30]];
    for q in ["", "step TRACE(step)"] {
        let (name, team) = SHARED.named_team();
        let spans = (1..).zip(traces).flat_map(|(trace, hours)| hours.iter().map(move |&ago| (trace, ago)));
        team.save(spans.map(|(trace, ago)| aged(trace, ago, ago * HOUR)));
        let mut search = json!({"q": q, "group_by": "trace", "order": "oldest", "limit": 2});
        let mut pages = Vec::new();
        for retention in [42, 33, 20, 20] {
            let page = team.search(search.clone());
            pages.push(numbers(&page["hits"]));
            search["cursor"] = page["next_cursor"].clone();
            retain(&name, retention * HOUR);
            SHARED.flush();
        }
        assert_eq!(pages, [[50, 49], [41, 40], [30, 29], [7, 3]], "{q}");
        assert!(team.find(search).is_empty(), "{q}");
    }
}

/// All of their names together are more than a node has for one search.
#[test]
fn traces_that_start_at_one_time_are_paged_without_reading_them_all_again() {
    let cluster = crate::cluster::Cluster::start(&["--nodes", "1"]);
    let (team, name) = (cluster.team(), json!({"name": "n".repeat(20_000)}));
    for first in (1..=4_000).step_by(500) {
        team.save((first..first + 500).map(|trace| with(span(trace, 1, ""), name.clone())));
    }
    cluster.flush();
    assert_eq!(pages_by_trace(&team, 200, || ()), Ok(Vec::from_iter(1..=4_000)));
}

#[test]
fn a_field_is_unknown_on_every_node_once_its_last_span_has_gone() {
    for sealed in [false, true] {
        let (name, team) = SHARED.named_team();
        let having = |field, span| with(span, json!({"attributes": [text(field, "x")]}));
        let running = aged(3, 3, MINUTE);
        let spans = [("deleted", aged(1, 1, MINUTE)), ("expired", aged(2, 2, 2 * DAY)), ("replaced", running.clone())];
        team.save(spans.map(|(field, span)| having(field, span)));
        if sealed {
            SHARED.flush();
        }
        let expect = |unknown: &[&str]| {
            for node in 0..3 {
                let reply = team.on(node).search(json!({"q": "@deleted:x OR @expired:x OR @replaced:x"}));
                assert_eq!(reply["unknown_fields"], json!(unknown));
            }
        };
        expect(&[]);
        team.delete(&trace_path(1)).ok();
        expect(&["deleted"]);
        retain(&name, DAY);
        expect(&["deleted", "expired"]);
        team.save([running]);
        expect(&["deleted", "expired", "replaced"]);
        SHARED.flush();
        expect(&["deleted", "expired", "replaced"]);
    }
}
