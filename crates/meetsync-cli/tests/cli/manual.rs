//! The manual's reference pages name what the program has, and quote what it prints.

use std::fs;
use std::path::Path;
use std::process::Command;

use itertools::Itertools;
use meetsync_cli::Config;

const TROUBLESHOOTING: &str = include_str!("../../../../docs/troubleshooting.md");
const SETTINGS: &str = include_str!("../../../../docs/settings.md");
const COMMANDS: &str = include_str!("../../../../docs/cli.md");

/// The text of each Rust file below `folder`, without tests and comments, and with its strings as they are printed.
fn sources(folder: &Path) -> Vec<String> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let shipped = paths.filter(|path| path.file_stem().is_some_and(|stem| stem != "tests"));
    shipped
        .flat_map(|path| match path.extension() {
            None if path.is_dir() => sources(&path),
            Some(extension) if extension == "rs" => vec![as_printed(&fs::read_to_string(path).unwrap())],
            _ => Vec::new(),
        })
        .collect()
}

fn as_printed(source: &str) -> String {
    let code = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let mut lines = code.lines().map(str::trim_start).filter(|line| !line.starts_with("//"));
    lines.join("\n").replace("\\\n", "").replace("\\n", " ")
}

/// Whether `source` has the quotation's words in their order. Each `…` stands for any text.
fn has_message(source: &str, quotation: &str) -> bool {
    let mut parts = quotation.split('…').map(str::trim);
    parts.try_fold(source, |rest, part| Some(rest.split_once(part)?.1)).is_some()
}

#[test]
fn each_message_that_troubleshooting_quotes_is_in_the_source() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let shipped = ["meetsync", "meetsync-admin", "meetsync-cli"];
    let sources = shipped.iter().flat_map(|name| sources(&crates.join(name).join("src"))).collect_vec();
    let quoted = TROUBLESHOOTING.lines().filter_map(|line| line.strip_prefix("> ")).collect_vec();
    assert!(quoted.len() > 100);
    let gone = quoted.iter().filter(|it| !sources.iter().any(|source| has_message(source, it))).collect_vec();
    assert!(gone.is_empty(), "docs/troubleshooting.md quotes what the program does not print: {gone:#?}");
}

#[test]
fn each_setting_is_listed_with_its_default() {
    let file = Config::default().to_toml();
    let settings = file.lines().filter_map(|line| line.trim_start_matches("# ").split_once(" = "));
    let settings = settings.collect_vec();
    assert!(settings.len() > 20);
    for (name, value) in settings {
        // The file's line for the ballast is an example, since the default depends on `keep`.
        let default = if name == "disk_ballast_bytes" { "not set".into() } else { format!("`{value}`") };
        let row = format!("| `{name}` | {default} |");
        assert!(SETTINGS.contains(&row), "docs/settings.md lacks the row {row}");
    }
}

#[test]
fn each_command_is_listed() {
    let help = Command::new(env!("CARGO_BIN_EXE_meetsync")).arg("help").output().unwrap().stdout;
    let help = String::from_utf8(help).unwrap();
    let list = help.lines().skip_while(|line| *line != "Commands:").skip(1).take_while(|it| !it.is_empty());
    let names = list.filter_map(|line| line.strip_prefix("  ")?.split(' ').next());
    let names = names.filter(|name| !["", "help"].contains(name)).collect_vec();
    assert!(names.len() > 30);
    for name in names {
        let is_listed = ['`', ' '].iter().any(|end| COMMANDS.contains(&format!("`{name}{end}")));
        assert!(is_listed, "docs/cli.md lacks the command {name}");
    }
}
