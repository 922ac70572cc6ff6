//! Measures the spans of an OTLP request in protobuf as it streams past, without keeping or decoding them.
//!
//! The length of a whole reply would not do: a node repeats the resource and scope for each chunk, and sizes those by its free memory.

use prost::encoding::decode_varint;

/// The keys of `resource_spans`, of its `scope_spans` and of their `spans`. Every field beside these has a length too.
const PATH: [u8; 3] = [1 << 3 | 2, 2 << 3 | 2, 2 << 3 | 2];

/// How many spans there are, and the bytes of those alone.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Spans {
    pub count: u64,
    pub bytes: u64,
}

#[derive(Default)]
pub struct SpanMeter {
    spans: Spans,
    /// The bytes so far, and where the next field starts.
    at: u64,
    next: u64,
    /// What has come of that field's key and length.
    head: Vec<u8>,
    /// Where each message that it is inside ends.
    ends: Vec<u64>,
}

impl SpanMeter {
    pub fn push(&mut self, mut bytes: &[u8]) {
        loop {
            let skipped = self.next.saturating_sub(self.at).min(bytes.len() as u64);
            self.at += skipped;
            self.ends.retain(|&end| end != self.at);
            let Some((&byte, rest)) = bytes[skipped as usize..].split_first() else { return };
            (bytes, self.at) = (rest, self.at + 1);
            self.head.push(byte);
            if let Ok(len) = decode_varint(&mut &self.head[1..]) {
                self.begin(self.head[0], len);
                self.head.clear();
            }
        }
    }

    fn begin(&mut self, key: u8, len: u64) {
        let end = self.at.saturating_add(len);
        match PATH[self.ends.len()..] {
            [outer, _, ..] if key == outer => return self.ends.push(end),
            [span] if key == span => {
                self.spans = Spans { count: self.spans.count + 1, bytes: self.spans.bytes.saturating_add(len) };
            }
            _ => {}
        }
        self.next = end;
    }

    /// `None` if the request has ended inside a field.
    pub fn finish(self) -> Option<Spans> {
        (self.ends.is_empty() && self.head.is_empty() && self.next <= self.at).then_some(self.spans)
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;
    use crate::generate::{Model, Stream};
    use crate::otlp;

    fn measured(request: &[u8], step: usize) -> Option<Spans> {
        let mut meter = SpanMeter::default();
        request.chunks(step).for_each(|bytes| meter.push(bytes));
        meter.finish()
    }

    #[test]
    fn equal_spans_measure_the_same_however_they_are_grouped_and_cut() {
        let spans = Stream::new(Model { agents: 1, ..Model::typical(1) }, 0).batch(100_000, u64::MAX).spans;
        let bytes = spans.iter().map(|record| record.span.encoded_len() as u64).sum();
        let expected = Some(Spans { count: spans.len() as u64, bytes });
        let (together, apart) = (otlp::encode(&spans), Vec::from_iter(spans.chunks(1).flat_map(otlp::encode)));
        assert!(together.len() < apart.len());
        for step in [1, 7, usize::MAX] {
            assert_eq!([measured(&together, step), measured(&apart, step)], [expected; 2]);
            assert_eq!(measured(&apart[..apart.len() - 1], step), None);
            assert_ne!(measured(&otlp::encode(&spans[1..]), step), expected);
        }
    }
}
