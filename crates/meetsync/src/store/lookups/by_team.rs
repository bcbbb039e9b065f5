//! Looks up rosters by team. Within a team they are sorted by subtree, so a cut-off subtree is skipped in one
//! step however many it has.

use crate::fact::subtree::{STEP_BYTES, Subtree, own_chain};
use crate::fact::{Key, Roster, Scope};
use crate::store::error::{Result, damaged};
use crate::store::health::Health;
use crate::store::index::key::{Bytes, Chain, Descending, Field, IndexKey};
use crate::store::index::{Scan, entry, schema};
use crate::store::log::{Position, Record};
use crate::store::view::View;

const VERSION_BYTES: usize = 8;
/// A seek costs about as much as this many steps. Stepping is tried first, or a thief could turn every step
/// into a seek.
const STEPS_PER_SKIP: usize = 16;

/// Moves through a team's rosters: subtree by subtree, and in each from the highest version down.
pub struct RosterScan<'a> {
    scan: Scan<'a>,
    health: &'a Health,
    /// The prefix of the current subtree's entries. Its first `team_len` bytes are the same for every
    /// subtree.
    chain: Bytes,
    team_len: usize,
    /// The scan's entry, if it is in the current subtree.
    next: Option<Listing>,
}

/// What the index says of a roster.
#[derive(Clone, Copy)]
pub struct Listing {
    pub version: u64,
    /// Equal for two rosters of one team and version if, and only if, they list the same members. It begins
    /// with the first bytes of the members' hash. It is zero in a scan of contested versions.
    pub members: [u8; 1 + 32],
    pub at: Position,
}

impl Listing {
    pub const HASH_PREFIX_BYTES: usize = 3;

    /// Encodes [`Self::members`]. Nearly every roster is the first of its version, so one with the same
    /// members as the first gets a flag instead of the whole hash.
    pub(in crate::store) fn members_of(hash: &[u8; 32], is_like_first: bool) -> Vec<u8> {
        let (prefix, rest) = hash.split_at(Self::HASH_PREFIX_BYTES);
        if is_like_first { [prefix, &[0]].concat() } else { [prefix, &[1], rest].concat() }
    }
}

impl View {
    pub fn rosters(&self, team: &Scope) -> Result<RosterScan<'_>> {
        self.roster_scan(schema::rosters().with(team))
    }

    pub fn has_rosters_in(&self, team: &Scope, chain: &Subtree) -> Result<bool> {
        Ok(self.index.scan(&schema::rosters().with(team).within(chain))?.entry().is_some())
    }

    /// A scan over only the rosters that the last key of `chain` signed.
    pub fn rosters_by(&self, team: &Scope, chain: &Subtree) -> Result<RosterScan<'_>> {
        let chain = schema::rosters().with(team).with(chain);
        RosterScan::new(self, &chain, chain.clone().into_bytes())
    }

    /// The rosters that were not the first of their version. Every conflict involves at least one of them.
    pub fn contested_rosters(&self, team: &Scope) -> Result<RosterScan<'_>> {
        self.roster_scan(schema::contested().with(team))
    }

    /// The first valid roster to arrive with that team and version. This point lookup is cheaper than a scan,
    /// which searches every table.
    pub fn first_of_version(&self, team: &Scope, version: u64) -> Result<Option<Record>> {
        let is_same = |first: &Roster| (&first.team, first.version) == (team, version);
        let confirm =
            |at| Ok(Some(self.read(at)?).filter(|first| first.fact.as_roster().is_some_and(is_same)));
        self.index.find(&schema::versions().with((team, version)), confirm)
    }

    /// The teams that have contested rosters, by name, from `first` on.
    pub fn contested_teams(&self, first: &Scope) -> Result<impl Iterator<Item = Result<Scope>> + use<'_>> {
        let mut scan = self.index.scan(&schema::contested())?;
        scan.skip_to(&schema::contested().with(first))?;
        Ok(teams_of(scan))
    }

    /// The teams that have rosters, by name, from `first` on.
    pub fn teams_from(&self, first: &Scope) -> Result<impl Iterator<Item = Result<Scope>> + use<'_>> {
        let mut scan = self.index.scan(&schema::rosters())?;
        scan.skip_to(&schema::rosters().with(first))?;
        Ok(teams_of(scan))
    }

    /// The teams that have rosters in `chain` or below it, by name. Only names that begin like `scope` are read.
    pub fn teams_with_rosters_in(
        &self,
        chain: &Subtree,
        scope: &Scope,
    ) -> Result<impl Iterator<Item = Result<Scope>> + use<'_>> {
        let mut scan = self.index.scan(&schema::rosters().starting_with(scope.as_str().as_bytes()))?;
        let chain = chain.clone();
        let mut next = move || {
            while let Some(team) = scan.entry().and_then(|entry| team_at(&entry[1..])) {
                let rosters = schema::rosters().with(&team);
                let in_chain = rosters.clone().within(&chain);
                scan.skip_to(&in_chain)?;
                let is_signed = scan.entry().is_some_and(|entry| entry.starts_with(&in_chain));
                scan.skip_to(&entry::successor(&rosters))?;
                if is_signed {
                    return Ok(Some(team));
                }
            }
            Ok(None)
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }

    /// The revoked keys that have been enrolled as admins, in order. It reads only the index.
    pub fn revoked_admins(&self) -> Result<Vec<Key>> {
        let (mut scan, mut keys) = (self.index.scan(&schema::revoked_admins())?, Vec::new());
        while let Some((key, _)) = scan.rest() {
            let key = key.try_into().map(Key).map_err(|_| damaged("an index entry is malformed"));
            let key = self.context.health.watch(key)?;
            if keys.last() == Some(&key) {
                scan.skip_group(size_of::<Key>())?;
            } else {
                keys.push(key);
                scan.advance()?;
            }
        }
        Ok(keys)
    }

    fn roster_scan<Rest>(&self, team: IndexKey<(Chain, Rest)>) -> Result<RosterScan<'_>> {
        // No roster has the empty chain, so the scan starts outside every subtree.
        RosterScan::new(self, &team, team.clone().with(&Subtree::default()).into_bytes())
    }
}

