//! Lets a killed app go on answering on a system that gives it no shared memory, such as Android.
//!
//! An idle device saves its agreements in a file, the note at rest. If no disk lets that note be removed, it must be
//! made void by other means, or the next process would answer as if no news had come. So each process draws a random
//! **mark**, and has the system keep that for its successor. The mark is part of the note's stamp, and replacing the
//! mark voids the note.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::{Clock, Entropy, Platform};

/// A few bytes that the system keeps from one of an app's processes for the next, without the app's disk. On Android
/// they are the process state summary of the latest exit record.
pub trait ProcessMemory: Send + Sync {
    /// What the process directly before this one last wrote. Never return an earlier process's bytes, and return `None`
    /// if in doubt.
    fn left(&self) -> Option<Vec<u8>>;
    /// Replaces what this process has written, by 32 bytes. It is called once at the first start, and again only if the
    /// disks fail.
    fn write(&self, bytes: &[u8]) -> io::Result<()>;
}

/// A process's use of its [`ProcessMemory`]. Make one, and [give it](Platform::with_process_mark) to all its devices.
pub struct ProcessMark {
    memory: Box<dyn ProcessMemory>,
    /// `None` until a device needs the marks.
    marks: Mutex<Option<Marks>>,
}

#[derive(Clone, Default)]
struct Marks {
    /// This process's mark. `None` if the memory has not taken it.
    own: Option<[u8; 32]>,
    left: Option<Vec<u8>>,
}

impl ProcessMark {
    /// It does not touch `memory` until a device is opened.
    pub fn new(memory: impl ProcessMemory + 'static) -> Self {
        Self { memory: Box::new(memory), marks: Mutex::default() }
    }

    fn marks(&self, entropy: &dyn Entropy) -> Marks {
        let first = || Marks { left: self.memory.left(), own: self.write_new(entropy).ok() };
        self.marks.lock().get_or_insert_with(first).clone()
    }

    /// Voids every note that this process has written or could take.
    fn replace(&self, entropy: &dyn Entropy) -> io::Result<()> {
        let mut marks = self.marks.lock();
        let own = self.write_new(entropy);
        *marks = Some(Marks { own: own.as_ref().ok().copied(), left: None });
        own.map(drop)
    }

    fn write_new(&self, entropy: &dyn Entropy) -> io::Result<[u8; 32]> {
        let mark = entropy.seed()?;
        self.memory.write(&mark).map(|()| mark)
    }
}

impl Platform {
    /// The same platform, on which a killed app [goes on answering](Self::is_never_restored) also without Linux's shared
    /// memory.
    pub fn with_process_mark(self, mark: Arc<ProcessMark>) -> Self {
        let clock = Arc::new(MarkedClock { clock: self.clock, entropy: self.entropy.clone(), mark });
        Self { clock, ..self }
    }
}

struct MarkedClock {
    clock: Arc<dyn Clock>,
    entropy: Arc<dyn Entropy>,
    mark: Arc<ProcessMark>,
}

impl Clock for MarkedClock {
    fn uptime(&self) -> Duration {
        self.clock.uptime()
    }

    fn date(&self) -> u32 {
        self.clock.date()
    }

    fn boot(&self) -> Option<Vec<u8>> {
        Some([self.clock.boot()?, self.mark.marks(&*self.entropy).own?.into()].concat())
    }

    fn boot_of_last_process(&self) -> Option<Vec<u8>> {
        Some([self.clock.boot()?, self.mark.marks(&*self.entropy).left?].concat())
    }

    fn expire(&self, _stamp: &[u8; 32]) -> io::Result<()> {
        self.mark.replace(&*self.entropy)
    }

    /// An expired stamp has a mark that no later process finds, so it never matches.
    fn may_have_expired(&self, _stamp: &[u8; 32]) -> bool {
        false
    }
}
