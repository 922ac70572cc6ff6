//! What one span was given, and what it gave.

use std::{
    borrow::Cow,
    collections::{BTreeMap, HashSet},
    sync::{LazyLock, atomic::AtomicUsize},
};

use super::{
    Kind,
    object::{Object, is_json, is_printed_object},
    reader::{Piece, has_own_members},
    texts::{Form, Pace, STEP_MEMORY, Version, data},
};
use crate::{
    otlp::{Part, Span, Value},
    query::{CallReader, Fields},
};

/// A transcript reads no larger span, and none with more attributes, events and parts of messages.
const MAX_BYTES: usize = 8 << 20;
const MAX_STEPS: usize = 100_000;
/// So many versions of a side are searched for each other.
const MAX_COMPARED: usize = 16;

static ALIASES: LazyLock<[Fields; 2]> = LazyLock::new(|| ["input", "output"].map(Fields::new));
/// Keys that add to the others of their side. Those are versions of each other.
const EXTRAS: [(&str, usize, Kind); 2] =
    [("gen_ai.system_instructions", 0, Kind::System), ("ai.response.toolCalls", 1, Kind::ToolCall)];
/// Keys that have nothing but what a model wrote.
const PLAIN: [&str; 3] = ["ai.response.text", "ai.response.object", "final_result"];
/// Where a GenAI event has its message.
const EVENT_KEYS: [&str; 5] = ["body", "content", "message", "tool_calls", "gen_ai.event.content"];
/// The log records that have a model's answer.
const ANSWERS: [&str; 2] = ["gen_ai.choice", "gen_ai.client.inference.operation.details"];
/// Keys that may name a model.
pub const MODEL_KEYS: [&str; 5] = [
    "gen_ai.response.model",
    "gen_ai.request.model",
    "llm.model_name",
    "langfuse.observation.model.name",
    "ai.model.id",
];
const KIND_KEYS: [&str; 5] = [
    "openinference.span.kind",
    "langsmith.span.kind",
    "traceloop.span.kind",
    "langfuse.observation.type",
    "mlflow.spanType",
];
/// Their words for work that speaks with nobody.
const STEPS: [&str; 8] = ["chain", "task", "retriever", "parser", "prompt", "guardrail", "evaluator", "unknown"];
/// Those for models that speak with nobody either,
const SEARCHERS: [&str; 2] = ["embedding", "reranker"];
/// and for those that do.
const MODELS: [&str; 3] = ["llm", "generation", "chat_model"];

type Attributes<'a> = [(&'a str, Cow<'a, str>)];

/// What a span does.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Actor {
    /// It records a model's call.
    Model,
    /// It is a log record with one message of a model's input, of this speaker.
    Record(Kind),
    /// It runs a tool.
    Tool {
        /// The tool's.
        name: String,
        /// Whether it is a call of MCP.
        is_mcp: bool,
    },
    /// A framework's step.
    Step,
    /// It says that it is an agent.
    Agent,
    /// It says none of that.
    Other,
}

impl Actor {
    /// Whether it is no call of a model or a tool, nor a record of one.
    pub fn is_other(&self) -> bool {
        matches!(self, Actor::Step | Actor::Agent | Actor::Other)
    }
}

/// The most memory that a transcript takes to read a span.
pub fn memory_for(span: &Span) -> usize {
    let len = Some(span.body.len()).filter(|&len| len <= MAX_BYTES).unwrap_or(0);
    memory_with(len, STEP_MEMORY * MAX_STEPS.min(len / 2))
}

/// The same for any span of this length, whose steps have taken so much.
pub(crate) fn memory_with(len: usize, of_steps: usize) -> usize {
    8 * len + of_steps
}

/// A message that was written one attribute at a time, by OpenInference or OpenLLMetry.
#[derive(Default)]
struct Numbered {
    role: String,
    /// Each with the number of its part, if it is one of `contents`.
    texts: Vec<(Option<u32>, String)>,
    /// The parts that are marked as reasoning.
    thoughts: HashSet<u32>,
    /// The name and arguments of each.
    calls: BTreeMap<u32, [String; 2]>,
}

