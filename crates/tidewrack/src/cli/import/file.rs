//! Tells a file's layout from its first bytes, whatever its name, and cuts it into documents.

use std::{
    fmt,
    io::{self, BufRead, BufReader, Read},
};

use encoding_rs_io::DecodeReaderBytesBuilder;

use super::json::JsonDocuments;

const BUFFER: usize = 1 << 20;
const HEAD: u64 = 4096;

/// What should be one OTLP request, in JSON or protobuf. A record may be compressed by itself.
pub struct Document {
    pub place: Place,
    pub bytes: Vec<u8>,
}

/// Where in its file a document starts, from 1.
#[derive(Clone, Copy)]
pub enum Place {
    Line(u64),
    Record(u64),
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Line(number) => write!(f, "line {number}"),
            Place::Record(number) => write!(f, "record {number}"),
        }
    }
}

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
            // No text starts with these control characters, but for UTF-16 without a byte order mark.
            [0..=8, _, _, _, 1..=255, ..] => Framing::Prefixed,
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

    pub fn next(&mut self) -> io::Result<Option<Document>> {
        match self {
            Documents::Json(documents) => documents.next(),
            Documents::Records(source, framing, number) => {
                *number += 1;
                Ok(record(source, *framing)?.map(|bytes| Document { place: Place::Record(*number), bytes }))
            }
        }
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
    let (head, source) = peek(source)?;
    let digits = (1..=4).find(|&digits| head.split_at_checked(digits).is_some_and(|(len, rest)| is_record(len, rest)));
    Ok(Box::new(io::repeat(0).take(4 - digits.unwrap_or(4) as u64).chain(source)))
}

fn after_zeros(bytes: &[u8]) -> &[u8] {
    &bytes[bytes.iter().take_while(|&&byte| byte == 0).count()..]
}

/// Whether a record of that length can start so.
fn is_record(len: &[u8], start: &[u8]) -> bool {
    match start {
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
        let shown = |found: Document| format!("{}:{}", found.place, String::from_utf8(found.bytes).unwrap());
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
            assert_eq!(after_hole(b"{\"a\":1}\n\0\0{}\n\0"), r#"1:{"a":1}|2:{}"#, "{zeros}");
            assert_eq!(after_hole(&[b"\0\0{\"", long.as_bytes()].concat()), format!("record 1:{long}"));
            assert_eq!(after_hole(b"\0\0\0\x04\n\x02\x12\0\0\0\0\x02{}"), "record 1:\n\x02\x12\0|record 2:{}");
        }
        assert_eq!(split(&[0; 4097]), "");
    }

    #[test]
    fn every_layout_is_split() {
        assert_eq!(split(b"{\"a\":\"}\\\"\\\\\"}\r\n\r\n{}{}"), r#"1:{"a":"}\"\\"}|3:{}|3:{}"#);
        assert_eq!(split(b"[\n {\n  \"a\": [{}]\n },\n {}\n]\n"), "2:{\n  \"a\": [{}]\n }|5:{}");
        assert_eq!(split(b" \n"), "");
    }

    #[test]
    fn a_bad_line_does_not_take_the_next_with_it() {
        assert_eq!(split(b"oops {\n{\"a\":\"cut\n{}"), "1:oops {\n|2:{\"a\":\"cut\n|3:{}");
        assert_eq!(split(b"{\"a\":[\n{\"resourceSpans\":[]}\n{"), "1:{\"a\":[\n|2:{\"resourceSpans\":[]}|3:{");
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
