//! Tries patterns on each distinct piece of some text, once, and notes the *spots*: the pieces whose [`Verdict`] is not no.

use std::ops::Range;

use tidewrack_spans::query::{Pacer, Pattern, Sweeper, Verdict};
use tidewrack_spans::text::{Abridged, Mode, Number, Reading, Tokenizer, strings};

use super::keys::{Keys, Miner};
use super::{Slices, is_text};
use crate::budget::{Claim, Pace};
use crate::codec::utf8;
use crate::form::{Form, Role};
use crate::search::{Bits, PieceText, Reader, Sweep};
use crate::{Io, Result};

/// A longer piece is left to be read in its value, where there are pauses. Only early formats have any.
const LONGEST: usize = 512 << 10;
/// A piece up to this long is often a whole value.
const SHORT: usize = 256;
/// A bit says whether there is a spot among so many positions.
const GRAIN: u32 = 64;

#[derive(Debug, Default)]
pub(in crate::search) struct Spots {
    /// Where the pieces start that have a match, in order.
    pub(super) sure: Vec<u32>,
    pub(super) doubts: Vec<Doubt>,
    /// Whether one has no token. Only recipes say who holds such a piece.
    pub(super) has_blank: bool,
    grains: Bits,
    /// If values are extracted: the numbers of the keys of all sure pieces, and where those of each end.
    numbers: Vec<u32>,
    ends: Vec<u32>,
    pub(super) keys: Keys,
}

/// A piece that may have a part of a match.
#[derive(Debug)]
pub(super) struct Doubt {
    pub extent: Range<u32>,
    /// Whether a value that has nothing else matches, if that is known.
    pub alone: Option<bool>,
    /// Whether it has many values, so that a run may hold only a part of it.
    pub is_pack: bool,
}

impl Spots {
    /// False only if there is none in a run.
    #[inline]
    pub(super) fn may_be_in(&self, run: &Range<u32>) -> bool {
        self.grains.has_any_in(run.start / GRAIN..run.end.div_ceil(GRAIN))
    }

    pub(super) fn is_sure_of(&self, run: &Range<u32>) -> bool {
        self.sure.get(self.sure.partition_point(|&start| start < run.start)).is_some_and(|&start| start < run.end)
    }

    /// The indexes of the sure pieces that start in a run.
    fn sure_in(&self, run: &Range<u32>) -> Range<usize> {
        let first = self.sure.partition_point(|&start| start < run.start);
        first..first + self.sure[first..].iter().take_while(|&&start| start < run.end).count()
    }

    /// The numbers of their keys.
    pub(super) fn keys_in(&self, run: &Range<u32>) -> &[u32] {
        let Range { start, end } = if self.may_be_in(run) { self.sure_in(run) } else { 0..0 };
        let [start, end] = [start, end].map(|at| at.checked_sub(1).map_or(0, |before| self.ends[before] as usize));
        &self.numbers[start..end]
    }

    pub(super) fn doubts_in(&self, run: &Range<u32>) -> impl Iterator<Item = &Doubt> {
        let first = self.doubts.partition_point(|doubt| doubt.extent.end <= run.start);
        self.doubts[first..].iter().take_while(|doubt| doubt.extent.start < run.end)
    }
}

/// Gives one pattern's verdicts on pieces, in both readings.
pub(super) struct Judge<'a, I: Io> {
    sweeper: Sweeper<'a>,
    slices: Slices<'a, I>,
    tokenizer: Tokenizer,
    decoded: String,
    claim: Claim<'a, I>,
    /// Set if the pattern extracts values. Only the first reading then counts.
    pub miner: Option<Box<Miner<'a, I>>>,
}

impl<'a, I: Io> Judge<'a, I> {
    pub fn new(io: &'a I, pattern: &'a Pattern) -> Option<Self> {
        let (slices, claim, (tokenizer, decoded)) = (Slices::new(io), Claim::empty(io), Default::default());
        let miner = pattern.extracts().then(|| Miner::new(io, pattern).into());
        Some(Judge { sweeper: Sweeper::new(pattern)?, slices, tokenizer, decoded, claim, miner })
    }

