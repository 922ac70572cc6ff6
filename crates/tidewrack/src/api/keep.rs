//! Writes that add what a team lacks, and keep what it has.
//!
//! They ask for that in place of a revision. A node of 0.3.0 refuses those values, where it would ignore a header of their own.

use axum::http::HeaderMap;
use tidewrack_cluster::{Caller, Keep, Scope};

use super::{error::Result, extract::revision, types::REVISION_HEADER};

const ALL: &str = "keep-all";
const SINCE_RESTORE: &str = "keep-since-restore";

/// The value of `Tidewrack-Revision` that asks for it. A rescue replaces what earlier ones have saved, so it names a revision too.
pub fn value_of(keep: Keep, seen: Option<u64>) -> String {
    match (keep, seen) {
        (Keep::All, _) => ALL.into(),
        (Keep::SinceRestore, None) => SINCE_RESTORE.into(),
        (Keep::SinceRestore, Some(seen)) => format!("{SINCE_RESTORE} {seen}"),
    }
}

fn asked(headers: &HeaderMap) -> Option<(Keep, Option<u64>)> {
    let value = headers.get(REVISION_HEADER)?.to_str().ok()?;
    match value.split_once(' ').unwrap_or((value, "")) {
        (ALL, "") => Some((Keep::All, None)),
        (SINCE_RESTORE, "") => Some((Keep::SinceRestore, None)),
        (SINCE_RESTORE, seen) => Some((Keep::SinceRestore, Some(seen.parse().ok()?))),
        _ => None,
    }
}

/// Such a write reads what the team has, so its key must allow both.
pub(super) fn scope(headers: &HeaderMap, usual: Scope) -> Scope {
    asked(headers).map_or(usual, |_| Scope::Full)
}

/// Tells the caller which copies its write must not replace.
pub(super) fn guard(caller: &mut Caller, headers: &HeaderMap) -> Result<()> {
    (caller.keeps, caller.seen) = match asked(headers) {
        Some((keep, seen)) => (Some(keep), seen),
        None => (None, revision(headers)?),
    };
    Ok(())
}
