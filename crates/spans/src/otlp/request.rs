//! A request of traces or logs to spans, and spans back to an ExportTraceServiceRequest.

use std::sync::Arc;

use bytes::Bytes;

use super::{
    Invalid, Losses, MAX_REQUEST_BYTES, MAX_SPAN_BYTES, Origin, Signal, Span,
    check::check,
    input::Input,
    log,
    repair::repair,
    schema::Message,
    span::{by_resource, by_scope},
    wire::{BYTES, Fields, field_len, put_header},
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
/// A resource up to this size may be shared by any number of scopes.
const FREE_RESOURCE_BYTES: usize = 1024;

/// The outcome of reading a request.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Request {
    /// The valid spans, in order.
    pub spans: Vec<Span>,
    /// The others.
    pub losses: Losses,
}

/// A message, or why the spans that need it are rejected.
type Usable<T> = Result<T, Flaw>;

#[derive(Clone, Copy, thiserror::Error, Debug)]
enum Flaw {
    #[error("{0} is over the limit of 64 MiB as protobuf")]
    TooLarge(&'static str),
    #[error("{0} is not OTLP protobuf: {1}")]
    Broken(&'static str, &'static str),
    #[error("{0}")]
    Ids(&'static str),
}

/// How many spans [`parse`] can return at most. It looks at no span's content.
pub fn count_spans(protobuf: &[u8]) -> Result<usize, Invalid> {
    let mut count = 0;
    let mut groups = Fields(protobuf);
    while let Some(group) = next_child(&mut groups, GROUPS)? {
        let mut scopes = Fields(group);
        while let Some(scope) = next_child(&mut scopes, CHILDREN)? {
            let mut spans = Fields(scope);
            while let Some(span) = next_child(&mut spans, CHILDREN)? {
                count += usize::from(span.len() >= MIN_SPAN_BYTES);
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
    let mut parser = Parser::new(signal, protobuf)?;
    loop {
        if let Some(request) = parser.step()? {
            return Ok(request);
        }
    }
}

/// Reads a request in short steps, so that its caller can share the CPU and account for memory in between.
pub struct Parser {
    signal: Signal,
    input: Input,
    /// The bytes that are left of the current ScopeSpans, after those of its ResourceSpans, and after those of the request.
    spans: usize,
    scopes: usize,
    groups: usize,
    resource: Usable<Bytes>,
    origin: Usable<Arc<Origin>>,
    /// What it adds to the ids of log records.
    seed: u64,
    request: Request,
    /// The request's size, had its UTF-8 been valid.
    size: usize,
    expansion_left: u64,
    allocated: usize,
}

impl Parser {
    /// Starts on a request.
    pub fn new(signal: Signal, protobuf: Bytes) -> Result<Parser, Invalid> {
        let size = protobuf.len();
        if size > MAX_REQUEST_BYTES {
            return Err(Invalid::TooLarge);
        }
        Ok(Parser {
            signal,
            input: Input::new(signal, protobuf),
            spans: 0,
            scopes: 0,
            groups: size,
            resource: Ok(Bytes::new()),
            origin: Ok(Arc::default()),
            seed: 0,
            request: Request::default(),
            size,
            expansion_left: (16 << 20) + 4 * size as u64,
            allocated: 0,
        })
    }

    /// The bytes that the spans read so far take beside the request itself.
    pub fn memory(&self) -> usize {
        self.allocated
    }

    /// Reads about a megabyte, or one larger span. Returns the request once it is all read.
    pub fn step(&mut self) -> Result<Option<Request>, Invalid> {
        let mut input = std::mem::take(&mut self.input);
        let is_read = self.read(&mut input);
        self.input = input;
        Ok(is_read?.then(|| std::mem::take(&mut self.request)))
    }

    fn read(&mut self, input: &mut Input) -> Result<bool, Invalid> {
        let mut work = 0;
        while work < STEP_BYTES {
            work += MESSAGE_COST;
            if let Some(len) = enter_child(input, &mut self.spans, CHILDREN)? {
                work += len;
                self.span(input, len)?;
            } else if let Some(len) = enter_child(input, &mut self.scopes, CHILDREN)? {
                work += self.scope(input, len)?;
            } else if let Some(len) = enter_child(input, &mut self.groups, GROUPS)? {
                self.resource = self.header(Message::ResourceSpans, input, len)?;
                work += self.resource.as_ref().map_or(0, Bytes::len);
                self.scopes = len;
            } else {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns how many bytes it read.
    fn scope(&mut self, input: &Input, len: usize) -> Result<usize, Invalid> {
        let scope = self.header(Message::ScopeSpans, input, len)?;
        self.spans = len;
        let (resource, scope) = match (self.resource.clone(), scope) {
            (Ok(resource), Ok(scope)) => (resource, scope),
            (Err(flaw), _) | (_, Err(flaw)) => {
                self.origin = Err(flaw);
                return Ok(0);
            }
        };
        self.expand(resource.len().saturating_sub(FREE_RESOURCE_BYTES) as u64)?;
        let work = resource.len() + scope.len();
        // The origin, its reference counts, and those of its two buffers.
        self.allocated += size_of::<Origin>() + 64;
        let origin = Origin::checked(resource, scope);
        self.seed = if self.signal == Signal::Logs { log::seed(&origin) } else { 0 };
        self.origin = Ok(Arc::new(origin));
        Ok(work)
    }

    /// Takes the next `len` bytes, which are a span or a log record.
    fn span(&mut self, input: &mut Input, len: usize) -> Result<(), Invalid> {
        let span = if self.signal == Signal::Logs {
            self.log_record(input, len)?
        } else {
            let body = self.normal(Message::Span, input, len)?;
            input.advance(len);
            body
        };
        let span = span.and_then(|body| Span::checked(self.origin.clone()?, body).map_err(Flaw::Ids));
        match span {
            Ok(span) => {
                self.allocated += size_of::<Span>();
                self.request.spans.push(span);
            }
            Err(flaw) => self.request.losses.reject(1, flaw),
        }
        Ok(())
    }

    fn log_record(&mut self, input: &mut Input, len: usize) -> Result<Usable<Bytes>, Invalid> {
        let span = self.repaired(Message::LogRecord, &input[..len])?.and_then(|repaired| {
            self.origin.as_ref().map_err(|&flaw| flaw)?;
            log::as_span(repaired.as_deref().unwrap_or(&input[..len]), self.seed).map_err(Flaw::Ids)
        });
        input.advance(len);
        let span = span.and_then(|span| within_limit(Message::LogRecord, span));
        Ok(span.map(|span| input.store(span, &mut self.allocated)))
    }

    /// A message without its children, in normal form.
    fn header(&mut self, message: Message, input: &Input, whole: usize) -> Result<Usable<Bytes>, Invalid> {
        let bytes = &input[..whole];
        let (mut fields, mut len, mut leading) = (Fields(bytes), 0, None);
        while let Some(field) = fields.try_next()? {
            match field.number {
                CHILDREN => leading = leading.or(Some(len)),
                _ => len += field.raw.len(),
            }
        }
        if len > MAX_SPAN_BYTES {
            return Ok(Err(Flaw::TooLarge(subject(message))));
        }
        if leading.is_none_or(|leading| leading == len) {
            return self.normal(message, input, len);
        }
        let mut copy = Vec::with_capacity(len);
        Fields(bytes).filter(|field| field.number != CHILDREN).for_each(|field| copy.extend_from_slice(field.raw));
        self.allocated += len;
        self.normal(message, &Input::Sliced(copy.into()), len)
    }

    /// The message in the next `len` bytes, in normal form.
    fn normal(&mut self, message: Message, input: &Input, len: usize) -> Result<Usable<Bytes>, Invalid> {
        Ok(self.repaired(message, &input[..len])?.map(|repaired| match repaired {
            None => input.keep(len, &mut self.allocated),
            Some(repaired) => {
                self.allocated += repaired.capacity();
                repaired.into()
            }
        }))
    }

    /// A message's normal form, unless it has that already.
    fn repaired(&mut self, message: Message, bytes: &[u8]) -> Result<Usable<Option<Vec<u8>>>, Invalid> {
        let too_large = Ok(Err(Flaw::TooLarge(subject(message))));
        if bytes.len() > MAX_SPAN_BYTES {
            return too_large;
        }
        let report = match check(message, bytes) {
            // Its length says where the next one starts, so the damage ends with it.
            Err(Invalid::Protobuf(problem)) => return Ok(Err(Flaw::Broken(subject(message), problem))),
            report => report?,
        };
        if bytes.len() + report.growth > MAX_SPAN_BYTES {
            return too_large;
        }
        self.expand(report.expansion)?;
        if !report.needs_repair {
            return Ok(Ok(None));
        }
        self.size += report.growth;
        if self.size > MAX_REQUEST_BYTES {
            return Err(Invalid::TooLarge);
        }
        Ok(within_limit(message, repair(message, bytes, report.growth)).map(Some))
    }

    fn expand(&mut self, bytes: u64) -> Result<(), Invalid> {
        self.expansion_left = self.expansion_left.checked_sub(bytes).ok_or(Invalid::TooRepetitive)?;
        Ok(())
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

#[inline]
fn next_child<'a>(fields: &mut Fields<'a>, number: u32) -> Result<Option<&'a [u8]>, Invalid> {
    while let Some(field) = fields.try_next()? {
        match field.wire {
            _ if field.number != number => {}
            BYTES => return Ok(Some(field.bytes)),
            _ => return Err(Invalid::Protobuf("a field has the wrong wire type")),
        }
    }
    Ok(None)
}

/// Moves to the start of the next child within `left` bytes, and returns its length. `left` no longer includes the child.
fn enter_child(input: &mut Input, left: &mut usize, number: u32) -> Result<Option<usize>, Invalid> {
    let mut fields = Fields(&input[..*left]);
    let len = next_child(&mut fields, number)?.map(<[u8]>::len);
    let after = fields.0.len();
    input.advance(std::mem::replace(left, after) - after - len.unwrap_or(0));
    Ok(len)
}

/// Writes spans as an ExportTraceServiceRequest, in which neighbours share their resource and scope. Several outputs,
/// one after another, are a request too.
pub fn encode(spans: &[Span]) -> Vec<u8> {
    let scope_len =
        |run: &[Span]| run[0].origin.scope.len() + run.iter().map(|s| field_len(s.body.len())).sum::<usize>();
    let group_len =
        |run: &[Span]| run[0].origin.resource.len() + by_scope(run).map(scope_len).map(field_len).sum::<usize>();
    // With room for the header of a message between nodes, so that adding it copies nothing.
    let mut out = Vec::with_capacity(by_resource(spans).map(group_len).map(field_len).sum::<usize>() + 512);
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
