//! `export` when traces are many, vanish, or arrive cut short.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    process::Output,
};

use serde_json::{Value, json};

use crate::{
    TRACE, request,
    running::{Cluster, fails, succeeds, tidewrack},
};

fn id(trace: u64) -> String {
    format!("{trace:032x}")
}

/// A cluster with one span in each of so many traces, of which the last is the newest.
fn with_traces(count: u64) -> Cluster {
    let cluster = Cluster::new("1");
    let line = |trace| format!("{}\n", request(trace, "step", "heron")).replace(TRACE, &id(trace));
    cluster.write("all.jsonl", String::from_iter((1..=count).map(line)));
    succeeds(cluster.run(&["import", "all.jsonl"]));
    cluster
}

fn ids(exported: &str) -> Vec<Value> {
    let read = |line| serde_json::from_str::<Value>(line).expect("a whole line");
    exported
        .lines()
        .map(|line| read(line)["resourceSpans"][0]["scopeSpans"][0]["spans"][0]["traceId"].clone())
        .collect()
}

fn export_through(cluster: &Cluster, cuts: impl FnMut(&str) -> bool + Send) -> io::Result<Output> {
    run_through(cluster, &["export", "heron", "--concurrency", "1"], "HTTP/1.1", cuts)
}

/// Runs a command through a relay, which asks `cuts` about each request's first line and body before passing it on in `protocol`.
pub fn run_through(
    cluster: &Cluster,
    command: &[&str],
    protocol: &str,
    mut cuts: impl FnMut(&str) -> bool + Send,
) -> io::Result<Output> {
    relayed(cluster, command, protocol, |request| Ok(cuts(request)))
}

