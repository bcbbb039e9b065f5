//! Looks up a signer's newest bulletin, and the keys that its next one must list.

use crate::fact::{Bulletin, Date, Fact, Key, Role};
use crate::store::address::{self, Tier};
use crate::store::error::Result;
use crate::store::index::entry::successor;
use crate::store::index::key::IndexKey;
use crate::store::index::schema;
use crate::store::subtree::Subtree;
use crate::store::sums::Counts;
use crate::store::view::View;

impl View {
    /// The newest bulletin that the last key of `signer` signed under that chain, of those dated `latest` or before.
    /// It takes one seek, however many there are.
    pub fn newest_bulletin(&self, signer: &Subtree, latest: Date) -> Result<Option<Fact>> {
        let of_signer = schema::bulletins().with(signer);
        let mut scan = self.index.scan(&of_signer)?;
        scan.skip_to(&of_signer.with(latest.into()))?;
        scan.rest().map(|(_, at)| Ok(self.read(at)?.fact)).transpose()
    }

    /// The revoked admins and devices that have a live enrollment below `top`, as at most `room` keys.
    ///
    /// If they are more, the room is shared out among its children, and the key of a child whose share does not
    /// suffice stands for its whole subtree. So a thief who revokes many keys hides only its own.
    pub fn revoked_members_below(&self, top: &Subtree, room: usize) -> Result<Vec<Key>> {
        let marks_below = |subtree: &Subtree| Tier::RevokedMembers.subtree(subtree);
        let (mut own, mut children, mut rest) = (Vec::new(), Vec::new(), marks_below(top));
        while let Some(mark) = self.items(&rest, 1)?.pop() {
            if own.len() + children.len() == room {
                return Ok(Vec::from_iter(top.last().copied()));
            }
            match address::chain_at(&mark.address).get(top.len()).map(|key| top.child(*key)) {
                Some(child) => {
                    rest.start = marks_below(&child).end;
                    children.push((self.sum(&marks_below(&child), &Counts::default())?.count, child));
                }
                None => {
                    rest.start = successor(&mark.address);
                    own.push(mark.at);
                }
            }
        }
        let mut keys = Vec::new();
        for at in own {
            keys.extend(self.read(at)?.fact.subject());
        }
        // The smallest go first, since what they leave is shared by the others.
        children.sort();
        for (done, (_, child)) in children.iter().enumerate() {
            let share = (room - keys.len()) / (children.len() - done);
            keys.extend(self.revoked_members_below(child, share)?);
        }
        Ok(keys)
    }

    /// The entry of a valid `fact` that is signed under `chain`, if it is a bulletin that counts.
    pub(super) fn bulletin_entry(&self, fact: &Fact, chain: &Subtree) -> Result<Option<IndexKey>> {
        let counts = chain.len() <= Bulletin::MAX_CHAIN
            && Bulletin::parse(fact.body()).is_some()
            && self.link_above(fact)?.is_none_or(|link| link.enrollment().role == Role::Admin);
        Ok(counts.then(|| schema::bulletins().with(chain).with(fact.date().into()).with(&fact.id())))
    }
}
