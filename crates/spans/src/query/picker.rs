//! Reads what some [`Fields`] select of a span or a resource.

use std::borrow::Cow;
use std::sync::OnceLock;

use super::call::CallReader;
use super::calls::{Calls, Member};
use super::computed::{Computed, Header};
use super::fields::{Fields, Keys};
use super::kind::Kind;
use super::mixed::{Setting, Share, kind_of};
use super::path::{Walk, value_of};
use super::said::Conversation;
use crate::otlp::{Origin, Part, STATUS_MESSAGE, Span, Value, Values};

/// A value, or a part of one, that a [`Picker`] has selected.
#[derive(Debug, Clone, Copy)]
pub struct Picked<'a> {
    /// The index of the fields that select it.
    pub at: usize,
    /// Its own field.
    pub field: &'a str,
    /// What is selected.
    pub value: Value<'a>,
    /// Whether a path led to it.
    pub is_at_path: bool,
}

impl Picked<'_> {
    /// Whether it is a member of the JSON in a value, such as the name of a tool call, and not all of the value.
    pub fn is_member(&self) -> bool {
        self.is_at_path || matches!(self.value, Value::Text { at: 0 | Value::UNESCAPED, .. })
    }
}

/// A value that may own its text.
#[derive(Debug, Clone)]
pub enum Held<'a> {
    /// One that doesn't.
    Value(Value<'a>),
    /// A text that stands nowhere in its span as it is.
    Text(String),
    /// A copy of one that does, inside a value.
    Verbatim(String),
}

impl<'a> Held<'a> {
    /// For a text inside a value, which is owned if its escapes have been decoded.
    pub(super) fn of_member(text: Cow<'a, str>) -> Self {
        match text {
            Cow::Borrowed(text) => Held::Value(Value::Text { text, at: 0 }),
            Cow::Owned(text) => Held::Text(text),
        }
    }

    /// The value.
    pub fn value(&self) -> Value<'_> {
        match self {
            Held::Value(value) => *value,
            Held::Text(text) => Value::Text { text, at: Value::UNESCAPED },
            Held::Verbatim(text) => Value::Text { text, at: 0 },
        }
    }
}

