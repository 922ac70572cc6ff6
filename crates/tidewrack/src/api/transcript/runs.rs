//! Pairs the span of a tool with the call that a model asked for.
//!
//! It is a waiting call of that tool all of whose values the span has. SDKs add defaults, and record arguments by position, inside
//! objects of their own or as strings, so neither further values nor their nesting count.

use std::collections::VecDeque;

use super::{gist, object::is_whole, said::Said};

/// So many calls wait for their tools, and so many values of each are compared.
const MAX_CALLS: usize = 2048;
const MAX_VALUES: usize = 64;

/// A string, number or boolean among a call's arguments.
#[derive(Clone, Copy)]
struct Value {
    /// The digest of its member's name or of its place in a list. An argument that is given by position has none.
    place: Option<u64>,
    text: u64,
}

impl Value {
    fn is_like(&self, other: &Value) -> bool {
        self.text == other.text && self.place.zip(other.place).is_none_or(|(own, other)| own == other)
    }
}

/// The first values in some arguments. Text that is no list or object, in JSON or Python's notation, is one value.
fn values(arguments: &str, most: usize) -> Vec<Value> {
    let digest = |token: &[u8]| gist::digest(token.strip_prefix(b"\"").unwrap_or(token));
    let Some(tokens) = gist::tokens(arguments).filter(|_| is_whole(arguments) || arguments.contains('\'')) else {
        return Vec::from_iter((!arguments.is_empty()).then(|| Value { place: None, text: gist::digest(arguments) }));
    };
    // For each open list, the number of its next item, unless it is one of positional arguments.
    let (mut values, mut open, mut name) = (Vec::<Value>::new(), Vec::<Option<Option<u64>>>::new(), &b""[..]);
    let mut tokens = tokens.split(|&byte| byte == gist::END_OF_TOKEN).peekable();
    while let Some(token) = tokens.next().filter(|_| values.len() < most && open.len() < MAX_VALUES) {
        match token {
            _ if tokens.next_if_eq(&b":".as_slice()).is_some() => {
                // Of two members with one name, the last counts.
                values.pop_if(|last| name == token && last.place == Some(digest(name)));
                name = token;
            }
            b"{" => {
                open.push(None);
                name = b"";
            }
            b"[" => open.push(Some(Some(0).filter(|_| !matches!((&open[..], name), ([], _) | ([None], b"\"args"))))),
            b"}" | b"]" => {
                open.pop();
                name = b"";
            }
            b"," => open.last_mut().into_iter().flatten().flatten().for_each(|item| *item += 1),
            b"null" | b"" => {}
            _ => {
                let place = open.last().copied().flatten().unwrap_or_else(|| Some(digest(name)));
                values.push(Value { place, text: digest(token) });
            }
        }
    }
    values
}

struct Asked {
    tool: u64,
    gist: u64,
    values: Vec<Value>,
}

/// The calls that no tool has run yet, in order.
#[derive(Default)]
pub struct Runs(VecDeque<Asked>);

impl Runs {
    pub fn memory(&self) -> usize {
        self.0.len() * (size_of::<Asked>() + MAX_VALUES * size_of::<Value>())
    }

    pub fn expect(&mut self, call: &Said) {
        if self.0.len() == MAX_CALLS {
            self.0.pop_front();
        }
        let values = values(&call.piece.text, MAX_VALUES);
        self.0.push_back(Asked { tool: gist::digest(&call.piece.name), gist: call.gist, values });
    }

    /// Takes the call that a tool's span has run. Returns its gist.
    pub fn take(&mut self, run: &Said) -> Option<u64> {
        let tool = gist::digest(&run.piece.name);
        let of_tool = self.0.iter().enumerate().filter(|(_, asked)| asked.tool == tool);
        // A span may lack its arguments.
        if let Some((at, _)) = of_tool.clone().find(|(_, asked)| asked.gist == run.gist || run.piece.text.is_empty()) {
            return self.0.remove(at).map(|asked| asked.gist);
        }
        of_tool.clone().next()?;
        let own = values(&run.piece.text, 4 * MAX_VALUES);
        let fitting = of_tool.filter(|(_, asked)| asked.values.iter().all(|it| own.iter().any(|own| own.is_like(it))));
        let (at, _) = fitting.min_by_key(|(_, asked)| MAX_VALUES - asked.values.len())?;
        self.0.remove(at).map(|asked| asked.gist)
    }
}
