//! Tells a file's layout from its first bytes, whatever its name, and cuts it into documents.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;

use serde::de::IgnoredAny;

use super::{
    document::{Damage, Document, Found, Place},
    json::JsonDocuments,
};

const BUFFER: usize = 1 << 20;
const HEAD: u64 = 4096;
/// A record's length starts with one of these bytes, and no text does.
const LENGTH_STARTS: std::ops::RangeInclusive<u8> = 0..=8;
/// So many empty records in a row are as long as the shortest that holds a span, which they may have overwritten.
const HOLE_RECORDS: u64 = 7;

type Source<'a> = BufReader<Box<dyn Read + 'a>>;

/// The documents of a file.
pub enum Documents<'a> {
    Json(JsonDocuments<Source<'a>>),
    /// With the number of the last one read.
    Records(Source<'a>, Framing, u64),
}

#[derive(Clone, Copy)]
pub enum Framing {
    /// As the Collector's file exporter writes them: each after its length in four big-endian bytes.
    Prefixed,
    /// The file is one protobuf request of any size, and each of its ResourceSpans is read as a request.
    Fields,
}

impl<'a> Documents<'a> {
    pub fn open(file: impl Read + 'a) -> io::Result<Self> {
        let (head, plain) = peek(without_hole(decompressed(file)?)?)?;
        let framing = match head[..] {
            // UTF-16 without a byte order mark may start alike.
            [first, _, _, _, 1..=255, ..] if LENGTH_STARTS.contains(&first) => Framing::Prefixed,
            _ if is_protobuf(&head) => Framing::Fields,
            _ => {
                let text = DecodeReaderBytesBuilder::new().strip_bom(true).build(plain);
                return Ok(Documents::Json(JsonDocuments::new(BufReader::with_capacity(BUFFER, Box::new(text)))));
            }
        };
        Ok(Documents::Records(BufReader::with_capacity(BUFFER, Box::new(plain)), framing, 0))
    }

    /// Whether they are parts of one request.
    pub fn are_parts(&self) -> bool {
        matches!(self, Documents::Records(_, Framing::Fields, _))
    }

    /// How far it has got.
    pub fn place(&self) -> Place {
        match self {
            Documents::Json(documents) => Place::Line(documents.line()),
            Documents::Records(.., number) => Place::Record(*number),
        }
    }

    pub fn next(&mut self) -> io::Result<Option<Found>> {
        let (source, framing, number) = match self {
            Documents::Json(documents) => return documents.next(),
            Documents::Records(source, framing, number) => (source, *framing, number),
        };
        *number += 1;
        let place = Place::Record(*number);
        let Some(bytes) = record(source, framing)? else { return Ok(None) };
        let mut empty = u64::from(bytes.is_empty());
        while empty > 0 && source.fill_buf()?.starts_with(&[0; 4]) {
            source.consume(4);
            (empty, *number) = (empty + 1, *number + 1);
        }
        Ok(Some(match empty {
            HOLE_RECORDS.. => Err(Damage { place, problem: Damage::ZEROS.into() }),
            _ => Ok(Document { place, bytes }),
        }))
    }
}

/// A file that is cut to nothing while the Collector writes it starts with a hole of zero bytes. This drops them, but for those that
/// belong to the length of the first record.
fn without_hole<'a>(source: impl Read + 'a) -> io::Result<Box<dyn Read + 'a>> {
    let (head, source) = peek(source)?;
    if !head.starts_with(&[0; 4]) && !head.strip_prefix(&[0]).is_some_and(|rest| after_zeros(rest).starts_with(b"{\""))
    {
        return Ok(Box::new(source));
    }
    let mut source = BufReader::with_capacity(BUFFER, source);
    while let zeros @ 1.. = source.fill_buf()?.iter().take_while(|&&byte| byte == 0).count() {
        source.consume(zeros);
    }
    let (head, mut source) = peek(source)?;
    if head.is_empty() {
        return Err(io::Error::other(Damage::ZEROS));
    }
    let mut start = Vec::new();
    for digits in 1..=4 {
        let Some((len, rest)) = head.split_at_checked(digits).filter(|(len, rest)| may_be_record(len, rest)) else {
            continue;
        };
        // The end of a line that was cut may look like a length too, so the record must end where it says.
        let end = digits + big_endian(len);
        source.by_ref().take((end + 1).saturating_sub(start.len()) as u64).read_to_end(&mut start)?;
        let is_whole = |record: &[u8]| match rest {
            [b'{', ..] => record.ends_with(b"}") && serde_json::from_slice::<IgnoredAny>(record).is_ok(),
            _ => true,
        };
        if start.get(digits..end).is_some_and(is_whole) && start.get(end).is_none_or(|it| LENGTH_STARTS.contains(it)) {
            return Ok(Box::new(io::repeat(0).take(4 - digits as u64).chain(io::Cursor::new(start)).chain(source)));
        }
    }
    Ok(Box::new(io::Cursor::new(start).chain(source)))
}