/// A span can have millions of values, and a value millions of members, so it may stop between any two.
///
/// It gives what is computed for the span after all that was sent with it. For extracted values, it gives those of their [source](Fields::source).
pub struct Picker<'a> {
    fields: &'a [&'a Fields],
    values: Values<'a>,
    /// The span, unless it is a resource, and its name and kind once a mixed field has needed them.
    span: Option<&'a Span>,
    about: OnceLock<(&'a str, Kind)>,
    /// Set if any of the fields is computed from the span's call.
    call: Option<Box<CallReader<'a>>>,
    /// Once the values have ended, how many of the fields have had their turn to be computed.
    computed: Option<usize>,
    /// Set if any of the fields is of messages, with the number of the next that the field in turn may have.
    conversation: Option<(Conversation<'a>, usize)>,
    /// The field in hand, and which of `fields` take how much of its values.
    field: String,
    shares: Vec<(usize, Share)>,
    /// Those of them whose paths lead to that very field, through a key-value list.
    entries: Vec<usize>,
    /// The value in hand, and how many of the shares have had it.
    value: Value<'a>,
    served: usize,
    /// How many values of each part have been in hand.
    counts: [usize; Part::COUNT],
    /// How far the next share has come in its calls.
    calls: Option<Calls<'a>>,
    /// What was selected last, before any path.
    held: Held<'a>,
    /// The fields whose path is being followed through that, how far, and the last string there that had escapes.
    walk: Option<(usize, Walk)>,
    unescaped: String,
    lacks_status_message: bool,
}

impl<'a> Picker<'a> {
    /// For the span's own values.
    pub fn of_span(span: &'a Span, fields: &'a [&'a Fields]) -> Self {
        let has_call = fields.iter().any(|fields| matches!(fields.base().computed(), Some(Computed::Call(_))));
        let conversation = fields.iter().any(|fields| fields.is_of_messages()).then(|| (Conversation::new(span), 0));
        Self { call: has_call.then(Box::default), conversation, ..Self::new(span.value_reader(), Some(span), fields) }
    }

    /// For those of a resource.
    pub fn of_origin(origin: &'a Origin, fields: &'a [&'a Fields]) -> Self {
        Self { lacks_status_message: false, ..Self::new(origin.value_reader(), None, fields) }
    }

    fn new(values: Values<'a>, span: Option<&'a Span>, fields: &'a [&'a Fields]) -> Self {
        Self {
            fields,
            values,
            span,
            about: OnceLock::new(),
            call: None,
            computed: None,
            conversation: None,
            field: String::new(),
            shares: Vec::new(),
            entries: Vec::new(),
            value: Value::Omitted,
            served: 0,
            counts: [0; Part::COUNT],
            calls: None,
            held: Held::Value(Value::Omitted),
            walk: None,
            unescaped: String::new(),
            lacks_status_message: true,
        }
    }

    /// Whether it has read a span that counts as having an empty [`STATUS_MESSAGE`].
    pub fn lacks_status_message(&self) -> bool {
        self.lacks_status_message
    }

    /// The part that the last pick is in, and how many of that part's values come before it, selected or not.
    pub fn place(&self) -> (Part, usize) {
        let part = self.values.part();
        (part, self.counts[part as usize].saturating_sub(1))
    }

    /// What it holds beside the span.
    pub fn memory(&self) -> usize {
        self.calls.as_ref().map_or(0, Calls::memory)
            + self.walk.as_ref().map_or(0, |(_, walk)| walk.memory())
            + self.call.as_ref().map_or(0, |call| call.memory())
            + self.unescaped.len()
            + self.conversation.as_ref().map_or(0, |(conversation, _)| conversation.memory())
            + if let Held::Text(text) | Held::Verbatim(text) = &self.held { text.len() } else { 0 }
    }

    /// Reads on. Returns about how many nanoseconds that took and what it came to, or `None` at the end.
    pub fn step(&mut self) -> Option<(usize, Option<Picked<'_>>)> {
        if self.walk.is_some() {
            return Some(self.follow_path());
        }
        let (nanos, at) = self.select()?;
        self.walk = at.filter(|at| self.fields[*at].path().is_some()).map(|at| (at, Walk::default()));
        let at = at.filter(|at| self.walk.is_none() || self.entries.contains(at));
        Some((nanos, at.map(|at| Picked { at, field: &self.field, value: self.held.value(), is_at_path: false })))
    }

    fn follow_path(&mut self) -> (usize, Option<Picked<'_>>) {
        let (Some((at, walk)), Value::Text { text, .. }) = (&mut self.walk, self.held.value()) else {
            self.walk = None;
            return (0, None);
        };
        let at = *at;
        let Some((nanos, scalar)) = walk.step(text, self.fields[at].path().unwrap_or_default()) else {
            self.walk = None;
            return (text.len(), None);
        };
        let value = match scalar.map(value_of) {
            None => return (nanos, None),
            Some(Held::Value(value)) => value,
            Some(Held::Text(text) | Held::Verbatim(text)) => {
                self.unescaped = text;
                Value::Text { text: &self.unescaped, at: Value::UNESCAPED }
            }
        };
        (nanos, Some(Picked { at, field: &self.field, value, is_at_path: true }))
    }

    /// Like [`Picker::step`], but it ignores paths. It returns the index of the fields that select what it now holds.
    fn select(&mut self) -> Option<(usize, Option<usize>)> {
        let read_on = |(conversation, _): &mut (Conversation, _)| conversation.step();
        let nanos = self.call.as_mut().and_then(|call| call.step());
        if let Some(nanos) = nanos.or_else(|| self.conversation.as_mut().and_then(read_on)) {
            return Some((nanos, None));
        }
        let mut nanos = 100;
        if self.served == self.shares.len() {
            let Some(more) = self.computed.is_none().then(|| self.next_value()).flatten() else {
                return self.compute().map(|at| (300, at));
            };
            nanos += more;
        }
        let Some(&(at, share)) = self.shares.get(self.served) else { return Some((nanos, None)) };
        if let (Share::Calls { is_held }, Value::Text { text, .. }) = (share, self.value)
            && let Some((nanos, member)) = self.calls.get_or_insert_with(|| Calls::new(text, is_held)).step()
        {
            let wanted = member.filter(|(member, _)| *member == Member::Name || !self.fields[at].is_names());
            let Some((_, text)) = wanted else { return Some((nanos, None)) };
            self.held = Held::of_member(text);
            return Some((nanos, Some(at)));
        }
        (self.served, self.calls, self.held) = (self.served + 1, None, Held::Value(self.value));
        Some((nanos, (share == Share::All).then_some(at)))
    }

    /// Holds the value of the next computed field, if the span has one there. `None` if there is no further such field.
    fn compute(&mut self) -> Option<Option<usize>> {
        let (span, done) = (self.span?, *self.computed.get_or_insert(0));
        let (at, computed) = (done..self.fields.len()).find_map(|at| Some((at, self.fields[at].base().computed()?)))?;
        self.computed = Some(at + 1);
        self.fields[at].base().name().clone_into(&mut self.field);
        let value = match computed {
            Computed::Team => None,
            Computed::Span(field) => Some(field.of(Header::of(span))),
            Computed::Call(field) => field.of(&self.call.as_ref()?.finish(span)),
            Computed::Note => None,
            Computed::Messages(messages) => {
                let (conversation, from) = self.conversation.as_mut()?;
                let number = conversation.next(messages, *from);
                (*from, self.computed) = number.map_or((0, self.computed), |number| (number + 1, Some(at)));
                number.map(|number| conversation.value(number))
            }
        };
        Some(value.map(|value| self.held = value).map(|()| at))
    }

    /// Takes the next value in hand, and returns about how many nanoseconds that took.
    fn next_value(&mut self) -> Option<usize> {
        (self.value, self.served) = (self.values.next_value()?, 0);
        let part = self.values.part();
        self.counts[part as usize] += 1;
        let mut nanos = 0;
        if let Some(field) = self.values.new_field() {
            if let Some(call) = &mut self.call {
                call.add(part, field, self.value);
                nanos += 100;
            }
            let mixed = |fields: &Fields| {
                let span = self.span.filter(|_| fields.may_take_from(field))?;
                if fields.mixed() == Some(Keys::Name) {
                    let is_own = matches!(self.value, Value::Text { text, .. } if std::ptr::eq(text, span.name()));
                    return (is_own && span.is_former_event()).then_some(Share::All);
                }
                let (name, kind) = *self.about.get_or_init(|| (span.name(), kind_of(span)));
                Setting { field, event: self.values.event_name().unwrap_or(name), kind }.share(fields)
            };
            let share = |fields: &Fields| if fields.contains(field) { Some(Share::All) } else { mixed(fields) };
            self.shares.clear();
            self.shares
                .extend(self.fields.iter().enumerate().filter_map(|(at, fields)| Some((at, share(fields.base())?))));
            self.entries.clear();
            self.entries.extend(self.shares.iter().map(|&(at, _)| at).filter(|&at| self.fields[at].has_entry(field)));
            self.lacks_status_message &= field != STATUS_MESSAGE;
            if !self.shares.is_empty() {
                field.clone_into(&mut self.field);
            }
            nanos += 50 * self.fields.len();
        }
        Some(nanos)
    }
}
