//! Lets a writer decide once what the aliases take from [mixed](super::mixed) fields, so that a search needs no span.
//!
//! What an alias takes is indexed a second time, as a value of a field that no span has. That is a whole value, which has the same pieces
//! again, or a member of a call in its JSON. Such a field's name is a mark, a letter for the role, and the name of the value's own field.
//! A key that is sent with that mark is stored [escaped](Role::escaped).

use std::borrow::Cow;
use std::sync::LazyLock;

use super::calls::{Calls, Member};
use super::fields::Fields;
use super::kind::Kind;
use super::mixed::{Setting, Share, kind_of};
use super::{Phrase, Query};
use crate::otlp::Span;
use crate::text::{Mode, Number, Reading, Tokenizer};

/// Unicode keeps the first of these for a program's own use, and no text has it.
const MARK: &str = "\u{ffff}\0";
/// What stands before a key that starts with it.
const ESCAPE: &str = "\u{ffff}\0=";
/// The calls in longer JSON are left to searches, so that they are checked in one step.
const LONGEST_JSON: usize = 256 << 10;

/// What a value is to its span. The letters are stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Role {
    /// `@input`.
    Input = b'i',
    /// `@output`.
    Output = b'o',
    /// `@tool`, for words.
    Tool = b't',
    /// `@tool`, as a whole value.
    ToolName = b'n',
    /// `@said` and `@seen`. No value is added for them, and a span is unkept if it has [odd messages](Span::has_odd_messages).
    Messages = b'm',
}

const ROLES: [Role; 5] = [Role::Input, Role::Output, Role::Tool, Role::ToolName, Role::Messages];

/// What selects each.
static ALIASES: LazyLock<[Fields; ROLES.len()]> = LazyLock::new(|| {
    [
        Fields::new("input"),
        Fields::new("output"),
        Fields::new("tool"),
        Fields::new("tool").into_whole(),
        Fields::all().blank(),
    ]
});

/// What selects the [mark](Role::unkept_field) of each, and no key of that name.
static UNKEPT: LazyLock<[Fields; ROLES.len()]> =
    LazyLock::new(|| ROLES.map(|it| Fields::new(it.unkept_field()).blank()));

impl Role {
    /// The version of the rules, which is stored with what they gave. It must change with what any alias takes.
    pub const RULES: u8 = 1;

    /// The field that a span has if its values in this role were not all added. Its one value is [`Number::UNLISTED`].
    pub fn unkept_field(self) -> &'static str {
        match self {
            Role::Input => "\u{ffff}\0?i",
            Role::Output => "\u{ffff}\0?o",
            Role::Tool => "\u{ffff}\0?t",
            Role::ToolName => "\u{ffff}\0?n",
            Role::Messages => "\u{ffff}\0?m",
        }
    }

    /// The one that some fields select, if any.
    pub fn of(fields: &Fields) -> Option<Role> {
        ALIASES.iter().position(|alias| alias == fields).map(|at| ROLES[at])
    }

    /// The field for a field's values in this role.
    pub fn field(self, own: &str) -> String {
        format!("{MARK}{}{own}", self as u8 as char)
    }

    /// If a stored field is none that a span has, its role and the field that its values are from. An [unkept one](Self::unkept_field) has no role.
    #[inline]
    pub fn of_field(stored: &str) -> Option<(Option<Role>, &str)> {
        let (letter, own) = stored.strip_prefix(MARK).filter(|_| !stored.starts_with(ESCAPE))?.split_at_checked(1)?;
        Some((ROLES.into_iter().find(|&role| letter.as_bytes() == [role as u8]), own))
    }

    /// The name under which a span with roles stores a key.
    #[inline]
    pub fn escaped(key: &str) -> Cow<'_, str> {
        if key.starts_with(MARK) { format!("{ESCAPE}{key}").into() } else { key.into() }
    }

    /// The key that a stored field was sent with, unless it is a role's. Without roles a source may have any key as it was sent.
    #[inline]
    pub fn key_of(stored: &str, has_roles: bool) -> Option<&str> {
        let escaped = || stored.strip_prefix(ESCAPE).filter(|key| key.starts_with(MARK));
        if stored.starts_with(MARK) { escaped().or((!has_roles).then_some(stored)) } else { Some(stored) }
    }

    /// What selects its [`unkept_field`](Self::unkept_field).
    pub fn unkept_fields(self) -> &'static Fields {
        &UNKEPT[ROLES.iter().position(|&role| role == self).expect("all are listed")]
    }

    /// The reverse.
    pub fn marked_in(fields: &Fields) -> Option<Role> {
        UNKEPT.iter().position(|own| own == fields).map(|at| ROLES[at])
    }

    /// What the spans with that field match.
    pub fn unkept(self) -> Query {
        Query::Phrase(Phrase::new(Some(self.unkept_fields().clone()), vec![Number::UNLISTED.to_owned()]))
    }
}

/// Some roles.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Roles(u8);

impl Roles {
    /// Those that a value of this field has only in some spans, or only in parts.
    pub fn possible(field: &str) -> Roles {
        Roles::such(|at| ALIASES[at].may_take_from(field) && !ALIASES[at].contains(field))
    }

    fn such(mut has: impl FnMut(usize) -> bool) -> Roles {
        Roles((0..ROLES.len()).fold(0, |roles, at| roles | u8::from(has(at)) << at))
    }

