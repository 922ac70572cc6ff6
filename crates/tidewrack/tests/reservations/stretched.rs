//! Stretches each length and count a thousandfold, one at a time: in the request to each of a team's routes, in the spans that those
//! read, and in the searches that wait.

use std::collections::BTreeSet;

use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};

use super::{ADMIN_TOKEN, PATIENCE, Trial, trial};

const TIMES: usize = 1_000;
/// So many send each stretched request at once.
const CLIENTS: usize = 8;
const TRACE: &str = "00000000000000000000000000000001";
const SPAN: &str = "0000000000000001";

/// Each copy of a document that has one text, list or number stretched, with the place of that.
fn stretchings(value: &Value) -> Vec<(String, Value)> {
    let (whole, steps): (Option<Value>, Vec<String>) = match value {
        Value::String(text) => (Some(text.repeat(TIMES).into()), Vec::new()),
        Value::Number(number) => (number.as_u64().map(|it| (it * TIMES as u64).into()), Vec::new()),
        Value::Array(items) => {
            let steps = (0..items.len()).map(|at| at.to_string()).collect();
            (Some(items.iter().cycle().take(TIMES * items.len()).cloned().collect()), steps)
        }
        Value::Object(members) => (None, members.keys().cloned().collect()),
        _ => (None, Vec::new()),
    };
    let mut all = Vec::from_iter(whole.map(|whole| (String::new(), whole)));
    for step in steps.iter().map(|step| format!("/{step}")) {
        for (place, part) in stretchings(value.pointer(&step).unwrap()) {
            let mut copy = value.clone();
            *copy.pointer_mut(&step).unwrap() = part;
            all.push((format!("{step}{place}"), copy));
        }
    }
    all
}

fn attribute(key: &str, value: Value) -> Value {
    json!({"key": key, "value": value})
}

/// Its texts start with its number, so that they differ from those of others.
fn span(number: usize) -> Value {
    let text = |len: usize| format!("{number:03} {}", "w".repeat(len));
    let list = json!({"arrayValue": {"values": [{"doubleValue": number as f64 + 0.5}, {"intValue": 7}]}});
    json!({"name": text(60), "events": [{"name": "event"}], "attributes": [attribute("output.value", json!({"stringValue": text(8)})), attribute("list", list)]})
}

fn export(spans: impl Iterator<Item = (usize, Value)>) -> Value {
    let spans = Vec::from_iter(spans.map(|(number, mut span)| {
        (span["traceId"], span["spanId"]) = (TRACE.into(), format!("{number:016x}").into());
        span["startTimeUnixNano"] = number.into();
        span
    }));
    let resource = json!({"attributes": [attribute("service.name", json!({"stringValue": "planner"}))]});
    json!({"body": {"resourceSpans": [{"resource": resource, "scopeSpans": [{"scope": {"name": "scope"}, "spans": spans}]}]}})
}

fn tool(name: &str, arguments: &Value) -> Value {
    json!({"jsonrpc": "2.0", "id": "i".repeat(100), "method": "tools/call", "params": {"name": name, "arguments": arguments}})
}

