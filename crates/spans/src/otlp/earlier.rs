//! Log records as format 2 saved them: with an id that depends on their encoding, and their event's name only as the span's.
//!
//! Nothing marks such a span, and it lacks its record's observed time. So it can't be given today's id, but a record that is
//! sent again can be checked against it.

use std::collections::{BTreeSet, HashMap};

use super::{
    Record, Span,
    log::{self, EVENT_NAME, Hashes, NAME, TIME, UNKEPT},
    values::key_value,
    wire::{BYTES, Field, Fields, child, children},
};

/// The fields that a record's span may have, in their order.
const SHAPE: [u32; 9] = [1, 2, 4, 5, 7, 8, 9, 10, 16];
/// The order in which such a span is given out, and by which it is known when it comes back. No encoder parts the two ids.
const GIVEN_OUT: [u32; 9] = [1, 5, 2, 4, 7, 8, 9, 10, 16];
const SEVERITY: [&str; 2] = ["severity_text", "severity_number"];

/// The records of a request, to be told among the spans that format 2 saved.
pub struct Resends(HashMap<u64, BTreeSet<[u64; 2]>>);

impl Resends {
    /// Of the records that may have been saved then.
    pub fn new(records: impl IntoIterator<Item = Record>) -> Resends {
        let mut by_content = HashMap::<_, BTreeSet<_>>::new();
        records.into_iter().for_each(|record| _ = by_content.entry(record.content).or_default().insert(record.unkept));
        Resends(by_content)
    }

    /// The record that format 2 would have made this span of, if that gave it another id than it has today. The two may
    /// have been encoded in any ways.
    pub fn original(&self, saved: &Span) -> Option<Record> {
        if saved.end != saved.key.start {
            return None;
        }
        let (start, seed, former_seed) = (saved.key.start, log::seed(&saved.origin), saved.origin.digest() as u64);
        readings(saved).find_map(|fields| {
            let (literal, canonical) = (Hashes::literal(fields.clone()), Hashes::canonical(fields));
            let alike = self.0.get(&Record::new(canonical, seed, start).content);
            let alike = alike.filter(|_| (literal, former_seed) != (canonical, seed))?;
            alike.iter().find_map(|&unkept| {
                let mut both = completions(literal, saved, unkept).zip(completions(canonical, saved, unkept));
                let (_, today) = both.find(|(former, _)| has_id(saved, former))?;
                Some(Record::new(today, seed, start))
            })
        })
    }
}

impl Span {
    /// Whether it is a log record of format 2 whose event's name is in no field `event.name`. That is told by its shape, which
    /// must include a body or a severity: without both it is like any span of no duration.
    pub fn is_former_event(&self) -> bool {
        (has_shape(self, &SHAPE) || has_shape(self, &GIVEN_OUT))
            && self.name() != "log"
            && self.attributes_among(&[EVENT_NAME]).all(|name| name != self.name())
            && readings(self).nth(1).is_some()
    }

    /// Lets such a record remain one if it is exported and sent back: its name moves between its ids, which changes nothing
    /// that it says.
    pub fn keep_recognizable(&mut self) {
        if has_shape(self, &SHAPE) && self.is_former_event() {
            let mut body = Vec::with_capacity(self.body.len());
            for number in GIVEN_OUT {
                let fields = Fields(&self.body).filter(|field| field.number == number);
                fields.for_each(|field| body.extend_from_slice(field.raw));
            }
            self.body = body.into();
        }
    }

    /// Whether it may be such a record that was exported, whatever its name and the order of its fields.
    pub(super) fn may_be_former_record(&self) -> bool {
        self.end == self.key.start
            && Fields(&self.body).all(|field| SHAPE.contains(&field.number))
            && (self.name() == "log" || readings(self).nth(1).is_some())
    }

    /// Whether a new span would be taken for such a record by its shape alone.
    pub(super) fn is_lookalike(&self) -> bool {
        has_shape(self, &SHAPE) && self.is_former_event() && !is_proven(self)
    }
}

/// Gives the body of such a span another shape: its trace id moves behind its other fields.
pub(super) fn tell_apart(body: &mut [u8]) {
    body.rotate_left(Fields(body).next().map_or(0, |field| field.raw.len()));
}

/// Whether its id is that of a record with no observed time but its start.
fn is_proven(span: &Span) -> bool {
    let mut observed = Hashes::literal(std::iter::empty());
    observed.add(UNKEPT[1], span.key.start, &[]);
    let unkept = [[0; 2], Record::new(observed, 0, 0).unkept];
    let whole = readings(span).map(Hashes::literal).flat_map(|it| unkept.map(|unkept| completions(it, span, unkept)));
    whole.flatten().any(|former| has_id(span, &former))
}

fn has_shape(span: &Span, mut left: &[u32]) -> bool {
    let is_next = |field: Field| {
        left = &left[left.iter().take_while(|&&number| number != field.number).count()..];
        !left.is_empty()
    };
    span.end == span.key.start && !span.name().is_empty() && Fields(&span.body).all(is_next)
}

fn has_id(span: &Span, former: &Hashes) -> bool {
    former.sum(span.origin.digest() as u64).max(1).to_be_bytes() == span.key.span.0
}

/// The fields of each record that the span may have been made of, but for times and names. Its body and its severity look
/// like attributes with those keys.
fn readings(span: &Span) -> impl Iterator<Item = impl Iterator<Item = Field<'_>> + Clone> {
    let attributes = || children(&span.body, 9).map(key_value);
    let count = attributes().count();
    let value = move |at: Option<usize>, key| Some(attributes().nth(at?).filter(|(own, _)| *own == key)?.1);
    (0..8).filter_map(move |choice| {
        let [has_body, has_text, has_number] = [1, 2, 4].map(|bit| usize::from(choice & bit != 0));
        let own = count.checked_sub(has_body + has_text + has_number)?;
        let part = |has, at, key| if has == 0 { Some(&[][..]) } else { value(at, key) };
        let body = part(has_body, Some(0), "body")?;
        let text = child(part(has_text, Some(has_body + own), SEVERITY[0])?, 1);
        let number = part(has_number, count.checked_sub(1), SEVERITY[1])?;
        let int = |message, number| Fields(message).find(|field| field.number == number).map_or(0, |field| field.int);
        let field = |(number, int, bytes)| Field { number, wire: BYTES, int, bytes, raw: &[] };
        let single = [
            (2, int(number, 3), &[][..]),
            (3, 0, text),
            (5, 0, body),
            (7, int(&span.body, 10), &[]),
            (8, int(&span.body, 16), &[]),
            (9, 0, child(&span.body, 1)),
            (10, 0, child(&span.body, 4)),
        ];
        let attributes = Fields(&span.body).filter(|field| field.number == 9).skip(has_body).take(own);
        Some(single.map(field).into_iter().chain(attributes.map(|attribute| Field { number: 6, ..attribute })))
    })
}

/// A reading with the rest of its fields. The span's time and name may each have come from another field.
fn completions(reading: Hashes, span: &Span, unkept: [u64; 2]) -> impl Iterator<Item = Hashes> {
    let reading = reading.with(UNKEPT[0], unkept[0]).with(UNKEPT[1], unkept[1]);
    [(true, true), (true, false), (false, true), (false, false)].into_iter().map(move |(is_timed, is_named)| {
        let mut hashes = reading;
        hashes.add(TIME, if is_timed { span.key.start } else { 0 }, &[]);
        hashes.add(NAME, 0, if is_named { span.name().as_bytes() } else { &[] });
        hashes
    })
}
