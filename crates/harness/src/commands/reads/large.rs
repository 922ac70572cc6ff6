//! One large trace: read whole, in outline, page by page, and a part of a value at a time.

use std::time::Instant;

use anyhow::{Context, ensure};
use prost::Message;
use tokio::task::block_in_place;

use super::interfaces::{Outline, PART_BYTES, User, Via, print_row};
use super::time_trace;
use crate::bench::Bench;
use crate::client::{Call, Hit, PATIENCE};
use crate::corpus::Size;
use crate::feed::{self, Shape};
use crate::figures::{mb, ms};
use crate::oracle::text::values;
use crate::oracle::{hit_of, key_of};
use crate::otlp::Record;
use crate::rng::Rng;

/// Saves the spans as one trace of a new team, seals them, and reads them back in every way.
pub async fn run(bench: &Bench, number: usize, mut spans: Vec<Record>, each: usize) -> anyhow::Result<()> {
    let (client, team) = (&bench.cluster.client, bench.cluster.team(&format!("large-{}-{number}", bench.run)).await?);
    let id = spans[0].span.trace_id.clone();
    spans.iter_mut().for_each(|record| record.span.trace_id.clone_from(&id));
    let (_pinned, size, started) = (bench.cluster.pin_load()?, Size::of(&spans), Instant::now());
    feed::send_all(client, &team, &spans, Shape { in_flight: 8, ..Shape::BULK }).await?;
    println!("a trace of {:.0} MB and {} spans, saved in {:.0} ms:", mb(size.bytes), size.spans, ms(started.elapsed()));
    bench.cluster.settle().await?;

    let [http, mcp, cli] = Via::ALL.map(|via| User { cluster: &bench.cluster, team: &team, via });
    let mut expected: Vec<Hit> = spans.iter().map(hit_of).collect();
    expected.sort_by_cached_key(key_of);
    // Reading it whole comes last, since that fills the caches.
    parts([http, mcp], &spans, each).await?;
    pages([http, mcp], &expected, each).await?;
    outlines(cli, &expected).await?;
    let reading = time_trace(client, &team, spans).await?;
    println!("  read whole in {reading:.0} ms, {:.0} MB/s", mb(size.bytes) / reading * 1e3);
    Ok(())
}

/// Reads from the longest value of random spans, and then of the largest span.
async fn parts(users: [User<'_>; 2], spans: &[Record], each: usize) -> anyhow::Result<()> {
    let largest = spans.iter().max_by_key(|record| record.span.encoded_len()).context("the trace is empty")?;
    let of_largest = format!("  a part of its largest span, of {:.1} MB", mb(largest.span.encoded_len() as u64));
    let mut rng = Rng::new(&[7]);
    for (feature, only) in [("  a part of a value", None), (&*of_largest, Some(largest))] {
        let mut times = Vec::new();
        for user in users.iter().cycle().take(each * users.len()) {
            let record = only.unwrap_or_else(|| rng.pick(spans));
            let (field, value) = longest_value(record);
            let (offset, started) = (value.floor_char_boundary(rng.below(value.len().max(1))), Instant::now());
            let part = user.value(&hit_of(record), &field, offset).await?;
            times.push((user.via, ms(started.elapsed())));
            let sent = &value[offset..value.floor_char_boundary(offset + PART_BYTES)];
            ensure!(part == sent, "{:?} read {part:?} of {field} at {offset}, not {sent:?}", user.via);
        }
        print_row(feature, &times);
    }
    Ok(())
}

/// Of the values that are the first of their field.
fn longest_value(record: &Record) -> (String, String) {
    let mut firsts = std::collections::BTreeMap::new();
    values(record, |field, value| _ = firsts.entry(field.to_owned()).or_insert_with(|| value.to_owned()));
    firsts.into_iter().max_by_key(|(_, value)| value.len()).unwrap_or_default()
}

async fn pages(users: [User<'_>; 2], expected: &[Hit], each: usize) -> anyhow::Result<()> {
    let mut times = Vec::new();
    for user in users {
        let (mut cursor, mut rest) = (None, expected);
        for _ in 0..each {
            let started = Instant::now();
            let page = user.outline(&expected[0].trace_id, cursor.as_deref()).await?;
            times.push((user.via, ms(started.elapsed())));
            rest = rest.strip_prefix(&page.spans[..]).context("a page of the outline is wrong")?;
            ensure!(
                rest.is_empty() || (page.next_cursor.is_some() && !page.spans.is_empty()),
                "the outline ends early"
            );
            cursor = page.next_cursor.filter(|_| !rest.is_empty());
            rest = if cursor.is_some() { rest } else { expected };
        }
    }
    print_row("  a page of its outline", &times);
    Ok(())
}

async fn outlines(cli: User<'_>, expected: &[Hit]) -> anyhow::Result<()> {
    let id = &expected[0].trace_id;
    let (call, started) = (Call::get(format!("/v1/traces/{id}?view=outline"), &cli.team.api_key), Instant::now());
    let body = cli.cluster.client.call(&call, 10 * PATIENCE, 10 * PATIENCE).await.result?;
    let by_http = ms(started.elapsed());
    ensure!(block_in_place(|| serde_json::from_slice::<Outline>(&body))?.spans == expected, "the outline is wrong");

    let started = Instant::now();
    let tree = cli.command(&["trace", id]).await?;
    let by_command = ms(started.elapsed());
    let mut shown: Vec<&str> = tree.lines().filter_map(|line| line.split(' ').next()).collect();
    let mut sent: Vec<&str> = expected.iter().map(|hit| &*hit.span_id).collect();
    [&mut shown, &mut sent].into_iter().for_each(|ids| ids.sort_unstable());
    ensure!(shown == sent, "the tree does not have each span once");
    print_row("  its whole outline", &[(Via::Http, by_http), (Via::Cli, by_command)]);
    Ok(())
}
