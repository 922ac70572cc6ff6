//! Odd requests of about a given length, each with queries whose answers follow from how it was made.

use fastrand::Rng;
use prost::encoding::{WireType, encode_key, encode_varint};
use tidewrack_spans::otlp::{self, Span};

pub struct Shape {
    pub spans: Vec<Span>,
    /// With how many of the spans match.
    pub queries: Vec<(String, usize)>,
}

type Make = fn(&mut Rng, usize) -> Shape;

pub const SHAPES: &[(&str, Make)] = &[
    ("distinct integers", distinct_integers),
    ("equal integers", equal_integers),
    ("doubles", doubles),
    ("distinct strings", distinct_strings),
    ("booleans", booleans),
    ("objects", objects),
    ("keys of one span", keys_of_one_span),
    ("the shortest keys", shortest_keys),
    ("keys of many spans", keys_of_many_spans),
    ("keys under a long key", keys_under_a_long_key),
    ("one token", one_token),
    ("dots in a phrase", dots_in_a_phrase),
    ("distinct words", distinct_words),
    ("one word", one_word),
    ("zeros", zeros),
    ("a line that repeats", repeated_line),
    ("a word that is nearly a passage", nearly_a_passage),
    ("a word between dots", word_between_dots),
    ("common words with one prefix", one_prefix),
    ("nearly equal values", nearly_equal_values),
    ("numbers for many comparisons", many_comparisons),
    ("words for many passages", many_passages),
    ("escapes", escapes),
    ("JSON that hides its structure", hidden_structure),
    ("a long name", long_name),
    ("a crowded resource", crowded_resource),
    ("names, traces and wild times", names_traces_and_times),
    ("resources", resources),
    ("values in several roles", values_in_roles),
    ("calls in answers", calls_in_answers),
];

fn nested(number: u32, bytes: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(bytes.len() + 8);
    encode_key(number, WireType::LengthDelimited, &mut out);
    encode_varint(bytes.len() as u64, &mut out);
    out.extend_from_slice(bytes);
    out
}

fn string(text: &str) -> Vec<u8> {
    nested(1, text.as_bytes())
}

fn integer(value: u64) -> Vec<u8> {
    let mut out = vec![3 << 3];
    encode_varint(value, &mut out);
    out
}

fn entry(key: &str, value: &[u8]) -> Vec<u8> {
    [string(key), nested(2, value)].concat()
}

/// As many items as fit in `len` bytes, end to end, and their number.
fn fill(len: usize, mut item: impl FnMut(u64) -> Vec<u8>) -> (Vec<u8>, u64) {
    let (mut out, mut count) = (Vec::with_capacity(len + 1024), 0);
    while out.len() < len {
        out.extend(item(count));
        count += 1;
    }
    (out, count)
}

/// An attribute `list` that is an array, and its length.
fn array(len: usize, mut element: impl FnMut(u64) -> Vec<u8>) -> (Vec<u8>, u64) {
    let (elements, count) = fill(len, |at| nested(1, &element(at)));
    (entry("list", &nested(5, &elements)), count)
}

/// A different word for each number, as short as can be.
fn word(mut number: u64) -> String {
    let mut word = String::new();
    while number > 0 || word.is_empty() {
        word.extend(char::from_digit((number % 36) as u32, 36));
        number /= 36;
    }
    word
}

/// A span as a field of its scope. `rest` is further fields of its own.
fn span(trace: u64, start: u64, name: &str, rest: &[u8]) -> Vec<u8> {
    let ids = [nested(1, &(u128::from(trace) + 1).to_be_bytes()), nested(2, &(start | 1).to_be_bytes())].concat();
    let start = [&[7 << 3 | 1][..], &start.to_le_bytes()].concat();
    nested(2, &[&ids[..], &nested(5, name.as_bytes()), &start, rest].concat())
}

fn resource(attributes: &[u8], spans: &[u8]) -> Vec<u8> {
    nested(1, &[nested(1, attributes), nested(2, spans)].concat())
}

fn shape<Q: ToString>(request: Vec<u8>, queries: impl IntoIterator<Item = (Q, usize)>) -> Shape {
    let spans = otlp::parse(request.into()).unwrap().spans;
    Shape { spans, queries: queries.into_iter().map(|(query, count)| (query.to_string(), count)).collect() }
}

/// One span with these fields, beside an ordinary one.
fn one_span<Q: ToString>(fields: &[u8], queries: impl IntoIterator<Item = (Q, usize)>) -> Shape {
    shape(resource(&[], &[span(0, 1, "odd-span", fields), span(1, 2, "usual-span", &[])].concat()), queries)
}

