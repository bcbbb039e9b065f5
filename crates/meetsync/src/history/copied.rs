//! Which of a team's rosters and edits would be lost with a leaver, because no handover has copied them.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};

use itertools::Itertools;

use crate::fact::{Key, Scope};
use crate::store::{Result, Subtree};
use crate::trust::Trust;
use crate::trust::signers::LiveSigners;

impl Trust<'_> {
    /// The admins, `leaver` or below it, of whose live rosters and edits of `team` one has no live copy elsewhere. No
    /// version above `highest` counts, since none is copied.
    ///
    /// Each index entry that it reads takes one off `reads_left`. If that runs out, it returns `None`.
    pub fn signers_not_copied(
        &self,
        team: &Scope,
        leaver: &Key,
        highest: u64,
        reads_left: &mut usize,
    ) -> Result<Option<BTreeSet<Key>>> {
        let mut may_read = || reads_left.checked_sub(1).map(|left| *reads_left = left).is_some();
        let (mut falling, mut lasting) = (HashSet::new(), HashSet::new());
        let mut signers = LiveSigners::new(self, self.view().rosters(team)?);
        while let Some(is_live) = signers.advance()? {
            let chain = signers.chain().clone();
            while is_live && let Some(one) = signers.rosters.next_listing()? {
                if !may_read() {
                    return Ok(None);
                }
                if !chain.contains(leaver) {
                    lasting.insert((one.version, one.members));
                } else if let Some(signer) = chain.last().filter(|_| one.version <= highest) {
                    falling.insert((*signer, one.version, one.members));
                }
            }
        }
        let uncopied =
            falling.iter().filter(|(_, version, members)| !lasting.contains(&(*version, *members)));
        let mut found: BTreeSet<_> = uncopied.map(|(signer, ..)| *signer).collect();

        // An edit is copied only with its signer's roster of that version.
        let signed: HashSet<_> = falling.into_iter().map(|(signer, version, _)| (signer, version)).collect();
        let mut live_chains = HashMap::<_, Option<Subtree>>::new();
        let mentions = self.view().mentions(team, None)?;
        for (_, alike) in &mentions.chunk_by(|one| one.as_ref().ok().map(|one| (one.key, one.version))) {
            let (mut falling, mut lasting) = (Vec::new(), HashSet::new());
            for mention in alike {
                let mention = mention?;
                if !may_read() {
                    return Ok(None);
                }
                let chain = match live_chains.entry(mention.via) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(new) => new.insert(self.live_chain_of(&mention)?),
                };
                match chain {
                    Some(chain) if !chain.contains(leaver) => _ = lasting.insert(mention.what),
                    Some(chain) => falling.extend(chain.last().map(|signer| (*signer, mention))),
                    None => {}
                }
            }
            falling.retain(|(signer, one)| {
                !lasting.contains(&one.what) && signed.contains(&(*signer, one.version))
            });
            found.extend(falling.into_iter().map(|(signer, _)| signer));
        }
        Ok(Some(found))
    }
}
