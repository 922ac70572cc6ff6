//! Field names in queries, and the aliases that stand for the usual keys of several tracing conventions.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Each alias with its keys. A key also covers the fields below it (`key.more`), which is how structured values and
/// numbered messages are named. `*` stands for one part of a name.
const ALIASES: [(&str, &[&str]); 5] = [
    (
        "input",
        &[
            "gen_ai.input.messages",
            "gen_ai.system_instructions",
            "gen_ai.prompt",
            "gen_ai.tool.call.arguments",
            "input.value",
            "llm.input_messages",
            "llm.prompts",
            "traceloop.entity.input",
            "ai.prompt",
            "ai.toolCall.args",
            "langfuse.observation.input",
            "langfuse.trace.input",
            "pydantic_ai.all_messages",
            "tool_arguments",
            "body.content",
            "body.tool_calls",
        ],
    ),
    (
        "output",
        &[
            "gen_ai.output.messages",
            "gen_ai.completion",
            "gen_ai.tool.call.result",
            "output.value",
            "llm.output_messages",
            "traceloop.entity.output",
            "ai.response.text",
            "ai.response.object",
            "ai.response.toolCalls",
            "ai.toolCall.result",
            "langfuse.observation.output",
            "langfuse.trace.output",
            "final_result",
            "tool_response",
            "body.message",
        ],
    ),
    (
        "tool",
        &[
            "gen_ai.tool.name",
            "gen_ai.tool.call.arguments",
            "gen_ai.tool.call.result",
            "gen_ai.completion.*.tool_calls.*.name",
            "gen_ai.completion.*.tool_calls.*.arguments",
            "tool.name",
            "llm.output_messages.*.message.tool_calls.*.tool_call.function",
            "ai.toolCall.name",
            "ai.toolCall.args",
            "ai.toolCall.result",
            "tool_arguments",
            "tool_response",
            "gen_ai.output.messages.parts.name",
            "gen_ai.output.messages.parts.arguments",
            "body.message.tool_calls.function",
            "llm.function_call",
            "llm.output_messages.*.message.function_call_name",
            "llm.output_messages.*.message.function_call_arguments_json",
            "ai.response.toolCalls",
        ],
    ),
    (
        "model",
        &[
            "gen_ai.request.model",
            "gen_ai.response.model",
            "llm.model_name",
            "ai.model.id",
            "ai.response.model",
            "langfuse.observation.model.name",
        ],
    ),
    (
        "session",
        &[
            "gen_ai.conversation.id",
            "session.id",
            "traceloop.association.properties.session_id",
            "ai.telemetry.metadata.sessionId",
            "langfuse.session.id",
        ],
    ),
];

/// What `@name:` selects: the field of that name and, if it is an alias, that alias's keys.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fields {
    name: String,
    /// The very fields of an alias that has no name of its own.
    keys: Vec<String>,
}

impl Fields {
    /// The fields that `@name:` selects.
    pub fn new(name: &str) -> Fields {
        Fields { name: name.to_owned(), keys: Vec::new() }
    }

    /// An alias for these keys, which goes by the first of them.
    pub(super) fn of_keys(keys: &[&str]) -> Fields {
        Fields { name: keys[0].to_owned(), keys: keys.iter().map(|&key| key.to_owned()).collect() }
    }

    /// The name as typed, without `@` and `:`.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether it selects more than the field of its own name.
    pub fn is_alias(&self) -> bool {
        !self.keys.is_empty() || !self.listed().is_empty()
    }

    /// Whether it selects `field`.
    pub fn contains(&self, field: &str) -> bool {
        field == self.name
            || self.keys.iter().any(|key| key == field)
            || self.listed().iter().any(|key| covers(key, field))
    }

    fn listed(&self) -> &'static [&'static str] {
        ALIASES.iter().find(|(alias, _)| *alias == self.name).map_or(&[], |(_, keys)| keys)
    }
}

/// As in a query, from the `@` to the colon.
impl fmt::Display for Fields {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("@")?;
        if !self.name.is_empty() && super::lex::bare_name(&self.name) == self.name {
            f.write_str(&self.name)?;
        } else {
            super::write_quoted(f, &self.name)?;
        }
        f.write_str(":")
    }
}

fn covers(key: &str, field: &str) -> bool {
    let mut parts = field.split('.');
    key.split('.').all(|wanted| parts.next().is_some_and(|part| wanted == "*" || wanted == part))
}
