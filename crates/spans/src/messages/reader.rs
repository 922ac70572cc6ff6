//! Finds what is said in the JSON of requests, replies and messages, whichever provider or framework wrote it. The text may be cut short.
//!
//! A string is never looked into, and what is inside a message can't bring another speaker. What is not understood is shown as it is.

use std::{borrow::Cow, collections::HashSet};

use super::{Kind, gist, object::Object};
use crate::{
    otlp::Span,
    query::json::{items, text},
};

/// Members that lead to messages or their parts. Of each group, the first that an object has counts.
const HOLDERS: [&[&str]; 5] = [
    &["system", "instructions", "system_instruction"],
    &["reasoning_content", "thinking"],
    &[
        "messages",
        "contents",
        "choices",
        "candidates",
        "generations",
        "message",
        "kwargs",
        "parts",
        "content",
        "text",
        "prompt",
    ],
    &["refusal"],
    &["tool_calls", "function_call", "functionCall", "toolUse", "function_response", "functionResponse", "toolResult"],
];
const NAMES: &[&str] = &["name", "toolName", "tool_name"];
const ARGUMENTS: &[&str] = &["arguments", "args", "input"];
const RESULTS: &[&str] = &["response", "result", "output", "content"];
const TEXTS: [&str; 2] = ["text", "content"];
/// Members that say nothing by themselves.
const LABELS: &[&str] = &["role", "type", "id", "index", "finish_reason", "tool_call_id", "encrypted_content"];
/// Members by which an SDK's own record of a message is known, even if they are empty.
const OF_SDKS: &[&str] = &[
    "additional_kwargs",
    "response_metadata",
    "usage_metadata",
    "provider_specific_fields",
    "tool_calls",
    "function_call",
    "refusal",
    "stop_reason",
    "token_usage",
    "from_history",
];
/// Those of a tool that a model is offered.
const SCHEMA: &[&str] = &["type", "name", "description", "input_schema", "parameters", "strict", "cache_control"];
const MAX_DEPTH: usize = 16;
/// A longer list is not taken for the parts of one text.
const MAX_PARTS: usize = 256;

/// Something that is said.
#[derive(Debug, Clone)]
pub struct Piece {
    /// Who says it.
    pub kind: Kind,
    /// The tool, or an unusual role.
    pub name: String,
    /// All of it.
    pub text: String,
    /// Whether it was a string in JSON, and has had the escapes of that level decoded.
    pub(crate) is_unescaped: bool,
}

impl Piece {
    /// A text that is owned counts as unescaped.
    pub fn new<'a>(kind: Kind, text: impl Into<Cow<'a, str>>) -> Piece {
        let text = text.into();
        Piece { kind, name: String::new(), is_unescaped: matches!(text, Cow::Owned(_)), text: text.into_owned() }
    }

    /// What stands for a span that is too large to read.
    pub fn unread(span: &Span) -> Piece {
        Piece::new(Kind::Unread, "This span is too large for a transcript.").named(span.name())
    }

    /// The same with the start of a name.
    pub fn named(self, name: &str) -> Piece {
        Piece { name: name[..name.floor_char_boundary(256)].to_owned(), ..self }
    }

    /// Equal for pieces that [say the same](gist).
    pub fn gist(&self) -> u64 {
        gist::of(self.kind, &self.name, &self.text)
    }
}

impl Kind {
    /// What a role, the type of a part or the name of a member says of what it holds.
    pub(super) fn of(word: &str) -> Option<Kind> {
        let (mut plain, mut len) = ([0; 40], 0);
        let bytes = Some(word).filter(|word| word.len() < plain.len())?.bytes();
        for byte in bytes.filter(|byte| !b"_-".contains(byte)) {
            (plain[len], len) = (byte.to_ascii_lowercase(), len + 1);
        }
        let word = str::from_utf8(&plain[..len]).ok()?;
        let is_of_tool = || ["tool", "function", "mcp"].iter().any(|sign| word.contains(sign));
        let ends = |ends: &[&str]| ends.iter().any(|end| word.ends_with(end)) && is_of_tool();
        Some(match word.trim_end_matches("prompt") {
            "system" | "developer" | "instructions" | "systeminstruction" => Kind::System,
            "user" | "human" => Kind::User,
            "assistant" | "ai" | "model" => Kind::Assistant,
            "thinking" | "reasoning" | "reasoningcontent" => Kind::Thinking,
            "tool" | "function" => Kind::ToolResult,
            _ if ends(&["response", "result", "output", "return"]) => Kind::ToolResult,
            _ if ends(&["call", "calls", "use"]) => Kind::ToolCall,
            _ => return None,
        })
    }

