//! Writes a sealed segment's text, reusing the frames of the log where its pieces have kept their order.

use super::Placed;
use crate::segment::{NewPiece, SegmentWriter, TextWriter};
use crate::tail::Frame;
use crate::term::{Lead, Term};
use crate::{Output, Result, Tail};

/// The most other text that may stand among that of a frame.
const OTHER_TEXT: usize = 16 << 10;

pub(super) async fn write(
    tail: &Tail,
    mut placed: &[Placed],
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<()> {
    let (mut text, mut framed) = (TextWriter::default(), Vec::new());
    while let Some(&first) = placed.first() {
        let frame = tail.frame_from(tail.stream.pieces[first.0 as usize].text);
        let count = match frame.filter(|frame| take_in(tail, frame, placed, &mut framed)) {
            Some(frame) => {
                let pieces = placed.iter().map(|&placed| piece(tail, placed)).zip(framed.iter().copied());
                text.push_framed(&mut writer.tables, pieces, &frame.zstd);
                framed.len()
            }
            None => {
                text.push(&mut writer.tables, &piece(tail, first));
                1
            }
        };
        placed = &placed[count..];
        writer.spent(100 * count).await?;
    }
    text.flush(&mut writer.tables);
    Ok(())
}

/// Whether the first pieces hold all the text of the frame that they start, in order, and little else. If so, `framed`
/// says for each of them whether its text is the frame's.
fn take_in(tail: &Tail, frame: &Frame, placed: &[Placed], framed: &mut Vec<bool>) -> bool {
    let place_of = |placed: &Placed| tail.place_of(tail.stream.pieces[placed.0 as usize].text);
    let (own_batch, mut next, mut other) = (place_of(&placed[0]).0, frame.bytes.start, 0);
    framed.clear();
    for (batch, place) in placed.iter().map(place_of) {
        let is_next = (batch, place.start) == (own_batch, next);
        framed.push(is_next);
        if is_next {
            next = place.end;
        } else {
            // With its header.
            other += place.len() + 8;
        }
        if next >= frame.bytes.end || other > OTHER_TEXT {
            break;
        }
    }
    next == frame.bytes.end
}

fn piece(tail: &Tail, (number, has_lead): Placed) -> NewPiece<'_> {
    let stream = &tail.stream;
    let (piece, mut lead) = (&stream.pieces[number as usize], Lead { gap: has_lead, ..Lead::default() });
    piece
        .lead_terms(has_lead)
        .iter()
        .for_each(|&term| lead.words.push(Term::stored(stream.dictionary.term(term).bytes)));
    let (text, form) = tail.text(piece.text);
    NewPiece { lead, form: form.unwrap_or_default(), tokens: piece.len, text }
}
