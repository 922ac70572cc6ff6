//! The same reads through each interface: the HTTP API, the MCP tools and the command line.

use std::time::Instant;

use anyhow::{Context, bail, ensure};
use hyper::header;
use serde::Deserialize;
use serde_json::{Value, from_value, json};
use tokio::process::Command;

use crate::client::{Call, Entry, Failure, Hit, Reply, Search, Stats, Status, Team, Transcript, Tried};
use crate::cluster::Cluster;
use crate::figures::percentile;
use crate::queries::Ask;
use crate::volley::Shot;

/// How much of a value is read at a time. It fits the tools' default budget, however much of it is escaped.
pub const PART_BYTES: usize = 4096;

/// An interface.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Via {
    Http,
    Mcp,
    Cli,
}

impl Via {
    pub const ALL: [Via; 3] = [Via::Http, Via::Mcp, Via::Cli];
}

/// Prints one feature's milliseconds through each interface that has it.
pub fn print_row(feature: &str, times: &[(Via, f64)]) {
    let cell = |via: Via| {
        let own = || times.iter().filter(move |(of, _)| *of == via).map(|(_, time)| *time);
        own().next()?;
        Some(format!("{via:?} {:.0} ({:.0})", percentile(own(), 0.5), percentile(own(), 1.0)))
    };
    println!("{feature}, median (slowest) in ms: {}", Vec::from_iter(Via::ALL.into_iter().filter_map(cell)).join(", "));
}

/// A team's investigator, at one interface.
#[derive(Clone, Copy)]
pub struct User<'a> {
    pub cluster: &'a Cluster,
    pub team: &'a Team,
    pub via: Via,
}

/// A page of an outline.
#[derive(Deserialize)]
pub struct Outline {
    pub spans: Vec<Hit>,
    pub next_cursor: Option<String>,
}

