//! Finds a double among the later elements of long arrays. They have no terms, so their owners are read whole.

use tidewrack_spans::otlp::Value;
use tidewrack_spans::query::Fields;

use super::Reader;
use super::fetch::messages;
use crate::Result;
use crate::budget::{Claim, Pace};
use crate::recipe::{Owner, Run, SKELETON};

/// About how many bytes of messages are in memory together.
const GROUP_BYTES: usize = 16 << 20;

#[derive(Debug, Clone)]
pub(super) struct DoublePlan {
    pub fields: Fields,
    pub double: f64,
    /// The leaf that finds the owners with such elements in these fields.
    pub marker: usize,
}

/// The owners that are to be read, each with a guess at its size.
#[derive(Debug, Default)]
pub(super) struct Arrays(Vec<(Owner, usize)>);

impl Arrays {
    /// Notes the next part of an owner's recipe, and returns the owner's index in the answer.
    pub fn add(&mut self, owner: Owner, is_first_part: bool, runs: &[Run]) -> usize {
        self.0.extend(is_first_part.then_some((owner, 0)));
        let index = self.0.len() - 1;
        let size = |run: &Run| if run.field == SKELETON { 64 << 10 } else { 64 + 8 * run.len as usize };
        self.0[index].1 += runs.iter().map(size).sum::<usize>();
        index
    }

    /// Whether each holds the double.
    pub async fn search(&self, reader: &impl Reader, plan: &DoublePlan) -> Result<Vec<bool>> {
        let (mut found, mut pace) = (Vec::new(), Pace::default());
        while let Some(((first, size), later)) = self.0[found.len()..].split_first() {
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
                let (mut is_wanted, mut holds) = (false, false);
                while !holds && let Some(value) = values.next_value() {
                    is_wanted = values.new_field().map_or(is_wanted, |name| plan.fields.contains(name));
                    holds = is_wanted && value == Value::Double(plan.double);
                    pace.spent(50).await;
                }
                found.push(holds);
            }
        }
        Ok(found)
    }
}
