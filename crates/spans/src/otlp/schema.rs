//! The OTLP trace and log messages as tables, from which checking, repair and both directions of JSON all work.

use super::wire;

/// A message type.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Message {
    Request,
    ResourceSpans,
    Resource,
    EntityRef,
    ScopeSpans,
    Scope,
    Span,
    Event,
    Link,
    Status,
    LogsRequest,
    ResourceLogs,
    ScopeLogs,
    LogRecord,
    KeyValue,
    /// Its fields are all members of one oneof.
    AnyValue,
    Array,
    KeyValueList,
}

/// A field's type.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Text,
    /// Base64 in JSON.
    Bytes,
    /// Bytes of this usual length, hex in JSON.
    Id(usize),
    Bool,
    Int64,
    Uint32,
    /// With the names of its values, from 0.
    Enum(&'static [&'static str]),
    Fixed32,
    Fixed64,
    Double,
    Message(Message),
}

/// A field of a message.
#[derive(Debug)]
pub struct Spec {
    pub number: u32,
    /// Its name in JSON.
    pub name: &'static str,
    pub kind: Kind,
    pub repeated: bool,
}

/// The highest field number in any of the messages.
pub const MAX_NUMBER: usize = 16;

const SPAN_KINDS: &[&str] = &[
    "SPAN_KIND_UNSPECIFIED",
    "SPAN_KIND_INTERNAL",
    "SPAN_KIND_SERVER",
    "SPAN_KIND_CLIENT",
    "SPAN_KIND_PRODUCER",
    "SPAN_KIND_CONSUMER",
];
const STATUS_CODES: &[&str] = &["STATUS_CODE_UNSET", "STATUS_CODE_OK", "STATUS_CODE_ERROR"];
const SEVERITIES: &[&str] = &[
    "SEVERITY_NUMBER_UNSPECIFIED",
    "SEVERITY_NUMBER_TRACE",
    "SEVERITY_NUMBER_TRACE2",
    "SEVERITY_NUMBER_TRACE3",
    "SEVERITY_NUMBER_TRACE4",
    "SEVERITY_NUMBER_DEBUG",
    "SEVERITY_NUMBER_DEBUG2",
    "SEVERITY_NUMBER_DEBUG3",
    "SEVERITY_NUMBER_DEBUG4",
    "SEVERITY_NUMBER_INFO",
    "SEVERITY_NUMBER_INFO2",
    "SEVERITY_NUMBER_INFO3",
    "SEVERITY_NUMBER_INFO4",
    "SEVERITY_NUMBER_WARN",
    "SEVERITY_NUMBER_WARN2",
    "SEVERITY_NUMBER_WARN3",
    "SEVERITY_NUMBER_WARN4",
    "SEVERITY_NUMBER_ERROR",
    "SEVERITY_NUMBER_ERROR2",
    "SEVERITY_NUMBER_ERROR3",
    "SEVERITY_NUMBER_ERROR4",
    "SEVERITY_NUMBER_FATAL",
    "SEVERITY_NUMBER_FATAL2",
    "SEVERITY_NUMBER_FATAL3",
    "SEVERITY_NUMBER_FATAL4",
];

const fn one(number: u32, name: &'static str, kind: Kind) -> Spec {
    Spec { number, name, kind, repeated: false }
}

const fn many(number: u32, name: &'static str, message: Message) -> Spec {
    Spec { number, name, kind: Kind::Message(message), repeated: true }
}

const REQUEST: &[Spec] = &[many(1, "resourceSpans", Message::ResourceSpans)];
const RESOURCE_SPANS: &[Spec] = &[
    one(1, "resource", Kind::Message(Message::Resource)),
    many(2, "scopeSpans", Message::ScopeSpans),
    one(3, "schemaUrl", Kind::Text),
];
const RESOURCE: &[Spec] = &[
    many(1, "attributes", Message::KeyValue),
    one(2, "droppedAttributesCount", Kind::Uint32),
    many(3, "entityRefs", Message::EntityRef),
];
const ENTITY_REF: &[Spec] = &[
    one(1, "schemaUrl", Kind::Text),
    one(2, "type", Kind::Text),
    Spec { repeated: true, ..one(3, "idKeys", Kind::Text) },
    Spec { repeated: true, ..one(4, "descriptionKeys", Kind::Text) },
];
const SCOPE_SPANS: &[Spec] =
    &[one(1, "scope", Kind::Message(Message::Scope)), many(2, "spans", Message::Span), one(3, "schemaUrl", Kind::Text)];
