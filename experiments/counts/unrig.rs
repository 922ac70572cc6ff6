//! `unrig RIG FOLDER`. Its types mirror the starts of the rig's records.
#![allow(warnings, clippy::all, clippy::unwrap_used)]
use serde::Deserialize;
use std::collections::HashMap;
use tidewrack_index::{Segment, directory::Directory, volume::Volume};
#[derive(Deserialize)]
struct Model(u64, f64, u32, u64, f64);
#[derive(Deserialize)]
struct Original {
    segment: Segment,
    filter: Directory,
    t: Vec<u64>,
}
#[derive(Deserialize)]
struct Originals {
    format: u8,
    model: Model,
    traces: Option<String>,
    end: u64,
    all: Vec<Original>,
    needles: Vec<usize>,
    haystack: Vec<usize>,
}
#[derive(Deserialize, Hash, PartialEq, Eq)]
struct Question {
    q: String,
    e: bool,
    s: Option<String>,
}
#[derive(Deserialize)]
struct Drawn {
    kind: u32,
    count: bool,
    plain: Question,
    narrowed: Option<(u32, Question)>,
}
#[derive(Deserialize)]
struct Matches {
    count: u64,
    newest: Vec<((u64, u128, u64), usize)>,
}
#[derive(Deserialize)]
struct Answers {
    searches: Vec<Drawn>,
    matches: HashMap<Question, Vec<Matches>>,
}
fn load<T: serde::de::DeserializeOwned>(p: String) -> Option<T> {
    Some(tidewrack_format::decode_foreign(&std::fs::read(p).ok()?).unwrap())
}
fn main() {
    let a = Vec::from_iter(std::env::args());
    let (rig, out) = (&a[1], &a[2]);
    let o: Originals = load(format!("{rig}/originals")).unwrap();
    println!("needles {:?} haystack {:?}", o.needles, o.haystack);
    let link = |from: String, to: String| _ = std::os::unix::fs::symlink(from, to);
    for (at, it) in o.all.iter().enumerate() {
        let id = it.segment.object.id;
        link(
            format!(
                "{rig}/real/store/tidewrack/data%2F{:02x}%2F{id:032x}",
                xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()) as u8
            ),
            format!("{out}/s{at}"),
        );
        std::fs::write(format!("{out}/s{at}.json"), serde_json::to_vec(&it.segment).unwrap()).unwrap();
    }
    for (at, c) in load::<HashMap<usize, Volume>>(format!("{rig}/columns")).unwrap_or_default() {
        for (n, o) in c.parts.iter().chain([&c.index]).enumerate() {
            link(format!("{rig}/volumes/{:x}", o.id), format!("{out}/s{at}.column.{n}"));
        }
        std::fs::write(format!("{out}/s{at}.column.json"), serde_json::to_vec(&c).unwrap()).unwrap();
    }
    let Some(ans) = load::<Answers>(format!("{rig}/answers")) else { return };
    let mut files = [String::new(), String::new()];
    let totals = |q: &Question| {
        HashMap::<_, _>::from_iter(ans.matches[q].iter().enumerate().map(|(at, m)| (format!("s{at}"), m.count)))
    };
    for d in &ans.searches {
        let kind = ["id", "absent", "rare-phrase", "passage", "common-phrase", "boolean"][d.kind as usize];
        files[0] +=
            &format!("{}\n", serde_json::json!({"kind": kind, "search": {"q": d.plain.q}, "totals": totals(&d.plain)}));
        if let Some((how, q)) = &d.narrowed {
            let kind = format!("{kind} by {}", ["status", "service", "tool", "field"][*how as usize]);
            files[1] += &format!(
                "{}\n",
                serde_json::json!({"kind": kind, "search": {"q": q.q, "status": q.e.then_some("error"), "service": q.s}, "totals": totals(q), "unnarrowed": totals(&d.plain)})
            );
        }
    }
    std::fs::write(format!("{out}/plain.jsonl"), &files[0]).unwrap();
    std::fs::write(format!("{out}/narrowed.jsonl"), &files[1]).unwrap();
}
