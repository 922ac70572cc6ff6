//! `@said` and `@seen`: the [messages](crate::messages) of a model's call, as values. See `journal/said-and-seen.md`.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, Waker};
use std::{future::Future, pin::Pin};

use memchr::memmem::Finder;
use regex::bytes::Regex;
use serde::{Deserialize, Serialize};

use super::fields::Keys;
use super::guard::ANYTHING;
use super::parse::group;
use super::{Fields, Held, Inspection, Phrase, Query, Role};
use crate::messages::{Kind, Piece, Version, sides};
use crate::otlp::Span;

const KINDS: [(&str, Kind); 6] = [
    ("system", Kind::System),
    ("user", Kind::User),
    ("assistant", Kind::Assistant),
    ("thinking", Kind::Thinking),
    ("tool_call", Kind::ToolCall),
    ("tool_result", Kind::ToolResult),
];
/// One of these members names each text of a result that was sent in parts.
const BEFORE_PARTS: [&str; 2] = ["text", "content"];
/// A guard for such a result has only the first tokens of a phrase, since each adds three conditions.
const GUARD_TOKENS: usize = 12;

/// Which of a call's messages a field has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Messages {
    /// Set for those that the call adds to its conversation, and otherwise they are all of its input.
    is_said: bool,
    kind: Option<Kind>,
}

fn is_models(kind: Kind) -> bool {
    matches!(kind, Kind::Assistant | Kind::Thinking | Kind::ToolCall)
}

impl Messages {
    /// `None` if the name is neither `said` nor `seen`, nor below them, and `Some(None)` if it has no known kind.
    pub fn named(name: &str) -> Option<Option<Messages>> {
        let (which, kind) = name.split_once('.').map_or((name, None), |(which, kind)| (which, Some(kind)));
        let is_said = ["said", "seen"].contains(&which).then_some(which == "said")?;
        let known = KINDS.iter().find(|(own, _)| Some(*own) == kind).map(|&(_, kind)| kind);
        Some((kind.is_none() || known.is_some()).then_some(Messages { is_said, kind: known }))
    }

    /// Whether they may have been read from a field.
    pub fn may_be_in(self, field: &str) -> bool {
        let is_only_output = self.is_said && self.kind.is_some_and(is_models);
        !is_only_output && sides::may_be_in(field, 0) || self.is_said && sides::may_be_in(field, 1)
    }

    /// The guard of a test, from the query that a value which passes it satisfies in some fields.
    ///
    /// A structure is read as JSON, whose names and nulls the index lacks. So this is true of any span, and only a source that has
    /// [marked such spans](Span::has_odd_messages) may go by the [first branch](Inspection::guard_given_roles).
    pub fn guard(self, implied: impl Fn(&Fields) -> Query) -> Query {
        let mut words = implied(&Fields::of_keys(Keys::Messages(self)));
        if self.kind.is_none_or(|kind| kind == Kind::ToolResult) {
            words = words
                .map_leaves(&|leaf| if let Query::Phrase(phrase) = leaf { in_parts(phrase) } else { leaf.clone() });
        }
        Query::Or(vec![Query::Or(vec![words, Role::Messages.unkept()]), ANYTHING])
    }
}

/// What a value holds whose parts have a phrase once they are joined.
fn in_parts(phrase: &Phrase) -> Query {
    let whole = phrase.whole_tokens();
    if phrase.tokens.len() == 1 {
        return Query::Phrase(phrase.clone());
    }
    let of = |tokens: &[&str]| {
        Query::Phrase(Phrase::new(phrase.fields.clone(), tokens.iter().map(|&token| token.to_owned()).collect()))
    };
    let start = Vec::from_iter(whole.iter().take(GUARD_TOKENS).map(String::as_str));
    let begins_a_part = start[1..].iter().flat_map(|token| BEFORE_PARTS.map(|name| of(&[name, token])));
    let parted = start.iter().map(|token| of(&[token])).chain([Query::Or(begins_a_part.collect())]);
    group([of(&start)].into_iter().chain((start.len() > 1).then(|| Query::And(parted.collect()))).collect(), Query::Or)
}

