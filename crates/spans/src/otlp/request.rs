//! A request of traces or logs to spans, and spans back to an ExportTraceServiceRequest.

use std::{collections::HashMap, ops::Range, sync::Arc};

use bytes::{Bytes, BytesMut};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Invalid, Losses, MAX_SPAN_BYTES, Origin, Record, Rejection, Signal, Span,
    allowance::{Allowance, FREE_RESOURCE_BYTES},
    check::{Report, check},
    copies::{Copies, Mirrors},
    earlier::tell_apart,
    input::Input,
    log,
    repair::repair,
    schema::{LIBRARIES, Message},
    span::{Normal, by_resource, by_scope},
    wire::{BYTES, Field, Fields, field_len, put_header},
};

/// The number of `resource_spans` in a request.
const GROUPS: u32 = 1;
/// The number of `scope_spans` in ResourceSpans, and of `spans` in ScopeSpans.
const CHILDREN: u32 = 2;
/// A trace id with its tag and length, which is all that a log record needs.
const MIN_SPAN_BYTES: usize = 18;
/// About a millisecond of work, counting each message as [`MESSAGE_COST`] more bytes.
const STEP_BYTES: usize = 1 << 20;
const MESSAGE_COST: usize = 128;

/// The outcome of reading a request.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Request {
    /// The valid spans, in order.
    pub spans: Vec<Span>,
    /// The others.
    pub losses: Losses,
    /// For logs, one for each span.
    pub records: Vec<Record>,
    /// For logs in a file, the LogRecord message of each span.
    pub originals: Vec<Bytes>,
    /// For traces, the latest start of a span that may be an exported log record of format 2.
    pub last_former: Option<u64>,
}

/// A message, or why the spans that need it are rejected.
type Usable<T> = Result<T, Flaw>;
/// A message's normal form, unless it has that already, and what checking it found.
type Checked = (Option<Vec<u8>>, Report);

#[derive(Clone, Copy, thiserror::Error, Debug)]
enum Flaw {
    #[error("{0} is over the limit of 64 MiB as protobuf")]
    TooLarge(&'static str),
    #[error("{0} is not OTLP protobuf: {1}")]
    Broken(&'static str, &'static str),
    #[error("{0}")]
    Ids(&'static str),
    #[error("a span has times that are reserved for annotations")]
    Reserved,
    #[error("a log record names no trace")]
    NoTrace,
    #[error("{}", Invalid::TooDeep)]
    TooDeep,
}

impl Flaw {
    fn kind(self) -> Rejection {
        match self {
            Self::TooLarge(_) | Self::TooDeep => Rejection::TooLarge,
            Self::Broken(..) => Rejection::Unreadable,
            Self::Ids(_) | Self::Reserved => Rejection::InvalidId,
            Self::NoTrace => Rejection::NoTrace,
        }
    }
}

/// Where a request comes from.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Client,
    File,
    Node,
}

/// How many spans [`parse`] can return at most. It looks at no span's content.
pub fn count_spans(protobuf: &[u8]) -> Result<usize, Invalid> {
    let mut count = 0;
    let mut groups = Fields(protobuf);
    while let Some(group) = next_child(&mut groups, GROUPS, false)? {
        let mut scopes = Fields(group.bytes);
        while let Some(scope) = next_child(&mut scopes, CHILDREN, true)? {
            let mut spans = Fields(scope.bytes);
            while let Some(span) = next_child(&mut spans, CHILDREN, false)? {
                count += usize::from(span.bytes.len() >= MIN_SPAN_BYTES);
            }
        }
    }
    Ok(count)
}

/// Reads a whole request of traces at once. A server should use [`Parser`].
pub fn parse(protobuf: Bytes) -> Result<Request, Invalid> {
    parse_as(Signal::Traces, protobuf)
}

/// Reads a whole request at once.
pub fn parse_as(signal: Signal, protobuf: Bytes) -> Result<Request, Invalid> {
    Parser::new(signal, protobuf)?.finish()
}

/// Reads a document of any size, whose spans will be sent in several requests. So no limit of a request applies, and a
/// span that would fail one is rejected alone.
pub fn parse_file(signal: Signal, protobuf: Bytes) -> Result<Request, Invalid> {
    Parser::start(signal, Source::File, None, Input::Sliced(protobuf)).finish()
}

/// Reads what [`encode`] wrote. Those spans were let in before, so no limit for clients applies, however they are grouped now.
pub fn parse_saved(protobuf: Bytes) -> Result<Vec<Span>, Invalid> {
    let request = Parser::start(Signal::Traces, Source::Node, None, Input::Sliced(protobuf)).finish()?;
    request.losses.cause.map_or(Ok(request.spans), |cause| Err(Invalid::Span(cause.into())))
}

/// Reads a request in short steps, so that its caller can share the CPU and account for memory in between.
pub struct Parser {
    signal: Signal,
    source: Source,
    allowance: Option<Allowance>,
    input: Input,
    /// All of a request whose spans are slices of it, and the places of those that are to be told from former log records.
    whole: Bytes,
    lookalikes: Vec<Range<usize>>,
    /// The bytes that are left of the current ScopeSpans, after those of its ResourceSpans, and after those of the request.
    spans: usize,
    scopes: usize,
    groups: usize,
    resource: Usable<Normal>,
    /// Its hash, if it is large.
    resource_hash: Option<u128>,
    /// The origins of large resources, by that hash and their scope, with their seeds. Each is indexed once, however often it recurs.
    origins: HashMap<(u128, Bytes), (Arc<Origin>, u64)>,
    origin: Usable<Arc<Origin>>,
    /// What it adds to the ids of log records.
    seed: u64,
    copies: Copies,
    /// Set while the resource has both kinds of children.
    mirrors: Option<Mirrors>,
    in_library: bool,
    request: Request,
    allocated: usize,
}

impl Parser {
    /// Starts on a client's request.
    pub fn new(signal: Signal, protobuf: Bytes) -> Result<Parser, Invalid> {
        let allowance = Allowance::of_request(protobuf.len())?;
        Ok(Parser::start(signal, Source::Client, Some(allowance), Input::new(signal, protobuf)))
    }

