//! The texts that a transcript has, whoever said them, and which of them belong to the user's last message.

use std::collections::HashMap;

use super::Kind;

/// Past so many different texts it starts afresh.
const MAX_TEXTS: usize = 200_000;

#[derive(Default)]
pub struct Exchange {
    /// By digest, the number of the last exchange that had each. A tool's result belongs to all.
    texts: HashMap<u64, usize>,
    /// An exchange begins with the user's first message after an answer.
    number: usize,
    is_answered: bool,
    pub last_answer: Option<u64>,
}

impl Exchange {
    pub fn memory(&self) -> usize {
        60 * self.texts.len()
    }

    pub fn add(&mut self, kind: Kind, text: u64) {
        if self.texts.len() > MAX_TEXTS {
            self.texts.clear();
        }
        match kind {
            Kind::User => self.number += usize::from(std::mem::take(&mut self.is_answered)),
            Kind::Assistant => (self.is_answered, self.last_answer) = (true, Some(text)),
            _ => {}
        }
        self.texts.insert(text, if kind == Kind::ToolResult { usize::MAX } else { self.number });
    }

    pub fn has(&self, text: u64) -> bool {
        self.texts.contains_key(&text)
    }

    /// Whether the present exchange has a text, so that a function may be working on it.
    pub fn is_at_hand(&self, text: u64) -> bool {
        self.texts.get(&text).is_some_and(|&number| number >= self.number)
    }
}