    /// Whether a message of this kind may have a part of another.
    fn may_hold(self, part: Kind) -> bool {
        self == part
            || matches!(
                (self, part),
                (Kind::Assistant, Kind::Thinking | Kind::ToolCall) | (Kind::Assistant | Kind::User, Kind::ToolResult)
            )
    }
}

/// The string of a part that has nothing but its text.
pub fn text_of_part(json: &str) -> Option<&str> {
    let part = Object::new(json);
    let (_, string) = part.find(&TEXTS).filter(|(_, value)| value.starts_with('"'))?;
    let is_text = matches!(&*part.text(&["type"]), "text" | "input_text" | "output_text");
    let members = part.len_without(&["annotations", "citations", "cache_control", "logprobs", "meta", "_meta"]);
    (members == 1 + usize::from(is_text) && (is_text || part.get(&["text"]).is_some())).then_some(string)
}

/// What a tool gave: the texts of a list of such parts, or else the value.
pub fn result(value: &str) -> Cow<'_, str> {
    let parts: Option<Vec<_>> = items(value).take(MAX_PARTS).map(|part| text_of_part(part).map(text)).collect();
    match parts.filter(|parts| value.starts_with('[') && (1..MAX_PARTS).contains(&parts.len())) {
        Some(parts) => parts.join("\n").into(),
        None => text(value),
    }
}

/// Whether an answer, or one in a list, only looks like a message: it has members beside its text that would not be shown, and none of an SDK's.
pub fn has_own_members(json: &str) -> bool {
    let has_some = |json| {
        let answer = Object::new(json);
        Kind::of(&answer.text(&["role", "type"])) == Some(Kind::Assistant)
            && answer
                .any(&TEXTS)
                .is_some_and(|text| !text.starts_with('[') || !items(text).any(|it| it.starts_with('{')))
            && answer.any(OF_SDKS).is_none()
            && !answer.has_only(&[LABELS, &TEXTS, HOLDERS[1], &["name", "model"]])
    };
    let json = json.trim();
    if json.starts_with('[') { items(json).take(MAX_PARTS).any(has_some) } else { has_some(json) }
}

/// The string of a part of Gemini's or Bedrock's that has nothing but a model's reasoning.
fn thought<'a>(part: &Object<'a>) -> Option<&'a str> {
    let only = |object: &Object<'a>, name| object.get(&[name]).filter(|_| object.has_only(&[&[name]])).map(Object::new);
    let string = |object: &Object<'a>, others| {
        object.get(&["text"]).filter(|it| it.starts_with('"') && object.has_only(&[&["text"], others]))
    };
    if part.get(&["thought"]) == Some("true") {
        return string(part, &["thought", "thought_signature", "thoughtSignature"]);
    }
    string(&only(&only(part, "reasoningContent")?, "reasoningText")?, &["signature"])
}

/// Whether it is a tool's message whose parts are the results.
fn has_results(message: &Object) -> bool {
    let parts = message.get(&["content"]).filter(|it| it.starts_with('[') && message.get(&["type"]).is_none());
    parts.and_then(|parts| items(parts).next()).map(Object::new).is_some_and(|first| {
        Kind::of(&first.text(&["type"])) == Some(Kind::ToolResult) || first.get(&["toolResult"]).is_some()
    })
}

/// What some values are, unless they say otherwise.
#[derive(Clone, Copy)]
struct Place<'a> {
    kind: Kind,
    is_in_message: bool,
    /// Whether they are that message's list of calls.
    is_listed: bool,
    /// Whether they are the items of any list.
    is_item: bool,
    /// Whether they are its text, which an SDK has parsed as JSON.
    is_data: bool,
    /// That message's role, if it is none of the usual ones.
    role: &'a str,
}