fn teams_of(mut scan: Scan<'_>) -> impl Iterator<Item = Result<Scope>> {
    std::iter::from_fn(move || {
        let team = team_at(scan.rest()?.0)?;
        Some(scan.skip_group(team.as_str().len() + 1).map(|()| team))
    })
}

/// The team with which an entry's fields begin.
pub(in crate::store) fn team_at(fields: &[u8]) -> Option<Scope> {
    str::from_utf8(fields.split(|byte| *byte == 0).next()?).ok()?.parse().ok()
}

impl<'a> RosterScan<'a> {
    fn new<Rest>(view: &'a View, team: &IndexKey<Rest>, chain: Bytes) -> Result<Self> {
        let scan = view.index.scan(team)?;
        let mut this = Self { scan, health: &view.context.health, team_len: team.len(), chain, next: None };
        this.read_next();
        Ok(this)
    }

    /// Leaves the current subtree, and enters the next that has rosters.
    pub fn next_chain(&mut self) -> Result<Option<Subtree>> {
        self.pass(self.chain.len())?;
        let Some((fields, _)) = self.scan.rest() else { return Ok(None) };
        // A malformed entry must be an error, or the scan would never get past it.
        let (chain, own_path) =
            self.health.watch(own_chain(fields).ok_or_else(|| damaged("an index entry is malformed")))?;
        self.chain.truncate(self.team_len);
        self.chain.extend_from_slice(own_path);
        self.read_next();
        Ok(Some(chain))
    }

    /// Passes all the rosters whose chains begin with the first `keys` keys of the current one.
    pub fn skip_all_below(&mut self, keys: usize) -> Result<()> {
        self.next = None;
        self.pass(self.chain.len().min(self.team_len + keys * STEP_BYTES))
    }

    /// Passes the current subtree's versions above `version`.
    pub fn skip_down_to(&mut self, version: u64) -> Result<()> {
        for step in 0.. {
            if self.next.as_ref().is_none_or(|next| next.version <= version) {
                break;
            }
            if step < STEPS_PER_SKIP {
                self.scan.advance()?;
            } else {
                let mut target = self.chain.clone();
                Descending::write(version, &mut target);
                self.scan.skip_to(&target)?;
            }
            self.read_next();
        }
        Ok(())
    }

    /// The current subtree's next listing. Repeats of the same members under the same version are passed over.
    pub fn next_listing(&mut self) -> Result<Option<Listing>> {
        let Some(listing) = self.next else { return Ok(None) };
        let is_repeat = |next: &Listing| next.version == listing.version && next.members == listing.members;
        for step in 0.. {
            match self.scan.rest() {
                Some((fields, _)) if step >= STEPS_PER_SKIP => self.scan.skip_group(fields.len())?,
                _ => self.scan.advance()?,
            }
            self.read_next();
            if !self.next.as_ref().is_some_and(is_repeat) {
                break;
            }
        }
        Ok(Some(listing))
    }

    /// Skips the entries that share their first `len` bytes with the current subtree's. It tries one step
    /// before it seeks.
    fn pass(&mut self, len: usize) -> Result<()> {
        let prefix = &self.chain[..len];
        let is_within = |scan: &Scan| scan.entry().is_some_and(|entry| entry.starts_with(prefix));
        if is_within(&self.scan) {
            self.scan.advance()?;
            if is_within(&self.scan) {
                self.scan.skip_to(&entry::successor(prefix))?;
            }
        }
        Ok(())
    }

    fn read_next(&mut self) {
        self.next = self.scan.entry().and_then(|entry| {
            let (fields, at) = entry::split(entry);
            let (version, members) =
                fields.strip_prefix(&*self.chain)?.split_first_chunk::<VERSION_BYTES>()?;
            let members = std::array::from_fn(|place| members.get(place).copied().unwrap_or(0));
            Some(Listing { version: !u64::from_be_bytes(*version), members, at })
        });
    }
}