const SCOPE: &[Spec] = &[
    one(1, "name", Kind::Text),
    one(2, "version", Kind::Text),
    many(3, "attributes", Message::KeyValue),
    one(4, "droppedAttributesCount", Kind::Uint32),
];
const SPAN: &[Spec] = &[
    one(1, "traceId", Kind::Id(16)),
    one(2, "spanId", Kind::Id(8)),
    one(3, "traceState", Kind::Text),
    one(4, "parentSpanId", Kind::Id(8)),
    one(5, "name", Kind::Text),
    one(6, "kind", Kind::Enum(SPAN_KINDS)),
    one(7, "startTimeUnixNano", Kind::Fixed64),
    one(8, "endTimeUnixNano", Kind::Fixed64),
    many(9, "attributes", Message::KeyValue),
    one(10, "droppedAttributesCount", Kind::Uint32),
    many(11, "events", Message::Event),
    one(12, "droppedEventsCount", Kind::Uint32),
    many(13, "links", Message::Link),
    one(14, "droppedLinksCount", Kind::Uint32),
    one(15, "status", Kind::Message(Message::Status)),
    one(16, "flags", Kind::Fixed32),
];
const EVENT: &[Spec] = &[
    one(1, "timeUnixNano", Kind::Fixed64),
    one(2, "name", Kind::Text),
    many(3, "attributes", Message::KeyValue),
    one(4, "droppedAttributesCount", Kind::Uint32),
];
const LINK: &[Spec] = &[
    one(1, "traceId", Kind::Id(16)),
    one(2, "spanId", Kind::Id(8)),
    one(3, "traceState", Kind::Text),
    many(4, "attributes", Message::KeyValue),
    one(5, "droppedAttributesCount", Kind::Uint32),
    one(6, "flags", Kind::Fixed32),
];
const STATUS: &[Spec] = &[one(2, "message", Kind::Text), one(3, "code", Kind::Enum(STATUS_CODES))];
const LOGS_REQUEST: &[Spec] = &[many(1, "resourceLogs", Message::ResourceLogs)];
const RESOURCE_LOGS: &[Spec] = &[
    one(1, "resource", Kind::Message(Message::Resource)),
    many(2, "scopeLogs", Message::ScopeLogs),
    one(3, "schemaUrl", Kind::Text),
];
const SCOPE_LOGS: &[Spec] = &[
    one(1, "scope", Kind::Message(Message::Scope)),
    many(2, "logRecords", Message::LogRecord),
    one(3, "schemaUrl", Kind::Text),
];
const LOG_RECORD: &[Spec] = &[
    one(1, "timeUnixNano", Kind::Fixed64),
    one(2, "severityNumber", Kind::Enum(SEVERITIES)),
    one(3, "severityText", Kind::Text),
    // Only in early versions of OTLP.
    one(4, "name", Kind::Text),
    one(5, "body", Kind::Message(Message::AnyValue)),
    many(6, "attributes", Message::KeyValue),
    one(7, "droppedAttributesCount", Kind::Uint32),
    one(8, "flags", Kind::Fixed32),
    one(9, "traceId", Kind::Id(16)),
    one(10, "spanId", Kind::Id(8)),
    one(11, "observedTimeUnixNano", Kind::Fixed64),
    one(12, "eventName", Kind::Text),
];
/// Where OTLP 0.15 to 0.18 may have a resource's scopes. Earlier versions have only the names in JSON.
pub const LIBRARIES: u32 = 1000;
const OLDER_RESOURCE_SPANS: &[Spec] = &[many(LIBRARIES, "instrumentationLibrarySpans", Message::ScopeSpans)];
const OLDER_RESOURCE_LOGS: &[Spec] = &[many(LIBRARIES, "instrumentationLibraryLogs", Message::ScopeLogs)];
const LIBRARY: Spec = one(1, "instrumentationLibrary", Kind::Message(Message::Scope));
const OLDER_SCOPE_LOGS: &[Spec] = &[LIBRARY, many(2, "logs", Message::LogRecord)];
const KEY_VALUE: &[Spec] = &[one(1, "key", Kind::Text), one(2, "value", Kind::Message(Message::AnyValue))];
const ANY_VALUE: &[Spec] = &[
    one(1, "stringValue", Kind::Text),
    one(2, "boolValue", Kind::Bool),
    one(3, "intValue", Kind::Int64),
    one(4, "doubleValue", Kind::Double),
    one(5, "arrayValue", Kind::Message(Message::Array)),
    one(6, "kvlistValue", Kind::Message(Message::KeyValueList)),
    one(7, "bytesValue", Kind::Bytes),
];
const ARRAY: &[Spec] = &[many(1, "values", Message::AnyValue)];
const KEY_VALUE_LIST: &[Spec] = &[many(1, "values", Message::KeyValue)];

