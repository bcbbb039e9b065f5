//! Help must not pass for a yes.

use clap::CommandFactory;

use super::Args;

/// Whether the command is one whose exit code 0 means yes. A script puts a stranger's word on such a line, and that
/// word may be `-h`. `meetsync help check` is no such line.
pub fn is_for_a_question() -> bool {
    let Ok(line) = Args::command().disable_help_flag(true).ignore_errors(true).try_get_matches() else {
        return false;
    };
    line.subcommand().is_some_and(|(command, rest)| {
        matches!(
            (command, rest.subcommand_name()),
            ("check" | "explain" | "verify" | "authorized-keys" | "recipients", _)
                | ("roster", Some("show"))
                | ("handover" | "deputy", Some("status"))
        )
    })
}
