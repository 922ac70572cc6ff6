//! No step of a search is so long or so large that other requests notice, whatever its pattern and its text.

use std::{
    thread,
    time::{Duration, Instant},
};

use prost::Message;
use reqwest::Method;
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    appetites::FLOODS,
    client::*,
    cluster::{Cluster, SHARED},
};

/// So many of these parts, in an order that depends on the seed.
fn shuffled(parts: &[&str], count: u64, seed: u64) -> String {
    (0..count).map(|at| parts[xxh3_64(&(seed << 32 | at).to_le_bytes()) as usize % parts.len()]).collect()
}

fn save_texts(team: &Client, texts: impl IntoIterator<Item = String>) {
    let spans = texts.into_iter().zip(1..).map(|(text, number)| protobuf_text(1, number, &text));
    assert_eq!(team.export(PROTOBUF, "identity", protobuf_request(spans.collect()).encode_to_vec()).status, 200);
}

#[test]
fn groups_in_a_pattern_take_no_memory() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let team = cluster.team();
    save_texts(&team, ["café ".repeat(400)]);
    let search = json!({"q": format!(r#"REGEX("\b\w{{160}}{}\b")"#, r"(\s)".repeat(1_500))});
    assert_eq!(team.find(search), [0; 0]);
    assert!(cluster.memory("VmHWM") < 256, "the peak was {} MiB", cluster.memory("VmHWM"));
}

#[test]
fn a_pattern_that_is_dear_to_compile_is_answered_or_refused_for_good() {
    let (cluster, _alone) = (Cluster::start(&["--nodes", "1"]), FLOODS.write().unwrap());
    let team = cluster.team();
    save_texts(&team, ["x".repeat(1_999), "x".repeat(2_000)]);
    let search = |part: &str, times| json!({"q": format!(r#"REGEX("(?i)^{}")"#, part.repeat(times))});
    assert_eq!(team.find(search(r"[\s\S]", 2_000)), [2]);
    assert_eq!(team.find(search(r"[^[^x]a]", 2_000)), [2]);
    team.post("/v1/search", search(r"\w", 6_000)).refused(400, "too many classes");
    SHARED.team().post("/v1/search", json!({"q": r#"TRACE(REGEX("\w{1000}"))"#})).refused(400, "10 MiB");
}

#[test]
fn ordinary_patterns_are_answered_on_a_span_of_20_mb() {
    let (cluster, _alone) = (Cluster::start(&["--nodes", "1"]), FLOODS.write().unwrap());
    let team = cluster.team();
    let log = shuffled(&["café ", "✓ ", "2027-01-06 ", "INFO ", "a ", "request ", "id=7f "], 3_200_000, 0);
    save_texts(&team, [log + "\nkey AKIA0123456789ABCDEF of 078-05-1120"]);
    cluster.fresh_and_sealed(|| {
        for pattern in [r"\b\w+\b.{0,100}\b[A-Z0-9]{20}\b", r"\b.{0,2000}\d{3}-\d{2}-\d{4}\b"] {
            let reply = team.search(json!({"q": format!(r#"REGEX("{pattern}")"#)}));
            assert!(reply["hits"][0]["snippets"][0]["text"].as_str().unwrap().contains("key AKIA"), "{reply}");
        }
        assert_eq!(team.count(r#"REGEX("[a-z].{100}\d{25}")"#), 0);
    });
}

#[test]
fn a_slow_search_of_fresh_spans_keeps_no_write_and_no_short_search_waiting() {
    let (cluster, _alone) = (Cluster::start(&["--nodes", "1"]), FLOODS.write().unwrap());
    let team = cluster.team();
    save_texts(&team, (0..1_000).map(|seed| shuffled(&["abca", "bbac", "caab", "acb "], 2_000, seed)));
    // The extent stays open. The search takes minutes, from either end of the text.
    let slow = json!({"q": r#"REGEX("[ab].{2000}\d.{2000}[ab]")"#, "count": true, "limit": 0});
    // It is refused once the node foresees that, and is sent again, so that it runs for all of the 8 s.
    let keep_running = || {
        let end = Instant::now() + Duration::from_secs(8);
        for _ in 0..3 {
            let left = end.saturating_duration_since(Instant::now());
            let request = team.request(Method::POST, "/v1/search").json(&slow).timeout(left);
            let (status, text) = request.send().and_then(|reply| Ok((reply.status(), reply.text()?)))?;
            assert!(status == 400 && text.contains("/v1/jobs"), "it was meant to be slow: {status} {text}");
        }
        reqwest::Result::Ok(())
    };
    thread::scope(|scope| {
        let slow = scope.spawn(keep_running);
        for number in (10_000..).take_while(|_| !slow.is_finished()) {
            let write = team.request(Method::POST, "/v1/traces").json(&document("agent", [span(2, number, "hello")]));
            assert_eq!(Reply::of(write).ok(), json!({}));
            let page = team.request(Method::POST, "/v1/search").json(&json!({"q": "hello", "limit": 1}));
            assert_eq!(numbers(&Reply::of(page).ok()["hits"]), [number]);
            thread::sleep(Duration::from_millis(100));
        }
        let outcome = slow.join().unwrap();
        assert!(outcome.as_ref().is_err_and(reqwest::Error::is_timeout), "it was meant to be slow: {outcome:?}");
    });
}
