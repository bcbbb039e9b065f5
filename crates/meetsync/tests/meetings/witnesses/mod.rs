//! Promise 4: no yes rests on a witness that knew better.

pub mod answers;
mod bulletin_room;
pub mod bulletins;
mod crowded_teams;
mod new_devices;
mod older_peers;
pub mod requests;
