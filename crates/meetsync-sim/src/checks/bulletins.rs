//! Bulletins: who signs one and when, what it lists, and which date a yes gets from it. It reads their bytes by itself.

use std::time::Duration;

use meetsync::fact::{Body, Date, Fact, Key, Role};
use meetsync::{Answer, Device, Error, Staleness};
use meetsync_testkit::Model;

use super::{Checked, Observer, ensure};

const MOST_AHEAD: Date = 3600;

/// A bulletin that counts, with the keys from a root down to its signer.
struct Read<'a> {
    fact: &'a Fact,
    chain: Vec<Key>,
    salt: &'a [u8; 32],
    names: &'a [[u8; 4]],
}

impl<'a> Read<'a> {
    fn of(model: &Model, fact: &'a Fact) -> Option<Self> {
        let Body::Unknown { kind: 12, bytes } = fact.body() else { return None };
        let (salt, names) = bytes.split_first_chunk()?;
        let ((names, rest), chain) = (names.as_chunks(), Vec::from_iter(model.chain(fact)));
        let may_sign = chain.len() <= 2 && model.grant_behind(fact)?.role == Role::Admin;
        (may_sign && rest.is_empty() && names.is_sorted_by(|one, next| one < next)).then_some(Self {
            fact,
            chain,
            salt,
            names,
        })
    }

    fn newest(model: &'a Model, signer: &[Key], now: Date, except: Option<&Fact>) -> Option<Self> {
        let all = model.live().filter(|fact| Some(*fact) != except).filter_map(|fact| Self::of(model, fact));
        all.filter(|one| one.chain == signer && one.fact.date() <= now.saturating_add(MOST_AHEAD))
            .min_by_key(|one| (!one.fact.date(), one.fact.id()))
    }

    fn lists(&self, key: &Key) -> bool {
        self.names.iter().any(|name| blake3::keyed_hash(self.salt, &key.0).as_bytes().starts_with(name))
    }

    fn vouches_for(&self, chain: &[Key]) -> bool {
        let bytes = Vec::from_iter(chain.iter().flat_map(|key| key.0).chain([1]));
        blake3::keyed_hash(self.salt, &bytes).as_bytes()[..16]
            .as_chunks()
            .0
            .iter()
            .all(|it| self.names.contains(it))
    }

    fn clears(&self, chain: &[Key]) -> bool {
        chain.starts_with(&self.chain)
            && (!chain[self.chain.len() - 1..].iter().any(|key| self.lists(key)) || self.vouches_for(chain))
    }
}

impl Observer {
    /// The device has just signed `fact`, in a call that began when its clock read `now`.
    pub fn check_bulletin(&self, device: &Device, fact: &Fact, now: Date, time: Duration) -> Checked {
        let (model, settings) = (&self.model, device.settings());
        let Some(read) = Read::of(model, fact) else {
            ensure!(Bulletins, false, "it signs {fact:?}, which does not count as a bulletin");
            return Ok(());
        };
        let age = Duration::from_secs(u64::from(now.saturating_sub(fact.date())) + 2);
        ensure!(
            Bulletins,
            self.has_met_witness_within(age, time),
            "it has met no witness since the date of {fact:?}"
        );
        let every = settings.bulletin_every.map_or(Date::MAX, |every| every.as_secs() as Date);
        let last = Read::newest(model, &read.chain, now, Some(fact));
        let is_amended = |last: &Read| {
            let all =
                model.live().filter_map(|fact| Read::of(model, fact)).filter(|it| it.chain == read.chain);
            let mut ages = all.map(|it| last.fact.date().saturating_sub(it.fact.date()));
            fact.date() > last.fact.date()
                && !ages.any(|age| (1..every).contains(&age))
                && model.trusted().into_iter().any(|key| last.lists(&key) && !read.lists(&key))
        };
        let is_due = last
            .is_none_or(|last| fact.date().saturating_sub(last.fact.date()) >= every || is_amended(&last));
        ensure!(Bulletins, is_due, "it signs {fact:?} too soon after its last");

        for chain in model.revoked.iter().flat_map(|key| model.member_chains(*key)) {
            ensure!(Bulletins, !read.clears(&chain), "{fact:?} clears the revoked {chain:?}");
        }
        for key in model.trusted() {
            let doubted = match device.is_trusted(&key) {
                Err(Error::Stale(
                    Staleness::Unconfirmed { branch: key } | Staleness::RevocationDeclined { key },
                )) => key,
                _ => continue,
            };
            let is_cleared =
                |chain: Vec<Key>| read.clears(&chain) && chain[read.chain.len()..].contains(&doubted);
            ensure!(
                Bulletins,
                !model.member_chains(key).any(is_cleared),
                "{fact:?} clears {key:?}, which it doubts"
            );
        }
        Ok(())
    }

    /// `plain` is its yes for `key`, and `strict` its reply when an age of at most `within` seconds was demanded.
    pub fn check_date(
        &self,
        key: Key,
        now: Date,
        plain: &Answer<bool>,
        (within, strict): (Date, &Result<Answer<bool>, Error>),
    ) -> Checked {
        let mut clearing = Vec::new();
        for chain in self.model.live_grants(key).map(|grant| grant.chain_to(key)) {
            let newest =
                (1..=chain.len()).filter_map(|depth| Read::newest(&self.model, &chain[..depth], now, None));
            clearing.extend(newest.filter(|one| one.clears(&chain)).map(|one| one.fact));
        }
        let given = plain.unrevoked_as_of;
        let is_true = given.is_none_or(|given| {
            clearing.iter().any(|fact| {
                (fact.id(), fact.date(), fact.author()) == (given.bulletin, given.date, given.signer)
            })
        });
        ensure!(Bulletins, is_true, "{given:?} does not clear {key:?} at {now}");
        let (date, latest) = (given.map(|given| given.date), clearing.iter().map(|fact| fact.date()).max());
        // Of a key with many enrollments it reads only some.
        let has_others = self.model.grants_of(key).count() > 1;
        ensure!(Bulletins, date == latest || has_others, "{key:?} is cleared as of {latest:?}, not {date:?}");

        let age = date.map(|date| now.saturating_sub(date));
        let is_right = match strict {
            Err(Error::Stale(Staleness::NoRecentNews { seconds })) => {
                age.is_none_or(|age| age > within) && *seconds == age.map(u64::from)
            }
            Ok(strict) => age.is_some_and(|age| age <= within) && strict == plain,
            Err(_) => false,
        };
        ensure!(
            Bulletins,
            is_right,
            "news of {key:?} is {age:?} s old, {within} s are demanded, and it says {strict:?}"
        );
        Ok(())
    }
}
