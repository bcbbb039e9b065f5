//! Promise 2: no complete meeting leaves a difference.

pub mod beside_a_wiped_depot;
mod busy;
mod changing_spans;
mod large_teams;
pub mod no_room;
pub mod partial_devices;
pub mod reports;
mod runs;
pub mod slots;
mod stream;
pub mod subkeys_of_members;
pub mod syncing;
pub mod workers;
