//! `REGEX("...")`. Reading, compiling and running a pattern all take steps of bounded time and memory, whatever it says.

mod automaton;
mod classes;
mod extractor;
mod matcher;
mod outline;
mod program;
mod shapes;
mod sieve;
mod sweeper;
mod syntax;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use regex_syntax::hir::Hir;
use serde::{Deserialize, Serialize};

pub(super) use self::classes::Effort;
pub use self::extractor::Extractor;
use self::extractor::Group;
pub use self::matcher::Matcher;
use self::program::{Direction, Program};
use self::shapes::Shapes;
pub use self::sweeper::{Sweeper, Verdict, Words};
use super::{Fields, Query, QueryError};

/// A regular expression of valid syntax. Each node reads it once for a request, and compiles what it needs of it once.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Pattern {
    /// As it stood between the quotes.
    typed: String,
    #[serde(skip)]
    parsed: Arc<OnceLock<Parsed>>,
    /// Whether it is that of some extracted values, for which all of a match matters. Such a one is never sent.
    #[serde(skip)]
    extracts: bool,
}

#[derive(Debug)]
struct Parsed {
    whole: Program,
    /// What decides whether there is a match at all, if that is less than the whole.
    core: Option<Program>,
    shapes: Shapes,
    group: Group,
}

impl Parsed {
    fn new((hir, groups): (Hir, usize), extracts: bool) -> Parsed {
        let (shapes, group, whole) = (Shapes::of(&hir), Group::of(&hir, extracts && groups > 0), Program::new(hir));
        Parsed { core: whole.core(), whole, shapes, group }
    }
}

impl Pattern {
    pub(super) fn new(typed: &str, effort: &mut Effort) -> Result<Pattern, QueryError> {
        let parsed = Arc::new(Parsed::new(syntax::parse(typed, effort)?, false).into());
        Ok(Pattern { typed: typed.to_owned(), parsed, extracts: false })
    }

    /// That of some extracted values. It is not read yet.
    pub(super) fn to_extract(typed: &str) -> Pattern {
        Pattern { typed: typed.to_owned(), parsed: Arc::default(), extracts: true }
    }

    /// Whether it is that of some extracted values.
    pub fn extracts(&self) -> bool {
        self.extracts
    }

    /// The same as [`Self::compile`] for such a one, which it first reads. No step may follow one that has failed.
    pub(super) fn compile_to_extract(&self) -> impl Iterator<Item = Result<usize, QueryError>> {
        let read = || match syntax::parse(&self.typed, &mut Effort::default())? {
            (_, 2..) => Err(QueryError::TwoGroups),
            read => Ok(self.parsed.get_or_init(|| Parsed::new(read, true))).map(|_| self.typed.len()),
        };
        let group = || Ok(self.parsed().group.compile()?.map_or(0, |nfa| nfa.memory_usage()));
        std::iter::once_with(read).chain(self.compile()).chain(std::iter::once_with(group))
    }

    fn parsed(&self) -> &Parsed {
        let parse =
            || syntax::parse(&self.typed, &mut Effort::default()).expect("it was valid on the node that sent it");
        self.parsed.get_or_init(|| Parsed::new(parse(), self.extracts))
    }

    /// Each item is one step of compiling it, and gives the memory that it keeps from then on.
    pub(super) fn compile(&self) -> impl Iterator<Item = Result<usize, QueryError>> {
        Direction::BOTH.into_iter().map(|direction| self.parsed().whole.compile(direction))
    }

    /// Whether it matches the empty text.
    pub fn matches_empty(&self) -> bool {
        self.parsed().whole.matches_empty()
    }

    /// A query of phrases that every span with a match in these fields satisfies.
    pub(super) fn implied(&self, fields: Option<Fields>) -> Query {
        self.parsed().shapes.implied(fields)
    }
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Pattern) -> bool {
        self.typed == other.typed
    }
}

impl Eq for Pattern {}

impl Hash for Pattern {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.typed.hash(state);
    }
}

impl fmt::Display for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "REGEX(\"{}\")", self.typed)
    }
}