    fn start(signal: Signal, source: Source, allowance: Option<Allowance>, input: Input) -> Parser {
        Parser {
            signal,
            source,
            allowance,
            spans: 0,
            scopes: 0,
            groups: input.len(),
            whole: if let Input::Sliced(whole) = &input { whole.clone() } else { Bytes::new() },
            lookalikes: Vec::new(),
            input,
            resource: Ok(Normal::default()),
            resource_hash: None,
            origins: HashMap::new(),
            origin: Ok(Arc::default()),
            seed: 0,
            copies: Copies::default(),
            mirrors: None,
            in_library: false,
            request: Request::default(),
            allocated: 0,
        }
    }

    /// The bytes that the spans read so far take beside the request itself. What it keeps for each log record is
    /// left out, since that is gone before they are sorted, which takes about as much.
    pub fn memory(&self) -> usize {
        self.allocated
    }

    /// Reads about a megabyte, or one larger span. Returns the request once it is all read.
    pub fn step(&mut self) -> Result<Option<Request>, Invalid> {
        let mut input = std::mem::take(&mut self.input);
        let is_read = self.read(&mut input);
        self.input = input;
        match is_read? {
            true if self.lookalikes.is_empty() => Ok(Some(std::mem::take(&mut self.request))),
            true => self.start_again().map(|()| None),
            false => Ok(None),
        }
    }

    /// Changes the lookalikes in the request itself, since copies could double it. That takes letting go of all its slices.
    fn start_again(&mut self) -> Result<(), Invalid> {
        let (whole, lookalikes) = (std::mem::take(&mut self.whole), std::mem::take(&mut self.lookalikes));
        *self = Parser::start(self.signal, self.source, None, Input::default());
        let mut whole = BytesMut::from(whole);
        lookalikes.into_iter().for_each(|place| tell_apart(&mut whole[place]));
        *self = Parser::new(self.signal, whole.freeze())?;
        Ok(())
    }

    fn note_lookalike(&mut self, span: &mut Span) {
        if self.whole.as_ptr_range().contains(&span.body.as_ptr()) {
            let start = span.body.as_ptr().addr() - self.whole.as_ptr().addr();
            return self.lookalikes.push(start..start + span.body.len());
        }
        self.allocated += if span.body.is_unique() { 0 } else { span.body.len() };
        let mut body = BytesMut::from(std::mem::take(&mut span.body));
        tell_apart(&mut body);
        span.body = body.freeze();
    }

