//! What a transcript has shown so far, and what waits for the end of its span.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use tidewrack_index::pause;
use tidewrack_spans::otlp::Span;

use super::{Entry, Kind, MAX_TEXT, gist, messages::Piece};

/// Past so many different messages it starts afresh, and so shows the history once more.
const MAX_REMEMBERED: usize = 200_000;
/// Past so many bytes, entries no longer wait for the end of their spans.
const MAX_WAITING: usize = 8 << 20;

/// An entry, with what its whole text is known by.
#[derive(Clone)]
pub struct Said {
    entry: Entry,
    pub gist: u64,
    /// The digest of the text alone.
    pub text: u64,
    /// The gist of a user's message if a tool had given it. Some agents pass results on so.
    as_result: Option<u64>,
    /// That of a tool's call [without the name of its argument](gist::of_bare_call).
    as_bare: Option<u64>,
}

impl Said {
    pub fn new(entry: Entry, whole: &str) -> Said {
        let as_result = (entry.kind == Kind::User && whole != "null").then(|| gist::of(Kind::ToolResult, "", whole));
        Said {
            gist: gist::of(entry.kind, &entry.name, whole),
            text: gist::digest(gist::unwrapped(whole).trim()),
            as_result,
            as_bare: (entry.kind == Kind::ToolCall).then(|| gist::of_bare_call(&entry.name, whole)).flatten(),
            entry,
        }
    }

    /// A failed span's status message. It may be far longer than any entry, so only its start is copied.
    pub fn error(span: &Span, text_bytes: usize) -> Said {
        let whole = span.status_message();
        let piece = Piece::new(Kind::Error, &whole[..whole.floor_char_boundary(MAX_TEXT)]).named(span.name());
        let size_bytes = Some(whole.len()).filter(|&len| len > text_bytes);
        Said::new(Entry { size_bytes, ..Entry::new(span, &piece, text_bytes) }, &piece.text)
    }

    pub fn kind(&self) -> Kind {
        self.entry.kind
    }

    /// Names the span of an earlier entry, if it still names its `own`.
    pub fn take_span_of(&mut self, earlier: &Said, own: &str) {
        if self.entry.span_id == own {
            self.entry.span_id.clone_from(&earlier.entry.span_id);
        }
    }

    fn len(&self) -> usize {
        self.entry.size_bytes.unwrap_or(self.entry.text.len())
    }

    /// It does not depend on how texts are cut, so neither does the order of entries.
    pub fn weight(&self) -> usize {
        640 + self.len().min(MAX_TEXT)
    }

    pub fn is_models(&self) -> bool {
        matches!(self.kind(), Kind::Assistant | Kind::Thinking | Kind::ToolCall)
    }
}

/// When an entry that waits is left out.
#[derive(Clone, Copy)]
pub struct Doubt {
    /// If it has been shown so often,
    pub times: u32,
    /// or if [`Shown::has_text`] of these.
    pub unless: Option<(u64, bool)>,
    /// Set for the answer that ends a turn, to the number of answers at its start. If no other has come since, it is never left out.
    pub answers: Option<u32>,
}

/// How often a message
#[derive(Default)]
struct Times {
    /// has been shown,
    shown: u32,
    /// of those, is yet to be in the input of a call that is answered,
    unheard: u32,
    /// and is yet to be in a tool's span: a call that was asked for, or a result that an input had first.
    unrun: u32,
    /// How many answers there had been when it was last shown.
    answers: u32,
}

/// The end of a span, whether that is around others, and a running number.
pub type Turn = (u64, bool, usize);

#[derive(Default)]
pub struct Shown {
    due: Vec<(Entry, u64)>,
    /// By gist. A tool's name has the calls with any arguments.
    times: HashMap<u64, Times>,
    /// The gists of the calls that were asked for, by those of their bare forms.
    bare_calls: HashMap<u64, u64>,
    /// Each with whether a model said it.
    texts: HashSet<(u64, bool)>,
    /// The last of those that a model said.
    last_answer: Option<u64>,
    waiting: BTreeMap<Turn, (Said, Option<Doubt>)>,
    /// Those that are not in doubt, after their gists.
    certain: BTreeSet<(u64, Turn)>,
    /// Those of them that a model gave.
    held: Vec<Turn>,
    waiting_bytes: usize,
    turns: usize,
    pub answers: u32,
}

impl Shown {
    pub fn memory(&self) -> usize {
        90 * self.times.len() + 60 * (self.texts.len() + self.bare_calls.len()) + self.waiting_bytes
    }

