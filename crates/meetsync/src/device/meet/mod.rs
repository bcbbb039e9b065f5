//! How a device exchanges facts with others: in meetings, and by datagrams.

pub(super) mod briefing;
pub(super) mod budget;
mod called_full;
mod catching_up;
mod crowd;
pub(super) mod datagram;
pub(super) mod reach;
mod recording;
pub(super) mod secret_request;
pub(super) mod session;
mod turns;
mod uncompared;
pub(super) mod worker;
