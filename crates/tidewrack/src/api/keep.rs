//! Writes that add what a team lacks, and keep what it has.
//!
//! They ask for that in place of a revision. A node of 0.3.0 refuses those values, where it would ignore a header of their own.

use axum::http::HeaderMap;
use tidewrack_cluster::{Caller, Keep, Scope};

use super::{error::Result, extract::revision, types::REVISION_HEADER};

/// The value of `Tidewrack-Revision` that asks for it.
pub fn value_of(keep: Keep) -> &'static str {
    match keep {
        Keep::All => "keep-all",
        Keep::SinceRestore => "keep-since-restore",
    }
}

fn asked(headers: &HeaderMap) -> Option<Keep> {
    let value = headers.get(REVISION_HEADER)?;
    [Keep::All, Keep::SinceRestore].into_iter().find(|&keep| value == value_of(keep))
}

/// Such a write reads what the team has, so its key must allow both.
pub(super) fn scope(headers: &HeaderMap, usual: Scope) -> Scope {
    asked(headers).map_or(usual, |_| Scope::Full)
}

/// Tells the caller which copies its write must not replace.
pub(super) fn guard(caller: &mut Caller, headers: &HeaderMap) -> Result<()> {
    caller.keeps = asked(headers);
    caller.seen = if caller.keeps.is_some() { None } else { revision(headers)? };
    Ok(())
}