impl User<'_> {
    async fn get(&self, path: String) -> Result<Value, Failure> {
        self.cluster.client.json(&Call::get(path, &self.team.api_key)).await
    }

    /// A tool's reply, with its recorded text beside its other members.
    async fn tool(&self, name: &str, arguments: Value) -> anyhow::Result<Value> {
        let params = json!({"name": name, "arguments": arguments});
        let body = json!({"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": params});
        let call = Call::post("/mcp", &self.team.api_key, &body);
        let reply: Value =
            self.cluster.client.json(&call.with(header::ACCEPT, "application/json, text/event-stream")).await?;
        let text = reply["result"]["content"][0]["text"].as_str().with_context(|| format!("{name} gave {reply}"))?;
        let mut reply: Value = serde_json::from_str(text)?;
        let Value::Object(data) = reply["untrusted_trace_data"].take() else { bail!("{name} gave {text}") };
        data.into_iter().for_each(|(member, value)| reply[member] = value);
        Ok(reply)
    }

    /// What a command prints.
    pub async fn command(&self, words: &[&str]) -> anyhow::Result<String> {
        let client = &self.cluster.client;
        let mut command = Command::new(self.cluster.binary()?);
        command.args(words).args(["--url", &client.urls()[client.next_node()]]);
        command.env("TIDEWRACK_API_KEY", &self.team.api_key).env("TIDEWRACK_ADMIN_TOKEN", self.cluster.admin_token());
        let output = command.output().await?;
        ensure!(
            output.status.success(),
            "`tidewrack {}` failed: {}",
            words[0],
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Makes a search that has no filters. One without hits goes to the tool that counts.
    pub async fn search(&self, ask: Ask) -> anyhow::Result<Shot> {
        let (search, sent) = (&ask.search, Instant::now());
        let mut reply = match self.via {
            Via::Http => return Ok(Shot::fire(&self.cluster.client, self.team, ask, sent).await),
            Via::Mcp if search.limit > 0 => self.tool("search", json!(search)).await?,
            Via::Mcp => {
                let Search { q, group_by, histogram_interval_ms, count_by, aggregate, .. } = search;
                let facets = json!({"q": q, "group_by": group_by, "histogram_interval_ms": histogram_interval_ms, "count_by": count_by, "aggregate": aggregate, "max_bytes": 128_000});
                let mut reply = self.tool("count", facets).await?;
                reply["hits"] = json!([]);
                reply
            }
            Via::Cli => {
                let mut words = vec!["search".to_owned(), "--json".into(), format!("--limit={}", search.limit)];
                words.extend(search.count.then(|| "--count".into()));
                words.extend(search.group_by.map(|_| "--by-trace".into()));
                words.extend(search.histogram_interval_ms.map(|ms| format!("--histogram={ms}ms")));
                words.extend(search.count_by.iter().map(|dimension| format!("--count-by={dimension}")));
                if let Some(table) = &search.aggregate {
                    words.extend(table.by.iter().map(|key| format!("--by={key}")));
                    words.extend(table.measures.iter().map(|measure| format!("--measure={measure}")));
                    words.extend(table.interval_ms.map(|ms| format!("--interval={ms}ms")));
                    words.push(format!("--rows={}", table.limit));
                }
                words.push(search.q.clone());
                serde_json::from_str(&self.command(&Vec::from_iter(words.iter().map(String::as_str))).await?)?
            }
        };
        reply["stats"] = json!(Stats::default());
        let tried = Tried { result: Ok(from_value::<Reply>(reply)?), attempts: 1, refusals: 0, first_refusal: None };
        Ok(Shot { ask, due: sent, sent, received: Instant::now(), tried })
    }

    /// All of the team's fields.
    pub async fn fields(&self) -> anyhow::Result<Vec<String>> {
        match self.via {
            Via::Http => Ok(from_value(self.get("/v1/fields".into()).await?["fields"].take())?),
            Via::Cli => Ok(self.command(&["fields"]).await?.lines().map(String::from).collect()),
            Via::Mcp => {
                let mut fields: Vec<String> = Vec::new();
                loop {
                    let mut page = self.tool("list_fields", json!({"skip": fields.len()})).await?;
                    fields.extend(from_value::<Vec<String>>(page["fields"].take())?);
                    if page["next_skip"].is_null() {
                        return Ok(fields);
                    }
                }
            }
        }
    }

    /// A page of a trace's outline: 1,000 spans, or what fits a tool's budget. The command line has no pages.
    pub async fn outline(&self, trace: &str, cursor: Option<&str>) -> anyhow::Result<Outline> {
        let after = cursor.map(|cursor| format!("&cursor={cursor}")).unwrap_or_default();
        Ok(from_value(match self.via {
            Via::Mcp => self.tool("outline", json!({"trace_id": trace, "cursor": cursor})).await?,
            _ => self.get(format!("/v1/traces/{trace}?view=outline&limit=1000{after}")).await?,
        })?)
    }

    /// All of a trace's transcript, with texts of up to 100,000 bytes whole.
    pub async fn transcript(&self, trace: &str) -> anyhow::Result<Vec<Entry>> {
        let (mut entries, mut cursor) = (Vec::new(), None);
        loop {
            let after = cursor.as_ref().map(|cursor| format!("&cursor={cursor}")).unwrap_or_default();
            let arguments = json!({"trace_id": trace, "cursor": cursor, "text_bytes": 100_000, "max_bytes": 128_000});
            let page: Transcript = from_value(match self.via {
                Via::Http => self.get(format!("/v1/traces/{trace}/transcript?text_bytes=100000{after}")).await?,
                Via::Mcp => self.tool("transcript", arguments).await?,
                Via::Cli => {
                    let lines = self.command(&["trace", trace, "--transcript", "--json"]).await?;
                    return Ok(lines.lines().map(serde_json::from_str).collect::<Result<_, _>>()?);
                }
            })?;
            entries.extend(page.entries);
            let Some(next) = page.next_cursor else { return Ok(entries) };
            cursor = Some(next);
        }
    }

    /// Part of a span's first value of a field. The command line has no ranges.
    pub async fn value(&self, span: &Hit, field: &str, offset: usize) -> anyhow::Result<String> {
        let Hit { trace_id, span_id, .. } = span;
        let mut part = match self.via {
            Via::Mcp => {
                let range = json!({"trace_id": trace_id, "span_id": span_id, "field": field, "offset": offset, "length": PART_BYTES});
                self.tool("read_value", range).await?
            }
            _ => {
                let range = format!("field={field}&offset={offset}&length={PART_BYTES}");
                self.get(format!("/v1/traces/{trace_id}/spans/{span_id}/value?{range}")).await?
            }
        };
        Ok(from_value(part["text"].take())?)
    }

    /// The cluster's status. The tools have none.
    pub async fn status(&self) -> anyhow::Result<Status> {
        match self.via {
            Via::Cli => Ok(serde_json::from_str(&self.command(&["status", "--json"]).await?)?),
            _ => self.cluster.status().await,
        }
    }
}
