//! Seeded values, dense in everything that makes a cut unsafe.

use std::fmt::Write;

use fastrand::Rng;

#[rustfmt::skip]
const FRAGMENTS: &[&str] = &[
    "a", "Word", "n", "u", "x", "m", "0", "41", "00", "22", "5c", "d83d", "e", "true", "null", "1.5e3",
    " ", "\n", "\t", "\x0b", ",", "/", "+", "_", "|", ";", ":", "?", "<", "=", ">", "[", "]", "{", "}", "'", "\"", "\\",
    "\\\\", "\\\"", "\\n", "\\\\n", "\\/", "\\q", "\\u", "\\x", "\\u00", "\\u4f60", "\\\\u4f60", "\\ud840", "\\udc00",
    "\\u0301", "\\u0338", "\\u001b", "\\x1b", "\\u0022", "\\u005c", "\\x6e", "\\u0020", "\\u005b",
    "\x1b", "\x1b[", "\x1b[31m", "\x1b[0;1", "[m", "\u{301}", "\u{323}", "\u{338}", "\u{345}", "\u{fe0f}", "\u{20e3}",
    "你", "好", "，", "か", "\u{3099}", "\u{f900}", "\u{20000}", "ก", "\u{e38}", "\u{e48}", "\u{1025}", "\u{102e}",
    "가", "\u{1100}", "\u{1161}", "\u{11a8}", "ß", "İ", "Σ", "\u{212a}", "\u{37e}", "\u{a0}", "é", "Ж", "😀", "\0",
];

/// The seeds to try: `TIDEWRACK_SEEDS` times as many for a long run.
pub fn seeds(usual: u64) -> u64 {
    usual * std::env::var("TIDEWRACK_SEEDS").ok().and_then(|factor| factor.parse().ok()).unwrap_or(1)
}

/// Text from a few of the fragments, so that rare neighbours meet and rare kinds of cut are all that is left.
fn noise(rng: &mut Rng, len: usize) -> String {
    let alphabet = Vec::from_iter((0..rng.usize(2..14)).map(|_| FRAGMENTS[rng.usize(..FRAGMENTS.len())]));
    let mut text = String::new();
    while text.len() < len {
        text += alphabet[rng.usize(..alphabet.len())];
    }
    text
}

/// `text` as a JSON string, in the style of one of several encoders, some of them broken.
fn quote(rng: &mut Rng, text: &str) -> String {
    let style = rng.u8(..16);
    let mut out = String::from('"');
    for c in text.chars() {
        let hex = match style {
            0 => c == '"',
            1 => c.is_ascii() && rng.u8(..20) == 0,
            2..=5 => !c.is_ascii() || c == '\x1b',
            _ => false,
        };
        match c {
            _ if hex => c.encode_utf16(&mut [0; 2]).iter().for_each(|unit| _ = write!(out, "\\u{unit:04x}")),
            '\\' | '\n' if style == 6 => out.push(c),
            '"' | '\\' => out.extend(['\\', c]),
            '\n' => out += "\\n",
            '/' if style == 7 => out += "\\/",
            _ => out.push(c),
        }
    }
    out + "\""
}

fn document(rng: &mut Rng, depth: u8, len: usize) -> String {
    let mut text = match rng.u8(..8) {
        _ if depth == 0 => return noise(rng, len),
        0 => {
            let inner = document(rng, depth - 1, len);
            quote(rng, &inner) + ["", "", " \n", " x"][rng.usize(..4)]
        }
        _ => {
            let mut text = ["[", "{", " [ ", "[1, ", "[null ,", "{'", "[[", "\n{"][rng.usize(..8)].to_owned();
            let parts = [1, 1, 2, 3, 20][rng.usize(..5)];
            for _ in 0..parts {
                let inner = if rng.u8(..4) == 0 { 0 } else { depth - 1 };
                let share = rng.usize(..=2 * len / parts);
                let part = document(rng, inner, share);
                text += &if rng.u8(..10) == 0 { noise(rng, share) } else { quote(rng, &part) };
                text += [",", ": ", ""][rng.usize(..3)];
            }
            text + "]"
        }
    };
    if rng.u8(..5) == 0 {
        text.truncate(text.floor_char_boundary(rng.usize(text.len() / 2..=text.len())));
    }
    text
}

/// A value of several pieces: JSON nested up to five deep, sometimes cut short, or no JSON at all.
pub fn value(seed: u64) -> String {
    let mut rng = Rng::with_seed(seed);
    let (depth, len) = (rng.u8(..6), rng.usize(1000..8000));
    document(&mut rng, depth, len)
}

/// A value of a few fragments.
pub fn scrap(seed: u64) -> String {
    let mut rng = Rng::with_seed(seed);
    let (depth, len) = (rng.u8(..4), rng.usize(..24));
    if depth == 0 {
        ["", "[", "\"", "[\""][rng.usize(..4)].to_owned() + &noise(&mut rng, len)
    } else {
        document(&mut rng, depth, len)
    }
}

/// Random words.
pub fn prose(seed: u64, len: usize) -> String {
    let mut rng = Rng::with_seed(seed);
    (0..len).map(|_| if rng.u8(..6) == 0 { ' ' } else { rng.lowercase() }).collect()
}
