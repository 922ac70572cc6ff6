//! JSON as transcripts read it: by its bounds and without a tree, since it may be cut short.

use std::borrow::Cow;

use serde::de::IgnoredAny;

use crate::query::json::{items, text};

const MAX_MEMBERS: usize = 64;

/// The first members of an object.
pub(super) struct Object<'a>(Vec<(Cow<'a, str>, &'a str)>);

/// Whether a value of JSON holds nothing.
pub fn is_empty(value: &str) -> bool {
    matches!(value, "null" | "[]" | "{}" | "\"\"")
}

impl<'a> Object<'a> {
    /// Any other value has none.
    pub fn new(json: &'a str) -> Self {
        let mut items = items(if json.starts_with('{') { json } else { "" });
        Object(std::iter::from_fn(|| Some((text(items.next()?), items.next()?))).take(MAX_MEMBERS).collect())
    }

    /// The first of some members that is not empty.
    pub fn find(&self, names: &[&'static str]) -> Option<(&'static str, &'a str)> {
        let own = |name| self.0.iter().find(|(key, value)| key == name && !is_empty(value));
        names.iter().find_map(|&name| Some((name, own(name)?.1)))
    }

    pub fn get(&self, names: &[&'static str]) -> Option<&'a str> {
        Some(self.find(names)?.1)
    }

    /// The same, or else an empty one.
    pub fn any(&self, names: &[&'static str]) -> Option<&'a str> {
        self.get(names).or_else(|| Some(self.0.iter().find(|(key, _)| names.contains(&&**key))?.1))
    }

    pub fn text(&self, names: &[&'static str]) -> Cow<'a, str> {
        text(self.get(names).unwrap_or_default())
    }

    /// How many members it has, apart from those of some names that are empty.
    pub fn len_without(&self, names: &[&str]) -> usize {
        let counted = self.0.iter().filter(|(key, value)| !is_empty(value) || !names.contains(&&**key)).count();
        if self.0.len() < MAX_MEMBERS { counted } else { usize::MAX }
    }

    /// Whether all its other members are empty.
    pub fn has_only(&self, lists: &[&[&str]]) -> bool {
        let is_listed = |key: &str| lists.iter().any(|names| names.contains(&key));
        self.0.len() < MAX_MEMBERS && self.0.iter().all(|(key, value)| is_empty(value) || is_listed(key))
    }
}

/// Whether a text is an array of strings, arrays or objects, or an object. It may be cut short, but nothing follows it.
pub fn is_json(text: &str) -> bool {
    let mut start = text.bytes().filter(|byte| !byte.is_ascii_whitespace());
    matches!((start.next(), start.next()), (Some(b'{'), Some(b'"')) | (Some(b'['), Some(b'"' | b'[' | b'{')))
        && serde_json::from_str::<IgnoredAny>(text).err().is_none_or(|error| error.is_eof())
}

/// Whether a text starts as Python prints an object with named members, as in `AgentInput(input=`.
pub fn is_printed_object(text: &str) -> bool {
    let after_name = |text: &'_ str| text.bytes().position(|byte| !byte.is_ascii_alphanumeric() && byte != b'_');
    let members = after_name(text).filter(|&len| len > 0).and_then(|len| text[len..].strip_prefix('('));
    members.is_some_and(|rest| after_name(rest).is_some_and(|len| len > 0 && rest[len..].starts_with('=')))
}

/// Whether it is valid, and not cut short.
pub fn is_whole(json: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(json).is_ok()
}

/// What a JSON string says, or any other text as it is.
pub fn unquoted(sent: &str) -> Cow<'_, str> {
    if sent.starts_with('"') && is_whole(sent) { text(sent) } else { sent.into() }
}
