//! Gives a page's hits the values and the snippets that come from their annotations.

use std::{collections::BTreeSet, sync::Arc};

use futures::FutureExt;
use tidewrack_index::{Hit, Scalar, Snippet, Values, pause};
use tidewrack_spans::{
    note::POSITIONS,
    query::{Fields, Inspection},
};

use super::find::{Wanted, table};
use crate::{SearchRequest, base::fault::Outcome, read::attempt::Attempt};

const MOST_SNIPPETS: usize = 3;

impl SearchRequest {
    fn notes_with_snippets(&self) -> Vec<&Inspection> {
        if self.snippets { self.query.shown_notes() } else { Vec::new() }
    }

    /// The annotations that its hits show something of.
    pub(crate) fn shown_notes(&self) -> BTreeSet<&str> {
        self.notes_with_snippets()
            .into_iter()
            .map(|it| &it.fields)
            .chain(&self.fields)
            .filter_map(Fields::note)
            .collect()
    }
}

impl Attempt {
    pub async fn add_notes(
        self: &Arc<Self>,
        request: &SearchRequest,
        hits: &mut [(Hit, Vec<Snippet>)],
        values: &mut [Values],
    ) -> Outcome<()> {
        let (mut room, mut added) = (self.room(), 0);
        let shown = request.notes_with_snippets();
        for name in if hits.is_empty() { BTreeSet::new() } else { request.shown_notes() } {
            let wanted = Wanted::values(name).unexpired(self, u64::MAX).of_spans(hits.iter().map(|(hit, _)| hit.key));
            let table = table(name, &self.find_notes(&wanted, (POSITIONS, usize::MAX), &|_| true).boxed().await?.0);
            for (at, (hit, snippets)) in hits.iter_mut().enumerate() {
                let Some(json) = table.number_of(&hit.key).map(|number| table.value(number)) else { continue };
                let lists = request.fields.iter().zip(values.get_mut(at).into_iter().flatten());
                for (fields, list) in lists.filter(|(fields, _)| fields.note() == Some(name)) {
                    fields.pick_from_note(json, |value| list.push(Scalar::of(value)));
                    added += list.iter().map(Scalar::memory).sum::<usize>();
                }
                for condition in &shown {
                    if condition.fields.note() == Some(name) && snippets.len() < MOST_SNIPPETS {
                        let field = condition.fields.base().name().to_owned();
                        let snippet = condition.snippet_of_note(json).map(|text| Snippet { field, text });
                        snippets.extend(snippet.filter(|it| !snippets.contains(it)));
                        if json.len() > 256 {
                            pause().await;
                        }
                    }
                }
                added += json.len();
                room.cover(added)?;
                if at % 64 == 63 {
                    pause().await;
                }
            }
        }
        Ok(())
    }
}
