//! Fresh text of the kinds that agents read and write.

use super::words::{self, Chain};
use crate::rng::{Rng, mix};

/// A kind of text.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Sentences and paragraphs.
    Prose,
    /// Log lines and stack traces, with times, ids and colour codes.
    Log,
    /// Source code.
    Code,
    /// A JSON array of records, as an API returns them.
    Records,
    /// A file or image: incompressible, and every token new.
    Base64,
    /// Chinese, where each character is a token.
    Chinese,
    /// Russian and accented Latin letters.
    European,
}

// Placeholders: %w word, %s a few words, %i identifier, %I type name, %p path, %m the program's fixed wording,
// %n number, %t time, %h short hex id, %H long hex id, %u UUID, %a IP address.
const LOG_LINES: &[&str] = &[
    "%t INFO [%i] %m\n",
    "%t INFO [%i] %m duration_ms=%n\n",
    "%t DEBUG %i.%i: %m %i=%n %i=%w\n",
    "%t INFO %a \"GET /api/v1/%w/%n HTTP/1.1\" 200 %n request_id=%h\n",
    "%t DEBUG [%i] %m: %s\n",
    "tests/%p.py::test_%i \x1b[32mPASSED\x1b[0m\n",
    "%t WARN [%i] %m, retrying in %n ms (job %u)\n",
    "  File \"/srv/app/%p.py\", line %n, in %i\n    return self.%i(%i, %i)\n",
    "%t INFO %m %p\n",
    "%t ERROR [%i] %IError: %m\n",
    "commit %H\n    %s\n",
    "tests/%p.py::test_%i \x1b[31mFAILED\x1b[0m - AssertionError: %s\n",
    "%t ERROR [%i] read tcp %a:%n: connection reset by peer\n",
    "%t WARN rate_limit_exceeded for %i at C:\\new\\%w\\%i.dll\n",
];
const CODE_LINES: &[&str] = &[
    "        %i = self.%i(%i)\n",
    "        # %s\n",
    "        if %i is not None:\n            %i.append(%i)\n",
    "\n    def %i(self, %i, %i=None):\n        \"\"\"%s.\"\"\"\n",
    "        return %i\n",
    "        for %w in self.%i:\n            %i[%w] = %i.get(\"%w\", %n)\n",
    "        self.%i = %i\n",
    "    const %i = await %i.%i({ %w: %i });\n",
    "            raise ValueError(f\"%m: {%i}\")\n",
    "    let %i: Vec<%I> = %i.iter().map(%I::from).collect();\n",
    "from %w.%i import %I\n",
    "\n\nclass %I(%I):\n",
];
const RECORDS: &[&str] = &[
    r#"{"id": "%u", "name": "%w %w", "status": "active", "amount": %n, "created_at": "%t", "description": "%s"}, "#,
    r#"{"title": "%s", "url": "https://www.%w.example/%p", "snippet": "%s. %s.\n%s", "score": 0.%n}, "#,
    r#"{"path": "%p.rs", "sha": "%h", "size": %n, "type": "file", "owner": {"login": "%i", "site_admin": false}}, "#,
];
const BASE64: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/// Writes one text.
pub struct Writer<'a> {
    rng: &'a mut Rng,
    out: Vec<u8>,
    chain: Chain,
    /// Names the program that the text comes from, and so its identifiers and messages.
    program: u64,
    clock_ms: u64,
}

