//! Finds the numbers of the fields that a query names, in one pass over a source's names.

use std::sync::Arc;

use foldhash::HashMap;
use tidewrack_spans::query::{Fields, Query};

use super::Reader;
use crate::Result;
use crate::budget::Claim;

/// Field numbers, in order.
pub(super) type Selection = Arc<[u32]>;

#[derive(Default)]
pub(super) struct Selections<'q> {
    /// The field of each very name, if the source has it.
    exact: HashMap<&'q str, Option<u32>>,
    /// However many terms name an alias, they share its selection.
    aliases: Vec<(&'q Fields, Selection)>,
}

impl<'q> Selections<'q> {
    pub async fn new<R: Reader>(reader: &R, query: &'q Query, claim: &mut Claim<'_, R::Io>) -> Result<Selections<'q>> {
        let mut selections = Selections::default();
        selections.note(query);
        if selections.exact.is_empty() {
            return Ok(selections);
        }
        let Selections { exact, aliases } = &mut selections;
        let mut selected = vec![Vec::new(); aliases.len()];
        let select = |number, name: &str| {
            exact.get_mut(name).into_iter().for_each(|field| *field = Some(number));
            for (_, selected) in aliases.iter().zip(&mut selected).filter(|((alias, _), _)| alias.contains(name)) {
                if selected.len() == selected.capacity() {
                    // It doubles, and is copied once more at the end.
                    claim.grow(4 * size_of::<u32>() * selected.len().max(4))?;
                }
                selected.push(number);
            }
            Ok(20 + 100 * aliases.len())
        };
        reader.visit_fields(std::slice::from_ref(&(0..u32::MAX)), select).await?;
        aliases.iter_mut().zip(selected).for_each(|((_, selection), selected)| *selection = selected.into());
        Ok(selections)
    }

    fn note(&mut self, query: &'q Query) {
        match query {
            Query::Phrase(phrase) => phrase.fields.iter().for_each(|fields| self.note_fields(fields)),
            Query::Equals(equality) => self.note_fields(&equality.fields),
            Query::HasField(name) => _ = self.exact.insert(name, None),
            Query::Not(inner) => self.note(inner),
            Query::And(parts) | Query::Or(parts) => parts.iter().for_each(|part| self.note(part)),
        }
    }

    fn note_fields(&mut self, fields: &'q Fields) {
        self.exact.insert(fields.name(), None);
        if fields.is_alias() && self.aliases.iter().all(|(known, _)| *known != fields) {
            self.aliases.push((fields, Selection::default()));
        }
    }

    /// The field of this very name.
    pub fn named(&self, name: &str) -> Option<u32> {
        *self.exact.get(name)?
    }

    /// What a `@name:` of the query selects.
    pub fn of(&self, fields: &Fields) -> Selection {
        let alias = self.aliases.iter().find(|(alias, _)| *alias == fields);
        alias.map_or_else(|| self.named(fields.name()).into_iter().collect(), |(_, selection)| selection.clone())
    }
}
