//! Compares ways of cutting values into pieces: `cargo run --release -- TRACES.otlp.jsonl...`
//!
//! Each file counts as one segment. Speeds are the best of five passes over all of its string values, on one thread.

use std::collections::HashSet;
use std::error::Error;
use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

use serde_json::Value;
use tidewrack_spans::text::{Mode, Tokenizer, cut, token_hash};

type Cutter = fn(&str, &mut dyn FnMut(Range<usize>, Mode));

fn whole(value: &str, each: &mut dyn FnMut(Range<usize>, Mode)) {
    each(0..value.len(), Mode::PLAIN);
}

/// A rolling hash of every byte. It cuts through tokens and escapes, so it only shows what such a cutter could reach.
fn gear(value: &str, each: &mut dyn FnMut(Range<usize>, Mode)) {
    for chunk in fastcdc::v2020::FastCDC::new(value.as_bytes(), 512, 1024, 4096) {
        each(chunk.offset..chunk.offset + chunk.length, Mode::PLAIN);
    }
}

/// Both ends of long outermost JSON strings, found a byte at a time, and `inside` within them.
fn strings(value: &str, inside: Cutter, each: &mut dyn FnMut(Range<usize>, Mode)) {
    if Mode::of_whole(value) == Mode::PLAIN {
        return inside(value, each);
    }
    let (mut start, mut open, mut escaped) = (0, None, false);
    for (at, byte) in value.bytes().enumerate() {
        if byte == b'"' && !escaped {
            match open.take() {
                None => open = Some(at + 1),
                Some(from) if at - from > 128 => {
                    each(start..from, Mode::PLAIN);
                    inside(&value[from..at], &mut |range, mode| each(from + range.start..from + range.end, mode));
                    start = at;
                }
                Some(_) => {}
            }
        }
        escaped = byte == b'\\' && !escaped;
    }
    each(start..value.len(), Mode::PLAIN);
}

fn collect(json: Value, values: &mut Vec<String>) {
    match json {
        Value::Array(items) => items.into_iter().for_each(|item| collect(item, values)),
        Value::Object(members) => members.into_iter().for_each(|member| match member {
            (key, Value::String(text)) if key == "stringValue" => values.push(text),
            (_, other) => collect(other, values),
        }),
        _ => {}
    }
}

fn speed(bytes: usize, mut pass: impl FnMut()) -> f64 {
    let mut timed = || {
        let began = Instant::now();
        pass();
        bytes as f64 / began.elapsed().as_secs_f64() / 1e6
    };
    (0..5).map(|_| timed()).fold(0.0, f64::max)
}

/// The identity that the index uses: bytes, mode and the three tokens before.
fn in_context(values: &[String]) -> Vec<(&str, Mode)> {
    let (mut tokenizer, mut seen, mut distinct) = (Tokenizer::new(), HashSet::new(), Vec::new());
    for value in values {
        let mut context = [0; 3];
        cut(value, |range, mode| {
            let piece = &value[range];
            if seen.insert((piece, mode, context)) {
                distinct.push((piece, mode));
            }
            tokenizer.tokens(piece, mode, |token| context = [context[1], context[2], token_hash(token)]);
        });
    }
    distinct
}

fn main() -> Result<(), Box<dyn Error>> {
    let cutters: [(&str, Cutter); 5] = [
        ("whole values", whole),
        ("gear hash", gear),
        ("JSON strings", |value, each| strings(value, whole, each)),
        ("strings + gear", |value, each| strings(value, gear, each)),
        ("product", |value, each| cut(value, each)),
    ];
    for path in std::env::args().skip(1) {
        let mut values = Vec::new();
        for line in std::fs::read_to_string(&path)?.lines() {
            collect(serde_json::from_str(line)?, &mut values);
        }
        let total: usize = values.iter().map(String::len).sum();
        let share = |bytes: usize| 100.0 * bytes as f64 / total as f64;
        println!("{path}: {} values, {:.1} MB", values.len(), total as f64 / 1e6);
        for (name, cutter) in cutters {
            let (mut seen, mut count) = (HashSet::new(), 0);
            for value in &values {
                cutter(value, &mut |range, mode| {
                    seen.insert((&value.as_bytes()[range], mode));
                    count += 1;
                });
            }
            let distinct = share(seen.iter().map(|piece| piece.0.len()).sum());
            let rate = speed(total, || values.iter().for_each(|v| cutter(v, &mut |range, _| _ = black_box(range))));
            println!("  {name:15} {distinct:5.1}% distinct {count:8} pieces {:7} kept {rate:7.0} MB/s", seen.len());
        }
        let distinct = in_context(&values);
        let bytes = distinct.iter().map(|piece| piece.0.len()).sum();
        let mut tokenizer = Tokenizer::new();
        let rate = speed(bytes, || {
            distinct.iter().for_each(|&(piece, mode)| tokenizer.tokens(piece, mode, |token| _ = black_box(token)));
        });
        println!(
            "  with context    {:5.1}% distinct {:23} kept {rate:7.0} MB/s tokenized",
            share(bytes),
            distinct.len()
        );
    }
    Ok(())
}
