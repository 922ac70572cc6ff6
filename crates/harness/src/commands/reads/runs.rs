//! A run as a table and as a transcript, which are held against the spans that were sent.

use std::time::Instant;

use anyhow::ensure;
use prost::Message;
use serde_json::{Value, json};

use super::interfaces::{User, Via, print_row};
use crate::bench::Bench;
use crate::client::{Entry, Search};
use crate::figures::{self, ms};
use crate::generate::KEPT_OUTPUT;
use crate::oracle::hit_of;
use crate::oracle::text::{readings, values};
use crate::otlp::Record;
use crate::queries::Ask;
use crate::rng::Rng;

const COLUMNS: [&str; 5] = ["call.model", "call.input_tokens", "call.tool", "span.root", "span.duration_ms"];

/// Times `each` runs of the largest team through each interface that has the feature.
pub async fn run(bench: &Bench, users: &[User<'_>; 3], each: usize) -> anyhow::Result<()> {
    let (spans, mut rng, [http, _, cli]) = (&bench.spans[0], Rng::new(&[bench.run, 7]), users);
    let (mut shots, mut tables, mut transcripts) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..each {
        let q = format!("@span.trace_id:={}", hex::encode(&spans.any_trace(&mut rng)?[0].span.trace_id));
        let started = Instant::now();
        let table = cli.command(&["export", &q, "-n=1000", "--table=jsonl", "--fields", &COLUMNS.join(",")]).await?;
        tables.push((Via::Cli, ms(started.elapsed())));
        let search = Search { limit: 1000, fields: COLUMNS.map(String::from).into(), ..Search::new(q) };
        let shot = http.search(Ask { team: 0, label: "a table's rows", search }).await?;
        let hits = shot.tried.result.as_ref().map_or(&[][..], |reply| &reply.hits);
        ensure!(table.lines().count() == hits.len(), "a table of {} spans is {table}", hits.len());
        for (line, hit) in table.lines().zip(hits) {
            let row: Value = serde_json::from_str(line)?;
            let own = [("span_id", &hit.span_id), ("name", &hit.name), ("status", &hit.status)];
            let cells = COLUMNS.map(|name| (name, json!(hit.fields.get(name).and_then(|values| values.first()))));
            let mut cells = cells.into_iter().chain(own.map(|(name, text)| (name, json!(text))));
            ensure!(cells.all(|(name, cell)| row[name] == cell), "{hit:?} has the row {line}");
        }
        shots.push(shot);
    }
    figures::require_exact(&bench.judge(&shots)?)?;
    print_row("a run as a table", &tables);

    // Only of a generated run whose calls repeat its history word for word is it known what each span adds.
    let runs = (0..spans.traces()).filter(|_| spans.fixed.is_empty() && spans.model.repetition >= 1.0);
    let is_cut = |record: &Record| !is_chat(record) && record.span.encoded_len() > KEPT_OUTPUT;
    // The generator's tools declare no kind in OpenLLMetry's style, so they are mere steps.
    let is_step = |record: &Record| record.span.attributes.iter().any(|it| it.key == "traceloop.entity.name");
    let is_known = |run: &Vec<Record>| !run.is_empty() && !run.iter().any(|it| is_cut(it) || is_step(it));
    let runs = runs.map(|index| spans.trace(index)).filter(is_known);
    for (run, user) in runs.zip(users.iter().cycle().take(each * users.len())) {
        let started = Instant::now();
        let entries = user.transcript(&hex::encode(&run[0].span.trace_id)).await?;
        transcripts.push((user.via, ms(started.elapsed())));
        require_transcript(&entries, &run)?;
    }
    print_row("a run as a transcript", &transcripts);
    Ok(())
}

fn is_chat(record: &Record) -> bool {
    record.span.name.starts_with("chat ")
}

/// The run's spans are in the order of their ends. Its root has an agent's name and a tool's keys, so its answer may be of any kind.
/// Its input is the question, which the first call has.
fn require_transcript(entries: &[Entry], run: &[Record]) -> anyhow::Result<()> {
    let root = run.iter().find(|record| record.span.parent_span_id.is_empty());
    let mut expected = vec![(&run[0], "system"), (&run[0], "user")];
    for record in run {
        if is_chat(record) {
            expected.push((record, "assistant"));
        } else if record.span.parent_span_id.is_empty() {
            expected.push((record, "any"));
        } else {
            expected.extend([(record, "tool_call"), (record, "tool_result")]);
            expected.extend((hit_of(record).status == "error").then_some((record, "error")));
        }
    }
    let wanted = Vec::from_iter(expected.iter().map(|&(record, kind)| (hex::encode(&record.span.span_id), kind)));
    let is_root = |entry: &Entry| root.is_some_and(|root| hex::encode(&root.span.span_id) == entry.span_id);
    let found =
        Vec::from_iter(entries.iter().map(|it| (it.span_id.clone(), if is_root(it) { "any" } else { &it.kind })));
    ensure!(found == wanted, "a transcript has {found:?} in place of {wanted:?}");
    for (entry, (record, _)) in entries.iter().zip(expected) {
        let (said, mut is_there) = (Vec::from_iter(readings(&entry.text)), false);
        let has = |value: &str| said.iter().any(|said| !said.is_empty() && value.contains(&**said));
        values(record, |_, value| is_there = is_there || readings(value).any(|value| has(&value)));
        ensure!(is_there, "the text of a transcript's {} is not in its span {}", entry.kind, entry.span_id);
    }
    Ok(())
}
