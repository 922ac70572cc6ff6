//! Whether two names are those of one model.

/// A name may have a provider's before it, and a date or a version after it. `gpt-4o-mini` is not `gpt-4o`.
pub fn is_same_model(one: &str, other: &str) -> bool {
    let extends = |long: &str, short: &str| {
        long.match_indices(short).any(|(at, _)| is_provider(&long[..at]) && is_version(&long[at + short.len()..]))
    };
    extends(one, other) || extends(other, one)
}

fn is_provider(prefix: &str) -> bool {
    prefix.is_empty() || prefix.ends_with(['/', ':', '.'])
}

/// A short number names another model, as in `claude-sonnet-4-5`.
fn is_version(suffix: &str) -> bool {
    let is_number = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    let mut parts = suffix.split(['-', '@', ':']);
    parts.next() == Some("")
        && parts.enumerate().all(|(at, part)| {
            part == "latest"
                || part.strip_prefix('v').is_some_and(is_number)
                || is_number(part) && (at > 0 || part.len() > 2)
        })
}
