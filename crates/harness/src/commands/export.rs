//! `export`: the burst's corpus, live traffic and searches as files, so that another system can be measured on them.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

use rayon::prelude::*;
use serde_json::json;

use crate::bench::team_name;
use crate::corpus::{Recipe, Spans};
use crate::generate::Stream;
use crate::oracle::{Matcher, hit_of, key_of, text};
use crate::otlp::{Format, Record};
use crate::queries::{self, Ask, Kind};
use crate::rng::zipf_shares;
use crate::units::parse_bytes;

/// Options of `export`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The folder to write: `TEAM.spans`, `TEAM.live` and `searches.jsonl`.
    #[arg(long)]
    out: PathBuf,
    #[arg(long, value_enum, default_value = "protobuf")]
    format: Format,
    /// Instead of OTLP, write each span as a line of JSON: its ids, times, name, status and decoded `text` values.
    #[arg(long, conflicts_with = "format")]
    documents: bool,
    /// How much of the traffic that follows the corpus to write.
    #[arg(long, value_parser = parse_bytes, default_value = "0")]
    live: u64,
    /// How many searches to write: three bursts by default.
    #[arg(long, default_value_t = 1800)]
    searches: usize,
    /// Seeds the searches. `burst` uses the number of earlier runs on its folder.
    #[arg(long, default_value_t = 0)]
    run: u64,
    #[command(flatten)]
    recipe: Recipe,
}

impl Options {
    fn write(&self, records: &[Record], out: &mut impl Write) -> anyhow::Result<()> {
        if !self.documents {
            return self.format.write(records, out);
        }
        for record in records {
            let (hit, mut values) = (hit_of(record), Vec::new());
            text::values(record, |_, value| values.push(text::uncoloured(&text::decoded(value)).into_owned()));
            let document = json!({
                "trace_id": hit.trace_id, "span_id": hit.span_id, "name": hit.name, "status": hit.status,
                "start": hit.start_time_unix_nano, "end": hit.end_time_unix_nano, "text": values,
            });
            serde_json::to_writer(&mut *out, &document)?;
            out.write_all(b"\n")?;
        }
        Ok(())
    }

    fn write_team(&self, spans: &Spans, live: u64) -> anyhow::Result<()> {
        let create = |extension| File::create(self.out.join(team_name(spans.team as usize)).with_extension(extension));
        let mut out = BufWriter::new(create("spans")?);
        spans.fixed.iter().try_for_each(|trace| self.write(trace, &mut out))?;
        let mut stream = Stream::new(spans.model, spans.team);
        while stream.position() < spans.ends.end {
            self.write(&stream.batch(1_000_000, spans.ends.end).spans, &mut out)?;
        }
        out.flush()?;
        let (mut out, mut written) = (BufWriter::new(create("live")?), 0);
        while written < live {
            let batch = stream.batch(250_000, u64::MAX);
            self.write(&batch.spans, &mut out)?;
            written += batch.bytes;
        }
        Ok(out.flush()?)
    }
}

/// Each of a team's searches as a line, with its number, and its total and newest 20 hits in the corpus alone.
fn lines(spans: &Spans, asks: &[Ask]) -> anyhow::Result<Vec<(usize, String)>> {
    let own: Vec<(usize, &Ask)> = asks.iter().enumerate().filter(|(_, ask)| ask.team == spans.team as usize).collect();
    let matcher = Matcher::new(own.iter().map(|(_, ask)| ask.search.q.as_str()))?;
    let row = |record: &Record| (key_of(&hit_of(record)), matcher.matches(record));
    let mut rows: Vec<_> =
        (0..spans.traces()).into_par_iter().flat_map_iter(|index| spans.map_trace(index, row)).collect();
    rows.sort_unstable();
    let line = |(query, (number, ask)): (usize, &(usize, &Ask))| {
        let matches = rows.iter().rev().filter(|(_, matches)| matches.binary_search(&(query as u32)).is_ok());
        let newest: Vec<String> = matches.clone().take(20).map(|(key, _)| format!("{:016x}", key.2)).collect();
        let (team, total) = (team_name(ask.team), matches.count());
        let line = json!({"team": team, "kind": ask.label, "search": ask.search, "total": total, "newest": newest});
        (*number, format!("{line}\n"))
    };
    Ok(own.iter().enumerate().map(line).collect())
}

/// Writes the folder.
pub fn run(options: &Options) -> anyhow::Result<()> {
    std::fs::create_dir_all(&options.out)?;
    let teams = options.recipe.build()?;
    let spans: Vec<&Spans> = teams.iter().map(|(spans, _)| spans).collect();
    let asks = queries::incident(&spans, &Kind::ALL, options.searches, options.run)?;
    let of_team = |(spans, share): (&&Spans, f64)| {
        options.write_team(spans, (options.live as f64 * share) as u64)?;
        lines(spans, &asks)
    };
    let teams_lines = spans.par_iter().zip(zipf_shares(spans.len())).with_max_len(1).map(of_team);
    let mut lines = teams_lines.collect::<anyhow::Result<Vec<_>>>()?.concat();
    lines.sort_unstable();
    std::fs::write(options.out.join("searches.jsonl"), lines.into_iter().map(|(_, line)| line).collect::<String>())?;
    for (index, (_, size)) in teams.iter().enumerate() {
        println!("{} {} spans {} bytes", team_name(index), size.spans, size.bytes);
    }
    Ok(())
}
