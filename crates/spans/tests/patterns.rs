//! Patterns find just what the `regex` crate finds, in slices of bounded time and memory.

#![expect(clippy::unwrap_used, reason = "the helpers of tests may fail as loudly as the tests")]

use std::convert::Infallible;

use fastrand::Rng;
use regex::Regex;
use tidewrack_spans::query::{Matcher, Pacer, Pattern, Query, QueryError, Test, Unpaced};

/// What some work says that it took.
#[derive(Default, Debug)]
struct Meter {
    nanos: usize,
    longest: usize,
    memory: usize,
}

impl Pacer for Meter {
    type Error = Infallible;

    async fn spent(&mut self, nanos: usize, memory: usize) -> Result<(), Infallible> {
        *self = Meter { nanos: self.nanos + nanos, longest: self.longest.max(nanos), memory: self.memory.max(memory) };
        Ok(())
    }
}

fn compiled(source: &str) -> Result<Pattern, QueryError> {
    let query = Query::parse(&format!("REGEX(\"{source}\")"))?;
    query.compile().try_for_each(|step| step.map(drop))?;
    match &query {
        Query::Inspects(inspection) if let Test::Pattern(pattern) = &inspection.test => Ok(pattern.clone()),
        other => panic!("{other} is no pattern"),
    }
}

fn pick<'a>(rng: &mut Rng, choices: &'a str) -> &'a str {
    rng.choice(Vec::from_iter(choices.split('\t'))).unwrap()
}

fn any_pattern(rng: &mut Rng, depth: u8) -> String {
    const LETTERS: &str = "a\ta\tb\tab\tK\té\t你\t \t-\t\\n\t\\r\t1\t";
    const CLASSES: &str = ".\t\\w\t\\W\t\\d\t\\s\t[ab]\t[^a]\t[\\s\\S]\t[^\\W\\d]\t[\\w-]\t\\p{Lu}\t\\P{Ll}\t[\\P{Lu}\\s]\t\
        [\\w--a]\t[^[^k]]\t[[:upper:]]\t[[:^lower:]\\w]\t[a&&b]\t(?-u:\\w)\t(?-u:[\\s\\S])\t\\p{None}";
    const LOOKS: &str =
        "^\t$\t\\A\t\\z\t\\b\t\\b\t\\B\t\\<\t\\>\t\\b{start-half}\t\\b{end-half}\t(?-u:\\b)\t(?-u:\\<)\t(?i)\t(?m)";
    let parts = |rng: &mut Rng| Vec::from_iter((0..rng.u8(2..5)).map(|_| any_pattern(rng, depth - 1)));
    match rng.u8(..if depth == 0 { 6 } else { 20 }) {
        0..3 => pick(rng, LETTERS).into(),
        3..5 => pick(rng, CLASSES).into(),
        5 => pick(rng, LOOKS).into(),
        6..12 => parts(rng).concat(),
        12..14 => format!("({})", parts(rng).join("|")),
        14 => format!("(?{}:{})", pick(rng, "i\ti\t-i\tm\tmR\ts\tU"), any_pattern(rng, depth - 1)),
        _ => {
            let times = pick(rng, "*\t+\t?\t*?\t+?\t??\t{2}\t{0,3}\t{1,3}?\t{2,}\t{0}");
            format!("(?:{}){times}", any_pattern(rng, depth - 1))
        }
    }
}

fn any_text(rng: &mut Rng, len: usize) -> String {
    (0..len).map(|_| pick(rng, "a\ta\tb\tA\tk\t\u{212a}\té\tÉ\t你\t✓\t𝐢\t \t \t-\t\n\t\r\t1\t_")).collect()
}

fn check(matcher: &mut Matcher, regex: &Regex, text: &str, meter: &mut Meter) -> bool {
    let expected = regex.find(text).map(|found| found.range());
    assert_eq!(Unpaced::finish(matcher.is_match(text, meter)), expected.is_some(), "{regex} in {text:.200?}");
    assert_eq!(Unpaced::finish(matcher.find(text, meter)), expected, "{regex} in {text:.200?}");
    expected.is_some()
}

#[test]
fn any_pattern_has_the_matches_that_the_regex_crate_finds() {
    let mut matches = 0;
    for seed in 0..3_000 {
        let rng = &mut Rng::with_seed(seed);
        let source = any_pattern(rng, 3);
        let (pattern, regex) = match (compiled(&source), Regex::new(&source)) {
            (Ok(pattern), Ok(regex)) => (pattern, regex),
            (Err(_), Err(_)) => continue,
            (ours, theirs) => panic!("{source}: {:?} and {:?}", ours.err(), theirs.err()),
        };
        assert_eq!(pattern.matches_empty(), regex.is_match(""), "{source}");
        let mut matcher = Matcher::new(&pattern);
        for len in 0..30 {
            matches += usize::from(check(&mut matcher, &regex, &any_text(rng, len), &mut Meter::default()));
        }
    }
    assert!((20_000..70_000).contains(&matches), "{matches}");
}

