//! Joins annotations to spans. They are saved as [notes](tidewrack_spans::note), in sources that only these searches ask.
//!
//! | A request names `@note` | Then |
//! |---|---|
//! | in its query | The notes that pass are found, and their traces and spans take the condition's place ([`conditions`]) |
//! | in its counts or measures | Sources are sent a table of the values ([`tables`]) |
//! | in `fields`, or for a snippet | The notes of the page's traces are looked up ([`page`]) |
//!
//! Notes that don't fit in memory are taken in [`parts`], each for other traces. See `journal/annotations.md`.

mod conditions;
mod find;
mod page;
mod parts;
mod tables;

pub use conditions::Noted;
pub use find::among;
