//! Options that take several names with commas between them.

use std::convert::Infallible;

/// The names in one use of such an option.
#[derive(Debug, Clone)]
pub struct Names(Vec<String>);

/// A comma between quotes, as in `@output~"\d{1,3}"`, is a part of its name.
pub fn names(text: &str) -> Result<Names, Infallible> {
    let (mut is_quoted, mut is_escaped) = (false, false);
    let separates = |c| {
        is_quoted ^= c == '"' && !is_escaped;
        is_escaped = is_quoted && c == '\\' && !is_escaped;
        c == ',' && !is_quoted
    };
    Ok(Names(text.split(separates).map(str::to_owned).collect()))
}

pub fn joined(uses: Vec<Names>) -> Vec<String> {
    uses.into_iter().flat_map(|names| names.0).collect()
}

#[test]
fn only_a_comma_outside_quotes_separates() {
    let split = names(r#"a,b~"\d{1,3}\",\\",distinct(@"c,d")"#).map(|names| names.0);
    assert_eq!(split.unwrap(), ["a", r#"b~"\d{1,3}\",\\""#, r#"distinct(@"c,d")"#]);
}
