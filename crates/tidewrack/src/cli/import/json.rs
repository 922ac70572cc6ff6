//! Finds the JSON documents in a file without parsing them, so that they can be parsed in parallel.

use std::io::{self, BufRead};

use super::file::{Document, Place};

/// How a line of JSON Lines starts. Inside a sound document, no line starts so.
const REQUEST_STARTS: [&[u8]; 2] = [b"{\"resourceSpans\"", b"{\"resourceLogs\""];

/// The documents in a text: one on each line, one over many lines, or several, perhaps in an array.
pub struct JsonDocuments<R> {
    text: R,
    /// The current line, how far it has been used, and its number.
    line: Vec<u8>,
    used: usize,
    number: u64,
}

impl<R: BufRead> JsonDocuments<R> {
    pub fn new(text: R) -> Self {
        JsonDocuments { text, line: Vec::new(), used: 0, number: 0 }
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
        let is_filler = |byte: &&u8| byte.is_ascii_whitespace() || b"[,]\0".contains(byte);
        loop {
            self.used += self.line[self.used..].iter().take_while(is_filler).count();
            if self.used < self.line.len() {
                break;
            }
            if !self.next_line()? {
                return Ok(None);
            }
        }
        let mut document = Document { place: Place::Line(self.number), bytes: Vec::new() };
        let mut depth = 0;
        loop {
            let rest = &self.line[self.used..];
            let end = if depth == 0 && rest[0] != b'{' { Some(rest.len()) } else { scan(rest, &mut depth) };
            document.bytes.extend_from_slice(&rest[..end.unwrap_or(rest.len())]);
            self.used += end.unwrap_or(0);
            if end.is_some() || !self.next_line()? || REQUEST_STARTS.iter().any(|start| self.line.starts_with(start)) {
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
