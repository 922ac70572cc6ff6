//! Reads the values of spans and resources from their messages, for what their terms and pieces don't tell.

use tidewrack_spans::otlp::Value;
use tidewrack_spans::query::Fields;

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
    pub async fn of(reader: &impl Reader, owners: &[Owner]) -> Result<Whole> {
        let mut whole = Whole(owners.iter().map(|&owner| (owner, 0)).collect());
        let add = |index: usize, _, runs: &[Run]| {
            whole.0[index].1 += size(runs);
            Ok(())
        };
        reader.visit_recipes(owners, add).await?;
        Ok(whole)
    }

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

    /// Calls `each` with the values of some fields, in order, each after the index of its owner and that of its fields.
    pub async fn visit(
        &self,
        reader: &impl Reader,
        fields: &[&Fields],
        mut each: impl FnMut(usize, usize, Value) -> Result<()> + Send,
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
                let mut selected = Vec::new();
                while let Some(value) = values.next_value() {
                    if let Some(name) = values.new_field() {
                        selected.clear();
                        selected.extend((0..fields.len()).filter(|&at| fields[at].contains(name)));
                        pace.spent(50 * fields.len()).await;
                    }
                    selected.iter().try_for_each(|&at| each(index, at, value))?;
                    pace.spent(50 + 100 * selected.len()).await;
                }
                index += 1;
            }
        }
        Ok(())
    }
}
