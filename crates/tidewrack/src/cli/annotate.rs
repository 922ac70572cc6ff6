//! `tidewrack annotate`, and the list of a trace's annotations.

use anyhow::{Result, ensure};
use serde_json::value::RawValue;

use super::{
    client::{AsTeam, Client},
    search::instant,
    terminal::{self, print},
    typed,
};
use crate::api::annotations::{Annotated, Annotation, AnnotationList};

#[derive(Debug, clap::Args)]
#[command(after_help = "`tidewrack trace` lists a trace's annotations, and `import` saves many at once.")]
pub struct Args {
    /// 32 hex digits
    trace_id: String,
    /// Searches see the annotation as the field @note.NAME
    name: String,
    /// A number, true, false, or any other text. In double quotes, as in '"7"', it is always text
    #[arg(required_unless_present = "remove", allow_negative_numbers = true)]
    value: Option<String>,
    /// The value's type. It is needed for one that may be a number, a version or an id, such as 1.10 or 1234e56
    #[arg(long = "type", value_name = "TYPE", conflicts_with = "remove")]
    kind: Option<typed::Kind>,
    /// Annotate this span instead of the whole trace
    #[arg(long, value_name = "ID")]
    span_id: Option<String>,
    /// A remark for people, which is not searched
    #[arg(long)]
    comment: Option<String>,
    /// Remove the annotation
    #[arg(long, conflicts_with_all = ["value", "comment"])]
    remove: bool,
    #[command(flatten)]
    team: AsTeam,
}

pub async fn run(Args { trace_id, name, value, kind, span_id, comment, remove, team }: Args) -> Result<()> {
    let value = RawValue::from_string(value.map_or(Ok("null".into()), |text| typed::json(&text, kind))?)?;
    let done = if remove { format!("Removed any @note.{name}.") } else { format!("Saved @note.{name} = {value}.") };
    let annotations = vec![Annotation { trace_id, span_id, name, value, comment, key_id: None, time_unix_nano: None }];
    let client = team.connect(false).await?;
    let Annotated { dropped, .. } = client.post(&["annotations"], &AnnotationList { annotations }).await?;
    ensure!(dropped == 0, "that trace has been deleted");
    terminal::print_text(&done)
}

/// Prints a trace's annotations, if it has any.
pub async fn list(client: &Client, trace: &str) -> Result<()> {
    let AnnotationList { annotations } = client.get(&["traces", trace, "annotations"]).await?;
    if annotations.is_empty() {
        return Ok(());
    }
    let row = |it: Annotation| {
        let (span, time) = (it.span_id.unwrap_or("(all)".into()), instant(&it.time_unix_nano.unwrap_or_default()));
        [it.name, it.value.get().to_owned(), span, time, it.key_id.unwrap_or_default(), it.comment.unwrap_or_default()]
    };
    print("")?;
    terminal::table(["ANNOTATION", "VALUE", "SPAN", "SAVED", "KEY", "COMMENT"], annotations.into_iter().map(row))
}