    /// The verdict on neighbouring pieces of a value, which `is_cut` before them or after them.
    pub async fn verdict(&mut self, pieces: &[&PieceText<'_>], is_cut: [bool; 2]) -> Result<Verdict> {
        let len = pieces.iter().map(|piece| piece.text.len() + 2).sum::<usize>();
        if len > LONGEST || !pieces.iter().all(|piece| is_text(piece)) {
            return Ok(Verdict::Maybe);
        }
        self.claim.cover(self.sweeper.memory() + 3 * len)?;
        if let Some(miner) = &mut self.miner {
            return miner.verdict((pieces, is_cut), (&mut self.sweeper, &mut self.tokenizer), &mut self.slices).await;
        }
        let mut verdict = Verdict::No;
        for reading in Reading::BOTH {
            self.decoded.clear();
            for (at, piece) in pieces.iter().enumerate() {
                piece.form.read_as(reading).decode(&piece.text, &mut self.tokenizer, &mut self.decoded)?;
                let goes_on = at + 1 < pieces.len() || is_cut[1] || !self.decoded.ends_with('\\');
                if reading == Reading::Second && goes_on && is_ragged(&self.decoded) {
                    return Ok(Verdict::Maybe);
                }
            }
            self.slices.spent(100 + len, 0).await?;
            verdict = verdict.max(self.sweeper.verdict(&self.decoded, is_cut, &mut self.slices).await?);
            if verdict == Verdict::Sure || !self.decoded.contains('\\') {
                break;
            }
        }
        Ok(verdict)
    }

    /// The verdict on any piece by itself.
    async fn verdict_on(&mut self, piece: &PieceText<'_>) -> Result<Verdict> {
        if piece.form.mode() == Mode::NUMBERS {
            let most = if self.miner.is_some() { 0 } else { usize::MAX };
            for integer in Number::integers(utf8(&piece.text)?).take(most) {
                if self.sweeper.verdict(integer, [false; 2], &mut self.slices).await? == Verdict::Sure {
                    return Ok(Verdict::Sure);
                }
            }
            return Ok(Verdict::No);
        }
        if may_be_skeleton(piece) && utf8(&piece.text).is_err() || self.lacks_words(piece).await? {
            return Ok(Verdict::No);
        }
        self.verdict(&[piece], [true; 2]).await
    }

    /// A stand-in has other characters than its value, but the same tokens. So only those can rule it out.
    async fn lacks_words(&mut self, piece: &PieceText<'_>) -> Result<bool> {
        let is_told = piece.form.role() == Role::StandIn && Abridged::is_whole(&piece.text);
        let Some(words) = self.sweeper.words().filter(|_| is_told) else { return Ok(false) };
        self.claim.cover(self.sweeper.memory() + 8 * piece.text.len())?;
        let mut list = vec![b'\n'];
        self.tokenizer.tokens(utf8(&piece.text)?, piece.form.mode(), |token| {
            list.extend_from_slice(token);
            list.push(b'\n');
        });
        self.slices.spent(100 + 5 * piece.text.len(), 0).await?;
        Ok(words.find(&list, 0).is_none())
    }

    fn is_blank(&mut self, piece: &PieceText) -> Result<bool> {
        let mut is_blank = piece.extent.len() == 1;
        if is_blank {
            self.tokenizer.tokens(utf8(&piece.text)?, piece.form.mode(), |_| is_blank = false);
        }
        Ok(is_blank)
    }
}

/// Whether a piece's second reading may be another in its value, where its last backslashes could escape a quote.
fn is_ragged(second_reading: &str) -> bool {
    second_reading.ends_with('\\') || second_reading.ends_with("\\\"")
}

fn may_be_skeleton(piece: &PieceText) -> bool {
    piece.extent.len() == 1 && piece.form == Form::default()
}

/// What some pieces say, as the texts that are sifted.
#[derive(Default)]
struct Readings {
    tokenizer: Tokenizer,
    decoded: String,
    /// The index of each text's piece, and where it is in `decoded`, unless it is the piece as it is stored.
    texts: Vec<(usize, Option<Range<usize>>)>,
    /// The pieces that must be judged whatever the sieve says.
    odd: Vec<usize>,
}

impl Readings {
    fn add(&mut self, at: usize, piece: &PieceText) -> Result<()> {
        match (piece.form.role(), piece.form.mode()) {
            (Role::Place | Role::Bytes, _) => {}
            (Role::StandIn, _) => self.odd.push(at),
            _ if piece.text.len() > LONGEST => self.odd.push(at),
            (_, Mode::NUMBERS) => self.add_integers(at, utf8(&piece.text)?),
            (_, Mode::STRINGS) => {
                for (value, mode) in strings(utf8(&piece.text)?) {
                    match mode {
                        Mode::NUMBERS => self.add_integers(at, value),
                        _ => self.add_text(at, Form::new(mode, false, None), value.as_bytes())?,
                    }
                }
            }
            _ if !piece.form.has_quotes() && memchr::memchr2(b'\\', 0x1b, &piece.text).is_none() => {
                self.texts.push((at, None))
            }
            _ if may_be_skeleton(piece) && utf8(&piece.text).is_err() => {}
            _ => self.add_text(at, piece.form, &piece.text)?,
        }
        Ok(())
    }

    fn add_integers(&mut self, at: usize, piece: &str) {
        for integer in Number::integers(piece) {
            self.decoded.push_str(integer);
            self.texts.push((at, Some(self.decoded.len() - integer.len()..self.decoded.len())));
        }
    }

    fn add_text(&mut self, at: usize, form: Form, text: &[u8]) -> Result<()> {
        for reading in Reading::BOTH {
            let start = self.decoded.len();
            form.read_as(reading).decode(text, &mut self.tokenizer, &mut self.decoded)?;
            self.texts.push((at, Some(start..self.decoded.len())));
            let decoded = &self.decoded[start..];
            self.odd.extend((reading == Reading::Second && is_ragged(decoded)).then_some(at));
            if !decoded.contains('\\') {
                break;
            }
        }
        Ok(())
    }
}

/// One pass over some text for several patterns.
struct Pass<'p, 'a, 'c, I: Io> {
    judges: &'p mut [Judge<'a, I>],
    spots: Vec<Spots>,
    claim: &'p mut Claim<'c, I>,
    skips_twins: bool,
    readings: Readings,
    scratch: Claim<'a, I>,
    pace: Pace,
}