impl Message {
    /// Its fields, whose numbers are consecutive.
    #[inline]
    pub fn fields(self) -> &'static [Spec] {
        match self {
            Message::Request => REQUEST,
            Message::ResourceSpans => RESOURCE_SPANS,
            Message::Resource => RESOURCE,
            Message::EntityRef => ENTITY_REF,
            Message::ScopeSpans => SCOPE_SPANS,
            Message::Scope => SCOPE,
            Message::Span => SPAN,
            Message::Event => EVENT,
            Message::Link => LINK,
            Message::Status => STATUS,
            Message::LogsRequest => LOGS_REQUEST,
            Message::ResourceLogs => RESOURCE_LOGS,
            Message::ScopeLogs => SCOPE_LOGS,
            Message::LogRecord => LOG_RECORD,
            Message::KeyValue => KEY_VALUE,
            Message::AnyValue => ANY_VALUE,
            Message::Array => ARRAY,
            Message::KeyValueList => KEY_VALUE_LIST,
        }
    }

    /// The further members that earlier versions of OTLP gave it in JSON.
    pub fn older_fields(self) -> &'static [Spec] {
        match self {
            Message::ResourceSpans => OLDER_RESOURCE_SPANS,
            Message::ResourceLogs => OLDER_RESOURCE_LOGS,
            Message::ScopeSpans => &[LIBRARY],
            Message::ScopeLogs => OLDER_SCOPE_LOGS,
            _ => &[],
        }
    }

    #[inline]
    pub fn field(self, number: u32) -> Option<&'static Spec> {
        let fields = self.fields();
        fields.get(number.wrapping_sub(fields[0].number) as usize)
    }

    /// Whether no version of OTLP that is read here gives it a field of this number.
    pub fn lacks(self, number: u32) -> bool {
        self.field(number).is_none() && self.older_fields().iter().all(|spec| spec.number != number)
    }

    /// Whether it gathers the spans or log records of one resource or scope.
    pub fn is_group(self) -> bool {
        matches!(self, Message::ResourceSpans | Message::ScopeSpans | Message::ResourceLogs | Message::ScopeLogs)
    }

    /// Whether it is one of the things that a partial success counts.
    pub fn is_item(self) -> bool {
        matches!(self, Message::Span | Message::LogRecord)
    }

    /// Whether the values inside it are one level deeper.
    pub fn nests(self) -> bool {
        matches!(self, Message::Array | Message::KeyValueList)
    }
}

impl Kind {
    #[inline]
    pub fn wire(self) -> u8 {
        match self {
            Kind::Text | Kind::Bytes | Kind::Id(_) | Kind::Message(_) => wire::BYTES,
            Kind::Bool | Kind::Int64 | Kind::Uint32 | Kind::Enum(_) => wire::VARINT,
            Kind::Fixed32 => wire::FIXED32,
            Kind::Fixed64 | Kind::Double => wire::FIXED64,
        }
    }
}
