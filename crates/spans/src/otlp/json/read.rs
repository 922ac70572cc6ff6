//! Turns an OTLP/JSON request into protobuf in one pass, without a tree.
//!
//! It reads all that the protobuf JSON mapping allows: numbers as strings, enums by name, `null` for an absent field,
//! unknown members, and members under their proto names. The protobuf reader then applies the limits and repairs
//! UTF-8, so both encodings obey one set of rules.

use super::{
    buffer::Buffer,
    scalar::{Number, base64_in_place, double, id_in_place},
};
use crate::otlp::{
    Invalid,
    schema::{Kind, Message, Spec},
    wire::Varint,
};

/// Far more than the deepest legal attribute needs.
const MAX_FRAMES: usize = 192;
/// About a millisecond of work.
const STEP_BYTES: usize = 512 << 10;
/// The length prefix of ResourceSpans and ScopeSpans is padded to this, so that their content is never moved.
const PADDED_PREFIX: usize = 5;

/// Converts a whole request at once. A server should use [`JsonReader`].
pub fn json_to_protobuf(json: &[u8]) -> Result<Vec<u8>, Invalid> {
    let mut reader = JsonReader::new(json.to_vec())?;
    loop {
        if let Some(protobuf) = reader.step()? {
            return Ok(protobuf);
        }
    }
}

/// Converts a request in short steps, inside the buffer that it came in.
pub struct JsonReader {
    buffer: Buffer,
    /// The open objects and arrays.
    frames: Vec<Frame>,
    /// Whether the innermost of them has just been opened.
    fresh: bool,
}

#[derive(Clone, Copy)]
enum Frame {
    /// `start` is where its content starts in the output.
    Object {
        message: Message,
        start: usize,
    },
    Array(&'static Spec),
    UnknownObject,
    UnknownArray,
}

impl JsonReader {
    /// Starts on a document.
    pub fn new(json: Vec<u8>) -> Result<JsonReader, Invalid> {
        let mut buffer = Buffer::new(json);
        buffer.expect(b'{')?;
        Ok(JsonReader { buffer, frames: vec![Frame::Object { message: Message::Request, start: 0 }], fresh: true })
    }

    /// Reads about half a megabyte, or one longer string. Returns the protobuf once the document is all read.
    pub fn step(&mut self) -> Result<Option<Vec<u8>>, Invalid> {
        let until = self.buffer.consumed() + STEP_BYTES;
        while let Some(&frame) = self.frames.last() {
            if self.buffer.consumed() >= until {
                return Ok(None);
            }
            let closer = if matches!(frame, Frame::Array(_) | Frame::UnknownArray) { b']' } else { b'}' };
            let fresh = std::mem::take(&mut self.fresh);
            if self.buffer.eat(closer) {
                self.close(frame);
                continue;
            }
            if !fresh && !self.buffer.eat(b',') {
                return Err(self.buffer.error(format!("expected `,` or `{}`", char::from(closer))));
            }
            match frame {
                Frame::Object { message, .. } => self.member(Some(message))?,
                Frame::UnknownObject => self.member(None)?,
                Frame::Array(spec) => self.value(spec, None)?,
                Frame::UnknownArray => self.skip()?,
            }
        }
        match self.buffer.peek() {
            Some(_) => Err(self.buffer.error("text after the end of the document")),
            None => Ok(Some(self.buffer.take_output())),
        }
    }

    fn open(&mut self, frame: Frame) -> Result<(), Invalid> {
        if self.frames.len() == MAX_FRAMES {
            let known = matches!(frame, Frame::Object { .. } | Frame::Array(_));
            return Err(if known { Invalid::TooDeep } else { self.buffer.error("nested too deeply") });
        }
        self.frames.push(frame);
        self.fresh = true;
        Ok(())
    }

    fn close(&mut self, frame: Frame) {
        self.frames.pop();
        let Frame::Object { message, start } = frame else { return };
        let len = self.buffer.written() - start;
        match message {
            Message::Request => {}
            // An empty one says nothing, and would be longer than its JSON.
            Message::ResourceSpans | Message::ScopeSpans if len == 0 => self.buffer.truncate(start - PADDED_PREFIX - 1),
            Message::ResourceSpans | Message::ScopeSpans => {
                for (i, byte) in self.buffer.output_from(start - PADDED_PREFIX)[..PADDED_PREFIX].iter_mut().enumerate()
                {
                    *byte = (len >> (7 * i)) as u8 & 0x7f | if i + 1 < PADDED_PREFIX { 0x80 } else { 0 };
                }
            }
            _ => self.buffer.close(start),
        }
    }

    fn member(&mut self, message: Option<Message>) -> Result<(), Invalid> {
        let key = self.buffer.scratch_string()?;
        let spec = message.and_then(|message| find(message.fields(), self.buffer.slice(key)));
        self.buffer.expect(b':')?;
        match spec {
            Some(spec) if self.buffer.peek() != Some(b'n') => match spec.repeated {
                true if self.buffer.eat(b'[') => self.open(Frame::Array(spec)),
                true => Err(self.wrong(spec, "an array")),
                false => self.value(spec, message),
            },
            _ => self.skip(),
        }
    }

