//! Field aliases, read from the table in the manual, so that checking the product also checks that table.

use std::collections::BTreeMap;
use std::sync::LazyLock;

/// A link to the page in `docs/`, so that a package of this crate has it.
const MANUAL: &str = include_str!("query-language.md");

static KEYS: LazyLock<BTreeMap<&str, Vec<&str>>> = LazyLock::new(|| {
    let (_, section) = MANUAL.split_once("| alias | keys |").expect("the manual has a table of aliases");
    let row = |line: &'static str| {
        let mut quoted = line.split('`').skip(1).step_by(2);
        Some((quoted.next()?.strip_prefix('@')?, quoted.collect()))
    };
    section.lines().take_while(|line| !line.starts_with('#')).filter_map(row).collect()
});

/// For `@tool`: each further key, with the query that a span must match for that key to count.
pub fn mixed_keys() -> impl Iterator<Item = (&'static str, &'static str)> {
    let (_, table) = MANUAL.split_once("| fields | in a span that matches |").expect("the manual has that table");
    let rows = table.lines().take_while(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(" | `"));
    rows.flat_map(|(keys, query)| keys.split('`').skip(1).step_by(2).map(|key| (key, query.trim_end_matches("` |"))))
}

/// Whether `@name:` looks in `field`.
pub fn selects(name: &str, field: &str) -> bool {
    let covers = |key: &&str| {
        let mut parts = field.split('.');
        key.split('.').all(|wanted| parts.next().is_some_and(|part| wanted == "N" || wanted == part))
    };
    name == field || KEYS.get(name).is_some_and(|keys| keys.iter().any(covers))
}

#[test]
fn an_alias_selects_its_own_name_its_keys_and_what_is_below_them() {
    assert_eq!(mixed_keys().nth(2), Some(("output.value", "@openinference.span.kind:tool")));
    assert!(KEYS.keys().eq(&["input", "model", "output", "session", "tool"]));
    let fields = ["tool", "tool.name", "gen_ai.completion.3.tool_calls.0.name", "tool.names", "gen_ai.completion"];
    assert_eq!(fields.map(|field| selects("tool", field)), [true, true, true, false, false]);
    assert!(selects("input", "llm.input_messages.0.message.content") && !selects("tool.name", "tool.name.more"));
}
