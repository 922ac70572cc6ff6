//! Holds spans back until a model's input can tell whether the messages in one of them are only text that someone typed.

use tidewrack_index::pause;
use tidewrack_spans::otlp::Span;

use super::{Kind, sides::Actor, texts::Version};

/// No more spans are held than so many, or than take so many bytes.
const MAX_SPANS: usize = 1024;
const MAX_BYTES: usize = 8 << 20;

/// What a span does, was given and gave, unless it is too large.
pub type Read = Option<(Actor, [Version; 2])>;

/// The spans from the first on that may have typed text.
#[derive(Default)]
pub struct Undecided {
    spans: Vec<(Span, Read)>,
    bytes: usize,
}

impl Undecided {
    pub fn memory(&self) -> usize {
        self.bytes
    }

    /// Takes the next span, and returns those that need wait no longer.
    pub async fn push(&mut self, span: &Span, read: Read) -> Vec<(Span, Read)> {
        let mut waits = !self.spans.is_empty();
        match &read {
            Some((actor @ (Actor::Model | Actor::Record(_)), [given, gave])) => {
                self.decide(given).await;
                waits &= *actor != Actor::Model || given.pieces.is_empty() && gave.pieces.is_empty();
            }
            Some((_, both)) => waits |= both.iter().any(|side| side.typed.is_some()),
            None => {}
        }
        let pieces = read.as_ref().map_or(0, |(_, [given, gave])| given.pieces.len() + gave.pieces.len());
        self.bytes += 4 * span.body.len() + 640 * (1 + pieces);
        self.spans.push((span.clone(), read));
        if waits && self.spans.len() < MAX_SPANS && self.bytes < MAX_BYTES { Vec::new() } else { self.take() }
    }

    pub fn take(&mut self) -> Vec<(Span, Read)> {
        std::mem::take(self).spans
    }

    /// What a model got within the text of one message is no list of messages.
    async fn decide(&mut self, given: &Version) {
        for (_, read) in &mut self.spans {
            let Some((Actor::Step | Actor::Other, both)) = read else { continue };
            for (side, kind) in both.iter_mut().zip([Kind::User, Kind::Assistant]) {
                if side.typed.is_some() {
                    pause().await;
                }
                if let Some(text) =
                    side.typed.take_if(|text| given.pieces.iter().any(|it| it.text.contains(text.trim())))
                {
                    *side = Version::plain(kind, text);
                }
            }
        }
    }
}
