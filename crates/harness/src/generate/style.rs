//! How instrumentation libraries lay a conversation out in attributes.

use std::fmt::Write;

use crate::otlp::{Event, KeyValue, Span, Value, attribute, text};

/// An instrumentation convention.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Style {
    /// OpenTelemetry GenAI: the messages as one JSON string.
    GenAi,
    /// OpenInference: the request as JSON, and each message again as attributes of its own.
    OpenInference,
    /// Older OpenLLMetry: an attribute for each message.
    OpenLlmetry,
    /// The Vercel AI SDK: JSON, with each tool result as JSON inside it.
    Vercel,
    /// Langfuse's Python SDK: JSON with spaces, and everything but ASCII escaped.
    Langfuse,
    /// Older OpenTelemetry GenAI: an event for each message.
    Events,
}

/// One message of a conversation.
pub struct Message {
    pub role: &'static str,
    pub content: String,
    /// The message as an element of the style's JSON array, if it has one.
    json: String,
}

struct Keys {
    scope: &'static str,
    model: &'static str,
    tokens: [&'static str; 2],
    session: &'static str,
    /// A tool's name, arguments and result.
    tool: [&'static str; 3],
}

fn quoted(content: &str) -> String {
    serde_json::to_string(content).expect("a string always serializes")
}

fn ascii_only(json: String) -> String {
    if json.is_ascii() {
        return json;
    }
    let mut out = String::with_capacity(json.len() * 2);
    for unit in json.encode_utf16() {
        match u8::try_from(unit) {
            Ok(byte) if byte.is_ascii() => out.push(char::from(byte)),
            _ => write!(out, "\\u{unit:04x}").expect("writing to a string can't fail"),
        }
    }
    out
}

fn array(before: &str, messages: &[Message], after: &str) -> String {
    let mut out = String::with_capacity(messages.iter().map(|message| message.json.len() + 1).sum::<usize>() + 128);
    out.push_str(before);
    for (i, message) in messages.iter().enumerate() {
        out.push(if i == 0 { '[' } else { ',' });
        out.push_str(&message.json);
    }
    out + "]" + after
}

fn flatten(prefix: &str, infix: &str, messages: &[Message], out: &mut Vec<KeyValue>) {
    for (i, message) in messages.iter().enumerate() {
        out.push(text(format!("{prefix}.{i}.{infix}role"), message.role));
        out.push(text(format!("{prefix}.{i}.{infix}content"), &message.content));
    }
}

impl Style {
    /// Every style.
    pub const ALL: [Style; 6] =
        [Style::GenAi, Style::OpenInference, Style::OpenLlmetry, Style::Vercel, Style::Langfuse, Style::Events];

    fn keys(self) -> Keys {
        let gen_ai = Keys {
            scope: "opentelemetry.instrumentation.genai",
            model: "gen_ai.request.model",
            tokens: ["gen_ai.usage.input_tokens", "gen_ai.usage.output_tokens"],
            session: "gen_ai.conversation.id",
            tool: ["gen_ai.tool.name", "gen_ai.tool.call.arguments", "gen_ai.tool.call.result"],
        };
        match self {
            Style::GenAi | Style::Events => gen_ai,
            Style::OpenInference => Keys {
                scope: "openinference.instrumentation",
                model: "llm.model_name",
                tokens: ["llm.token_count.prompt", "llm.token_count.completion"],
                session: "session.id",
                tool: ["tool.name", "input.value", "output.value"],
            },
            Style::OpenLlmetry => Keys {
                scope: "traceloop.tracer",
                session: "traceloop.association.properties.session_id",
                tool: ["traceloop.entity.name", "traceloop.entity.input", "traceloop.entity.output"],
                ..gen_ai
            },
            Style::Vercel => Keys {
                scope: "ai",
                model: "ai.model.id",
                tokens: ["ai.usage.promptTokens", "ai.usage.completionTokens"],
                session: "ai.telemetry.metadata.sessionId",
                tool: ["ai.toolCall.name", "ai.toolCall.args", "ai.toolCall.result"],
            },
            Style::Langfuse => Keys {
                scope: "langfuse-sdk",
                model: "langfuse.observation.model.name",
                session: "langfuse.session.id",
                tool: ["gen_ai.tool.name", "langfuse.observation.input", "langfuse.observation.output"],
                ..gen_ai
            },
        }
    }

    /// The name of the instrumentation scope.
    pub fn scope(self) -> &'static str {
        self.keys().scope
    }

    /// The attribute that names a session.
    pub fn session(self, id: &str) -> KeyValue {
        text(self.keys().session, id)
    }

    /// A message, ready to be sent many times.
    pub fn message(self, role: &'static str, content: String) -> Message {
        let json = match self {
            Style::GenAi => {
                format!(r#"{{"role":"{role}","parts":[{{"type":"text","content":{}}}]}}"#, quoted(&content))
            }
            Style::Vercel if role == "tool" => {
                let result = quoted(&format!(r#"{{"ok":true,"stdout":{}}}"#, quoted(&content)));
                format!(r#"{{"role":"tool","content":[{{"type":"tool-result","result":{result}}}]}}"#)
            }
            Style::Vercel => {
                format!(r#"{{"role":"{role}","content":[{{"type":"text","text":{}}}]}}"#, quoted(&content))
            }
            Style::OpenInference => format!(r#"{{"role": "{role}", "content": {}}}"#, quoted(&content)),
            Style::Langfuse => format!(r#"{{"role": "{role}", "content": {}}}"#, ascii_only(quoted(&content))),
            Style::OpenLlmetry | Style::Events => String::new(),
        };
        Message { role, content, json }
    }

    /// Describes a model call in `span`.
    pub fn model_call(self, span: &mut Span, model: &str, input: &[Message], reply: &Message) {
        let (keys, output, out) = (self.keys(), std::slice::from_ref(reply), &mut span.attributes);
        out.push(text(keys.model, model));
        for (key, messages) in keys.tokens.into_iter().zip([input, output]) {
            let bytes: usize = messages.iter().map(|message| message.content.len()).sum();
            out.push(attribute(key, Value::IntValue(bytes as i64 / 4)));
        }
        out.push(attribute("gen_ai.request.temperature", Value::DoubleValue(0.2)));
        let mut as_json = |input_key: &str, output_key: &str| {
            out.extend([text(input_key, array("", input, "")), text(output_key, array("", output, ""))]);
        };
        match self {
            Style::GenAi => as_json("gen_ai.input.messages", "gen_ai.output.messages"),
            Style::Langfuse => as_json("langfuse.observation.input", "langfuse.observation.output"),
            Style::Vercel => {
                out.extend([
                    text("ai.prompt.messages", array("", input, "")),
                    text("ai.response.text", &reply.content),
                ]);
            }
            Style::OpenInference => {
                out.push(text("input.value", array(r#"{"messages": "#, input, &format!(r#", "model": "{model}"}}"#))));
                out.push(text("output.value", &reply.json));
                flatten("llm.input_messages", "message.", input, out);
            }
            Style::OpenLlmetry => {
                flatten("gen_ai.prompt", "", input, out);
                flatten("gen_ai.completion", "", output, out);
            }
            Style::Events => span.events.extend(input.iter().chain(output).map(|message| Event {
                time_unix_nano: span.start_time_unix_nano,
                name: format!("gen_ai.{}.message", message.role),
                attributes: vec![text("content", &message.content)],
                dropped_attributes_count: 0,
            })),
        }
    }

    /// Describes a tool call, or an agent's whole run, in `span`.
    pub fn tool_call(self, span: &mut Span, name: &str, arguments: &str, result: String) {
        let [name_key, arguments_key, result_key] = self.keys().tool;
        let result = match self {
            Style::Vercel => format!(r#"{{"ok":true,"stdout":{}}}"#, quoted(&result)),
            _ => result,
        };
        let arguments = format!(r#"{{"input": {}}}"#, quoted(arguments));
        span.attributes.extend([text(name_key, name), text(arguments_key, arguments), text(result_key, result)]);
    }
}
