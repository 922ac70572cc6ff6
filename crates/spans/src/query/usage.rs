//! Both counts of a call's tokens in one attribute, as JSON text or a key-value list.

use super::call::count;
use super::path::{Walk, value_of};
use crate::otlp::Value;

/// Langfuse's members are parts that add up. MLflow's are totals.
pub(super) const USAGE_KEYS: [&str; 2] = ["langfuse.observation.usage_details", "mlflow.chat.tokenUsage"];
/// Those of the input, and of the output. The first that has a usable value counts.
const MEMBERS: [[&str; 4]; 2] = [
    ["input_tokens", "prompt_tokens", "promptTokens", "input"],
    ["output_tokens", "completion_tokens", "completionTokens", "output"],
];
/// Anthropic counts these beside the other tokens of the input.
const CACHED: [&str; 2] = ["cache_read_input_tokens", "cache_creation_input_tokens"];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Member {
    /// One of a side's [`MEMBERS`], with its rank.
    Main(usize, usize),
    /// Tokens that were taken out of `input` or `output`, such as `output_reasoning`.
    Part(usize),
    Cached,
    Total,
}

impl Member {
    fn named(name: &str) -> Option<Member> {
        let main = |side: usize| Some(Member::Main(side, MEMBERS[side].iter().position(|own| *own == name)?));
        let part = |side: usize| {
            let sort = name.strip_prefix(MEMBERS[side][3])?.strip_prefix('_')?;
            let is_part = !sort.contains('.') && !["cost", "priority"].iter().any(|other| sort.starts_with(other));
            is_part.then_some(Member::Part(side))
        };
        match name {
            "total" | "total_tokens" => Some(Member::Total),
            _ if CACHED.contains(&name) => Some(Member::Cached),
            _ => (0..2).find_map(|side| main(side).or_else(|| part(side))),
        }
    }
}

/// Which of the [`USAGE_KEYS`] a field is, or has as an entry.
fn place_of(field: &str) -> Option<(usize, Option<Member>)> {
    let (key, rest) = USAGE_KEYS.iter().enumerate().find_map(|(at, key)| Some((at, field.strip_prefix(key)?)))?;
    Some((key, if rest.is_empty() { None } else { Some(Member::named(rest.strip_prefix('.')?)?) }))
}

/// What one key has said so far.
#[derive(Default)]
struct Members {
    /// Each after its rank.
    main: [Option<(usize, i64)>; 2],
    parts: [i64; 2],
    cached: i64,
    total: Option<i64>,
}

impl Members {
    fn add(&mut self, member: Member, value: Value) {
        let Some(tokens) = count(value) else { return };
        match member {
            Member::Main(side, rank) if self.main[side].is_some_and(|(known, _)| known <= rank) => {}
            Member::Main(side, rank) => self.main[side] = Some((rank, tokens)),
            Member::Part(side) => self.parts[side] = self.parts[side].saturating_add(tokens),
            Member::Cached => self.cached = self.cached.saturating_add(tokens),
            Member::Total => self.total = self.total.or(Some(tokens)),
        }
    }

    /// What a side's main member leaves out.
    fn rest(&self, side: usize) -> i64 {
        let both = self.main.iter().flatten().fold(0, |sum: i64, (_, tokens)| sum.saturating_add(*tokens));
        let cached = if side == 0 { self.cached } else { 0 };
        match self.main[side] {
            _ if self.total == Some(both) => 0,
            Some((0, _)) => cached,
            Some((3, _)) => cached.saturating_add(self.parts[side]),
            _ => 0,
        }
    }
}

/// Reads a span's usage. A text can have millions of members, so it may stop between any two.
#[derive(Default)]
pub(super) struct Usage<'a> {
    of_keys: [Members; USAGE_KEYS.len()],
    /// The text in hand after its key, and how far it has been read.
    unread: Option<(usize, &'a str, Walk)>,
    /// The member whose first value comes next there.
    member: Option<Member>,
}

impl<'a> Usage<'a> {
    pub fn reads(field: &str) -> bool {
        place_of(field).is_some()
    }

    pub fn add(&mut self, field: &str, value: Value<'a>) {
        match (place_of(field), value) {
            (Some((key, Some(member))), _) => self.of_keys[key].add(member, value),
            (Some((key, None)), Value::Text { text, .. }) => self.unread = Some((key, text, Walk::default())),
            _ => {}
        }
    }

    /// Reads on in the text that was added last. Returns about how many nanoseconds that took, or `None` at its end.
    pub fn step(&mut self) -> Option<usize> {
        let (key, json, walk) = self.unread.as_mut()?;
        let is_wanted = |_, name: &str| {
            self.member = Member::named(name);
            self.member.is_some()
        };
        let Some((nanos, scalar)) = walk.step_where(json, 1, is_wanted) else {
            return self.unread.take().map(|(_, json, _)| json.len());
        };
        if let Some(scalar) = scalar
            && let Some(member) = self.member.take()
        {
            self.of_keys[*key].add(member, value_of(scalar).value());
        }
        Some(nanos)
    }

    pub fn memory(&self) -> usize {
        self.unread.as_ref().map_or(0, |(.., walk)| walk.memory())
    }

    /// The tokens of the input, which is side 0, or of the output.
    pub fn tokens(&self, side: usize) -> Option<i64> {
        let [parts, totals] = &self.of_keys;
        let whole = parts.main[side].map(|(_, tokens)| tokens.saturating_add(parts.rest(side)));
        whole.or(totals.main[side].map(|(_, tokens)| tokens))
    }
}
