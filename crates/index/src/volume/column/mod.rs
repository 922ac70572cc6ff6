//! Makes a segment's column from its lists, its map and its recipes. It reads no text.
//!
//! 1. The recipes give the [`links`], and the map gives the [`cells`], from which sets are made, and the [`shared`] text.
//! 2. A pass over all [`words`] makes their records, and notes each position's word in [`classes`].
//! 3. A pass over the frequent words splits the heavy ones into [`grams`], and extends all to [`phrases`].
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
mod survey;
mod words;

use std::ops::Range;

use bytes::Bytes;

use self::cells::Cells;
use self::classes::{Classes, Id};
use self::grams::Splitter;
use self::held::Held;
use self::links::Links;
use self::owners::Owners;
use self::records::{Kept, Recorder};
use self::shared::Shared;
use self::words::Words;
use super::cipher::Cipher;
use super::guide::{Guide, IndexWriter};
use super::key::Key;
use super::table::{PartWriter, WRITE};
use super::vocabulary::{FREQUENT, Vocabulary, may_be_left_out};
use super::{Volume, corrupt};
use crate::budget::Pace;
use crate::search::Opened;
use crate::segment::SegmentReader;
use crate::term::Term;
use crate::threshold::Threshold;
use crate::{Dead, Error, Io, Object, Output, Part, Result, Reuse, Segment};

/// A word like an id is left out if it has fewer positions, and none in shared text. Such words are most of all, and the directories
/// find them.
const LEAST_ID: Threshold = Threshold::new(16, 0);
/// The least positions of a word that has a set.
const WORD_SET: Threshold = Threshold::new(64, 1);

impl Volume {
    /// Whether a segment can have a column.
    pub fn suits(segment: &Segment) -> bool {
        [Part::Secret, Part::Slots].into_iter().all(|part| segment.parts.has(part)) && !segment.has_notes()
    }

    /// About the most memory that [`Volume::column`] takes. It claims more if a segment's shape needs it.
    pub fn column_memory(segment: &Segment) -> usize {
        let (positions, holders) = (segment.layout.positions as usize, segment.layout.resident_len as usize);
        let while_splitting = 2 * positions + 7 * positions / 8 + 4 * holders;
        let buffers = 2 * words::ROUND.usual.min(segment.object.len) as usize + 8 * WRITE;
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
        let (cipher, seal) = Cipher::new(secret, nonce.to_le_bytes());
        let stored = match like {
            Some(volume) => Guide::open(io, volume, Reuse::Never).await?.vocabulary.to_vec(),
            None => Box::pin(survey::survey(&reader)).await?,
        };
        let (vocabulary, mut index) = (Vocabulary::read(&stored)?, IndexWriter::new());
        if !slotted.has_map() {
            // Its record can't tell that, so it gets a column that no count uses.
            return index.finish(&stored, &[seal], out).await;
        }

        let owners = Box::pin(Owners::read(&reader, slotted)).await?;
        let links = Box::pin(Links::find(&reader, &owners)).await?;
        let cells = Box::pin(Cells::read(&reader, slotted, &owners)).await?;
        let shared = Shared::new(&cells, &owners, &links.knots, reader.positions()).await?;
        let mut recorder = Recorder::new(&cipher, cells, shared, owners.standing.clone(), reader.positions());
        drop(owners);

        let (mut classes, mut writer) =
            (Classes::new(io, reader.positions(), vocabulary.classes())?, PartWriter::new());
        let (held, Frequent { words: frequent, keys }) =
            Box::pin(all_words(&reader, vocabulary, &mut classes, &mut recorder)).await?;
        held.write((&mut writer, out)).await?;
        let mut words = Words::only(&reader, frequent.iter().map(|(term, _)| term));
        let mut splitter = Splitter::new(vocabulary, (&classes, &keys), &mut recorder, (&mut writer, out));
        for (term, id) in &frequent {
            splitter.add(*id, words.find(term).await?).await?;
        }
        let phrases = splitter.phrases.held;
        let is_misfit = like.is_some() && recorder.is_misfit(reader.positions());
        drop((words, recorder));
        Box::pin(links.write(&classes, &cipher, (&mut writer, out))).await?;
        phrases.write((&mut writer, out)).await?;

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
    vocabulary: Vocabulary<'_>,
    classes: &mut Classes<'_, I>,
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
        } else if !is_heavy
            && positions.len() < LEAST_ID.get()
            && may_be_left_out(&term)
            && !recorder.is_any_shared(positions)
        {
            continue;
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
        }
        classes.note(id.unwrap_or(class), positions).await;
        let has_set = is_heavy || positions.len() >= WORD_SET.get();
        let kept = Kept { has_list: !is_heavy, has_set, may_be_heavy: true };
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