/// The same, where `cuts` may also refuse a request, with a status and a message.
fn relayed(
    cluster: &Cluster,
    command: &[&str],
    protocol: &str,
    mut cuts: impl FnMut(&str) -> Result<bool, (u16, &'static str)> + Send,
) -> io::Result<Output> {
    let key = succeeds(cluster.run(&["key", "create", "default", "--scope", "full"]));
    let (relay, node) =
        (TcpListener::bind("127.0.0.1:0")?, cluster.described["nodes"][0]["url"].as_str().expect("a URL"));
    let token = cluster.described["admin_token"].as_str().expect("a token");
    let (address, credentials) =
        (relay.local_addr()?, [("TIDEWRACK_API_KEY", key.trim()), ("TIDEWRACK_ADMIN_TOKEN", token)]);
    let serve = || -> io::Result<()> {
        loop {
            let (mut client, mut head) = (BufReader::new(relay.accept()?.0), String::new());
            while !head.ends_with("\r\n\r\n") {
                if client.read_line(&mut head)? == 0 {
                    return Ok(());
                }
            }
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            let (mut body, mut reply) = (vec![0; length.unwrap_or(0)], Vec::new());
            client.read_exact(&mut body)?;
            let cut = match cuts(&[head.lines().next().unwrap_or_default(), &String::from_utf8_lossy(&body)].concat()) {
                Ok(cut) => cut,
                Err((status, message)) => {
                    let error = json!({"error": {"code": "invalid_request", "message": message}});
                    write!(client.get_mut(), "HTTP/1.1 {status} Refused\r\nconnection: close\r\n\r\n{error}")?;
                    continue;
                }
            };
            let mut node = TcpStream::connect(node.trim_start_matches("http://"))?;
            node.write_all(head.replacen("HTTP/1.1", &format!("{protocol}\r\nconnection: close"), 1).as_bytes())?;
            node.write_all(&body)?;
            node.read_to_end(&mut reply)?;
            client.get_mut().write_all(&reply[..reply.len() - if cut { 50 } else { 0 }])?;
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(serve);
        let url = format!("http://{address}");
        let output = tidewrack().args(command).args(["--url", &url]).envs(credentials).output();
        // A connection with no request ends the relay.
        TcpStream::connect(address)?;
        output
    })
}

#[test]
fn a_trace_that_breaks_off_is_read_again_and_never_written_in_part() {
    let (cluster, mut tries) = (with_traces(3), 0);
    let twice = |line: &str| {
        tries += usize::from(line.contains(&id(2)));
        line.contains(&id(2)) && tries <= 2
    };
    assert_eq!(ids(&succeeds(export_through(&cluster, twice).unwrap())), [3, 2, 1].map(id));
    assert_eq!(tries, 3);

    let output = export_through(&cluster, |line| line.contains(&id(2))).unwrap();
    assert_eq!(ids(std::str::from_utf8(&output.stdout).unwrap()), [id(3)]);
    assert!(
        fails(output)
            .contains(&format!("stopped after 1 trace: can't read the traces from {} on: the reply broke off", id(2)))
    );
}

/// In HTTP/1.0 a stream has no end of its own, so the relay's cut looks like one.
#[test]
fn a_cut_trace_that_a_proxy_ends_in_good_order_is_not_written() {
    let (cluster, trace) = (with_traces(1), id(1));
    for command in [&["export", "heron"][..], &["trace", &trace, "--json"]] {
        let output = run_through(&cluster, command, "HTTP/1.0", |line| line.contains(&trace)).unwrap();
        assert!(output.stdout.is_empty());
        assert!(fails(output).contains("broke off"));
        assert_eq!(ids(&succeeds(run_through(&cluster, command, "HTTP/1.0", |_| false).unwrap())), [id(1)]);
    }
}

#[test]
fn any_reply_that_breaks_off_is_asked_for_again() {
    let (cluster, trace) = (with_traces(1), id(1));
    let span = ["trace", &trace, "0000000000000001"];
    for command in [&["search", "heron"][..], &["export", "heron"], &["trace", &trace], &span] {
        for protocol in ["HTTP/1.1", "HTTP/1.0"] {
            let mut is_first = true;
            let output = run_through(&cluster, command, protocol, |_| std::mem::take(&mut is_first)).unwrap();
            assert_eq!(succeeds(output).matches("step").count(), 1, "{command:?}");
        }
    }
}

#[test]
fn a_trace_that_is_deleted_after_the_search_is_named_and_left_out() {
    let cluster = with_traces(3);
    let delete = |line: &str| {
        if line.contains(&id(2)) {
            succeeds(cluster.run(&["delete-trace", &id(2), "--yes"]));
        }
        false
    };
    let output = export_through(&cluster, delete).unwrap();
    let notes = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(notes.contains(&format!("{} is gone", id(2))) && notes.contains("Exported 2 traces"), "{notes}");
    assert_eq!(ids(&succeeds(output)), [3, 1].map(id));
}

#[test]
fn a_404_that_is_not_about_the_trace_is_a_failure() {
    let cluster = with_traces(4);
    let (key, url) = (
        succeeds(cluster.run(&["key", "create", "default", "--scope", "full"])),
        cluster.described["nodes"][0]["url"].as_str().unwrap(),
    );
    let urls = format!("{url},{url}/v1");
    let output = tidewrack()
        .args(["export", "heron", "--concurrency", "1", "--url", &urls, "--key", key.trim()])
        .output()
        .unwrap();
    let error = fails(output);
    assert!(error.contains("can't read the traces") && error.contains("404"), "{error}");
}

#[test]
fn pages_shrink_for_a_node_that_is_only_ever_busy_for_large_ones() {
    use axum::{Json, http::StatusCode, routing::post};
    use serde_json::json;

    let reply = with_traces(1).json(&["search", "heron"]);
    let search = async move |Json(search): Json<Value>| match search["limit"].as_u64() {
        Some(..=200) => (StatusCode::OK, Json(reply)),
        _ => {
            let error = json!({"code": "overloaded", "message": "overloaded", "retry_after_ms": 1});
            (StatusCode::TOO_MANY_REQUESTS, Json(json!({"error": error})))
        }
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, axum::Router::new().route("/v1/search", post(search))).into_future());
    let output = tidewrack().args(["search", "heron", "-n", "50000", "--url", &url, "--key", "any"]).output();
    assert!(succeeds(output.unwrap()).contains(&id(1)));
}

#[test]
fn more_traces_than_a_page_holds_are_all_written_in_order() {
    let cluster = with_traces(10_003);
    assert!(
        ids(&succeeds(cluster.run(&["export", "heron", "-n", "10002"]))) == Vec::from_iter((2..=10_003).rev().map(id))
    );
}