/// Reads one value at a time.
pub struct Reader<'a> {
    /// The values still to be read at each depth.
    open: Vec<(Place<'a>, Box<dyn Iterator<Item = &'a str> + Send + 'a>)>,
    /// The calls among the last message's parts. Its list of calls may have them again.
    calls: HashSet<u64>,
    /// Whether it has met a message or a tool's call. Other JSON may have a member `text` too.
    pub is_chat: bool,
}

impl<'a> Reader<'a> {
    /// With `is_message`, the JSON is one message of that kind, or its parts.
    pub fn new(json: &'a str, kind: Kind, is_message: bool) -> Self {
        let mut reader = Reader { open: Vec::new(), calls: HashSet::new(), is_chat: is_message };
        reader.enter(
            json.trim(),
            Place { kind, is_in_message: is_message, is_listed: false, is_item: false, is_data: false, role: "" },
        );
        reader
    }

    fn enter(&mut self, value: &'a str, place: Place<'a>) {
        let place = Place { is_item: value.starts_with('['), ..place };
        match place.is_item {
            true => self.open.push((place, Box::new(items(value)))),
            false => self.open.push((place, Box::new([value].into_iter()))),
        }
    }

    /// What the next value says itself, or `None` at the end.
    pub fn step(&mut self) -> Option<Option<Piece>> {
        let (place, values) = self.open.last_mut()?;
        let (place, Some(value)) = (*place, values.next()) else { return self.open.pop().map(|_| None) };
        let plain = || Some(Piece::new(place.kind, text(value)).named(place.role));
        Some(match value.as_bytes().first() {
            _ if place.is_data || self.open.len() > MAX_DEPTH => plain(),
            Some(b'{') => self.object(value, place).unwrap_or_else(plain),
            Some(b'[') => {
                self.enter(value, place);
                None
            }
            _ => plain(),
        })
    }

    /// `None` if it is not understood.
    fn object(&mut self, json: &'a str, outer: Place<'a>) -> Option<Option<Piece>> {
        let object = Object::new(json);
        let (sort, role) = (object.text(&["type", "part_kind"]), object.get(&["role"]).map(|it| it.trim_matches('"')));
        let own = role.and_then(Kind::of).or(Kind::of(&sort).filter(|_| sort != "function"));
        // Google's client gives a request's instruction the role of the user.
        let is_instruction = outer.kind == Kind::System && !outer.is_in_message && !outer.is_item;
        let own = own.map(|own| if is_instruction && own == Kind::User { Kind::System } else { own });
        if outer.is_in_message
            && outer.kind == Kind::Assistant
            && let Some(thought) = thought(&object)
        {
            self.is_chat = true;
            return Some(Some(Piece::new(Kind::Thinking, text(thought)).named(outer.role)));
        }
        let place = Place {
            kind: own.unwrap_or(outer.kind),
            is_in_message: outer.is_in_message || own.is_some() || role.is_some(),
            role: role.filter(|_| own.is_none()).unwrap_or(outer.role),
            ..outer
        };
        let is_other_speaker = role.is_some() && own != Some(outer.kind);
        if outer.is_in_message && (is_other_speaker || !outer.kind.may_hold(place.kind)) {
            return None;
        }
        if !outer.is_in_message {
            self.calls = HashSet::new();
        }
        // LangChain keeps a message's members in `data`.
        if let Some(data) = object.get(&["data"]).filter(|it| it.starts_with('{') && own.is_some())
            && object.has_only(&[&["type", "data"]])
        {
            self.enter(data, place);
            return Some(None);
        }
        let is_envelope = own.is_some() || sort.is_empty() && (role.is_some() || !outer.is_item);
        let is_bare = place.is_in_message && is_envelope && object.has_only(&[LABELS]);
        let is_part = outer.is_in_message && own.is_some() && role.is_none() && sort != "tool";
        let read = match place.kind {
            Kind::ToolCall => self.call(&object, outer.is_listed),
            Kind::ToolResult if object.any(RESULTS).is_some() && !has_results(&object) => Some(Self::result(&object)),
            // A part may leave out that its tool gave nothing.
            Kind::ToolResult if is_part && !is_bare && object.has_only(&[LABELS, NAMES]) => {
                Some(Some(Piece::new(Kind::ToolResult, "").named(&object.text(NAMES))))
            }
            _ => self.holder(&object, place),
        };
        let read = read.or(is_bare.then_some(None));
        let is_said = !is_bare || object.any(HOLDERS[2]).is_some();
        self.is_chat |=
            read.is_some() && is_said && (own.is_some() || outer.is_in_message || place.kind == Kind::ToolCall);
        self.is_chat |= !sort.is_empty() && text_of_part(json).is_some();
        read
    }

