//! Adds a span's values again under the fields of their [roles](Role). They are only searched, and have no place in the message.

use std::ops::Range;

use foldhash::HashMap;
use tidewrack_spans::otlp::{Span, Value};
use tidewrack_spans::query::{Meaning, Members, Role, RoleReader, Roles};
use tidewrack_spans::text::{Number, Tag};

use super::{Added, Known, Preparer};
use crate::budget::heap;
use crate::tail::packs::Kind;
use crate::tail::{Texts, Values};

/// A span may have so many values in roles, and one more for so many of its bytes. That bounds what they add to a tail.
const MOST_VALUES: (usize, usize) = (32, 24);
/// A longer name of a field is not stored again, and a tail has at most so many such names.
const LONGEST_NAME: usize = 256;
const MOST_FIELDS: usize = 4096;

/// What a tail's writer knows of its fields.
#[derive(Debug, Default)]
pub(super) struct KnownRoles {
    /// By field, once it has been asked.
    possible: Vec<Option<Roles>>,
    /// The field of each field's values in a role.
    fields: HashMap<(u32, Role), (u32, Tag)>,
}

impl KnownRoles {
    pub fn memory(&self) -> usize {
        heap(&self.possible) + self.fields.capacity() * size_of::<((u32, Role), (u32, Tag))>()
    }
}

/// The state of one span.
pub(super) struct Giving<'a> {
    reader: RoleReader<'a>,
    /// That of the field in hand.
    meaning: Meaning,
    /// How many more values may be added.
    room: usize,
    /// The roles of which any was left out, so that a search must read the span.
    unkept: Roles,
}

impl<'a> Giving<'a> {
    pub fn new(span: &'a Span) -> Self {
        let room = MOST_VALUES.0 + span.body.len() / MOST_VALUES.1;
        let unkept = Roles::default().with(span.has_odd_messages().then_some(Role::Messages));
        Giving { reader: RoleReader::new(span), meaning: Meaning::default(), room, unkept }
    }

    /// Takes the next field in hand.
    #[inline]
    pub fn begin<'e>(
        &mut self,
        known: &mut Known,
        (field, name): (u32, &str),
        event: impl FnOnce() -> Option<&'e str>,
    ) {
        known.roles.possible.resize(known.fields.list.len() as usize, None);
        let possible = *known.roles.possible[field as usize].get_or_insert_with(|| Roles::possible(name));
        self.meaning = Meaning::default();
        if !possible.is_empty() {
            self.meaning = self.reader.meaning((name, possible), event());
        }
    }

    /// Whether the values of the field in hand have roles, or may have parts that do.
    #[inline]
    pub fn has_any(&self) -> bool {
        !self.meaning.whole.is_empty() || !self.meaning.of_calls.is_empty()
    }

    /// The field for one more value of a field in a role, if there is room for it.
    fn field(&mut self, known: &mut Known, own: u32, role: Role) -> Option<(u32, Tag)> {
        let is_full = known.roles.fields.len() >= MOST_FIELDS && !known.roles.fields.contains_key(&(own, role));
        if self.room == 0 || is_full || known.fields.list.get(own).len() > LONGEST_NAME {
            self.unkept = self.unkept.with([role]);
            return None;
        }
        self.room -= 1;
        Some(*known.roles.fields.entry((own, role)).or_insert_with(|| {
            let name = role.field(known.fields.list.get(own));
            (known.fields.id(&name), Tag::of(&name))
        }))
    }
}

impl Preparer<'_> {
    /// Adds what the roles take of a value that was just added. If it has texts of its own, they are those of `out` from `first` on.
    pub(super) async fn add_roles(
        &mut self,
        giving: &mut Giving<'_>,
        added: Added<'_>,
        first: Option<usize>,
        out: &mut Values,
    ) {
        let (meaning, texts) = (giving.meaning, first.map(|first| first..out.texts.len()));
        for role in meaning.whole.iter() {
            let Some((field, tag)) = giving.field(&mut self.known, added.field, role) else { continue };
            match texts.clone() {
                Some(texts) => self.add_again(texts, field, out),
                None => _ = self.add_value(Added { field, tag, ..added }, out).await,
            }
        }
        let (Value::Text { text, .. }, false) = (added.value, meaning.of_calls.is_empty()) else { return };
        let mut members = Members::new(text, &meaning);
        while let Some(nanos) = members.step() {
            self.pace.spent(nanos).await;
        }
        let Some(members) = members.finish(&mut self.tokenizer) else {
            return giving.unkept = giving.unkept.with(meaning.of_calls.iter());
        };
        self.pace.spent(if members.is_empty() { 0 } else { 8 * text.len() }).await;
        for (roles, member) in members {
            let mut texts = None;
            for role in roles.iter() {
                let (Some((field, _)), first) = (giving.field(&mut self.known, added.field, role), out.texts.len())
                else {
                    continue;
                };
                match texts.clone() {
                    Some(texts) => self.add_again(texts, field, out),
                    None => self.add_string(field, &member, None, out).await,
                }
                texts.get_or_insert(first..out.texts.len());
            }
            self.pace.spent(300).await;
        }
    }

    /// Adds the readings of a value again, in another field.
    fn add_again(&mut self, texts: Range<usize>, field: u32, out: &mut Values) {
        for at in texts {
            if out.texts[at].opens {
                self.skeleton.value(None);
            }
            out.texts.push(Texts { field, ..out.texts[at] });
        }
    }

    /// Marks the span if some of its roles were left out, before its packs are closed.
    pub(super) fn end_roles(&mut self, giving: &Giving, is_crowded: bool, out: &mut Values) {
        for role in giving.unkept.iter() {
            let field = self.known.fields.id(role.unkept_field());
            let full = self.packs.add(field, Kind::Numbers, Number::push_unlisted);
            full.into_iter().for_each(|pack| self.add_pack(pack, is_crowded, out));
        }
    }
}