impl Numbered {
    /// Leaves out a text for the whole message if its parts say exactly that.
    fn drop_whole(&mut self) {
        let is_said = |part: &Option<u32>| part.is_some_and(|part| !self.thoughts.contains(&part));
        let parts = Vec::from_iter(self.texts.iter().filter(|(part, _)| is_said(part)).map(|(_, text)| &**text));
        if !parts.is_empty() {
            let joined = ["", "\n"].map(|between| parts.join(between));
            self.texts.retain(|(part, text)| part.is_some() || !joined.contains(text));
        }
    }
}

#[derive(Default)]
struct Side<'a> {
    /// The fullest version so far.
    best: Version,
    versions: usize,
    extras: Version,
    /// Each list by what stands before the numbers in its keys.
    numbered: BTreeMap<&'a str, BTreeMap<u32, Numbered>>,
    /// What its events say.
    events: Version,
}

impl<'a> Side<'a> {
    fn offer(&mut self, field: &str, mut version: Version) {
        version.add_field(field);
        self.consider(version);
    }

    fn consider(&mut self, version: Version) {
        self.versions += 1;
        // Messages that are inside one of another version were typed.
        let is_inside = |inner: &Version, outer: &Version| {
            let has = |typed: &String| outer.pieces.iter().any(|piece| piece.text.contains(typed.trim()));
            self.versions <= MAX_COMPARED && outer.is_chat && inner.typed.as_ref().is_some_and(has)
        };
        let is_fuller = (version.is_chat, version.pieces.len()) > (self.best.is_chat, self.best.pieces.len());
        if is_inside(&self.best, &version) || is_fuller && !is_inside(&version, &self.best) {
            self.best = version;
        }
    }

    /// Takes an attribute such as `llm.input_messages.3.message.role`, if its key is like that.
    fn add_numbered(&mut self, key: &'a str, text: &str) -> Option<()> {
        let mut numbers = key.split('.').filter_map(|part| part.parse().ok());
        let number = numbers.next()?;
        let len: usize = key.split('.').take_while(|part| part.parse::<u32>().is_err()).map(|it| it.len() + 1).sum();
        let message = self.numbered.entry(&key[..len.saturating_sub(1)]).or_default().entry(number).or_default();
        let (is_call, call) =
            (key.contains("tool_calls") || key.contains("function_call"), numbers.next().unwrap_or(0));
        let part = key.contains(".message_content.").then_some(call);
        match key.rsplit('.').next()? {
            last if is_call && last.ends_with("name") => message.calls.entry(call).or_default()[0] = text.into(),
            last if is_call && last.contains("arguments") => message.calls.entry(call).or_default()[1] = text.into(),
            "role" => message.role = text.into(),
            "type" if Kind::of(text) == Some(Kind::Thinking) => message.thoughts.extend(part),
            "content" | "text" | "refusal" | "user" => message.texts.push((part, text.into())),
            last if last.parse::<u32>().is_ok() => message.texts.push((part, text.into())),
            _ => {}
        }
        Some(())
    }

    /// `kind` is that of a message without a role.
    async fn finish(mut self, kind: Kind, pace: &mut Pace<'_>) -> Option<Version> {
        for (list, messages) in std::mem::take(&mut self.numbered) {
            // OpenInference has keys for parts.
            let (form, mut pieces) = (if list.starts_with("llm.") { Form::Plain } else { Form::Content }, Vec::new());
            for mut message in messages.into_values() {
                message.drop_whole();
                let Numbered { role, texts, thoughts, calls } = message;
                let (kind, name) = Kind::of(&role).map_or((kind, &*role), |own| (own, ""));
                for (part, text) in texts {
                    let is_thought = kind == Kind::Assistant && part.is_some_and(|part| thoughts.contains(&part));
                    let kind = if is_thought { Kind::Thinking } else { kind };
                    let form = if kind == Kind::ToolResult { Form::Content } else { form };
                    pieces.extend(pace.read(&text, kind, form).await?.pieces.into_iter().map(|it| it.named(name)));
                }
                pieces.extend(calls.into_values().map(|[name, text]| Piece::new(Kind::ToolCall, &text).named(&name)));
            }
            self.offer(list, Version { is_chat: !pieces.is_empty(), pieces, ..Version::default() });
        }
        let events = std::mem::take(&mut self.events);
        self.consider(Version { is_chat: !events.pieces.is_empty(), ..events });
        let Version { pieces: extras, fields, .. } = self.extras;
        fields.iter().for_each(|field| self.best.add_field(field));
        let at = if kind == Kind::User { 0 } else { self.best.pieces.len() };
        // The messages may have the instructions or the calls too.
        let near = if kind == Kind::User { 0 } else { at.saturating_sub(extras.len()) };
        if !self.best.pieces[near..].iter().take(extras.len()).map(Piece::gist).eq(extras.iter().map(Piece::gist)) {
            self.best.pieces.splice(at..at, extras);
        }
        let is_said = |it: &Piece| !it.text.is_empty() || matches!(it.kind, Kind::ToolCall | Kind::ToolResult);
        self.best.pieces.retain(is_said);
        Some(self.best)
    }
}

