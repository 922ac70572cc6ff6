//! Finds the JSON documents in a file without parsing them, so that they can be parsed in parallel.
//!
//! A document that is cut off takes in what follows, until that can't belong to it. All after its first line is then read again.

use std::io::{self, BufRead};

use super::document::{Damage, Document, Found, Place};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The documents in a text: one on each line, one over many lines, or several, perhaps in an array.
pub struct JsonDocuments<R> {
    source: R,
    /// Whole lines, from that of the current document on, and how far they have been used.
    text: Vec<u8>,
    used: usize,
    /// The number of the line that goes on there, and how far it is indented.
    number: u64,
    indent: usize,
    /// How many arrays are open around the documents.
    arrays: usize,
    /// Why the source ended within the last line, which is used first.
    failure: Option<io::Error>,
}

/// Where a document ends, and whether it is closed there.
struct End {
    at: usize,
    is_closed: bool,
}

impl<R: BufRead> JsonDocuments<R> {
    pub fn new(source: R) -> Self {
        JsonDocuments { source, text: Vec::new(), used: 0, number: 1, indent: 0, arrays: 0, failure: None }
    }

    /// The number of the first line that is not used up.
    pub fn line(&self) -> u64 {
        self.number
    }

    /// Whether the text goes on at this offset, if need be after reading a line.
    fn has(&mut self, at: usize) -> io::Result<bool> {
        if at < self.text.len() {
            return Ok(true);
        }
        self.failure.take().map_or(Ok(()), Err)?;
        self.failure = self.source.read_until(b'\n', &mut self.text).err();
        match at < self.text.len() {
            true => Ok(true),
            false => self.failure.take().map_or(Ok(false), Err),
        }
    }

    /// Whether anything is left.
    fn has_more(&mut self) -> io::Result<bool> {
        let starts_line = self.text[..self.used].last().is_none_or(|&byte| byte == b'\n');
        if starts_line && self.used == self.text.len() {
            self.text.clear();
            self.used = 0;
        }
        let has_more = self.has(self.used)?;
        if starts_line {
            self.indent = self.text[self.used..].iter().take_while(|byte| b" \t".contains(byte)).count();
        }
        Ok(has_more)
    }

    fn advance_to(&mut self, at: usize) {
        self.number += memchr::memchr_iter(b'\n', &self.text[self.used..at]).count() as u64;
        self.used = at;
    }

    pub fn next(&mut self) -> io::Result<Option<Found>> {
        loop {
            if !self.has_more()? {
                let is_cut = std::mem::take(&mut self.arrays) > 0;
                return Ok(is_cut.then(|| self.damage("the file ends inside an array")));
            }
            let rest = &self.text[self.used..];
            match rest[0] {
                b'[' => self.arrays += 1,
                b']' => self.arrays = self.arrays.saturating_sub(1),
                b',' | b' ' | b'\t' | b'\r' | b'\n' | b'\x0c' => {}
                0 => {
                    self.used += rest.iter().take_while(|&&byte| byte == 0).count();
                    return Ok(Some(self.damage(Damage::ZEROS)));
                }
                _ if rest.starts_with(BYTE_ORDER_MARK) => self.used += BYTE_ORDER_MARK.len() - 1,
                _ => return self.document().map(|document| Some(Ok(document))),
            }
            self.advance_to(self.used + 1);
        }
    }

    fn damage(&self, problem: &str) -> Found {
        Err(Damage { place: Place::Line(self.number), problem: problem.into() })
    }

    /// The next document, or something that its parser will refuse.
    fn document(&mut self) -> io::Result<Document> {
        let End { at, is_closed } = self.end()?;
        let document = Document { place: Place::Line(self.number), bytes: self.text[self.used..at].to_vec() };
        if is_closed {
            self.advance_to(at);
        } else {
            self.arrays = 0;
            self.pass_broken()?;
        }
        Ok(document)
    }

    fn end(&mut self) -> io::Result<End> {
        let broken = |at| Ok(End { at, is_closed: false });
        if self.text[self.used] != b'{' {
            return broken(self.used + 1);
        }
        let (mut at, mut depth, mut last) = (self.used, 0usize, b',');
        while self.has(at)? {
            let byte = self.text[at];
            at += 1;
            match byte {
                0 => return broken(at - 1),
                b'{' if !b"[,:".contains(&last) => return broken(at - 1),
                // Lines that are all cut alike would otherwise each be read to the end of the file.
                b'{' if depth > 0 && self.text[at - 2] == b'\n' && self.starts_request(at - 1)? => {
                    return broken(at - 1);
                }
                b'{' => depth += 1,
                b'}' if depth == 1 => return Ok(End { at, is_closed: true }),
                b'}' => depth -= 1,
                b'"' => match string_end(&self.text, at) {
                    Ok(quote) if self.text.get(quote + 1).is_some_and(u8::is_ascii_alphabetic) => {
                        return broken(quote + 2);
                    }
                    Ok(quote) => at = quote + 1,
                    Err(cut) => return broken(cut),
                },
                b' ' | b'\t' | b'\r' | b'\n' => continue,
                _ => {}
            }
            last = byte;
        }
        broken(at)
    }

    /// Passes the rest of a broken document: its first line, and if it is pretty, those that are indented further or close it.
    /// A request may start anywhere in them, where a writer went on after a crash.
    fn pass_broken(&mut self) -> io::Result<()> {
        let (indent, mut from) = (self.indent, self.used + 1);
        let is_pretty = self.text[self.used..self.line_end()].trim_ascii() == b"{";
        loop {
            let end = self.line_end();
            for brace in Vec::from_iter(memchr::memchr_iter(b'{', &self.text[from..end])) {
                if self.starts_request(from + brace)? {
                    self.advance_to(from + brace);
                    return Ok(());
                }
            }
            self.advance_to(end);
            if !is_pretty || !self.has_more()? {
                return Ok(());
            }
            if self.indent <= indent && !matches!(self.text.get(self.used + self.indent), Some(b'}' | b']' | b'"' | 0))
            {
                return Ok(());
            }
            from = self.used;
        }
    }

    fn line_end(&self) -> usize {
        memchr::memchr(b'\n', &self.text[self.used..]).map_or(self.text.len(), |end| self.used + end + 1)
    }

    fn starts_request(&mut self, brace: usize) -> io::Result<bool> {
        let mut at = brace + 1;
        while self.has(at)? && self.text[at].is_ascii_whitespace() {
            at += 1;
        }
        let name = self.text[at..].strip_prefix(b"\"resource").unwrap_or_default();
        Ok([&b"Spans\""[..], b"Logs\"", b"_spans\"", b"_logs\""].iter().any(|rest| name.starts_with(rest)))
    }
}

/// Where the string that goes on at this offset has its closing quote, or else is cut: at a line's end, or at zeros. Those may
/// stand for any number of lines, and end in another string.
fn string_end(text: &[u8], start: usize) -> Result<usize, usize> {
    let is_escaped = |at: usize| text[..at].iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1;
    let mut stops = memchr::memchr3_iter(b'"', b'\n', 0, &text[start..]).map(|found| start + found);
    match stops.find(|&at| text[at] != b'"' || !is_escaped(at)) {
        Some(at) if text[at] == b'"' => Ok(at),
        cut => Err(cut.unwrap_or(text.len())),
    }
}