    /// The entries that have become due, each with its gist.
    pub fn take(&mut self) -> Vec<(Entry, u64)> {
        if self.times.len().max(self.texts.len()) > MAX_REMEMBERED {
            (self.times, self.texts, self.bare_calls) = Default::default();
        }
        std::mem::take(&mut self.due)
    }

    fn times(&mut self, gist: u64) -> &mut Times {
        self.times.entry(gist).or_default()
    }

    pub fn has(&self, said: &Said) -> bool {
        self.times.get(&said.gist).is_some_and(|times| times.shown > 0)
    }

    /// Whether a model has said a text, or else anyone.
    pub fn has_text(&self, text: u64, is_models: bool) -> bool {
        self.texts.contains(&(text, true)) || self.texts.contains(&(text, is_models))
    }

    pub fn is_last_answer(&self, text: u64) -> bool {
        self.last_answer == Some(text)
    }

    /// Whether a text is the last answer, or one that no model said.
    pub fn is_at_hand(&self, text: u64) -> bool {
        self.is_last_answer(text) || self.texts.contains(&(text, false))
    }

    pub fn show(&mut self, said: Said) {
        if said.kind() == Kind::Assistant {
            self.last_answer = Some(said.text);
        }
        let answers = self.answers;
        let times = self.times(said.gist);
        (times.shown, times.unheard, times.answers) = (times.shown + 1, times.unheard + 1, answers);
        self.texts.insert((said.text, said.is_models()));
        self.due.push((said.entry, said.gist));
    }

    /// Shows what a span repeats of another, or that other's entry if it still waits. Returns whether there was one.
    fn show_repeated(&mut self, said: Said) -> bool {
        let first = self.certain.range((said.gist, Turn::default())..).next().filter(|(gist, _)| *gist == said.gist);
        let original = first.copied().and_then(|(_, turn)| self.remove(turn));
        let has_waited = original.is_some();
        self.show(original.map_or(said, |(original, _)| original));
        has_waited
    }

    /// Takes an input that only passes messages along.
    pub async fn pass(&mut self, given: Vec<Said>) {
        self.input(given, None).await;
    }

    /// Takes that of an agent. Its models may not be recorded, so it can't tell what they have heard.
    pub async fn begin_turn(&mut self, mut given: Vec<Said>) {
        let is_alone = given.iter().filter(|said| said.kind() != Kind::System).count() == 1;
        let message = given.pop_if(|last| is_alone && last.kind() == Kind::User);
        self.pass(given).await;
        message.into_iter().for_each(|said| self.show(said));
    }

    /// Takes that of a model.
    pub async fn ask(&mut self, given: Vec<Said>, is_answered: bool) {
        let first_new = self.first_new(&given);
        // Another try will have the same input.
        for gist in self.input(given, Some(first_new)).await.into_iter().filter(|_| !is_answered) {
            self.times(gist).unheard += 1;
        }
    }

    /// Where the part of a model's input starts that no answered call can have had, whatever it says. That includes the last answer.
    fn first_new(&mut self, given: &[Said]) -> usize {
        if let Some(last) = given.iter().rposition(Said::is_models) {
            let first = given[..last].iter().rposition(|said| !said.is_models()).map_or(0, |before| before + 1);
            return if self.times(given[last].gist).unheard > 0 { first } else { given.len() };
        }
        // The provider may keep the conversation, so that an input has only the last message or results.
        let last = given.iter().rposition(|said| said.kind() != Kind::System).unwrap_or(given.len());
        given[..last].iter().rposition(|said| said.kind() != Kind::ToolResult).map_or(0, |before| before + 1)
    }

    /// Returns the gists of what has now been heard.
    async fn input(&mut self, given: Vec<Said>, first_new: Option<usize>) -> Vec<u64> {
        let (mut seen, mut heard) = (HashMap::<u64, u32>::new(), Vec::new());
        for (at, said) in given.into_iter().enumerate() {
            if at % 1024 == 1023 {
                pause().await;
            }
            let (gist, kind, answers) = (said.gist, said.kind(), self.answers);
            let seen = *seen.entry(gist).and_modify(|times| *times += 1).or_insert(1);
            let (times, is_latest) =
                (self.times(gist), first_new.is_some_and(|first| at >= first) && kind != Kind::System);
            let is_new = seen > times.shown || is_latest && !said.is_models() && times.unheard == 0;
            if is_new {
                let is_passed_on = |result: &&mut Times| result.unheard > 0 && result.answers == answers;
                if let Some(result) = said.as_result.and_then(|it| self.times.get_mut(&it)).filter(is_passed_on) {
                    result.unheard -= 1;
                    let times = self.times(gist);
                    (times.shown, times.unheard) = (times.shown + 1, times.unheard + 1);
                } else if !self.show_repeated(said) && kind == Kind::ToolResult {
                    self.times(gist).unrun += 1;
                }
            }
            let times = self.times(gist);
            if (is_latest || is_new && first_new.is_some()) && times.unheard > 0 {
                times.unheard -= 1;
                heard.push(gist);
            }
        }
        heard
    }

