//! Cuts the peer's `Facts` messages into batches of unpacked groups.

use serde_bytes::ByteBuf;
use smallvec::SmallVec;

use super::unpacking::{Groups, Place, Unpacker};
use crate::fact::{Fact, FactId, Key};
use crate::meeting::limits::{CONTENDED_COMMIT_BYTES, MAX_LIST, PACKED_WEIGHT};
use crate::meeting::message::GroupError;
use crate::meeting::{Failure, Host, Result};

/// Groups are numbered from zero, through the whole meeting.
pub type GroupNumber = u64;

#[derive(Default)]
pub struct Reader {
    /// It knows the facts that are not committed yet, since the next ones may refer to those.
    unpacker: Option<Unpacker>,
    /// The message that the last batch ended in.
    begun: Option<(ByteBuf, Place)>,
    next_group: GroupNumber,
}

/// Where the next batch stands in the pipeline.
pub struct BatchPlan {
    pub number: u64,
    /// The batches before this one are in the store, as far as they were taken.
    pub first_uncommitted: u64,
    pub first_unacknowledged: GroupNumber,
    pub most_bytes: usize,
}

#[derive(Default)]
pub struct Unpacked {
    /// Those of which anything could be rebuilt.
    pub groups: Vec<UnpackedGroup>,
    /// The facts of each, until they are checked.
    pub facts: Vec<Vec<Fact>>,
    pub failed: Vec<(GroupNumber, GroupError)>,
    /// For each message that ends in this batch, the number of the group after its last.
    pub ends: Vec<GroupNumber>,
    pub bytes: usize,
}

/// What the meeting needs to know of a group once it is committed. A roster may be far larger than this.
pub struct UnpackedGroup {
    /// Unless it has already failed.
    pub number: Option<GroupNumber>,
    pub facts: usize,
    /// The revoked key, if the group is a revocation that only names an enrollment of that.
    pub lone_marker: Option<Key>,
    pub enrollments: SmallVec<[(FactId, Key); 1]>,
    /// Those in notices too.
    pub revocations: Vec<Fact>,
}

impl UnpackedGroup {
    fn new(number: Option<GroupNumber>, is_lone_marker: bool, facts: &[Fact]) -> Self {
        Self {
            number,
            facts: facts.len(),
            lone_marker: facts.first().and_then(Fact::revoked_key).filter(|_| is_lone_marker),
            enrollments: facts
                .iter()
                .filter_map(|fact| fact.as_enrollment().map(|terms| (fact.id(), terms.key)))
                .collect(),
            revocations: facts.iter().filter_map(Fact::revocation).cloned().collect(),
        }
    }
}

impl Reader {
    pub fn is_mid_message(&self) -> bool {
        self.begun.is_some()
    }

    pub fn next_group(&self) -> GroupNumber {
        self.next_group
    }

    /// All that it has read is committed, so it need hold no facts and no view.
    pub fn rest(&mut self) {
        self.unpacker = None;
    }

    /// If it fails, nothing of the batch is stored. Its revocations are kept only if the disk is to blame, or any peer
    /// could fill the write-ahead log of a sound device.
    pub fn read(
        &mut self,
        host: &Host,
        plan: &BatchPlan,
        messages: impl Iterator<Item = ByteBuf>,
    ) -> Result<Unpacked> {
        let mut batch = Unpacked::default();
        let read = self.read_into(&mut batch, host, plan, messages);
        if let Err(Failure::Store(_)) = read {
            let facts = batch.facts.iter().flatten();
            host.ledger.keep_unchecked(&Vec::from_iter(facts.filter_map(Fact::revocation).cloned()), None);
        }
        read.map(|()| batch)
    }

    fn read_into(
        &mut self,
        batch: &mut Unpacked,
        host: &Host,
        plan: &BatchPlan,
        mut messages: impl Iterator<Item = ByteBuf>,
    ) -> Result<()> {
        let view = host.view()?;
        let unpacker = self.unpacker.get_or_insert_with(|| Unpacker::new(view.clone()));
        unpacker.begin_batch(view, plan.number, plan.first_uncommitted);
        let is_full = |bytes| {
            bytes >= plan.most_bytes || (bytes >= CONTENDED_COMMIT_BYTES && host.share.is_contended())
        };
        let mut packed_bytes = 0;
        while !is_full(batch.bytes)
            && let Some((message, place)) =
                self.begun.take().or_else(|| Some((messages.next()?, Place::default())))
        {
            let (number, mut groups) = (self.next_group, Groups::resume(&message, place));
            if number - plan.first_unacknowledged >= MAX_LIST as u64 {
                return Err(Failure::Protocol("it sends more than it can have in flight"));
            }
            let (left, is_lone_marker) = (groups.len(), groups.is_lone_marker_next());
            let (facts, fault) = unpacker.group(&mut groups)?;
            self.next_group += 1;
            packed_bytes += left - groups.len();
            batch.bytes = unpacker.bytes.max(PACKED_WEIGHT * packed_bytes);
            batch.failed.extend(fault.map(|fault| (number, fault)));
            if !facts.is_empty() {
                batch.groups.push(UnpackedGroup::new(
                    fault.is_none().then_some(number),
                    is_lone_marker,
                    &facts,
                ));
                batch.facts.push(facts);
            }
            if groups.is_empty() {
                batch.ends.push(self.next_group);
            } else {
                let place = groups.place_in(&message);
                self.begun = Some((message, place));
            }
        }
        Ok(())
    }
}
