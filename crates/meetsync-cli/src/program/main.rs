//! The `meetsync` program. `docs/cli.md` describes it.
//!
//! [`daemon`] runs a device and its local API. Each of the [`commands`] is a client of that API.

mod args;
mod commands;
mod daemon;
mod failure;
mod input;
mod output;
mod picture;
mod qr;
mod table;

use std::io::{self, IsTerminal};
use std::process::ExitCode;

use clap::Parser;
use tracing::level_filters::LevelFilter;

use args::{Args, Command};
use failure::{Exit, Failure};
use output::Output;

fn main() -> ExitCode {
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
    let quiet =
        if matches!(args.command, Command::Serve { .. }) { LevelFilter::INFO } else { LevelFilter::WARN };
    tracing_subscriber::fmt()
        .with_max_level(args.log.unwrap_or(quiet))
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        // Otherwise a closed stderr would make the logger panic, and take a meeting with it.
        .log_internal_errors(false)
        .init();

    let output = Output { json: args.json };
    ExitCode::from(commands::run(args, output).unwrap_or_else(|failure| output.failure(&failure)) as u8)
}
