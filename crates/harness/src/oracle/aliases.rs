//! Field aliases, read from the tables in the manual, so that checking the product also checks those tables.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use super::computed::Name;

/// A link to the page in `docs/`, so that a package of this crate has it.
const MANUAL: &str = include_str!("conventions.md");

/// For each row of the tables about aliases and computed fields, its first cell and what stands in backquotes in its last.
static LISTS: LazyLock<BTreeMap<&str, Vec<&str>>> = LazyLock::new(|| {
    let row = |line: &'static str| {
        let (label, rest) = line.strip_prefix("| ")?.split_once(" | ")?;
        Some((label.trim_matches(['`', '*']), rest.rsplit(" | ").next()?.split('`').skip(1).step_by(2).collect()))
    };
    MANUAL.lines().filter_map(row).collect()
});

/// The list with this label.
pub fn listed(label: &str) -> &'static [&'static str] {
    &LISTS[label]
}

/// Where a value comes from.
#[derive(Debug, Clone, Copy)]
pub struct Spot<'a> {
    pub field: &'a str,
    /// Set if it is what only this alias takes from the field.
    pub alias: Option<&'a str>,
    /// Whether it is then the name of a call.
    pub is_name: bool,
    /// How many levels of the field's JSON were decoded to get it.
    pub depth: usize,
    /// Set if it is computed for this name, and for no other.
    pub computed: Option<&'a Name>,
}

impl Spot<'_> {
    pub fn plain(field: &str) -> Spot<'_> {
        Spot { field, alias: None, is_name: false, depth: 0, computed: None }
    }
}

/// Whether `@name:` takes anything from mixed fields.
pub fn is_mixed(name: &str) -> bool {
    matches!(name, "input" | "output" | "tool")
}

/// Whether a field is a key, or lies below it.
pub fn is_below(field: &str, key: &str) -> bool {
    let mut parts = field.split('.');
    key.split('.').all(|wanted| parts.next().is_some_and(|part| wanted == "N" || wanted == part))
}

impl Name {
    /// Whether its path leads to a value through key-value lists, from a key of its alias.
    pub fn has_entry(&self, spot: Spot) -> bool {
        let label = if self.base == "tool" { "@tool`, for words".into() } else { format!("@{}", self.base) };
        let leads = |key: &&str| *key != "ai.prompt" && spot.field == format!("{key}.{}", self.steps.join("."));
        spot.alias.is_none() && LISTS.get(&*label).is_some_and(|keys| keys.iter().any(leads))
    }

    /// Like [`selects`], for any name.
    pub fn selects(&self, spot: Spot, is_whole: bool) -> bool {
        spot.computed.map_or_else(|| !self.is_computed() && selects(&self.base, spot, is_whole), |name| name == self)
    }
}

/// Whether `@name:` looks at a value: for its words, or else for the value as a whole.
pub fn selects(name: &str, Spot { field, alias, is_name, .. }: Spot, is_whole: bool) -> bool {
    static ALIASES: LazyLock<BTreeMap<&str, &[&str]>> = LazyLock::new(|| {
        LISTS
            .iter()
            .filter(|(label, _)| !label.contains(['.', '-', ':']))
            .filter_map(|(label, keys)| Some((label.strip_prefix('@')?, &keys[..])))
            .collect()
    });
    let is_in = |label| ALIASES.get(label).is_some_and(|keys| keys.iter().any(|key| is_below(field, key)));
    match alias {
        Some(alias) => alias == name && (name != "tool" || is_name || !is_whole),
        None => name == field || is_in(name) || name == "tool" && !is_whole && is_in("tool`, for words"),
    }
}

#[test]
fn an_alias_selects_its_own_name_its_keys_and_what_is_below_them() {
    assert_eq!(listed("result")[0], "output.value");
    let selects = |name, field, is_whole| selects(name, Spot::plain(field), is_whole);
    let fields = ["tool", "tool.name", "gen_ai.completion.3.tool_calls.0.name", "tool.names", "gen_ai.completion"];
    assert_eq!(fields.map(|field| selects("tool", field, true)), [true, true, true, false, false]);
    assert!(selects("tool", "tool_arguments", false) && !selects("tool", "tool_arguments", true));
    assert!(selects("input", "llm.input_messages.0.message.content", false));
    assert!(!selects("tool.name", "tool.name.more", false));
}