impl Writer<'_> {
    /// About `len` bytes of text. Texts with the same `program` share identifiers and log messages.
    pub fn text(rng: &mut Rng, program: u64, kind: Kind, len: usize) -> String {
        let (clock_ms, chain) = (rng.bits() >> 30, Chain::new(rng));
        let mut writer = Writer { rng, out: Vec::with_capacity(len + 512), chain, program, clock_ms };
        match kind {
            Kind::Prose | Kind::Chinese | Kind::European => writer.sentences(kind, len),
            Kind::Log => writer.lines(LOG_LINES, len),
            Kind::Code => writer.lines(CODE_LINES, len),
            Kind::Records => writer.records(len),
            Kind::Base64 => writer.base64(len),
        }
        String::from_utf8(writer.out).expect("only whole characters are written")
    }

    fn put(&mut self, text: &str) {
        self.out.extend_from_slice(text.as_bytes());
    }

    fn put_char(&mut self, code: u32) {
        self.put(char::from_u32(code).unwrap_or('?').encode_utf8(&mut [0; 4]));
    }

    fn sentences(&mut self, kind: Kind, len: usize) {
        while self.out.len() < len {
            let start = self.out.len();
            for left in (0..self.rng.between(4, 24)).rev() {
                let word = self.chain.word(self.rng);
                self.word_in(kind, word);
                match (kind, left, self.rng.bits() % 128) {
                    (Kind::Chinese, 0, _) => self.put("。"),
                    (Kind::Chinese, _, 0..12) => self.put("，"),
                    (Kind::Chinese, ..) => {}
                    (_, 0, 0..20) => self.put(".\n\n"),
                    (_, 0, 20..32) => self.put(":\n- "),
                    (_, 0, _) => self.put(". "),
                    (_, _, 0..7) => self.put(", "),
                    (_, _, 7) => self.template(" %n "),
                    (_, _, 8) => self.template(" `%i` "),
                    _ => self.out.push(b' '),
                }
            }
            self.out[start].make_ascii_uppercase();
        }
    }

    fn word_in(&mut self, kind: Kind, word: u32) {
        let shape = mix(u64::from(word) + 1);
        match kind {
            Kind::Chinese => {
                for i in 0..1 + u64::from(word > 30) + u64::from(word > 4000) {
                    self.put_char(0x4E00 + (mix(u64::from(words::rank(mix(shape ^ i)) % 5000)) % 20_000) as u32);
                }
            }
            Kind::European if self.program.is_multiple_of(2) => {
                (0..2 + word.max(1).ilog2() / 2).for_each(|i| self.put_char(0x430 + (shape >> (3 * i)) as u32 % 32));
            }
            Kind::European => {
                words::spell(word.saturating_add(300), &mut self.out);
                self.put(["é", "ü", "ß", "ão", "e\u{301}", "", "", "", "", "", "", ""][shape as usize % 12]);
            }
            _ => words::spell(word, &mut self.out),
        }
    }

    fn lines(&mut self, templates: &[&str], len: usize) {
        while self.out.len() < len {
            // Earlier templates are the commoner ones.
            let index = self.rng.below(templates.len()).min(self.rng.below(templates.len() + 2));
            self.template(templates[index]);
        }
    }

    fn records(&mut self, len: usize) {
        let template = *self.rng.pick(RECORDS);
        self.put("[");
        self.lines(&[template], len.max(2));
        self.out.truncate(self.out.len() - 2);
        self.put("]");
    }

    fn base64(&mut self, len: usize) {
        self.put("data:image/png;base64,");
        while self.out.len() < len {
            self.out.extend(self.rng.bits().to_le_bytes().map(|byte| BASE64[usize::from(byte % 64)]));
        }
    }

    fn template(&mut self, template: &str) {
        let mut bytes = template.bytes();
        while let Some(byte) = bytes.next() {
            match byte {
                b'%' => self.placeholder(bytes.next().unwrap_or(b'w')),
                _ => self.out.push(byte),
            }
        }
    }

    fn placeholder(&mut self, code: u8) {
        match code {
            b's' => {
                for _ in 0..self.rng.between(3, 12) {
                    self.template("%w ");
                }
                self.out.pop();
            }
            b'i' => self.name(1, 3, Some(b'_')),
            b'I' => self.name(2, 3, None),
            b'm' => self.name(3, 9, Some(b' ')),
            b'p' => self.template("%i/%i"),
            b'n' => {
                let bits = self.rng.bits();
                let value = (bits >> 8) % [10, 10, 100, 100, 1000, 1000, 10_000, 1_000_000][bits as usize % 8];
                self.digits(value, value.max(1).ilog10() + 1);
            }
            b't' => self.time(),
            b'h' => self.hex(16),
            b'H' => [16, 16, 8].into_iter().for_each(|len| self.hex(len)),
            b'u' => {
                for len in [8, 4, 4, 4, 12] {
                    self.hex(len);
                    self.out.push(b'-');
                }
                self.out.pop();
            }
            b'a' => self.template("10.0.%n.%n"),
            _ => words::spell(self.chain.word(self.rng), &mut self.out),
        }
    }

    /// One of the program's names or messages. A text uses a few of them often, and which few varies between texts.
    fn name(&mut self, least: u64, most: u64, separator: Option<u8>) {
        let bits = self.rng.bits();
        let which = match bits % 8 {
            0..6 => mix((self.clock_ms >> 22) ^ ((bits >> 8) % 24).min((bits >> 32) % 24)),
            _ => self.rng.bits(),
        };
        let name = mix(self.program ^ u64::from(words::rank(which)) << 8 ^ most);
        for i in 0..least + name % (most - least + 1) {
            self.out.extend(separator.filter(|_| i > 0));
            let start = self.out.len();
            let skipped = if separator == Some(b' ') { 0 } else { 24 };
            words::spell(words::rank(mix(name ^ i)).saturating_add(skipped), &mut self.out);
            if separator.is_none() {
                self.out[start].make_ascii_uppercase();
            }
        }
    }

    fn time(&mut self) {
        self.clock_ms += self.rng.bits() % 400;
        let (ms, seconds) = (self.clock_ms % 1000, self.clock_ms / 1000);
        let days = seconds / 86_400;
        self.put("2026-");
        let fields = [1 + days / 28 % 12, 1 + days % 28, seconds / 3600 % 24, seconds / 60 % 60, seconds % 60];
        for (value, after) in fields.into_iter().zip(*b"-T::.") {
            self.digits(value, 2);
            self.out.push(after);
        }
        self.digits(ms, 3);
        self.out.push(b'Z');
    }

    fn digits(&mut self, mut value: u64, width: u32) {
        let start = self.out.len();
        self.out.resize(start + width as usize, b'0');
        for digit in self.out[start..].iter_mut().rev() {
            *digit += (value % 10) as u8;
            value /= 10;
        }
    }

    fn hex(&mut self, len: u32) {
        let bits = self.rng.bits();
        self.out.extend((0..len).map(|i| b"0123456789abcdef"[(bits >> (4 * i)) as usize % 16]));
    }
}
