//! Devices that fall behind by a long history of rosters, and meet too briefly to get more than the heads.

use std::time::Duration;

use meetsync::fact::Fact;
use meetsync::{Allowances, Caps, Device, Settings};
use meetsync_testkit::scope;

use super::Fleet;
use super::events::Event;
use crate::checks::Checked;
use crate::link::LinkFaults;
use crate::machine::{one_in, pick};
use crate::world::genesis::TEAMS;

/// About what a backlog takes on the link.
const MOST_BYTES: usize = 60_000;

/// Every seed of this kind has them all.
pub const EVENTS: &[Event] = &[Fleet::fall_behind, Fleet::fall_behind, Fleet::question_all_teams];

/// With these, every meeting in which much differs compares heads at once. Small allowances have room for about one backlog.
pub fn with_early_heads(settings: Settings) -> Settings {
    let Allowances { device_bytes, team_bytes, region_bytes } = settings.allowances;
    let times = if settings.allowances == Allowances::default() { 1 } else { 4 };
    Settings {
        caps: Caps { heads_from: 2, ahead_of_heads_bytes: 1, ..settings.caps },
        allowances: Allowances {
            device_bytes,
            team_bytes: times * team_bytes,
            region_bytes: times * region_bytes,
        },
        ..settings
    }
}

impl Fleet {
    /// One device gets a backlog, and another a few of its facts and rivals of those. They meet until the link is cut. Then
    /// the second hears of a revocation or of a further admin from elsewhere, which may uncover a conflict.
    pub(super) fn fall_behind(&mut self) -> Checked {
        if !one_in(&mut self.rng, 4) {
            self.sleep_for(Duration::from_secs(3600))?;
        }
        let [ahead, behind, third] = self.three_running()?;
        let (history, latest) = (self.generator.long_history(), self.generator.latest_rosters());
        self.nodes[ahead].event("backlog added", &format!("{latest:?}"));
        self.nodes[ahead].add(&history)?;
        for facts in &latest {
            let takers = [(ahead, !one_in(&mut self.rng, 4)), (behind, one_in(&mut self.rng, 3))];
            for (index, _) in takers.into_iter().filter(|(_, takes)| *takes) {
                self.nodes[index].add(facts)?;
            }
        }
        let later = match self.rng.u8(..6) {
            0 => self.signer_is_shown_later(ahead, behind)?,
            1 => self.signer_has_two_chains(ahead, behind)?,
            2 => self.signers_revocation_is_buried(ahead, behind, third)?,
            3 => self.meet_briefly([ahead, behind], MOST_BYTES).map(|()| self.generator.anything())?,
            _ => {
                self.meet_briefly([ahead, behind], MOST_BYTES)?;
                self.generator.revocation_of_signer(&latest.concat())
            }
        };
        self.question_teams(behind)?;
        self.nodes[behind].event("facts added", &format!("{later:?}"));
        self.nodes[behind].add(&later)?;
        self.question_teams(behind)?;
        let (team, key) = (scope(pick::<&str>(&mut self.rng, &TEAMS)), self.any_key());
        self.sign_on(behind, team, key, false)
    }

    /// Only one side knows that an admin is revoked, and only the other hears of her roster, after they have met.
    fn signer_is_shown_later(&mut self, ahead: usize, behind: usize) -> Checked<Vec<Fact>> {
        let (roster, revocation, _) = self.generator.fallen_admin(0);
        self.nodes[ahead].add(&[revocation])?;
        self.meet_briefly([ahead, behind], MOST_BYTES)?;
        Ok(roster)
    }

    /// Both devices hold a key's roster under one sponsor, who is revoked later. Only one has the key's lower roster
    /// under another sponsor.
    fn signer_has_two_chains(&mut self, ahead: usize, behind: usize) -> Checked<Vec<Fact>> {
        let [higher, lower, fall] = self.generator.rosters_under_two_sponsors();
        self.nodes[behind].add(&higher)?;
        self.nodes[ahead].add(&[higher, lower].concat())?;
        self.meet_briefly([ahead, behind], MOST_BYTES)?;
        Ok(fall)
    }

    /// The device has agreed on an admin's slot with `third`. Its next witness holds her revocation among too many to cross.
    fn signers_revocation_is_buried(
        &mut self,
        ahead: usize,
        behind: usize,
        third: usize,
    ) -> Checked<Vec<Fact>> {
        let (roster, revocation, [puppets, their_falls]) = self.generator.fallen_admin(60);
        self.nodes[behind].add(&roster)?;
        self.nodes[third].add(&self.generator.long_history())?;
        self.meet_briefly([third, behind], MOST_BYTES / 3)?;
        self.sleep_for(Duration::from_secs(5))?;
        self.nodes[ahead].add(&[puppets, roster, vec![revocation], their_falls].concat())?;
        self.meet_briefly([ahead, behind], MOST_BYTES / 2)?;
        Ok(Vec::new())
    }

    /// They are different ones, as far as the fleet has so many.
    fn three_running(&mut self) -> Checked<[usize; 3]> {
        let (first, count) = (self.running()?, self.nodes.len());
        let three = [0, 1, 2].map(|step| (first + step) % count);
        three.into_iter().try_for_each(|index| self.nodes[index].start(Device::open))?;
        Ok(three)
    }

    fn meet_briefly(&mut self, mut pair: [usize; 2], most_bytes: usize) -> Checked {
        self.rng.shuffle(&mut pair);
        let faults = LinkFaults {
            cut_after_bytes: Some(self.rng.usize(most_bytes / 4..most_bytes)),
            ..LinkFaults::default()
        };
        self.start_meeting(pair, faults)?;
        for _ in 0..400 {
            if !self.links.is_empty() {
                self.step_links()?;
            }
        }
        Ok(())
    }

    fn question_all_teams(&mut self) -> Checked {
        let index = self.running()?;
        self.question_teams(index)
    }

    fn question_teams(&mut self, index: usize) -> Checked {
        for team in TEAMS {
            let key = self.any_key();
            self.nodes[index].question(&[key], &scope(team))?;
        }
        Ok(())
    }
}
