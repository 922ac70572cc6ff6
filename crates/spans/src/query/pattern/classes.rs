//! Works out the members of a pattern's Unicode classes, in time that depends on their ranges and not on their width.
//!
//! Under `(?i)`, `regex-syntax` looks up each character of a class, at each level of brackets, which takes milliseconds for a wide
//! one. Here only a class's innermost parts get their other cases, from a table. Joining, negating and subtracting keep them.

use std::collections::HashMap;
use std::sync::LazyLock;

use regex_syntax::ast::{Ast, ClassBracketed, ClassSet, ClassSetBinaryOpKind, ClassSetItem, ClassUnicodeKind, Flag};
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind};

use super::syntax::Flags;
use crate::query::QueryError;

/// For all patterns of a query. The unit of effort is one range of a class, and `\w` has 800.
const MOST_EFFORT: usize = 3_000_000;
/// For the first use of a class such as `\p{age=15.0}`, which may be put together from dozens of tables.
const BY_VALUE: usize = 8_000;

/// Each character with each of its other cases, in order.
static CASES: LazyLock<Vec<(char, char)>> = LazyLock::new(|| {
    let cased = members(regex_syntax::parse(r"\p{Changes_When_Casemapped}").expect("it is valid"));
    let cases_of = |c| {
        let mut cases = between(c, c);
        cases.case_fold_simple();
        Vec::from_iter(characters(&cases).filter(|&other| other != c).map(|other| (c, other)))
    };
    characters(&cased).flat_map(cases_of).collect()
});

/// What reading the patterns of a query has cost so far.
#[derive(Default)]
pub(in crate::query) struct Effort(usize);

impl Effort {
    fn spend(&mut self, effort: usize) -> Result<(), QueryError> {
        self.0 += effort;
        if self.0 > MOST_EFFORT { Err(QueryError::TooManyClasses) } else { Ok(()) }
    }
}

/// Those of one pattern.
pub(super) struct Classes<'a> {
    source: &'a str,
    effort: &'a mut Effort,
    /// The members of each named class so far, by its name and whether case is ignored.
    named: HashMap<(String, bool), ClassUnicode>,
}

impl<'a> Classes<'a> {
    pub fn new(source: &'a str, effort: &'a mut Effort) -> Self {
        Classes { source, effort, named: HashMap::new() }
    }

    pub fn bracketed(&mut self, class: &ClassBracketed, ignores_case: bool) -> Result<ClassUnicode, QueryError> {
        Ok(negated_if(class.negated, self.set(&class.kind, ignores_case)?))
    }

    fn set(&mut self, set: &ClassSet, ignores_case: bool) -> Result<ClassUnicode, QueryError> {
        let both = match set {
            ClassSet::Item(item) => return self.item(item, ignores_case),
            ClassSet::BinaryOp(both) => both,
        };
        let (mut class, other) = (self.set(&both.lhs, ignores_case)?, self.set(&both.rhs, ignores_case)?);
        match both.kind {
            ClassSetBinaryOpKind::Intersection => class.intersect(&other),
            ClassSetBinaryOpKind::Difference => class.difference(&other),
            ClassSetBinaryOpKind::SymmetricDifference => class.symmetric_difference(&other),
        }
        self.effort.spend(class.ranges().len()).map(|()| class)
    }

    pub fn item(&mut self, item: &ClassSetItem, ignores_case: bool) -> Result<ClassUnicode, QueryError> {
        let class = match item {
            ClassSetItem::Empty(_) => ClassUnicode::empty(),
            ClassSetItem::Literal(only) => folded_if(ignores_case, between(only.c, only.c)),
            ClassSetItem::Range(range) => folded_if(ignores_case, between(range.start.c, range.end.c)),
            ClassSetItem::Ascii(_) | ClassSetItem::Perl(_) | ClassSetItem::Unicode(_) => {
                self.named(item.clone(), ignores_case)?
            }
            ClassSetItem::Bracketed(class) => self.bracketed(class, ignores_case)?,
            ClassSetItem::Union(union) => {
                let mut ranges = Vec::new();
                for item in &union.items {
                    ranges.extend_from_slice(self.item(item, ignores_case)?.ranges());
                }
                return Ok(ClassUnicode::new(ranges));
            }
        };
        self.effort.spend(class.ranges().len()).map(|()| class)
    }

