//! The folder stamp under faults: it must notice what it can, raise no false alarm, and keep no revocation out.

mod alarms;
mod boots;
mod bulletins;
mod faults;
mod hollow;
mod moving;
mod moving_names;
mod process_memory;
mod restores;
mod resuming;
mod support;