fn one_attribute<Q: ToString>(attribute: &[u8], queries: impl IntoIterator<Item = (Q, usize)>) -> Shape {
    one_span(&nested(9, attribute), queries)
}

fn distinct_integers(rng: &mut Rng, len: usize) -> Shape {
    let (list, count) = array(len, integer);
    let some = rng.u64(count - 1000..count - 1);
    let next = format!("\"{some} {}\"", some + 1);
    one_attribute(
        &list,
        [(format!("@list:{some}"), 1), (format!("@list:={some}"), 1), (count.to_string(), 0), (next, 0)],
    )
}

fn equal_integers(_: &mut Rng, len: usize) -> Shape {
    one_attribute(&array(len, |_| integer(7)).0, [("7", 1), ("\"7 7\"", 0), ("\"7 7 7 7 7 7 7 7\"", 0)])
}

fn doubles(_: &mut Rng, len: usize) -> Shape {
    let (list, count) = array(len, |at| [&[4 << 3 | 1][..], &(at as f64 + 0.5).to_le_bytes()].concat());
    one_attribute(&list, [(format!("@list:={}.5", count - 1), 1), (format!("@list:={count}.5"), 0)])
}

fn distinct_strings(rng: &mut Rng, len: usize) -> Shape {
    let (list, count) = array(len, |at| string(&word(at)));
    let some = rng.u64(count - 1000..count - 1);
    let [some, next] = [some, some + 1].map(word);
    let queries = [(format!("@list:{some}"), 1), (format!("@list:={some}"), 1), (format!("@list:=\"{some} \""), 0)];
    one_attribute(&list, queries.into_iter().chain([(format!("\"{some} {next}\""), 0)]))
}

fn booleans(rng: &mut Rng, len: usize) -> Shape {
    let list = array(len, |_| vec![2 << 3, rng.u8(..2)]).0;
    one_attribute(&list, [("@list:true", 1), ("@list:=false", 1), ("\"true false\"", 0)])
}

fn objects(_: &mut Rng, len: usize) -> Shape {
    let object = |at| [nested(1, &entry("x", &integer(at))), nested(1, &entry("y", &string(&format!("y{at}"))))];
    let (list, count) = array(len, |at| nested(6, &object(at).concat()));
    let last = count - 1;
    let queries = [(format!("@list.x:{last}"), 1), (format!("@list.y:=y{last}"), 1), (format!("@list.y:{last}"), 0)];
    one_attribute(&list, queries)
}

fn keys_of_one_span(rng: &mut Rng, len: usize) -> Shape {
    let (attributes, count) = fill(len, |at| nested(9, &entry(&format!("k{at}"), &string(&format!("v{at}")))));
    let some = rng.u64(count / 2..count);
    let queries = [(format!("@k{some}:v{some}"), 1), (format!("@k{some}:=v{some}"), 1), (format!("@k1:v{some}"), 0)];
    one_span(&attributes, queries)
}

fn shortest_keys(_: &mut Rng, len: usize) -> Shape {
    let (attributes, count) = fill(len, |at| nested(9, &entry(&word(at), &integer(at))));
    let (key, value) = (word(count - 1), count - 1);
    one_span(&attributes, [(format!("@{key}:{value}"), 1), (format!("@{key}:={value}"), 1), (format!("@{key}:7"), 0)])
}

fn keys_of_many_spans(rng: &mut Rng, len: usize) -> Shape {
    let attribute = |at: u64| nested(9, &entry(&format!("input.value.{at}"), &string("word")));
    let (spans, count) =
        fill(len, |at| span(at, at, "step", &Vec::from_iter((100 * at..100 * at + 100).flat_map(attribute))));
    let one = format!("@input.value.{}:word", rng.u64(..100 * count));
    shape(resource(&[], &spans), [(one, 1), (["@input:word"; 1000].join(" "), count as usize)])
}

fn keys_under_a_long_key(_: &mut Rng, len: usize) -> Shape {
    // Each field's name repeats the key, which is as long as a request may make it.
    let (key, entry_of) = ("k".repeat(50), |at: u64| nested(1, &entry(&at.to_string(), &integer(at))));
    let entries = fill(len, entry_of).0;
    one_attribute(&entry(&key, &nested(6, &entries)), [(format!("@{key}.9:9"), 1), (format!("@{key}.9:8"), 0)])
}

