//! The crate's folders import each other one way, so there is no circle among them. Only a few files may read the node's own clock.

#![allow(clippy::unwrap_used)]

use std::{
    collections::BTreeSet,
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
