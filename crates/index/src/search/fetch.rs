//! Reads back what a search found: snippets, whole spans and field names.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewrack_spans::otlp::{Origin, Span};
use tidewrack_spans::query::{Phrase, Query};
use tidewrack_spans::text::{Tokenizer, snippet};

use super::reach::admitted_owners;
use super::{Gate, Pieces, Reader};
use crate::budget::{Claim, Pace};
use crate::codec::{Cursor, MAX_RAW_BYTES, corrupt};
use crate::form::Joiner;
use crate::model::Witness;
use crate::recipe::{Owner, Path, Run, SKELETON, SkeletonReader};
use crate::term::{CONTEXT, coalesce};
use crate::{Io, Place, Result, Snippet};

/// The tokens that a snippet is given on each side of its match. They fill its 400 characters.
pub(crate) const MARGIN: u32 = 40;
/// The most runs that a margin reaches into.
const MARGIN_RUNS: usize = 4;

/// The text that one snippet is cut from.
struct Excerpt {
    field: u32,
    parts: Vec<Range<u32>>,
}

pub(crate) async fn snippets<R: Reader>(reader: &R, query: &Query, places: &[Place]) -> Result<Vec<Vec<Snippet>>> {
    let phrases = query.positive_phrases();
    let (mut wanted, mut owners, mut likely) = (Vec::new(), Vec::new(), Vec::new());
    for (index, place) in places.iter().enumerate() {
        for witness in &place.witnesses {
            let phrase = *phrases.get(witness.phrase as usize).ok_or_else(|| corrupt("a place is of another query"))?;
            wanted.push((index, witness, phrase));
            owners.push(if witness.in_origin { Owner::Origin(place.origin) } else { Owner::Span(place.recipe) });
            let before = phrase.tokens.len() as u32 + MARGIN;
            likely.push(witness.last.saturating_sub(before)..witness.last.saturating_add(MARGIN + 1));
        }
    }
    coalesce(&mut likely, 0);

    let read = async {
        let fields = reader.fields().await?;
        let mut excerpts: Vec<Option<Excerpt>> = wanted.iter().map(|_| None).collect();
        let find = |index: usize, runs: &[Run]| {
            let (_, witness, phrase) = wanted[index];
            let allows = |field| phrase.fields.as_ref().is_none_or(|wanted| wanted.contains(fields.get(field)));
            excerpts[index] = excerpt(reader, runs, witness, phrase, allows);
            Ok(())
        };
        reader.visit_recipes(&owners, find).await?;
        let mut ranges = excerpts.iter().flatten().flat_map(|excerpt| excerpt.parts.iter().cloned()).collect();
        coalesce(&mut ranges, 0);
        Ok((fields, excerpts, reader.pieces(&ranges).await?))
    };
    let ((), (fields, excerpts, pieces)) = futures::try_join!(reader.warm(&likely), read)?;

    let mut snippets = vec![Vec::new(); places.len()];
    let (mut tokenizer, mut decoded, mut pace) = (Tokenizer::new(), String::new(), Pace::default());
    let mut claim = Claim::empty(reader.io());
    for ((place, _, phrase), excerpt) in wanted.into_iter().zip(excerpts) {
        let excerpt = excerpt.ok_or_else(|| corrupt("a match is not in its span"))?;
        let shown = || excerpt.parts.iter().flat_map(|part| pieces.overlapping(part.clone()));
        claim.cover(3 * shown().map(|piece| piece.text.len()).sum::<usize>())?;
        decoded.clear();
        for piece in shown() {
            piece.form.decode(&piece.text, &mut tokenizer, &mut decoded)?;
        }
        let text = snippet(&decoded, &phrase.tokens).ok_or_else(|| corrupt("a match is not in its text"))?;
        claim.grow(text.len() + fields.get(excerpt.field).len())?;
        let snippet = Snippet { field: fields.get(excerpt.field).to_owned(), text };
        if !snippets[place].contains(&snippet) {
            snippets[place].push(snippet);
        }
        pace.spent(1000 + 8 * decoded.len()).await;
    }
    Ok(snippets)
}

/// The match that a witness saw, with margins if they come cheap.
fn excerpt(
    reader: &impl Reader,
    runs: &[Run],
    witness: &Witness,
    phrase: &Phrase,
    allows: impl Fn(u32) -> bool,
) -> Option<Excerpt> {
    let (last, before) = (witness.last, phrase.tokens.len().checked_sub(1)? as u32);
    let holds = |run: &Run| (run.start..run.end()).contains(&last);
    let run = match witness.run {
        Some(run) => Some(run as usize).filter(|&run| runs.get(run).is_some_and(holds))?,
        None => runs
            .iter()
            .position(|run| holds(run) && last - run.start + CONTEXT as u32 >= before && allows(run.field))?,
    };
    let extents = |path: Path| path.parts.into_iter().map(|part| part.start..part.end.max(part.start + 1)).collect();

    let first = run + 1 - Path::around(runs, run, last, before, 0).parts.len();
    // The text of a match that was settled on its text is in the cache, and a margin in other runs would cost a round.
    let more = if witness.run.is_some() { 0 } else { MARGIN_RUNS };
    let near = first.saturating_sub(more)..runs.len().min(run + 1 + more);
    let mut parts: Vec<_> = extents(Path::around(&runs[near.clone()], run - near.start, last, before + MARGIN, MARGIN));
    if parts.iter().any(|part| reader.is_bulky(part)) {
        parts = extents(Path::around(runs, run, last, before, 0));
    }
    Some(Excerpt { field: runs[run].field, parts })
}

