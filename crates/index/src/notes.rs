//! The values that spans get from annotations. Those lie in other sources than the spans, so a search brings them along.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tidewrack_spans::{SpanId, SpanKey, TraceId};

use crate::Key;

/// What a join needs of a note.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListedNote {
    /// Its identity.
    pub key: SpanKey,
    /// As JSON, if that was asked for.
    pub value: Box<str>,
}

impl Key for ListedNote {
    fn heap(&self) -> usize {
        self.value.len().next_multiple_of(16)
    }
}

/// Asks for the first notes that match, without removals. The search must be for the oldest first. A source stops once it has filled
/// the room, so its other counts mean nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoteListing {
    /// The least that is wanted.
    pub first: SpanKey,
    /// Whether they come with their values.
    pub with_values: bool,
}

/// Some annotations of one name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoteTable {
    /// That name.
    pub name: String,
    /// Sorted, each with the number of its value. The span's id is zero for a whole trace.
    notes: Vec<(TraceId, SpanId, u32)>,
    /// As JSON.
    values: Vec<String>,
}

impl NoteTable {
    /// `notes` are in order.
    pub fn new<'a>(name: &str, notes: impl Iterator<Item = (TraceId, SpanId, &'a str)>) -> NoteTable {
        let (mut known, mut values) = (HashMap::default(), Vec::new());
        let numbered = notes.map(|(trace, span, value)| {
            let add = || {
                values.push(value.to_owned());
                values.len() as u32 - 1
            };
            (trace, span, *known.entry(value).or_insert_with(add))
        });
        NoteTable { name: name.to_owned(), notes: numbered.collect(), values }
    }

    /// The number of a span's value: its own, or else its trace's.
    #[inline]
    pub fn number_of(&self, key: &SpanKey) -> Option<u32> {
        let from = &self.notes[key.trace.place_in(&self.notes, |note| note.0)..];
        let has_several = from.get(1).is_some_and(|&(trace, ..)| trace == key.trace);
        let find = || from.binary_search_by_key(&(key.trace, key.span), |&(trace, span, _)| (trace, span)).ok();
        let &(trace, span, number) = from.get(has_several.then(find).flatten().unwrap_or(0))?;
        (trace == key.trace && [key.span, SpanId::default()].contains(&span)).then_some(number)
    }

    /// The value with that number, as JSON.
    pub fn value(&self, number: u32) -> &str {
        self.values.get(number as usize).map_or("", String::as_str)
    }
}
