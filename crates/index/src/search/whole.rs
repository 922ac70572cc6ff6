//! Reads the values of spans and resources from their messages, for what their terms and pieces don't tell.

use tidewrack_spans::otlp::{Origin, Span, Value};
use tidewrack_spans::query::{Extractor, Fields, Picked, Picker};

use super::Reader;
use super::fetch::messages;
use super::inspect::Slices;
use super::selection::Needed;
use crate::budget::{Claim, Pace};
use crate::codec::corrupt;
use crate::progress::Stint;
use crate::recipe::{Owner, Run, SKELETON};
use crate::{Error, Result};

/// About how many bytes of messages are in memory together.
const GROUP_BYTES: usize = 16 << 20;

/// The owners that are to be read, each with a guess at its size, and the fields whose text is needed of them.
#[derive(Debug, Default)]
pub(crate) struct Whole(Vec<(Owner, usize)>, Needed);

/// Looks at the values that are read, and may pause inside one.
pub(super) trait Visitor: Send {
    /// Takes a value of the owner with this index, and returns about how many nanoseconds that took since it last paused.
    fn look(&mut self, owner: usize, picked: Picked<'_>) -> impl Future<Output = Result<usize>> + Send;
}

/// A visitor that never pauses.
struct Each<F>(F);

impl<F: FnMut(usize, usize, &str, Value) -> Result<usize> + Send> Visitor for Each<F> {
    async fn look(&mut self, owner: usize, Picked { at, field, value, .. }: Picked<'_>) -> Result<usize> {
        self.0(owner, at, field, value)
    }
}

/// A skeleton that stands alone is mostly keys and ids. If a guess is far too low, the read is tried again in smaller groups.
fn size(owner: Owner, runs: &[Run], needed: &Needed) -> usize {
    let skeleton = if needed.is_all() || runs.iter().rev().nth(1).is_some_and(|run| run.field == SKELETON) {
        64 << 10
    } else {
        1 << 10
    };
    let text = |run: &Run| if needed.has(owner, run) { 8 * run.len as usize } else { 0 };
    runs.iter().map(|run| if run.field == SKELETON { skeleton } else { 64 + text(run) }).sum()
}

impl Whole {
    pub async fn of(reader: &impl Reader, owners: &[Owner]) -> Result<Whole> {
        Whole::for_only(reader, owners, &Needed::default()).await
    }

    pub(super) async fn for_only(reader: &impl Reader, owners: &[Owner], needed: &Needed) -> Result<Whole> {
        let mut whole = Whole(owners.iter().map(|&owner| (owner, 0)).collect(), needed.clone());
        let add = |index: usize, _, runs: &[Run]| {
            whole.0[index].1 += size(owners[index], runs, needed);
            Ok(())
        };
        reader.visit_recipes(owners, add).await?;
        Ok(whole)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn owners(&self) -> impl Iterator<Item = Owner> {
        self.0.iter().map(|&(owner, _)| owner)
    }

    /// Notes the next part of an owner's recipe, and returns the owner's index.
    pub fn add(&mut self, owner: Owner, is_first_part: bool, runs: &[Run]) -> usize {
        self.0.extend(is_first_part.then_some((owner, 0)));
        let index = self.0.len() - 1;
        self.0[index].1 += size(owner, runs, &self.1);
        index
    }

    /// Calls `each` with the values of some fields, in order, each after the index of its owner and that of its fields.
    pub async fn visit(
        &self,
        reader: &impl Reader,
        fields: &[&Fields],
        mut each: impl FnMut(usize, usize, Value) -> Result<()> + Send,
    ) -> Result<()> {
        let each = |owner, at, _: &str, value: Value| each(owner, at, value).map(|()| 0);
        self.visit_named(reader, fields, each).await
    }

    /// The same, with each value's field. `each` returns about how many nanoseconds it took.
    pub async fn visit_named(
        &self,
        reader: &impl Reader,
        fields: &[&Fields],
        each: impl FnMut(usize, usize, &str, Value) -> Result<usize> + Send,
    ) -> Result<()> {
        self.show(reader, fields, &mut Each(each)).await.map(drop)
    }

    /// The same for a visitor. It returns the indexes of the spans that have no status message.
    pub(super) async fn show(
        &self,
        reader: &impl Reader,
        fields: &[&Fields],
        visitor: &mut impl Visitor,
    ) -> Result<Vec<usize>> {
        let (mut index, mut pace, mut lacking) = (0, Pace::default(), Vec::new());
        // Sizes are guessed from tokens, of which a large value may have few. A group that does not fit makes the rest smaller.
        let mut most = usize::MAX;
        let mut extractors = Vec::from_iter(fields.iter().map(|it| it.pattern().map(Extractor::new)));
        let (mut slices, mut decoding) = (Slices::new(reader.io()), Claim::empty(reader.io()));
        let mut stint = Stint::new(reader.io(), self.0.iter().map(|(_, size)| size).sum());
        while let Some(((first, size), later)) = self.0[index..].split_first() {
            let mut bytes = *size;
            let fitting = later.iter().take(most - 1).take_while(|(_, size)| {
                bytes += size;
                bytes <= GROUP_BYTES
            });
            let owners: Vec<Owner> = std::iter::once(*first).chain(fitting.map(|(owner, _)| *owner)).collect();
            let (mut claim, mut picking) = (Claim::empty(reader.io()), Claim::empty(reader.io()));
            let messages = match messages(reader, &owners, &self.1, &mut claim).await {
                Err(Error::Outgrown(_)) if owners.len() > 1 => {
                    most = owners.len().div_ceil(8);
                    continue;
                }
                messages => messages?,
            };
            for (owner, message) in owners.iter().zip(messages) {
                let (span, origin);
                let mut picker = if let Owner::Span(_) = owner {
                    span = Span::saved(message.bytes).map_err(|_| corrupt("a span is invalid"))?;
                    Picker::of_span(&span, fields)
                } else {
                    origin = Origin::saved(message.bytes.slice(..message.resource_len.min(message.bytes.len())));
                    Picker::of_origin(&origin, fields)
                };
                while let Some((mut nanos, picked)) = picker.step() {
                    match picked.map(|picked| (picked, &mut extractors[picked.at])) {
                        Some((picked, Some(extractor))) => {
                            let len = if let Value::Text { text, .. } = picked.value { text.len() } else { 0 };
                            decoding.cover(fields.len() * (extractor.memory() + 2 * len))?;
                            extractor.begin(picked.value);
                            while let Some(text) = extractor.next(&mut slices).await? {
                                let value = Value::Text { text, at: 0 };
                                pace.spent(visitor.look(index, Picked { value, ..picked }).await? + text.len()).await;
                            }
                            nanos += len;
                        }
                        Some((picked, None)) => nanos += visitor.look(index, picked).await?,
                        None => {}
                    }
                    picking.cover(picker.memory())?;
                    pace.spent(nanos).await;
                }
                lacking.extend(picker.lacks_status_message().then_some(index));
                stint.add(self.0[index].1);
                index += 1;
            }
        }
        Ok(lacking)
    }
}
