//! What a transcript has shown so far, and what waits for the end of its span.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewrack_index::pause;

use super::{
    Kind,
    calls::Input,
    draft::Draft,
    exchange::Exchange,
    gist,
    runs::Runs,
    said::{Said, Standing},
};

/// Past so many different messages it starts afresh, and so shows the history once more.
const MAX_REMEMBERED: usize = 200_000;
/// Past so many bytes, entries no longer wait for the end of their spans.
const MAX_WAITING: usize = 8 << 20;

/// How often a message
#[derive(Default)]
struct Times {
    /// has been shown,
    shown: u32,
    /// of those, is yet to be in the input of a call that is answered,
    unheard: u32,
    /// and, if it is a result that an input had first, is yet to be in a tool's span.
    early: u32,
    /// How many answers there had been when it was last shown.
    answers: u32,
}

/// The end of a span, whether the entry is its error, and a running number.
type Due = (u64, bool, usize);

#[derive(Default)]
pub struct Shown {
    pub draft: Draft,
    pub exchange: Exchange,
    runs: Runs,
    /// By gist.
    times: HashMap<u64, Times>,
    waiting: BTreeMap<Due, Said>,
    /// The same after their gists.
    by_gist: BTreeSet<(u64, Due)>,
    /// Those of them that a model gave.
    held: Vec<Due>,
    waiting_bytes: usize,
    count: usize,
    answers: u32,
}

impl Shown {
    pub fn memory(&self) -> usize {
        90 * self.times.len() + self.exchange.memory() + self.runs.memory() + self.draft.memory() + self.waiting_bytes
    }

    /// Comes between two spans.
    pub fn limit_memory(&mut self) {
        if self.times.len() > MAX_REMEMBERED {
            self.times.clear();
        }
    }

    fn times(&mut self, gist: u64) -> &mut Times {
        self.times.entry(gist).or_default()
    }

    pub fn has(&self, said: &Said) -> bool {
        self.times.get(&said.gist).is_some_and(|times| times.shown > 0)
    }

    /// How many pieces of a conversation come up to the last one that has been shown, counting copies.
    pub fn known_part(&self, all: &[Said]) -> usize {
        let mut seen = HashMap::<u64, u32>::new();
        let is_shown = |(_, said): &(usize, &Said)| {
            let seen = *seen.entry(said.gist).and_modify(|times| *times += 1).or_insert(1);
            self.times.get(&said.gist).is_some_and(|times| times.shown >= seen)
        };
        all.iter().enumerate().filter(is_shown).map(|(at, _)| at + 1).max().unwrap_or(0)
    }

    pub fn has_model(&self) -> bool {
        self.draft.has_model
    }

    pub fn is_last_answer(&self, text: u64) -> bool {
        self.exchange.last_answer == Some(text)
    }

    pub fn show(&mut self, said: Said) {
        let answers = self.answers;
        let times = self.times(said.gist);
        (times.shown, times.unheard, times.answers) = (times.shown + 1, times.unheard + 1, answers);
        self.exchange.add(said.kind(), said.text());
        self.draft.push(said);
    }

    /// Shows what a span repeats of another, or that other's entry if it still waits. Returns whether there was one.
    fn show_repeated(&mut self, said: Said) -> bool {
        let first = self.by_gist.range((said.gist, Due::default())..).next().filter(|(gist, _)| *gist == said.gist);
        let original = first.copied().and_then(|(_, due)| self.remove(due));
        let has_waited = original.is_some();
        self.show(original.unwrap_or(said));
        has_waited
    }

    /// Takes an input that only passes messages along.
    pub async fn pass(&mut self, given: Vec<Said>) {
        self.input(given, None).await;
    }

    /// The same, for an output. A tool may yet run the calls in it.
    pub async fn pass_output(&mut self, gave: Vec<Said>) {
        let calls = gave.iter().filter(|said| said.kind() == Kind::ToolCall);
        for call in calls.filter(|call| !self.has(call)).collect::<Vec<_>>() {
            self.runs.expect(call);
        }
        self.pass(gave).await;
    }

    /// Takes the input of a span that is no call. A message that stands alone is new in a turn, and else only if nobody has said it.
    pub async fn give(&mut self, mut given: Vec<Said>, standing: Standing, is_turn: bool) {
        let own = given.iter_mut().filter(|said| matches!(said.kind(), Kind::System | Kind::User));
        own.for_each(|said| said.standing = standing);
        let is_alone = given.iter().filter(|said| said.kind() != Kind::System).count() == 1;
        let message = given.pop_if(|last| is_alone && last.kind() == Kind::User);
        self.pass(given).await;
        if let Some(message) = message.filter(|said| is_turn || !self.exchange.has(said.text())) {
            self.show(message);
        }
    }

