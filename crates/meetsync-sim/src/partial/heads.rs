//! Holds a meeting's report to the heads that have crossed.

use itertools::Itertools;
use meetsync::fact::Fact;
use meetsync::{Caps, Outcome, Report};
use meetsync_testkit::Model;

use super::Fleet;
use crate::checks::Checked;
use crate::contract::{Breach, Promise};
use crate::fleet::caps::small_caps;

/// Which bounds of the heads are small. None takes a draw of the seed's own, so a seed keeps its events.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HeadBounds {
    Usual,
    /// Those that may cost time, and no answer.
    Small,
    /// The lists' too. Some heads then never cross, so only the meetings are judged, and no round.
    ShortLists,
}

impl HeadBounds {
    pub(super) fn shrink(self, caps: &mut Caps, seed: u64) {
        let small = small_caps(&mut fastrand::Rng::with_seed(seed), seed, 0);
        if self != Self::Usual {
            caps.last_turn_within_share = small.last_turn_within_share;
            (caps.first_list_bytes, caps.list_bytes_percent) =
                (small.first_list_bytes, small.list_bytes_percent);
            (caps.head_sketch_cells, caps.named_removals) = (small.head_sketch_cells, small.named_removals);
        }
        if self == Self::ShortLists {
            (caps.listed_heads, caps.unlisted_subtrees) =
                (small.listed_heads.min(24), small.unlisted_subtrees);
            caps.lacking_heads = small.lacking_heads;
        }
    }
}

impl Fleet {
    /// Outside the subtrees that its report names, each side must cover every head that the other held `before`. Where the
    /// lists are too short for that, a partial device must refuse.
    pub(super) fn check_heads_covered(
        &self,
        ends: [usize; 2],
        before: &[Option<Model>; 2],
        reports: &[Report; 2],
    ) -> Checked {
        for (taker, report) in reports.iter().enumerate() {
            let (phone, giver) = (&self.phones[ends[taker]], &self.phones[ends[1 - taker]]);
            let is_finished = matches!(report.outcome, Outcome::Complete | Outcome::Partial);
            let (true, Some(theirs), Some(held), Some(device)) =
                (is_finished, &before[1 - taker], phone.held(), &phone.device)
            else {
                continue;
            };
            let is_claimed = |fact: &&Fact| {
                let chain = theirs.chain(fact).collect_vec();
                held.none_revoked(&chain)
                    && !chain.iter().any(|key| report.unsettled.contains(key) || self.flooders.contains(key))
            };
            for fact in theirs.live().filter(is_claimed) {
                let Some(roster) = fact.as_roster() else { continue };
                let is_same_signer = |it: &&Fact| held.chain(it).eq(theirs.chain(fact));
                let own = held.live().filter(is_same_signer).filter_map(Fact::as_roster);
                let own =
                    own.filter(|it| it.team == roster.team && it.version >= roster.version).collect_vec();
                // Two lists under one version show the conflict as well as three.
                if own.iter().any(|it| it.version > roster.version || *it == roster)
                    || !own.iter().all_equal()
                {
                    self.recorder.count("a head is covered after a finished meeting");
                    continue;
                }
                // The search accounts for the teams that it keeps.
                let is_refused = || phone.keeps(&roster.team) || device.roster(&roster.team).is_err();
                if !(self.head_bounds == HeadBounds::ShortLists && is_refused()) {
                    let detail = format!("{phone} lacks the head {fact:?} of {giver}, after {report:?}");
                    return Err(Breach { promise: Promise::NoDifferenceLeft, detail }.into());
                }
                self.recorder.count("a head is left out of a short list");
            }
        }
        Ok(())
    }
}
