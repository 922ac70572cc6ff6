//! Reads a pattern, once its syntax tree has shown that this is cheap enough.
//!
//! Classes are the dear part. `\w` is a table of 6 KB, and under `(?i)` each character of a class is looked up, which takes
//! milliseconds for a wide one.

use std::sync::LazyLock;

use regex_syntax::ast::{self, Ast, ClassBracketed, ClassSet, ClassSetItem, ClassUnicodeKind, Flag};
use regex_syntax::hir::translate::Translator;
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind};

use crate::query::QueryError;

/// The width of the widest class. The unit of effort is to look up the other cases of one character.
const WIDEST: usize = char::MAX as usize + 1;
/// For all patterns of a query.
const MOST_EFFORT: usize = 32 * WIDEST;
/// For each range of a named class.
const RANGE: usize = 12;
/// For a class such as `\p{age=15.0}`, which may be put together from dozens of tables.
const BY_VALUE: usize = 100_000;

/// It has every character that has another case.
static CASED: LazyLock<ClassUnicode> =
    LazyLock::new(|| members(regex_syntax::parse(r"\p{Changes_When_Casemapped}").expect("it is valid")));

/// What reading the patterns of a query has cost so far.
#[derive(Default)]
pub(in crate::query) struct Effort(usize);

/// Between the quotes, every quote has a backslash of its own before it.
pub(super) fn parse(typed: &str, effort: &mut Effort) -> Result<Hir, QueryError> {
    let source = &typed.replace("\\\"", "\"");
    let mut ast = ast::parse::Parser::new().parse(source).map_err(|error| invalid(error.kind()))?;
    Survey { source, effort }.walk(&mut ast, &mut false)?;
    Translator::new().translate(source, &ast).map_err(|error| invalid(error.kind()))
}

fn invalid(cause: &impl ToString) -> QueryError {
    QueryError::BadPattern(cause.to_string())
}

fn members(class: Hir) -> ClassUnicode {
    match class.into_kind() {
        HirKind::Class(Class::Unicode(class)) => class,
        HirKind::Literal(only) => {
            ClassUnicode::new(String::from_utf8_lossy(&only.0).chars().map(|c| ClassUnicodeRange::new(c, c)))
        }
        _ => ClassUnicode::empty(),
    }
}

fn width(class: &ClassUnicode) -> usize {
    class.iter().map(ClassUnicodeRange::len).sum()
}

/// Whether no part of a class is negated or taken out, so that its parts may have their cases added together or not at all.
fn is_flat(item: &ClassSetItem) -> bool {
    match item {
        ClassSetItem::Ascii(class) => !class.negated,
        ClassSetItem::Unicode(class) => !class.is_negated(),
        ClassSetItem::Bracketed(_) => false,
        ClassSetItem::Union(union) => union.items.iter().all(is_flat),
        _ => true,
    }
}

struct Survey<'a> {
    source: &'a str,
    effort: &'a mut Effort,
}