/// A span of its own trace, with a text that a hit cuts before its last word.
fn long_span(trace: u64, last_word: &str) -> String {
    format!("{}\n", request(trace, "step", &("log ".repeat(600) + last_word))).replace(TRACE, &id(trace))
}

fn last_words(table: &str) -> Vec<String> {
    let text = |line| serde_json::from_str::<Value>(line).expect("a row")["output"].as_str().map(str::to_owned);
    table.lines().filter_map(text).map(|text| text.trim_start_matches("log ").to_owned()).collect()
}

#[test]
fn a_table_has_the_texts_of_the_copies_that_were_found_and_leaves_out_those_that_are_gone() {
    let cluster = Cluster::new("1");
    cluster.write("old.jsonl", String::from_iter([1, 2, 3].map(|trace| long_span(trace, "old"))));
    cluster.write("new.jsonl", long_span(1, "new") + &long_span(2, "longer"));
    succeeds(cluster.run(&["import", "old.jsonl"]));
    let change = |line: &str| {
        if line.contains("/v1/export") {
            succeeds(cluster.run(&["import", "new.jsonl"]));
            succeeds(cluster.run(&["delete-trace", &id(3), "--yes"]));
        }
        false
    };
    let output =
        run_through(&cluster, &["export", "--table", "jsonl", "--fields", "output"], "HTTP/1.1", change).unwrap();
    let notes = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(last_words(&succeeds(output)), ["old", "old"]);
    assert!(notes.contains("Left out 1 span") && notes.contains("Exported 2 rows"), "{notes}");
}

#[test]
fn a_table_across_teams_has_each_teams_own_long_texts() {
    let cluster = Cluster::new("1");
    for team in ["acme", "globex"] {
        cluster.write("span.jsonl", long_span(1, team));
        succeeds(cluster.run(&["import", "span.jsonl", "--team", team]));
    }
    let key = succeeds(cluster.run(&["key", "across", "create", "all", "--all-teams"]));
    let table = succeeds(cluster.run(&["export", "--table", "jsonl", "--fields", "output", "--key", key.trim()]));
    assert_eq!(last_words(&table), ["globex", "acme"]);
}

#[test]
fn unsealed_spans_and_annotations_are_of_one_snapshot() {
    let cluster = with_traces(1);
    let annotate = |value| succeeds(cluster.run(&["annotate", &id(1), "verdict", value]));
    annotate("earlier");
    let change = |line: &str| {
        if line.contains("/v1/annotations") {
            annotate("later");
        }
        false
    };
    let exported = succeeds(run_through(&cluster, &["export", "--unsealed"], "HTTP/1.1", change).unwrap());
    assert!(!exported.contains("later") && exported.contains("earlier"), "{exported}");
}

#[test]
fn a_table_and_a_follower_tell_what_their_pages_warn_of() {
    let cluster = with_traces(1);
    let before = cluster.json(&["search"]);
    let call =
        |id, name| request(id, name, "small").to_string().replace("output.value", "gen_ai.response.model") + "\n";
    cluster.write("calls.jsonl", call(2, "ChatAnthropic") + &call(3, "anthropic.messages.create"));
    succeeds(cluster.run(&["import", "calls.jsonl"]));
    let (q, after) = ("@call.model:* OR @misspelt:*", before["snapshot"].as_str().unwrap());
    for command in [&["export", q, "--table", "jsonl"][..], &["search", q, "--follow", "-n", "2", "--after", after]] {
        let notes = String::from_utf8(cluster.run(command).stderr).unwrap();
        assert!(notes.contains("may count twice") && notes.contains("has the field misspelt"), "{command:?}: {notes}");
    }
}

#[test]
fn a_follower_prints_a_burst_of_several_pages_in_order_without_a_temporary_folder() {
    let cluster = with_traces(1);
    let before = cluster.json(&["search"]);
    cluster.write("burst.jsonl", String::from_iter((2..10_102).map(|id| format!("{}\n", request(id, "step", "")))));
    succeeds(cluster.run(&["import", "burst.jsonl"]));
    let follow = ["search", "--follow", "--json", "-n", "10100", "--after", before["snapshot"].as_str().unwrap()];
    let hits = |line: &str| line.parse::<Value>().unwrap()["hits"].as_array().unwrap().clone();
    let dir = cluster.dir.path();
    let output = tidewrack().args(follow).arg("--dir").arg(dir).env("TMPDIR", dir.join("missing")).output().unwrap();
    let ids = Vec::from_iter(succeeds(output).lines().flat_map(hits).map(|hit| hit["span_id"].clone()));
    assert!(ids == Vec::from_iter((2..10_102).map(|id| format!("{id:016x}"))));
}

