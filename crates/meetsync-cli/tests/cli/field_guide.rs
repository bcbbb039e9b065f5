//! The field guide's commands, taken from the document and run as they are written.

use std::path::Path;
use std::process::Command;

use itertools::Itertools;

use crate::harness::terminal;

const GUIDE: &str = include_str!("../../../../docs/field-guide.md");
const PREAMBLE: &str = "set -e\ntrap 'kill $(jobs -p); wait' EXIT\n";

/// A line must succeed. One that quotes its output must print that, and may answer no, but not fail.
fn checked(line: &str) -> String {
    let shown = format!("cat >&2 <<'LINE'\n$ {line}\nLINE\n");
    match line.split_once("# says: ") {
        Some((command, quote)) => format!(
            "{shown}exit=0; {{ {command}; }} > .said 2>&1 || exit=$?\ncat .said >&2\n\
             [ $exit -le 1 ] || [ $exit = 3 ]\ngrep -qwF -- '{quote}' .said\n"
        ),
        None => format!("{shown}{{ {line}\n}} >&2\n"),
    }
}

#[test]
fn the_field_guide_works_as_written() {
    let blocks = GUIDE.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let lines = blocks.flat_map(str::lines).filter(|line| !line.is_empty()).collect_vec();
    assert!(lines.len() > 50);

    let (folder, program) = (tempfile::tempdir().unwrap(), Path::new(env!("CARGO_BIN_EXE_meetsync")));
    let path = format!("{}:{}", program.parent().unwrap().display(), std::env::var("PATH").unwrap());
    let script = PREAMBLE.to_owned() + &lines.iter().copied().map(checked).join("");
    // The guide is for a person, who agrees to whatever is asked.
    let (terminal, _keyboard) = terminal(&"y\n".repeat(2 * lines.len()));
    let mut shell = Command::new("bash");
    let run = shell.args(["-c", &script]).current_dir(&folder).env("PATH", path).stdin(terminal);
    let output = run.output().unwrap();
    println!("{}", String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "the last command above did not do what the guide says");
}
