//! What one piece shows of a match that may lie across several.
//!
//! A value is only [cut](crate::text::cut) after an ASCII separator, or before a quote or a letter of an unspaced script. So a pattern has runs
//! of characters that always lie in one piece, and the most telling of those is its *pivot*. Its *outline* is the pivot with as much of the rest
//! as fits in the piece. Every match has a piece with its outline, and few other pieces have one.
//!
//! An outline is also looser than its pattern, so that its automaton is small: it has no `\b`, no long counts and no large classes beyond ASCII.

use regex_syntax::hir::{Class, ClassBytes, ClassBytesRange, ClassUnicode, Hir, HirKind, Look, Repetition};

use crate::text::starts_afresh;

/// A pattern that comes to more characters has no outline.
const MOST_CHARACTERS: usize = 1024;
/// So many repeats are spelled out, of one character and of anything longer. So many optional ones are counted.
const SPELLED: (u32, u32) = (64, 4);
const COUNTED: u32 = 16;
/// A class with more members beyond ASCII is known only by their first bytes.
const SMALL_CLASS: usize = 64;
/// A part of a word that tells less is in too many, and one that is longer would rule out no more.
const LEAST_WORD_BITS: f64 = 10.0;
const LONGEST_WORD: usize = 24;
const MOST_WORDS: usize = 32;

const DIGITS: u128 = 0x3ff << b'0';
const CAPITALS: u128 = 0x3ff_ffff << b'A';
const SMALL_LETTERS: u128 = CAPITALS << 32;
const ALPHANUMERIC: u128 = DIGITS | CAPITALS | SMALL_LETTERS;

#[derive(Debug)]
pub(super) struct Outline {
    /// A pattern of bytes, to which the ends of a text are those of a piece.
    pub hir: Hir,
    /// Patterns for a list of tokens, each between line feeds. The piece with the pivot has a token that one of them finds.
    pub words: Option<Vec<String>>,
    /// Whether that piece has any token.
    pub has_token: bool,
    /// About how unlikely the pivot is at some place in a text.
    bits: f64,
}

/// What one character of a match may be.
#[derive(Clone)]
struct Character {
    hir: Hir,
    ascii: u128,
    is_ascii: bool,
    /// Whether it is always an ASCII letter or digit once its case is folded.
    is_plain: bool,
    may_start_piece: bool,
    bits: f64,
}

#[derive(Clone)]
enum Item {
    Character(Character),
    Anchor(Look),
    Optional(Vec<Item>, Option<u32>),
    Either(Vec<Vec<Item>>),
}

impl Outline {
    /// `None` if the pattern is too long, or needs no character.
    pub fn of(hir: &Hir) -> Option<Outline> {
        Outline::of_items(&items(hir, &mut { MOST_CHARACTERS })?)
    }

    fn of_items(items: &[Item]) -> Option<Outline> {
        let (mut best, mut start, all) = (None::<(f64, _, Outline)>, 0, bits(items));
        for run in runs(items) {
            let place = start..start + run.len();
            start = place.end;
            let pivot = match run {
                [Item::Character(_), ..] => Outline::of_run(items, place.clone()),
                [Item::Either(branches)] => match branches.iter().map(|it| Outline::of_items(it)).collect() {
                    Some(branches) => Outline::either(branches),
                    None => continue,
                },
                _ => continue,
            };
            // With little on one side, it is often at the edge of a piece and cut off from the rest.
            let before = bits(&items[..place.start]);
            let worth = 2.0 * pivot.bits + before.min(all - before - bits(run));
            if best.as_ref().is_none_or(|(most, ..)| worth > *most) {
                best = Some((worth, place, pivot));
            }
        }
        let (_, place, pivot) = best?;
        let (before, after) = (cut_off(&items[..place.start], Look::Start), cut_off(&items[place.end..], Look::End));
        Some(Outline { hir: Hir::concat(vec![before, pivot.hir, after]), ..pivot })
    }

    fn of_run(items: &[Item], run: std::ops::Range<usize>) -> Outline {
        let is_plain = |item: &Item| item.character().is_some_and(|it| it.is_plain);
        let (mut words, mut most, mut start) = (None, LEAST_WORD_BITS, run.start);
        for word in items[run.clone()].chunk_by(|a, b| is_plain(a) && is_plain(b)) {
            let kept = start..start + word.len().min(LONGEST_WORD);
            start += word.len();
            let has_ascii = items[kept.clone()].iter().filter_map(Item::character).any(|it| it.is_ascii);
            if is_plain(&word[0]) && word.len() > 1 && has_ascii && bits(word) >= most {
                (words, most) = (Some(vec![part_of_token(items, kept)]), bits(word));
            }
        }
        let run = &items[run];
        Outline { hir: spelled(run), words, has_token: run.iter().any(is_plain), bits: bits(run) }
    }

