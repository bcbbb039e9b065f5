//! Looks up a signer's newest bulletin, and the keys that its next one must list.

use crate::fact::subtree::Subtree;
use crate::fact::{Bulletin, Date, Fact, Key, Role};
use crate::store::address::{self, Tier};
use crate::store::error::Result;
use crate::store::in_fair_order;
use crate::store::index::entry::successor;
use crate::store::index::key::IndexKey;
use crate::store::index::schema;
use crate::store::sums::Counts;
use crate::store::view::View;

/// For each place that a crowded subtree has in a bulletin, so many of its enrollments are read in search of its members.
const READS_PER_PLACE: usize = 64;

/// What a bulletin is to say.
#[derive(Default)]
pub struct BulletinContents {
    pub keys: Vec<Key>,
    /// The chains of unrevoked members that lie at or below one of the `keys`.
    pub vouched: Vec<Subtree>,
}

impl BulletinContents {
    /// How many places of a bulletin these contents take.
    pub fn names(&self) -> usize {
        self.keys.len() + Bulletin::NAMES_PER_VOUCHER * self.vouched.len()
    }

    pub fn extend(&mut self, other: Self) {
        self.keys.extend(other.keys);
        self.vouched.extend(other.vouched);
    }
}

impl View {
    /// The newest bulletin that the last key of `signer` signed under that chain, of those dated `latest` or before.
    /// It takes one seek, however many there are.
    pub fn newest_bulletin(&self, signer: &Subtree, latest: Date) -> Result<Option<Fact>> {
        let of_signer = schema::bulletins().with(signer);
        let mut scan = self.index.scan(&of_signer)?;
        scan.skip_to(&of_signer.with(latest.into()))?;
        scan.rest().map(|(_, at)| Ok(self.read(at)?.fact)).transpose()
    }

    /// The revoked admins and devices that have a live enrollment below `top`, in at most `room` places, of which
    /// one child's subtree takes at most `most_of_one`.
    ///
    /// If there are more, the room is shared out among the children of `top`, and the key of a child whose share does
    /// not suffice stands for its whole subtree. So a thief who revokes many keys affects only its own subtree. The
    /// rest of that share vouches for the subtree's unrevoked members.
    pub fn revoked_members_below(
        &self,
        top: &Subtree,
        room: usize,
        most_of_one: usize,
    ) -> Result<BulletinContents> {
        let markers_below = |subtree: &Subtree| Tier::RevokedMembers.subtree(subtree);
        let (mut own, mut children, mut rest) = (Vec::new(), Vec::new(), markers_below(top));
        while let Some(mark) = self.items(&rest, 1)?.pop() {
            if own.len() + children.len() == room {
                let vouched = self.members_to_vouch_for(top, room.saturating_sub(1))?;
                return Ok(BulletinContents { keys: Vec::from_iter(top.last().copied()), vouched });
            }
            match address::chain_at(&mark.address).get(top.len()).map(|key| top.child(*key)) {
                Some(child) => {
                    rest.start = markers_below(&child).end;
                    children.push((self.sum(&markers_below(&child), &Counts::default())?.count, child));
                }
                None => {
                    rest.start = successor(&mark.address);
                    own.push(mark.at);
                }
            }
        }
        let mut listing = BulletinContents::default();
        for at in own {
            listing.keys.extend(self.read(at)?.fact.subject());
        }
        // The smallest go first, since what they leave is shared by the others.
        children.sort();
        for (done, (_, child)) in children.iter().enumerate() {
            let share = (room - listing.names()) / (children.len() - done);
            listing.extend(self.revoked_members_below(child, share.min(most_of_one), most_of_one)?);
        }
        Ok(listing)
    }

    /// The chains of `top`'s own key and of the unrevoked admins and devices below it, as far as their vouchers fit `room`.
    fn members_to_vouch_for(&self, top: &Subtree, room: usize) -> Result<Vec<Subtree>> {
        let (mut chains, mut rest) = (vec![top.clone()], Tier::Members.subtree(top));
        for _ in 0..READS_PER_PLACE {
            let enrollments = self.items(&rest, room)?;
            let Some(last) = enrollments.last().filter(|_| chains.len() < room) else { break };
            rest.start = successor(&last.address);
            for enrollment in enrollments {
                if let Some(key) = self.read(enrollment.at)?.fact.subject()
                    && !self.is_revoked(&key)?
                {
                    chains.push(address::chain_at(&enrollment.address).child(key));
                }
            }
        }
        let in_turn = in_fair_order(chains, 1, |chain| (chain, 1));
        Ok(in_turn.into_iter().take(room / Bulletin::NAMES_PER_VOUCHER).collect())
    }

    /// The entry of a valid `fact` that is signed under `chain`, if it is a bulletin that counts.
    pub(super) fn bulletin_entry(&self, fact: &Fact, chain: &Subtree) -> Result<Option<IndexKey>> {
        let counts = chain.len() <= Bulletin::MAX_CHAIN
            && Bulletin::parse(fact.body()).is_some()
            && self.link_above(fact)?.is_none_or(|link| link.enrollment().role == Role::Admin);
        Ok(counts.then(|| schema::bulletins().with(chain).with(fact.date().into()).with(&fact.id())))
    }
}