    fn call(&mut self, object: &Object, is_listed: bool) -> Option<Option<Piece>> {
        let inner = object.get(&["function", "custom"]).map(Object::new);
        let call = inner.as_ref().unwrap_or(object);
        // LangChain leaves the input of a streamed call empty.
        let streamed = call.get(&["partial_json"]).filter(|_| call.get(ARGUMENTS).is_none());
        let arguments = streamed.or(call.any(ARGUMENTS)).filter(|&it| it != "null");
        call.get(NAMES).or(arguments)?;
        let piece = Piece::new(Kind::ToolCall, text(arguments.unwrap_or_default())).named(&call.text(NAMES));
        if !is_listed {
            self.calls.insert(piece.gist());
        }
        Some(Some(piece).filter(|piece| !is_listed || self.calls.is_empty() || !self.calls.contains(&piece.gist())))
    }

    fn result(object: &Object) -> Option<Piece> {
        let value = object.any(RESULTS)?;
        let inner = Object::new(value);
        // Langfuse lists the tools that a model is offered as messages of theirs.
        let is_schema = |it: &Object| it.get(&["name"]).is_some() && it.has_only(&[SCHEMA]);
        let is_offer = inner.text(&["type"]) == "function"
            && inner.has_only(&[&["type", "function"]])
            && inner.get(&["function"]).is_some_and(|it| is_schema(&Object::new(it)))
            || inner.get(&["input_schema"]).is_some() && is_schema(&inner);
        if is_offer && object.has_only(&[&["role", "content"]]) {
            return None;
        }
        // The AI SDK says of a result whether it is text or JSON.
        let is_typed = object.text(&["type"]) == "tool-result" && inner.has_only(&[&["type", "value"]]);
        let value = inner.any(&["value"]).filter(|_| is_typed && inner.get(&["type"]).is_some()).unwrap_or(value);
        Some(Piece::new(Kind::ToolResult, result(value)).named(&object.text(NAMES)))
    }

    /// Goes on with the members that hold messages or parts.
    fn holder(&mut self, object: &Object<'a>, place: Place<'a>) -> Option<Option<Piece>> {
        let mut held = HOLDERS.map(|names| object.find(names));
        let inside = |outer, names| Object::new(object.get(&[outer])?).find(names);
        if place.is_in_message {
            held[0] = None;
            held[2] = held[2].or_else(|| object.find(&["summary", "audio"]));
            held[3] = held[3].or_else(|| inside("additional_kwargs", HOLDERS[3]));
        } else {
            // OpenAI's responses have lists of items, and repeat the instructions of their requests.
            let listed = object.find(&["input", "output"]).filter(|(_, it)| it.starts_with('['));
            let is_reply = listed.is_some_and(|(name, _)| name == "output");
            held[0] = held[0].filter(|_| !is_reply).or_else(|| inside("config", HOLDERS[0]));
            held[1] = held[1].filter(|(_, it)| it.starts_with('"'));
            held[2] = held[2].filter(|(name, _)| !["text", "prompt"].contains(name)).or(listed).or(held[2]);
            let is_request = object.get(&["model"]).is_some() || object.has_only(&HOLDERS);
            self.is_chat |= place.kind == Kind::User && is_request && object.get(&["prompt"]).is_some();
        }
        let kind = |name| Kind::of(name).unwrap_or(place.kind);
        if held.iter().all(Option::is_none) {
            return (place.is_in_message && object.any(HOLDERS[2]).is_some()).then_some(None);
        }
        if place.is_in_message && !held.iter().flatten().all(|(name, _)| place.kind.may_hold(kind(name))) {
            return None;
        }
        for (name, value) in held.into_iter().flatten().rev() {
            let is_content = place.is_in_message && name == "content" && value.starts_with('{');
            let is_data =
                is_content && text_of_part(value).is_none() && !Object::new(value).has_only(&[&["role", "parts"]]);
            self.enter(value, Place { kind: kind(name), is_listed: name == "tool_calls", is_data, ..place });
        }
        Some(None)
    }
}
