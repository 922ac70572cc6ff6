//! Makes a segment's column from its lists, its map and its recipes. It reads no text.
//!
//! 1. The recipes give the [`links`] and the [`sides`], and the map gives the [`cells`], from which sets are made, and the [`shared`] text.
//! 2. A pass over all [`words`] makes their records, and notes each position's word in [`classes`].
//! 3. A pass over the frequent words splits the heavy ones into [`grams`], and extends all to [`phrases`].
//! 4. A pass over the classes finds where else the [`windows`] of the shared text are.
//!
//! Without a vocabulary, a [`survey`] comes first.

mod cells;
mod classes;
mod grams;
mod held;
mod links;
mod owners;
mod phrases;
mod records;
mod shared;
mod sides;
mod survey;
mod windows;
mod words;

use std::ops::Range;

use bytes::Bytes;

use self::cells::Cells;
use self::classes::{Classes, Id};
use self::grams::Splitter;
use self::held::Held;
use self::links::Links;
use self::owners::Owners;
use self::records::{Kept, Recorder, Tallied};
use self::shared::{MOST_SHARED, Shared};
use self::sides::Sides;
use self::words::{Words, is_rare_id};
use super::cipher::Cipher;
use super::guide::{Guide, IndexWriter, Seal};
use super::key::Key;
use super::table::{PartWriter, WRITE};
use super::vocabulary::{FREQUENT, Vocabulary};
use super::{Volume, corrupt};
use crate::budget::Pace;
use crate::search::Opened;
use crate::segment::SegmentReader;
use crate::term::Term;
use crate::threshold::Threshold;
use crate::{Dead, Error, Io, Object, Output, Part, Result, Reuse, Segment};

/// Rare ids are left out, unless they are in shared text, or the segment has so many bytes of input for each. The directories find them too,
/// but a passage with one is then left to its segment.
const BYTES_PER_ID: Threshold<u64> = Threshold::new(5 << 10, 20);
/// The least positions of a word that has a set.
const WORD_SET: Threshold = Threshold::new(64, 1);

impl Volume {
    /// Whether a segment can have a column.
    pub fn suits(segment: &Segment) -> bool {
        [Part::Secret, Part::Slots].into_iter().all(|part| segment.parts.has(part))
            && !segment.parts.has(Part::Noise)
            && !segment.has_notes()
    }

    /// About the most memory that [`Volume::column`] takes. It claims more if a segment's shape needs it.
    pub fn column_memory(segment: &Segment) -> usize {
        let (positions, holders) = (segment.layout.positions as usize, segment.layout.resident_len as usize);
        let while_splitting = 2 * positions + 7 * positions / 8 + 6 * holders;
        let for_windows = 80 * positions.min(MOST_SHARED as usize);
        let buffers = for_windows.max(2 * words::ROUND.usual.min(segment.object.len) as usize) + 8 * WRITE;
        while_splitting.max(24 * holders) + 64 * segment.spans as usize + segment.layout.footer_len as usize + buffers
    }

