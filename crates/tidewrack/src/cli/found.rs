//! `tidewrack lost-and-found`: the spans that `accept-loss` kept and did not save.

use anyhow::{Context, Result, bail};
use reqwest::Method;
use tidewrack_cluster::Reason;

use super::{
    client::{AsAdmin, Client, Reply},
    terminal::{count, line, note, print, print_text, table},
};
use crate::api::found::{FoundList, FoundOutcome, FoundSelection, FoundSpan};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    admin: AsAdmin,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// List them, each with its version and the reason
    List {
        #[command(flatten)]
        which: Which,
        /// Print each as a line of JSON
        #[arg(long)]
        json: bool,
    },
    /// Print one version of a span as OTLP JSON
    Show { team: String, version: String },
    /// Save them. A span replaces a saved copy with the same end only if --trace and --span name it. Those listed as refused or
    /// revoked are saved only if they are named so, or by --version or --reason
    Import {
        #[command(flatten)]
        which: Which,
    },
    /// Give them up for good
    Discard {
        #[command(flatten)]
        which: Which,
        /// Do it. Without this, it only says how many would be given up
        #[arg(long)]
        yes: bool,
    },
}

#[derive(Debug, clap::Args)]
struct Which {
    team: String,
    /// Only the spans of this trace
    #[arg(long, value_name = "ID")]
    trace: Option<String>,
    /// Only those with this id
    #[arg(long, value_name = "ID")]
    span: Option<String>,
    /// Only the one that is listed with this version
    #[arg(long)]
    version: Option<String>,
    /// Only those that are listed for this reason
    #[arg(long, value_parser = super::word::<Reason>)]
    reason: Option<Reason>,
}

impl Which {
    fn selection(&self) -> FoundSelection {
        let (trace_id, span_id, version) = (self.trace.clone(), self.span.clone(), self.version.clone());
        FoundSelection { trace_id, span_id, version, reason: self.reason, cursor: None }
    }

    /// All pages as one.
    async fn list(&self, client: &Client) -> Result<FoundList> {
        let (path, mut selection) = (["admin", "teams", &self.team, "lost-and-found"], self.selection());
        let mut all = FoundList { spans: Vec::new(), unreadable: Vec::new(), next_cursor: None };
        loop {
            let page: FoundList =
                client.ask(Method::GET, &path, |request| request.query(&selection), Reply::json).await?;
            all.spans.extend(page.spans);
            all.unreadable.extend(page.unreadable);
            selection.cursor = page.next_cursor;
            if selection.cursor.is_none() {
                return Ok(all);
            }
        }
    }

    /// Returns how many spans are no longer listed, and how many still are.
    async fn change(&self, client: &Client, action: &str) -> Result<(u64, u64)> {
        let (path, mut selection) = (["admin", "teams", &self.team, "lost-and-found", action], self.selection());
        let (client, mut cleared, mut left) = (client.guarded(), 0, 0);
        loop {
            let page: FoundOutcome = client.post(&path, &selection).await?;
            (cleared, left, selection.cursor) = (cleared + page.cleared, left + page.left, page.next_cursor);
            if selection.cursor.is_none() {
                return Ok((cleared, left));
            }
        }
    }
}

pub async fn run(Args { command, admin }: Args) -> Result<()> {
    let client = admin.connect()?;
    match command {
        Command::List { which, json } => {
            let FoundList { spans, unreadable, .. } = which.list(&client).await?;
            for object in unreadable {
                note(&format!(
                    "Object {} has {} spans or log records that can't be read.",
                    object.object, object.entries
                ));
            }
            match json {
                true => spans.iter().try_for_each(|span| print_text(&serde_json::to_string(span)?)),
                false => table(["TRACE", "SPAN", "VERSION", "REASON", "NAME"], spans.into_iter().map(row)),
            }
        }
        Command::Show { team, version } => {
            let which = Which { team, trace: None, span: None, version: Some(version), reason: None };
            match which.list(&client).await?.spans.pop().context("no span with that version is listed")? {
                FoundSpan { otlp: Some(otlp), .. } => print_text(otlp.get()),
                FoundSpan { annotation, .. } => print_text(&serde_json::to_string(&annotation)?),
            }
        }
        Command::Import { which } => match which.change(&client, "import").await? {
            (0, 0) => print("No such span is listed."),
            (cleared, 0) => print(&format!("Imported {}.", count(cleared, "span"))),
            (cleared, left) => bail!(
                "imported {}, and left {left} listed; `tidewrack lost-and-found list` says why. To save one that was \
                 refused, or in the place of a saved version, name it with --trace and --span",
                count(cleared, "span")
            ),
        },
        Command::Discard { which, yes: false } => {
            let FoundList { spans, unreadable, .. } = which.list(&client).await?;
            let spans = spans.len() as u64 + unreadable.iter().map(|object| object.entries).sum::<u64>();
            bail!("this gives up {} of {} for good; add --yes to do it", count(spans, "span"), line(&which.team))
        }
        Command::Discard { which, yes: true } => {
            print(&format!("Discarded {}.", count(which.change(&client, "discard").await?.0, "span")))
        }
    }
}

fn row(span: FoundSpan) -> [String; 5] {
    [span.trace_id, span.span_id, span.version, format!("{:?}", span.reason).to_lowercase(), span.name]
}
