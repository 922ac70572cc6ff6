//! Field names in queries, and the aliases that stand for the usual keys of several tracing conventions.

use serde::{Deserialize, Serialize};

use super::computed::{CallField, Computed, SpanField};
use super::extracted::Cached;
use super::mixed::{ANSWER_KEYS, ENTITY_NAME, EVENT_KEYS, KIND_KEYS, RESULT_KEYS};
use super::said::Messages;
use super::{Pattern, call};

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
            "gcp.vertex.agent.llm_request",
            "gcp.vertex.agent.data",
            "gcp.vertex.agent.tool_call_args",
            "mlflow.spanInputs",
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
            "gcp.vertex.agent.llm_response",
            "gcp.vertex.agent.tool_response",
            "mlflow.spanOutputs",
        ],
    ),
    (
        "tool",
        &[
            "gen_ai.tool.call.arguments",
            "gen_ai.tool.call.result",
            "gen_ai.completion.*.tool_calls.*.arguments",
            "gen_ai.completion.*.function_call.arguments",
            "gen_ai.output.messages.parts.arguments",
            "gen_ai.output.messages.parts.response",
            "llm.output_messages.*.message.tool_calls.*.tool_call.function.arguments",
            "llm.output_messages.*.message.function_call_arguments_json",
            "ai.toolCall.args",
            "ai.toolCall.result",
            "tool_arguments",
            "tool_response",
            "tool.result",
            "body.message.tool_calls.function.arguments",
            "gcp.vertex.agent.tool_call_args",
            "gcp.vertex.agent.tool_response",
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
            "mlflow.llm.model",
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
            "gcp.vertex.agent.session_id",
        ],
    ),
];

/// The further keys of `@tool`, which hold a call's name.
const TOOL_NAMES: &[&str] = &[
    "gen_ai.tool.name",
    "gen_ai.completion.*.tool_calls.*.name",
    "gen_ai.completion.*.function_call.name",
    "gen_ai.output.messages.parts.name",
    "llm.output_messages.*.message.tool_calls.*.tool_call.function.name",
    "llm.output_messages.*.message.function_call_name",
    "ai.toolCall.name",
    "tool.name",
    "body.message.tool_calls.function.name",
];

/// What `@name:` selects: the field of that name and, if it is an alias, that alias's keys and parts of some
/// mixed fields. Or what is computed: from the span, by a path from the JSON in other fields, or by a pattern from their text.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fields {
    name: String,
    /// Set if it selects something else than its name says.
    keys: Option<Keys>,
    path: Option<Box<Path>>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Path {
    /// What has the JSON, and no path itself. Or what values are [extracted](Keys::Extracted) from.
    base: Fields,
    /// At least one. For extracted values it is the pattern, as it stood between the quotes.
    steps: Vec<String>,
    #[serde(skip)]
    pattern: Cached,
}

/// Sets of fields that a query can't name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Keys {
    All,
    /// `@tool` as a whole value.
    ToolNames,
    /// Those that hold the message of a GenAI event.
    Events,
    /// Those that hold its name.
    EventNames,
    /// A span's name, which is all that some log records have of their event's.
    Name,
    /// Those that say what kind of work a span is.
    Kinds,
    /// Those that may hold a model's answer as JSON text.
    Answers,
    /// The mixed fields of `@tool`,
    ToolSpans,
    /// and those of them that may hold a name.
    ToolSpanNames,
    /// None, since it is computed.
    Computed(Computed),
    /// Those of which a span with this part of a call has one.
    NeededFor(CallField),
    /// Those that may name the tool that a span ran.
    NamesOfToolsRun,
    /// Those that say what a span's other values are.
    Context,
    /// Those that a path's base takes anything from.
    UnderPath,
    /// Those that some messages may be read from.
    Messages(Messages),
    /// None, since it has the matches of a pattern.
    Extracted,
}

