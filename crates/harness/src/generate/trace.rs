//! One agent's run: model calls and tool calls in turn, then the root span.

use std::sync::Arc;

use super::revision::Revision;
use super::style::{Message, Style};
use super::{Kind, Model, Writer};
use crate::otlp::{Event, InstrumentationScope, Origin, Record, Resource, Span, Status, text};
use crate::rng::{Rng, mix};

/// An agent keeps this much of a tool's output in its conversation.
pub const KEPT_OUTPUT: usize = 100_000;
/// Past this, an agent forgets the older half of its conversation.
const CONTEXT_WINDOW: usize = 400_000;
const LARGEST_OUTPUT: f64 = 20e6;
/// How many different agents a team runs, each with its own system prompt and instrumentation.
const SERVICES: usize = 12;

const MODELS: [&str; 4] = ["atlas-large-2", "atlas-mini-2", "corvid-4.1", "heron-70b-instruct"];
/// Each tool, what it returns, and how often it is called.
const TOOLS: [(&str, Kind, f64); 7] = [
    ("read_file", Kind::Code, 0.27),
    ("bash", Kind::Log, 0.25),
    ("fetch_page", Kind::Prose, 0.22),
    ("call_api", Kind::Records, 0.17),
    ("screenshot", Kind::Base64, 0.03),
    ("search_zh", Kind::Chinese, 0.03),
    ("translate", Kind::European, 0.03),
];

/// A trace, which yields its spans in the order that they end. It holds only the conversation so far.
pub struct Trace {
    rng: Rng,
    repetition: f64,
    /// What the lengths of texts are multiplied by.
    scale: f64,
    /// Names the team's service, and so its prompt and the wording of its tools' output.
    program: u64,
    style: Style,
    origin: Arc<Origin>,
    id: [u8; 16],
    /// The trace's start, then the end of each span. Each but the root starts as the one before it ends.
    times: Vec<u64>,
    yielded: usize,
    history: Vec<Message>,
    /// Latest first.
    revisions: Vec<Revision>,
}

impl Trace {
    /// A team's trace with the given number. This is cheap: text is written as spans are taken.
    pub fn new(model: Model, team: u32, number: u64) -> Trace {
        let mut rng = Rng::new(&[model.seed, u64::from(team), number]);
        let service = rng.below(SERVICES).min(rng.below(SERVICES));
        let program = Rng::new(&[model.seed, u64::from(team), service as u64, 0]).bits();
        let style = Style::ALL[(team as usize + service) % Style::ALL.len()];
        let turns = rng.log_normal(6.0, 0.65).clamp(1.0, 150.0) as usize;
        let mut times = vec![model.earliest_start(number) + rng.bits() % model.gap()];
        for step in 0..2 * turns + 1 {
            times.push(times[step] + rng.log_normal(8e9, 1.0).clamp(1e6, 600e9) as u64);
        }
        let attributes = vec![
            text("service.name", format!("agent-{service}")),
            text("deployment.environment.name", "production"),
            text("host.name", format!("worker-{}", rng.below(40))),
        ];
        let origin = Arc::new(Origin {
            resource: Resource { attributes, ..Resource::default() },
            scope: InstrumentationScope { name: style.scope().into(), ..InstrumentationScope::default() },
        });
        let id = (u128::from(rng.bits()) << 64 | u128::from(rng.bits() | 1)).to_be_bytes();
        let revisions = Revision::plan(&times[1..], model.replaced, Rng::new(&[model.seed, team.into(), number, 1]));
        let (repetition, scale, history) = (model.repetition, model.scale(), Vec::new());
        Trace { rng, repetition, scale, program, style, origin, id, times, yielded: 0, history, revisions }
    }

    /// The trace id.
    pub fn id(&self) -> [u8; 16] {
        self.id
    }

    /// When the next span ends, if there is one.
    pub fn next_end(&self) -> Option<u64> {
        let own = self.times.get(self.yielded + 1).copied();
        own.into_iter().chain(self.revisions.last().map(|revision| revision.end)).min()
    }

    /// When the last span ends: the root, or a second copy of any.
    pub fn last_end(&self) -> u64 {
        self.revisions.iter().map(|revision| revision.end).fold(self.times[self.times.len() - 1], u64::max)
    }

    /// For each span of a new trace, when it ends, and when its second copy does if it has one. No text is written.
    pub fn ends(&self) -> impl Iterator<Item = (u64, Option<u64>)> {
        let again = |step| self.revisions.iter().find(|revision| revision.step == step).map(|revision| revision.end);
        self.times[1..].iter().enumerate().map(move |(step, &end)| (end, again(step)))
    }

    /// The spans that end before `time`.
    pub fn before(mut self, time: u64) -> impl Iterator<Item = Record> {
        std::iter::from_fn(move || if self.next_end()? < time { self.next() } else { None })
    }

    fn span_id(&self, step: usize) -> Vec<u8> {
        let low = u128::from_be_bytes(self.id) as u64;
        (mix(low.wrapping_add(step as u64)) | 1).to_be_bytes().to_vec()
    }

    fn scaled(&self, len: usize) -> usize {
        (len as f64 * self.scale) as usize
    }

