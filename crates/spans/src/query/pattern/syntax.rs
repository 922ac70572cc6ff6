//! Reads a pattern. It means what it does to `regex-syntax`, which translates all of its leaves but the Unicode [`Classes`].

use regex_syntax::ast::{self, Ast, ClassSetItem, Flag, RepetitionKind, RepetitionRange};
use regex_syntax::hir::translate::TranslatorBuilder;
use regex_syntax::hir::{Capture, Class, Hir, Repetition};

use super::classes::{Classes, Effort};
use crate::query::QueryError;

/// Between the quotes, every quote has a backslash of its own before it.
///
/// It also returns the number of capturing groups, since the `Hir` lacks any that can't take part in a match.
pub(super) fn parse(typed: &str, effort: &mut Effort) -> Result<(Hir, usize), QueryError> {
    let source = &typed.replace("\\\"", "\"");
    let ast = ast::parse::Parser::new().parse(source).map_err(|error| invalid(error.kind()))?;
    let mut reader = Reader { source, classes: Classes::new(source, effort), groups: 0 };
    Ok((reader.read(&ast, &mut Flags(vec![Flag::Unicode]))?, reader.groups))
}

fn invalid(cause: &impl ToString) -> QueryError {
    QueryError::BadPattern(cause.to_string())
}

/// The flags that are on.
#[derive(Clone)]
pub(super) struct Flags(pub Vec<Flag>);

impl Flags {
    fn has(&self, flag: Flag) -> bool {
        self.0.contains(&flag)
    }

    fn change(&mut self, changes: &ast::Flags) {
        self.0.retain(|&flag| changes.flag_state(flag).is_none());
        self.0.extend(changes.items.iter().filter_map(|item| match item.kind {
            ast::FlagsItemKind::Flag(flag) if changes.flag_state(flag) == Some(true) => Some(flag),
            _ => None,
        }));
    }

    pub fn translate(&self, source: &str, leaf: &Ast) -> Result<Hir, QueryError> {
        let mut translator = TranslatorBuilder::new()
            .case_insensitive(self.has(Flag::CaseInsensitive))
            .multi_line(self.has(Flag::MultiLine))
            .dot_matches_new_line(self.has(Flag::DotMatchesNewLine))
            .crlf(self.has(Flag::CRLF))
            .unicode(self.has(Flag::Unicode))
            .build();
        translator.translate(source, leaf).map_err(|error| invalid(error.kind()))
    }
}

struct Reader<'a> {
    source: &'a str,
    classes: Classes<'a>,
    groups: usize,
}

impl Reader<'_> {
    fn read(&mut self, ast: &Ast, flags: &mut Flags) -> Result<Hir, QueryError> {
        match ast {
            Ast::Flags(set) => {
                flags.change(&set.flags);
                Ok(Hir::empty())
            }
            Ast::Group(group) => self.group(group, flags.clone()),
            Ast::Repetition(repetition) => self.repetition(repetition, flags),
            Ast::Concat(all) => self.each(&all.asts, flags).map(Hir::concat),
            Ast::Alternation(any) => self.each(&any.asts, flags).map(Hir::alternation),
            leaf => self.leaf(leaf, flags),
        }
    }

    fn each(&mut self, parts: &[Ast], flags: &mut Flags) -> Result<Vec<Hir>, QueryError> {
        parts.iter().map(|part| self.read(part, flags)).collect()
    }

    fn group(&mut self, group: &ast::Group, mut flags: Flags) -> Result<Hir, QueryError> {
        group.flags().into_iter().for_each(|changes| flags.change(changes));
        let inside = self.read(&group.ast, &mut flags)?;
        self.groups += usize::from(group.is_capturing());
        Ok(match group.capture_index() {
            Some(index) => Hir::capture(Capture { index, name: None, sub: Box::new(inside) }),
            None => inside,
        })
    }

    fn repetition(&mut self, repetition: &ast::Repetition, flags: &mut Flags) -> Result<Hir, QueryError> {
        let (min, max) = match repetition.op.kind {
            RepetitionKind::ZeroOrOne => (0, Some(1)),
            RepetitionKind::ZeroOrMore => (0, None),
            RepetitionKind::OneOrMore => (1, None),
            RepetitionKind::Range(RepetitionRange::Exactly(times)) => (times, Some(times)),
            RepetitionKind::Range(RepetitionRange::AtLeast(min)) => (min, None),
            RepetitionKind::Range(RepetitionRange::Bounded(min, max)) => (min, Some(max)),
        };
        let (sub, greedy) = (self.read(&repetition.ast, flags)?, repetition.greedy != flags.has(Flag::SwapGreed));
        Ok(Hir::repetition(Repetition { min, max, greedy, sub: Box::new(sub) }))
    }

    fn leaf(&mut self, leaf: &Ast, flags: &Flags) -> Result<Hir, QueryError> {
        let (ignores_case, is_unicode) = (flags.has(Flag::CaseInsensitive), flags.has(Flag::Unicode));
        let class = match leaf {
            Ast::ClassPerl(it) if is_unicode => self.classes.item(&ClassSetItem::Perl((**it).clone()), ignores_case),
            Ast::ClassUnicode(it) if is_unicode => {
                self.classes.item(&ClassSetItem::Unicode((**it).clone()), ignores_case)
            }
            Ast::ClassBracketed(it) if is_unicode => self.classes.bracketed(it, ignores_case),
            _ => return flags.translate(self.source, leaf),
        };
        Ok(Hir::class(Class::Unicode(class?)))
    }
}
