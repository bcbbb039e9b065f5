//! Looks up the facts that no verdict reads: notices, and those of the kinds that the trust rules do not know.

use crate::fact::subtree::{Subtree, own_chain};
use crate::fact::{Body, Change, Fact, Key, Notice, Role, RosterEdit, Scope};
use crate::store::error::{Result, damaged};
use crate::store::index::entry::successor;
use crate::store::index::key::{IndexKey, SHORT_BYTES};
use crate::store::index::schema;
use crate::store::log::Position;
use crate::store::view::View;

/// What the index says of one key in one [`RosterEdit`].
#[derive(Clone, Copy)]
pub struct Mention {
    pub key: Key,
    pub version: u64,
    pub what: Mentioned,
    /// What its edit was signed under (`View::signed_under`). Edits that share this value are live or cut off together.
    pub via: [u8; SHORT_BYTES],
    pub at: Position,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Mentioned {
    Dropped,
    Added,
    /// The key took the place of an earlier key of its device.
    Replacing,
    ReplacedBy(Key),
}

impl Mentioned {
    fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::Dropped => vec![0],
            Self::Added => vec![1],
            Self::Replacing => vec![2],
            Self::ReplacedBy(later) => later.0.into(),
        }
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [0] => Some(Self::Dropped),
            [1] => Some(Self::Added),
            [2] => Some(Self::Replacing),
            later => Some(Self::ReplacedBy(Key(later.try_into().ok()?))),
        }
    }
}

impl Mention {
    fn parse(fields: &[u8], at: Position) -> Option<Self> {
        let (key, rest) = fields.split_first_chunk()?;
        let (version, rest) = rest.split_first_chunk()?;
        let (via, what) = rest.split_first_chunk()?;
        let (version, what) = (!u64::from_be_bytes(*version), Mentioned::parse(what)?);
        Some(Self { key: Key(*key), version, what, via: *via, at })
    }
}

impl View {
    /// Where the facts of one such `kind` lie that the last key of `signer` signed under that chain, cut off or not, in
    /// the order in which they came.
    pub fn positions_of_kind(
        &self,
        signer: &Subtree,
        kind: u8,
    ) -> Result<impl Iterator<Item = Result<Position>> + use<'_>> {
        let mut scan = self.index.scan(&schema::kinds().with(signer).with(kind))?;
        Ok(std::iter::from_fn(move || scan.next_position().transpose()))
    }

    /// As [`Self::positions_of_kind`], each position with its fact.
    pub fn facts_of_kind(
        &self,
        signer: &Subtree,
        kind: u8,
    ) -> Result<impl Iterator<Item = Result<(Position, Fact)>> + use<'_>> {
        Ok(self.positions_of_kind(signer, kind)?.map(|at| at.and_then(|at| Ok((at, self.read(at)?.fact)))))
    }

    /// The first `most` keys directly below the last of `sponsor` in whose subtrees there is such a fact, of whatever kind.
    pub(crate) fn children_with_kinds(&self, sponsor: &Subtree, most: usize) -> Result<Vec<Key>> {
        let (mut scan, mut children) = (self.index.scan(&schema::kinds().within(sponsor))?, Vec::new());
        // The sponsor's own facts sort first.
        scan.skip_to(&successor(&schema::kinds().with(sponsor)))?;
        while let Some(entry) = scan.entry().filter(|_| children.len() < most) {
            let child = entry
                .get(schema::kinds().len()..)
                .and_then(own_chain)
                .and_then(|(chain, _)| chain.get(sponsor.len()).copied());
            let child =
                self.context.health.watch(child.ok_or_else(|| damaged("an index entry is malformed")))?;
            scan.skip_to(&successor(&schema::kinds().within(&sponsor.child(child))))?;
            children.push(child);
        }
        Ok(children)
    }

    /// What the admins of `team` have said in their edits, cut off or not: by key, and then highest version first. With
    /// `only`, it is about that one key. It reads only the index, and the roots' edits.
    pub fn mentions(
        &self,
        team: &Scope,
        only: Option<&Key>,
    ) -> Result<impl Iterator<Item = Result<Mention>> + use<'_>> {
        let of_team = schema::roster_edits().with(team);
        let team_len = of_team.len();
        let mut scan = self.index.scan(&of_team.starting_with(only.map_or(&[], |key| &key.0)))?;
        let mut next = move || {
            let Some((fields, at)) = scan.entry().map(crate::store::index::entry::split) else {
                return Ok(None);
            };
            let mention = fields.get(team_len..).and_then(|fields| Mention::parse(fields, at));
            let mention = mention.ok_or_else(|| damaged("an index entry is malformed"));
            let mut mention = self.context.health.watch(mention)?;
            if self.network().0.starts_with(&mention.via) {
                mention.via = self.signed_under(&self.read(at)?.fact);
            }
            scan.advance().map(|()| Some(mention))
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }

    /// The start of the fact's `via`. All roots have the same one, so for them it is the start of the key.
    pub(crate) fn signed_under(&self, fact: &Fact) -> [u8; SHORT_BYTES] {
        let bytes = fact.via().filter(|via| *via != self.network()).map_or(fact.author().0, |via| via.0);
        std::array::from_fn(|at| bytes[at])
    }

    /// The index entries by which the lookups above find a valid `fact` that is signed under `chain`.
    pub(in crate::store) fn entries_by_kind(&self, fact: &Fact, chain: &Subtree) -> Result<Vec<IndexKey>> {
        let (kind, via) = match (fact.body(), fact.via()) {
            (Body::Notice(_), Some(via)) => (Notice::KIND, via),
            (Body::Unknown { kind, .. }, Some(via)) => (*kind, via),
            _ => return Ok(Vec::new()),
        };
        let mut entries = vec![schema::kinds().with(chain).with(kind)];
        entries.extend(self.bulletin_entry(fact, chain)?);
        let Some(RosterEdit { team, version, changes }) = RosterEdit::parse(fact.body()) else {
            return Ok(entries);
        };
        let is_by_teams_admin = self
            .link_above(fact)?
            .is_none_or(|link| link.enrollment().role == Role::Admin && link.enrollment().scope.holds(&team));
        let mut mention = |key: &Key, what: Mentioned| {
            let of_key = schema::roster_edits().with(&team).with(key);
            entries.push(of_key.with(version).with(&via).with(&what.to_bytes()));
        };
        for (key, change) in changes.iter().filter(|_| is_by_teams_admin) {
            match change {
                Change::Dropped => mention(key, Mentioned::Dropped),
                Change::Added => mention(key, Mentioned::Added),
                Change::Replaces(earlier) => {
                    mention(key, Mentioned::Replacing);
                    mention(earlier, Mentioned::ReplacedBy(*key));
                }
            }
        }
        Ok(entries)
    }
}