    /// Notes a model's answer, before it is shown.
    pub fn answer(&mut self, gave: &[Said]) {
        self.answers += 1;
        gave.iter().for_each(|said| self.expect_run(said));
    }

    fn expect_run(&mut self, said: &Said) {
        if said.kind() == Kind::ToolCall {
            self.times(said.gist).unrun += 1;
            self.bare_calls.extend(said.as_bare.map(|bare| (bare, said.gist)));
            self.times(gist::digest(&said.entry.name)).unrun += 1;
        }
    }

    /// Takes a call that a tool ran, perhaps without its arguments. Returns whether an input has gone on from it already.
    pub fn run(&mut self, call: Said) -> bool {
        let tool = gist::digest(&call.entry.name);
        let named = self.bare_calls.get(&call.gist).copied();
        let asked = named.filter(|_| self.times(call.gist).unrun == 0).unwrap_or(call.gist);
        if self.times(tool).unrun == 0 || call.len() > 0 && self.times(asked).unrun == 0 {
            self.show(call);
            return false;
        }
        self.times(tool).unrun -= 1;
        let times = self.times(asked);
        times.unrun = times.unrun.saturating_sub(1);
        times.shown > 0 && times.unheard == 0
    }

    /// Whether an input had this result before its tool's span. Clocks differ.
    pub fn was_early(&mut self, result: &Said) -> bool {
        let unrun = &mut self.times(result.gist).unrun;
        std::mem::replace(unrun, unrun.saturating_sub(1)) > 0
    }

    /// Has an entry that waits take no notice of the next answer.
    pub fn ignore_answer(&mut self, turn: Turn) {
        if let Some((_, Some(Doubt { answers: Some(answers), .. }))) = self.waiting.get_mut(&turn) {
            *answers += 1;
        }
    }

    /// Drops an entry that waits, if it has this text.
    pub fn withdraw(&mut self, turn: Turn, text: u64) {
        if self.waiting.get(&turn).is_some_and(|(said, _)| said.text == text) {
            self.remove(turn);
        }
    }

    pub fn wait(&mut self, said: Said, end: u64, doubt: Option<Doubt>) -> Turn {
        self.turns += 1;
        let turn = (end, doubt.is_some() || said.kind() == Kind::Error, self.turns);
        if doubt.is_none() {
            self.certain.insert((said.gist, turn));
            self.texts.insert((said.text, said.is_models()));
        }
        self.waiting_bytes += said.weight();
        self.waiting.insert(turn, (said, doubt));
        turn
    }

    fn remove(&mut self, turn: Turn) -> Option<(Said, Option<Doubt>)> {
        let (said, doubt) = self.waiting.remove(&turn)?;
        self.certain.remove(&(said.gist, turn));
        self.waiting_bytes -= said.weight();
        Some((said, doubt))
    }

    /// Has a part of a model's answer wait for the end of its span, or for [`Shown::release_answer`].
    pub fn hold_answer(&mut self, said: Said, end: u64) {
        if !self.holds_answer() {
            self.held.clear();
        }
        let turn = self.wait(said, end, None);
        self.held.push(turn);
    }

    pub fn holds_answer(&self) -> bool {
        self.held.last().is_some_and(|turn| self.waiting.contains_key(turn))
    }

    pub fn release_answer(&mut self) {
        for turn in std::mem::take(&mut self.held) {
            self.remove(turn).into_iter().for_each(|(said, _)| self.show(said));
        }
    }

    pub fn is_due(&self, time: u64) -> bool {
        self.waiting.first_key_value().is_some_and(|(turn, _)| turn.0 <= time || self.waiting_bytes > MAX_WAITING)
    }

    /// Shows the entries of the spans that have ended by a time.
    pub fn until(&mut self, time: u64) {
        while self.is_due(time)
            && let Some((said, doubt)) = self.waiting.keys().next().copied().and_then(|turn| self.remove(turn))
        {
            match doubt {
                None => self.show(said),
                Some(Doubt { answers, .. }) if answers == Some(self.answers) => self.show(said),
                Some(Doubt { unless: Some((text, is_models)), .. }) if self.has_text(text, is_models) => {}
                Some(Doubt { times, .. }) if times <= self.times(said.gist).shown => {}
                Some(_) => {
                    self.answers += u32::from(said.is_models());
                    self.expect_run(&said);
                    self.show_repeated(said);
                }
            }
        }
    }
}