    /// Reads a value that is unknown, or null.
    fn skip(&mut self) -> Result<(), Invalid> {
        if self.buffer.eat(b'{') {
            return self.open(Frame::UnknownObject);
        }
        if self.buffer.eat(b'[') {
            return self.open(Frame::UnknownArray);
        }
        if self.buffer.peek() == Some(b'"') {
            return self.buffer.scratch_string().map(drop);
        }
        let word = self.buffer.word();
        match self.buffer.slice(word) {
            b"null" | b"true" | b"false" => Ok(()),
            word if double(word).is_some() => Ok(()),
            _ => Err(self.buffer.error("expected a value")),
        }
    }

    /// Reads a member of `owner`, or without one an element of an array.
    fn value(&mut self, spec: &'static Spec, owner: Option<Message>) -> Result<(), Invalid> {
        let before = self.buffer.written();
        let is_default = match spec.kind {
            Kind::Message(message) => return self.object(spec, message),
            Kind::Text | Kind::Bytes | Kind::Id(_) => self.bytes(spec, owner)? == 0,
            _ => self.number(spec)? == 0,
        };
        // As protobuf encoders do, so that a span is the same bytes in whichever encoding it was sent.
        if is_default && owner.is_some_and(|owner| owner != Message::AnyValue) {
            self.buffer.truncate(before);
        }
        Ok(())
    }

    fn object(&mut self, spec: &Spec, message: Message) -> Result<(), Invalid> {
        if !self.buffer.eat(b'{') {
            return Err(self.wrong(spec, "an object"));
        }
        self.header(spec);
        if matches!(message, Message::ResourceSpans | Message::ScopeSpans) {
            self.buffer.put(&[0; PADDED_PREFIX - 1]);
        }
        self.open(Frame::Object { message, start: self.buffer.written() })
    }

    /// The tag of a length-delimited field, and one byte for its length.
    fn header(&mut self, spec: &Spec) {
        self.buffer.put(&[Varint::tag(spec.number, spec.kind.wire())[0], 0]);
    }

    /// Returns the decoded length.
    fn bytes(&mut self, spec: &Spec, owner: Option<Message>) -> Result<usize, Invalid> {
        if self.buffer.peek() != Some(b'"') {
            return Err(self.wrong(spec, "a string"));
        }
        self.header(spec);
        let start = self.buffer.written();
        self.buffer.copy_string()?;
        let text = self.buffer.output_from(start);
        let len = match spec.kind {
            Kind::Bytes => base64_in_place(text).ok_or("base64"),
            // A span whose own id is unreadable gets one of the wrong length, and so is rejected alone.
            Kind::Id(usual) => id_in_place(text, usual).or((owner == Some(Message::Span)).then_some(1)).ok_or("hex"),
            _ => Ok(text.len()),
        };
        let len = len.map_err(|expected| self.wrong(spec, expected))?;
        self.buffer.truncate(start + len);
        self.buffer.close(start);
        Ok(len)
    }

    /// Returns the bits that it wrote.
    fn number(&mut self, spec: &Spec) -> Result<u64, Invalid> {
        let quoted = self.buffer.peek() == Some(b'"');
        let range = if quoted { self.buffer.scratch_string()? } else { self.buffer.word() };
        let text = self.buffer.slice(range);
        let integer = |min: i128, max: i128| {
            Number::parse(text)?.integer().filter(|value| (min..=max).contains(value)).map(|value| value as u64)
        };
        let bits = match spec.kind {
            Kind::Bool => {
                [&b"false"[..], b"true"].iter().position(|word| *word == text).map(|i| i as u64).ok_or("a boolean")
            }
            Kind::Double => double(text).map(f64::to_bits).ok_or("a number"),
            Kind::Int64 => integer(i64::MIN.into(), i64::MAX.into()).ok_or("a signed 64-bit integer"),
            Kind::Fixed64 => integer(0, u64::MAX.into()).ok_or("an unsigned 64-bit integer"),
            Kind::Enum(names) => integer(i32::MIN.into(), i32::MAX.into())
                .or_else(|| names.iter().position(|name| name.as_bytes() == text).map(|i| i as u64))
                .ok_or("an enum's number or name"),
            _ => integer(0, u32::MAX.into()).ok_or("an unsigned 32-bit integer"),
        };
        let bits = bits.map_err(|expected| self.wrong(spec, expected))?;
        self.buffer.put(&Varint::tag(spec.number, spec.kind.wire()));
        match spec.kind {
            Kind::Double | Kind::Fixed64 => self.buffer.put(&bits.to_le_bytes()),
            Kind::Fixed32 => self.buffer.put(&(bits as u32).to_le_bytes()),
            _ => self.buffer.put(&Varint::new(bits)),
        }
        Ok(bits)
    }

    #[cold]
    fn wrong(&self, spec: &Spec, expected: &str) -> Invalid {
        self.buffer.error(format!("expected {expected} for {}", spec.name))
    }
}

/// The field with this JSON name (`traceId`) or proto name (`trace_id`).
fn find(fields: &'static [Spec], key: &[u8]) -> Option<&'static Spec> {
    let proto_name = |spec: &Spec| {
        let with_underscores = |byte: u8| byte.is_ascii_uppercase().then_some(b'_').into_iter().chain([byte | 0x20]);
        spec.name.bytes().flat_map(with_underscores)
    };
    let by_json_name = fields.iter().find(|spec| spec.name.as_bytes() == key);
    by_json_name.or_else(|| fields.iter().find(|spec| proto_name(spec).eq(key.iter().copied())))
}