    /// Takes the input of a model's call that starts at a time.
    pub async fn ask(&mut self, mut given: Vec<Said>, start: u64, input: Input) {
        if given.is_empty() {
            return;
        }
        for said in self.draft.give_way(&mut given, start).await {
            let times = self.times(said.gist);
            // It was new, so the input's copy is no earlier one.
            (times.shown, times.unheard) = (times.shown.saturating_sub(1), 0);
        }
        // The first input may have what came before the trace.
        let is_first = !std::mem::replace(&mut self.draft.has_model, true);
        let order = is_first.then(|| (self.draft.len(), Vec::from_iter(given.iter().map(|said| said.gist))));
        let first_new = (input != Input::Shared).then(|| self.first_new(&given));
        for gist in self.input(given, first_new).await.into_iter().filter(|_| input == Input::Unanswered) {
            self.times(gist).unheard += 1;
        }
        order.into_iter().for_each(|(len, gists)| self.draft.order_by(len, &gists));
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
                // Some agents pass a result on as the user's message.
                let text = Some(&*said.piece.text).filter(|&text| kind == Kind::User && text != "null");
                let as_result = text.map(|text| gist::of(Kind::ToolResult, "", text));
                if let Some(result) = as_result.and_then(|it| self.times.get_mut(&it)).filter(is_passed_on) {
                    result.unheard -= 1;
                    let times = self.times(gist);
                    (times.shown, times.unheard) = (times.shown + 1, times.unheard + 1);
                } else if !self.show_repeated(said) && kind == Kind::ToolResult {
                    self.times(gist).early += 1;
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

    /// Notes a part of an answer, before it is shown.
    pub fn answer(&mut self, said: &Said) {
        self.answers += u32::from(said.is_models());
        if said.kind() == Kind::ToolCall {
            self.runs.expect(said);
        }
    }

    /// Takes a call that a tool ran, perhaps without its arguments. Returns whether an input has gone on from it already.
    pub fn run(&mut self, call: Said) -> bool {
        let Some(asked) = self.runs.take(&call) else {
            self.show(call);
            return false;
        };
        self.draft.run(asked, Some(call.piece.text).filter(|text| asked != call.gist && !text.is_empty()));
        let times = self.times(asked);
        times.shown > 0 && times.unheard == 0
    }

    /// Whether an input had this result before its tool's span. Clocks differ.
    pub fn was_early(&mut self, result: &Said) -> bool {
        let early = &mut self.times(result.gist).early;
        std::mem::replace(early, early.saturating_sub(1)) > 0
    }

    /// Has an entry wait for the end of its span.
    pub fn wait(&mut self, said: Said, end: u64) -> Due {
        self.count += 1;
        let due = (end, said.kind() == Kind::Error, self.count);
        self.by_gist.insert((said.gist, due));
        self.exchange.add(said.kind(), said.text());
        self.waiting_bytes += said.weight();
        self.waiting.insert(due, said);
        due
    }

    fn remove(&mut self, due: Due) -> Option<Said> {
        let said = self.waiting.remove(&due)?;
        self.by_gist.remove(&(said.gist, due));
        self.waiting_bytes -= said.weight();
        Some(said)
    }

    /// Has a part of a model's answer wait for the end of its span, or for [`Shown::release_answer`].
    pub fn hold_answer(&mut self, said: Said, end: u64) {
        if !self.holds_answer() {
            self.held.clear();
        }
        let due = self.wait(said, end);
        self.held.push(due);
    }

    pub fn holds_answer(&self) -> bool {
        self.held.last().is_some_and(|due| self.waiting.contains_key(due))
    }

    pub fn release_answer(&mut self) {
        for due in std::mem::take(&mut self.held) {
            self.remove(due).into_iter().for_each(|said| self.show(said));
        }
    }

    /// The end of the next entry's span if that has ended by a time, and whether the entry is its error.
    pub fn due(&self, time: u64) -> Option<(u64, bool)> {
        let (&(end, is_error, _), _) = self.waiting.first_key_value()?;
        (end <= time || self.waiting_bytes > MAX_WAITING).then_some((end, is_error))
    }

    /// Shows that entry.
    pub fn show_due(&mut self) {
        let said = self.waiting.keys().next().copied().and_then(|due| self.remove(due));
        said.into_iter().for_each(|said| self.show(said));
    }
}
