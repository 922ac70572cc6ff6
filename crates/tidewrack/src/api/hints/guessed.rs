//! Operators that the language lacks, and that are therefore searched as words.

use std::sync::LazyLock;

use regex::Regex;

use super::evident::QUOTED;

const CALLS: [&str; 8] = ["TRACE", "REGEX", "AND", "OR", "NOT", "THEN", "BY", "HAVING"];

/// What to say if a query has such a form outside quotes.
pub fn advice(text: &str) -> Option<String> {
    static FORM: LazyLock<Regex> = LazyLock::new(|| {
        let between = r"\s(NEAR(?:/[0-9]+)?|WITHIN|ADJ|BEFORE|AFTER|LIKE|CONTAINS|WHERE)\s";
        let form = format!(r"(?s){QUOTED}|\b([A-Z]{{2,}})\(|{between}");
        Regex::new(&form).expect("the pattern is valid")
    });
    let mut words = FORM.captures_iter(text).filter_map(|found| Some(found.iter().skip(1).flatten().next()?.as_str()));
    let word = words.find(|word| !CALLS.contains(word))?;
    let instead = match word.split('/').next()? {
        "NEAR" | "WITHIN" | "ADJ" => r#"For words close together, write a b REGEX("a.{0,80}b")."#,
        "BEFORE" | "AFTER" => "For the order of spans, write TRACE(a THEN b).",
        "LIKE" | "CONTAINS" => r#"For a part of a word, write @field:REGEX("part")."#,
        "SESSION" => "For one session, write @session:=ID. To list them, count by @session.",
        _ => "The operators are AND, OR, NOT, TRACE(...) and REGEX(...).",
    };
    Some(format!("{word} is no operator, so it was searched as a word. {instead}"))
}