fn after_zeros(bytes: &[u8]) -> &[u8] {
    &bytes[bytes.iter().take_while(|&&byte| byte == 0).count()..]
}

/// Whether a record of that length can start so.
fn may_be_record(len: &[u8], start: &[u8]) -> bool {
    match start {
        _ if len.len() == 4 && !LENGTH_STARTS.contains(&len[0]) => false,
        [0x28, 0xB5, 0x2F, 0xFD, ..] | [b'{', b'"', ..] => true,
        [b'\n', field @ ..] => {
            let mut rest = field;
            let fits = prost::decode_length_delimiter(&mut rest).is_ok_and(|first| first < big_endian(len));
            fits && matches!(rest, [0x0A | 0x12 | 0x1A, ..])
        }
        _ => false,
    }
}

fn big_endian(bytes: &[u8]) -> usize {
    bytes.iter().fold(0, |number, &byte| number << 8 | usize::from(byte))
}

/// A request starts with the byte that is a line feed in text. But it soon has the tag of some message's second field,
/// a control character that JSON can't hold.
fn is_protobuf(bytes: &[u8]) -> bool {
    bytes.starts_with(b"\n") && bytes.iter().take(HEAD as usize).any(|&byte| byte == 0x12)
}

/// The bytes as they were before gzip or zstd, if either was used.
pub fn decompressed<'a>(source: impl Read + 'a) -> io::Result<Box<dyn Read + 'a>> {
    let (head, source) = peek(source)?;
    Ok(match head[..] {
        [0x1F, 0x8B, ..] => Box::new(flate2::read::MultiGzDecoder::new(source)),
        // A frame, or the skippable one that parallel compressors start with.
        [0x28, 0xB5, 0x2F, 0xFD, ..] | [0x50..=0x5F, 0x2A, 0x4D, 0x18, ..] => {
            let mut decoder = zstd::Decoder::new(source)?;
            decoder.window_log_max(31)?;
            Box::new(decoder)
        }
        _ => Box::new(source),
    })
}

/// The first bytes, and the whole source again. A failure to read them comes back in its place.
fn peek<'a>(mut source: impl Read + 'a) -> io::Result<(Vec<u8>, impl Read + 'a)> {
    let mut head = Vec::new();
    match source.by_ref().take(HEAD).read_to_end(&mut head) {
        Err(error) if head.is_empty() => Err(error),
        outcome => Ok((head.clone(), io::Cursor::new(head).chain(Failure(outcome.err())).chain(source))),
    }
}

/// Gives its error, if it has one, and nothing else.
struct Failure(Option<io::Error>);

impl Read for Failure {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        self.0.take().map_or(Ok(0), Err)
    }
}

fn record(source: &mut impl BufRead, framing: Framing) -> io::Result<Option<Vec<u8>>> {
    if source.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut bytes = Vec::new();
    let len = match framing {
        Framing::Prefixed => {
            append(source, 4, &mut bytes)?;
            big_endian(&std::mem::take(&mut bytes))
        }
        Framing::Fields => {
            append(source, 2, &mut bytes)?;
            while bytes.len() < 6 && bytes[bytes.len() - 1] >= 0x80 {
                append(source, 1, &mut bytes)?;
            }
            let len = prost::decode_length_delimiter(&bytes[1..]).ok().filter(|_| bytes[0] == b'\n');
            len.ok_or_else(|| io::Error::other("it is not OTLP protobuf"))?
        }
    };
    append(source, len, &mut bytes)?;
    Ok(Some(bytes))
}

