//! Makes a sealed segment's [sheet](crate::sheet) from the tail's recipes. A short value is one piece there, and so is a field's few numbers.
//! Only the arguments and the result of a tool's call are put together, to be [abridged](entry).

use foldhash::HashMap;
use tidewrack_spans::otlp::STATUS_MESSAGE;
use tidewrack_spans::query::{Fields, Role, json};
use tidewrack_spans::text::{Mode, Number, Reading};

use crate::budget::reserve_tightly;
use crate::codec::utf8;
use crate::form::{self, Form, Joiner};
use crate::recipe::{Owner, Run, SKELETON, parts_of, values_of};
use crate::segment::{SegmentWriter, SheetWriter};
use crate::sheet::{self, BlockWriter, LONG, NONE, entry};
use crate::{Output, Result, Tail, scalar};

/// In the place of a text, for a value that is not one piece.
const CUT: u32 = u32::MAX;
/// Longer arguments are abridged, and so are longer results. A longer member is left out.
const WHOLE_ARGUMENTS: usize = 128;
const WHOLE_RESULT: usize = 32;
const LONGEST_MEMBER: usize = 64;
/// A longer value would take more than a step to hash.
const LONGEST_ABRIDGED: usize = 512 << 10;

/// What a field is to a tool's call.
#[derive(Clone, Copy, PartialEq)]
enum Payload {
    Arguments,
    Result,
}

impl Payload {
    fn of(field: &str) -> Option<Payload> {
        let is = |alias, role| {
            Role::of_field(field).map_or_else(|| Fields::new(alias).contains(field), |it| it.0 == Some(role))
        };
        is("input", Role::Input).then_some(Payload::Arguments).or(is("output", Role::Output).then_some(Payload::Result))
    }
}

/// Each value of a field, as its owner and its text, in order of owner.
#[derive(Default)]
struct Values {
    of_rows: Vec<(u32, u32)>,
    of_origins: Vec<(u32, u32)>,
}

/// The rows of a segment: the tail's number for each one's span, the segment's for its origin, and the tail's for each of those.
#[derive(Clone, Copy)]
pub(super) struct Sealed<'a> {
    pub spans: &'a [u32],
    pub origin_of: &'a [u32],
    pub origins: &'a [u32],
}

impl Sealed<'_> {
    /// Each recipe's owner, with its number in the segment.
    fn owners(&self) -> impl Iterator<Item = (Owner, u32)> {
        let spans = self.spans.iter().map(|&span| Owner::Span(span)).zip(0..);
        spans.chain(self.origins.iter().map(|&origin| Owner::Origin(origin)).zip(0..))
    }
}

/// Writes the blocks. The headings have the tail's numbers for their fields.
pub(super) async fn write(
    tail: &Tail,
    rows: Sealed<'_>,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<Option<SheetWriter>> {
    let Some(mut sheet) = SheetWriter::new(&writer.tables) else { return Ok(None) };
    for (rank, field, values) in gather(tail, rows, writer).await? {
        let (mut left, payload) = (&values.of_rows[..], Payload::of(tail.fields.get(field)));
        for range in sheet.begin(rank, field) {
            let mut cells = Cells { tail, block: sheet.block(&range), of_texts: HashMap::default(), entry: Vec::new() };
            let (mut has_calls, mut joined) = (false, Vec::new());
            let origin_of = &rows.origin_of[range.start as usize..range.end as usize];
            let inherited = |origin: u32| {
                let from = &values.of_origins[values.of_origins.partition_point(|&(other, _)| other < origin)..];
                from.iter().take_while(move |&&(other, _)| other == origin).map(|&(_, text)| text)
            };
            let within;
            (within, left) = left.split_at(left.partition_point(|&(row, _)| row < range.end));
            for own in within.chunk_by(|a, b| a.0 == b.0) {
                let at = (own[0].0 - range.start) as usize;
                let span = rows.spans[own[0].0 as usize];
                let payload = payload.filter(|_| tail.runs_tool(span) && inherited(origin_of[at]).next().is_none());
                joined.clear();
                let abridged = payload.and_then(|payload| cells.abridged(payload, (span, field, own), &mut joined));
                let texts = own.iter().map(|&(_, text)| text).chain(inherited(origin_of[at]));
                cells.block.cells[at] = abridged.unwrap_or_else(|| cells.of(texts));
                has_calls |= payload.is_some();
                writer.spent(60 + 10 * own.len() + 3 * joined.len()).await?;
            }
            if !values.of_origins.is_empty() {
                let mut known = HashMap::default();
                for (at, &origin) in origin_of.iter().enumerate() {
                    if cells.block.cells[at] == NONE {
                        cells.block.cells[at] = *known.entry(origin).or_insert_with(|| cells.of(inherited(origin)));
                    }
                }
                writer.spent(10 * origin_of.len() + 100 * known.len()).await?;
            }
            // The few short values of a field of prose would spare a search little.
            let [filled, untold] = cells.block.census();
            if 2 * untold > filled && !has_calls {
                cells.block.forget_entries();
            }
            sheet.add(range.start, &cells.block, &mut writer.tables)?;
            writer.spent(0).await?;
        }
    }
    Ok(Some(sheet))
}