pub(crate) async fn spans<R: Reader>(reader: &R, places: &[Place]) -> Result<Vec<Span>> {
    let mut origins: Vec<u32> = places.iter().map(|place| place.origin).collect();
    origins.sort_unstable();
    origins.dedup();
    let spans = places.iter().map(|place| Owner::Span(place.recipe));
    let owners: Vec<Owner> = spans.chain(origins.iter().map(|&origin| Owner::Origin(origin))).collect();

    let mut claim = Claim::empty(reader.io());
    let mut recipes = vec![Vec::new(); owners.len()];
    let keep = |index: usize, runs: &[Run]| {
        claim.grow(2 * size_of_val(runs))?;
        recipes[index] = runs.to_vec();
        Ok(())
    };
    reader.visit_recipes(&owners, keep).await?;
    let mut ranges = recipes.iter().flatten().map(Run::extent).collect();
    coalesce(&mut ranges, 0);
    let pieces = reader.pieces(&ranges).await?;

    let mut pace = Pace::default();
    let mut by_number = BTreeMap::new();
    for (origin, runs) in origins.into_iter().zip(&recipes[places.len()..]) {
        let (mut resource, resource_len) = message(&pieces, runs, true, &mut claim, &mut pace).await?;
        let scope = resource.split_off(resource_len.min(resource.len()));
        pace.spent(500 + resource.len()).await;
        by_number.insert(origin, Arc::new(Origin::new(resource, scope).map_err(|_| corrupt("an origin is invalid"))?));
    }
    let mut spans = Vec::with_capacity(places.len());
    for (place, runs) in places.iter().zip(&recipes) {
        let (body, _) = message(&pieces, runs, false, &mut claim, &mut pace).await?;
        pace.spent(500 + body.len() / 2).await;
        spans.push(Span::new(by_number[&place.origin].clone(), body).map_err(|_| corrupt("a span is invalid"))?);
    }
    Ok(spans)
}

/// An owner's message, and for an origin the length of its resource.
async fn message<I: Io>(
    pieces: &Pieces<'_, I>,
    runs: &[Run],
    is_origin: bool,
    claim: &mut Claim<'_, I>,
    pace: &mut Pace,
) -> Result<(Bytes, usize)> {
    let mut len = 0;
    for piece in runs.iter().flat_map(|run| pieces.overlapping(run.extent())) {
        len += piece.text.len() + 2;
        if len > MAX_RAW_BYTES {
            return Err(corrupt("a span is too long"));
        }
    }
    // Escaping lifted strings again makes them longer, by how much we learn only then.
    let mut claimed = len + len / 8;
    claim.grow(claimed + size_of::<Span>())?;
    let mut message = Vec::with_capacity(claimed);

    let (values, skeleton_runs) = runs.split_at(runs.iter().take_while(|run| run.field != SKELETON).count());
    let mut skeleton = Vec::new();
    skeleton_runs.iter().flat_map(|run| pieces.overlapping(run.extent())).for_each(|part| skeleton.extend(&*part.text));
    let mut skeleton = Cursor(&skeleton);
    let resource_len = if is_origin { skeleton.u32()? as usize } else { 0 };
    let mut skeleton = SkeletonReader::new(skeleton.0)?;
    let mut rest = values;
    while let Some((_, after_first)) = rest.split_first() {
        let value;
        (value, rest) = rest.split_at(1 + after_first.iter().take_while(|run| !run.opens).count());
        let Some(literal) = skeleton.before_next_value()? else { continue };
        message.extend_from_slice(literal);
        let mut joiner = Joiner::default();
        for run in value {
            for piece in pieces.overlapping(run.extent()) {
                joiner.push(piece.form, &piece.text, &mut message)?;
                pace.spent(20 + piece.text.len()).await;
            }
            claim.grow(message.capacity() - std::mem::replace(&mut claimed, message.capacity()))?;
        }
    }
    message.extend_from_slice(skeleton.rest());
    Ok((message.into(), resource_len))
}

pub(crate) async fn fields<R: Reader>(reader: &R, gate: &Gate<'_>) -> Result<Vec<String>> {
    const BATCH: u32 = 4096;
    let names = reader.fields().await?;
    // A segment lists only fields that its rows use.
    let all_visible = reader.settled(gate).first().is_some_and(|rows| *rows == (0..reader.rows()));
    let mut used = vec![all_visible; names.len() as usize];
    for first in (0..reader.rows()).step_by(BATCH as usize) {
        if !used.contains(&false) {
            break;
        }
        let rows: Vec<u32> = (first..reader.rows().min(first.saturating_add(BATCH))).collect();
        let owners = admitted_owners(reader, gate, &rows).await?;
        let note = |_, runs: &[Run]| {
            runs.iter().for_each(|run| used.get_mut(run.field as usize).into_iter().for_each(|used| *used = true));
            Ok(())
        };
        reader.visit_recipes(&owners, note).await?;
        crate::pause().await;
    }
    let mut fields: Vec<String> =
        names.iter().zip(used).filter(|(_, used)| *used).map(|(name, _)| name.into()).collect();
    fields.sort_unstable();
    Ok(fields)
}