    fn either(branches: Vec<Outline>) -> Outline {
        let words: Option<Vec<_>> = branches.iter().map(|it| it.words.clone()).collect();
        Outline {
            words: words.map(|each| each.concat()).filter(|words| words.len() <= MOST_WORDS),
            has_token: branches.iter().all(|it| it.has_token),
            bits: any_of(branches.iter().map(|it| it.bits)),
            hir: Hir::alternation(branches.into_iter().map(|it| it.hir).collect()),
        }
    }
}

impl Item {
    fn character(&self) -> Option<&Character> {
        if let Item::Character(character) = self { Some(character) } else { None }
    }
}

/// Each is some characters between which there is no cut, or one item of another kind.
fn runs(items: &[Item]) -> impl Iterator<Item = &[Item]> {
    let stay_together = |(a, b): (&Character, &Character)| a.ascii & !ALPHANUMERIC == 0 && !b.may_start_piece;
    items.chunk_by(move |a, b| a.character().zip(b.character()).is_some_and(stay_together))
}

fn spelled(run: &[Item]) -> Hir {
    Hir::concat(run.iter().filter_map(Item::character).map(|it| it.hir.clone()).collect())
}

/// The items, as far as they come before an `edge` of the text.
fn cut_off(items: &[Item], edge: Look) -> Hir {
    let or_edge = |hir| Hir::alternation(vec![hir, Hir::look(edge)]);
    let each = runs(items).map(|run| match &run[0] {
        Item::Character(_) => or_edge(spelled(run)),
        Item::Anchor(look) => or_edge(Hir::look(*look)),
        Item::Optional(items, most) => repeated(cut_off(items, edge), *most),
        Item::Either(branches) => Hir::alternation(branches.iter().map(|it| cut_off(it, edge)).collect()),
    });
    Hir::concat(each.collect())
}

fn repeated(hir: Hir, max: Option<u32>) -> Hir {
    Hir::repetition(Repetition { min: 0, max, greedy: true, sub: Box::new(hir) })
}

fn bits(items: &[Item]) -> f64 {
    let mut last = 0;
    let each = items.iter().map(|item| match item {
        // Digits come in numbers, and capitals in words of capitals.
        Item::Character(it) if std::mem::replace(&mut last, it.ascii) == it.ascii && it.ascii.count_ones() > 2 => {
            it.bits.min(0.7)
        }
        Item::Character(character) => character.bits,
        Item::Either(branches) => any_of(branches.iter().map(|it| bits(it))),
        Item::Anchor(_) | Item::Optional(..) => 0.0,
    });
    each.sum()
}

fn any_of(bits: impl Iterator<Item = f64>) -> f64 {
    -bits.map(|bits| (-bits.min(200.0)).exp2()).sum::<f64>().min(1.0).log2()
}

/// The pattern for the tokens that have some plain characters.
fn part_of_token(items: &[Item], part: std::ops::Range<usize>) -> String {
    let ascii_at = |at: usize| items.get(at)?.character().filter(|it| it.is_ascii).map(|it| it.ascii);
    let edge_at = |at: usize| if ascii_at(at).is_some_and(|ascii| ascii & ALPHANUMERIC == 0) { r"\n" } else { "" };
    let mut pattern = edge_at(part.start.wrapping_sub(1)).to_owned();
    for (at, character) in part.clone().filter_map(|at| Some((at, items[at].character()?))) {
        let folded = character.ascii & !CAPITALS | (character.ascii & CAPITALS) << 32;
        let members = String::from_iter((0..128_u8).filter(|byte| folded >> byte & 1 == 1).map(char::from));
        // A mark may follow the last, and make another letter of it.
        let may_change = at + 1 == part.end && ascii_at(part.end).is_none();
        pattern.extend(["[", &members, if may_change { r"\x80-\xff]" } else { "]" }]);
    }
    pattern + edge_at(part.end)
}

