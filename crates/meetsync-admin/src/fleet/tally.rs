//! Adds up, in one pass over the log, what each root, admin and device has signed and when.
//!
//! The index has no dates, and the order of the log does not give them: a device that catches up gets facts by address.

use std::collections::HashMap;

use itertools::Itertools;
use meetsync::fact::{Bulletin, Date, Fact, Key, Role, Scope};
use meetsync::store::{Position, Record, Result, Skimmed, View};
use meetsync::trust::Trust;

/// A root, or one enrollment of an admin or a device.
pub struct Member {
    pub key: Key,
    pub scope: Scope,
    pub enrolled: Date,
    /// Whether its scope is a team. That of a root or a region's admin is not.
    pub is_in_team: bool,
    /// How many keys are above it.
    pub depth: u8,
    pub signs_bulletins: bool,
    pub is_admin: bool,
    pub last_signed: Option<Date>,
    pub recent_facts: u32,
    pub recent_bytes: u64,
    sponsor: Option<u32>,
    top: u32,
}

/// A root, a region's admin, or any other key that one of those has enrolled. The last kind stands for all below it
/// in what has grown.
pub struct Top {
    member: u32,
    pub scope: Scope,
    pub leads_teams: bool,
}

impl Top {
    pub fn region(&self) -> &str {
        self.scope.as_str().split('/').next().unwrap_or_default()
    }
}

#[derive(Default)]
pub struct Tally {
    since: Date,
    /// How much of the log it has.
    cursor: Option<u64>,
    dated_ahead: u64,
    /// Each comes after its sponsor.
    members: Vec<Member>,
    tops: Vec<Top>,
    /// By the start of an enrollment's id, or of a root's key.
    places: HashMap<Name, u32>,
    /// By the position of the key's signer summary, which is how most records name their authors.
    summaries: HashMap<Position, u32>,
}

/// Too long for a thief to match an honest one.
type Name = [u8; 16];

fn name(bytes: &[u8; 32]) -> Name {
    bytes.as_chunks().0[0]
}

impl Tally {
    pub fn new(since: Date) -> Self {
        Self { since, ..Self::default() }
    }

    pub fn since(&self) -> Date {
        self.since
    }

    pub fn dated_ahead(&self) -> u64 {
        self.dated_ahead
    }

    /// Reads what `view` has beyond the last one. After a failure or a compaction it begins again.
    pub fn catch_up(&mut self, view: &View, now: Date) -> Result<()> {
        let start = self.cursor.take().map(|cursor| view.position_of(cursor)).transpose()?.flatten();
        if start.is_none() {
            *self = Self::new(self.since);
            for root in view.roots() {
                self.add_member(name(&root.0), *root, None, (Role::Admin, &Scope::ALL, 0));
            }
        }
        let (mut records, took_effect) = (view.records_from(start.unwrap_or(0)), view.took_effect()?);
        while let Some(skimmed) = records.skim()? {
            match skimmed {
                Skimmed::Packed { summary, date, len } => {
                    self.count(self.summaries.get(&summary).copied(), date, len as u64, now)
                }
                Skimmed::Whole(record) if took_effect(&record)? => self.add(&record, view, now)?,
                Skimmed::Whole(_) => {}
            }
        }
        self.cursor = Some(view.cursor_at(view.end())?);
        Ok(())
    }

    /// Those whose chains have no revoked key, and the others.
    pub fn trusted_and_fallen(&self, trust: &Trust) -> Result<(Vec<&Member>, Vec<&Member>)> {
        let mut is_trusted = Vec::with_capacity(self.members.len());
        for member in &self.members {
            let is_live = member.sponsor.is_none_or(|sponsor| is_trusted[sponsor as usize]);
            is_trusted.push(is_live && !trust.is_revoked(&member.key)?);
        }
        Ok(self
            .members
            .iter()
            .zip(is_trusted)
            .map(|(it, is)| if is { Ok(it) } else { Err(it) })
            .partition_result())
    }

    pub fn top_of(&self, member: &Member) -> (Key, &Top) {
        let top = &self.tops[member.top as usize];
        (self.members[top.member as usize].key, top)
    }

    /// The keys from a root down to `member`.
    pub fn chain_of(&self, member: &Member) -> Vec<Key> {
        let mut chain =
            member.sponsor.map_or(Vec::new(), |sponsor| self.chain_of(&self.members[sponsor as usize]));
        chain.push(member.key);
        chain
    }

    fn add(&mut self, record: &Record, view: &View, now: Date) -> Result<()> {
        let (fact, signer) = (&record.fact, self.signer_of(&record.fact, view)?);
        self.count(signer, fact.date(), record.end() - record.at, now);
        if let Some(new) = fact.as_enrollment().filter(|new| new.role != Role::Subkey && signer.is_some()) {
            self.summaries.extend(record.summary_at().map(|summary| (summary, self.members.len() as u32)));
            self.add_member(name(&fact.id().0), new.key, signer, (new.role, &new.scope, fact.date()));
        }
        Ok(())
    }

    /// What a subkey has signed counts for its sponsor.
    fn signer_of(&self, fact: &Fact, view: &View) -> Result<Option<u32>> {
        let Some(via) = fact.via() else { return Ok(None) };
        match self.places.get(&name(&if via == view.network() { fact.author().0 } else { via.0 })) {
            Some(place) => Ok(Some(*place)),
            None => view.link_above(fact)?.map_or(Ok(None), |link| self.signer_of(&link.fact, view)),
        }
    }

    fn count(&mut self, signer: Option<u32>, date: Date, bytes: u64, now: Date) {
        let Some(signer) = signer.map(|place| &mut self.members[place as usize]) else { return };
        if date > now.saturating_add(Bulletin::MOST_AHEAD_SECONDS) {
            self.dated_ahead += 1;
            return;
        }
        // A consent to a successor has the date 0, which stands for none.
        signer.last_signed = signer.last_signed.max((date > 0).then_some(date));
        if date >= self.since {
            signer.recent_facts += 1;
            signer.recent_bytes += bytes;
        }
    }

    fn add_member(&mut self, name: Name, key: Key, sponsor: Option<u32>, terms: (Role, &Scope, Date)) {
        let (role, scope, enrolled) = terms;
        let (member, above) =
            (self.members.len() as u32, sponsor.map(|sponsor| &self.members[sponsor as usize]));
        let signs_bulletins = role == Role::Admin && above.is_none_or(|above| above.sponsor.is_none());
        let depth = above.map_or(0, |above| above.depth.saturating_add(1));
        let leads_teams = role == Role::Admin && !scope.as_str().contains('/');
        let top = above.map(|above| above.top).filter(|top| !self.tops[*top as usize].leads_teams);
        let top = top.unwrap_or_else(|| {
            self.tops.push(Top { member, scope: scope.clone(), leads_teams });
            self.tops.len() as u32 - 1
        });
        self.places.insert(name, member);
        self.members.push(Member {
            key,
            scope: scope.clone(),
            enrolled,
            is_in_team: !leads_teams && *scope != Scope::ALL,
            depth,
            signs_bulletins,
            is_admin: role == Role::Admin,
            last_signed: None,
            recent_facts: 0,
            recent_bytes: 0,
            sponsor,
            top,
        });
    }
}