struct Sides<'a> {
    actor: Actor,
    /// Strands writes the content of every message as JSON.
    has_json_content: bool,
    both: [Side<'a>; 2],
    pace: Pace<'a>,
}

fn get<'t>(attributes: &'t Attributes, key: &str) -> Option<&'t str> {
    attributes.iter().find(|(own, _)| *own == key).map(|(_, text)| &**text)
}

/// The side and the speaker of a GenAI event or log record, if its name is that of one.
fn speaker(event: &str) -> Option<(usize, Kind)> {
    match event.strip_prefix("gen_ai.")? {
        "choice" => Some((1, Kind::Assistant)),
        role => Some((0, Kind::of(role.strip_suffix(".message")?)?)),
    }
}

impl<'a> Sides<'a> {
    fn tool(&self) -> Option<&str> {
        if let Actor::Tool { name, .. } = &self.actor { Some(name) } else { None }
    }

    fn is_tool(&self) -> bool {
        self.tool().is_some()
    }

    fn kind(&self, side: usize) -> Kind {
        [[Kind::User, Kind::Assistant], [Kind::ToolCall, Kind::ToolResult]][usize::from(self.is_tool())][side]
    }

    async fn event(&mut self, name: &str, attributes: &Attributes<'_>) -> Option<()> {
        let Some((side, kind)) = speaker(name) else { return Some(()) };
        // Two keys may have the same calls.
        let mut calls = HashSet::new();
        for (key, text) in attributes.iter().filter(|(key, _)| EVENT_KEYS.contains(key)) {
            // A text that is owned was sent as a structure.
            let is_structure = matches!(text, Cow::Owned(_));
            let is_content = *key == "content" || *key == "body" && !text.starts_with('{');
            let is_json = !is_content || self.has_json_content || is_structure;
            // There a message is a list, and an object is a structured answer.
            let is_data = self.has_json_content
                && *key == "message"
                && text.starts_with('{')
                && !is_structure
                && Object::new(text).get(&["role"]).is_none();
            let form = if is_json && !is_data { Form::Message } else { Form::Content };
            let mut version = match self.tool() {
                Some(tool) => data(text, self.kind(side), tool),
                None if is_structure && ["{}", "[]", "null"].contains(&&**text) => continue,
                None => self.pace.read(text, Kind::of(key).unwrap_or(kind), form).await?,
            };
            version.pieces.retain(|piece| piece.kind != Kind::ToolCall || !calls.contains(&piece.gist()));
            calls.extend(version.pieces.iter().filter(|piece| piece.kind == Kind::ToolCall).map(Piece::gist));
            let events = &mut self.both[side].events;
            events.typed = (side == 1 && version.is_chat && events.pieces.is_empty()).then(|| text.to_string());
            events.pieces.extend(version.pieces);
            events.add_field(key);
        }
        Some(())
    }

    /// Takes the list in which Logfire has a call's input, and then its answer.
    async fn both_sides(&mut self, key: &str, text: &str) -> Option<()> {
        let mut given = self.pace.read(text, Kind::User, Form::Messages).await?;
        let is_input = |piece: &Piece| matches!(piece.kind, Kind::System | Kind::User | Kind::ToolResult);
        let gave = given.pieces.split_off(given.pieces.iter().rposition(is_input).map_or(0, |last| last + 1));
        if given.is_chat {
            self.both[0].offer(key, given);
            self.both[1].offer(key, Version { is_chat: !gave.is_empty(), pieces: gave, ..Version::default() });
        }
        Some(())
    }