/// `None` once it has taken more characters than there is `room` for.
fn items(hir: &Hir, room: &mut usize) -> Option<Vec<Item>> {
    let mut character = |class: &ClassUnicode| {
        *room = room.checked_sub(1)?;
        Some(Item::Character(Character::of(class)))
    };
    Some(match hir.kind() {
        HirKind::Literal(literal) => {
            let one = |c| ClassUnicode::new([regex_syntax::hir::ClassUnicodeRange::new(c, c)]);
            str::from_utf8(&literal.0).ok()?.chars().map(|c| character(&one(c))).collect::<Option<_>>()?
        }
        HirKind::Class(Class::Unicode(class)) => vec![character(class)?],
        HirKind::Class(Class::Bytes(class)) => vec![character(&class.to_unicode_class()?)?],
        HirKind::Look(look @ (Look::Start | Look::End | Look::StartLF | Look::EndLF)) => vec![Item::Anchor(*look)],
        HirKind::Empty | HirKind::Look(_) => Vec::new(),
        HirKind::Capture(capture) => items(&capture.sub, room)?,
        HirKind::Concat(parts) => parts.iter().map(|it| items(it, room)).collect::<Option<Vec<_>>>()?.concat(),
        HirKind::Alternation(branches) => {
            vec![Item::Either(branches.iter().map(|it| items(it, room)).collect::<Option<_>>()?)]
        }
        HirKind::Repetition(Repetition { min, max, sub, .. }) => {
            let (before, once) = (*room, items(sub, room)?);
            let spelled = *min.min(if let [Item::Character(_)] = once[..] { &SPELLED.0 } else { &SPELLED.1 });
            // Anchors count too, or nested repeats of one would have no bound.
            *room = room.checked_sub((before - *room).max(once.len()) * spelled as usize)?;
            let (mut all, more) = (vec![once.clone(); spelled as usize].concat(), max.map(|max| max - spelled));
            all.extend((more != Some(0)).then(|| Item::Optional(once, more.filter(|&more| more <= COUNTED))));
            all
        }
    })
}

impl Character {
    fn of(class: &ClassUnicode) -> Character {
        let members = |from: char, to: char| class.iter().flat_map(move |it| it.start().max(from)..=it.end().min(to));
        let ascii = members('\0', '\x7f').fold(0, |all, c| all | 1_u128 << u32::from(c));
        let others = Vec::from_iter(members('\u{80}', char::MAX).take(16 * SMALL_CLASS));
        let is_large = others.len() > SMALL_CLASS;
        // `(?i)` adds the long s and the kelvin sign.
        let folds_into = |c| matches!(c, 'ſ' if ascii >> b's' & 1 == 1) || c == '\u{212a}' && ascii >> b'k' & 1 == 1;
        let share = (0..128).filter(|byte| ascii >> byte & 1 == 1).map(usual_share).sum::<f64>();
        Character {
            hir: if is_large { by_first_bytes(class) } else { Hir::class(Class::Unicode(class.clone())) },
            ascii,
            is_ascii: others.is_empty(),
            is_plain: ascii != 0 && ascii & !ALPHANUMERIC == 0 && others.iter().all(|&c| folds_into(c)),
            may_start_piece: ascii >> b'"' & 1 == 1
                || others.len() == 16 * SMALL_CLASS
                || others.iter().any(|&c| starts_afresh(c)),
            bits: -(share + 1e-5 * others.len() as f64).clamp(1e-3, 1.0).log2(),
        }
    }
}

/// A guess at how much of a text one byte is. It decides only which pivot is taken.
fn usual_share(byte: u8) -> f64 {
    match byte {
        b' ' => 0.15,
        b'a'..=b'z' | b'\n' | b'"' => 0.02,
        b'0'..=b'9' | b'_' | b'.' | b',' | b':' | b'-' | b'/' | b'(' | b')' | b'=' | b'\'' => 0.008,
        b'A'..=b'Z' => 0.003,
        _ => 0.001,
    }
}

/// Any character that starts with the same byte as one of a class.
fn by_first_bytes(class: &ClassUnicode) -> Hir {
    let first = |c: char| c.encode_utf8(&mut [0; 4]).as_bytes()[0];
    let firsts = ClassBytes::new(class.iter().map(|it| ClassBytesRange::new(first(it.start()), first(it.end()))));
    let bytes = |low, high| ClassBytes::new([ClassBytesRange::new(low, high)]);
    let of_len = |(more, (low, high)): (usize, (u8, u8))| {
        let mut own = bytes(low, high);
        own.intersect(&firsts);
        let all = std::iter::once(own).chain(std::iter::repeat_n(bytes(0x80, 0xbf), more));
        Hir::concat(all.map(|it| Hir::class(Class::Bytes(it))).collect())
    };
    Hir::alternation(
        [(0, 0x7f), (0xc0, 0xdf), (0xe0, 0xef), (0xf0, 0xff)].into_iter().enumerate().map(of_len).collect(),
    )
}
