use std::borrow::Borrow;

use meetsync::fact::{Fact, Key, Scope};
use meetsync::history::{Gap, Holdings};
use meetsync::ingest::CheckedFacts;
use meetsync::{Device, Error, Intake};

use crate::bundle::{BundleStart, ContentsHash, StoreCheckpoint, vouching};
use crate::{
    Arrivals, Audit, ConflictCursor, ConflictPage, Coverage, Explanation, ExportFile, ExportPart,
    HandoverNeeds, HandoverProgress, Inspector, KeyPaper, Preview, Reach, RosterHistory, SuccessorRoster,
    TeamView, UrgentChoice, UrgentExport, audit, coverage, deputies, explain, export, history, listing,
    papers, preview, reach, rescue,
};

/// What an administrator asks of a [`Device`]. All of it works when the device is stale, so never decide by it.
pub trait DeviceExt: Borrow<Device> {
    /// The verdicts and lists as they stand.
    fn inspect(&self) -> Result<Inspector<'_>, Error> {
        Inspector::of(self.borrow())
    }

    /// Fails if the store cannot be used. Unlike [`Self::inspect`], it waits for no commit.
    fn check_usable(&self) -> Result<(), Error> {
        self.borrow().stored_trust().map(drop)
    }

    /// Why the lists and views of `scope` may lack what another device would show. Ask before reading them, since the
    /// device may catch up meanwhile.
    fn gap(&self, scope: &Scope) -> Result<Option<Gap>, Error> {
        let device = self.borrow();
        Ok(match Holdings::of(device.ledger().store()).within(scope) {
            Err(gap) => Some(gap),
            Ok(_) if device.is_behind()? => Some(Gap::Behind),
            Ok(_) => device.trust()?.may_lack_cut_off(scope)?.then_some(Gap::CutOff),
        })
    }

    /// The slow half of [`Device::add_facts`]. It changes nothing, so it can run while earlier facts are being added.
    fn check_facts(&self, facts: &[impl AsRef<[u8]>]) -> CheckedFacts {
        self.borrow().ledger().check_facts(facts)
    }

    /// The other half.
    ///
    /// # Panics
    ///
    /// If another device has checked them.
    fn add_checked(&self, facts: CheckedFacts) -> Result<Vec<Intake>, Error> {
        Ok(self.borrow().ledger().add_checked(facts)?)
    }

    /// Explains the verdict on a key, and with a team, whether it may act for that.
    fn explain(&self, key: &Key, team: Option<&Scope>) -> Result<Explanation, Error> {
        explain::explain(self.borrow(), key, team)
    }

    /// What revoking `key` would change. Nothing is signed or stored.
    fn preview(&self, key: &Key) -> Result<Preview, Error> {
        preview::preview(self.borrow(), key)
    }

    /// As [`preview`](Self::preview), but it reads far more, and says who has yet to act in the handover of a leaver's keys.
    fn handover_progress(&self, leaver: &Key) -> Result<HandoverProgress, Error> {
        preview::handover_progress(self.borrow(), leaver)
    }

    /// Which coordinators have no standing deputy, and whether this device has a late copy to make.
    fn handover_needs(&self) -> Result<HandoverNeeds, Error> {
        deputies::handover_needs(self.borrow())
    }

    /// Whom the revocation of `key` has reached, as far as this device's meetings prove. Without a key, the same for
    /// the last few that this device revoked, or that were in, above or below its team.
    fn reach(&self, key: Option<Key>) -> Result<Vec<Reach>, Error> {
        reach::reach(self.borrow(), key)
    }

    /// The cut-off admins and devices of a team that have no trusted new key in it.
    fn cut_off(&self, team: &Scope) -> Result<Vec<Key>, Error> {
        reach::cut_off(self.borrow(), team)
    }

    /// Which teams the device can answer for, and how old that knowledge is.
    fn coverage(&self) -> Result<Coverage, Error> {
        coverage::coverage(self.borrow())
    }

    /// A team's roster with the standing of each member.
    fn team_view(&self, team: Scope) -> Result<TeamView, Error> {
        coverage::team_view(self.borrow(), team)
    }

    /// The rosters of a team, live or cut off, from the version `from` down. A page has up to `limit` versions, and at
    /// most 1,000.
    fn roster_history(&self, team: &Scope, from: Option<u64>, limit: usize) -> Result<RosterHistory, Error> {
        history::roster_history(self.borrow(), team, from, limit)
    }

    /// A paper for each of `keys`, which also covers the earlier keys that [`Device::plan_revocations`] finds, so show
    /// that plan first. It takes the same keys as [`Device::revoke_all`], and stores nothing.
    fn papers(&self, keys: &[Key]) -> Result<Vec<KeyPaper>, Error> {
        papers::papers(self.borrow(), keys)
    }

    /// Proposes the roster that gives `new` the place of `old`.
    fn successor_roster(&self, team: Scope, old: Key, new: Key) -> Result<SuccessorRoster, Error> {
        rescue::successor_roster(self.borrow(), team, old, new)
    }

    /// Verifies every fact, recomputes every verdict, and checks the index against both.
    ///
    /// It sorts in a temporary file beside the store, or in memory if the disk has no room for that.
    ///
    /// `progress` gets the bytes of the log done and the bytes in all. Damage that nothing had read yet gives
    /// [`DiskError::Damaged`](meetsync::DiskError::Damaged), and is then repaired like any other.
    fn audit(&self, progress: &mut dyn FnMut(u64, u64)) -> Result<Audit, Error> {
        audit::audit(self.borrow(), progress)
    }

    /// The roster versions in conflict, of one team or of all: by team, then highest version first.
    fn conflicts(
        &self,
        team: Option<&Scope>,
        from: Option<&ConflictCursor>,
        limit: usize,
    ) -> Result<ConflictPage, Error> {
        listing::conflicts(self.borrow(), team, from, limit)
    }

    /// Up to `limit` valid facts from the cursor `after` on, each after its `via`. Zero is the start, and
    /// [`Status::cursor`](meetsync::Status::cursor) the present. The charter is not among them.
    fn arrivals(&self, after: u64, limit: usize) -> Result<Arrivals, Error> {
        listing::arrivals(self.borrow(), after, limit)
    }

    /// The facts that wait for their `via`, in the order in which they came.
    fn pending_facts(&self) -> Result<impl Iterator<Item = Result<Fact, Error>> + use<Self>, Error> {
        listing::pending_facts(self.borrow())
    }

    /// The notices that are neither valid nor pending, such as those with a wrong `via`. Their revocations count.
    fn stray_notices(&self) -> Result<Vec<Fact>, Error> {
        listing::stray_notices(self.borrow())
    }

    /// The next part of a bundle of all accepted facts. Zero is the start.
    fn export(&self, after: u64) -> Result<ExportPart, Error> {
        export::export(self.borrow(), after)
    }

    /// The same part as bytes, which is faster.
    fn export_file(&self, after: u64) -> Result<ExportFile, Error> {
        export::export_file(self.borrow(), after)
    }

    /// The last part of a whole bundle: the revocations of keys with no live enrollment, as a meeting offers them. The
    /// importer may know a live one.
    fn export_orphans(&self) -> Result<Vec<Fact>, Error> {
        export::export_orphans(self.borrow())
    }

    /// Revocations alone, as far as there is room. Each is in force on any device that is handed it. Those of the
    /// devices' earlier keys follow.
    fn export_urgent(&self, choice: &UrgentChoice) -> Result<UrgentExport, Error> {
        export::export_urgent(self.borrow(), choice)
    }

    /// Call it before exporting or adding the first part of a whole bundle.
    fn start_bundle(&self) -> Result<BundleStart, Error> {
        vouching::start_bundle(self.borrow())
    }

    /// Where the store stands, and whether it has only gained facts `since` an earlier such checkpoint.
    fn checkpoint(&self, since: &str) -> Result<StoreCheckpoint, Error> {
        vouching::checkpoint(self.borrow(), since)
    }

    /// Signs for a bundle into which the caller has put every part of an [export](Self::export) since `start`.
    /// `None` unless the device has been a witness all that time.
    fn vouch_for_bundle(
        &self,
        start: &BundleStart,
        contents: &ContentsHash,
    ) -> Result<Option<Vec<u8>>, Error> {
        vouching::vouch_for_bundle(self.borrow(), start, contents)
    }

    /// Counts the device as caught up, and says so, if a trusted root, admin or device signed `attestation` for these
    /// contents. The caller must have added every part since `start`, with no fact refused. The device stays stale.
    fn catch_up_from_bundle(
        &self,
        start: &BundleStart,
        contents: &ContentsHash,
        attestation: &[u8],
    ) -> Result<bool, Error> {
        vouching::catch_up_from_bundle(self.borrow(), start, contents, attestation)
    }
}

impl DeviceExt for Device {}