    fn fresh(&mut self, kind: Kind, median: f64, sigma: f64) -> String {
        let len = (self.rng.log_normal(median, sigma).min(LARGEST_OUTPUT) * self.scale).max(16.0);
        Writer::text(&mut self.rng, self.program, kind, len as usize)
    }

    fn tool(&mut self) -> (&'static str, Kind) {
        let (name, kind, _) = TOOLS[self.rng.weighted(&TOOLS.map(|tool| tool.2))];
        (name, kind)
    }

    fn begin(&mut self) {
        let mut of_service = Rng::new(&[self.program]);
        let len = (of_service.log_normal(6000.0, 0.6) * self.scale) as usize;
        let prompt = Writer::text(&mut of_service, self.program, Kind::Prose, len);
        let task = self.fresh(Kind::Prose, 600.0, 1.0);
        self.history = vec![self.style.message("system", prompt), self.style.message("user", task)];
    }

    /// Replaces every message by a new one of the same size, so that sizes don't depend on repetition.
    fn rewrite_history(&mut self) {
        for i in 0..self.history.len() {
            let (role, len) = (self.history[i].role, self.history[i].content.len());
            let kind = if role == "tool" { self.tool().1 } else { Kind::Prose };
            let mut content = Writer::text(&mut self.rng, self.program, kind, len);
            content.truncate(content.floor_char_boundary(len));
            self.history[i] = self.style.message(role, content);
        }
    }

    fn model_call(&mut self, span: &mut Span) {
        if self.history.iter().map(|message| message.content.len()).sum::<usize>() > self.scaled(CONTEXT_WINDOW) {
            self.history.drain(2..2 + (self.history.len() - 2) / 2);
        }
        let mut style = self.style;
        if !self.rng.chance(self.repetition) {
            self.rewrite_history();
            if style == Style::OpenInference {
                // That style writes each message twice.
                style = Style::Langfuse;
            }
        }
        let content = self.fresh(Kind::Prose, 450.0, 1.0);
        let reply = self.style.message("assistant", content);
        let model = MODELS[(self.program >> 8) as usize % MODELS.len()];
        (span.name, span.kind) = (format!("chat {model}"), 3);
        style.model_call(span, model, &self.history, &reply);
        self.history.push(reply);
    }

    fn tool_call(&mut self, span: &mut Span) {
        let (name, kind) = self.tool();
        let arguments = self.fresh(Kind::Code, 80.0, 1.0);
        let result = if self.rng.chance(1.0 / 2500.0) {
            let len = LARGEST_OUTPUT * 0.05_f64.powf(self.rng.unit()) * self.scale;
            Writer::text(&mut self.rng, self.program, kind, len as usize)
        } else {
            self.fresh(kind, 4200.0, 1.55)
        };
        let kept = result[..result.floor_char_boundary(self.scaled(KEPT_OUTPUT))].to_owned();
        self.history.push(self.style.message("tool", kept));
        span.name = format!("execute_tool {name}");
        self.style.tool_call(span, name, &arguments, result);
        if self.rng.chance(0.04) {
            span.status = Some(Status { code: 2, message: self.fresh(Kind::Prose, 40.0, 0.3) });
            span.events.push(Event {
                time_unix_nano: span.end_time_unix_nano,
                name: "exception".into(),
                attributes: vec![text("exception.stacktrace", self.fresh(Kind::Log, 900.0, 0.5))],
                dropped_attributes_count: 0,
            });
        }
    }

    fn root(&mut self, span: &mut Span) {
        (span.name, span.start_time_unix_nano) = ("invoke_agent".into(), self.times[0]);
        span.parent_span_id.clear();
        span.status = Some(Status { code: 1, message: String::new() });
        let answer = self.fresh(Kind::Prose, 900.0, 0.8);
        self.style.tool_call(span, "agent", &self.history[1].content, answer);
        // The trace may wait for minutes yet, with a second copy to send.
        self.history = Vec::new();
    }
}

impl Iterator for Trace {
    type Item = Record;

    fn next(&mut self) -> Option<Record> {
        let (step, last, end) = (self.yielded, self.times.len() - 2, self.next_end()?);
        if let Some(revision) = self.revisions.pop_if(|revision| revision.end == end) {
            return revision.into_record();
        }
        if step == 0 {
            self.begin();
        }
        let session = format!("sess_{:016x}", mix(u128::from_le_bytes(self.id) as u64));
        let mut span = Span {
            trace_id: self.id.to_vec(),
            span_id: self.span_id(step),
            parent_span_id: self.span_id(last),
            kind: 1,
            start_time_unix_nano: self.times[step] + 1000,
            end_time_unix_nano: end,
            attributes: vec![self.style.session(&session)],
            ..Span::default()
        };
        match step {
            _ if step == last => self.root(&mut span),
            _ if step.is_multiple_of(2) => self.model_call(&mut span),
            _ => self.tool_call(&mut span),
        }
        self.yielded += 1;
        let record = Record { origin: self.origin.clone(), span };
        if let Some(revision) = self.revisions.iter_mut().find(|revision| revision.step == step) {
            revision.write(&record, self.program);
        }
        Some(record)
    }
}
