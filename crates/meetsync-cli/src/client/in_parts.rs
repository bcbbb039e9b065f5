//! Adds facts that take several requests, so that a failing disk hides none that matter.

use std::borrow::Cow;

use meetsync::fact::Fact;
use meetsync_admin::fact_file;

use super::{BATCH_BYTES, Client, ClientError, Result};
use crate::api::{self, ErrorCode, FactResult};

/// One input that is added part by part.
///
/// To stop at the disk's first error would pass over a removal in a later part. So two kinds of facts still go on:
/// revocations, which such a disk may yet take, and the facts that can change a roster, which the device then awaits.
#[derive(Default)]
pub struct InParts {
    /// The first, with which the caller is to end once it has handed on every part.
    pub disk_error: Option<ClientError>,
}

impl InParts {
    /// Adds a fact file in one commit. Returns what it has sent, and a result for each of those facts unless the disk failed.
    pub fn add_file<'f>(
        &mut self,
        client: &mut Client,
        file: &'f [u8],
    ) -> Result<(Cow<'f, [u8]>, Vec<FactResult>)> {
        let goes_on = |fact: &&[u8]| {
            Fact::decode(fact).is_ok_and(|fact| fact.revoked_key().is_some() || fact.can_change_a_roster())
        };
        let sent = match self.disk_error {
            Some(_) => Cow::Owned(fact_file::encode(fact_file::entries(file).flatten().filter(goes_on))),
            None => Cow::Borrowed(file),
        };
        match client.add_file(&sent) {
            Err(error)
                if matches!(
                    error.code(),
                    Some(ErrorCode::DiskFull | ErrorCode::Damaged | ErrorCode::Failed)
                ) =>
            {
                self.disk_error.get_or_insert(error);
                Ok((sent, Vec::new()))
            }
            results => Ok((sent, results?)),
        }
    }

    /// Adds any number of raw facts, in as many requests as it takes. There is a result for each, unless the disk has failed.
    pub fn add_facts<F: AsRef<[u8]>>(
        &mut self,
        client: &mut Client,
        mut facts: &[F],
    ) -> Result<Vec<FactResult>> {
        let mut results = Vec::with_capacity(facts.len());
        while !facts.is_empty() {
            let mut bytes = 0;
            let fits = facts.iter().take(api::MAX_FACTS).take_while(|fact| {
                bytes += fact.as_ref().len();
                bytes <= BATCH_BYTES
            });
            let (batch, rest) = facts.split_at(fits.count().max(1));
            results.extend(self.add_file(client, &fact_file::encode(batch))?.1);
            facts = rest;
        }
        Ok(results)
    }

    /// Fails if the disk has failed at any part.
    pub fn finish(self) -> Result<()> {
        self.disk_error.map_or(Ok(()), Err)
    }
}
