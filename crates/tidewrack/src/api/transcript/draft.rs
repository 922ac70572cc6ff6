//! The last entries of a transcript, which stay open until the next model's input has told what they were.

use std::collections::{HashMap, VecDeque};

use memchr::memmem;
use tidewrack_index::pause;

use super::{
    Kind,
    said::{Said, Standing},
};

/// An entry is final once so many others, or so many bytes, follow it.
const MAX_ENTRIES: usize = 64;
const MAX_BYTES: usize = 4 << 20;
/// A text is looked for at so many places in one message.
const MAX_PLACES: usize = 16;

#[derive(Default)]
pub struct Draft {
    entries: VecDeque<Said>,
    bytes: usize,
    /// Whether a model has had an input.
    pub has_model: bool,
}

/// Whether a text stands in a message, and not just inside its words.
fn stands_in(text: &str, message: &str) -> bool {
    let is_in_word = |at: usize| {
        let mut around = [message[..at].chars().next_back(), message[at..].chars().next()].into_iter();
        around.all(|it| it.is_some_and(|it| it.is_ascii_alphanumeric()))
    };
    let mut places = memmem::find_iter(message.as_bytes(), text).take(MAX_PLACES);
    !text.is_empty() && places.any(|at| !is_in_word(at) && !is_in_word(at + text.len()))
}

/// Whether an entry's text is in one of the messages that follow the last answer of a model's input.
async fn is_quoted(said: &Said, given: &[Said]) -> bool {
    let latest = given.iter().rev().take_while(|it| !it.is_models());
    // What a user said must stay the user's.
    for (at, message) in latest.filter(|it| said.standing == Standing::Output || it.kind() == said.kind()).enumerate() {
        if message.piece.text.len() > 4096 || at % 1024 == 1023 {
            pause().await;
        }
        if stands_in(said.piece.text.trim(), &message.piece.text) {
            return true;
        }
    }
    false
}

impl Draft {
    pub fn memory(&self) -> usize {
        self.bytes
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn push(&mut self, said: Said) {
        self.bytes += said.weight();
        self.entries.push_back(said);
    }

    /// The next entry, if it is final.
    pub fn pop(&mut self, is_at_end: bool) -> Option<Said> {
        let must = is_at_end || self.entries.len() > MAX_ENTRIES || self.bytes > MAX_BYTES;
        let said = self.entries.pop_front_if(|said| must || self.has_model && said.standing == Standing::Final)?;
        self.bytes -= said.weight();
        Some(said)
    }

    /// Notes that a tool has run a call, perhaps with its arguments in another form.
    pub fn run(&mut self, gist: u64, arguments: Option<String>) {
        if let Some(call) = self.entries.iter_mut().find(|it| it.standing == Standing::Asked && it.gist == gist) {
            self.bytes += arguments.as_ref().map_or(0, String::len);
            (call.standing, call.run_with) = (Standing::Final, arguments);
        }
    }

    /// Takes out and returns the entries whose place is taken by the input of a model's call that starts at a time.
    /// An input that other entries follow keeps its place.
    pub async fn give_way(&mut self, given: &mut [Said], start: u64) -> Vec<Said> {
        let (mut gone, mut is_last, mut is_answered) = (Vec::new(), true, false);
        for at in (0..self.entries.len()).rev().take(2 * MAX_ENTRIES) {
            let said = &mut self.entries[at];
            let has = |gist| given.iter().rposition(|it| it.gist == gist);
            let same = if said.standing == Standing::Final { None } else { has(said.gist) };
            let gives_way = match said.standing {
                Standing::Final => false,
                // It may belong to another agent, which is still to run it.
                Standing::Asked if same.is_none() => {
                    is_last = false;
                    continue;
                }
                Standing::Asked => false,
                Standing::State { until, message } if same.is_none() => {
                    !is_answered && (start < until || has(message).is_some())
                }
                Standing::Input | Standing::State { .. } => is_last && (same.is_some() || is_quoted(said, given).await),
                Standing::Output => is_quoted(said, given).await,
            };
            said.standing = Standing::Final;
            is_last &= gives_way;
            is_answered |= !gives_way && said.piece.kind == Kind::Assistant;
            if gives_way {
                same.into_iter().for_each(|same| given[same].span = said.span);
                self.bytes -= said.weight();
                gone.extend(self.entries.remove(at));
            }
        }
        gone
    }

    /// Moves the entries after the first `len` to where the gists of a model's input have them among the others.
    pub fn order_by(&mut self, len: usize, given: &[u64]) {
        if len == 0 {
            return;
        }
        // The n-th entry with a gist stands for its n-th place.
        let mut places = HashMap::<u64, Vec<usize>>::new();
        given.iter().enumerate().rev().for_each(|(at, &gist)| places.entry(gist).or_default().push(at));
        let placed = |said: Said| (places.get_mut(&said.gist).and_then(Vec::pop), said);
        let mut before = VecDeque::from_iter(std::mem::take(&mut self.entries).into_iter().map(placed));
        let mut added = before.split_off(len);
        for (own, said) in before {
            while let Some((_, earlier)) = added.pop_front_if(|(place, _)| place.is_some() && *place < own) {
                self.entries.push_back(earlier);
            }
            self.entries.push_back(said);
        }
        self.entries.extend(added.into_iter().map(|(_, said)| said));
    }
}
