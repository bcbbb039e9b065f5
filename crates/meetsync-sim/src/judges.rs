//! Which judges may fail a run. Each is switched off only to show that the other catches a planted bug by itself.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Judges {
    #[default]
    Both,
    /// Knows only `docs/promises.md`.
    Contract,
    /// Knows the wire, the files and the caps, and asks for more than the contract does.
    Design,
}

thread_local! {
    static ON_THIS_THREAD: Cell<Judges> = const { Cell::new(Judges::Both) };
}

impl Judges {
    /// For the runs on this thread. A run never leaves its thread.
    pub fn appoint(self) {
        ON_THIS_THREAD.set(self);
    }

    pub fn is_appointed(self) -> bool {
        [Self::Both, self].contains(&ON_THIS_THREAD.get())
    }
}
