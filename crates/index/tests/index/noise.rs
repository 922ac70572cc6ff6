//! Segments that list base64 by the starts of its tokens.

use fastrand::Rng;
use tidewrack_index::directory::Directory;
use tidewrack_index::volume::Volume;
use tidewrack_index::{Keep, Part, Search, Segment, Source, filter, merge, with_shrunk_thresholds};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::Query;
use tidewrack_spans::text::{Mode, Tokenizer};

use crate::corpus::{draft, prose, sealed, spans, text};
use crate::exact::seeds;
use crate::heritage::passes;
use crate::oracle::{Copy, check, everything};
use crate::shelf::Shelf;

fn base64(rng: &mut Rng, len: usize) -> String {
    let alphabet = Vec::from_iter(('a'..='z').chain('A'..='Z').chain('0'..='9').chain(['+', '/']));
    String::from_iter((0..len).map(|_| alphabet[rng.usize(..64)]))
}

/// Most have one stem. Some are too short to be noise, some too long for a term, and some not ASCII.
fn twin(rng: &mut Rng) -> String {
    let [start, end] = [["k7x9q2m4", "k7x9q2m5"][rng.usize(..5) / 4], ["", "a", "b", "é"][rng.usize(..4)]];
    format!("{start}{}{end}", "z".repeat([0, 7, 8, 30][rng.usize(..4)]))
}

fn merged(shelf: &Shelf, inputs: &[Segment], keep: &Keep) -> (Segment, Directory) {
    shelf.run(merge(shelf, inputs, keep, &mut shelf.output())).unwrap().segments.remove(0)
}

/// Each span has an image or prose, and twins among a few words.
fn batch(rng: &mut Rng, first: u64, is_image: bool, texts: &mut Vec<String>) -> Vec<Span> {
    let span = |at: u64| {
        let word = |_| if rng.bool() { twin(rng) } else { ["see", "the"][rng.usize(..2)].to_owned() };
        let note = Vec::from_iter((0..at % 7 * at % 5 * 60 + 3).map(word)).join(" ");
        texts.extend([note, if is_image { base64(rng, 50_000) } else { prose(at, 9_000) }]);
        let [.., note, image] = &texts[..] else { unreachable!() };
        draft(at % 9, at, vec![text("note", note), text("image", image), text("id", twin(rng))])
    };
    spans((first..first + 30).map(span).collect())
}

#[test]
fn answers_and_filters_are_exact_through_merges_with_other_segments_and_rewrites() {
    for seed in seeds(0, 10) {
        let (shelf, mut rng, mut texts) = (Shelf::default(), Rng::with_seed(seed), Vec::new());
        let batches = [1, 100, 200].map(|first| batch(&mut rng, first, first != 100, &mut texts));
        let plain = Keep { gram_bytes: (seed % 2 == 0).then_some(8 << 20), ..Keep::default() };
        let keep = Keep { deleted: vec![batches[0][3].key.trace], is_lean: seed % 4 == 2, ..plain.clone() };
        let (segment, filters) = with_shrunk_thresholds(seed, || {
            let mut inputs =
                batches.each_ref().map(|batch| merged(&shelf, &[sealed(&shelf, batch.clone(), 1)], &plain).0);
            assert_eq!(inputs.each_ref().map(|input| input.parts.has(Part::Noise)), [true, false, true]);
            if seed % 3 == 0 {
                inputs[2] = sealed(&shelf, batches[2].clone(), 1);
            }
            let (whole, first) = merged(&shelf, &inputs, &plain);
            let again = shelf.run(filter(&shelf, &whole, usize::MAX, &mut shelf.output())).unwrap();
            (if seed < 2 { whole } else { merged(&shelf, &[whole], &keep).0 }, [first, again])
        });
        assert!(segment.parts.has(Part::Noise) && !segment.parts.has(Part::Words) && !Volume::suits(&segment));

        let all = batches.iter().flatten().map(|span| Copy::new(span, 1));
        let kept = Vec::from_iter(all.filter_map(|copy| copy.kept(if seed < 2 { &plain } else { &keep })));
        let texts = Vec::from_iter(texts.iter().map(|text| Tokenizer::new().words(text, Mode::PLAIN)));
        let mut found = 0;
        for len in [1, 1, 2, 3, 6, 8, 13, 30].repeat(15) {
            let Some(words) = Some(&texts[rng.usize(..texts.len())]).filter(|words| words.len() >= len) else {
                continue;
            };
            let mut words = words[rng.usize(..=words.len() - len)..][..len].to_vec();
            assert!(filters.iter().all(|filter| passes(&shelf, filter, &words)), "{words:?}");
            match rng.u8(..4) {
                0 => words[rng.usize(..len)].push('a'),
                1 => words[rng.usize(..len)] = twin(&mut rng),
                _ => {}
            }
            let phrase = words.join(" ");
            let start = &phrase[..phrase.floor_char_boundary(phrase.len() - rng.usize(..words[len - 1].len()))];
            let text = match rng.u8(..7) {
                0 | 1 if words[len - 1].len() > phrase.len() - start.len() + 3 => start.replace(' ', "/") + "*",
                2 => format!(r#"@note:"{phrase}""#),
                3 => format!(r#"see NOT "{phrase}""#),
                4 => format!(r#"@id:="{}""#, twin(&mut rng)),
                _ => format!(r#""{phrase}""#),
            };
            let query = Query::parse(&text).unwrap();
            let search = Search { count: true, snippets: true, ..Search::new(query, [0, 20][rng.usize(..2)]) };
            found += usize::from(check(&shelf, Source::Segment(&segment), &kept, &search, &everything()) > 0);
        }
        assert!(found > 30, "{found}");
    }
}

#[test]
fn base64_ends_up_in_little_more_than_its_size_and_other_text_keeps_its_terms() {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(1));
    let mut input = |prose_len| {
        let span =
            |at| draft(at, at, vec![text("image", base64(&mut rng, 200_000)), text("note", prose(at, prose_len))]);
        [sealed(&shelf, spans((1..=40).map(span).collect()), 1)]
    };
    let (images, mixed) = (input(0), input(300_000));
    let (segment, filter) = merged(&shelf, &images, &Keep::default());
    assert!(segment.object.len + filter.stored() < segment.input_bytes * 12 / 10, "{}", segment.object.len);
    let [interim, earlier] =
        [Keep { is_interim: true, ..Keep::default() }, Keep { has_parts: false, ..Keep::default() }];
    for (inputs, keep) in [(&images, &interim), (&images, &earlier), (&mixed, &Keep::default())] {
        assert!(!merged(&shelf, inputs, keep).0.parts.has(Part::Noise));
    }
    assert!(shelf.run(merge(&shelf, &[segment], &earlier, &mut shelf.output())).is_err());
}
