//! Reads a value that a person has typed. The page has the same rule in `typed.js`, and both are tested with `web/test/typed.json`.

use anyhow::{Result, bail};
use serde_json::Value;

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Kind {
    Text,
    Number,
    Boolean,
}

/// Whether a number may as well be a version or a hex id, which would lose its spelling.
fn is_ambiguous(number: &str) -> bool {
    let are_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let after =
        |marks: &[char]| number.split_once(marks).filter(|&(first, rest)| are_digits(first) && are_digits(rest));
    after(&['e', 'E']).is_some() || after(&['.']).is_some_and(|(_, rest)| rest.len() > 1 && rest.ends_with('0'))
}

/// The value as JSON. A number keeps all its digits.
pub fn json(text: &str, kind: Option<Kind>) -> Result<String> {
    let plain = text.trim();
    Ok(match (kind, text.parse().ok()) {
        (None, Some(Value::Number(_))) if is_ambiguous(plain) => {
            bail!("{plain} would lose its spelling as a number; add `--type number` or `--type text`")
        }
        (None | Some(Kind::Number), Some(Value::Number(_)))
        | (None | Some(Kind::Boolean), Some(Value::Bool(_)))
        | (None, Some(Value::String(_))) => plain.to_owned(),
        (None | Some(Kind::Text), _) => Value::from(text).to_string(),
        (Some(Kind::Number), _) => bail!("{text} is not a number such as 7, -0.5 or 1e-9"),
        (Some(Kind::Boolean), _) => bail!("{text} is neither true nor false"),
    })
}