fn one_token(_: &mut Rng, len: usize) -> Shape {
    let text = format!("the needle {} and after", "Ab".repeat(len / 2));
    one_attribute(
        &entry("text", &string(&text)),
        [("needle", 1), ("\"and after\"", 1), ("\"needle and\"", 0), ("abab", 0)],
    )
}

fn dots_in_a_phrase(rng: &mut Rng, len: usize) -> Shape {
    let dots = String::from_iter((0..len / 2).map(|_| rng.choice(['.', ',', ';', ' ']).unwrap()));
    let text = format!("one two three four {dots} five {} six seven eight", ".".repeat(len / 2));
    let queries = [("\"four five\"", 1), ("\"one two three four five six seven eight\"", 1), ("\"four six\"", 0)];
    one_attribute(&entry("text", &string(&text)), queries)
}

fn distinct_words(rng: &mut Rng, len: usize) -> Shape {
    let (text, count) = fill(len, |at| (word(at) + " ").into());
    let first = rng.u64(count - 1000..count - 200);
    let passage = |step| format!("\"{}\"", Vec::from_iter((first..first + 200).step_by(step).map(word)).join(" "));
    let queries = [(word(first), 1), (word(count), 0), (passage(1), 1), (passage(2), 0)];
    one_attribute(&entry("text", &nested(1, &text)), queries)
}

fn one_word(rng: &mut Rng, len: usize) -> Shape {
    let text = fill(len, |_| vec![b'a', rng.choice(*b" .,;").unwrap()]).0;
    let passage = |end| format!("\"{}{end}\"", "a ".repeat(1000));
    one_attribute(&entry("text", &nested(1, &text)), [(passage("a"), 1), (passage("span"), 0), ("\"a a\"".into(), 1)])
}

fn zeros(_: &mut Rng, len: usize) -> Shape {
    let text = format!("mask [{}0] end", "0, ".repeat(len / 3));
    let ending = |zeros| (format!("\"{}end\"", "0 ".repeat(zeros)), 1);
    one_attribute(&entry("text", &string(&text)), [16, 30, 1000].map(ending))
}

fn repeated_line(_: &mut Rng, len: usize) -> Shape {
    let line = |word| format!("retrying connection to the {word} in one second because the pool is full again");
    let log = (line("database") + "\n").repeat(len / 40 / 80);
    let job = |at| span(at, at, "job", &nested(9, &entry("text", &string(&format!("job {at}\n{log}")))));
    let queries = [(format!("\"{}\"", line("pool")), 0), (format!("\"{} retrying\"", line("database")), 40)];
    shape(resource(&[], &Vec::from_iter((0..40).flat_map(job))), queries)
}

/// No two pieces are alike, and only the last tokens of the passage tell that it isn't there.
fn nearly_a_passage(rng: &mut Rng, len: usize) -> Shape {
    let text = fill(len, |at| vec![if at % 1000 == 0 { b'b' } else { b'a' }, rng.choice(*b" .,;").unwrap()]).0;
    let passage = |words| format!("\"{}\"", "a ".repeat(words));
    one_attribute(&entry("text", &nested(1, &text)), [(passage(999), 1), (passage(1000), 0)])
}

/// The path of each candidate goes through all the blank pieces.
fn word_between_dots(rng: &mut Rng, len: usize) -> Shape {
    let dots = Vec::from_iter((0..len / 200).map(|_| format!("\"{}\"", ".".repeat(rng.usize(150..250)))));
    let text = format!("[\"b {0}\",{1},\"{0}b\"]", "a ".repeat(490), dots.join(","));
    let passage = |words| format!("\"{}\"", "a ".repeat(words));
    one_attribute(&entry("text", &string(&text)), [(passage(980), 1), (passage(981), 0), (passage(500), 1)])
}

fn one_prefix(rng: &mut Rng, len: usize) -> Shape {
    let text = fill(len, |_| format!("x pre{} ", word(rng.u64(..len as u64 / 50_000))).into()).0;
    let passage = format!("{}pre*", "x/pre0/".repeat(7));
    let queries = [("pre*", 1), ("x/pre*", 1), ("pre1/pre*", 0), (&format!("pre1/{passage}"), 0)];
    one_attribute(&entry("text", &nested(1, &text)), queries)
}

fn nearly_equal_values(_: &mut Rng, len: usize) -> Shape {
    let value = |at: u64| format!("the same words {}{:b}", "-".repeat(260), at).replace('0', ".").replace('1', ",");
    let (list, count) = array(len, |at| string(&value(at)));
    one_attribute(&list, [count - 1, count].map(|at| (format!("@list:=\"{}\"", value(at)), usize::from(at < count))))
}

