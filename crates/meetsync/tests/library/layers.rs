//! The layers of `docs/architecture.md`: a module of the library names only modules of earlier layers.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Lowest first. Modules of one layer are one part, and may use each other.
const LAYERS: &[&[&str]] = &[
    &["platform"],
    &["caps"],
    &["fact"],
    &["ticket"],
    &["store"],
    &["fair_queue"],
    &["trust"],
    &["ingest", "revocations"],
    &["freshness"],
    &["meeting"],
    &["history"],
    &["device"],
    &["transport"],
];

fn layer_of(module: &str) -> usize {
    let layer = LAYERS.iter().position(|modules| modules.contains(&module));
    layer.unwrap_or_else(|| panic!("`{module}` is in no layer"))
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// A comment may link to anything.
fn without_comments(source: &str) -> String {
    source.lines().filter(|line| !line.trim_start().starts_with("//")).collect::<Vec<_>>().join("\n")
}

fn first_name(text: &str) -> &str {
    text.trim_start().split(|letter: char| !letter.is_alphanumeric() && letter != '_').next().unwrap()
}

/// The first name of the path with which `text` begins, or of each path in its braces.
fn first_names(text: &str) -> Vec<&str> {
    let Some(group) = text.strip_prefix('{') else { return vec![first_name(text)] };
    let (mut names, mut depth) = (vec![first_name(group)], 0);
    for (at, letter) in group.char_indices() {
        match letter {
            '{' => depth += 1,
            '}' if depth == 0 => break,
            '}' => depth -= 1,
            ',' if depth == 0 => names.push(first_name(&group[at + 1..])),
            _ => {}
        }
    }
    names.retain(|name| !name.is_empty());
    names
}

/// The module of each name that the crate's top hands on.
fn reexports(top: &str) -> BTreeMap<&str, &str> {
    let mut modules = BTreeMap::new();
    for statement in top.split("pub use ").skip(1).map(|rest| rest.split(';').next().unwrap()) {
        let names = first_names(statement.rsplit_once("::").unwrap().1);
        modules.extend(names.into_iter().map(|name| (name, first_name(statement))));
    }
    modules
}

/// The modules of later layers that `source` names. It is a file of `module`, so many modules below the crate's top.
fn named_above(module: &str, depth: usize, source: &str, reexports: &BTreeMap<&str, &str>) -> Vec<String> {
    let code = without_comments(source);
    // In an inner module, that many `super` stop short of the top, and are followed by no module of the table.
    let climbed = code.split(&"super::".repeat(depth)).skip(1).flat_map(first_names).collect::<Vec<_>>();
    let climbed = climbed.into_iter().filter(|name| LAYERS.concat().contains(name));
    let names = code.split("crate::").skip(1).flat_map(first_names).chain(climbed);
    let modules = names.map(|name| *reexports.get(name).unwrap_or(&name));
    modules.filter(|other| layer_of(other) > layer_of(module)).map(String::from).collect()
}

#[test]
fn no_module_names_one_of_a_later_layer() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let top = without_comments(&std::fs::read_to_string(root.join("lib.rs")).unwrap());
    let (reexports, mut faults) = (reexports(&top), Vec::new());
    for file in files_in(&root).iter().filter(|file| **file != root.join("lib.rs")) {
        let path = file.strip_prefix(&root).unwrap();
        let depth = path.iter().filter(|part| *part != "mod.rs").count();
        let (module, source) = (first_name(path.to_str().unwrap()), std::fs::read_to_string(file).unwrap());
        let above = named_above(module, depth, &source, &reexports);
        faults.extend(above.iter().map(|other| format!("{} names `{other}`", path.display())));
    }
    assert_eq!(faults, Vec::<String>::new());
}

#[test]
fn each_way_to_name_a_module_is_seen() {
    let reexports = reexports("pub use device::{Device, Error};\npub use caps::Caps;");
    let above = |source| named_above("store", 2, source, &reexports);
    assert_eq!(above("use crate::trust::Trust;"), ["trust"]);
    assert_eq!(above("use crate::{Caps, fact::{Key, file}, meeting};"), ["meeting"]);
    assert_eq!(above("fn open() -> crate::Error {}"), ["device"]);
    assert_eq!(above("use super::super::ingest::Ledger;"), ["ingest"]);
    assert_eq!(above("/// See [`crate::Device`].\nuse crate::fact::Key;"), [""; 0]);
}
