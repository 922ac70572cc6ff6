//! `field~"pattern"`, by the rules in the manual.

use regex::Regex;

use super::aliases::Spot;
use super::computed::Name;
use super::query::looks_in;
use super::text::{readings_at, uncoloured};

/// A name in `fields`, `count_by` or a table, without `@`.
pub struct Member {
    /// `None` for all that a bare word covers.
    pub name: Option<Name>,
    pattern: Option<Regex>,
}

impl Member {
    pub fn of(text: &str) -> Member {
        let extracted = text.strip_suffix('"').and_then(|text| text.split_once("~\""));
        let pattern = extracted.and_then(|(_, typed)| Regex::new(&typed.replace("\\\"", "\"")).ok());
        let name = extracted.filter(|_| pattern.is_some()).map_or(text, |(name, _)| name);
        Member { name: (pattern.is_none() || !name.is_empty()).then(|| Name::of_member(name)), pattern }
    }

    /// Whether it takes a value as it is.
    pub fn selects(&self, spot: Spot) -> bool {
        self.pattern.is_none() && self.name.as_ref().is_some_and(|name| name.selects(spot, true))
    }

    /// What it extracts from a string. The scan can't tell that from a boolean, so no pattern may match one.
    pub fn extracts(&self, spot: Spot, text: &str) -> Vec<String> {
        let Some(pattern) = self.pattern.as_ref().filter(|_| looks_in(&self.name, spot)) else { return Vec::new() };
        let first = readings_at(text, spot.depth).next().unwrap_or_default();
        let shown = uncoloured(&first);
        let found = pattern.captures_iter(&shown).filter_map(|groups| groups.get(pattern.captures_len() - 1));
        found.filter(|it| !it.is_empty()).map(|it| it.as_str().to_owned()).collect()
    }
}
