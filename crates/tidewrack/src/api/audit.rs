//! One log line for each administrative change, deletion and export, on the node that took the request.
//!
//! Callers write users' text with `{:?}`, which escapes it, and never a key's secret. An operator may give a key in place of
//! a name or an id, so each line is cleaned.

use scopeguard::{ScopeGuard, guard};
use tidewrack_cluster::{Caller, Error, Result};

use super::log::{Digits, Notes, clipped};

/// The query is left out, since it may quote text that is later deleted.
pub fn export(caller: &Caller) {
    tracing::info!(target: "audit", outcome = "started", "export of team number {}, by key {}", caller.team, caller.key_id());
}

/// Makes a change, and logs what came of it.
pub async fn logged<T>(action: String, change: impl Future<Output = Result<T>>) -> Result<T> {
    logged_with(action, change, |_| String::new()).await
}

/// The same for a change that makes something, which `made` names.
pub async fn logged_with<T>(
    action: String,
    change: impl Future<Output = Result<T>>,
    made: impl FnOnce(&T) -> String,
) -> Result<T> {
    let notes = Notes::current();
    let clean = |text: &str| notes.redactor.clean(text, Digits::Unknown);
    notes.edit().action = Some(clipped(&action));
    // The request is dropped if its client hangs up, and the change may be made all the same.
    let action = guard(action, |action| tracing::warn!(target: "audit", outcome = "unknown", "{}", clean(&action)));
    let outcome = change.await;
    let action = ScopeGuard::into_inner(action);
    match &outcome {
        Ok(done) => {
            let action = format!("{action}{}", made(done));
            tracing::info!(target: "audit", outcome = "done", "{}", notes.redactor.clean(&action, Digits::Confirmed));
            notes.edit().action = Some(clipped(&action));
        }
        // This is how each command learns the revision.
        Err(Error::Stale(_)) => {}
        Err(error) => {
            let outcome =
                if matches!(error, Error::Unavailable(_) | Error::Overloaded(_)) { "unknown" } else { "refused" };
            tracing::warn!(target: "audit", outcome, cause = ?clean(&error.to_string()), "{}", clean(&action));
        }
    }
    outcome
}