/// Routes as `/openapi.json` names them, each with the `url` parameters and the `body` of a request.
fn reads() -> Vec<(&'static str, Value)> {
    let (q, measures) = ("NOT absent ", ["traces", "distinct(@output.value)", "p50(@list)"]);
    let table = |by| json!({"body": {"limit": 0, "aggregate": {"by": [by], "limit": 3, "interval_ms": 9, "measures": measures}}});
    vec![
        ("POST /v1/search", json!({"body": {"q": q, "limit": 10, "fields": ["list"], "service": "planner"}})),
        ("POST /v1/search", json!({"body": {"q": "TRACE(event THEN event) ", "group_by": "trace", "count": true}})),
        (
            "POST /v1/search",
            json!({"body": {"count_by": ["name", "@list"], "sum": ["@list"], "histogram_interval_ms": 9}}),
        ),
        ("POST /v1/search", table("name")),
        ("POST /v1/search", table("TRACE(@service.name)")),
        ("POST /v1/jobs", json!({"body": {"search": {"q": q, "limit": 10, "count_by": ["name"]}}})),
        ("GET /v1/jobs", json!({})),
        ("GET /v1/fields", json!({})),
        ("GET /v1/unsealed", json!({})),
        ("GET /v1/traces/{trace_id}", json!({})),
        ("GET /v1/traces/{trace_id}", json!({"url": {"view": "outline", "limit": 10}})),
        ("GET /v1/traces/{trace_id}/transcript", json!({"url": {"text_bytes": 1_000}})),
        ("GET /v1/traces/{trace_id}/spans/{span_id}", json!({})),
        ("GET /v1/traces/{trace_id}/spans/{span_id}/messages", json!({})),
        ("GET /v1/traces/{trace_id}/spans/{span_id}/values", json!({"url": {"skip": 1, "limit": 1}})),
        (
            "GET /v1/traces/{trace_id}/spans/{span_id}/value",
            json!({"url": {"field": "service.name", "length": 1_000, "find": "plan"}}),
        ),
        ("POST /v1/traces/{trace_id}/spans/{span_id}/matches", json!({"body": {"q": "event "}})),
        ("POST /v1/export", json!({"body": {"trace_ids": [TRACE]}})),
        ("GET /v1/traces/{trace_id}/annotations", json!({})),
        ("GET /v1/annotations", json!({})),
        ("POST /v1/export/annotations", json!({"body": {"trace_ids": [TRACE]}})),
        ("POST /mcp", json!({"body": tool("search", &json!({"q": q, "fields": ["list"]}))})),
        ("POST /mcp", json!({"body": tool("count", &json!({"count_by": ["name"]}))})),
    ]
}