impl Keys {
    pub(super) fn contains(self, field: &str) -> bool {
        let is_covered = |keys: &[&str]| keys.iter().any(|key| covers(key, field));
        match self {
            Keys::All => true,
            Keys::ToolNames => field == "tool" || is_covered(TOOL_NAMES),
            Keys::Events => is_covered(EVENT_KEYS),
            Keys::EventNames => matches!(field, "name" | "event.name"),
            Keys::Name => field == "name",
            Keys::Kinds => KIND_KEYS.contains(&field),
            Keys::Answers => ANSWER_KEYS.contains(&field) || RESULT_KEYS.contains(&field),
            Keys::ToolSpans => Keys::ToolSpanNames.contains(field) || is_input_or_output(field),
            Keys::ToolSpanNames => field == ENTITY_NAME || Keys::Answers.contains(field) || is_covered(EVENT_KEYS),
            Keys::Computed(_) | Keys::UnderPath | Keys::Extracted => false,
            Keys::Messages(messages) => messages.may_be_in(field),
            Keys::NeededFor(part) => part.needs(field),
            Keys::NamesOfToolsRun => call::may_name_tool(field),
            Keys::Context => Keys::EventNames.contains(field) || Keys::Kinds.contains(field) || call::is_read(field),
        }
    }
}

impl Fields {
    /// The field or alias of this very name, as in `@"name":`.
    pub fn new(name: &str) -> Fields {
        Fields { name: name.to_owned(), keys: None, path: None }
    }

    /// The same for a name without quotes, which may be that of a computed field.
    pub fn unquoted(name: &str) -> Fields {
        Fields { keys: Computed::named(name).map(Keys::Computed), ..Fields::new(name) }
    }

    /// What is at some steps in the JSON of its values.
    pub(super) fn with_path(self, steps: Vec<String>) -> Fields {
        Fields {
            name: format!("{}->{}", self.name, steps.join(".")),
            keys: None,
            path: Some(Path { base: self, steps, pattern: Cached::default() }.into()),
        }
    }

    /// The matches of a pattern in its values.
    pub(super) fn with_pattern(self, typed: &str) -> Fields {
        let name = format!("{}~\"{typed}\"", self.name);
        Fields { name, keys: Some(Keys::Extracted), ..self.with_path(vec![typed.to_owned()]) }
    }

    fn extraction(&self) -> Option<&Path> {
        self.path.as_deref().filter(|_| self.keys == Some(Keys::Extracted))
    }

    /// What its values are extracted from, or else itself.
    pub fn source(&self) -> &Fields {
        self.extraction().map_or(self, |path| &path.base)
    }

    /// What its values are extracted by.
    pub fn pattern(&self) -> Option<&Pattern> {
        let Path { steps, pattern, .. } = self.extraction()?;
        Some(pattern.0.get_or_init(|| Pattern::to_extract(&steps.concat())))
    }

    /// The same where values are compared, counted or listed whole. Only `@tool` differs: it is then the name of each call.
    pub(super) fn into_whole(self) -> Fields {
        Fields { keys: if self.name == "tool" { Some(Keys::ToolNames) } else { self.keys }, ..self }
    }

    /// Every field.
    pub fn all() -> Fields {
        Fields::of_keys(Keys::All)
    }

    pub(super) fn of_keys(keys: Keys) -> Fields {
        Fields { name: String::new(), keys: Some(keys), path: None }
    }

    /// The name as typed, without `@`, `:` and quotes.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// What its path is followed in or its pattern is tried on, or else itself.
    pub fn base(&self) -> &Fields {
        self.path.as_ref().map_or(self, |path| path.base.base())
    }

    pub(super) fn path(&self) -> Option<&[String]> {
        Some(&self.source().path.as_ref()?.steps)
    }