    /// `is_text` says of each side whether OpenInference has marked its value so.
    async fn attribute(&mut self, key: &'a str, sent: Cow<'_, str>, is_text: [bool; 2], is_root: bool) -> Option<()> {
        let text = &*sent;
        if let Some(&(_, side, kind)) = EXTRAS.iter().find(|(extra, ..)| *extra == key) {
            let form = if text.starts_with('[') { Form::Message } else { Form::Plain };
            let pieces = self.pace.read(text, kind, form).await?.pieces;
            self.both[side].extras.pieces.extend(pieces.into_iter().filter(|_| text != "[]"));
            self.both[side].extras.add_field(key);
            return Some(());
        }
        let side = match key {
            // The first has the whole run, as it stood at the end.
            "pydantic_ai.all_messages" | "tool.result" => Some(1),
            "gen_ai.input.messages" | "gen_ai.output.messages" if text == "[]" && !self.is_tool() => None,
            "ai.prompt.tools" | "ai.prompt.toolChoice" | "ai.prompt.format" => None,
            "gcp.vertex.agent.llm_request" | "gcp.vertex.agent.llm_response" if self.is_tool() => None,
            _ => ALIASES.iter().position(|alias| alias.contains(key)),
        };
        let Some(side) = side.filter(|&side| self.both[side].add_numbered(key, text).is_none()) else {
            return Some(());
        };
        let form = match key {
            "input.value" | "output.value" if is_text[side] => Form::Plain,
            "llm.prompts" => Form::Message,
            _ if PLAIN.contains(&key) => Form::Plain,
            _ => Form::Messages,
        };
        let kind = self.kind(side);
        let mut version = match self.tool() {
            Some(tool) => data(text, kind, tool),
            None => self.pace.read(text, kind, form).await?,
        };
        // Strands adds the results of a cycle's tools to its span as a second input.
        if self.has_json_content
            && self.actor.is_other()
            && key == "gen_ai.input.messages"
            && self.both[0].versions > 0
            && version.pieces.iter().all(|piece| piece.kind == Kind::ToolResult)
        {
            self.both[1].offer(key, version);
            return Some(());
        }
        let may_be_data = version.is_chat && !key.ends_with("messages");
        let is_answer =
            side == 1 && version.pieces.iter().all(|it| matches!(it.kind, Kind::Assistant | Kind::Thinking));
        if may_be_data && is_answer && (is_root || self.actor != Actor::Step) && has_own_members(text) {
            self.both[side].offer(key, Version::plain(kind, text));
            return Some(());
        }
        if may_be_data && matches!(sent, Cow::Borrowed(_)) {
            version.typed = Some(text.to_string());
            let has_others = version.pieces.iter().any(|piece| matches!(piece.kind, Kind::System | Kind::User));
            if self.actor == Actor::Model && side == 1 && has_others {
                version = Version::plain(kind, text);
            }
        }
        let is_state = self.actor.is_other() && !version.is_chat;
        // A framework's steps pass their state along.
        let is_data = form != Form::Plain && (text == "{}" || !is_root && is_json(text));
        if !(is_state && (is_data || self.actor == Actor::Step && side == 1 && is_printed_object(text))) {
            self.both[side].offer(key, version);
        }
        Some(())
    }
}

