use clap::Subcommand;

use super::KeyName;

#[derive(Subcommand)]
pub enum DatagramCommand {
    /// Print a key's revocation as one datagram, in hex
    Make {
        key: KeyName,
        /// The most that the radio carries: 231 for Meshtastic, 124 for Bluetooth advertising
        #[arg(long, value_name = "BYTES", default_value_t = 231)]
        max_bytes: usize,
    },
    /// Verify and take a datagram. It does not count as a meeting
    Hear {
        /// What `meetsync datagram make` printed, a file that holds it, or - for standard input
        #[arg(value_name = "HEX")]
        datagram: String,
    },
}
