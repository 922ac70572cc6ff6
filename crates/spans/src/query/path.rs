//! `@field->a.b`: the strings, numbers and booleans at a path in JSON text.

use serde::de::IgnoredAny;

use super::Fields;
use super::json::{items, skip_separators, text, value_len};
use super::picker::Held;
use crate::otlp::Value;

/// Follows a path through one text, a member or an element at a time. Each step is given the same text and path.
///
/// What lies off the path is only skipped. Whether the text is valid is asked once something is found, so most texts never are.
#[derive(Default)]
pub(super) struct Walk {
    at: usize,
    /// For each array or object that has begun, whether it is an object.
    open: Vec<bool>,
    /// How many of those are. That is how many steps of the path lead here.
    objects: usize,
    is_valid: bool,
}

impl Walk {
    pub fn memory(&self) -> usize {
        self.open.capacity()
    }

    /// Reads on. Returns about how many nanoseconds that took and any scalar that it came to, or `None` at the end.
    pub fn step<'j>(&mut self, json: &'j str, path: &[impl AsRef<str>]) -> Option<(usize, Option<&'j str>)> {
        self.step_where(json, path.len(), |at, name| name == path[at].as_ref())
    }

    /// The same for a path of so many `steps`. `is_step` says whether a member's name is the one at an index.
    pub fn step_where<'j>(
        &mut self,
        json: &'j str,
        steps: usize,
        is_step: impl FnOnce(usize, &str) -> bool,
    ) -> Option<(usize, Option<&'j str>)> {
        if self.at > 0 && self.open.is_empty() {
            return None;
        }
        let mut rest = skip_separators(&json[self.at..]);
        let mut is_on_path = true;
        if self.open.last() == Some(&true) && rest.starts_with('"') {
            let name;
            (name, rest) = rest.split_at(value_len(rest.as_bytes()));
            (is_on_path, rest) = (is_step(self.objects - 1, &text(name)), skip_separators(rest));
        }
        let (mut len, mut scalar) = (1, None);
        match rest.as_bytes().first()? {
            b']' | b'}' => self.objects -= usize::from(self.open.pop()?),
            b'[' if is_on_path => self.open.push(false),
            b'{' if is_on_path && self.objects < steps => {
                self.open.push(true);
                self.objects += 1;
            }
            _ if self.open.is_empty() => return None,
            first => {
                len = value_len(rest.as_bytes());
                scalar = Some(&rest[..len]).filter(|_| is_on_path && self.objects == steps && !b"{n".contains(first));
            }
        }
        let from = std::mem::replace(&mut self.at, json.len() - rest.len() + len);
        let mut nanos = 30 + self.at - from;
        if scalar.is_some() && !self.is_valid {
            serde_json::from_str::<IgnoredAny>(json).ok()?;
            (self.is_valid, nanos) = (true, nanos + json.len());
        }
        Some((nanos, scalar))
    }
}

impl Fields {
    /// Whether it has a path.
    pub fn has_path(&self) -> bool {
        self.path().is_some()
    }

    /// The values at its path in a short text.
    pub fn at_path<'j>(&self, json: &'j str) -> impl Iterator<Item = Held<'j>> {
        let (mut walk, path) = (Walk::default(), self.path().unwrap_or_default());
        std::iter::from_fn(move || walk.step(json, path)).filter_map(|(_, scalar)| scalar.map(value_of))
    }

    /// Whether its path leads into a member that [abridged](super::json::abridged) JSON may have left out.
    pub fn is_left_out(&self, abridged: &str) -> bool {
        let (mut items, first) = (items(abridged), self.path().and_then(<[_]>::first));
        let mut members = std::iter::from_fn(|| items.next().zip(items.next()));
        members.any(|(name, value)| value == "null" && first.is_some_and(|first| text(name) == **first))
    }

    /// The fields that its path takes as they are, since they are the entries of key-value lists.
    pub fn entries(&self) -> impl Iterator<Item = String> {
        self.keys_of_lists().map(|key| format!("{key}.{}", self.path().unwrap_or_default().join(".")))
    }
}

/// The value of a scalar in valid JSON. A number is an integer if it is written as one and has 64 bits.
pub(super) fn value_of(scalar: &str) -> Held<'_> {
    match scalar.as_bytes()[0] {
        b'"' => Held::of_member(text(scalar)),
        first @ (b't' | b'f') => Held::Value(Value::Bool(first == b't')),
        _ => Held::Value(scalar.parse().map_or_else(|_| Value::Double(scalar.parse().unwrap_or(f64::NAN)), Value::Int)),
    }
}
