//! A key whose revocation found no room gets no yes and no meeting, and the device is no witness for it.

mod admission;
mod answers;
mod cures;
mod witnesses;
