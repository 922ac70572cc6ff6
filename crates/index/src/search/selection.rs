//! Finds the numbers of the fields that a query names, in one pass over a source's names.

use std::sync::Arc;

use foldhash::HashMap;
use tidewrack_spans::query::{Comparison, Fields, Query, Role};
use tidewrack_spans::text::Tag;

use super::{Bits, Reader};
use crate::budget::Claim;
use crate::codec::{corrupt, put_bytes, put_varint};
use crate::recipe::{Owner, Run};
use crate::term::TermRange;
use crate::{Io, Result};

/// Some fields: a bit for each from the first on.
#[derive(Debug, Clone, Default)]
pub(crate) struct Selection {
    first: u32,
    bits: Arc<Vec<u64>>,
    /// Those of their numbers, sorted.
    pub tags: Arc<Vec<Tag>>,
}

impl Selection {
    pub fn is_empty(&self) -> bool {
        self.bits.is_empty()
    }

    pub fn len(&self) -> usize {
        self.bits.iter().map(|word| word.count_ones() as usize).sum()
    }

    #[inline]
    pub fn has(&self, field: u32) -> bool {
        let at = field.wrapping_sub(self.first) as usize;
        self.bits.get(at / 64).is_some_and(|word| word >> (at % 64) & 1 == 1)
    }

    /// Appends `first:varint  bits:bytes`.
    pub fn write(&self, out: &mut Vec<u8>) {
        put_varint(out, self.first);
        put_bytes(out, &Bits(self.bits.to_vec()).to_bytes());
    }

    /// The one that was written so, without its tags.
    pub fn stored(first: u32, bits: &[u8]) -> Selection {
        Selection { first, bits: Arc::new(Bits::of_bytes(bits).0), tags: Arc::default() }
    }

    /// Adds a field after all that it has.
    fn push(&mut self, field: u32, tag: Tag, claim: &mut Claim<impl Io>) -> Result<()> {
        if let Err(at) = self.tags.binary_search(&tag) {
            let tags = Arc::make_mut(&mut self.tags);
            claim.reserve(tags, 1)?;
            tags.insert(at, tag);
        }
        let bits = Arc::make_mut(&mut self.bits);
        self.first = if bits.is_empty() { field } else { self.first };
        let at = field.checked_sub(self.first).ok_or_else(|| corrupt("fields are out of order"))? as usize;
        let more = (at / 64 + 1).saturating_sub(bits.len());
        claim.reserve(bits, more)?;
        bits.resize(bits.len() + more, 0);
        bits[at / 64] |= 1 << (at % 64);
        Ok(())
    }
}

/// The fields whose text is read when a span is put together. By default they are all.
#[derive(Debug, Clone, Default)]
pub(super) struct Needed(Option<Arc<[Selection]>>);

impl Needed {
    /// [`Selections::needed_for`], for a caller that has no selections. They may cost a round.
    pub async fn to_pick<R: Reader>(reader: &R, all: &[&Fields], claim: &mut Claim<'_, R::Io>) -> Result<Needed> {
        if !all.iter().any(|fields| fields.is_computed()) {
            return Ok(Needed::default());
        }
        Ok(Selections::of_fields(reader, all, claim).await?.needed_for(reader, all))
    }

    pub fn is_all(&self) -> bool {
        self.0.is_none()
    }

    /// A resource is small and shared, and is always read whole.
    pub fn has(&self, owner: Owner, run: &Run) -> bool {
        let selections = self.0.as_ref().filter(|_| matches!(owner, Owner::Span(_)));
        selections.is_none_or(|selections| selections.iter().any(|selection| selection.has(run.field)))
    }
}

#[derive(Default)]
pub(crate) struct Selections<'q> {
    /// The field of each very name, if the source has it.
    exact: HashMap<&'q str, Option<u32>>,
    /// However many terms name an alias, they share its selection.
    aliases: Vec<(Fields, Selection)>,
    /// Whether those have the fields of their roles too, so that their mixed fields need not be read.
    has_roles: bool,
}