impl Inspection {
    /// Its guard in a source whose spans all have [roles](Role).
    pub fn guard_given_roles(&self) -> &Query {
        match &self.guard {
            Query::Or(branches) if self.fields.is_of_messages() && branches.last() == Some(&ANYTHING) => &branches[0],
            guard => guard,
        }
    }
}

impl Span {
    /// Whether its messages may have words that its values lack: in a structure, or in JSON that is joined to other text.
    pub fn has_odd_messages(&self) -> bool {
        let mut odd = self.sent_strings().filter(|(_, text)| text.is_none_or(has_later_part_in_json));
        odd.any(|(key, _)| sides::may_be_in(key, 0) || sides::may_be_in(key, 1))
    }
}

/// Whether a list has a part after its first that starts like JSON and has escapes. The index has those decoded, and a joined result does not.
fn has_later_part_in_json(value: &[u8]) -> bool {
    static PART: LazyLock<Regex> = LazyLock::new(|| {
        let others = r#"(\s*"type"\s*:\s*"\w+"\s*,|\s*"\w+"\s*:\s*(null|\[\]|\{\}|"")\s*,)*"#;
        let text = r#"\s*"(text|content)"\s*:\s*"(\s|\\[nrt])*(\\"|[\[{])([^"\\]|\\[^\\])*\\\\"#;
        Regex::new(&format!(r"(?-u)\}}\s*,\s*\{{{others}{text}")).expect("the pattern is valid")
    });
    static NAME_END: LazyLock<Finder> = LazyLock::new(|| Finder::new(b"t\":"));
    // Few values have a text that starts so, and looking for one is far quicker than the pattern.
    let may_start_like_json = |at: usize| match value[at + 3..].trim_ascii_start() {
        [b'"', first, ..] => matches!(first, b'[' | b'{' | b'\\' | b' '),
        _ => false,
    };
    NAME_END.find_iter(value).any(may_start_like_json) && PART.is_match(value)
}

type Reading<'a> = Pin<Box<dyn Future<Output = Option<[Version; 2]>> + Send + 'a>>;

/// Reads a span's messages in steps, and then has them.
pub(super) struct Conversation<'a> {
    reading: Option<Reading<'a>>,
    /// The span's length, and the memory of the steps so far.
    len: usize,
    of_steps: Arc<AtomicUsize>,
    /// The input and then the output.
    pieces: Vec<Piece>,
    /// Where what is said starts, and where the output does.
    said: usize,
    output: usize,
}

impl<'a> Conversation<'a> {
    pub fn new(span: &'a Span) -> Self {
        let of_steps = Arc::<AtomicUsize>::default();
        let counter = of_steps.clone();
        let reading = Box::pin(async move { sides::of_model(span, &counter).await });
        Conversation { reading: Some(reading), len: span.body.len(), of_steps, pieces: Vec::new(), said: 0, output: 0 }
    }

    pub fn memory(&self) -> usize {
        sides::memory_with(self.len, self.of_steps.load(Relaxed))
    }

    /// Reads on. Returns about how many nanoseconds that took, or `None` once it has all.
    pub fn step(&mut self) -> Option<usize> {
        if let Poll::Ready(both) = self.reading.as_mut()?.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            let [given, gave] = both.unwrap_or_default().map(|side| side.pieces);
            self.said = given.iter().rposition(|piece| is_models(piece.kind)).map_or(0, |last| last + 1);
            (self.reading, self.output, self.pieces) = (None, given.len(), given);
            self.pieces.extend(gave);
        }
        Some(self.len.min(32 << 10))
    }

    /// The number of the first piece that a field has, from some number on.
    pub fn next(&self, of: Messages, from: usize) -> Option<usize> {
        let mut numbers = if of.is_said { from.max(self.said)..self.pieces.len() } else { from..self.output };
        numbers.find(|&number| of.kind.is_none_or(|kind| kind == self.pieces[number].kind))
    }

    pub fn value(&self, number: usize) -> Held<'static> {
        let Piece { text, is_unescaped, .. } = &self.pieces[number];
        if *is_unescaped { Held::Text(text.clone()) } else { Held::Verbatim(text.clone()) }
    }
}
