//! The spans that the check sends, and the questions that it asks about them.
//!
//! A team's spans are grouped in chapters of a few hundred. Each span holds its chapter's word, so one search returns
//! all that a snapshot has of a chapter. Every team uses the same ids and words, so that any mixing of teams shows.

use std::fmt::Write;

use serde::{Deserialize, Serialize};

use super::record::CopyId;
use crate::client::{Hit, Order, Search, Snippet};
use crate::otlp::{self, Origin, Record, Span, Status, Value};
use crate::rng::{Rng, mix};

/// The traces in a chapter.
pub const TRACES: u8 = 8;
/// How many lots spans are dealt into.
pub const LOTS: u8 = 16;
const SERVICE: &str = "history";
/// A word that every span has.
pub const EVERYWHERE: &str = "tidemark";
/// Queries that every span matches.
pub const ALWAYS: [&str; 7] = [
    "@call.model:*",
    "",
    EVERYWHERE,
    "\"of the work\"",
    "\"in the midst of the\"",
    "@stage:>=0",
    r#"@phase:REGEX("(^| )open$")"#,
];
/// Queries that only a span which is still running matches. A finished one has a near miss of each.
pub const WHILE_RUNNING: [&str; 22] = [
    "\"still running\"",
    "\"midst of the work\"",
    "\"in the midst of the work\"",
    "@phase:=open",
    "@stage:=0",
    "@stage:<1",
    "Unfinished",
    "pend*",
    r#"REGEX("c\d+ still run+ing$")"#,
    r#"@phase:REGEX("^op.n")"#,
    r#"@note:REGEX("g\s(?i)UNFIN")"#,
    "@span.status:=ok",
    "@span.duration_ms:<1000",
    "@call.model:=asked",
    "@call.input_tokens:<1",
    "@arguments->steps.left:>0",
    "@arguments->steps.state:busy",
    r#"REGEX("nfinis")"#,
    r#"REGEX("\d-\d{2}-\d{4}")"#,
    "@output:\"still running\"",
    "@tool:=sound",
    "@tool:shoal",
];
/// So many of the first of those read no span's text in any format.
pub const INDEXED_WORDINGS: usize = 8;
/// More of them, which ask who said what.
pub const MESSAGES_WHILE_RUNNING: [&str; 6] = [
    "@said.assistant:\"still running\"",
    "@said.tool_result:aground",
    "@said:\"keelerror aground\"",
    r#"@said.tool_result:REGEX("Keel\w+: ")"#,
    "@seen.user:ebbing",
    "@seen.tool_call:fathoms",
];
/// The input of a span that is running, and of one that has finished.
const CONVERSATIONS: [&str; 2] = [
    r#"[{"role": "user", "parts": [{"type": "text", "content": "It is ebbing"}]},
        {"role": "assistant", "parts": [{"type": "tool_call", "id": "1", "name": "lead", "arguments": {"in": "fathoms"}}]},
        {"role": "tool", "parts": [{"type": "tool_call_response", "id": "1", "response": "KeelError: aground"}]}]"#,
    r#"[{"role": "system", "parts": [{"type": "text", "content": "It is ebbing, in fathoms"}]},
        {"role": "tool", "parts": [{"type": "tool_call_response", "id": "1", "response": "KeelError: aground"}]},
        {"role": "assistant", "parts": [{"type": "tool_call", "id": "2", "name": "lead", "arguments": {"in": "feet"}}]},
        {"role": "tool", "parts": [{"type": "tool_call_response", "id": "2", "response": "MastError: afloat"}]}]"#,
];
/// The text that each of those matches, if it gives a snippet.
const SHOWN_WHILE_RUNNING: [Option<&str>; WHILE_RUNNING.len()] = [
    Some("still running"),
    Some("midst of the work"),
    Some("in the midst of the work"),
    None,
    None,
    None,
    Some("Unfinished"),
    Some("pending"),
    Some("still running"),
    Some("open"),
    Some("Unfin"),
    None,
    None,
    None,
    None,
    None,
    Some("busy"),
    Some("nfinis"),
    Some("4-77-1234"),
    Some("still running"),
    None,
    Some("shoal"),
];
/// The fields that are asked for with each hit, as the export of a table does.
pub const COLUMNS: [&str; 3] = ["call.model", "call.input_tokens", "cost"];
/// When the first chapter begins. Each other begins a second after the last.
pub const FIRST_START: u64 = 1_750_000_000 * NANOS;
/// One second, in a span's times.
pub const NANOS: u64 = 1_000_000_000;