fn any_of(count: u64, branch: impl FnMut(u64) -> String) -> String {
    Vec::from_iter((0..count).map(branch)).join(" OR ")
}

fn many_comparisons(_: &mut Rng, len: usize) -> Shape {
    let (list, count) = array(len / 40, integer);
    let queries = [any_of(800, |at| format!("@list:>{}", count - 1 - at)), any_of(900, |at| format!("{}*", 100 + at))];
    one_attribute(&list, queries.map(|query| (query, 1)))
}

/// Each passage has a few candidates, which are far apart.
fn many_passages(rng: &mut Rng, len: usize) -> Shape {
    let passage = |at| format!("{} w{at} ", "a b c d e f g h i j k l");
    let text = fill(len, |at| (passage(at % 70) + &"z ".repeat(rng.usize(8000..12_000))).into()).0;
    let queries = [
        (any_of(70, |at| format!("\"{}\"", passage(at))), 1),
        (any_of(70, |at| format!("\"b {}\"", passage(at))), 0),
        (any_of(600, |at| format!("@text:=w{at}")), 0),
    ];
    one_attribute(&entry("text", &nested(1, &text)), queries)
}

fn escapes(_: &mut Rng, len: usize) -> Shape {
    let (text, count) = fill(len, |at| format!("\\n{}q", word(at)).into());
    let last = word(count - 1);
    one_attribute(&entry("text", &nested(1, &text)), [(format!("{last}q"), 1), (format!("n{last}q"), 1)])
}

fn hidden_structure(_: &mut Rng, len: usize) -> Shape {
    let (strings, count) = fill(len, |at| format!("\\u0022w{}\\u0022,", word(at)).into());
    let text = [&b"[\"["[..], &strings, b"]\"]"].concat();
    one_attribute(&entry("text", &nested(1, &text)), [(format!("w{}", word(count - 1)), 1), ("u0022".into(), 0)])
}

fn long_name(_: &mut Rng, len: usize) -> Shape {
    let name = "long name ".repeat(len / 10);
    shape(resource(&[], &[span(0, 1, &name, &[]), span(1, 2, "usual", &[])].concat()), [("@name:long", 1)])
}

fn crowded_resource(_: &mut Rng, len: usize) -> Shape {
    let (list, count) = array(len, |at| string(&format!("r{at}")));
    let spans = [span(0, 1, "one", &[]), span(1, 2, "two", &[])].concat();
    shape(resource(&nested(1, &list), &spans), [(format!("@list:r{}", count - 1), 2)])
}

fn names_traces_and_times(rng: &mut Rng, len: usize) -> Shape {
    let mut start = || [0, u64::MAX, rng.u64(..), rng.u64(..1 << 40)][rng.usize(..4)];
    // A span costs more than its bytes, and requests are split by that cost.
    let (spans, count) = fill(len / 2, |at| span(at, start(), &format!("step n{at}"), &[]));
    shape(resource(&[], &spans), [("step".into(), count as usize), (format!("@name:n{}", count / 2), 1)])
}

fn resources(_: &mut Rng, len: usize) -> Shape {
    let service = |at| nested(1, &entry("service.name", &string(&format!("service s{at}"))));
    let (request, count) = fill(len / 2, |at| resource(&service(at), &span(at, at, "step", &[])));
    shape(request, [("service".into(), count as usize), (format!("@service.name:s{}", count / 2), 1)])
}

/// Each is a tool's input, and has a field of its own.
fn values_in_roles(_: &mut Rng, len: usize) -> Shape {
    let values = |at| {
        (0..40).flat_map(move |key| {
            nested(9, &entry(&format!("body.{}", word(40 * at + key)), &string(&format!("a{}", key % 8))))
        })
    };
    let (spans, count) = fill(len, |at| span(at, at, "gen_ai.tool.message", &Vec::from_iter(values(at))));
    shape(resource(&[], &spans), [("@body.0:a0", 1), ("a7", count as usize)])
}

fn calls_in_answers(_: &mut Rng, len: usize) -> Shape {
    let answer = |at: u64| {
        let calls = String::from_iter((0..4_000).map(|call| format!(r#"{{"name":"{}"}},"#, word(4_000 * at + call))));
        nested(9, &entry("output.value", &string(&format!(r#"{{"tool_calls":[{calls}]}}"#))))
    };
    let (spans, count) = fill(len, |at| span(at, at, "step", &answer(at)));
    shape(resource(&[], &spans), [("@output.value:tool_calls", count as usize)])
}
