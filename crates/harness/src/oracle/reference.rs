//! Checks the oracle itself against a second implementation of matching, written in Python.
//!
//! That file must define `parse(query)`, `searchable(span, resource)` and `matches(parsed, searchable, trace)`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, bail, ensure};
use rayon::prelude::*;

use super::{Matcher, hit_of};
use crate::otlp::{Format, Record};

/// The environment variable that names the reference's file.
pub const VARIABLE: &str = "TIDEWRACK_REFERENCE";

/// Fails unless the oracle and the reference agree on every query and span. Returns the number of matches.
pub fn compare(reference: &Path, queries: &[&str], spans: &[Record]) -> anyhow::Result<usize> {
    // The reference has neither of these.
    let queries = &Vec::from_iter(
        queries.iter().copied().filter(|it| !["REGEX(", " THEN ", "HAVING "].iter().any(|form| it.contains(form))),
    );
    let matcher = Matcher::new(queries.iter().copied())?;
    let mut spans = spans.to_vec();
    spans.sort_by(|a, b| a.span.trace_id.cmp(&b.span.trace_id));
    let traces: Vec<&[Record]> = spans.chunk_by(|a, b| a.span.trace_id == b.span.trace_id).collect();
    let compare_part = |traces: &[&[Record]]| {
        let spans = &traces.concat();
        let folder = tempfile::tempdir()?;
        let (queries_path, spans_path) = (folder.path().join("queries"), folder.path().join("spans"));
        let mut line = Vec::new();
        Format::Jsonl.write(spans, &mut line)?;
        std::fs::write(&spans_path, line)?;
        std::fs::write(&queries_path, serde_json::to_vec(queries)?)?;
        let mut python = Command::new("python3");
        python.args(["-c", include_str!("reference.py")]).args([reference, &queries_path, &spans_path]);
        let output = python.output().context("running python3")?;
        ensure!(output.status.success(), "the reference failed: {}", String::from_utf8_lossy(&output.stderr));
        let answers = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Vec<u32>>();
        let answers = answers.collect::<Result<Vec<_>, _>>()?;
        ensure!(answers.len() == spans.len(), "the reference answered for {} of {} spans", answers.len(), spans.len());
        let ours = traces.iter().flat_map(|trace| {
            matcher.in_trace(trace.iter().map(|it| (it.span.start_time_unix_nano, matcher.leaves_in(it))).collect())
        });
        for ((record, theirs), ours) in spans.iter().zip(&answers).zip(ours) {
            if let Some(&query) = ours.iter().chain(theirs).find(|query| ours.contains(query) != theirs.contains(query))
            {
                let (text, hit) = (queries[query as usize], hit_of(record));
                bail!("for {text:?} the oracle says {}, unlike the reference, on {hit:?}", ours.contains(&query));
            }
        }
        Ok(answers.iter().map(Vec::len).sum::<usize>())
    };
    traces.par_chunks(traces.len().div_ceil(4 * rayon::current_num_threads()).max(1)).map(compare_part).sum()
}
