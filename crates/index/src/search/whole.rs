//! Reads the values of spans and resources from their messages, for what their terms and pieces don't tell.

use tidewrack_spans::otlp::Value;

use super::Reader;
use super::fetch::messages;
use crate::Result;
use crate::budget::{Claim, Pace};
use crate::recipe::{Owner, Run, SKELETON};

/// About how many bytes of messages are in memory together.
const GROUP_BYTES: usize = 16 << 20;

/// The owners that are to be read, each with a guess at its size.
#[derive(Debug, Default)]
pub(super) struct Whole(Vec<(Owner, usize)>);

fn size(runs: &[Run]) -> usize {
    runs.iter().map(|run| if run.field == SKELETON { 64 << 10 } else { 64 + 8 * run.len as usize }).sum()
}

impl Whole {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Notes the next part of an owner's recipe, and returns the owner's index.
    pub fn add(&mut self, owner: Owner, is_first_part: bool, runs: &[Run]) -> usize {
        self.0.extend(is_first_part.then_some((owner, 0)));
        let index = self.0.len() - 1;
        self.0[index].1 += size(runs);
        index
    }

    /// Calls `each` with every value, in order: with its owner's index, and with what `select` made of its field.
    pub async fn visit<T: Copy + Default + Send>(
        &self,
        reader: &impl Reader,
        select: impl Fn(&str) -> T + Send,
        mut each: impl FnMut(usize, T, Value) -> Result<()> + Send,
    ) -> Result<()> {
        let (mut index, mut pace) = (0, Pace::default());
        while let Some(((first, size), later)) = self.0[index..].split_first() {
            let mut bytes = *size;
            let fitting = later.iter().take_while(|(_, size)| {
                bytes += size;
                bytes <= GROUP_BYTES
            });
            let owners: Vec<Owner> = std::iter::once(*first).chain(fitting.map(|(owner, _)| *owner)).collect();
            let mut claim = Claim::empty(reader.io());
            for (owner, message) in owners.iter().zip(messages(reader, &owners, &mut claim).await?) {
                let (span, origin);
                let mut values = if let Owner::Span(_) = owner {
                    span = message.into_span(Default::default())?;
                    span.value_reader()
                } else {
                    origin = message.into_origin()?;
                    origin.value_reader()
                };
                let mut selected = T::default();
                while let Some(value) = values.next_value() {
                    selected = values.new_field().map_or(selected, &select);
                    each(index, selected, value)?;
                    pace.spent(100).await;
                }
                index += 1;
            }
        }
        Ok(())
    }
}
