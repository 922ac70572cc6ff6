//! Cutting, decoding and tokenizing, against a slow and obvious reading of the matching rules.

mod generate;
mod model;

use std::collections::BTreeSet;

use tidewrack_spans::query::Phrase;
use tidewrack_spans::text::{Mode, Reading, Tokenizer, cut, first_match, snippet, token_hash};

fn pieces(value: &str) -> Vec<(&str, Mode)> {
    let mut found = Vec::new();
    let mut end = 0;
    cut(value, |range, mode| {
        assert!(range.start == end && !range.is_empty(), "pieces must tile the value");
        end = range.end;
        found.push((&value[range], mode));
    });
    assert_eq!(end, value.len());
    found
}

/// The tokens and the display text of a value, piece by piece.
fn read(value: &str) -> (Vec<String>, String) {
    let mut tokenizer = Tokenizer::new();
    let (mut tokens, mut text) = (Vec::new(), String::new());
    for (piece, mode) in pieces(value) {
        tokenizer.tokens(piece, mode, |token| tokens.push(String::from_utf8_lossy(token).into_owned()));
        tokenizer.decode(piece, mode, &mut text);
    }
    (tokens, text)
}

#[test]
fn tokens_follow_the_documented_rules() {
    let check = |value: &str, expected: &str| assert_eq!(read(value).0.join(" "), expected, "{value}");
    check("Rate_Limit std::io::Error 10.0.0.7", "rate limit std io error 10 0 0 7");
    check(r"C:\new", "c new");
    check(r#"{"a": "x\ny \u4f60\u597d"#, "a x y 你 好");
    check(r#"[1, "\ud83d\ude00a\ud83db\x41"]"#, "1 a ba");
    check(r#"[1] a\nb"#, "1 a nb");
    check(r#""a\nb" "#, "a b");
    check(r#""a\nb" c"#, "a nb c");
    check(r#"{"k": "{\"p\": \"a\\nb\"}", "q": "a\\nb"}"#, "k p a b q a nb");
    check(r#"{"k": "{\u0022p\u0022: \u0022a\u005cnb\u0022}"}"#, "k p a b");
    check("\x1b[31mFAIL\x1b[0;1mED \x1b[2", "failed 2");
    check(r#"["e\u001b[m\u0301"]"#, "é");
    check("STRASSE Straße İ ΣΟΦΟΣ", "strasse strasse i σοφοσ");
    check("a<\u{338}b a \u{338}b", "a b a \u{338}b");
    check("1\u{fe0f}\u{20e3}x \u{2764}\u{fe0f}love", "1 x love");
    check("\u{1112}\u{1161}\u{11ab}글 か\u{3099}ไทยabc", "한 글 が ไ ท ย abc");
}

#[test]
fn json_is_decoded_four_levels_deep() {
    let nest = |levels: usize| (0..levels).fold("a\nb".to_owned(), |text, _| format!("[{text:?}]"));
    assert_eq!(read(&nest(4)).0, ["a", "b"]);
    assert_eq!(read(&nest(5)).0, ["a", "nb"]);
}

#[test]
fn pieces_give_the_tokens_and_text_of_the_whole_value() {
    let mut modes = BTreeSet::new();
    for seed in 0..generate::seeds(1500) {
        let value = generate::value(seed);
        let (tokens, text) = read(&value);
        let whole = model::display(&value);
        assert!(text == whole, "the text differs for seed {seed}");
        assert!(tokens == model::tokens(&whole), "the tokens differ for seed {seed}");
        modes.extend(pieces(&value).iter().map(|(_, mode)| mode.0 & 15));
    }
    assert_eq!(Vec::from_iter(modes), [0, 1, 2, 3, 4, 9, 10, 11, 12], "a piece must have started in every state");
}

#[test]
fn the_last_tokens_of_a_piece_are_found_without_most_of_the_others() {
    let (mut tokenizer, mut spared, mut tokens) = (Tokenizer::new(), 0, 0);
    let values =
        (0..generate::seeds(300)).map(generate::value).chain((0..generate::seeds(20_000)).map(generate::scrap));
    for (value, wanted) in values.zip((0..6).cycle()) {
        for (piece, mode) in pieces(&value) {
            let (all, mut last) = (tokenizer.words(piece, mode), Vec::new());
            tokenizer.last_batches(piece, mode, Some(wanted), &mut |tokens| {
                last.extend(tokens.iter().map(|token| String::from_utf8_lossy(token.bytes).into_owned()));
            });
            assert!(all.ends_with(&last) && last.len() >= wanted.min(all.len()), "{piece:?}");
            (spared, tokens) = (spared + all.len() - last.len(), tokens + all.len());
        }
    }
    assert!(spared > tokens / 2, "{spared} of {tokens}");
}

#[test]
fn only_ambiguous_pieces_need_reading_again_for_the_second_reading() {
    let (mut tokenizer, mut differing) = (Tokenizer::new(), 0);
    let values =
        (0..generate::seeds(1000)).map(generate::value).chain((0..generate::seeds(20_000)).map(generate::scrap));
    for value in values {
        let mut tokens = Vec::new();
        for (piece, mode) in pieces(&value) {
            let reading = if tokenizer.is_ambiguous(piece, mode) { Reading::Second } else { Reading::First };
            tokens.extend(tokenizer.words(piece, mode.read_as(reading)));
        }
        assert!(tokens == model::tokens(&model::second_reading(&value)), "{value:?}");
        differing += usize::from(tokens != read(&value).0);
    }
    assert!(differing > 3000, "{differing}");
    assert!(!tokenizer.is_ambiguous(r#"\"C:\\Program Files\users\xml\' \d+"#, Mode::PLAIN));
}

#[test]
fn short_dense_values_decode_like_the_model() {
    for seed in 0..generate::seeds(30_000) {
        let value = generate::scrap(seed);
        let whole = model::display(&value);
        assert_eq!(read(&value), (model::tokens(&whole), whole), "{value:?}");
    }
}

#[test]
fn a_piece_is_told_what_it_cannot_see() {
    // The string is JSON only if nothing follows its inner closing quote, thousands of bytes after the first cut.
    for (ending, second) in [("", "b"), (" x", "nb")] {
        let value = format!(r#"["\"a\\nb {}\"{ending}"]"#, "filler ".repeat(1000));
        assert!(pieces(&value).len() > 3);
        assert_eq!(read(&value).0[1], second);
    }
}

#[test]
fn any_mode_on_any_text_is_harmless() {
    let mut tokenizer = Tokenizer::new();
    for mode in (0..256).chain([u16::MAX]) {
        let mut last = Vec::new();
        tokenizer.tokens(&format!("{} end", generate::scrap(mode.into())), Mode(mode), |token| last = token.to_vec());
        assert_eq!(last, b"end");
    }
}

#[test]
fn a_message_is_the_same_pieces_wherever_it_stands() {
    let message = |n: u64| format!(r#"{{"role":"user","content":"{}"}}"#, generate::prose(n, 300 + 900 * n as usize));
    let history = |range: std::ops::Range<u64>| format!("[{}]", Vec::from_iter(range.map(message)).join(","));
    let (long, window) = (history(0..9), history(3..7));
    let known = pieces(&long);
    assert!(pieces(&window).iter().all(|piece| known.contains(piece)));
    let reply = format!(r#"{{"finish":"stop","text":"{}"}}"#, generate::prose(4, 3900));
    let fresh = Vec::from_iter(pieces(&reply).into_iter().filter(|piece| !known.contains(piece)).map(|piece| piece.0));
    assert_eq!(fresh, [r#"{"finish":"stop","text":"#, "}"]);
}

#[test]
fn cuts_agree_again_soon_after_an_insertion() {
    let text = generate::prose(1, 200_000);
    let edited = format!("{} {text}", generate::prose(2, 777));
    let known = pieces(&text);
    let fresh: usize = pieces(&edited).iter().filter(|piece| !known.contains(piece)).map(|piece| piece.0.len()).sum();
    assert!(fresh < 10_000, "{fresh}");
}

#[test]
fn text_without_spaces_is_cut() {
    let mut rng = fastrand::Rng::with_seed(7);
    let mut draw = |alphabet: &str| {
        let alphabet = Vec::from_iter(alphabet.chars());
        String::from_iter((0..50_000).map(|_| alphabet[rng.usize(..alphabet.len())]))
    };
    let letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
    let han = draw("的一是不了人我在有他");
    let escaped = String::from_iter(han.chars().map(|c| format!("\\u{:04x}", u32::from(c))));
    let (base64, url_safe) = (draw(&format!("{letters}+/")), draw(&format!("{letters}_")));
    let numbers = format!("[{}]", "0.125,".repeat(9000));
    let keys = format!("[{}]", r#"{"a":"b"},"#.repeat(9000));
    let nested = format!("[{:?}]", format!("[\"{escaped}\"]"));
    for value in [draw("กขคงัิ่"), format!("[\"{escaped}"), nested, han, base64, url_safe, numbers, keys]
    {
        let longest = pieces(&value).iter().map(|piece| piece.0.len()).max();
        assert!(longest < Some(4000), "{longest:?} in {}", value.chars().take(20).collect::<String>());
    }
}

/// Work that grew with the square of the length would take hours on these.
#[test]
fn hostile_repetition_stays_linear() {
    for unit in
        ["\\", "\"", "\\\"", " ", "a", "\u{301}\u{323}", "\x1b[", "\x1b[0;", "\\u", "\\\\u00", "\\ud800", "[", "é"]
    {
        for prefix in ["", "[\"", "[\"[\\\"[\\\\\\\"", "\x1b[", "a"] {
            let value = format!("{prefix}{} end", unit.repeat(400_000 / unit.len()));
            let mut last = Vec::new();
            let mut tokenizer = Tokenizer::new();
            for (piece, mode) in pieces(&value) {
                tokenizer.tokens(piece, mode, |token| token.clone_into(&mut last));
            }
            assert_eq!(last, b"end");
        }
    }
}

#[test]
fn a_snippet_is_a_short_part_of_the_text_that_holds_the_phrase() {
    for seed in 0..generate::seeds(600) {
        let text = model::display(&generate::value(seed));
        let tokens = model::tokens(&text);
        let mut rng = fastrand::Rng::with_seed(seed);
        let from = rng.usize(..tokens.len().max(1));
        let phrase = &tokens[from..tokens.len().min(from + rng.usize(1..5))];
        let Some(found) = snippet(&text, &Phrase::new(None, phrase.to_vec())) else {
            assert!(phrase.is_empty(), "seed {seed}");
            continue;
        };
        let inside = model::tokens(&found);
        let normal = icu_normalizer::ComposingNormalizer::new_nfc().normalize(&text);
        assert!(text.contains(&found) || normal.contains(&found), "seed {seed}");
        assert!(inside.windows(phrase.len()).any(|window| window == phrase), "seed {seed}");
        assert!(found.chars().count() <= 400 || inside.len() == phrase.len(), "seed {seed}");
    }
}

#[test]
fn a_snippet_centres_on_the_first_match_and_keeps_a_long_one_whole() {
    let phrase = |text: &str| Phrase::new(None, text.split(' ').map(str::to_owned).collect());
    let text = format!("{}a a a B{} a a b", "word ".repeat(200), " 字".repeat(400));
    let found = snippet(&text, &phrase("a a b")).unwrap();
    assert!(found.starts_with("word ") && found.ends_with('字') && (190..200).contains(&found.find("a a B").unwrap()));
    assert_eq!(snippet(&text, &phrase(&["word"; 150].join(" "))).unwrap(), ["word"; 150].join(" "));
    assert_eq!(snippet(&text, &phrase("b word")), None);
    let prefix = |text| Phrase { is_prefix: true, ..phrase(text) };
    assert_eq!(first_match("wo words wo wo Words", &prefix("wo wo wo")), Some(9..20));
    assert_eq!(first_match("words words", &prefix("wo wo")), None);
    for (before, found, after, word) in [
        ("テ\u{3099}ータの", "接続", "か\u{3099}切れた", "接 続"),
        ("一", "か\u{3099}", "き\u{3099}", "が"),
        ("\u{1100}\u{1161}", "\u{1100}\u{1161}\u{11A8}", "\u{1102}\u{1161}", "각"),
        ("un ", "cafe\u{301}", "—noir", "café"),
    ] {
        let place = first_match(&[before, found, after].concat(), &prefix(word));
        assert_eq!(place, Some(before.len()..before.len() + found.len()), "{word}");
    }
}

/// Work that grew with the square of the length would take hours on these. In the first three, each character gives half of
/// itself to the one before.
#[test]
fn a_match_after_a_long_run_outside_nfc_is_found_in_linear_time() {
    for (first, unit) in [
        ("\u{16D67}", "\u{16D68}"),
        ("\u{113C2}", "\u{113C5}"),
        ("\u{1611E}", "\u{16121}"),
        ("", "\u{1100}\u{1161}\u{11A8}"),
        ("e", "\u{301}\u{323}"),
    ] {
        let before = format!("{first}{}。", unit.repeat(300_000));
        let found = first_match(&format!("{before}接続。"), &Phrase::new(None, vec!["接".into(), "続".into()]));
        assert_eq!(found, Some(before.len()..before.len() + "接続".len()), "{unit:?}");
    }
}

#[test]
fn the_token_hash_never_changes() {
    assert_eq!(token_hash(b""), 0x2D06_8005_38D3_94C2);
}