    /// Writes the column of a segment that [suits](Volume::suits), with the vocabulary of another volume, or else with its own. The
    /// nonce must be new. The column lasts as long as the segment's object, whatever rows die meanwhile.
    pub async fn column(
        io: &impl Io,
        segment: &Segment,
        like: Option<&Volume>,
        nonce: u64,
        out: &mut impl Output,
    ) -> Result<Volume> {
        let (io, segment) = (&Uncached(io), Segment { dead: Dead::default(), ..segment.clone() });
        let reader = SegmentReader::open_with(io, &segment, 0, Reuse::Never).await?;
        let (true, Some(secret), Some(slotted)) =
            (Volume::suits(&segment), reader.footer.part(Part::Secret), reader.slotted())
        else {
            return Err(Error::UnknownFormat("a column takes a segment with a secret and slots".into()));
        };
        // Both are slices of the footer.
        let end = reader.resident(&(segment.object.len - 1..segment.object.len)).unwrap_or_default();
        let distance = end.as_ptr_range().end.addr().wrapping_sub(secret.as_ptr().addr()) as u32;
        let has_all_ids = Box::pin(Words::guess_rare_ids(&reader)).await? <= segment.input_bytes / BYTES_PER_ID.get();
        let (cipher, seal) = Cipher::new(secret, (distance, has_all_ids), nonce.to_le_bytes());
        let stored = match like {
            Some(volume) => Guide::open(io, volume, Reuse::Never).await?.vocabulary.to_vec(),
            None => Box::pin(survey::survey(&reader)).await?,
        };
        let (vocabulary, mut index) = (Vocabulary::read(&stored)?, IndexWriter::new());
        if !slotted.has_map() {
            // Its record can't tell that, so it gets a column that no count uses.
            return index.finish(&stored, &[Seal::default()], out).await;
        }

        let owners = Box::pin(Owners::read(&reader, slotted)).await?;
        let mut links = Box::pin(Links::find(&reader, &owners)).await?;
        let mut sides = Box::pin(Sides::choose(&reader, std::mem::take(&mut links.tokens))).await?;
        let cells = Box::pin(Cells::read((&reader, slotted), &owners, &sides)).await?;
        let mut shared = Shared::new(&cells, &owners, &links.knots, reader.positions()).await?;
        let standing = Some(owners.standing.clone()).filter(|standing| standing.count() < reader.rows() as usize);
        let labels = slotted.labels()?.into_iter().map(|(slots, _)| slots).collect();
        let mut recorder =
            Recorder::new(&cipher, cells, Tallied { standing, labels, tiers: sides.tiers }, reader.positions());
        drop(owners);

        let (mut classes, mut writer) =
            (Classes::new(io, reader.positions(), vocabulary.classes())?, PartWriter::new());
        let (held, Frequent { words: frequent, keys }) =
            Box::pin(all_words(&reader, (vocabulary, has_all_ids), (&mut classes, &mut shared), &mut recorder)).await?;
        held.write((&mut writer, out)).await?;
        let mut words = Words::only(&reader, frequent.iter().map(|(term, _)| term));
        let mut splitter = Splitter::new(vocabulary, (&classes, &keys), &mut recorder, (&mut writer, out));
        for (term, id) in &frequent {
            splitter.add(*id, words.find(term).await?).await?;
        }
        let mut held = splitter.phrases.held;
        let is_misfit = like.is_some() && recorder.is_misfit(reader.positions());
        drop((words, recorder));
        Box::pin(links.add_to((&classes, &mut shared), &cipher, &mut held)).await?;
        Box::pin(windows::add_windows(&shared, (&classes, &keys), &cipher, &mut held)).await?;
        cipher.apply(Key::SIDES, &mut sides.stored);
        held.add((Key::SIDES, &sides.stored))?;
        held.write((&mut writer, out)).await?;

        if let Some((records, list)) = writer.finish(out).await? {
            index.add(records, &list)?;
        }
        Ok(Volume { is_misfit, ..index.finish(&stored, &[seal], out).await? })
    }
}

/// The words that have ids of their own.
struct Frequent {
    /// In order.
    words: Vec<(Term, Id)>,
    /// By id.
    keys: Vec<Key>,
}

/// Makes the words' records, and notes where each stands.
async fn all_words<'a, I: Io>(
    reader: &SegmentReader<'a, I>,
    (vocabulary, has_all_ids): (Vocabulary<'_>, bool),
    (classes, shared): (&mut Classes<'_, I>, &mut Shared<'_, I>),
    recorder: &mut Recorder<'_, I>,
) -> Result<(Held<'a, I>, Frequent)> {
    let (mut words, mut held, mut pace) = (Words::all(reader), Held::new(reader.io), Pace::default());
    let (mut frequent, mut last_heavy) =
        (Frequent { words: Vec::new(), keys: vec![Key::default(); vocabulary.classes()] }, 0);
    while let Some((term, positions)) = words.next().await? {
        pace.spent(300).await;
        let key = Key::word(&term);
        let class = vocabulary.class(key);
        let is_heavy = vocabulary.is_heavy(&[class]);
        if is_heavy && std::mem::replace(&mut last_heavy, class) >= class {
            return Err(corrupt("its heavy words are out of order"));
        }
        let id = if is_heavy {
            Some(class)
        } else {
            (positions.len() >= FREQUENT.get()).then(|| classes.add_id(class)).flatten()
        };
        if let Some(id) = id {
            frequent.words.push((term, id));
            frequent.keys.resize(frequent.keys.len().max(usize::from(id) + 1), key);
            frequent.keys[usize::from(id)] = key;
        } else if !shared.note(key, positions) && !has_all_ids && is_rare_id(&term, positions) {
            continue;
        }
        classes.note(id.unwrap_or(class), positions).await;
        let has_set = is_heavy || positions.len() >= WORD_SET.get();
        let kept = Kept { has_list: !is_heavy, has_set, is_heavy, may_be_heavy: true };
        recorder.records(key, positions, kept).await?.try_for_each(|record| held.add(record))?;
    }
    Ok((held, frequent))
}

/// Reads a segment as a search would, but leaves nothing in the caches.
struct Uncached<'a, I>(&'a I);

impl<I: Io> Io for Uncached<'_, I> {
    fn read(&self, object: Object, ranges: &[Range<u64>], _: Reuse) -> impl Future<Output = Result<Vec<Bytes>>> + Send {
        self.0.read(object, ranges, Reuse::Never)
    }

    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        self.0.lacks(object, range)
    }

    fn claim(&self, bytes: usize) -> Result<()> {
        self.0.claim(bytes)
    }

    fn insist(&self, bytes: usize) -> Result<()> {
        self.0.insist(bytes)
    }

    fn release(&self, bytes: usize) {
        self.0.release(bytes);
    }
}
