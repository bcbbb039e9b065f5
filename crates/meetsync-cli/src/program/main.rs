//! The `meetsync` program. `docs/cli.md` describes it.
//!
//! [`daemon`] runs a device and its local API. Each of the [`commands`] is a client of that API.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod args;
mod commands;
mod daemon;
mod failure;
mod input;
mod log;
mod output;
mod picture;
mod qr;
mod stopwatch;
mod table;

use std::process::ExitCode;

use clap::Parser;

use args::{Args, Command};
use failure::{Exit, Failure};
use output::Output;

fn main() -> ExitCode {
    daemon::survive_file_size_limit();
    if std::env::args_os().nth(1).is_some_and(|first| first == picture::DECODER) {
        return picture::decode_standard_input();
    }
    let args = match Args::try_parse() {
        Ok(args) => args,
        Err(error) if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") => {
            return ExitCode::from(Output { json: true }.failure(&Failure::Usage(error.to_string())) as u8);
        }
        Err(help) if !help.use_stderr() && args::help::is_for_a_question() => {
            let json = std::env::args_os().any(|argument| argument == "--json");
            if json {
                Output { json }.failure(&Failure::Usage(help.to_string()));
            } else {
                Output { json }.advise(help.to_string().trim_end());
            }
            return ExitCode::from(Exit::Error as u8);
        }
        Err(error) => error.exit(),
    };
    if matches!(args.command, Command::Serve { .. }) {
        log::start_for_daemon(args.log);
    } else {
        log::start_for_command(args.log);
    }

    let output = Output { json: args.json };
    ExitCode::from(commands::run(args, output).unwrap_or_else(|failure| output.failure(&failure)) as u8)
}