async fn actor(span: &Span, name: &str, attributes: &Attributes<'_>, pace: &mut Pace<'_>) -> Option<Actor> {
    let mut reader = CallReader::default();
    for (key, text) in attributes {
        reader.add(Part::Attributes, key, Value::Text { text, at: 0 });
        while let Some(nanos) = reader.step() {
            pace.step(nanos).await?;
        }
    }
    let call = reader.finish(span);
    let kinds = Vec::from_iter(span.attributes_among(&KIND_KEYS).take(KIND_KEYS.len()));
    let is = |words: &[&str]| {
        kinds.iter().any(|it| words.iter().any(|word| word.eq_ignore_ascii_case(it.trim_matches('"'))))
    };
    // A model's span may lack its model's name. One that has it and is no call only prepares one.
    let is_unnamed = is(&MODELS) && span.attributes_among(&MODEL_KEYS).next().is_none();
    let is_of_model = call != Default::default() || reader.is_cached() || is_unnamed;
    Some(match call.tool {
        Some(name) => Actor::Tool { name: name.into_owned(), is_mcp: get(attributes, "mcp.method.name").is_some() },
        None if is(&SEARCHERS) => Actor::Step,
        None if is_of_model || ANSWERS.contains(&name) => Actor::Model,
        None => match speaker(name) {
            Some((_, kind)) => Actor::Record(kind),
            None if is(&STEPS) => Actor::Step,
            None if is(&["agent"]) || get(attributes, "gen_ai.operation.name") == Some("invoke_agent") => Actor::Agent,
            None => Actor::Other,
        },
    })
}

/// What a span does, was given and gave. It is `None` if that is too much for a transcript.
pub async fn of(span: &Span) -> Option<(Actor, [Version; 2])> {
    if span.body.len() > MAX_BYTES {
        return None;
    }
    read(span, Pace::new(MAX_STEPS, &AtomicUsize::new(0)), |_| true).await
}

/// What a span was given and gave, at any size, if it records a model's call. It adds up the `memory` of its steps.
pub(crate) async fn of_model(span: &Span, memory: &AtomicUsize) -> Option<[Version; 2]> {
    Some(read(span, Pace::new(usize::MAX, memory), |actor| *actor == Actor::Model).await?.1)
}

/// Whether a field may hold a part of what a span was given, or with `side` 1 of what it gave.
pub(crate) fn may_be_in(field: &str, side: usize) -> bool {
    let is_of_both = ["events", "pydantic_ai.all_messages", "tool.result"].contains(&field);
    is_of_both || EVENT_KEYS.contains(&field) || ALIASES[side].contains(field)
}

async fn read(span: &Span, mut pace: Pace<'_>, is_wanted: fn(&Actor) -> bool) -> Option<(Actor, [Version; 2])> {
    let mut attributes = Vec::new();
    for attribute in span.attribute_texts() {
        attributes.push(attribute);
        pace.step(0).await?;
    }
    let name = get(&attributes, "event.name").unwrap_or(span.name());
    let actor = Some(actor(span, name, &attributes, &mut pace).await?).filter(is_wanted)?;
    let has_json_content =
        ["gen_ai.system", "gen_ai.provider.name"].iter().any(|key| get(&attributes, key) == Some("strands-agents"));
    let is_text = ["input.mime_type", "output.mime_type"].map(|key| get(&attributes, key) == Some("text/plain"));
    let mut sides = Sides { actor, has_json_content, both: Default::default(), pace };
    sides.event(name, &attributes).await?;
    let is_logfires = sides.actor == Actor::Model && get(&attributes, "logfire.span_type").is_some();
    if let Some(events) = get(&attributes, "events").filter(|_| is_logfires) {
        sides.both_sides("events", events).await?;
    }
    sides.pace.step(span.body.len()).await?;
    for (name, own) in span.event_texts() {
        let first = attributes.len();
        for attribute in own {
            attributes.push(attribute);
            sides.pace.step(0).await?;
        }
        sides.pace.step(0).await?;
        sides.event(name, &attributes[first..]).await?;
    }
    for (key, text) in attributes {
        sides.pace.step(text.len()).await?;
        sides.attribute(key, text, is_text, span.parent.is_none()).await?;
    }
    let kinds = [0, 1].map(|side| sides.kind(side));
    let Sides { actor, both: [given, gave], mut pace, .. } = sides;
    let mut both = [given.finish(kinds[0], &mut pace).await?, gave.finish(kinds[1], &mut pace).await?];
    if let Actor::Tool { name, .. } = &actor {
        // A call has its place even if its arguments were not recorded.
        let bare = both[0].pieces.is_empty().then(|| Piece::new(Kind::ToolCall, ""));
        both[0].pieces.extend(bare);
        for side in &mut both {
            side.pieces = side.pieces.drain(..).map(|piece| piece.named(name)).collect();
        }
    }
    Some((actor, both))
}