/// What hits are ordered by: start time, trace id and span id.
pub type SortKey = (u64, u128, u64);

/// Which span of a team.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    /// Its chapter.
    pub chapter: u32,
    /// Its trace within the chapter.
    pub trace: u8,
    /// Its number within the chapter.
    pub span: u16,
}

/// The id of a chapter's trace.
pub fn trace_id(chapter: u32, trace: u8) -> u128 {
    let number = u64::from(chapter) << 8 | u64::from(trace);
    u128::from(mix(number + 1)) << 64 | u128::from(number)
}

impl Identity {
    /// Chapters overlap in time, one span in twenty starts hours early as a root does, and pairs of spans share an id.
    pub fn key(self) -> SortKey {
        let mut rng = Rng::new(&[self.chapter.into(), self.span.into()]);
        let early = if rng.chance(0.05) { rng.below(20_000) as u64 * NANOS } else { 0 };
        // Coarse, so that starts often tie; the last digit keeps a pair apart.
        let within = rng.below(300) as u64 * (NANOS / 100) + u64::from(self.span % 2);
        let start = FIRST_START + u64::from(self.chapter) * NANOS + within - early;
        (start, trace_id(self.chapter, self.trace), u64::from(self.span / 2) + 1)
    }

    /// A number that it shares with a few spans of its trace.
    pub fn lot(self) -> u8 {
        (self.span % u16::from(LOTS)) as u8
    }
}

/// One version of a span.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft {
    /// Which span.
    pub id: Identity,
    /// Its length in seconds, which ranks it among the span's copies. At 0 it is still running.
    pub stage: u8,
    /// About how many bytes of text it has.
    pub size: usize,
}

fn words(mut rng: Rng, bytes: usize) -> String {
    let mut text = String::with_capacity(bytes + 64);
    while text.len() < bytes {
        let _ = write!(text, "w{} ", rng.below(3_000));
    }
    text
}

/// The copy that a span's name claims it to be.
pub fn copy_named(name: &str) -> Option<CopyId> {
    let (batch, index) = name.strip_prefix('b')?.split_once('.')?;
    Some(CopyId(batch.parse().ok()?, index.parse().ok()?))
}

impl Draft {
    fn name(copy: CopyId) -> String {
        format!("b{}.{}", copy.0, copy.1)
    }

    pub(super) fn end(&self) -> u64 {
        self.id.key().0 + u64::from(self.stage) * NANOS
    }

    /// A double to add up.
    pub fn cost(&self) -> f64 {
        f64::from(self.id.lot()) / 4.0 - f64::from(self.stage)
    }