/// A damaged length allocates no more than the file has.
fn append(source: &mut impl Read, len: usize, bytes: &mut Vec<u8>) -> io::Result<()> {
    match source.take(len as u64).read_to_end(bytes)? {
        read if read == len => Ok(()),
        _ => Err(io::Error::other("the file ends inside this record")),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn split(bytes: &[u8]) -> String {
        let mut documents = Documents::open(bytes).unwrap();
        let shown = |found: Found| match found {
            Ok(Document { place, bytes }) => format!("{place}:{}", String::from_utf8(bytes).unwrap()),
            Err(Damage { place, .. }) => format!("{place}!"),
        };
        Vec::from_iter(std::iter::from_fn(|| documents.next().unwrap()).map(shown)).join("|").replace("line ", "")
    }

    #[test]
    fn records_are_told_from_text_that_starts_alike() {
        assert_eq!(split(b"\0\0\0\x02{}\0\0\0\0\0\0\0\x01\n"), "record 1:{}|record 2:|record 3:\n");
        assert_eq!(split(b"\n\x02\x12\0\n\0"), "record 1:\n\x02\x12\0|record 2:\n\0");
        assert_eq!(split(b"\n{\n}"), "2:{\n}");
    }

    #[test]
    fn a_hole_is_passed_over_whatever_its_length() {
        let long = format!("{{\"a\":\"{}\"}}", "x".repeat(0x7b22 - 8));
        for zeros in [1, 2, 3, 4, 5, 6, 7, 5000, BUFFER + 1] {
            let after_hole = |rest: &[u8]| split(&[&vec![0; zeros], rest].concat());
            assert_eq!(after_hole(b"{\"a\":1}\n\0\0{}\n\0"), r#"1:{"a":1}|2!|2:{}|3!"#, "{zeros}");
            assert_eq!(after_hole(&[b"\0\0{\"", long.as_bytes()].concat()), format!("record 1:{long}"));
            assert_eq!(after_hole(b"\0\0\0\x04\n\x02\x12\0\0\0\0\x02{}"), "record 1:\n\x02\x12\0|record 2:{}");
        }
        assert!(Documents::open(&[0; 4097][..]).is_err_and(|error| error.to_string() == Damage::ZEROS));
    }

    #[test]
    fn every_layout_is_split() {
        assert_eq!(split(b"{\"a\":\"}\\\"\\\\\"}\r\n\r\n{}{}"), r#"1:{"a":"}\"\\"}|3:{}|3:{}"#);
        assert_eq!(split(b"[\n {\n  \"a\": [{}]\n },\n {}\n]\n"), "2:{\n  \"a\": [{}]\n }|5:{}");
        assert_eq!(split(b" \n"), "");
    }

    #[test]
    fn a_bad_line_does_not_take_the_next_with_it() {
        assert_eq!(split(b"oops {\n{\"a\":\"cut\n{}"), "1:o|2:{\"a\":\"cut|3:{}");
        assert_eq!(split(b"{\"a\":[\n{\"b\":[]}\n{"), "1:{\"a\":[\n{\"b\":[]}\n|2:{\"b\":[]}|3:{");
    }

    #[test]
    fn lines_that_are_all_cut_alike_are_each_read_once() {
        let line = "{\"resourceSpans\":[\n";
        assert_eq!(split(line.repeat(3).as_bytes()), format!("1:{line}|2:{line}|3:{line}"));
    }

    #[test]
    fn a_cut_at_any_byte_is_named_and_spares_the_other_documents() {
        let request = |n| serde_json::json!({"resource_spans": [{"a": [{"b": "x\"{y"}, {"n": n}]}]});
        for pretty in [false, true] {
            let [first, cut, rest @ ..] =
                [1, 2, 3, 4].map(|n| if pretty { format!("{:#}", request(n)) } else { request(n).to_string() });
            for (at, seam) in (1..cut.len()).flat_map(|at| ["\n", "", "\0\0\0", "\0\0\n"].map(|seam| (at, seam))) {
                let text = format!("{first}\n{}{seam}{}\n", &cut[..at], rest.join("\n"));
                let mut documents = Documents::open(text.as_bytes()).unwrap();
                let parse = |found: Found| serde_json::from_slice::<serde_json::Value>(&found.ok()?.bytes).ok();
                let found = Vec::from_iter(std::iter::from_fn(|| documents.next().unwrap()).map(parse));
                assert_eq!(found, [Some(1), None, Some(3), Some(4)].map(|n| n.map(request)), "{text}");
            }
        }
    }

    #[test]
    fn zeros_and_an_array_that_is_not_closed_are_damage() {
        assert_eq!(split(b"{}\n\0\0\0\0{}\n\0\0"), "1:{}|2!|2:{}|3!");
        assert_eq!(split(b"[{},\n{}"), "1:{}|2:{}|2!");
        let record = b"\0\0\0\x02{}";
        assert_eq!(split(&[record, &[0; 28][..], record].concat()), "record 1:{}|record 2!|record 9:{}");
    }

    #[test]
    fn the_rest_of_a_line_after_a_hole_is_not_a_length() {
        for rest in ["\n", "}\n", "]}\n", "}]}\n", "}\r\n"] {
            let text = format!("\0\0\0\0\0{rest}{}", "{\"a\":1}\n".repeat(5000));
            assert_eq!(split(text.as_bytes()).matches(":{\"a\":1}").count(), 5000, "{rest:?}");
        }
    }

    #[test]
    fn compression_and_byte_order_marks_are_recognised() {
        let json = "\u{feff}{\"é\":1}";
        let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        gzip.write_all(json.as_bytes()).unwrap();
        let mut long = zstd::Encoder::new(Vec::new(), 1).unwrap();
        long.window_log(28).unwrap();
        long.write_all(json.as_bytes()).unwrap();
        let utf16 = Vec::from_iter(json.encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in [json.into(), gzip.finish().unwrap(), long.finish().unwrap(), utf16] {
            assert_eq!(split(&bytes), "1:{\"é\":1}");
        }
    }
}
