//! `tidewrack trace` and `tidewrack delete-trace`.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use reqwest::{Method, header};
use tidewrack_spans::{
    otlp::{self, Value},
    text::{Mode, Tokenizer},
};

use super::{
    client::{AsTeam, Broken, Client, Reply},
    search::headline,
    terminal::{self, Style, print},
};
use crate::api::{
    transcript::{Kind, MAX_TEXT, Transcript, TranscriptOptions},
    types::{Deletion, Hit, Outline},
};

/// Deeper spans are not indented further.
const MAX_INDENT: usize = 40;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// 32 hex digits
    trace_id: String,
    /// Show this span's values instead of the tree
    span_id: Option<String>,
    /// Show its messages and tool calls in order, without the history that each call repeats
    #[arg(long, conflicts_with = "span_id")]
    transcript: bool,
    /// Cut each text of the transcript after so many bytes
    #[arg(long, value_name = "N", requires = "transcript", default_value_t = MAX_TEXT)]
    text_bytes: usize,
    /// Print OTLP JSON, which `import` reads, or a line of JSON for each entry of the transcript
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    team: AsTeam,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.team.connect(false).await?;
    let mut path = vec!["traces", &args.trace_id];
    path.extend(args.span_id.iter().flat_map(|span| ["spans", span]));
    if args.transcript {
        return print_transcript(&client, &args).await;
    }
    if args.json {
        return super::download::print_line(super::download::whole(&client, &path).await?);
    }
    if args.span_id.is_some() {
        let read =
            async |reply: Reply| Ok(otlp::parse_saved(reply.bytes().await?).map_err(|it| Broken(it.to_string()))?);
        let spans = client.ask(Method::GET, &path, |it| it.header(header::ACCEPT, "application/x-protobuf"), read);
        return spans.await?.iter().try_for_each(print_values);
    }
    let Outline { spans, .. } =
        client.ask(Method::GET, &path, |request| request.query(&[("view", "outline")]), Reply::json).await?;
    let line = |&(index, depth): &(usize, usize)| {
        let span = &spans[index];
        let size = Style::Faint.paint(&ByteSize(span.size_bytes.unwrap_or(0)).to_string());
        let indent = "  ".repeat(depth.min(MAX_INDENT));
        format!("{}  {indent}{}  {size}\n", Style::Faint.paint(&span.span_id), headline(span))
    };
    // A write for each line would take as long as fetching them.
    let write = |lines: &[(usize, usize)]| terminal::write(String::from_iter(lines.iter().map(line)).as_bytes());
    tree_order(&spans).chunks(1024).try_for_each(write)?;
    super::annotate::list(&client, &args.trace_id).await
}

async fn print_transcript(client: &Client, args: &Args) -> Result<()> {
    let mut options = TranscriptOptions { text_bytes: Some(args.text_bytes), cursor: None };
    loop {
        let path = ["traces", &args.trace_id, "transcript"];
        let page: Transcript = client.ask(Method::GET, &path, |request| request.query(&options), Reply::json).await?;
        if page.entries.is_empty() {
            terminal::note("This trace has no messages, tool calls or errors.");
        }
        for entry in page.entries {
            if args.json {
                terminal::print_text(&serde_json::to_string(&entry)?)?;
                continue;
            }
            let kind = serde_json::to_string(&entry.kind)?.trim_matches('"').replace('_', " ");
            let style = if entry.kind == Kind::Error { Style::Bad } else { Style::Strong };
            let title = style.paint(format!("{kind} {}", entry.name).trim_end());
            let cut = entry.size_bytes.map(|size| format!("… [{size} bytes]")).unwrap_or_default();
            let indented = |text: &str| terminal::text(text.trim_end()).replace('\n', "\n    ");
            let run_with =
                entry.run_with.map(|it| format!("  {}\n    {}\n", Style::Faint.paint("run with"), indented(&it)));
            let (text, run_with) = (indented(&entry.text), run_with.unwrap_or_default());
            print(&format!("{title}  {}\n    {text}{cut}\n{run_with}", Style::Faint.paint(&entry.span_id)))?;
        }
        let Some(cursor) = page.next_cursor else { return Ok(()) };
        options.cursor = Some(cursor);
    }
}

