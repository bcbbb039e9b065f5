//! The keys that a device took after a given one. A device that is stolen just after it has moved is still known by its
//! old key, and revoking that leaves the new one trusted.
//!
//! No index leads from the old key to the [sponsor's word](super::earlier_keys), so this reads what every sponsor has said.

use std::collections::{HashMap, HashSet, VecDeque};
use std::rc::Rc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Device, Error};
use crate::fact::{Key, Role};
use crate::store::address::{Tier, notices_and_unknown};
use crate::store::{Position, Subtree, View};
use crate::trust::earlier_keys::{MAX_READ_EACH, Word};

/// A stolen admin can sign any number of facts, and claim any number of keys. An honest fleet takes about one read for
/// each device, notice and move.
const MAX_READ: usize = 131_072;
const MAX_VERIFIED: usize = 256;
/// Of those, the false signatures in one key's words. Any stolen tablet can sign such words, about anyone's key.
const MAX_FALSE_EACH: usize = 8;

/// The keys that a device is said to have taken after another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct LaterKeys {
    /// Those that are not revoked. The key before each has signed for it.
    pub keys: Vec<Key>,
    /// False if there was too much to read. There may then be more.
    pub is_complete: bool,
}

impl Device {
    /// The keys that the device with `key` has taken since, as far as sponsors have said. If that device is stolen, revoke
    /// `key` and then show these. Revoke none unasked: the thief of `key` can have signed for anyone's.
    pub fn later_keys(&self, key: Key) -> Result<LaterKeys, Error> {
        let (all, trust, mut keys) = (self.later_keys_ever(key)?, self.trust()?, Vec::new());
        for later in all.keys {
            keys.extend((!trust.is_revoked(&later)?).then_some(later));
        }
        Ok(LaterKeys { keys, ..all })
    }

    /// The same, with those that are revoked.
    #[doc(hidden)]
    pub fn later_keys_ever(&self, key: Key) -> Result<LaterKeys, Error> {
        let trust = self.trust()?;
        let Search { said, mut is_complete, .. } = Search::run(trust.view())?;
        let (mut found, mut searched, mut verified) = (vec![key], 0, 0);
        let mut false_by = HashMap::<Key, usize>::new();
        while let Some(&old) = found.get(searched) {
            searched += 1;
            for (signer, word) in said.get(&old).into_iter().flatten() {
                let new = &word.new_key();
                let false_so_far = false_by.entry(*signer).or_default();
                if verified == MAX_VERIFIED || *false_so_far == MAX_FALSE_EACH {
                    is_complete = false;
                } else if !found.contains(new) {
                    verified += 1;
                    let is_proved = word.proved(self.network()).iter().any(|step| step.proof.old == old);
                    if is_proved { found.push(*new) } else { *false_so_far += 1 }
                }
            }
        }
        Ok(LaterKeys { keys: found.split_off(1), is_complete })
    }
}

/// What is left to read of a sponsor's facts, and below that sponsor.
enum Unread {
    Enrollment {
        sponsor: Subtree,
        at: Position,
    },
    Facts(Vec<Position>),
    /// They take turns, so that a thief's flood gets no more reads than its siblings do, until those are done.
    InTurn(VecDeque<Unread>),
}

struct Search<'a> {
    view: &'a View,
    opened: HashSet<Subtree>,
    /// By the old key: who has said so, and what. They are not verified.
    said: HashMap<Key, Vec<(Key, Rc<Word>)>>,
    is_complete: bool,
}

impl<'a> Search<'a> {
    fn run(view: &'a View) -> Result<Self, Error> {
        let mut search = Self { view, opened: HashSet::new(), said: HashMap::new(), is_complete: true };
        let roots = view.roots().iter().map(|root| search.open(Subtree::default().child(*root)));
        let mut unread = Unread::InTurn(roots.try_collect()?);
        for _ in 0..MAX_READ {
            if !search.read_one(&mut unread)? {
                return Ok(search);
            }
        }
        Ok(Self { is_complete: false, ..search })
    }

    /// Cut-off sponsors count too, since their word may not have been copied. So do devices, which enroll subkeys.
    fn open(&mut self, sponsor: Subtree) -> Result<Unread, Error> {
        let mut parts = VecDeque::new();
        if self.opened.insert(sponsor.clone()) {
            let [facts, admins] = [notices_and_unknown(&sponsor), Tier::Members.slots(&sponsor, Role::Admin)]
                .map(|span| self.view.positions_ever_in(&span, MAX_READ_EACH));
            let (facts, admins) = (facts?, admins?);
            self.is_complete &= facts.len().max(admins.len()) < MAX_READ_EACH;
            let devices =
                self.view.positions_ever_in(&Tier::Members.slots(&sponsor, Role::Device), MAX_READ)?;
            self.is_complete &= devices.len() < MAX_READ;
            // The oldest is read first, which is from before any theft.
            parts.push_back(Unread::Facts(facts.into_iter().sorted().rev().dedup().collect()));
            let unread = |at| Unread::Enrollment { sponsor: sponsor.clone(), at };
            parts.extend(admins.into_iter().sorted().map(unread));
            // All of them get one turn, lest they crowd out the admins.
            parts.push_back(Unread::InTurn(devices.into_iter().sorted().map(unread).collect()));
        }
        Ok(Unread::InTurn(parts))
    }

    /// False if nothing was left.
    fn read_one(&mut self, unread: &mut Unread) -> Result<bool, Error> {
        match unread {
            Unread::Enrollment { sponsor, at } => {
                let Some(key) = self.view.read(*at)?.fact.subject() else { return Ok(false) };
                *unread = self.open(sponsor.child(key))?;
                Ok(true)
            }
            Unread::Facts(positions) => {
                let Some(at) = positions.pop() else { return Ok(false) };
                let fact = self.view.read(at)?.fact;
                if let Some(word) = Word::read(fact.body()).map(Rc::new) {
                    for step in word.steps() {
                        self.said.entry(step.proof.old).or_default().push((fact.author(), word.clone()));
                    }
                }
                Ok(true)
            }
            Unread::InTurn(parts) => {
                while let Some(mut part) = parts.pop_front() {
                    if self.read_one(&mut part)? {
                        parts.push_back(part);
                        return Ok(true);
                    }
                }
                Ok(false)
            }
        }
    }
}
