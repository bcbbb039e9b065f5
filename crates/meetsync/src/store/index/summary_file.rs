//! The **summary file** beside each sorted table: one more copy of the table's spare signer summaries.
//!
//! All else in a table can be rebuilt from the log. A spare signer summary cannot, once the log has lost the original.

use serde::de::DeserializeOwned;

use super::blocks::{BlockHandle, BlockSink, BlockSource};
use super::{Index, schema};
use crate::store::error::{Result, damaged};
use crate::store::files::Series;
use crate::store::log::Position;

/// Each summary file has the number of its table.
pub const SUMMARY_FILES: Series = Series("cards");
const SUMMARIES_PER_BLOCK: usize = 1024;

/// Each signer summary, after its position in the log.
pub type SignerSummaries = Vec<(Position, Vec<u8>)>;
/// The fingerprint of the table, and the blocks.
type Footer = (u64, Vec<BlockHandle>);

pub struct SummaryFile {
    /// The fingerprint of the table from which this file was made.
    pub fingerprint: u64,
    blocks: Vec<BlockHandle>,
    source: BlockSource,
}

impl SummaryFile {
    pub(super) fn write(index: &Index, fingerprint: u64, mut sink: BlockSink) -> Result<()> {
        let (mut scan, mut summaries, mut blocks) =
            (index.scan(&schema::spare_summaries())?, SignerSummaries::new(), Vec::new());
        while let Some((fields, at)) = scan.rest() {
            summaries.push((at, fields.get(size_of::<Position>()..).unwrap_or_default().to_vec()));
            scan.advance()?;
            if summaries.len() == SUMMARIES_PER_BLOCK || scan.rest().is_none() {
                blocks.push(sink.push(&postcard::to_stdvec(&summaries).map_err(std::io::Error::other)?)?);
                summaries.clear();
            }
        }
        let footer: Footer = (fingerprint, blocks);
        sink.finish(&postcard::to_stdvec(&footer).map_err(std::io::Error::other)?)
    }

    pub(super) fn read(source: BlockSource) -> Result<Self> {
        let (fingerprint, blocks): Footer = parse(&source.footer()?)?;
        Ok(Self { fingerprint, blocks, source })
    }

    /// The file's blocks. Damage to one block does not affect the others.
    pub fn blocks(&self) -> impl Iterator<Item = Result<SignerSummaries>> {
        self.blocks.iter().map(|block| parse(&self.source.read(*block)?))
    }
}

fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| damaged("a card file is malformed"))
}
