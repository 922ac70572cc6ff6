//! Reads the text around the matches that a search found.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewrack_spans::query::{Phrase, Query, Role};
use tidewrack_spans::text::{Mode, Number, Reading, Tokenizer, snippet};

use super::Reader;
use super::selection::Selections;
use crate::budget::{Claim, Pace};
use crate::codec::corrupt;
use crate::model::Witness;
use crate::recipe::{Owner, Path, Run};
use crate::term::coalesce;
use crate::{Hit, Place, Result, Snippet};

/// The tokens that a snippet is given on each side of its match. They fill its 400 characters.
pub(crate) const MARGIN: u32 = 40;
/// The most runs that a margin reaches into.
const MARGIN_RUNS: usize = 4;
/// A longer snippet is cut in the middle.
const LONGEST: usize = 16 << 10;
/// Stands where text was left out. It is no token.
const CUT: &str = " … ";
/// Of more blank pieces in a row than twice this, so many are read at each end. They fill a snippet.
const BLANKS: usize = 64;

/// The text that one snippet is cut from.
struct Excerpt {
    field: u32,
    /// An empty one stands for blank pieces that are left out.
    parts: Vec<Range<u32>>,
}

/// Where the snippet of a match of so many tokens is, unless it crosses into another run.
pub(super) fn surroundings(last: u32, tokens: usize) -> Range<u32> {
    last.saturating_sub(tokens as u32 + MARGIN)..last.saturating_add(MARGIN + 1)
}

pub(crate) async fn snippets<R: Reader>(reader: &R, query: &Query, places: &[Place]) -> Result<Vec<Vec<Snippet>>> {
    let phrases = query.positive_phrases();
    let (mut wanted, mut owners, mut likely) = (Vec::new(), Vec::new(), Vec::new());
    for (index, place) in places.iter().enumerate() {
        for witness in &place.witnesses {
            let Some(&phrase) = phrases.get(witness.phrase as usize) else { continue };
            wanted.push((index, witness, phrase));
            owners.push(if witness.in_origin { Owner::Origin(place.origin) } else { Owner::Span(place.recipe) });
            likely.push(surroundings(witness.last, phrase.tokens.len()));
        }
    }
    coalesce(&mut likely, 0);

    let mut claim = Claim::new(reader.io(), 256 * wanted.len())?;
    let read = async {
        let selections = Selections::new(reader, query, &mut claim).await?;
        let mut excerpts: Vec<Option<Excerpt>> = wanted.iter().map(|_| None).collect();
        let find = |index: usize, first: usize, runs: &[Run]| {
            let (_, witness, phrase) = wanted[index];
            if excerpts[index].is_none() {
                let fields = phrase.fields.as_ref().map(|fields| selections.of(fields));
                let allows = |field| fields.as_ref().is_none_or(|fields| fields.has(field));
                excerpts[index] = excerpt(reader, (first, runs), witness, phrase, allows);
                claim.grow(excerpts[index].as_ref().map_or(0, |excerpt| 3 * size_of_val(&excerpt.parts[..])))?;
            }
            Ok(())
        };
        reader.visit_recipes(&owners, find).await?;
        let mut ranges = excerpts.iter().flatten().flat_map(|excerpt| excerpt.parts.iter().cloned()).collect();
        coalesce(&mut ranges, 0);
        let fields = names(reader, excerpts.iter().flatten().map(|excerpt| excerpt.field).collect(), &mut claim);
        let (fields, pieces) = futures::try_join!(fields, reader.pieces(&ranges))?;
        Ok((fields, excerpts, pieces))
    };
    let ((), (fields, excerpts, pieces)) = futures::try_join!(reader.warm(&likely), read)?;

    let mut snippets = vec![Vec::new(); places.len()];
    let (mut tokenizer, mut decoded, mut pace) = (Tokenizer::new(), String::new(), Pace::default());
    let mut scratch = Claim::empty(reader.io());
    for ((place, _, phrase), excerpt) in wanted.into_iter().zip(excerpts) {
        let excerpt = excerpt.ok_or_else(|| corrupt("a match is not in its span"))?;
        let shown = excerpt.parts.iter().flat_map(|part| pieces.overlapping(part.clone()));
        scratch.cover(4 * shown.map(|piece| piece.text.len() + 8).sum::<usize>())?;
        let mut text = None;
        let pack = excerpt.parts.iter().find_map(|part| {
            Some((part, pieces.overlapping(part.clone()).find(|piece| piece.form.mode() == Mode::STRINGS)?))
        });
        if let Some((part, pack)) = pack {
            text = pack.strings_in(part, &mut tokenizer)?.into_iter().find_map(|(value, mode)| {
                decoded.clear();
                tokenizer.decode(value, mode, &mut decoded);
                cut(&decoded, mode == Mode::NUMBERS, phrase)
            });
            pace.spent(100 * pack.text.len()).await;
        }
        for reading in Reading::BOTH.into_iter().filter(|_| pack.is_none()) {
            let mut has_numbers = false;
            decoded.clear();
            for part in &excerpt.parts {
                decoded.extend(part.is_empty().then_some(CUT));
                for piece in pieces.overlapping(part.clone()).filter(|_| !part.is_empty()) {
                    has_numbers |= piece.form.mode() == Mode::NUMBERS;
                    piece.form.read_as(reading).decode(&piece.text, &mut tokenizer, &mut decoded)?;
                    pace.spent(50 + 2 * piece.text.len()).await;
                }
            }
            text = cut(&decoded, has_numbers, phrase);
            if text.is_some() {
                break;
            }
        }
        let text = shortened(text.ok_or_else(|| corrupt("a match is not in its text"))?);
        let field = fields.get(&excerpt.field).map_or("", String::as_str);
        claim.grow(text.len() + field.len())?;
        let snippet = Snippet { field: field.to_owned(), text };
        if !snippets[place].contains(&snippet) {
            snippets[place].push(snippet);
        }
        pace.spent(1000 + 8 * decoded.len()).await;
    }
    if !query.shown_inspections().is_empty() {
        Box::pin(super::inspect::add_snippets(reader, query, places, &mut snippets)).await?;
    }
    Ok(snippets)
}