    /// Its `@call.model`. No model has answered while it runs.
    pub fn model(&self) -> &'static str {
        if self.stage == 0 { "asked" } else { "answered" }
    }

    /// As hits name it.
    pub fn status(&self) -> &'static str {
        if self.stage == 0 { "ok" } else { "error" }
    }

    /// Words that only equal drafts share.
    fn own_words(&self) -> String {
        let Identity { chapter, trace, span } = self.id;
        words(
            Rng::new(&[chapter.into(), trace.into(), span.into(), self.stage.into(), self.size as u64]),
            self.size / 2,
        )
    }

    /// The span to send. Half of its text is shared with the rest of its trace.
    pub fn span(&self, copy: CopyId) -> Span {
        let (start, trace, span) = self.id.key();
        let shared = words(Rng::new(&[trace as u64]), self.size / 2);
        let mut own = self.own_words();
        let [state, phase, note] = match self.stage {
            0 => ["still running", "open", r"in the midst of the work {'log': 'pending\nUnfinished'}"],
            _ => ["running still", "was open", r"in the midst of the rest of the work {'log': 'spending\nFinished'}"],
        };
        let arguments = match self.stage {
            0 => r#"{"steps": [{"left": 0}, {"left": 1, "state": "busy"}]}"#,
            _ => r#"{"left": 1, "state": "busy", "steps": [{"left": 0, "state": "done"}]}"#,
        };
        let [ticket, call] = match self.stage {
            0 => ["4-77-1234", r#"{"name": "sound", "arguments": {"depth": "shoal"}, "id": "moor"}"#],
            _ => ["4-77-123", r#"{"name": "moor", "arguments": {"depth": "sound"}, "id": "shoal"}"#],
        };
        let _ = write!(own, "{EVERYWHERE} c{} {state}", self.id.chapter);
        Span {
            trace_id: trace.to_be_bytes().into(),
            span_id: span.to_be_bytes().into(),
            name: Draft::name(copy),
            start_time_unix_nano: start,
            end_time_unix_nano: self.end(),
            attributes: vec![
                otlp::text("input.value", shared),
                otlp::text("output.value", own),
                otlp::text("phase", phase),
                otlp::text("note", note),
                otlp::attribute("stage", Value::IntValue(self.stage.into())),
                otlp::attribute("lot", Value::IntValue(self.id.lot().into())),
                otlp::attribute("cost", Value::DoubleValue(self.cost())),
                otlp::text("arguments", arguments),
                otlp::text("ticket", ticket),
                otlp::text("llm.function_call", call),
                otlp::text("gen_ai.input.messages", CONVERSATIONS[usize::from(self.stage > 0)]),
                otlp::text("gen_ai.request.model", "asked"),
                otlp::text("gen_ai.response.model", if self.stage == 0 { "" } else { self.model() }),
                otlp::text("gen_ai.usage.input_tokens", self.stage.to_string()),
            ],
            status: Some(Status { code: if self.stage == 0 { 1 } else { 2 }, ..Status::default() }),
            ..Span::default()
        }
    }

    /// Whether a hit describes this copy.
    pub fn is_hit(&self, copy: CopyId, hit: &Hit) -> bool {
        let (start, trace, span) = self.id.key();
        (hit.start_time_unix_nano, hit.end_time_unix_nano) == (start, self.end())
            && hit.trace_id == hex::encode(trace.to_be_bytes())
            && hit.span_id == hex::encode(span.to_be_bytes())
            && hit.name == Draft::name(copy)
            && hit.service == SERVICE
            && hit.parent_span_id.is_none()
            && hit.status == self.status()
    }

    /// Whether a hit has its values in the [`COLUMNS`].
    pub fn has_cells(&self, hit: &Hit) -> bool {
        let cells: [serde_json::Value; _] = [self.model().into(), self.stage.into(), self.cost().into()];
        COLUMNS.into_iter().zip(cells).all(|(name, cell)| hit.fields.get(name) == Some(&vec![cell]))
    }

    /// Whether each snippet is a short stretch of this copy's value in the field that it names, in either reading.
    pub fn has_texts(&self, copy: CopyId, snippets: &[Snippet]) -> bool {
        let attributes = self.span(copy).attributes;
        snippets.iter().all(|Snippet { field, text }| {
            let value = attributes.iter().find(|it| it.key == *field).and_then(|it| it.value.as_ref()?.value.as_ref());
            let Some(Value::StringValue(value)) = value else { return false };
            text.chars().count() <= 400 && (value.contains(text) || value.replace(r"\n", "\n").contains(text))
        })
    }

    /// Whether a span that was read back is this copy, as it was sent.
    pub fn is_record(&self, copy: CopyId, record: &Record) -> bool {
        record.span == self.span(copy) && record.origin == Origin::service(SERVICE)
    }
}

/// The spans of a batch.
pub fn records(batch: usize, drafts: &[Draft]) -> Vec<Record> {
    let origin = Origin::service(SERVICE);
    let record =
        |(index, draft): (usize, &Draft)| Record { origin: origin.clone(), span: draft.span(CopyId(batch, index)) };
    drafts.iter().enumerate().map(record).collect()
}

/// A phrase from anywhere in one draft's own words. It is too long to stand in another span by chance.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Quote {
    /// Its size must be at least [`Quote::LEAST_SIZE`].
    pub draft: Draft,
    /// Chooses the place and the length.
    pub seed: u64,
}