    /// The keys of its alias in which its path may also lead through key-value lists.
    pub(super) fn keys_of_lists(&self) -> impl Iterator<Item = &'static str> {
        let own = ALIASES.iter().filter(|(alias, _)| self.path().is_some() && *alias == self.base().name);
        // Below these are attributes of their own, and no entries.
        own.flat_map(|(_, keys)| keys.iter().copied()).filter(|key| !key.contains('*') && *key != "ai.prompt")
    }

    /// Whether a field is the entry at its path in one of those.
    pub(super) fn has_entry(&self, field: &str) -> bool {
        let mut steps = self.path().unwrap_or_default().iter();
        let key = steps.try_rfold(field, |rest, step| rest.strip_suffix(step.as_str())?.strip_suffix('.'));
        key.is_some_and(|key| self.keys_of_lists().any(|own| own == key))
    }

    /// Fields in which no source finds a value. They differ for any two that they are made of, and from all that a request can name.
    pub fn blank(&self) -> Fields {
        Fields { name: self.to_string(), keys: Some(Keys::Computed(Computed::Team)), path: None }
    }

    pub(super) fn computed(&self) -> Option<Computed> {
        if let Some(Keys::Computed(computed)) = self.keys { Some(computed) } else { None }
    }

    /// Whether its values are computed, by a path or from the span, and so are not in any index.
    pub fn is_computed(&self) -> bool {
        self.path.is_some() || self.computed().is_some()
    }

    /// Whether it takes nothing from a resource.
    pub fn is_only_of_spans(&self) -> bool {
        self.base().computed().is_some()
    }

    /// Whether it is `@said` or `@seen`, or a path in those. They need all of a span.
    pub fn is_of_messages(&self) -> bool {
        matches!(self.base().computed(), Some(Computed::Messages(_)))
    }

    /// Which of the `@span` fields it is.
    pub fn span_field(&self) -> Option<SpanField> {
        if let Computed::Span(field) = self.computed()? { Some(field) } else { None }
    }

    /// Which of the `@call` fields it is.
    pub fn call_field(&self) -> Option<CallField> {
        if let Computed::Call(field) = self.computed()? { Some(field) } else { None }
    }

    /// The fields whose text a [`Picker`](super::Picker) may need, beside those that it selects from.
    pub fn context() -> Fields {
        Fields::of_keys(Keys::Context)
    }

    /// Whether it selects anything but the field of its own name.
    pub fn is_alias(&self) -> bool {
        self.keys.is_some() || self.path.is_some() || ALIASES.iter().any(|(alias, _)| *alias == self.name)
    }

    /// Whether it selects all of every value of `field`.
    pub fn contains(&self, field: &str) -> bool {
        match self.keys {
            Some(Keys::UnderPath) => {
                self.base().contains(field) || self.base().mixed_fields().is_some_and(|mixed| mixed.contains(field))
            }
            Some(keys) => keys.contains(field),
            None if self.path.is_some() => false,
            None if self.name == "tool" => Keys::ToolNames.contains(field) || is_listed("tool", field),
            None => field == self.name || is_listed(&self.name, field),
        }
    }

    /// The fields of which it selects only some values, or some parts, if there are any. For `@call` and messages
    /// they are those without which a span has no value.
    pub fn mixed_fields(&self) -> Option<Fields> {
        match self.computed() {
            _ if self.path.is_some() => Some(Fields { keys: Some(Keys::UnderPath), ..self.clone() }),
            Some(Computed::Call(part)) => Some(Fields::of_keys(Keys::NeededFor(part))),
            Some(Computed::Messages(messages)) => Some(Fields::of_keys(Keys::Messages(messages))),
            _ => self.mixed().map(Fields::of_keys),
        }
    }

    /// Whether it takes from those only in spans of no duration.
    pub fn is_mixed_only_in_instants(&self) -> bool {
        self.mixed() == Some(Keys::Name)
    }

    pub(super) fn mixed(&self) -> Option<Keys> {
        match self.name.as_str() {
            "input" | "output" => Some(Keys::Events),
            "event.name" => Some(Keys::Name),
            "tool" => Some(if self.is_names() { Keys::ToolSpanNames } else { Keys::ToolSpans }),
            _ => None,
        }
    }

    pub(super) fn is_names(&self) -> bool {
        self.keys == Some(Keys::ToolNames)
    }
}

/// Whether `@input` or `@output` selects all of a field.
pub(super) fn is_input_or_output(field: &str) -> bool {
    ["input", "output"].iter().any(|&alias| field == alias || is_listed(alias, field))
}

/// Whether one of the keys of an alias covers a field.
fn is_listed(alias: &str, field: &str) -> bool {
    ALIASES.iter().any(|(name, keys)| *name == alias && keys.iter().any(|key| covers(key, field)))
}

fn covers(key: &str, field: &str) -> bool {
    // A search asks this of all a segment's fields, and most differ from the key at once.
    if key.bytes().zip(field.bytes()).take_while(|&(wanted, _)| wanted != b'*').any(|(wanted, own)| wanted != own) {
        return false;
    }
    let mut parts = field.split('.');
    key.split('.').all(|wanted| parts.next().is_some_and(|part| wanted == "*" || wanted == part))
}
