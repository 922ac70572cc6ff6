//! Reads one attribute's text. Whether JSON there is the SDK's, or was typed by someone, depends on where it stands.

use std::borrow::Cow;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::{
    Kind, gist,
    object::{Object, is_json, is_whole, unquoted},
    reader::{self, Piece, Reader, text_of_part},
};
use crate::query::{json, pause};

/// No more attributes are named as the source of a version, and none with a longer name.
const MAX_FIELDS: usize = 16;
const MAX_FIELD: usize = 256;
/// The most memory that a step takes, and that which a piece takes in lists that grow and are copied.
pub const STEP_MEMORY: usize = 800;
const PIECE_MEMORY: usize = 400;
/// The members of the message in which LangChain wraps a tool's result.
const TOOL_MESSAGE: &[&str] = &["role", "type", "content", "name", "id", "tool_call_id", "status"];

/// What a text may be.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Form {
    /// What someone wrote, whatever it looks like.
    Plain,
    /// The same, or a list of parts. Only those that are all text are understood.
    Content,
    /// The JSON of one message or its parts, or else text.
    Message,
    /// That of any messages, or else text.
    Messages,
}

/// One version of what a span was given, or gave.
#[derive(Default)]
pub struct Version {
    /// Whether it was understood as messages.
    pub is_chat: bool,
    /// In order.
    pub pieces: Vec<Piece>,
    /// The text that the messages were read from, if someone may have typed it.
    pub typed: Option<String>,
    /// The attributes that it was read from.
    pub fields: Vec<String>,
}

impl Version {
    /// One text that is no message.
    pub fn plain<'a>(kind: Kind, text: impl Into<Cow<'a, str>>) -> Version {
        Version { pieces: vec![Piece::new(kind, text)], ..Version::default() }
    }

    /// Some messages.
    pub fn chat(pieces: Vec<Piece>) -> Version {
        Version { is_chat: true, pieces, ..Version::default() }
    }

    /// Notes an attribute that it was read from.
    pub fn add_field(&mut self, field: &str) {
        if self.fields.len() < MAX_FIELDS && field.len() <= MAX_FIELD && !self.fields.iter().any(|own| own == field) {
            self.fields.push(field.to_owned());
        }
    }
}

/// Counts the steps of reading a span, and lets others have a turn.
pub struct Pace<'a> {
    /// The attributes, events and parts of messages so far, and how many there may be.
    steps: usize,
    most: usize,
    /// What those take beside their texts. The caller may look at it in a pause.
    memory: &'a AtomicUsize,
}

impl<'a> Pace<'a> {
    pub fn new(most: usize, memory: &'a AtomicUsize) -> Self {
        Pace { steps: 0, most, memory }
    }

    pub fn step(&mut self, bytes: usize) -> impl Future<Output = Option<()>> {
        self.step_with(bytes, STEP_MEMORY)
    }

    async fn step_with(&mut self, bytes: usize, memory: usize) -> Option<()> {
        self.steps += 1;
        self.memory.fetch_add(memory, Relaxed);
        if bytes > 16 << 10 || self.steps.is_multiple_of(64) {
            pause().await;
        }
        (self.steps <= self.most).then_some(())
    }

    /// What a text says: the pieces of its messages, or else itself.
    pub async fn read(&mut self, text: &str, kind: Kind, form: Form) -> Option<Version> {
        let mut pieces = Vec::new();
        match form {
            Form::Content if text.starts_with('[') && is_whole(text) && kind == Kind::ToolResult => {
                Some(Version::plain(kind, reader::result(text)))
            }
            Form::Content
                if json::items(text).take(8).any(|it| text_of_part(it).is_some())
                    && text.starts_with('[')
                    && is_whole(text) =>
            {
                for part in json::items(text) {
                    self.step(part.len()).await?;
                    pieces.push(Piece::new(kind, json::text(text_of_part(part).unwrap_or(part))));
                }
                Some(Version::chat(pieces))
            }
            Form::Plain | Form::Content => Some(Version::plain(kind, text)),
            _ if !is_json(text) => Some(Version::plain(kind, unquoted(text))),
            _ => {
                let mut reader = Reader::new(text, kind, form == Form::Message);
                while let Some(piece) = reader.step() {
                    let (bytes, memory) =
                        piece.as_ref().map_or((text.len() / 64, 0), |it| (it.text.len(), PIECE_MEMORY));
                    self.step_with(bytes, memory).await?;
                    pieces.extend(piece);
                }
                Some(if reader.is_chat { Version::chat(pieces) } else { Version::plain(kind, text) })
            }
        }
    }
}

/// A tool's arguments or result in its own span. They are data, even if they look like messages, so only an SDK's wrapping is taken off.
pub fn data(text: &str, kind: Kind, tool: &str) -> Version {
    if !is_json(text) || !is_whole(text) {
        return Version::plain(kind, unquoted(text));
    }
    match kind {
        Kind::ToolCall => Version::plain(kind, wrapped_arguments(text).unwrap_or(text)),
        _ => Version::plain(kind, reader::result(wrapped_result(text, tool).unwrap_or(text))),
    }
}

fn wrapped_arguments(json: &str) -> Option<&str> {
    let object = Object::new(json);
    let named = object.any(&["kwargs"])?;
    // OpenLLMetry records all that LangChain tells it.
    if object.get(&["input_str"]).is_some()
        && object.has_only(&[&["input_str", "inputs", "tags", "metadata", "kwargs"]])
    {
        return object.any(&["inputs"]).filter(|it| it.starts_with('{'));
    }
    // Some SDKs record a function's positional and named arguments.
    (object.has_only(&[&["kwargs"]]) && json::items(json).nth(4).is_none()).then_some(named)
}

fn wrapped_result<'a>(json: &'a str, tool: &str) -> Option<&'a str> {
    let mut object = Object::new(json);
    // Those of ADK and of LlamaIndex.
    if object.text(&["name"]) == tool && object.has_only(&[&["id", "name", "response"]]) {
        return object
            .any(&["response"])
            .filter(|it| it.starts_with('{') && object.get(&["id"]).is_none_or(|id| id.starts_with('"')));
    }
    if object.text(&["tool_name"]) == tool
        && object.has_only(&[&["blocks", "tool_name", "raw_input", "raw_output", "is_error"]])
    {
        let gist = |json: &str| gist::of(Kind::ToolResult, "", &reader::result(json));
        let says_all = |blocks: &&str| object.get(&["raw_output"]).is_none_or(|raw| gist(raw) == gist(blocks));
        return object.get(&["blocks"]).filter(|blocks| says_all(blocks) && object.get(&["is_error"]) != Some("true"));
    }
    if let Some(output) =
        object.get(&["output"]).filter(|_| object.has_only(&[&["output", "kwargs", "type", "lc", "id"]]))
    {
        object = Object::new(output);
    }
    let inner = object.find(&["data", "kwargs"]).filter(|(name, _)| object.has_only(&[&[name, "type", "lc", "id"]]));
    let message = inner.map_or(object, |(_, inner)| Object::new(inner));
    let is_message = message.text(&["role", "type"]) == "tool" && message.get(&["tool_call_id"]).is_some();
    message.any(&["content"]).filter(|_| is_message && message.has_only(&[TOOL_MESSAGE]))
}
