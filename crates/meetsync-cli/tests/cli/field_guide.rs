//! The commands of the field guide and the README, taken from the documents and run as they are written.

use std::path::Path;
use std::process::Command;

use itertools::Itertools;

use crate::harness::terminal;

const GUIDE: &str = include_str!("../../../../docs/field-guide.md");
const README: &str = include_str!("../../../../README.md");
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

/// The lines of every block of shell commands.
fn commands(document: &str) -> Vec<&str> {
    let blocks = document.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    blocks.flat_map(str::lines).filter(|line| !line.is_empty()).collect()
}

#[test]
fn the_field_guide_works_as_written() {
    let lines = commands(GUIDE);
    assert!(lines.len() > 50);
    run(&lines);
}

#[test]
fn the_readme_works_as_written() {
    let (_, story) = README.split_once("### The picture, by hand").unwrap();
    // A person waits until a daemon says that it is ready.
    let patient = |line: &str| match line.strip_suffix('&') {
        Some(daemon) => {
            format!("rm -f .ready; {daemon}> .ready & until [ -s .ready ]; do kill -0 $!; sleep 0.1; done")
        }
        None => line.to_owned(),
    };
    // The README's ports are fixed, so each run of the tests takes a loopback address of its own.
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let host = if cfg!(target_os = "linux") { format!("127.{high}.{low}.1") } else { "127.0.0.1".to_owned() };
    let lines =
        commands(story).into_iter().map(|line| patient(line).replace("127.0.0.1", &host)).collect_vec();
    assert!(lines.len() > 10);
    run(&lines);
}

fn run(lines: &[impl AsRef<str>]) {
    let (folder, program) = (tempfile::tempdir().unwrap(), Path::new(env!("CARGO_BIN_EXE_meetsync")));
    let path = format!("{}:{}", program.parent().unwrap().display(), std::env::var("PATH").unwrap());
    let script = PREAMBLE.to_owned() + &lines.iter().map(|line| checked(line.as_ref())).join("");
    // The guide is for a person, who agrees to whatever is asked.
    let (terminal, _keyboard) = terminal(&"y\n".repeat(2 * lines.len()));
    let mut shell = Command::new("bash");
    let run = shell.args(["-c", &script]).current_dir(&folder).env("PATH", path).stdin(terminal);
    let output = run.output().unwrap();
    println!("{}", String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "the last command above did not do what the document says");
}