#[test]
fn a_follower_whose_cursors_expire_prints_each_hit_once() {
    let cluster = with_traces(1);
    let before = cluster.json(&["search"]);
    let save = |ids: &[u64], name| {
        cluster.write("burst.jsonl", String::from_iter(ids.iter().map(|&id| format!("{}\n", request(id, name, "")))));
        succeeds(cluster.run(&["import", "burst.jsonl"]));
    };
    save(&[10, 20, 30, 40, 50, 60, 70, 80, 90, 100], "step");
    // Pages have up to three hits. The cursors expire after 60, and then after 12.
    let mut cursors = 0;
    let expire = |request: &str| {
        let search = request.find('{').map_or(Value::Null, |at| request[at..].parse().unwrap());
        if search["limit"].as_u64() > Some(3) {
            return Err((400, "ask for fewer hits"));
        }
        let goes_on = search["cursor"].is_string() && search["at"].is_null();
        cursors += u64::from(goes_on);
        match cursors {
            3 if goes_on => save(&[5, 12, 20, 75], "later"),
            4 if goes_on => save(&[7, 55], "later"),
            _ => return Ok(false),
        }
        Err((410, "the cursor has expired"))
    };
    let follow = ["search", "--follow", "--json", "-n", "15", "--after", before["snapshot"].as_str().unwrap()];
    let output = succeeds(relayed(&cluster, &follow, "HTTP/1.1", expire).unwrap());
    let lines = Vec::from_iter(output.lines().map(|line| line.parse::<Value>().unwrap()));
    let hits = lines.iter().flat_map(|line| line["hits"].as_array().unwrap());
    let ids = Vec::from_iter(hits.map(|hit| u64::from_str_radix(hit["span_id"].as_str().unwrap(), 16).unwrap()));
    assert_eq!(ids, [10, 20, 30, 40, 50, 60, 5, 12, 7, 20, 55, 70, 75, 80, 90]);
    assert!(lines.iter().all(|line| line["next_cursor"].is_string()), "{output}");
}

#[test]
fn a_follower_across_teams_repeats_no_hit_that_several_teams_have() {
    let cluster = with_traces(1);
    let key = succeeds(cluster.run(&["key", "across", "create", "all", "--all-teams"]));
    let before = cluster.json(&["search", "--key", key.trim()]);
    cluster.write("burst.jsonl", format!("{}\n{}\n", request(10, "step", ""), request(20, "step", "")));
    for team in ["globex", "acme", "initech", "hooli"] {
        succeeds(cluster.run(&["import", "burst.jsonl", "--team", team]));
    }
    // Pages have up to three hits, so the first two end among the teams of a span. The cursors of both expire.
    let mut cursors = 0;
    let expire = |request: &str| {
        let search = request.find('{').map_or(Value::Null, |at| request[at..].parse().unwrap());
        if search["limit"].as_u64() > Some(3) {
            return Err((400, "ask for fewer hits"));
        }
        let goes_on = search["cursor"].is_string() && search["at"].is_null();
        cursors += u64::from(goes_on);
        if goes_on && [1, 3].contains(&cursors) { Err((410, "the cursor has expired")) } else { Ok(false) }
    };
    let after = before["snapshot"].as_str().unwrap();
    let follow = ["search", "--follow", "--json", "-n", "8", "--after", after, "--key", key.trim()];
    let output = succeeds(relayed(&cluster, &follow, "HTTP/1.1", expire).unwrap());
    let hits = output.lines().flat_map(|line| line.parse::<Value>().unwrap()["hits"].as_array().unwrap().clone());
    let different =
        std::collections::HashSet::<_>::from_iter(hits.map(|hit| format!("{} {}", hit["team"], hit["span_id"])));
    assert_eq!(different.len(), 8, "{output}");
}