/// The rank, number and values of each field that gets a column.
async fn gather(
    tail: &Tail,
    rows: Sealed<'_>,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<Vec<(u32, u32, Values)>> {
    let (mut of_fields, mut sizes) = (vec![0_u32; tail.fields.len() as usize], vec![0; rows.origins.len()]);
    rows.origin_of.iter().for_each(|&origin| sizes[origin as usize] += 1);
    for (owner, number) in rows.owners() {
        let weight = if let Owner::Origin(_) = owner { sizes[number as usize] } else { 1 };
        for (part, _) in parts_of(tail.recipe(owner)) {
            for run in part.iter().filter(|run| run.opens && run.field != SKELETON) {
                of_fields[run.field as usize] = of_fields[run.field as usize].saturating_add(weight);
            }
            writer.spent(20 + 5 * part.len()).await?;
        }
    }
    let weights = of_fields.iter().map(|&weight| weight.into()).zip(0..);
    let chosen = sheet::choose(weights, |field| sheet::rank(tail.fields.get(field)));
    of_fields.fill(u32::MAX);
    chosen.iter().zip(0..).for_each(|(&(_, field), column)| of_fields[field as usize] = column);

    let mut columns = Vec::from_iter(chosen.into_iter().map(|(rank, field)| (rank, field, Values::default())));
    for (owner, number) in rows.owners() {
        for (part, _) in parts_of(tail.recipe(owner)) {
            for value in values_of(part) {
                let Some((_, field, values)) = columns.get_mut(of_fields[value[0].field as usize] as usize) else {
                    continue;
                };
                let (list, text) = match owner {
                    Owner::Span(_) => (&mut values.of_rows, text_of(tail, value)),
                    // A span without a message of its own counts as having an empty one beside its resource's.
                    Owner::Origin(_) if tail.fields.get(*field) == STATUS_MESSAGE => (&mut values.of_origins, CUT),
                    Owner::Origin(_) => (&mut values.of_origins, text_of(tail, value)),
                };
                reserve_tightly(list, 1);
                list.push((number, text));
            }
            writer.spent(20 + 30 * part.len()).await?;
        }
    }
    Ok(columns)
}

/// The text that is all of a value, or else [`CUT`].
#[inline]
fn text_of(tail: &Tail, value: &[Run]) -> u32 {
    let [run] = value else { return CUT };
    let piece = tail.stream.pieces.get(tail.stream.piece_at(run.start));
    piece.filter(|piece| (piece.start, piece.len) == (run.start, run.len)).map_or(CUT, |piece| piece.text)
}

fn pieces_of<'t>(tail: &'t Tail, value: &'t [Run]) -> impl Iterator<Item = (&'t [u8], Option<Form>)> {
    let of_run = |run: &'t Run| {
        tail.stream.pieces[tail.stream.piece_at(run.start)..].iter().take_while(|it| it.start < run.extent().end)
    };
    value.iter().flat_map(of_run).map(|piece| tail.text(piece.text))
}