    /// A class gets its other cases before it is negated.
    fn named(&mut self, mut item: ClassSetItem, ignores_case: bool) -> Result<ClassUnicode, QueryError> {
        let (name, is_negated, effort) = match &mut item {
            ClassSetItem::Ascii(it) => (format!("[:{:?}:]", it.kind), std::mem::take(&mut it.negated), 0),
            ClassSetItem::Perl(it) => (format!("{:?}", it.kind), std::mem::take(&mut it.negated), 0),
            ClassSetItem::Unicode(it) => {
                // `!=` negates too.
                let (is_negated, is_by_value) =
                    (it.is_negated(), matches!(it.kind, ClassUnicodeKind::NamedValue { .. }));
                it.negated ^= is_negated;
                (format!("{:?}", it.kind), is_negated, if is_by_value { BY_VALUE } else { 0 })
            }
            _ => unreachable!("the others have no name"),
        };
        let key = (name, ignores_case);
        if !self.named.contains_key(&key) {
            self.effort.spend(effort)?;
            let span = *item.span();
            let alone = Ast::class_bracketed(ClassBracketed { span, negated: false, kind: ClassSet::Item(item) });
            let class = members(Flags(vec![Flag::Unicode]).translate(self.source, &alone)?);
            self.named.insert(key.clone(), folded_if(ignores_case, class));
        }
        Ok(negated_if(is_negated, self.named[&key].clone()))
    }
}

fn between(first: char, last: char) -> ClassUnicode {
    ClassUnicode::new([ClassUnicodeRange::new(first, last)])
}

fn characters(class: &ClassUnicode) -> impl Iterator<Item = char> {
    class.iter().flat_map(|range| range.start()..=range.end())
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

fn negated_if(is_negated: bool, mut class: ClassUnicode) -> ClassUnicode {
    if is_negated {
        class.negate();
    }
    class
}

fn folded_if(ignores_case: bool, class: ClassUnicode) -> ClassUnicode {
    if !ignores_case {
        return class;
    }
    let others = class.iter().flat_map(|range| {
        let (range, from) = (range.start()..=range.end(), CASES.partition_point(|&(c, _)| c < range.start()));
        let cases = &CASES[from..CASES.partition_point(|(c, _)| c <= range.end())];
        cases.iter().filter(move |(_, other)| !range.contains(other)).map(|&(_, c)| ClassUnicodeRange::new(c, c))
    });
    ClassUnicode::new(class.iter().copied().chain(others))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_character_has_the_cases_that_the_library_gives_it() {
        for c in '\0'..=char::MAX {
            let mut expected = between(c, c);
            expected.case_fold_simple();
            assert_eq!(folded_if(true, between(c, c)), expected);
        }
    }

    #[test]
    fn every_class_has_the_members_that_the_library_gives_it() {
        const PARTS: &str =
            r"k ß a-f Ā-ž ǅ b-\x{10ffff} \W \d \S \p{Lu} \P{Ll} \p{sc!=Greek} \P{gc!=Lt} [:upper:] [:^lower:] _";
        fn any_class(rng: &mut fastrand::Rng, depth: u8) -> String {
            let part = |rng: &mut fastrand::Rng| match rng.u8(..4) {
                0 if depth > 0 => any_class(rng, depth - 1),
                _ => rng.choice(Vec::from_iter(PARTS.split(' '))).unwrap().to_owned(),
            };
            let [sign, join] = [&["", "^"][..], &["", "", "--", "&&", "~~"]].map(|all| rng.choice(all).unwrap());
            format!("[{sign}{}{join}{}]", part(rng), part(rng))
        }
        for seed in 0..400 {
            let source =
                ["", "(?i)"][seed as usize % 2].to_owned() + &any_class(&mut fastrand::Rng::with_seed(seed), 2);
            let ours = super::super::syntax::parse(&source, &mut Effort::default()).unwrap().0;
            assert!(ours == regex_syntax::parse(&source).unwrap(), "{source}");
        }
    }
}