async fn names<R: Reader>(reader: &R, fields: Vec<u32>, claim: &mut Claim<'_, R::Io>) -> Result<BTreeMap<u32, String>> {
    let mut numbers = fields.iter().map(|&field| field..field.saturating_add(1)).collect();
    coalesce(&mut numbers, 0);
    let mut names: BTreeMap<_, _> = fields.into_iter().map(|field| (field, String::new())).collect();
    let keep = |number, name: &str| {
        if let Some(kept) = names.get_mut(&number) {
            claim.grow(name.len())?;
            Role::key_of(name, true).or_else(|| Some(Role::of_field(name)?.1)).unwrap_or(name).clone_into(kept);
        }
        Ok(20)
    };
    reader.visit_fields(&numbers, keep).await?;
    Ok(names)
}

fn cut(decoded: &str, is_numbers: bool, phrase: &Phrase) -> Option<String> {
    let cut = |value| snippet(value, phrase);
    if is_numbers { Number::integers(decoded).find_map(cut) } else { cut(decoded) }
}

pub(super) fn shortened(text: String) -> String {
    if text.len() <= LONGEST {
        return text;
    }
    let half = (LONGEST - CUT.len()) / 2;
    [&text[..text.floor_char_boundary(half)], CUT, &text[text.ceil_char_boundary(text.len() - half)..]].concat()
}

/// The positions of a path's pieces, without the middle of any long row of blank ones.
fn extents(path: Path) -> Vec<Range<u32>> {
    let mut extents = Vec::new();
    for row in path.parts.chunk_by(|a, b| a.is_empty() && b.is_empty()) {
        let extent = |part: &Range<u32>| part.start..part.end.max(part.start + 1);
        if row.len() > 2 * BLANKS {
            extents.extend(row[..BLANKS].iter().map(extent));
            extents.push(0..0);
            extents.extend(row[row.len() - BLANKS..].iter().map(extent));
        } else {
            extents.extend(row.iter().map(extent));
        }
    }
    extents
}

