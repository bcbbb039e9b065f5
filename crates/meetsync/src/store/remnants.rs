//! Finds the enrollments that may be the ones that a repair has lost, to rebuild the records that referred to them.

use super::error::Result;
use super::index::schema;
use super::log::Position;
use super::view::View;
use crate::fact::Fact;

/// The first meeting after a repair brings what was lost. A sector holds about a dozen enrollments.
const MAX_RETURNED: usize = 256;

/// The last repair, and how many enrollments have come since. A search is worth making once for each.
pub type Returned = (Position, usize);

impl View {
    pub fn may_have_remnants(&self) -> bool {
        self.log.may_have_remnants()
    }

    /// `None` if none has come.
    pub fn returned(&self) -> Result<Option<Returned>> {
        let count = self.cards_since_repair()?.len();
        Ok((count > 0).then_some((self.rebuilt_at, count)))
    }

    /// The facts whose records the repair could not read for want of those enrollments, and that are not held. Their
    /// signatures are not checked.
    pub fn rebuild_remnants(&self) -> Result<Vec<Fact>> {
        let mut lacking = Vec::new();
        for fact in self.log.rebuild_remnants(&self.cards_since_repair()?)? {
            lacking.extend(self.get(&fact.id())?.is_none().then_some(fact));
        }
        Ok(lacking)
    }

    fn cards_since_repair(&self) -> Result<Vec<Vec<u8>>> {
        let (mut scan, mut cards) = (self.index.scan(&schema::spare_cards())?, Vec::new());
        scan.skip_to(&schema::spare_cards().with(self.rebuilt_at))?;
        while let Some((fields, _)) = scan.rest().filter(|_| cards.len() < MAX_RETURNED) {
            cards.push(fields.get(size_of::<Position>()..).unwrap_or_default().to_vec());
            scan.advance()?;
        }
        Ok(cards)
    }
}
