//! The crate's folders import each other one way, so there is no circle among them. Only a few files may read the node's own clock.

#![allow(clippy::unwrap_used)]

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

/// Each may use those before it. ARCHITECTURE.md says what they are.
const LAYERS: [&str; 16] = [
    "api",
    "ledger",
    "base",
    "bucket",
    "ledger_client",
    "members",
    "views",
    "tables",
    "tails",
    "found",
    "duplicates",
    "worker",
    "write",
    "read",
    "upkeep",
    "node",
];

/// The same for the modules of `read`, whose `mod.rs` says what they are.
const READ_LAYERS: [&str; 12] = [
    "memory", "wire", "snapshot", "serve", "attempt", "scatter", "plan", "scan", "keys", "repeats", "totals", "routes",
];
/// The most modules in one of those that may use each other in a circle.
const LONGEST_CIRCLE: usize = 3;

/// The root, and the files that hold only unit tests.
const EXEMPT: [&str; 3] = ["lib.rs", "tests.rs", "ledger/scale.rs"];

/// The files that may read this node's clock. All others take the `AgreedTime` of `members/clocks.rs`.
const OWN_CLOCK: [&str; 15] = [
    // They hand it on, or compare it with others.
    "api/config.rs",
    "node/mod.rs",
    "base/mod.rs",
    "members/clocks.rs",
    // They notice its jumps.
    "bucket/guard/lease.rs",
    "upkeep/expiry.rs",
    "write/standstill.rs",
    // It only steers work.
    "write/tick.rs",
    "worker/job.rs",
    // After a loss it ranks unproven copies, and dates records that can't be read.
    "write/gateway.rs",
    "found/keep.rs",
    "found/tidy.rs",
    // It dates the last entries of the request log if no other clock answers at a stop.
    "node/log.rs",
    // HTTP's `Date`.
    "api/bouncer.rs",
    "api/server/http2.rs",
];

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn is_in_name(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

/// The first name of each path in a `use` tree, or of a lone path.
fn first_names(tree: &str) -> Vec<&str> {
    let name = |at: usize| tree[at..].trim_start().split(|letter| !is_in_name(letter)).next().unwrap();
    if !tree.starts_with('{') {
        return vec![name(0)];
    }
    let (mut names, mut depth) = (Vec::new(), 0);
    for (at, letter) in tree.char_indices() {
        depth += i32::from(letter == '{') - i32::from(letter == '}');
        match (depth, letter) {
            (0, _) => break,
            (1, '{' | ',') => names.push(name(at + 1)),
            _ => {}
        }
    }
    names.retain(|name| !name.is_empty());
    names
}

/// The names at the crate's root that a module so many levels below it uses, outside its comments and unit tests.
fn root_names(text: &str, depth: usize) -> BTreeSet<String> {
    let lines = text.lines().take_while(|line| *line != "mod tests {");
    let code = Vec::from_iter(lines.filter(|line| !line.trim_start().starts_with("//"))).join("\n");
    let roots = ["crate::".to_owned(), "super::".repeat(depth)];
    let trees = roots.iter().flat_map(|root| code.match_indices(root).map(|(at, root)| &code[at + root.len()..]));
    trees.flat_map(first_names).map(str::to_owned).collect()
}

/// The folder that a name at the root is, or is exported from. Only `api` is exported whole.
fn folder_of<'a>(name: &'a str, lib: &'a str) -> &'a str {
    let mut exports = lib.lines().filter_map(|line| line.strip_prefix("pub use ")?.split_once("::"));
    let export = exports.find(|(_, path)| path.split(|letter| !is_in_name(letter)).any(|part| part == name));
    if LAYERS.contains(&name) { name } else { export.map_or("api", |(folder, _)| folder) }
}

fn module_of(file: &Path) -> Vec<String> {
    file.with_extension("").iter().map(|part| part.to_str().unwrap().to_owned()).filter(|part| part != "mod").collect()
}

/// What a module's `use` statements name of this crate, from its root, outside its unit tests.
fn used_paths(text: &str, module: &[String]) -> Vec<Vec<String>> {
    let code = text.split("mod tests {").next().unwrap();
    let starts = ["\nuse ", "\npub use "].map(|word| code.match_indices(word).map(|(at, word)| at + word.len()));
    let mut paths = Vec::new();
    for at in BTreeSet::from_iter(starts.into_iter().flatten()) {
        let (mut path, mut opened) = (Vec::<String>::new(), vec![0]);
        for piece in code[at..].split_inclusive(';').next().unwrap().split_inclusive(['{', '}', ',', ';']) {
            let (names, end) = piece.split_at(piece.len() - 1);
            path.extend(names.split("::").map(str::trim).filter(|name| !name.is_empty()).map(str::to_owned));
            if end == "{" {
                opened.push(path.len());
                continue;
            }
            paths.extend((!names.trim().is_empty()).then(|| path.clone()));
            opened.pop_if(|_| end == "}");
            path.truncate(*opened.last().unwrap());
        }
    }
    let from_root = |path: Vec<String>| match (&*path[0], path.iter().take_while(|name| *name == "super").count()) {
        ("crate", _) => Some(path[1..].to_vec()),
        ("self", _) => Some([module, &path[1..]].concat()),
        (_, 0) => None,
        (_, up) => Some([&module[..module.len() - up], &path[up..]].concat()),
    };
    paths.into_iter().filter_map(from_root).collect()
}

/// All that something uses, directly or not.
fn reached<'a, T: Ord>(uses: &'a BTreeMap<T, BTreeSet<T>>, from: &T) -> BTreeSet<&'a T> {
    let (mut reached, mut next) = (BTreeSet::new(), Vec::from_iter(uses.get(from).into_iter().flatten()));
    while let Some(used) = next.pop() {
        if reached.insert(used) {
            next.extend(uses.get(used).into_iter().flatten());
        }
    }
    reached
}

