//! Finds the JSON documents in a file without parsing them, so that they can be parsed in parallel.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;

/// How the text of a line of JSON Lines starts. Inside a sound document, no line starts so.
const REQUEST_START: &[u8] = b"{\"resourceSpans\"";
const BUFFER: usize = 1 << 20;

/// What should be one ExportTraceServiceRequest.
#[derive(Debug, PartialEq)]
pub struct Document {
    /// The line that it starts on, from 1.
    pub line: u64,
    pub json: Vec<u8>,
}

/// The file's text, whatever its name: decompressed, and converted if it starts with a byte order mark.
pub fn text<'a>(file: impl Read + 'a) -> io::Result<impl BufRead + 'a> {
    let mut file = BufReader::with_capacity(BUFFER, file);
    let plain: Box<dyn Read> = match file.fill_buf()? {
        [0x1F, 0x8B, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(file)),
        // A frame, or the skippable one that parallel compressors start with.
        [0x28, 0xB5, 0x2F, 0xFD, ..] | [0x50..=0x5F, 0x2A, 0x4D, 0x18, ..] => {
            let mut decoder = zstd::Decoder::with_buffer(file)?;
            decoder.window_log_max(31)?;
            Box::new(decoder)
        }
        _ => Box::new(file),
    };
    Ok(BufReader::with_capacity(BUFFER, DecodeReaderBytesBuilder::new().strip_bom(true).build(plain)))
}

/// The documents in a text: one on each line, one over many lines, or several, perhaps in an array.
pub struct Documents<R> {
    text: R,
    /// The current line, how far it has been used, and its number.
    line: Vec<u8>,
    used: usize,
    number: u64,
}

impl<R: BufRead> Documents<R> {
    pub fn new(text: R) -> Self {
        Documents { text, line: Vec::new(), used: 0, number: 0 }
    }

    /// The number of the last line read.
    pub fn line(&self) -> u64 {
        self.number
    }

    fn next_line(&mut self) -> io::Result<bool> {
        self.line.clear();
        self.used = 0;
        self.number += 1;
        Ok(self.text.read_until(b'\n', &mut self.line)? > 0)
    }

    /// A broken document ends as early as it can be seen to be broken, so that the lines after it are still read.
    pub fn next(&mut self) -> io::Result<Option<Document>> {
        let is_filler = |byte: &&u8| byte.is_ascii_whitespace() || b"[,]".contains(byte);
        loop {
            self.used += self.line[self.used..].iter().take_while(is_filler).count();
            if self.used < self.line.len() {
                break;
            }
            if !self.next_line()? {
                return Ok(None);
            }
        }
        let mut document = Document { line: self.number, json: Vec::new() };
        let mut depth = 0;
        loop {
            let rest = &self.line[self.used..];
            let end = if depth == 0 && rest[0] != b'{' { Some(rest.len()) } else { scan(rest, &mut depth) };
            document.json.extend_from_slice(&rest[..end.unwrap_or(rest.len())]);
            self.used += end.unwrap_or(0);
            if end.is_some() || !self.next_line()? || self.line.starts_with(REQUEST_START) {
                return Ok(Some(document));
            }
        }
    }
}

/// Where in this line the document ends, if it does: at its last brace, or with the line if a string is left open.
fn scan(line: &[u8], depth: &mut usize) -> Option<usize> {
    let mut at = 0;
    while let Some(&byte) = line.get(at) {
        at += 1;
        match byte {
            b'{' => *depth += 1,
            b'}' if *depth == 1 => return Some(at),
            b'}' => *depth -= 1,
            b'"' => {
                let is_closing =
                    |&quote: &usize| line[..quote].iter().rev().take_while(|&&b| b == b'\\').count() % 2 == 0;
                match memchr::memchr_iter(b'"', &line[at..]).map(|found| at + found).find(is_closing) {
                    Some(quote) => at = quote + 1,
                    None => return Some(line.len()),
                }
            }
            _ => {}
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn split(bytes: &[u8]) -> String {
        let mut documents = Documents::new(text(bytes).unwrap());
        let shown = |found: Document| format!("{}:{}", found.line, String::from_utf8(found.json).unwrap());
        Vec::from_iter(std::iter::from_fn(|| documents.next().unwrap()).map(shown)).join("|")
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