fn is_second_reading(form: Form) -> bool {
    form.mode() != form.mode().read_as(Reading::First)
}

impl Tail {
    fn runs_tool(&self, span: u32) -> bool {
        self.row(span, &[]).call.is_some_and(|call| call.is_tool)
    }
}

/// Finds the cells of one block.
struct Cells<'a> {
    tail: &'a Tail,
    block: BlockWriter,
    /// For rows with one value.
    of_texts: HashMap<u32, u32>,
    entry: Vec<u8>,
}

impl Cells<'_> {
    /// That of a span's `own` values in a field, if they are one text that is too long to be kept whole. It is put together in `joined`.
    fn abridged(
        &mut self,
        payload: Payload,
        (span, field, own): (u32, u32, &[(u32, u32)]),
        joined: &mut Vec<u8>,
    ) -> Option<u32> {
        let (tail, longest) = (self.tail, if payload == Payload::Arguments { WHOLE_ARGUMENTS } else { WHOLE_RESULT });
        // The value may have a second reading.
        (own.len() <= 2 && (own[0].1 == CUT || tail.text(own[0].1).0.len() > longest)).then_some(())?;
        let mut values = values_of(tail.recipe(Owner::Span(span))).filter(|value| value[0].field == field);
        let mut joiner = Joiner::default();
        for (bytes, form) in pieces_of(tail, values.next()?) {
            let is_text =
                |form: &Form| form.role() == form::Role::Text && ![Mode::NUMBERS, Mode::STRINGS].contains(&form.mode());
            joiner.push(form.filter(is_text).filter(|_| joined.len() <= LONGEST_ABRIDGED)?, bytes, joined).ok()?;
        }
        values.all(|value| pieces_of(tail, value).any(|(_, form)| form.is_some_and(is_second_reading))).then_some(())?;
        let json = utf8(joined).ok().filter(|_| payload == Payload::Arguments);
        let members = json.and_then(|json| json::abridged(json, LONGEST_MEMBER, entry::MOST_MEMBERS));
        self.entry.clear();
        entry::push_abridged(&mut self.entry, scalar::digest(joined), &members.unwrap_or_default());
        Some(self.block.cell(&self.entry))
    }

    /// That of a row whose values have these texts.
    fn of(&mut self, mut texts: impl Iterator<Item = u32>) -> u32 {
        let Cells { tail, block, of_texts, entry } = self;
        let mut cell =
            |texts: &mut dyn Iterator<Item = u32>| make(tail, texts, entry).map_or(LONG, |it| block.cell(it));
        match [texts.next(), texts.next()] {
            [None, _] => NONE,
            [Some(only), None] => *of_texts.entry(only).or_insert_with(|| cell(&mut std::iter::once(only))),
            [Some(first), Some(second)] => cell(&mut [first, second].into_iter().chain(texts)),
        }
    }
}

/// The entry of some texts, if they make one.
fn make<'e>(tail: &Tail, texts: &mut dyn Iterator<Item = u32>, entry: &'e mut Vec<u8>) -> Option<&'e [u8]> {
    let mut count = 0;
    entry.clear();
    for text in texts {
        let (bytes, form) = (text != CUT).then(|| tail.text(text))?;
        let form = form.filter(|&form| form == Form::new(form.mode(), false, None))?;
        let mode = form.mode();
        if mode == Mode::NUMBERS {
            for number in Number::of_piece(utf8(bytes).ok()?) {
                count = Some(count + 1).filter(|&count| count <= entry::MOST_VALUES)?;
                entry::push_number(entry, number?);
            }
        } else if mode == Mode::STRINGS || bytes.len() > entry::MOST_BYTES {
            return None;
        } else if !is_second_reading(form) {
            count = Some(count + 1).filter(|&count| count <= entry::MOST_VALUES)?;
            entry::push_text(entry, bytes);
        }
    }
    (entry.len() <= entry::MOST_BYTES).then_some(entry)
}
