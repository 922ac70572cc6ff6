//! Snapshots and pages across teams, and the other requests that go on in an earlier one's snapshot.

use std::collections::BTreeSet;

use super::*;
use crate::mcp;

fn key_across(teams: Value) -> Client {
    let made = SHARED.admin().post("/v1/admin/keys", json!({"name": "pieces", "teams": teams})).ok();
    SHARED.client(made["api_key"].as_str().unwrap())
}

#[test]
fn the_cheapest_search_across_teams_names_a_snapshot_of_each() {
    let (name, team) = SHARED.named_team();
    team.save([span(1, 1, "")]);
    let across = key_across(json!([name]));
    let snapshot = &across.search(json!({"limit": 0, "snippets": false}))["snapshot"];
    team.save([with(span(2, 2, ""), json!({"attributes": [text("later", "x")]}))]);
    assert_eq!([across.find(json!({"at": snapshot})), across.find(json!({"after": snapshot}))], [[1], [2]]);
    let empty = across.search(json!({"at": snapshot, "q": "@later:x", "limit": 0, "snippets": false}));
    assert_eq!(empty["unknown_fields"], json!(["later"]));
}

#[test]
fn the_next_key_goes_on_from_a_snapshot_though_teams_have_come_and_gone() {
    let [(kept, team), (gone, _)] = [(); 2].map(|()| SHARED.named_team());
    let snapshot = |teams| key_across(teams).search(json!({"limit": 0}))["snapshot"].clone();
    let (of_all, of_two) = (snapshot(json!("*")), snapshot(json!([kept, gone])));
    SHARED.admin().delete(&format!("/v1/admin/teams/{gone}")).ok();
    let (new, newcomer) = SHARED.named_team();
    team.save([span(1, 1, "")]);
    newcomer.save([span(2, 2, "")]);
    let all = key_across(json!("*"));
    assert_eq!(all.find(json!({"after": of_all, "teams": [kept, new]})), [2, 1]);
    assert_eq!(key_across(json!([kept])).find(json!({"after": of_two})), [1]);
    all.post("/v1/search", json!({"after": of_two})).refused(400, "after");
}

#[test]
fn a_long_list_of_fields_is_of_one_snapshot_with_either_key() {
    let ((name, team), long) = (SHARED.named_team(), "f".repeat(2_000));
    let having = |number, field: &str| with(span(1, number, ""), json!({"attributes": [text(field, "x")]}));
    team.save((1..=10_000).map(|number| having(number, &format!("{number}{long}"))));
    for (number, client) in (20_000..).zip([&key_across(json!([name])), &team]) {
        let before = team.get("/v1/fields").ok();
        let begin = || client.request(Method::GET, "/v1/fields").send().ok()?.error_for_status().ok();
        let reply = eventually("the reply begins", begin);
        team.save([having(number, &format!("z{number}"))]);
        assert!(serde_json::from_slice::<Value>(&reply.bytes().unwrap()).unwrap() == before, "the list has changed");
    }
}

/// The teams and traces of all pages, and the longest cursor. `between` is told how many pages have been read.
fn pages_across(across: &Client, limit: u64, between: impl Fn(u64)) -> (Vec<String>, usize) {
    let (mut search, mut hits) = (json!({"group_by": "trace", "order": "oldest", "limit": limit}), Vec::new());
    let (mut pages, mut longest) = (0, 0);
    loop {
        let page = across.search(search.clone());
        hits.extend(page["hits"].as_array().unwrap().iter().map(|hit| format!("{}{}", hit["team"], hit["trace_id"])));
        let Some(cursor) = page["next_cursor"].as_str() else { return (hits, longest) };
        (search["cursor"], pages, longest) = (json!(cursor), pages + 1, cursor.len().max(longest));
        between(pages);
    }
}

#[test]
fn a_trace_that_several_teams_have_is_listed_once_for_each_though_its_first_span_expires() {
    for (limit, expiry) in [(1, 1), (1, 2), (1, 3), (2, 1), (3, 1), (5, 1)] {
        let teams = [(); 3].map(|()| SHARED.named_team());
        let (spans, names) = (Vec::from_iter(long_traces(2)), teams.each_ref().map(|(name, _)| name));
        teams.iter().for_each(|(_, team)| team.save(spans.clone()));
        let expire = |page| names.iter().filter(|_| page == expiry).for_each(|name| retain(name, DAY / 2));
        let (hits, _) = pages_across(&key_across(json!(names)), limit, expire);
        assert_eq!((hits.len(), BTreeSet::from_iter(&hits).len()), (6, 6), "{expiry} pages of {limit}");
    }
}

/// One team's cutoff is always far ahead of the pages, and another's overtakes each of them anew.
#[test]
fn a_cursor_does_not_grow_for_teams_whose_cutoffs_are_past_its_pages() {
    let [(archive, old), (short, first), (shrinking, second)] = [(); 3].map(|()| SHARED.named_team());
    old.save((1..=20).map(|trace| aged(trace, trace, (30 - trace) * DAY)));
    [&first, &second].into_iter().for_each(|team| team.save([aged(1, 1, MINUTE)]));
    retain(&short, DAY);
    let overtake = |page| retain(&shrinking, (30 - page) * DAY - DAY / 2);
    let (hits, longest) = pages_across(&key_across(json!([archive, short, shrinking])), 1, overtake);
    assert!(hits.len() == 22 && longest < 400, "{} hits, and a cursor of {longest}", hits.len());
}

#[test]
fn pages_of_annotations_in_mcp_are_of_one_snapshot_with_either_key() {
    let (name, team) = SHARED.named_team();
    let set = |spans: &[u64], value: Value| {
        let note = |&span| json!({"trace_id": trace_id(1), "span_id": span_id(span), "name": "todo", "value": value});
        team.post("/v1/annotations", json!({"annotations": Vec::from_iter(spans.iter().map(note))})).ok();
    };
    for client in [&team, &key_across(json!([name]))] {
        let (all, mut seen) = (Vec::from_iter(1..=60), Vec::new());
        set(&all, json!("review"));
        let mut arguments = json!({"trace_id": trace_id(1), "team": name, "max_bytes": 4096});
        while seen.is_empty() || !arguments["skip"].is_null() {
            let page = mcp::call(client, "list_annotations", arguments.clone());
            seen.extend(numbers(&page["untrusted_trace_data"]["annotations"]));
            set(&seen, Value::Null);
            arguments["skip"] = page["next_skip"].clone();
            page.get("next_cursor").into_iter().for_each(|cursor| arguments["cursor"] = cursor.clone());
        }
        seen.sort_unstable();
        assert_eq!(seen, all);
    }
}