fn print_values(span: &otlp::Span) -> Result<()> {
    let mut tokenizer = Tokenizer::new();
    let mut values = Vec::new();
    let add = |field: &str, value: Value<'_>| {
        let mut shown = String::new();
        match value {
            Value::Text { text, .. } => tokenizer.decode(text, Mode::of_whole(text), &mut shown),
            _ => shown = value.to_text().into_owned(),
        }
        values.push((Style::Strong.paint(field), terminal::text(&shown).replace('\n', "\n    ")));
    };
    span.shown_values(add);
    values.iter().try_for_each(|(field, value)| print(&format!("{field}: {value}")))
}

/// Every span once, with its depth, each after its parent. A span whose parent is missing is a root, and so is one
/// span of each cycle of parents.
fn tree_order(spans: &[Hit]) -> Vec<(usize, usize)> {
    let by_id: HashMap<&str, usize> = spans.iter().enumerate().rev().map(|(i, span)| (&*span.span_id, i)).collect();
    let parent = |i: usize| spans[i].parent_span_id.as_deref().and_then(|id| by_id.get(id)).copied();
    let mut children = vec![Vec::new(); spans.len()];
    (0..spans.len()).filter_map(|i| Some((parent(i)?, i))).for_each(|(parent, i)| children[parent].push(i));
    let (mut order, mut placed, mut climbed) = (Vec::new(), vec![false; spans.len()], vec![false; spans.len()]);
    for mut root in 0..spans.len() {
        if placed[root] {
            continue;
        }
        while let Some(above) = parent(root).filter(|_| !std::mem::replace(&mut climbed[root], true)) {
            root = above;
        }
        let mut stack = vec![(root, 0)];
        while let Some((i, depth)) = stack.pop() {
            if !std::mem::replace(&mut placed[i], true) {
                order.push((i, depth));
                stack.extend(children[i].iter().rev().map(|&child| (child, depth + 1)));
            }
        }
    }
    order
}

#[derive(Debug, clap::Args)]
pub struct DeleteArgs {
    /// 32 hex digits
    trace_id: String,
    /// Do it
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    team: AsTeam,
}

pub async fn delete(args: DeleteArgs) -> Result<()> {
    ensure!(args.yes, "this deletes every span of the trace for good; add --yes to do it");
    let (client, path) = (args.team.connect(false).await?, ["traces", &args.trace_id]);
    let Deletion { spans } = client.ask(Method::DELETE, &path, |request| request, Reply::json).await?;
    match spans {
        Some(0) => print(
            "This team had 0 spans of that trace. Check the id and the key, unless it was deleted before. \
             Spans that are sent for it from now on are dropped.",
        ),
        Some(spans) => print(&format!("Deleted {}.", terminal::count(spans, "span"))),
        None => print("Any spans of that trace are deleted. They could not be counted, so check the id and the key."),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn order(parents: impl IntoIterator<Item = Option<usize>>) -> Vec<(usize, usize)> {
        let span = |(id, parent): (usize, Option<usize>)| {
            serde_json::from_value(serde_json::json!({
                "trace_id": "", "span_id": id.to_string(), "parent_span_id": parent.map(|id| id.to_string()), "name": "",
                "service": "", "start_time_unix_nano": "0", "end_time_unix_nano": "0", "status": "unset",
            }))
            .unwrap()
        };
        tree_order(&Vec::from_iter(parents.into_iter().enumerate().map(span)))
    }

    #[test]
    fn orphans_and_cycles_are_shown_once() {
        assert_eq!(order([Some(2), Some(99), None, Some(0)]), [(2, 0), (0, 1), (3, 2), (1, 0)]);
        assert_eq!(order([Some(1), Some(2), Some(1), Some(3)]), [(1, 0), (0, 1), (2, 1), (3, 0)]);
    }

    #[test]
    fn a_deep_chain_needs_no_deep_stack() {
        assert_eq!(order((1..=100_000).map(Some)).last(), Some(&(0, 99_999)));
    }
}
