//! The bytes of a script's facts, kept on disk: a few floods would fill gigabytes of memory.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use meetsync::fact::{Fact, FactId};

use crate::catalog::{Catalog, FactRef, Stamp};
use crate::progress;

const LENGTH_BYTES: usize = 4;

pub struct Spool {
    file: File,
    first: FactRef,
    offsets: Vec<u64>,
}

impl Spool {
    /// Signs all that is unsigned in `catalog`, into a file that has no name, so that it goes when the lab does.
    pub fn sign(catalog: &mut Catalog, folder: &Path) -> Result<Self> {
        tempfile::tempfile_in(folder)
            .and_then(|file| Self::fill(catalog, file))
            .with_context(|| unwritable(folder))
    }

    /// Signs into `path`, or reads what an earlier run of the same scenario signed there.
    pub fn lasting(catalog: &mut Catalog, path: &Path) -> Result<Self> {
        if path.exists() {
            return Self::reopen(catalog, path)
                .with_context(|| format!("{} is damaged; delete it", path.display()));
        }
        let unfinished = path.with_extension("unfinished");
        let file = File::options().read(true).write(true).create(true).truncate(true).open(&unfinished);
        let spool = file.and_then(|file| Self::fill(catalog, file));
        spool.and_then(|spool| fs::rename(unfinished, path).map(|()| spool)).with_context(|| unwritable(path))
    }

    /// Writes a fact file.
    fn fill(catalog: &mut Catalog, mut file: File) -> io::Result<Self> {
        let first = catalog.unsigned().start;
        let bar = progress::bar("signing the scenario's facts", catalog.unsigned().len());
        while let Some(batch) = catalog.sign_batch(catalog.end()) {
            file.write_all(&meetsync::fact::file::encode(&batch))?;
            bar.inc(batch.len() as u64);
        }
        // Written back later, it would slow the nodes' own syncs in the middle of a meeting.
        file.sync_data()?;
        Ok(Self::index(catalog, file, first))
    }

    fn reopen(catalog: &mut Catalog, path: &Path) -> io::Result<Self> {
        let (mut file, unsigned) = (BufReader::new(File::open(path)?), catalog.unsigned());
        let (mut length, mut bytes, mut stamps) = ([0; LENGTH_BYTES], Vec::new(), Vec::new());
        for fact in unsigned.clone() {
            file.read_exact(&mut length)?;
            let size = u16::try_from(u32::from_le_bytes(length)).map_err(io::Error::other)?;
            bytes.resize(size.into(), 0);
            file.read_exact(&mut bytes)?;
            if Fact::decode(&bytes).is_err() {
                catalog.tamper(fact);
            }
            stamps.push(Stamp { id: FactId::of(&bytes), size });
        }
        catalog.add_stamps(&stamps);
        Ok(Self::index(catalog, file.into_inner(), unsigned.start))
    }

    fn index(catalog: &Catalog, file: File, first: FactRef) -> Self {
        let mut end = 0;
        let offset = |fact| {
            let start = end + LENGTH_BYTES as u64;
            end = start + u64::from(catalog.stamp(fact).size);
            start
        };
        Self { file, first, offsets: (first..catalog.end()).map(offset).collect() }
    }

    pub fn read(&self, catalog: &Catalog, fact: FactRef) -> Result<Vec<u8>> {
        let mut bytes = vec![0; catalog.stamp(fact).size.into()];
        let offset = self.offsets[(fact - self.first) as usize];
        self.file.read_exact_at(&mut bytes, offset).context("cannot read back the scenario's facts")?;
        Ok(bytes)
    }
}

fn unwritable(path: &Path) -> String {
    format!("cannot write the scenario's facts in {}; is the disk full?", path.display())
}