/// The match that a witness saw, with margins if they come cheap. `None` if it is in another part of the recipe than
/// this one, which comes with the number of its first run.
fn excerpt(
    reader: &impl Reader,
    (first, runs): (usize, &[Run]),
    witness: &Witness,
    phrase: &Phrase,
    allows: impl Fn(u32) -> bool,
) -> Option<Excerpt> {
    let before = phrase.tokens.len().checked_sub(1)? as u32;
    let (run, last) = match witness.run {
        Some(run) => {
            let run = (run as usize).checked_sub(first)?;
            runs.get(run).filter(|run| (run.start..run.end()).contains(&witness.last)).map(|_| (run, witness.last))?
        }
        None => locate(reader, runs, (before, witness.last), allows)?,
    };

    let first = run + 1 - Path::around(runs, run, last, before, 0).parts.len();
    // The text of a match that was settled on its text is in the cache, and a margin in other runs would cost a round.
    let more = if witness.run.is_some() { 0 } else { MARGIN_RUNS };
    let near = first.saturating_sub(more)..runs.len().min(run + 1 + more);
    let mut parts: Vec<_> = extents(Path::around(&runs[near.clone()], run - near.start, last, before + MARGIN, MARGIN));
    if parts.iter().any(|part| reader.is_costly(part)) {
        parts = extents(Path::around(runs, run, last, before, 0));
    }
    Some(Excerpt { field: runs[run].field, parts })
}

/// The run in which a match ends, and its last position there. The stream shows all of it, with so many tokens `before` the last.
fn locate(
    reader: &impl Reader,
    runs: &[Run],
    (before, last): (u32, u32),
    allows: impl Fn(u32) -> bool,
) -> Option<(usize, u32)> {
    let shows = |run: &Run, last: u32| last.saturating_add(reader.context()) >= run.start + before && allows(run.field);
    let own = |last| {
        runs.iter().position(|run| (run.start..run.end()).contains(&last) && shows(run, last)).map(|run| (run, last))
    };
    // The row map may have named a match in a run's lead, which repeats the end of the runs before it in its value.
    let led = |(at, run): (usize, &Run)| {
        let back = run.start.checked_sub(last).filter(|_| run.len > 0 && shows(run, last))?;
        let path = |tokens| Path::around(runs, at, run.start, tokens, 0);
        path(back + before).whole.then(|| own(path(back).parts[0].start))?
    };
    own(last).or_else(|| runs.iter().enumerate().find_map(led))
}

/// Moves the hits' matches out of leads. Another node may be asked for their snippets, and release 0.4.0 would not find them there.
pub(super) async fn leave_leads(reader: &impl Reader, query: &Query, hits: &mut [Hit]) -> Result<()> {
    let phrases = query.positive_phrases();
    let _claim = Claim::new(reader.io(), 64 * Witness::MOST * hits.len())?;
    let (mut owners, mut matches) = (Vec::new(), Vec::new());
    for Place { recipe, origin, witnesses } in hits.iter_mut().map(|hit| &mut hit.place) {
        for witness in witnesses.iter_mut().filter(|witness| witness.run.is_none()) {
            if let Some(phrase) = phrases.get(witness.phrase as usize).filter(|phrase| phrase.fields.is_none()) {
                owners.push(if witness.in_origin { Owner::Origin(*origin) } else { Owner::Span(*recipe) });
                matches.push((phrase.tokens.len().saturating_sub(1) as u32, &mut witness.last));
            }
        }
    }
    let find = |index: usize, _, runs: &[Run]| {
        let (before, last) = &mut matches[index];
        **last = locate(reader, runs, (*before, **last), |_| true).map_or(**last, |(_, last)| last);
        Ok(())
    };
    reader.visit_recipes(&owners, find).await
}