    fn finish(mut self) -> Result<Request, Invalid> {
        loop {
            if let Some(request) = self.step()? {
                return Ok(request);
            }
        }
    }

    /// Whether a resource's [`LIBRARIES`] are read. Earlier releases saved them as a part of the resource, and there they stay.
    fn reads_libraries(&self) -> bool {
        self.source != Source::Node
    }

    fn read(&mut self, input: &mut Input) -> Result<bool, Invalid> {
        let (mut work, libraries) = (0, self.reads_libraries());
        while work < STEP_BYTES {
            work += MESSAGE_COST;
            if let Some((_, len)) = enter_child(input, &mut self.spans, CHILDREN, false)? {
                work += len;
                self.span(input, len)?;
            } else if let Some((number, len)) = enter_child(input, &mut self.scopes, CHILDREN, libraries)? {
                self.in_library = number == LIBRARIES;
                work += self.scope(input, len)?;
            } else if let Some((_, len)) = self.enter_group(input)? {
                self.resource = self.header(Message::ResourceSpans, input, len)?;
                let resource = self.resource.as_ref().map_or(&[][..], |resource| &resource.bytes);
                work += resource.len();
                self.resource_hash = (resource.len() > FREE_RESOURCE_BYTES).then(|| xxh3_128(resource));
                let has = |number| Fields(&input[..len]).any(|field| field.number == number);
                self.mirrors = (self.signal == Signal::Logs && has(LIBRARIES) && has(CHILDREN)).then(Mirrors::default);
                self.scopes = len;
            } else {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn enter_group(&mut self, input: &mut Input) -> Result<Option<(u32, usize)>, Invalid> {
        for field in Fields(&input[..self.groups]).take_while(|field| field.number != GROUPS) {
            self.request.losses.ignore_field(field.number, "the request");
        }
        enter_child(input, &mut self.groups, GROUPS, false)
    }

    /// Names the unknown fields of a message that is not kept as it is.
    fn ignore_unknown(&mut self, message: Message, bytes: &[u8], subject: &'static str) {
        for field in Fields(bytes).filter(|field| message.field(field.number).is_none()) {
            self.request.losses.ignore_field(field.number, subject);
        }
    }

    /// Returns how many bytes it read.
    fn scope(&mut self, input: &Input, len: usize) -> Result<usize, Invalid> {
        let scope = self.header(Message::ScopeSpans, input, len)?;
        self.spans = len;
        let (resource, scope) = match (self.resource.clone(), scope) {
            (Ok(resource), Ok(scope)) => (resource, scope.bytes),
            (Err(flaw), _) | (_, Err(flaw)) => {
                self.origin = Err(flaw);
                return Ok(0);
            }
        };
        let key = self.resource_hash.map(|hash| (hash, scope.clone()));
        if let Some((origin, seed)) = key.as_ref().and_then(|key| self.origins.get(key)) {
            (self.origin, self.seed) = (Ok(origin.clone()), *seed);
            return Ok(scope.len());
        }
        self.allow(|allowance| allowance.share(&resource.bytes))?;
        let work = resource.bytes.len() + scope.len();
        // The origin, its reference counts, and those of its two buffers.
        self.allocated += size_of::<Origin>() + 64;
        let origin = Arc::new(Origin::checked(resource, scope));
        self.seed = if self.signal == Signal::Logs { log::seed(&origin) } else { 0 };
        if let Some(key) = key {
            self.allocated += 2 * (size_of_val(&key) + size_of::<(Arc<Origin>, u64)>());
            self.origins.insert(key, (origin.clone(), self.seed));
        }
        self.origin = Ok(origin);
        Ok(work)
    }

    /// Takes the next `len` bytes, which are a span or a log record.
    fn span(&mut self, input: &mut Input, len: usize) -> Result<(), Invalid> {
        if self.signal == Signal::Logs {
            return self.log_record(input, len);
        }
        let body = self.normal(Message::Span, input, len)?;
        input.advance(len);
        self.add(body).map(drop)
    }

    /// Returns whether it was valid.
    fn add(&mut self, body: Usable<Normal>) -> Result<bool, Invalid> {
        let keys = body.as_ref().map_or(0, |body| body.keys);
        let span = body.and_then(|body| Span::checked(self.origin.clone()?, body).map_err(Flaw::Ids));
        let is_forged = |span: &Span| crate::note::is_refused(&span.key, span.end) && self.source != Source::Node;
        match span.and_then(|span| if is_forged(&span) { Err(Flaw::Reserved) } else { Ok(span) }) {
            Ok(mut span) => {
                self.allow(|allowance| allowance.admit(&span, keys))?;
                if self.source == Source::Client && span.is_lookalike() {
                    self.note_lookalike(&mut span);
                }
                if self.source == Source::Client && self.signal == Signal::Traces && span.may_be_former_record() {
                    self.request.last_former = self.request.last_former.max(Some(span.key.start));
                }
                self.request.losses.misdated.note(&span);
                self.allocated += size_of::<Span>();
                self.request.spans.push(span);
                Ok(true)
            }
            Err(flaw) => {
                self.request.losses.reject(1, flaw.kind(), flaw);
                Ok(false)
            }
        }
    }

    fn log_record(&mut self, input: &mut Input, len: usize) -> Result<(), Invalid> {
        let made = self.repaired(Message::LogRecord, &input[..len])?.and_then(|(repaired, report)| {
            self.origin.as_ref().map_err(|&flaw| flaw)?;
            let message = repaired.as_deref().unwrap_or(&input[..len]);
            let (span, record) = log::as_span(message, self.seed).ok_or(Flaw::NoTrace)?;
            self.ignore_unknown(Message::LogRecord, message, subject(Message::LogRecord));
            Ok((within_limit(Message::LogRecord, span)?, record, report))
        });
        let original = (self.source == Source::File).then(|| input.keep(len, &mut self.allocated));
        input.advance(len);
        let (mut span, record, report) = match made {
            Ok(made) => made,
            Err(flaw) => return self.add(Err(flaw)).map(drop),
        };
        if self.mirrors.as_mut().is_some_and(|mirrors| mirrors.has_had(&record, self.in_library)) {
            return Ok(());
        }
        log::set_id(&mut span, self.copies.next(&record));
        let body = Normal::new(input.store(span, &mut self.allocated), &report);
        if self.add(Ok(body))? {
            self.request.records.push(record);
            self.request.originals.extend(original);
        }
        Ok(())
    }

    /// A message without its children, in normal form.
    fn header(&mut self, message: Message, input: &Input, whole: usize) -> Result<Usable<Normal>, Invalid> {
        let (bytes, is_resource) = (&input[..whole], message == Message::ResourceSpans);
        let libraries = is_resource && self.reads_libraries();
        let (mut fields, mut len, mut leading) = (Fields(bytes), 0, None);
        while let Some(field) = fields.try_next()? {
            match is_child(&field, CHILDREN, libraries) {
                true => leading = leading.or(Some(len)),
                false => len += field.raw.len(),
            }
        }
        if leading.is_none() {
            self.ignore_unknown(message, bytes, if is_resource { "a resource's group" } else { "a scope's group" });
        }
        if len > MAX_SPAN_BYTES {
            return Ok(Err(Flaw::TooLarge(subject(message))));
        }
        if leading.is_none_or(|leading| leading == len) {
            return self.normal(message, input, len);
        }
        let mut copy = Vec::with_capacity(len);
        let own = Fields(bytes).filter(|field| !is_child(field, CHILDREN, libraries));
        own.for_each(|field| copy.extend_from_slice(field.raw));
        self.allocated += len;
        self.normal(message, &Input::Sliced(copy.into()), len)
    }

    /// The message in the next `len` bytes, in normal form.
    fn normal(&mut self, message: Message, input: &Input, len: usize) -> Result<Usable<Normal>, Invalid> {
        Ok(self.repaired(message, &input[..len])?.map(|(repaired, report)| {
            let bytes = match repaired {
                None => input.keep(len, &mut self.allocated),
                Some(repaired) => {
                    self.allocated += repaired.capacity();
                    repaired.into()
                }
            };
            Normal::new(bytes, &report)
        }))
    }

    fn repaired(&mut self, message: Message, bytes: &[u8]) -> Result<Usable<Checked>, Invalid> {
        let too_large = Ok(Err(Flaw::TooLarge(subject(message))));
        if bytes.len() > MAX_SPAN_BYTES {
            return too_large;
        }
        let report = match check(message, bytes) {
            // Its length says where the next one starts, so the damage ends with it.
            Err(Invalid::Protobuf(problem)) => return Ok(Err(Flaw::Broken(subject(message), problem))),
            Err(Invalid::TooDeep) if self.source == Source::File => return Ok(Err(Flaw::TooDeep)),
            report => report?,
        };
        if bytes.len() + report.growth > MAX_SPAN_BYTES {
            return too_large;
        }
        self.allow(|allowance| allowance.expand(report.expansion))?;
        if !report.needs_repair {
            return Ok(Ok((None, report)));
        }
        self.allow(|allowance| allowance.grow(report.growth))?;
        Ok(within_limit(message, repair(message, bytes, report.growth)).map(|repaired| (Some(repaired), report)))
    }

    fn allow(&mut self, charge: impl FnOnce(&mut Allowance) -> Result<(), Invalid>) -> Result<(), Invalid> {
        self.allowance.as_mut().map_or(Ok(()), charge)
    }
}

fn within_limit(message: Message, bytes: Vec<u8>) -> Usable<Vec<u8>> {
    if bytes.len() <= MAX_SPAN_BYTES { Ok(bytes) } else { Err(Flaw::TooLarge(subject(message))) }
}

/// What a cause calls the message.
fn subject(message: Message) -> &'static str {
    match message {
        Message::ResourceSpans => "its resource",
        Message::ScopeSpans => "its scope",
        Message::LogRecord => "a log record",
        _ => "a span",
    }
}

/// Whether a field has this number, or else holds an instrumentation library, if those are wanted.
#[inline]
fn is_child(field: &Field, number: u32, libraries: bool) -> bool {
    field.number == number || libraries && field.number == LIBRARIES && field.wire == BYTES
}

#[inline]
fn next_child<'a>(fields: &mut Fields<'a>, number: u32, libraries: bool) -> Result<Option<Field<'a>>, Invalid> {
    while let Some(field) = fields.try_next()? {
        match field.wire {
            _ if !is_child(&field, number, libraries) => {}
            BYTES => return Ok(Some(field)),
            _ => return Err(Invalid::Protobuf("a field has the wrong wire type")),
        }
    }
    Ok(None)
}

/// Moves to the start of the next child within `left` bytes, and returns its number and length. `left` no longer includes the child.
fn enter_child(
    input: &mut Input,
    left: &mut usize,
    number: u32,
    libraries: bool,
) -> Result<Option<(u32, usize)>, Invalid> {
    let mut fields = Fields(&input[..*left]);
    let child = next_child(&mut fields, number, libraries)?.map(|field| (field.number, field.bytes.len()));
    let after = fields.0.len();
    input.advance(std::mem::replace(left, after) - after - child.map_or(0, |(_, len)| len));
    Ok(child)
}

fn scope_len(run: &[Span]) -> usize {
    run[0].origin.scope.len() + run.iter().map(|span| field_len(span.body.len())).sum::<usize>()
}

fn group_len(run: &[Span]) -> usize {
    run[0].origin.resource.len() + by_scope(run).map(scope_len).map(field_len).sum::<usize>()
}

/// The length of what [`encode`] writes.
pub fn encoded_len(spans: &[Span]) -> usize {
    by_resource(spans).map(group_len).map(field_len).sum()
}

/// Writes spans as an ExportTraceServiceRequest, in which neighbours share their resource and scope. Several outputs,
/// one after another, are a request too.
pub fn encode(spans: &[Span]) -> Vec<u8> {
    // With room for the header of a message between nodes, so that adding it copies nothing.
    let mut out = Vec::with_capacity(encoded_len(spans) + 512);
    for group in by_resource(spans) {
        put_header(&mut out, GROUPS, group_len(group));
        out.extend_from_slice(&group[0].origin.resource);
        for scope in by_scope(group) {
            put_header(&mut out, CHILDREN, scope_len(scope));
            out.extend_from_slice(&scope[0].origin.scope);
            for span in scope {
                put_header(&mut out, CHILDREN, span.body.len());
                out.extend_from_slice(&span.body);
            }
        }
    }
    out
}