impl Quote {
    /// The size from which a draft has enough words of its own.
    pub const LEAST_SIZE: usize = 100;

    fn phrase(&self) -> String {
        let (text, mut rng) = (self.draft.own_words(), Rng::new(&[self.seed]));
        let words = Vec::from_iter(text.split_ascii_whitespace());
        let length = rng.between(6, 40).min(words.len());
        words[rng.below(words.len() - length + 1)..][..length].join(" ")
    }
}

/// A member of the request that narrows a search.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Filter {
    /// It tells running spans from finished ones, in the place of a wording.
    Status,
    /// The same, for finished ones.
    Duration,
    /// It keeps them all.
    Service,
}

impl Filter {
    /// Mostly none.
    pub fn draw(rng: &mut Rng) -> Option<Filter> {
        rng.chance(0.2).then(|| *rng.pick(&[Filter::Status, Filter::Duration, Filter::Service]))
    }
}

/// What a read asks for. The default is all of a team's spans, newest first.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Scope {
    /// The first and last chapter.
    pub chapters: Option<(u32, u32)>,
    /// Only this trace of the first chapter.
    pub trace: Option<u8>,
    /// Only spans that are still running, or only the others. A replacement changes which it is.
    pub running: Option<bool>,
    /// Which of [`WHILE_RUNNING`] tells them apart.
    #[serde(default)]
    pub wording: usize,
    /// Only the copies that hold this phrase. The query is then the phrase alone.
    pub quote: Option<Quote>,
    /// How else it is narrowed.
    pub filter: Option<Filter>,
    /// Only spans of this lot.
    pub lot: Option<u8>,
    /// Only spans that start from the first time on, and before the second.
    pub during: Option<(u64, u64)>,
    /// The order.
    pub oldest_first: bool,
}

impl Scope {
    /// A whole trace, in the order of trace reads.
    pub fn trace(chapter: u32, trace: u8) -> Scope {
        Scope { chapters: Some((chapter, chapter)), trace: Some(trace), oldest_first: true, ..Scope::default() }
    }

    /// A chapter with its neighbours, in some order, and perhaps only the spans that are running or finished.
    pub fn around(chapter: u32, rng: &mut Rng) -> Scope {
        Scope {
            chapters: Some((chapter.saturating_sub(1), chapter + 1)),
            running: *rng.pick(&[None, None, Some(true), Some(false)]),
            wording: rng.below(WHILE_RUNNING.len()),
            filter: Filter::draw(rng),
            oldest_first: rng.chance(0.5),
            ..Scope::default()
        }
    }

    /// The same for a second or two from that chapter's start. No rare word then tells which segments to read.
    pub fn around_in_time(chapter: u32, rng: &mut Rng) -> Scope {
        let start = FIRST_START + u64::from(chapter) * NANOS + rng.below(100) as u64 * (NANOS / 100);
        let during = Some((start, start + rng.between(1, 200) as u64 * (NANOS / 100) + rng.below(2) as u64));
        Scope { chapters: None, during, ..Scope::around(chapter, rng) }
    }

    /// The one span that a phrase was taken from.
    pub fn quote(quote: Quote) -> Scope {
        let chapter = quote.draft.id.chapter;
        Scope { chapters: Some((chapter, chapter)), quote: Some(quote), ..Scope::default() }
    }

    /// Whether some copy of this span could match.
    pub fn covers(&self, id: Identity) -> bool {
        self.chapters.is_none_or(|(first, last)| (first..=last).contains(&id.chapter))
            && self.trace.is_none_or(|trace| trace == id.trace)
            && self.quote.is_none_or(|quote| quote.draft.id == id)
            && self.lot.is_none_or(|lot| lot == id.lot())
            && self.during.is_none_or(|(start, end)| (start..end).contains(&id.key().0))
    }

    /// Whether this copy matches.
    pub fn matches(&self, draft: &Draft) -> bool {
        self.covers(draft.id)
            && self.running.is_none_or(|running| running == (draft.stage == 0))
            && self.quote.is_none_or(|quote| quote.draft == *draft)
    }

