//! A span's attributes, each whole and as text. An array or a key-value list is JSON, as most SDKs would have sent it.

use std::borrow::Cow;

use super::{
    Span, Value,
    values::key_value,
    wire::{Fields, child, children, text},
};

impl Span {
    /// The key and the text of each of its own attributes.
    pub fn attribute_texts(&self) -> impl Iterator<Item = (&str, Cow<'_, str>)> {
        texts(&self.body, 9)
    }

    /// The name of each of its events, with the same.
    pub fn event_texts(&self) -> impl Iterator<Item = (&str, impl Iterator<Item = (&str, Cow<'_, str>)>)> {
        children(&self.body, 11).map(|event| (text(child(event, 2)), texts(event, 3)))
    }

    /// The key of each of its own attributes and its events', with the string if it is one. Booleans and integers are left out.
    pub(crate) fn sent_strings(&self) -> impl Iterator<Item = (&str, Option<&[u8]>)> {
        let of_events = children(&self.body, 11).flat_map(|event| children(event, 3));
        children(&self.body, 9).chain(of_events).map(key_value).filter_map(|(key, any)| match Fields(any).next() {
            Some(value) if value.number <= 3 => (value.number == 1).then_some((key, Some(value.bytes))),
            _ => Some((key, None)),
        })
    }

    /// Its status message.
    pub fn status_message(&self) -> &str {
        text(child(child(&self.body, 15), 2))
    }
}

fn texts(owner: &[u8], number: u32) -> impl Iterator<Item = (&str, Cow<'_, str>)> {
    children(owner, number).map(key_value).map(|(key, any)| match Fields(any).next() {
        Some(string) if string.number == 1 => (key, text(string.bytes).into()),
        _ => {
            let mut json = String::new();
            write(any, &mut json);
            (key, json.into())
        }
    })
}

/// A saved value is not nested deeply.
fn write(any: &[u8], json: &mut String) {
    let quoted = |string: &str| serde_json::to_string(string).unwrap_or_default();
    let Some(value) = Fields(any).find(|field| field.number <= 6) else { return json.push_str("null") };
    match value.number {
        1 => json.push_str(&quoted(text(value.bytes))),
        2 => json.push_str(&Value::Bool(value.int != 0).to_text()),
        3 => json.push_str(&Value::Int(value.int as i64).to_text()),
        4 => json.push_str(&Value::Double(f64::from_bits(value.int)).to_text()),
        number => {
            let is_array = number == 5;
            json.push(if is_array { '[' } else { '{' });
            for (at, item) in children(value.bytes, 1).enumerate() {
                json.extend((at > 0).then_some(','));
                let (key, any) = if is_array { ("", item) } else { key_value(item) };
                json.extend((!is_array).then(|| quoted(key) + ":"));
                write(any, json);
            }
            json.push(if is_array { ']' } else { '}' });
        }
    }
}