impl<'q> Selections<'q> {
    pub async fn new<R: Reader>(reader: &R, query: &'q Query, claim: &mut Claim<'_, R::Io>) -> Result<Selections<'q>> {
        let mut selections = Selections { has_roles: reader.has_roles(), ..Selections::default() };
        selections.note(query);
        selections.look_up(reader, claim).await
    }

    pub async fn of_fields<R: Reader>(
        reader: &R,
        fields: &[&'q Fields],
        claim: &mut Claim<'_, R::Io>,
    ) -> Result<Selections<'q>> {
        let mut selections = Selections::default();
        fields.iter().for_each(|fields| selections.note_fields(fields));
        selections.look_up(reader, claim).await
    }

    async fn look_up<R: Reader>(mut self, reader: &R, claim: &mut Claim<'_, R::Io>) -> Result<Selections<'q>> {
        if self.exact.is_empty() {
            return Ok(self);
        }
        let Selections { exact, aliases, has_roles } = &mut self;
        let roles = Vec::from_iter(aliases.iter().map(|(alias, _)| Role::of(alias).filter(|_| *has_roles)));
        let marked = |alias: &Fields| Role::marked_in(alias).filter(|_| *has_roles);
        let marks = Vec::from_iter(aliases.iter().map(|(alias, _)| marked(alias).map(|role| role.unkept_field())));
        let is_escaped = reader.has_roles();
        let select = |number, stored: &str| {
            let (key, given) = (Role::key_of(stored, is_escaped), Role::of_field(stored).map(|(role, _)| role));
            key.and_then(|key| exact.get_mut(key)).into_iter().for_each(|field| *field = Some(number));
            let name = key.unwrap_or(stored);
            for (((alias, selection), role), mark) in aliases.iter_mut().zip(&roles).zip(&marks) {
                let is_given = |given: Option<Role>| given.is_some() && given == *role || *mark == Some(stored);
                if given.map_or_else(|| alias.contains(name), is_given) {
                    selection.push(number, Tag::of(name), claim)?;
                }
            }
            Ok(20 + 100 * aliases.len())
        };
        reader.visit_fields(std::slice::from_ref(&(0..u32::MAX)), select).await?;
        Ok(self)
    }

    fn note(&mut self, query: &'q Query) {
        match query {
            Query::Phrase(phrase) => phrase.fields.iter().for_each(|fields| self.note_fields(fields)),
            Query::Equals(equality) => self.note_fields(&equality.fields),
            Query::Compares(comparison) => self.note_fields(&comparison.fields),
            Query::Inspects(inspection) => {
                self.note_fields(&inspection.fields);
                self.note(&inspection.guard);
            }
            Query::Trace(_) | Query::InTraces(_) => {}
            Query::HasField(name) => _ = self.exact.insert(name, None),
            Query::Not(inner) => self.note(inner),
            Query::And(parts) | Query::Or(parts) => parts.iter().for_each(|part| self.note(part)),
        }
    }

    fn note_fields(&mut self, fields: &'q Fields) {
        self.exact.insert(fields.name(), None);
        let unkept = self.role_of(fields).map(|role| role.unkept_fields().clone());
        let context = fields.is_computed().then(Fields::context);
        let own = fields.is_alias().then(|| fields.clone());
        for alias in own.into_iter().chain(fields.mixed_fields()).chain(context).chain(unkept) {
            if self.aliases.iter().all(|(known, _)| *known != alias) {
                self.aliases.push((alias, Selection::default()));
            }
        }
    }

    /// The field of this very name.
    pub fn named(&self, name: &str) -> Option<u32> {
        *self.exact.get(name)?
    }

    /// What a `@name:` of the query selects.
    pub fn of(&self, fields: &Fields) -> Selection {
        let alias = self.aliases.iter().find(|(alias, _)| alias == fields);
        alias.map_or_else(|| self.only(fields.name()), |(_, selection)| selection.clone())
    }

    /// The fields without which a span need not be read to tell what some others take from it. If [roles](Self::role_of) tell the rest, that is one.
    pub fn mixed(&self, fields: &Fields) -> Selection {
        match self.role_of(fields) {
            Some(role) => self.of(role.unkept_fields()),
            None => fields.mixed_fields().map(|mixed| self.of(&mixed)).unwrap_or_default(),
        }
    }

    /// An alias's role, if [`Self::of`] has all that it takes but from the [unkept](Role::unkept) spans.
    pub fn role_of(&self, fields: &Fields) -> Option<Role> {
        Role::of(fields).filter(|_| self.has_roles)
    }

    /// Whether it has all that the alias takes from any span.
    pub fn is_all_kept(&self, fields: &Fields) -> bool {
        self.role_of(fields).is_some() && self.mixed(fields).is_empty()
    }

    /// The field of this very name, as a selection.
    pub fn only(&self, name: &str) -> Selection {
        let only = |first| Selection { first, bits: Arc::new(vec![1]), tags: Arc::new(vec![Tag::of(name)]) };
        self.named(name).map(only).unwrap_or_default()
    }

    /// The fields whose text it takes to pick these from a span. That is worked out only if some are computed.
    pub(super) fn needed_for(&self, reader: &impl Reader, all: &[&Fields]) -> Needed {
        let is_computed = all.iter().any(|fields| fields.is_computed());
        if !reader.lists_numbers() || !is_computed || all.iter().any(|fields| fields.is_of_messages()) {
            return Needed::default();
        }
        let mixed = Vec::from_iter(all.iter().filter_map(|fields| fields.mixed_fields()).chain([Fields::context()]));
        Needed(Some(
            all.iter().copied().chain(&mixed).map(|fields| self.of(fields)).filter(|it| !it.is_empty()).collect(),
        ))
    }

    /// The terms of the numbers that may satisfy a comparison of the query.
    pub fn terms_of(&self, comparison: &Comparison) -> TermRange {
        TermRange::new(comparison.tokens(&self.of(&comparison.fields).tags))
    }
}
