//! What a span was given and what it gave, as messages, whichever SDK recorded it. Transcripts and the fields `@said` and `@seen` share this.

pub mod gist;
pub mod object;
mod reader;
pub mod sides;
mod texts;

pub use reader::Piece;
use serde::{Deserialize, Serialize};
pub use texts::Version;
use utoipa::ToSchema;

/// Who said something, or what else an entry is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A model's instructions.
    System,
    /// What a model was told.
    User,
    /// What it answered.
    Assistant,
    /// Its reasoning.
    Thinking,
    /// A call that it asked for, or that was run.
    ToolCall,
    /// What a tool gave.
    ToolResult,
    /// The status message of a span that failed.
    Error,
    /// A span that is too large for a transcript.
    Unread,
}