#[test]
fn imports_go_one_way() {
    let src = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let lib = fs::read_to_string(src.join("lib.rs")).unwrap();
    let rank = |folder: &str| LAYERS.iter().position(|layer| *layer == folder);
    let mut wrong = Vec::new();
    for path in files(&src).iter().filter(|path| !EXEMPT.iter().any(|name| path.ends_with(name))) {
        let parts = Vec::from_iter(path.strip_prefix(&src).unwrap().iter().map(|part| part.to_str().unwrap()));
        let parts = parts.strip_prefix(&["earlier"]).unwrap_or(&parts);
        let own = rank(parts[0]).unwrap_or_else(|| panic!("{} is in no layer", path.display()));
        let names = root_names(&fs::read_to_string(path).unwrap(), parts.len() - usize::from(path.ends_with("mod.rs")));
        let upward = names.iter().filter(|name| rank(folder_of(name, &lib)) > Some(own));
        wrong.extend(upward.map(|name| format!("{} uses {name}", parts.join("/"))));
    }
    assert!(wrong.is_empty(), "these imports go up: {wrong:#?}");
}

#[test]
fn the_read_path_is_in_layers_and_has_no_long_circle() {
    let read = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/read");
    let rank = |name: &str| READ_LAYERS.iter().position(|layer| *layer == name);
    let (mut wrong, mut uses) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for path in files(&read).iter().filter(|path| !path.ends_with("read/mod.rs") && !path.ends_with("tests.rs")) {
        let module = module_of(path.strip_prefix(&read).unwrap());
        let own = rank(&module[0]).unwrap_or_else(|| panic!("{} is in no layer", path.display()));
        let text = fs::read_to_string(path).unwrap();
        for used in used_paths(&text, &[&["read".to_owned()], &module[..]].concat()) {
            let Some(used) = used.strip_prefix(&["read".to_owned()]) else { continue };
            // What `read` exports comes from any layer, so only the node's state may be taken from there.
            if used[0] != "Reading" && rank(&used[0]).is_none_or(|other| other > own) {
                wrong.push(format!("{} uses {}", module.join("/"), used.join("::")));
            }
            if module.len() > 1 && used.len() > 1 && used[0] == module[0] {
                uses.entry(module[..2].to_vec()).or_default().insert(used[..2].to_vec());
            }
        }
    }
    assert!(wrong.is_empty(), "these imports go up: {wrong:#?}");
    assert!(uses.len() > 20, "the imports were not understood");
    for module in uses.keys() {
        let circle =
            Vec::from_iter(reached(&uses, module).into_iter().filter(|it| reached(&uses, it).contains(module)));
        assert!(circle.len() <= LONGEST_CIRCLE, "these use each other: {circle:?}");
    }
}

#[test]
fn imports_are_followed_from_the_root() {
    let text = "use std::a;\nuse super::{B, c::{d, e}};\npub use self::f::G;\nuse crate::{\n    h,\n    i::j,\n};\nmod tests {\nuse super::k;";
    let paths = used_paths(text, &["x".into(), "y".into()]);
    assert_eq!(Vec::from_iter(paths.iter().map(|it| it.join("/"))), ["x/B", "x/c/d", "x/c/e", "x/y/f/G", "h", "i/j"]);
}

#[test]
fn nothing_else_takes_one_nodes_clock_for_the_time() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut readers = Vec::from_iter(["src", "../tidewrack/src/api"].iter().flat_map(|it| files(&root.join(it))));
    readers.retain(|path| {
        let text = fs::read_to_string(path).unwrap();
        ["wall_clock", "SystemTime::now", "UNIX_EPOCH.elapsed", "Utc::now"].iter().any(|way| text.contains(way))
            && !OWN_CLOCK.iter().chain(&EXEMPT).any(|name| path.ends_with(name))
    });
    assert!(readers.is_empty(), "these must take the agreed time: {readers:#?}");
}

#[test]
fn every_way_to_name_the_root_is_seen() {
    let text = "//! [`crate::a`]\nuse crate::{\n    B, c::{d, e},\n    f::g,\n};\nuse super::{super_h, i};\nlet _ = super::super::j::k(crate::l::M);";
    assert_eq!(Vec::from_iter(root_names(text, 2)), ["B", "c", "f", "j", "l"]);
    let lib = "pub use api::*;\npub use node::Node;\npub use bucket::restore::{Restore, restore};";
    assert_eq!(
        ["Node", "Restore", "Error", "write"].map(|name| folder_of(name, lib)),
        ["node", "bucket", "api", "write"]
    );
}
