use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::device::{AllowanceWarning, Device, DiskError, Error, Staleness};
use crate::fact::{Key, NetworkId, Role, Scope};
use crate::meeting::Offer;
use crate::store::{Position, Subtree};
use crate::trust::{Standing, Trust};

/// A cap, since a stolen admin can make up any number of teams.
const OWN_TEAMS_ASKED: usize = 64;

/// A look at a device. It works when the device is stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(as = DeviceStatus))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Status {
    /// The id of its network's charter.
    #[cfg_attr(feature = "openapi", schema(value_type = crate::fact::FactId))]
    pub network: NetworkId,
    /// Its public key.
    pub key: Key,
    /// What this device's own facts say of its key.
    pub standing: Standing,
    /// Valid facts, the charter among them.
    pub facts: u64,
    /// The only scopes that it keeps, beside all admins and devices. Empty if it keeps everything.
    #[serde(default)]
    pub keep: Vec<Scope>,
    /// Facts that wait for their author's enrollment.
    pub pending_facts: u64,
    /// The present, for [`Device::watch_from`] and for a list of arrivals.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub cursor: Position,
    /// Whether it has held all that a peer held, and has lost nothing since.
    pub caught_up: bool,
    /// Whether it has caught up and needs no confirming, and so can be a witness for others.
    pub confirmed: bool,
    /// Why all privileged requests are refused, if they are.
    pub stale: Option<Staleness>,
    /// Why some are refused, if only some are. Without either reason, every question is answered, except that
    /// a key other than its own may lack a recent bulletin, where one is demanded.
    pub partly_stale: Option<Staleness>,
    /// Whether it answers about its own key, and about the roster of its own scope. For an admin, also about each
    /// roster within that scope. An admin of over 64 teams says so only if it answers about all that it keeps.
    pub answers_own_team: bool,
    /// Without it, the device meets only peers that already know its key. It comes in a welcome, or from the first
    /// such peer that has it.
    pub has_members_secret: bool,
    /// How long it goes on answering without another meeting.
    pub fresh_for_seconds: u64,
    /// Whether the disk is so full that only revocations are taken.
    pub disk_full: bool,
    /// The damage that this store was last repaired from, since the device started.
    pub mended: Option<String>,
    /// The subtrees that are near their allowances.
    pub allowances: Vec<AllowanceWarning>,
    /// The build that it runs, as its peers' reports show it.
    pub build: Option<String>,
}

impl Device {
    /// How the device stands. It works when stale, so it is for showing, never for deciding.
    pub fn status(&self) -> Result<Status, Error> {
        self.check_process()?;
        // If this fails, so does the context below.
        drop(self.settled_trust());
        let trust = self.trust()?;
        let view = trust.view();
        let mut freshness = self.freshness()?;
        let partly_stale = match self.answer_context() {
            Err(Error::Stale(_)) => None,
            // There is no room for the pending facts that are due, and no question is answered without them.
            Err(Error::Disk(DiskError::Full)) => {
                freshness = Err(Staleness::NoRoom { subtree: None });
                None
            }
            context => context?.partial_staleness()?.or_else(|| self.lack_of_own_news()),
        };
        let answers_own_team = freshness.is_ok()
            && (partly_stale.is_none() || self.answers_own_team(&trust, partly_stale.as_ref())?);
        Ok(Status {
            network: self.network(),
            key: self.key(),
            standing: trust.standing(&self.key())?,
            facts: view.len() + 1,
            keep: self.keep(),
            pending_facts: view.count_pending()? as u64,
            cursor: self.0.ledger.lasting_cursor(view.cursor_at(view.end())?),
            caught_up: self.store().is_caught_up(),
            confirmed: self.store().is_confirmed(),
            fresh_for_seconds: freshness.as_ref().map_or(0, |left| left.as_secs()),
            stale: freshness.err(),
            partly_stale,
            answers_own_team,
            has_members_secret: self.members_secret().is_some(),
            disk_full: self.store().is_low_on_space(),
            mended: self.store().repaired(),
            build: Offer::of_build(self.0.settings.build).build(),
            allowances: self.allowance_warnings(&trust)?,
        })
    }

    fn lack_of_own_news(&self) -> Option<Staleness> {
        match self.1.map(|_| self.is_trusted(&self.key())) {
            Some(Err(Error::Stale(why @ Staleness::NoRecentNews { .. }))) => Some(why),
            _ => None,
        }
    }

    fn answers_own_team(&self, trust: &Trust, partly_stale: Option<&Staleness>) -> Result<bool, Error> {
        let Some(own) = trust.best_grant(&self.key())? else { return Ok(false) };
        // The device would have that team's roster but none of its subkeys, so it could deny nobody.
        if trust.view().keep().is_some_and(|keep| !keep.holds(&own.scope)) {
            return Ok(false);
        }
        let mut teams = vec![own.scope.clone()];
        // A coordinator's own scope has no roster, so an answer about that says nothing of its teams.
        if own.role == Role::Admin && partly_stale != Some(&Staleness::NotKept) {
            let alike = trust.view().teams_with_rosters_in(&Subtree::default(), &own.scope)?;
            for team in alike.filter_ok(|team| own.scope.holds(team)) {
                if teams.len() > OWN_TEAMS_ASKED {
                    return Ok(false);
                }
                teams.push(team?);
            }
        }
        let about_teams = |_| teams.iter().try_for_each(|team| self.roster(team).map(drop));
        match self.is_trusted(&own.key).and_then(about_teams) {
            Err(Error::Stale(_)) => Ok(false),
            answer => answer.map(|()| true),
        }
    }
}