    fn has(self, at: usize) -> bool {
        self.0 >> at & 1 == 1
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// These and some more.
    pub fn with(self, more: impl IntoIterator<Item = Role>) -> Roles {
        more.into_iter().fold(self, |roles, role| Roles::such(|at| roles.has(at) || ROLES[at] == role))
    }

    /// Each of them.
    pub fn iter(self) -> impl Iterator<Item = Role> {
        (0..ROLES.len()).filter(move |&at| self.has(at)).map(|at| ROLES[at])
    }
}

/// What the values of one field are, where they stand.
#[derive(Debug, Clone, Copy, Default)]
pub struct Meaning {
    /// The roles of all of each.
    pub whole: Roles,
    /// Those that take the calls in its JSON.
    pub of_calls: Roles,
    /// Whether the field says that it is one.
    is_held: bool,
}

/// Tells the roles of one span's values.
pub struct RoleReader<'a> {
    span: &'a Span,
    about: Option<(&'a str, Kind)>,
}

impl<'a> RoleReader<'a> {
    /// It reads nothing until it is asked.
    pub fn new(span: &'a Span) -> Self {
        RoleReader { span, about: None }
    }

    /// That of a field with some [possible](Roles::possible) roles, in an event of this name or in none.
    pub fn meaning(&mut self, (field, possible): (&str, Roles), event: Option<&str>) -> Meaning {
        let (name, kind) = *self.about.get_or_insert_with(|| (self.span.name(), kind_of(self.span)));
        let setting = Setting { field, event: event.unwrap_or(name), kind };
        let shares: [_; ROLES.len()] =
            std::array::from_fn(|at| possible.has(at).then(|| setting.share(&ALIASES[at]))?);
        Meaning {
            whole: Roles::such(|at| shares[at] == Some(Share::All)),
            of_calls: Roles::such(|at| matches!(shares[at], Some(Share::Calls { .. }))),
            is_held: shares.contains(&Some(Share::Calls { is_held: true })),
        }
    }
}

/// Finds the members of the calls in a value, in steps.
pub struct Members<'a> {
    value: &'a str,
    calls: Calls<'a>,
    roles: Roles,
    found: Vec<(Roles, Cow<'a, str>)>,
}

impl<'a> Members<'a> {
    /// For a value with this meaning.
    pub fn new(value: &'a str, meaning: &Meaning) -> Self {
        Members { value, calls: Calls::new(value, meaning.is_held), roles: meaning.of_calls, found: Vec::new() }
    }

    /// Reads on. Returns about how many nanoseconds that took, or `None` once it can [finish](Self::finish).
    pub fn step(&mut self) -> Option<usize> {
        let (nanos, found) = (!self.is_too_long()).then(|| self.calls.step())??;
        if let Some((member, text)) = found {
            let roles = Roles::such(|at| self.roles.has(at) && (member == Member::Name || ROLES[at] != Role::ToolName));
            self.found.extend((!roles.is_empty()).then_some((roles, text)));
        }
        Some(nanos)
    }

    fn is_too_long(&self) -> bool {
        self.value.len() > LONGEST_JSON && !self.found.is_empty()
    }

    /// Each with its roles. `None` if the value is long, or if one of them would be searched otherwise as a value of its own than it is there.
    pub fn finish(self, tokenizer: &mut Tokenizer) -> Option<Vec<(Roles, Cow<'a, str>)>> {
        let mut readings = [None, None];
        let mut is_kept = |(_, text): &(Roles, Cow<str>)| is_faithful(text, (self.value, &mut readings), tokenizer);
        (!self.is_too_long() && self.found.iter().all(&mut is_kept)).then_some(self.found)
    }
}

/// A reading's tokens, and where the last member was found in them.
type Searched = (Vec<u8>, usize);

/// Whether a member reads alone as a [`Tester`](super::Tester) reads it, and has no phrase that its value lacks.
#[expect(clippy::ptr_arg, reason = "a member that has been unescaped is read by other rules")]
fn is_faithful(
    member: &Cow<str>,
    (value, readings): (&str, &mut [Option<Searched>; 2]),
    tokenizer: &mut Tokenizer,
) -> bool {
    let (mode, has_escapes) = (Mode::of_whole(member), member.contains('\\'));
    Reading::BOTH.into_iter().enumerate().take(1 + usize::from(has_escapes)).all(|(at, reading)| {
        if has_escapes && matches!(member, Cow::Owned(_)) {
            let [alone, inside] = [mode, Mode::of_inner(member)].map(|mode| {
                let mut decoded = String::new();
                tokenizer.decode(member, mode.read_as(reading), &mut decoded);
                decoded
            });
            if alone != inside {
                return false;
            }
        }
        let own = spaced(member, mode.read_as(reading), tokenizer);
        let (all, from) =
            readings[at].get_or_insert_with(|| (spaced(value, Mode::of_whole(value).read_as(reading), tokenizer), 0));
        memchr::memmem::find(&all[*from..], &own).map(|skipped| *from += skipped).is_some()
    })
}

/// A text's tokens, with a space before and after each.
fn spaced(text: &str, mode: Mode, tokenizer: &mut Tokenizer) -> Vec<u8> {
    let mut spaced = Vec::with_capacity(text.len() + 2);
    spaced.push(b' ');
    tokenizer.tokens(text, mode, |token| {
        spaced.extend_from_slice(token);
        spaced.push(b' ');
    });
    spaced
}
