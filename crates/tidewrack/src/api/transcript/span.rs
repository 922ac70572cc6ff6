//! The messages of one span, read from that span alone.

use axum::response::Response;
use serde::{Deserialize, Serialize};
use tidewrack_spans::{messages::Version, otlp::Span};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{Entry, Piece, sides};
use crate::api::{
    Api,
    error::Result,
    extract::{InPath, InUrl, Team, parse},
    reply,
    values::{Ids, read_span},
};

/// Which span's messages to read.
#[derive(Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct MessageOptions {
    /// Chooses among spans with the same ids. The default is the one that started last.
    start_time_unix_nano: Option<String>,
}

/// What one span was given, and what it gave.
#[derive(Serialize, ToSchema)]
struct SpanMessages {
    input: MessageList,
    output: MessageList,
}

/// One side of a span.
#[derive(Default, Serialize, ToSchema)]
struct MessageList {
    /// The attributes of the span or of its events that the entries come from. Each name covers the fields below it.
    fields: Vec<String>,
    /// In order, with their whole texts.
    entries: Vec<Entry>,
}

pub(super) fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(read_messages))
}

/// Lists the messages that one span was given and gave, with all the history that it repeats.
#[utoipa::path(
    get,
    path = "/v1/traces/{trace_id}/spans/{span_id}/messages",
    params(("trace_id" = String, Path), ("span_id" = String, Path), MessageOptions),
    responses((status = OK, body = SpanMessages))
)]
async fn read_messages(
    team: Team,
    InPath((trace, span)): InPath<Ids>,
    InUrl(options): InUrl<MessageOptions>,
) -> Result<Response> {
    let ids = (parse(&trace)?, parse(&span)?);
    let start = options.start_time_unix_nano.as_deref().map(parse).transpose()?;
    let work = team.admit_read(false).await?;
    let chunk = read_span(&team, &work, ids, start).await?;
    let inner = work.clone();
    // The whole chunk moves here, since its permit covers the decoded copy.
    let read = async move {
        let chunk = chunk;
        let mut hold = inner.reserve(0).await?;
        hold.ensure(&inner, sides::memory_for(&chunk.spans[0]), 0).await?;
        Ok(SpanMessages::of(&chunk.spans[0]).await)
    };
    let messages = team.within(&work, work.run(read)).await?;
    let size = [&messages.input, &messages.output].iter().flat_map(|side| &side.entries).map(Entry::memory).sum();
    reply::encode(&work, size, messages).await.map(reply::json)
}

impl SpanMessages {
    async fn of(span: &Span) -> SpanMessages {
        let list = |Version { fields, pieces, .. }| {
            let entries = Vec::from_iter(pieces.iter().map(|piece| Entry::new(span.key.span, piece, usize::MAX)));
            MessageList { fields: if entries.is_empty() { Vec::new() } else { fields }, entries }
        };
        let Some((actor, both)) = sides::of(span).await else {
            let unread = Version::chat(vec![Piece::unread(span)]);
            return SpanMessages { input: list(unread), output: MessageList::default() };
        };
        // Only a model's input could tell whether someone typed the JSON of another span.
        let is_sure = |side: &Version| side.typed.is_none() || !actor.is_other();
        let [input, output] = both.map(|side| if is_sure(&side) { list(side) } else { MessageList::default() });
        SpanMessages { input, output }
    }
}
