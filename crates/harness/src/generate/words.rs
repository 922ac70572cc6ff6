//! The vocabulary, and which word follows which.
//!
//! Words are ranks. The first 8,192 follow Zipf's law with exponent 1; the tail has exponent 1.6 and no end, so the
//! vocabulary grows with the corpus as Heaps' law says. Independent draws would make nearly every pair of words
//! unique and every segment's word pairs alike, so most words come from a fixed list of successors of the one or two
//! words before, and some repeat a run from earlier in the same text.

use std::sync::LazyLock;

use crate::rng::{Rng, mix};

const HEAD: usize = 8192;
const TAIL_SHARE: f64 = 0.07;
const TABLE_BITS: u32 = 17;

const ENGLISH: &str = "the to a of and in is for that it with this you on be as are not or if from by we i an can will \
    have file at has was but error should your all use when which test no there code function data so one new do value \
    need then name more user now out up also any these been would only into first let run each they what like how some \
    time other here line make set get return may check type see its using after output call method does same than list \
    because change request result found two add issue before could where just must between case string default object \
    path following number tool please our class message were about update import over through failed read without \
    create input both still while field already model next last server find want key system making work example \
    current response version order status them most such well since way being available based either write instead \
    given search start end used again why might under service table account information details option missing valid \
    expected process support try connection package module build config task step note fix provide help reason point \
    different every another specific within during however correct handle index query cache timeout limit count size \
    item client access source target state event record date text page format command directory project original empty \
    required possible existing multiple single local remote open close send receive remove delete replace contains \
    returns needs seems looks means shows called passed added changed updated created retry reset peer invalid unknown \
    permission denied memory thread network database customer payment policy report summary question answer problem";

const SYLLABLES: [&str; 64] = [
    "ta", "re", "in", "con", "al", "er", "de", "ti", "on", "ma", "es", "pro", "li", "an", "ver", "so", "ca", "men",
    "or", "di", "ne", "ter", "lo", "ex", "par", "mi", "at", "su", "ble", "ro", "en", "fi", "tra", "po", "ic", "se",
    "com", "na", "ul", "gen", "vi", "ar", "sto", "be", "ad", "ku", "pla", "ho", "ing", "ze", "for", "wa", "ob", "chi",
    "du", "ly", "gra", "pe", "um", "sha", "ja", "qui", "mo", "ent",
];

/// A word padded to a fixed size, which makes copying it one instruction.
#[derive(Clone, Copy)]
struct Spelling([u8; 15], u8);

struct Tables {
    /// The inverse of the head's distribution; `HEAD` stands for the tail.
    ranks: Vec<u16>,
    spellings: Vec<Spelling>,
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let weight = |rank: usize| 1.0 / (rank as f64 + 2.0);
    let scale = f64::from(1 << TABLE_BITS) * (1.0 - TAIL_SHARE) / (0..HEAD).map(weight).sum::<f64>();
    let (mut ranks, mut filled) = (Vec::new(), 0.0);
    for rank in 0..HEAD {
        filled += weight(rank) * scale;
        ranks.resize(filled as usize, rank as u16);
    }
    ranks.resize(1 << TABLE_BITS, HEAD as u16);
    let mut english = ENGLISH.split_whitespace();
    let spelling = |rank: usize| {
        let mut word = Vec::new();
        match english.next() {
            Some(real) => word.extend_from_slice(real.as_bytes()),
            None => invent(rank as u32, &mut word),
        }
        let len = word.len() as u8;
        word.resize(15, 0);
        Spelling(std::array::from_fn(|i| word[i]), len)
    };
    Tables { ranks, spellings: (0..HEAD).map(spelling).collect() }
});

fn invent(mut rank: u32, out: &mut Vec<u8>) {
    while rank > 0 {
        out.extend_from_slice(SYLLABLES[rank as usize % 64].as_bytes());
        rank /= 64;
    }
}

/// The rank that some random bits stand for.
#[inline]
pub fn rank(bits: u64) -> u32 {
    let head = TABLES.ranks[(bits >> (64 - TABLE_BITS)) as usize];
    if usize::from(head) < HEAD {
        return u32::from(head);
    }
    let unit = (f64::from(bits as u32) + 1.0) / 4_294_967_296.0;
    (HEAD as f64 * unit.powf(-1.0 / 0.6)) as u32
}

/// Appends a word in lower-case ASCII.
#[inline]
pub fn spell(rank: u32, out: &mut Vec<u8>) {
    match TABLES.spellings.get(rank as usize) {
        Some(Spelling(letters, len)) => {
            let end = out.len() + usize::from(*len);
            out.extend_from_slice(letters);
            out.truncate(end);
        }
        None => invent(rank, out),
    }
}

/// The state of one text: its latest words, and any run of them that is being repeated.
pub struct Chain {
    recent: [u32; 256],
    written: usize,
    repeat_from: usize,
    repeat_left: u32,
}

impl Chain {
    /// The start of a text.
    pub fn new(rng: &mut Rng) -> Chain {
        Chain { recent: [rank(rng.bits()); 256], written: 2, repeat_from: 0, repeat_left: 0 }
    }

    /// The next word.
    #[inline]
    pub fn word(&mut self, rng: &mut Rng) -> u32 {
        let back = |n: usize| u64::from(self.recent[self.written.wrapping_sub(n) % 256]);
        let bits = rng.bits();
        // Which successor: the first half of the time, and each doubling of the list half as often again.
        let successor = (bits >> 32) & ((1 << (bits >> 8 | 1 << 12).trailing_zeros()) - 1);
        let word = match bits & 0xFF {
            _ if self.repeat_left > 0 => {
                self.repeat_left -= 1;
                self.repeat_from += 1;
                self.recent[self.repeat_from % 256]
            }
            0..28 if self.written > 16 => {
                self.repeat_from = self.written - 8 - (bits >> 32) as usize % (self.written - 8).min(240);
                self.repeat_left = (bits >> 8) as u32 % 7;
                self.recent[self.repeat_from % 256]
            }
            0..100 => rank(mix(back(1) << 32 ^ back(2) << 8 ^ (successor & 3) ^ 1 << 63)),
            100..208 => rank(mix(back(1) << 32 ^ (successor + 1))),
            _ => rank(rng.bits()),
        };
        self.recent[self.written % 256] = word;
        self.written += 1;
        word
    }
}
