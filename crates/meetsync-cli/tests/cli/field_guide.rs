//! The commands of the field guide, the tutorial and the README, taken from the documents and run as they are written.

use std::path::Path;
use std::process::Command;

use itertools::Itertools;

use crate::harness::terminal;

const GUIDE: &str = include_str!("../../../../docs/field-guide.md");
const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");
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
    let lines = commands(story).into_iter().map(as_typed).collect_vec();
    assert!(lines.len() > 10);
    run(&lines);
}

#[test]
fn the_tutorial_prints_what_it_shows() {
    const END: &str = "END-OF-OUTPUT\n";
    let blocks = TUTORIAL.split("```console").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let steps = blocks.flat_map(|block| block.split("\n$ ").skip(1));
    let steps = steps.map(|step| step.split_once('\n').unwrap_or((step, ""))).collect_vec();
    assert!(steps.len() > 20);

    // A command may answer no, or refuse as stale, but not fail.
    let step = |command| format!("{{ {}\n}} >&2 || [[ $? = [13] ]]\necho >&2 {END}", as_typed(command));
    let printed = run_script(&steps.iter().map(|(command, _)| step(command)).join(""), steps.len());
    for ((command, shown), printed) in steps.iter().zip_eq(printed.split_terminator(END)) {
        // The answer to a question is echoed by the terminal, and not printed by the program.
        assert_eq!(wording(printed), wording(&shown.replace("[y/N] y", "[y/N]")), "of `{command}`");
    }
}

/// A text without what differs from run to run: keys, numbers, plurals and the places where lines break.
fn wording(text: &str) -> String {
    let varies = |word: &str| {
        let is_key = word.len() >= 5 && word.chars().all(|it| it.is_ascii_hexdigit());
        is_key || word.contains(|it: char| it.is_ascii_digit())
    };
    let words = text.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
    words.map(|word| if varies(word) { "#" } else { word.trim_end_matches('s') }).dedup().join(" ")
}

/// A line of a story whose daemons have fixed ports, as a person would run it.
fn as_typed(line: &str) -> String {
    // A person waits until a daemon says that it is ready.
    let line = match line.strip_suffix('&') {
        Some(daemon) => format!(
            "rm -f .ready; {daemon}> .ready & until [ -s .ready ]; do kill -0 $!; sleep 0.1; done; cat .ready"
        ),
        None => line.to_owned(),
    };
    // The ports are fixed, so each run of the tests takes a loopback address of its own.
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let host = if cfg!(target_os = "linux") { format!("127.{high}.{low}.1") } else { "127.0.0.1".to_owned() };
    line.replace("127.0.0.1", &host)
}

fn run(lines: &[impl AsRef<str>]) {
    run_script(&lines.iter().map(|line| checked(line.as_ref())).join(""), lines.len());
}

/// Returns what the script wrote to standard error.
fn run_script(script: &str, commands: usize) -> String {
    let (folder, program) = (tempfile::tempdir().unwrap(), Path::new(env!("CARGO_BIN_EXE_meetsync")));
    let path = format!("{}:{}", program.parent().unwrap().display(), std::env::var("PATH").unwrap());
    let script = PREAMBLE.to_owned() + script;
    // The guide is for a person, who agrees to whatever is asked.
    let (terminal, _keyboard) = terminal(&"y\n".repeat(2 * commands));
    let mut shell = Command::new("bash");
    let run = shell.args(["-c", &script]).current_dir(&folder).env("PATH", path).stdin(terminal);
    let output = run.output().unwrap();
    let printed = String::from_utf8_lossy(&output.stderr).into_owned();
    println!("{printed}");
    assert!(output.status.success(), "the last command above did not do what the document says");
    printed
}