impl Survey<'_> {
    fn spend(&mut self, effort: usize) -> Result<(), QueryError> {
        self.effort.0 += effort;
        if self.effort.0 > MOST_EFFORT { Err(QueryError::TooManyClasses) } else { Ok(()) }
    }

    /// Adds up what the classes cost, and turns `(?i)` off for those that have all cases already, such as `[\s\S]`.
    fn walk(&mut self, ast: &mut Ast, ignores_case: &mut bool) -> Result<(), QueryError> {
        let set_by = |flags: &ast::Flags| flags.flag_state(Flag::CaseInsensitive);
        match ast {
            Ast::Flags(set) => *ignores_case = set_by(&set.flags).unwrap_or(*ignores_case),
            Ast::Group(group) => {
                let mut inside = group.flags().and_then(set_by).unwrap_or(*ignores_case);
                self.walk(&mut group.ast, &mut inside)?;
            }
            Ast::Repetition(repetition) => self.walk(&mut repetition.ast, ignores_case)?,
            Ast::Concat(all) => all.asts.iter_mut().try_for_each(|part| self.walk(part, ignores_case))?,
            Ast::Alternation(any) => any.asts.iter_mut().try_for_each(|part| self.walk(part, ignores_case))?,
            Ast::ClassPerl(class) => _ = self.item(&ClassSetItem::Perl((**class).clone()), false)?,
            Ast::ClassUnicode(class) => _ = self.item(&ClassSetItem::Unicode((**class).clone()), *ignores_case)?,
            Ast::ClassBracketed(class) => {
                let as_typed = self.set(&class.kind, false)?;
                if *ignores_case && as_typed >= width(&CASED) && self.has_all_cases(class) {
                    *ast = with_case(std::mem::replace(ast, Ast::empty(*ast.span())));
                } else if *ignores_case {
                    self.bracketed(class, true)?;
                }
            }
            Ast::Empty(_) | Ast::Literal(_) | Ast::Dot(_) | Ast::Assertion(_) => {}
        }
        Ok(())
    }

    fn has_all_cases(&self, class: &ClassBracketed) -> bool {
        matches!(&class.kind, ClassSet::Item(item) if is_flat(item)) && {
            let mut lacking = CASED.clone();
            lacking.difference(&self.members(Ast::class_bracketed(ClassBracketed { negated: false, ..class.clone() })));
            lacking.ranges().is_empty()
        }
    }

    /// One that is not valid has none. Translating the whole pattern says what is wrong with it.
    fn members(&self, class: Ast) -> ClassUnicode {
        Translator::new().translate(self.source, &class).map_or_else(|_| ClassUnicode::empty(), members)
    }

    /// This and the next three return at least the width of the class.
    fn bracketed(&mut self, class: &ClassBracketed, ignores_case: bool) -> Result<usize, QueryError> {
        let inside = self.set(&class.kind, ignores_case)?;
        self.folded(inside, class.negated, ignores_case)
    }

    fn folded(&mut self, width: usize, is_negated: bool, ignores_case: bool) -> Result<usize, QueryError> {
        self.spend(if ignores_case { width } else { 0 })?;
        Ok(if is_negated { WIDEST } else { width })
    }

    fn set(&mut self, set: &ClassSet, ignores_case: bool) -> Result<usize, QueryError> {
        match set {
            ClassSet::Item(item) => self.item(item, ignores_case),
            ClassSet::BinaryOp(both) => {
                let widths = self.set(&both.lhs, ignores_case)? + self.set(&both.rhs, ignores_case)?;
                Ok(self.folded(widths, false, ignores_case)?.min(WIDEST))
            }
        }
    }

    fn item(&mut self, item: &ClassSetItem, ignores_case: bool) -> Result<usize, QueryError> {
        Ok(match item {
            ClassSetItem::Empty(_) | ClassSetItem::Literal(_) => 1,
            ClassSetItem::Range(range) => ClassUnicodeRange::new(range.start.c, range.end.c).len(),
            ClassSetItem::Ascii(class) => self.folded(128, class.negated, ignores_case)?,
            ClassSetItem::Perl(class) => {
                let members = self.members(Ast::class_perl(class.clone()));
                self.spend(RANGE * members.ranges().len())?;
                width(&members)
            }
            ClassSetItem::Unicode(class) => {
                self.spend(if matches!(class.kind, ClassUnicodeKind::NamedValue { .. }) { BY_VALUE } else { 0 })?;
                let members = self.members(Ast::class_unicode(class.clone()));
                self.spend(RANGE * members.ranges().len())?;
                let named = if class.is_negated() { WIDEST - width(&members) } else { width(&members) };
                self.folded(named, class.is_negated(), ignores_case)?
            }
            ClassSetItem::Bracketed(class) => self.bracketed(class, ignores_case)?,
            ClassSetItem::Union(union) => {
                let widths = union.items.iter().map(|item| self.item(item, ignores_case));
                widths.sum::<Result<usize, _>>()?.min(WIDEST)
            }
        })
    }
}

/// `(?-i:class)`.
fn with_case(class: Ast) -> Ast {
    let span = *class.span();
    let kinds = [ast::FlagsItemKind::Negation, ast::FlagsItemKind::Flag(Flag::CaseInsensitive)];
    let flags = ast::Flags { span, items: kinds.map(|kind| ast::FlagsItem { span, kind }).into() };
    Ast::group(ast::Group { span, kind: ast::GroupKind::NonCapturing(flags), ast: Box::new(class) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cased_characters_have_other_cases() {
        let mut others = CASED.clone();
        others.negate();
        for c in others.iter().flat_map(|range| range.start()..=range.end()) {
            let mut class = ClassUnicode::new([ClassUnicodeRange::new(c, c)]);
            class.case_fold_simple();
            assert_eq!(width(&class), 1, "{c:?}");
        }
    }
}