fn writes() -> Vec<(&'static str, Value)> {
    let record = json!({"traceId": TRACE, "body": {"stringValue": "a line"}, "attributes": span(1)["attributes"]});
    let note = json!({"trace_id": TRACE, "name": "n", "value": "text", "comment": "text"});
    vec![
        ("POST /v1/annotations", json!({"body": {"annotations": [note]}})),
        ("POST /v1/logs", json!({"body": {"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]}})),
        ("POST /v1/traces", export([(1, span(1))].into_iter())),
        ("DELETE /v1/traces/{trace_id}", json!({})),
    ]
}

const OF_A_JOB: [&str; 2] = ["GET /v1/jobs/{id}", "DELETE /v1/jobs/{id}"];

/// A key's requests to one node.
#[derive(Clone)]
struct Caller {
    http: reqwest::Client,
    url: String,
    key: String,
}

impl Caller {
    async fn of_new_team(trial: &mut Trial) -> Self {
        let http = reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
        Self { http, key: trial.team().await.api_key, url: trial.client.urls()[0].clone() }
    }

    /// Returns the status and the body of the reply.
    async fn try_once(&self, route: &str, request: &Value) -> (u16, bytes::Bytes) {
        let (method, path) = route.split_once(' ').unwrap();
        let pairs = request["url"].as_object().into_iter().flatten().map(|(name, value)| format!("{name}={value}"));
        let (path, query) =
            (path.replace("{trace_id}", TRACE).replace("{span_id}", SPAN), Vec::from_iter(pairs).join("&"));
        let url = format!("{}{path}?{}", self.url, query.replace('"', ""));
        let mut call =
            self.http.request(method.parse::<Method>().unwrap(), url.trim_end_matches('?')).bearer_auth(&self.key);
        call = call.header("accept", "application/json, text/event-stream");
        call = call.header("cookie", request["cookie"].as_str().unwrap_or_default());
        let reply = if let Some(body) = request.get("body") { call.json(body) } else { call }.send().await.unwrap();
        (reply.status().as_u16(), reply.bytes().await.unwrap())
    }

    /// The same, after any retries. A job is then read and deleted, since a team may keep only so many.
    async fn send(&self, route: &str, request: &Value) -> (u16, bytes::Bytes) {
        let (status, body) = self.until_taken(route, request).await;
        if (route, status) == ("POST /v1/jobs", 200) {
            let started: Value = serde_json::from_slice(&body).unwrap();
            let [read, delete] = OF_A_JOB.map(|route| route.replace("{id}", started["id"].as_str().unwrap()));
            assert_eq!(self.until_taken(&read, &json!({"url": {"wait_ms": 30_000}})).await.0, 200);
            assert_eq!(self.until_taken(&delete, &json!({})).await.0, 204);
        }
        (status, body)
    }

    async fn until_taken(&self, route: &str, request: &Value) -> (u16, bytes::Bytes) {
        let tries = async {
            loop {
                match self.try_once(route, request).await {
                    (429 | 503, _) => tokio::time::sleep(PATIENCE / 1_000).await,
                    reply => return reply,
                }
            }
        };
        tokio::time::timeout(PATIENCE, tries).await.expect(route)
    }

    async fn answer(&self, route: &str, request: &Value) -> bytes::Bytes {
        let (status, body) = self.send(route, request).await;
        assert_eq!(status, 200, "{route}: {}", String::from_utf8_lossy(&body));
        body
    }

    async fn json(&self, route: &str, request: Value) -> Value {
        serde_json::from_slice(&self.answer(route, &request).await).unwrap()
    }
}

#[test]
fn each_length_and_count_of_each_request() {
    trial(101, async |trial| {
        let (caller, requests) = (Caller::of_new_team(trial).await, [reads(), writes()].concat());
        let routes = BTreeSet::from_iter(requests.iter().map(|(route, _)| *route).chain(OF_A_JOB));
        for (path, methods) in caller.json("GET /openapi.json", json!({})).await["paths"].as_object().unwrap() {
            for route in methods.as_object().unwrap().keys().map(|method| format!("{} {path}", method.to_uppercase())) {
                let is_of_team = path.starts_with("/v1/") && !path.starts_with("/v1/admin/");
                assert!(!is_of_team || routes.contains(&route[..]), "add a request for {route}");
            }
        }
        caller.answer("POST /v1/traces", &export((1..=9).map(|number| (number, span(number))))).await;
        for (route, mut request) in requests {
            request["cookie"] = "c".repeat(50).into();
            caller.answer(route, &request).await;
            for (place, request) in stretchings(&request) {
                let all_at_once = async |_: &Trial| {
                    for (status, _) in join_all((0..CLIENTS).map(|_| caller.send(route, &request))).await {
                        assert!([200, 400, 404].contains(&status), "{route}, {place}: {status}");
                    }
                };
                trial.judge(format!("{route}, {place}"), 0, all_at_once).await;
            }
        }
    });
}

#[test]
fn each_length_and_count_of_the_spans_that_are_read() {
    const SPANS: usize = 200;
    trial(102, async |trial| {
        for place in ["/name", "/events", "/attributes/0/value/stringValue", "/attributes/1/value/arrayValue/values"] {
            let caller = Caller::of_new_team(trial).await;
            let stretched =
                |number| (number, stretchings(&span(number)).into_iter().find(|(at, _)| at == place).unwrap().1);
            for first in (1..=SPANS).step_by(20) {
                caller.answer("POST /v1/traces", &export((first..first + 20).map(stretched))).await;
            }
            trial.client.flush(ADMIN_TOKEN).await.unwrap();
            trial.until_merged().await;
            for (route, request) in reads() {
                let read = async |_: &Trial| drop(caller.answer(route, &request).await);
                trial.judge(format!("{place}, {route}, {:.80}", request.to_string()), 0, read).await;
            }
        }
    });
}

#[test]
fn each_length_of_the_searches_that_wait() {
    trial(103, async |trial| {
        let caller = Caller::of_new_team(trial).await;
        let search = json!({"after": caller.json("POST /v1/search", json!({})).await["snapshot"], "wait_ms": 4_000});
        let request = json!({"cookie": "c".repeat(50), "body": tool("search", &search)});
        let lengths =
            stretchings(&request).into_iter().filter(|(place, _)| ["/cookie", "/body/id"].contains(&&place[..]));
        for (place, request) in lengths {
            // Until it waits, a request has only its connection's allowance. So they come one by one.
            let follow = async |number: u32| {
                tokio::time::sleep(std::time::Duration::from_millis(10) * number).await;
                caller.answer("POST /mcp", &request).await;
            };
            trial
                .judge(format!("waiting, {place}"), 0, async |_: &Trial| drop(join_all((0..300).map(follow)).await))
                .await;
        }
    });
}