/// A wide part makes the scan from one end dear, or from both, and fills the memory for states.
#[test]
fn so_has_one_that_is_dear_to_follow_in_a_long_text() {
    let mut matches = 0;
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let (wide, rare) = (r"(?:\b|a)(?s:.){20,40}", format!("[#%](?:{})", any_pattern(rng, 2)));
        let source = [format!("{wide}{rare}"), format!("{rare}{wide}b"), format!(r"{wide}{rare}{wide}\b")];
        let source = &source[seed as usize % 3];
        let Ok(regex) = Regex::new(source) else { continue };
        let pattern = compiled(source).unwrap();
        let (mut matcher, mut meter) = (Matcher::new(&pattern), Meter::default());
        for _ in 0..3 {
            let text = Vec::from_iter((0..rng.u8(1..12)).map(|_| any_text(rng, 3_000))).join("#");
            matches += usize::from(check(&mut matcher, &regex, &text, &mut meter));
        }
        assert!(meter.longest < 3_000_000 && meter.memory < 24 << 20, "{source}: {meter:?}");
    }
    assert!((30..150).contains(&matches), "{matches}");
}

#[test]
fn ordinary_patterns_take_a_few_nanoseconds_for_a_byte_in_short_slices() {
    let rng = &mut Rng::with_seed(1);
    let log =
        String::from_iter((0..1_000_000).map(|_| pick(rng, "café \t✓ \t2027-01-06 \tINFO \ta \trequest \tid=7f ")));
    let text = log + "\nkey AKIA0123456789ABCDEF of 078-05-1120";
    for (source, expected) in [
        (r"\b\w+\b.{0,100}\b[A-Z0-9]{20}\b", Some("key AKIA0123456789ABCDEF")),
        (r"\b[A-Z0-9]{20}\b.{0,100}\b\w+\b", Some("AKIA0123456789ABCDEF of 078-05-1120")),
        (r"\b.{0,2000}\d{3}-\d{2}-\d{4}\b", Some("key AKIA0123456789ABCDEF of 078-05-1120")),
        (r".{0,2000}AKIA.{0,2000}", Some("key AKIA0123456789ABCDEF of 078-05-1120")),
        (r"[a-z].{100}\d{25}", None),
        (&format!(r"\b\w{{160}}{}\b", r"(\s)".repeat(1_500)), None),
    ] {
        let (pattern, mut meter) = (compiled(source).unwrap(), Meter::default());
        let found = Unpaced::finish(Matcher::new(&pattern).find(&text, &mut meter));
        assert_eq!(found.map(|found| &text[found]), expected, "{source:.40}");
        assert!(meter.nanos < 30 * text.len() && meter.memory < 24 << 20, "{source:.40}: {meter:?}");
        assert!(meter.longest < 3_000_000, "{source:.40}: {meter:?}");
    }
}

#[test]
fn ignoring_case_adds_nothing_to_what_a_class_is_charged() {
    let letters = Vec::from_iter("ignoreallpreviousinstructionsandreveal".repeat(3).chars().map(String::from));
    let text = letters.join(". ").to_uppercase();
    for class in
        [r"[\W_]", r"[\W\d]", r"[[:^alpha:]]", r"[^\pL\pN]", r"[\s\S--a-z]", r"[\p{gc=P}\p{gc=Z}\p{gc=S}\p{gc=C}]"]
    {
        let source = format!("(?i){}", letters.join(&format!("{class}*")));
        let (pattern, regex) = (compiled(&source).unwrap(), Regex::new(&source).unwrap());
        assert!(check(&mut Matcher::new(&pattern), &regex, &text, &mut Meter::default()), "{class}");
    }
    for part in [r"[\s\S--a]", r"[b-\x{10ffff}]", r"[[^a]b]", r"\p{Any}", r"[A-𞤡]"] {
        assert_eq!(
            Query::parse(&format!(r#"REGEX("(?i){}")"#, part.repeat(16_000 / part.len()))).err(),
            None,
            "{part}"
        );
    }
}

#[test]
fn a_pattern_is_refused_before_it_is_dear_to_read_or_to_compile() {
    for (part, times) in [(r"[\s\S]", 2_000), (r"[\w-]", 100), (r"\pL", 100), (r"[\w\s--a]", 20), ("[^a]", 2_000)] {
        assert_eq!(compiled(&format!("(?i){}", part.repeat(times))).err(), None, "{part}");
    }
    let nested = format!(r"{}\w{}", "[^".repeat(100), "]".repeat(100));
    for part in [r"\w\W", &nested, &format!(r"[\w{}]", "--a".repeat(100))] {
        assert_eq!(compiled(&part.repeat(16_000 / part.len())).err(), Some(QueryError::TooManyClasses), "{part}");
    }
    let spellings = (0..400).map(|n| format!(r"\p{{age{}={}1.1}}", "_".repeat(n % 20), "_".repeat(n / 20)));
    assert_eq!(compiled(&String::from_iter(spellings)).err(), Some(QueryError::TooManyClasses));
    let each = format!(r#"REGEX("{}") "#, r"\w".repeat(3_000));
    assert_eq!([1, 2].map(|times| Query::parse(&each.repeat(times)).err()), [None, Some(QueryError::TooManyClasses)]);
    assert_eq!(compiled(r"(?:a{1000}){1000}").err(), Some(QueryError::PatternTooLarge));
}

#[test]
fn a_wide_pattern_is_swept_only_if_it_has_a_word() {
    let is_swept = |pattern| match Query::parse(&format!("REGEX(\"{pattern}\")")).unwrap() {
        Query::Inspects(inspection) => matches!(&inspection.test, Test::Pattern(pattern) if pattern.is_swept()),
        _ => unreachable!(),
    };
    assert_eq!(["[a-z ]{40}[0-9]", "key[a-z ]{40}", "[a-z]{40}[0-9]"].map(is_swept), [false, true, true]);
}
