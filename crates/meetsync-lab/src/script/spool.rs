//! The bytes of a script's facts, kept on disk: a few floods would fill gigabytes of memory.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};

use crate::ledger::{FactRef, Ledger};
use crate::progress;

pub struct Spool {
    /// Has no name, so that it goes when the lab does.
    file: File,
    first: FactRef,
    offsets: Vec<u64>,
}

impl Spool {
    /// Signs all that is unsigned in `ledger`.
    pub fn sign(ledger: &mut Ledger, folder: &Path) -> Result<Self> {
        let failure =
            || format!("cannot write the scenario's facts in {}; is the disk full?", folder.display());
        let mut file = tempfile::tempfile_in(folder).with_context(failure)?;
        let (first, mut offsets, mut size) = (ledger.unsigned().start, Vec::new(), 0);
        let bar = progress::bar("signing the scenario's facts", ledger.unsigned().len());
        while let Some(batch) = ledger.sign_batch(ledger.end()) {
            for fact in &batch {
                offsets.push(size);
                size += fact.len() as u64;
            }
            file.write_all(&batch.concat()).with_context(failure)?;
            bar.inc(batch.len() as u64);
        }
        // Written back later, it would slow the nodes' own syncs in the middle of a meeting.
        file.sync_data().with_context(failure)?;
        Ok(Self { file, first, offsets })
    }

    pub fn read(&self, ledger: &Ledger, fact: FactRef) -> Result<Vec<u8>> {
        let mut bytes = vec![0; ledger.stamp(fact).size.into()];
        let offset = self.offsets[(fact - self.first) as usize];
        self.file.read_exact_at(&mut bytes, offset).context("cannot read back the scenario's facts")?;
        Ok(bytes)
    }
}