impl<I: Io> Sweep for Pass<'_, '_, '_, I> {
    async fn look(&mut self, pieces: &[PieceText<'_>]) -> Result<()> {
        let Pass { judges, spots, claim, skips_twins, readings, scratch, pace } = self;
        scratch.cover(pieces.iter().map(|piece| 128 + 3 * piece.text.len().min(LONGEST)).sum())?;
        readings.decoded.clear();
        readings.texts.clear();
        readings.odd.clear();
        let is_needed = |piece: &PieceText| !*skips_twins || piece.form == piece.form.read_as(Reading::First);
        pieces
            .iter()
            .enumerate()
            .filter(|(_, piece)| is_needed(piece))
            .try_for_each(|(at, piece)| readings.add(at, piece))?;
        scratch.cover(64 * readings.texts.len() + readings.decoded.capacity())?;
        pace.spent(30 * readings.texts.len() + 2 * readings.decoded.len()).await;
        let texts = Vec::from_iter(readings.texts.iter().map(|(at, place)| match place {
            Some(place) => &readings.decoded.as_bytes()[place.clone()],
            None => &pieces[*at].text[..],
        }));
        for (judge, spots) in judges.iter_mut().zip(spots) {
            let mut passed = readings.odd.clone();
            pace.spent(judge.sweeper.sift(&texts, |text| passed.push(readings.texts[text].0))).await;
            judge.claim.cover(judge.sweeper.memory())?;
            passed.sort_unstable();
            passed.dedup();
            for piece in passed.into_iter().map(|at| &pieces[at]) {
                match judge.verdict_on(piece).await? {
                    Verdict::No => continue,
                    Verdict::Sure => {
                        claim.reserve(&mut spots.sure, 1)?;
                        spots.sure.push(piece.extent.start);
                        if let Some(miner) = &judge.miner {
                            claim.reserve(&mut spots.numbers, miner.last.len())?;
                            claim.reserve(&mut spots.ends, 1)?;
                            spots.numbers.extend(&miner.last);
                            spots.ends.push(spots.numbers.len() as u32);
                        }
                    }
                    Verdict::Maybe => {
                        let mut alone = None;
                        if piece.text.len() <= SHORT && judge.miner.is_none() {
                            let verdict = judge.verdict(&[piece], [false; 2]).await?;
                            alone = (verdict != Verdict::Maybe).then_some(verdict == Verdict::Sure);
                        }
                        claim.reserve(&mut spots.doubts, 1)?;
                        let is_pack = piece.form.mode() == Mode::STRINGS;
                        spots.doubts.push(Doubt { extent: piece.extent.clone(), alone, is_pack });
                    }
                }
                spots.has_blank = spots.has_blank || judge.is_blank(piece)?;
            }
        }
        Ok(())
    }
}

/// Each judge's spots among the pieces that overlap some positions. They are added to `claim`.
///
/// Every piece is read both ways. So if the positions have `whole_values`, the twins in their second readings are passed over.
/// They always are if values are extracted.
pub(super) async fn find<'a, R: Reader>(
    reader: &'a R,
    judges: &mut [Judge<'a, R::Io>],
    (ranges, whole_values): (&[Range<u32>], bool),
    claim: &mut Claim<'_, R::Io>,
) -> Result<Vec<Spots>> {
    let (spots, (readings, pace)) = (judges.iter().map(|_| Spots::default()).collect(), Default::default());
    let skips_twins = whole_values || judges.iter().all(|judge| judge.miner.is_some());
    let mut pass = Pass { judges, spots, claim, skips_twins, readings, scratch: Claim::empty(reader.io()), pace };
    reader.sweep(ranges, &mut pass).await?;
    let Pass { judges, mut spots, claim, mut pace, .. } = pass;
    for (spots, miner) in spots.iter_mut().zip(judges).filter_map(|(spots, it)| Some((spots, it.miner.as_mut()?))) {
        claim.grow(miner.claim.bytes())?;
        (spots.keys, miner.last) = (std::mem::take(&mut miner.keys), Vec::new());
        miner.claim.clear();
    }
    for Spots { sure, doubts, grains, .. } in &mut spots {
        let end = sure.last().map(|&start| start + 1).max(doubts.last().map(|doubt| doubt.extent.end)).unwrap_or(0);
        claim.grow((end / GRAIN / 8) as usize)?;
        *grains = Bits::with_size(end.div_ceil(GRAIN));
        sure.iter().for_each(|&start| _ = grains.insert(start / GRAIN));
        let grains_of = |Doubt { extent, .. }: &Doubt| extent.start / GRAIN..extent.end.min(end).div_ceil(GRAIN);
        doubts.iter().for_each(|doubt| grains.fill(grains_of(doubt)));
        pace.spent(3 * (sure.len() + doubts.len())).await;
    }
    Ok(spots)
}