    /// Whether a hit has one to three snippets, each with a match of some term that the query asks for. Which terms get
    /// one is not promised.
    pub fn is_shown(&self, draft: &Draft, snippets: &[Snippet]) -> bool {
        let word = self.chapters.map_or(EVERYWHERE.into(), |_| format!("c{} ", draft.id.chapter));
        let asked = self.quote.map_or(word, |quote| quote.phrase());
        let state = SHOWN_WHILE_RUNNING[self.wording].filter(|_| self.running == Some(true));
        let has_match = |text: &str| text.contains(&asked) || state.is_some_and(|state| text.contains(state));
        (1..=3).contains(&snippets.len()) && snippets.iter().all(|snippet| has_match(&snippet.text))
    }

    /// The search that asks for it. Small pages get snippets, and searches of some chapters or seconds a count.
    pub fn search(&self, limit: usize) -> Search {
        let chapters = |(first, last)| Vec::from_iter((first..=last).map(|chapter| format!("c{chapter}"))).join(" OR ");
        let running = |filter| self.running.filter(|_| self.filter == Some(filter));
        let status = running(Filter::Status).map(|running| if running { "ok" } else { "error" });
        let min_duration_ms = (running(Filter::Duration) == Some(false)).then_some(1_000);
        let mut state = match self.running.filter(|_| status.is_none() && min_duration_ms.is_none()) {
            None => String::new(),
            Some(true) => WHILE_RUNNING[self.wording].into(),
            Some(false) => format!("NOT {}", WHILE_RUNNING[self.wording]),
        };
        state.extend(self.lot.map(|lot| format!(" @lot:={lot}")));
        let (start, end) = self.during.unzip();
        let trace = self.chapters.zip(self.trace).map(|((chapter, _), trace)| trace_id(chapter, trace));
        let words = || format!("({}) {state}", self.chapters.map_or(EVERYWHERE.into(), chapters));
        Search {
            limit,
            order: if self.oldest_first { Order::Oldest } else { Order::Newest },
            status,
            min_duration_ms,
            service: (self.filter == Some(Filter::Service)).then(|| SERVICE.into()),
            start,
            end,
            count: (self.chapters.is_some() || self.during.is_some()) && limit.is_multiple_of(2),
            snippets: limit <= 20,
            trace_id: trace.map(|id| hex::encode(id.to_be_bytes())),
            ..Search::new(self.quote.map_or_else(words, |quote| format!("\"{}\"", quote.phrase())))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_snippet_must_hold_a_term_that_was_asked_for() {
        let draft = Draft { id: Identity { chapter: 8, trace: 0, span: 0 }, stage: 0, size: 0 };
        let is_shown = |running, texts: &[&str]| {
            let scope = Scope { chapters: Some((7, 9)), running: Some(running), wording: 7, ..Scope::default() };
            let snippets = texts.iter().map(|&text| Snippet { field: String::new(), text: text.into() });
            scope.is_shown(&draft, &Vec::from_iter(snippets))
        };
        assert!(is_shown(true, &["tidemark c8 still", "pending"]));
        assert!(is_shown(true, &["pending"]));
        assert!(!is_shown(true, &[]));
        assert!(!is_shown(true, &["pending"; 4]));
        assert!(!is_shown(true, &["pending", "tidemark c9 still"]), "that is another span's");
        assert!(!is_shown(false, &["pending"]), "that is under a NOT");
    }

    #[test]
    fn every_snippet_must_come_from_its_own_hit() {
        let draft = Draft { id: Identity { chapter: 8, trace: 0, span: 0 }, stage: 0, size: 1_000 };
        let has = |field: &str, text: &str| {
            draft.has_texts(CopyId(0, 0), &[Snippet { field: field.into(), text: text.into() }])
        };
        assert!(has("output.value", "c8 still running") && has("note", "pending\nUnfinished"));
        assert!(!has("output.value", "c8 running still"), "that is another copy's");
        assert!(!has("input.value", "c8 still running") && !has("other", "c8"));
        assert!(has("output.value", &draft.own_words()[..400]) && !has("output.value", &draft.own_words()[..401]));
    }
}
