//! Words that mean something in another query language. Reading them as text would mislead, so they are refused.

use std::sync::LazyLock;

use regex::RegexSet;

/// What a word starts with, and the advice for it. `␣` stands for white space, and `\w` for a letter, digit or `_`.
const FORMS: [(&str, &str); 11] = [
    (r#"[^␣"()]*\*[^␣)]"#, "the only wildcard is a star at the end of a word, as in time*"),
    (r#"[^␣"()]*~([0-9␣)]|$)"#, "there is no fuzzy or proximity search"),
    (
        r#"(@[^␣"():]+)?~""#,
        r#"@field~"pattern" lists or counts matches, and a condition is written @field:REGEX("pattern")"#,
    ),
    (r"-([^0-9]|$)|!", "use NOT to exclude a word"),
    (r"status:[^␣:/)]", "use @field:word to search one field, or @span.status:error for a span's status"),
    (r"service:[^␣:/)]", "use @field:word to search one field, as in @service.name:checkout"),
    (r"[A-Za-z_][A-Za-z0-9_.]*:[^␣:/)]", "use @field:word to search one field"),
    (r#"@[^␣"():]+:"#, "a field needs one word or phrase right after its colon"),
    (
        r"[<>]=?-?[0-9]|@[A-Za-z_][A-Za-z0-9_.]*(->[\w.]+)?[<>=]+-?[0-9.]+([␣)]|$)",
        "a comparison is written @field:>500",
    ),
    (r"[\[{][^␣]+[␣]+TO[␣]", "a range is written @field:>=1 @field:<=5"),
    (r"/[^␣]*(\[\w-\w|\\[dws]|\.\+|[|^$])[^␣]*/([␣)]|$)", r#"a regular expression is written REGEX("a[0-9]+")"#),
];

static PATTERNS: LazyLock<RegexSet> = LazyLock::new(|| {
    let spelled = |form: &str| format!("^(?:{})", form.replace('␣', r"\s\x1C-\x1F").replace(r"\w", r"[\pL\pN_]"));
    RegexSet::new(FORMS.map(|(form, _)| spelled(form))).expect("the patterns are valid")
});

/// Advice, if the word that `text` starts with is written in another engine's syntax.
pub(super) fn advice(text: &str) -> Option<&'static str> {
    PATTERNS.matches(text).iter().next().map(|form| FORMS[form].1)
}
