//! What kind of work a span says that it is.

/// The words for a call of a model, in any of the conventions,
const MODEL_KINDS: &[&str] = &[
    "llm",
    "chat",
    "chat_model",
    "generation",
    "generate_content",
    "text_completion",
    "text_completions",
    "completion",
    "acompletion",
    "chat.completions",
    "responses",
    "aresponses",
    "llm_request",
    "embedding",
    "embeddings",
    "aembedding",
    "rerank",
    "reranker",
    "transcription",
    "atext_completion",
    "anthropic_messages",
    "aanthropic_messages",
    "agenerate_content",
    "generate_content_stream",
    "agenerate_content_stream",
    "arerank",
    "atranscription",
    "image_generation",
    "aimage_generation",
    "speech",
    "aspeech",
    "ai.generateText.doGenerate",
    "ai.streamText.doStream",
    "ai.generateObject.doGenerate",
    "ai.streamObject.doStream",
    "ai.embed.doEmbed",
    "ai.embedMany.doEmbed",
    "ai.rerank.doRerank",
];
/// and for a run of a tool.
const TOOL_KINDS: &[&str] = &["tool", "execute_tool", "ai.toolCall"];
/// A word that has one of these in it is for work around calls.
const AROUND: &[&str] = &[
    "agent", "flow", "task", "step", "chain", "graph", "loop", "run", "turn", "session", "goto", "team", "tool", "ai.",
];

/// Whether a word that is not listed may be an SDK's own for a call of a model.
pub(super) fn may_be_call(word: &str) -> bool {
    word.len() <= 64 && !AROUND.iter().any(|part| word.to_ascii_lowercase().contains(part))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Tool,
    Model,
    Other,
}

impl Kind {
    /// What a word means, in any case. MLflow sends every value as JSON, and so in quotes.
    pub fn of_word(word: &str) -> Kind {
        let word = word.trim_matches('"');
        let is_among = |kinds: &[&str]| kinds.iter().any(|kind| kind.eq_ignore_ascii_case(word));
        if is_among(TOOL_KINDS) {
            Kind::Tool
        } else if is_among(MODEL_KINDS) {
            Kind::Model
        } else {
            Kind::Other
        }
    }
}
