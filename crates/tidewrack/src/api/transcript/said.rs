//! An entry on its way into a transcript, with its whole text.

use std::sync::OnceLock;

use tidewrack_index::pause;
use tidewrack_spans::{SpanId, otlp::Span};

use super::{Entry, Kind, MAX_TEXT, Piece, gist};

/// Whether a later span may still change an entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Final,
    /// It is a call that no tool has run yet.
    Asked,
    /// It is the input of a span that is no call. The next model may get it.
    Input,
    /// The same, of an output.
    Output,
    /// It is the JSON that such a span was given, with the gist of its last message. A model's call before `until` takes its place.
    State {
        until: u64,
        message: u64,
    },
}

#[derive(Clone)]
pub struct Said {
    pub span: SpanId,
    pub piece: Piece,
    pub gist: u64,
    pub standing: Standing,
    /// The arguments in the span of a call's tool, if they differ.
    pub run_with: Option<String>,
    /// The length of the text, of which an error has only the start.
    len: usize,
    text: OnceLock<u64>,
}

impl Said {
    pub fn new(span: &Span, piece: Piece) -> Said {
        let (gist, len) = (piece.gist(), piece.text.len());
        Said { span: span.key.span, piece, gist, standing: Standing::Final, run_with: None, len, text: OnceLock::new() }
    }

    pub async fn all(span: &Span, pieces: Vec<Piece>) -> Vec<Said> {
        let mut all = Vec::with_capacity(pieces.len());
        for piece in pieces {
            if piece.text.len() > 4096 || all.len() % 64 == 63 {
                pause().await;
            }
            all.push(Said::new(span, piece));
        }
        all
    }

    /// A failed span's status message. It may be far longer than any entry, so only its start is copied.
    pub fn error(span: &Span) -> Said {
        let whole = span.status_message();
        let piece = Piece::new(Kind::Error, &whole[..whole.floor_char_boundary(MAX_TEXT)]).named(span.name());
        Said { len: whole.len(), ..Said::new(span, piece) }
    }

    pub fn kind(&self) -> Kind {
        self.piece.kind
    }

    pub fn is_models(&self) -> bool {
        matches!(self.kind(), Kind::Assistant | Kind::Thinking | Kind::ToolCall)
    }

    /// The digest of its text, whoever said it.
    pub fn text(&self) -> u64 {
        *self.text.get_or_init(|| gist::of_text(&self.piece.text))
    }

    /// About its memory. That does not depend on how texts are cut, so neither does the order of entries.
    pub fn weight(&self) -> usize {
        640 + self.piece.text.len() + self.run_with.as_ref().map_or(0, String::len)
    }

    pub fn entry(&self, text_bytes: usize) -> Entry {
        let cut = |text: &String| text[..text.floor_char_boundary(text_bytes)].to_owned();
        Entry {
            size_bytes: Some(self.len).filter(|&len| len > text_bytes),
            run_with: self.run_with.as_ref().map(cut),
            ..Entry::new(self.span, &self.piece, text_bytes)
        }
    }
}
