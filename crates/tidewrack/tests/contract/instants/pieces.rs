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

/// A route or a tool that has cursors, its arguments beside the team and the cursor, and the member with its items.
fn paged() -> [(String, Value, &'static str); 8] {
    let tool = json!({"trace_id": trace_id(1), "max_bytes": 4096});
    [
        ("/v1/search".into(), json!({"limit": 8}), "hits"),
        (trace_path(1), json!({"view": "outline", "limit": 8}), "spans"),
        (span_path(1, 1) + "/values", json!({"limit": 1}), "values"),
        (span_path(1, 1) + "/value", json!({"field": "output.value", "length": 100}), "text"),
        ("search".into(), json!({"max_bytes": 4096}), "hits"),
        ("outline".into(), tool.clone(), "spans"),
        ("transcript".into(), tool.clone(), "entries"),
        ("list_annotations".into(), tool, "annotations"),
    ]
}

/// The items of all pages, unless one is refused.
fn read_pages(
    (team, client): (&str, &Client),
    (route, given, member): &(String, Value, &str),
    between: impl Fn(u64),
) -> Option<Vec<Value>> {
    let (mut given, mut items) = (given.clone(), Vec::new());
    if !route.ends_with("search") {
        given["team"] = json!(team);
    }
    for pages in 1.. {
        let page = match route.as_str() {
            "/v1/search" => client.post(route, given.clone()).json(),
            path if path.starts_with('/') => client.call(Method::GET, path, |request| request.query(&given)).json(),
            tool => mcp::call(client, tool, given.clone()),
        };
        let own = page.get("untrusted_trace_data").unwrap_or(&page).get(member)?;
        items.extend(own.as_array().cloned().unwrap_or_else(|| vec![own.clone()]));
        given["cursor"] = page["next_cursor"].clone();
        if given["cursor"].is_null() {
            break;
        }
        between(pages);
    }
    Some(items)
}

#[test]
fn pages_are_of_one_snapshot_or_refused_whatever_happens_between_two() {
    let cases = ["replace", "delete", "expire"].into_iter().flat_map(|change| [(change, 1), (change, 2)]);
    let check = |route: &(String, Value, &str), (change, pages): (&str, u64)| {
        let (name, team) = SHARED.named_team();
        let spans = Vec::from_iter((1..=30).map(|number| aged(1, number, 2 * DAY)));
        let save = |version: u64| {
            let said = |span: &Value| format!("{} {version}. ", span["spanId"].as_str().unwrap()).repeat(12);
            let copy = |span: &Value| {
                let (name, status) = (format!("v{version}"), json!({"code": 2, "message": said(span)}));
                with(
                    span.clone(),
                    json!({"name": name, "status": status, "attributes": [text("output.value", &said(span))]}),
                )
            };
            team.save(spans.iter().map(copy));
            let note =
                |it: &Value| json!({"trace_id": trace_id(1), "span_id": it["spanId"], "name": "n", "value": version});
            team.post("/v1/annotations", json!({"annotations": Vec::from_iter(spans.iter().map(note))})).ok();
        };
        save(1);
        let across = key_across(json!([name]));
        let reader = (&*name, if pages == 1 { &team } else { &across });
        let (before, has_changed) = (read_pages(reader, route, |_| ()).unwrap(), std::cell::Cell::new(false));
        let between = |read| {
            if read == pages && !has_changed.replace(true) {
                match change {
                    "replace" => save(2),
                    "delete" => drop(team.delete(&trace_path(1)).ok()),
                    _ => retain(&name, DAY),
                }
                SHARED.flush();
            }
        };
        let items = read_pages(reader, route, between);
        assert!(has_changed.get(), "{route:?} has too few pages");
        // Later pages hide what has left.
        let is_right =
            |items: &Vec<Value>| if change == "replace" { *items == before } else { before.starts_with(items) };
        assert!(items.as_ref().is_none_or(is_right), "{route:?}, {change} after {pages}: {items:?}");
    };
    std::thread::scope(|scope| {
        for route in paged() {
            let cases = cases.clone();
            scope.spawn(move || cases.for_each(|case| check(&route, case)));
        }
    });
}
