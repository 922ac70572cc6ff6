//! The matching rules on a whole value, written for clarity and sharing no code with the crate.

use std::sync::LazyLock;

use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup as Group};
use regex::{Captures, Regex};

fn regex(pattern: &str) -> Regex {
    Regex::new(&pattern.replace(r"\s", r"[ \t-\r]")).expect("a valid pattern")
}

static JSON: LazyLock<Regex> = LazyLock::new(|| {
    regex(r#"(?s)^\s*(?:[\[{]\s*["'\[{]|\[\s*(?:[-+.0-9eE]+|true|false|null)\s*,|"(?:[^"\\]|\\.)*(?:\\|"\s*)?$)"#)
});
static PARTS: LazyLock<Regex> = LazyLock::new(|| regex(r#"(?s)"((?:[^"\\]|\\.?)*)("?)|(?:[^"\\]|\\.?)+"#));
static ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        r#"\\u[dD][89abAB][[:xdigit:]]{2}\\u[dD][c-fC-F][[:xdigit:]]{2}|\\u[[:xdigit:]]{4}|\\x[[:xdigit:]]{2}|\\["'\\/bfnrt]"#,
    )
});
static COLOUR: LazyLock<Regex> = LazyLock::new(|| regex(r"\x1b\[[0-9;:?]*[A-Za-z]"));

fn unescape(text: &str) -> String {
    let decode = |found: &Captures<'_>| match &found[0][1..] {
        "b" => "\x08".to_owned(),
        "f" => "\x0c".to_owned(),
        "n" => "\n".to_owned(),
        "r" => "\r".to_owned(),
        "t" => "\t".to_owned(),
        itself if itself.len() == 1 => itself.to_owned(),
        hex => {
            let units = hex.split('\\').map(|unit| u16::from_str_radix(&unit[1..], 16).expect("hex digits"));
            String::from_utf16_lossy(&Vec::from_iter(units))
        }
    };
    ESCAPE.replace_all(text, decode).into_owned()
}

fn decoded(text: &str, depth: usize) -> String {
    if depth == 4 || !JSON.is_match(text) {
        return text.to_owned();
    }
    let decode = |part: &Captures<'_>| match part.get(1) {
        Some(inside) => format!("\"{}{}", decoded(&unescape(inside.as_str()), depth + 1), &part[2]),
        None => unescape(&part[0]),
    };
    PARTS.replace_all(text, decode).into_owned()
}

/// The value with escapes decoded and colour codes dropped.
pub fn display(value: &str) -> String {
    COLOUR.replace_all(&decoded(value, 0), "").into_owned()
}

/// The same, with the remaining escapes decoded too.
pub fn second_reading(value: &str) -> String {
    COLOUR.replace_all(&(0..4).fold(decoded(value, 0), |text, _| unescape(&text)), "").into_owned()
}

/// The tokens of display text.
pub fn tokens(text: &str) -> Vec<String> {
    let mut spaced = String::new();
    for c in icu_normalizer::ComposingNormalizer::new_nfc().normalize(text).chars() {
        let category = CodePointMapData::<GeneralCategory>::new().get(c);
        let counts = [Group::Letter, Group::Number, Group::Mark].iter().any(|group| group.contains(category));
        match u32::from(c) {
            _ if !counts => spaced.push(' '),
            0xFE00..=0xFE0F | 0x20E3 => spaced.push(' '),
            0x0E00..=0x0EFF | 0x1000..=0x109F | 0x1780..=0x17FF | 0x3005..=0x3007 | 0x3040..=0x30FF => {
                spaced.extend([' ', c, ' '])
            }
            0x3400..=0x9FFF | 0xAC00..=0xD7AF | 0xF900..=0xFAFF | 0xFF66..=0xFF9F | 0x20000..=0x3FFFF => {
                spaced.extend([' ', c, ' '])
            }
            _ => spaced.push(c),
        }
    }
    icu_casemap::CaseMapper::new()
        .fold_string(&spaced)
        .replace("i\u{307}", "i")
        .split_whitespace()
        .map(str::to_owned)
        .collect()
}
