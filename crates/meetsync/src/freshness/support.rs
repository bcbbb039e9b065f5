//! Finds the agreements that an answer rests on. The device must have agreed with a witness on every span of its basis.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;

use super::Agreement;
use super::gaps::Subject;
use super::heads::RestsOn;
use super::{AnswerContext, CalledRevoked, NoAnswer, Staleness, Support};
use crate::fact::{Fact, Key, Role, Scope};
use crate::ingest::Awaited;
use crate::store::Subtree;
use crate::store::address::{self, Span, Spans, Tier};
use crate::trust::{Grant, InForce};

/// Whether an agreement's witness has a say in a question.
pub(super) type HasSay<'a> = &'a dyn Fn(&Agreement) -> bool;

impl Agreement {
    pub(super) fn speaks_for(&self, scope: &Scope) -> bool {
        self.witness_keep.as_ref().is_none_or(|keep| keep.holds(scope))
    }

    pub(super) fn covers(&self, spans: &Spans) -> bool {
        spans.iter().all(|span| self.spans.gaps(span).next().is_none())
    }
}

impl AnswerContext<'_> {
    /// The support for one of `grants`. `None` if there are none.
    pub(super) fn support_for_any_grant(&self, grants: &[Grant]) -> Result<Option<Support>, NoAnswer> {
        let mut first_refusal = None;
        for grant in grants {
            match self.support_for_grant(grant)? {
                Ok(agreement) => return Ok(Some(Ok(agreement))),
                // A meeting may cure any other reason, and one grant is enough.
                refusal if matches!(first_refusal, None | Some(Err(Staleness::NotKept))) => {
                    first_refusal = Some(refusal)
                }
                Err(_) => {}
            }
        }
        Ok(first_refusal)
    }

    pub(super) fn support_for_grant(&self, grant: &Grant) -> Result<Support, NoAnswer> {
        if let Some(key) = self.trust.first_lacked_on(&grant.subtree()) {
            return Ok(Err(Staleness::RevocationDeclined { key }));
        }
        let scope = self.scope_to_be_kept(grant)?;
        let has_say = |it: &Agreement| scope.as_ref().is_none_or(|scope| it.speaks_for(scope));
        let is_unkept = scope.as_ref().is_some_and(|it| !self.answers_for(it));
        let support = match self.support_for_basis(|| Ok(self.trust.basis_of_grant(grant)?), &has_say)? {
            Ok(_) | Err(Staleness::NotAgreed { .. }) if is_unkept => self.support_by_whole_witness(grant)?,
            support => support,
        };
        let support = self.unless_called_revoked(grant, support)?;
        let support = self.with_independent_witness(grant, self.with_chain_shown(&grant.id, support)?)?;
        let awaited = self.awaited_revocation_on(grant)?;
        Ok(support.and_then(|index| awaited.map_or(Ok(index), Err)))
    }

    /// Takes `support` away if it is older than an admin's report that a key down to `grant` is revoked.
    fn unless_called_revoked(&self, grant: &Grant, support: Support) -> crate::store::Result<Support> {
        let Ok(index) = support else { return Ok(support) };
        let reports = self.called_revoked_since(index).collect_vec();
        if reports.is_empty() {
            return Ok(support);
        }
        if let subtree @ Some(_) = reports.iter().find_map(|called| called.key_on(grant)) {
            return Ok(Err(Staleness::NotAgreed { subtree }));
        }
        // The report may have come through another of the key's sponsors.
        for key in grant.subtree().iter() {
            let grants = self.trust.live_grants(key)?;
            if reports.iter().any(|called| called.is_about(key, &grants)) {
                return Ok(Err(Staleness::NotAgreed { subtree: Some(*key) }));
            }
        }
        Ok(support)
    }

    /// The same for the signers of the roster in force, and for those of the conflicting rosters above it.
    fn unless_signer_called_revoked(
        &self,
        team: &Scope,
        in_force: Option<&InForce>,
        support: Support,
    ) -> Result<Support, NoAnswer> {
        let Ok(index) = support else { return Ok(support) };
        if self.called_revoked_since(index).next().is_none() {
            return Ok(support);
        }
        let version = in_force.map(|roster| roster.version);
        let (mut refusal, mut unreported) = (None, Vec::new());
        for listing in self.trust.highest_of_each_signer(team, version.unwrap_or(0))? {
            let roster = self.trust.view().read(listing.at)?.fact;
            let grant = roster.via().map(|via| self.trust.grant(&via, &roster.author())).transpose()?;
            let Some(grant) = grant.flatten() else { continue };
            let is_in_force = Some(listing.version) == version;
            match self.unless_called_revoked(&grant, Ok(index))? {
                Ok(_) => unreported.extend(is_in_force.then_some(grant)),
                Err(why) if is_in_force => refusal = Some(why),
                Err(why) => return Ok(Err(why)),
            }
        }
        let Some(why) = refusal else { return Ok(support) };
        // The list stays in force if another admin has signed it too.
        let of_other = self.support_for_any_grant(&unreported)?.and_then(Result::ok);
        Ok(of_other.map(|other| other.max(index)).ok_or(why))
    }

    fn called_revoked_since(&self, index: usize) -> impl Iterator<Item = &CalledRevoked> {
        let is_later = move |at: Duration| self.agreements.get(index).is_some_and(|it| it.as_of <= at);
        self.called_revoked.iter().filter(move |(_, at)| is_later(*at)).map(|(called, _)| called)
    }

    /// Why some answer is refused in spite of a complete meeting, for a key called revoked or a roster that its witness lacks.
    pub(super) fn any_warning_by_peer(&self) -> Result<Option<Staleness>, NoAnswer> {
        let Ok(index) = self.complete_agreement()? else { return Ok(None) };
        for called in self.called_revoked_since(index) {
            if let subtree @ Some(_) = called.live_key(&self.trust)? {
                return Ok(Some(Staleness::NotAgreed { subtree }));
            }
        }
        // An admin that this witness lacks also stands for the teams below her scope, where others may lack a roster.
        let is_lacked =
            |team: &&Scope| self.agreements[index].lacked_by_witness.iter().any(|it| it.1.holds(team));
        let named = self.agreements.iter().flat_map(|it| &it.lacked_by_witness).map(|it| &it.1);
        for team in named.filter(is_lacked).unique() {
            if self.answers_for(team)
                && let Err(why) = self.support_for_roster(
                    team,
                    self.trust.apparent_roster(team)?.as_ref(),
                    RestsOn::AgreedRostersOrHeads,
                )?
            {
                return Ok(Some(why));
            }
        }
        Ok(None)
    }

    pub(super) fn support_for_roster(
        &self,
        team: &Scope,
        in_force: Option<&InForce>,
        rests_on: RestsOn,
    ) -> Result<Support, NoAnswer> {
        let support = self.support_for_team(team, in_force.map_or(0, |roster| roster.version), rests_on)?;
        self.with_signers_unrevoked(team, in_force, self.with_signers_shown(team, in_force, support)?)
    }

    /// Whether there are subtrees that it has never compared with anybody.
    pub(super) fn holds_only_part(&self) -> bool {
        self.is_only_briefed || self.trust.view().keep().is_some()
    }

    /// All that the device reconciles.
    pub(super) fn kept(&self) -> crate::store::Result<Spans> {
        let kept = |keep| self.trust.kept_spans(keep).map(Arc::unwrap_or_clone);
        self.trust.view().keep().map_or_else(|| Ok(Spans::from_iter([address::everything()])), kept)
    }

    /// Whether it answers about what is signed in `scope`. That goes by scopes, and not by [spans](Self::kept): those can
    /// grow at any time, by subtrees on which the device has never caught up.
    pub(super) fn answers_for(&self, scope: &Scope) -> bool {
        self.trust.view().keep().is_none_or(|keep| keep.holds(scope))
    }

    /// The scope of a subkey's sponsor. `None` for other keys, which all devices keep, and if no partial device is involved.
    fn scope_to_be_kept(&self, grant: &Grant) -> crate::store::Result<Option<Scope>> {
        let view = self.trust.view();
        let are_all_whole =
            || view.keep().is_none() && self.agreements.iter().all(|it| it.witness_keep.is_none());
        if are_all_whole() { Ok(None) } else { self.scope_of_subkeys_sponsor(grant) }
    }

    pub fn scope_of_subkeys_sponsor(&self, grant: &Grant) -> crate::store::Result<Option<Scope>> {
        if grant.role != Role::Subkey {
            return Ok(None);
        }
        let view = self.trust.view();
        let sponsor = view.named_link(&grant.id)?.map(|link| view.link_above(&link.fact)).transpose()?;
        Ok(Some(sponsor.flatten().map_or(Scope::ALL, |sponsor| sponsor.enrollment().scope.clone())))
    }

    /// A partial one may know as little of that subtree as this device.
    fn support_by_whole_witness(&self, grant: &Grant) -> crate::store::Result<Support> {
        let basis = Spans::from_iter(self.trust.basis_of_grant(grant)?);
        for (index, agreement) in self.agreements.iter().enumerate() {
            if agreement.witness_keep.is_none() && agreement.covers(&basis) && self.is_valid(agreement)? {
                return Ok(Ok(index));
            }
        }
        // A sponsor that is in a kept scope too has its subtree kept for that, and not just for its size.
        for above in grant.chain.iter() {
            if self.trust.live_grants(above)?.iter().any(|other| self.answers_for(&other.scope)) {
                return Ok(Err(self.not_agreed(Some(*above))));
            }
        }
        Ok(Err(Staleness::NotKept))
    }

    /// Takes away the `support` for a denial if `key` may be a subkey of a listed member whose subkeys are not held.
    pub(super) fn with_no_subkey_of_members(
        &self,
        key: &Key,
        roster: Option<&InForce>,
        support: Support,
    ) -> Result<Support, NoAnswer> {
        let (Ok(oldest), Some(roster)) = (&support, roster) else { return Ok(support) };
        if !self.holds_only_part() {
            return self.with_keepers_of_members(key, roster, *oldest);
        }
        // A member may have a further enrollment anywhere, and only a device that has caught up is sure to have heard.
        let mut needed = Vec::from_iter(self.is_only_briefed.then(|| Tier::Members.span()));
        let mut scopes = Vec::new();
        for member in &roster.members {
            // Its subkeys are cut off, and nothing below it is kept.
            if self.trust.is_revoked(member)? {
                continue;
            }
            for grant in self.trust.live_grants(member)? {
                if !self.answers_for(&grant.scope) {
                    return Ok(Err(Staleness::NotKept));
                }
                needed.push(Tier::Rest.slot(&grant.subtree(), Role::Subkey, key));
                scopes.push(grant.scope);
            }
        }
        if needed.is_empty() {
            return Ok(support);
        }
        let has_say = |it: &Agreement| scopes.iter().all(|scope| it.speaks_for(scope));
        Ok(self.support_for_spans(needed, &has_say)?.map(|index| index.max(*oldest)))
    }

    /// A whole device needs only a witness that keeps each member's scope. If it needed agreement there, one member's
    /// flood would stop the denials of every team that lists it.
    fn with_keepers_of_members(
        &self,
        key: &Key,
        roster: &InForce,
        mut oldest: usize,
    ) -> Result<Support, NoAnswer> {
        // No tool makes a subkey of an admin or a device, so a removed member's denial waits for nothing.
        if self.agreements.get(oldest).is_some_and(|it| it.witness_keep.is_none())
            || self.trust.member_grant(key)?.is_some()
        {
            return Ok(Ok(oldest));
        }
        'members: for member in &roster.members {
            if !self.trust.looks_trusted(member)? {
                continue;
            }
            // One of its scopes is enough, since a thief may have enrolled it again in any other.
            let grants = self.trust.live_grants(member)?;
            for (index, agreement) in self.agreements.iter().enumerate() {
                if grants.iter().any(|grant| agreement.speaks_for(&grant.scope))
                    && self.is_valid(agreement)?
                {
                    oldest = oldest.max(index);
                    continue 'members;
                }
            }
            return Ok(Err(self.not_agreed(Some(*member))));
        }
        Ok(Ok(oldest))
    }

    /// Takes `support` away if a reported or awaited revocation could cut off a roster that decides.
    pub(super) fn with_signers_unrevoked(
        &self,
        team: &Scope,
        in_force: Option<&InForce>,
        support: Support,
    ) -> Result<Support, NoAnswer> {
        let support = self.unless_signer_called_revoked(team, in_force, support)?;
        if support.is_err() || !self.awaits_any_revocation()? {
            return Ok(support);
        }
        let Some(rosters) = self.deciding_rosters(team, in_force)? else {
            return Ok(self
                .awaited(|fact| fact.may_revoke_admin(self.trust.view(), team))?
                .map_or(support, Err));
        };
        for roster in rosters {
            if let Some(via) = roster.fact.via()
                && let Some(grant) = self.trust.grant(&via, &roster.fact.author())?
                && let Some(why) = self.awaited_revocation_on(&grant)?
            {
                return Ok(Err(why));
            }
        }
        Ok(support)
    }

    pub(super) fn support_for_team(
        &self,
        team: &Scope,
        lowest: u64,
        rests_on: RestsOn,
    ) -> Result<Support, NoAnswer> {
        let is_kept = self.answers_for(team);
        if !is_kept && (rests_on == RestsOn::AgreedRosters || !self.can_rest_on_heads(team)?) {
            return Ok(Err(Staleness::NotKept));
        }
        // The spans of its team's subkeys also hold every roster below its sponsor.
        if let Some(own) = self.trust.ledger.options.own_key.filter(|_| self.is_only_briefed)
            && !self.trust.own_teams(&own)?.iter().any(|grant| grant.scope == *team)
        {
            return Ok(Err(Staleness::NotCaughtUp));
        }
        if let Some(key) = self.declined_admin(team)? {
            return Ok(Err(Staleness::RevocationDeclined { key }));
        }
        let waits = if is_kept { Vec::new() } else { self.uncompared.about(&self.trust, team)? };
        self.support_for_all_of(Subject::Team(team, lowest), |may_count| {
            let has_say = |it: &Agreement| it.speaks_for(team) && may_count(it);
            let by_rosters = match is_kept {
                true => self.support_for_versions(team, lowest, &has_say)?,
                false if !waits.is_empty() => Err(Staleness::NotKept),
                false => Err(self.not_agreed(None)),
            };
            match by_rosters {
                Err(why) if rests_on == RestsOn::AgreedRostersOrHeads => {
                    // Only a witness for the heads of all scopes vouches for any. A whole device still goes by its scopes.
                    let has_say = |it: &Agreement| match self.trust.view().keep() {
                        Some(_) => may_count(it) && (is_kept || self.uncompared.admits(&waits, it, team)),
                        None => has_say(it),
                    };
                    Ok(self.support_by_heads(team, lowest, &has_say)?.ok_or(why))
                }
                support => Ok(support),
            }
        })
    }

    pub(super) fn awaited(
        &self,
        matters: impl Fn(&Awaited) -> crate::store::Result<bool>,
    ) -> Result<Option<Staleness>, NoAnswer> {
        let view = self.trust.view();
        Ok(self.trust.awaited(matters)?.map(|fact| {
            let (team, version) = fact.lost_roster().map(|(team, version)| (team.clone(), version)).unzip();
            // A root's revocation is awaited in the whole tree, which has no signer of its own.
            Staleness::FactAwaited { signer: *fact.chain.last().unwrap_or(&view.roots()[0]), team, version }
        }))
    }

    fn support_for_versions(&self, team: &Scope, lowest: u64, has_say: HasSay) -> Result<Support, NoAnswer> {
        let basis = || {
            // Cached, since it is asked for each of a thief's admins, about the same few subtrees above them.
            let mut known = HashMap::new();
            let is_settled = |subtree: &Subtree| match known.entry(subtree.clone()) {
                Entry::Occupied(known) => Ok(*known.get()),
                Entry::Vacant(new) => {
                    Ok(*new.insert(self.support_for_spans(address::below(subtree).into(), has_say)?.is_ok()))
                }
            };
            Ok(self.trust.basis_of_team(team, lowest, is_settled, || self.unsettled(has_say))?)
        };
        let support = self.support_for_basis(basis, has_say)?;
        if support.is_ok() || self.trust.view().keep().is_none() {
            return Ok(support);
        }
        // A partial store comes to keep an admin's subtree only with her enrollment, and cannot have agreed on it before.
        let (mut oldest, mut needed) = (0, Vec::new());
        for span in basis()? {
            match self.agreed_before_enrollment(&span, has_say)? {
                Some(index) => oldest = oldest.max(index),
                None => needed.push(span),
            }
        }
        Ok(self.support_for_spans(needed, has_say)?.map(|index| index.max(oldest)))
    }

    /// An agreement whose witness held no roster in `span`, since neither side held the enrollment of its admin.
    fn agreed_before_enrollment(&self, span: &Span, has_say: HasSay) -> crate::store::Result<Option<usize>> {
        let admin = address::subtree_around(span);
        let (Tier::Rest, [_, .., key]) = (Tier::of(&span.start), &admin[..]) else { return Ok(None) };
        let Some(first) = self.trust.view().first_enrollment(key)? else { return Ok(None) };
        let sponsor = admin.up_to(admin.len() - 1);
        let slots = [Tier::RevokedMembers, Tier::Members].map(|tier| tier.slot(&sponsor, Role::Admin, key));
        let slots = Spans::from_iter(slots);
        for (index, it) in self.agreements.iter().enumerate() {
            if it.log_end <= first.at && has_say(it) && it.covers(&slots) && self.is_valid(it)? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// The subtrees around the spans that no valid agreement covers, an enrollment together with its marker.
    fn unsettled(&self, has_say: HasSay) -> crate::store::Result<Vec<Subtree>> {
        let all = Spans::from_iter([address::everything()]);
        let mut gaps = all.clone();
        for agreement in self.agreements.iter() {
            if has_say(agreement) && self.is_valid(agreement)? {
                gaps = gaps.iter().flat_map(|gap| agreement.leaves_open(gap, &all)).collect();
            }
        }
        Ok(gaps.iter().map(address::subtree_around).unique().collect())
    }

    /// A key that could sign for `team`, or one above it, whose revocation the disk has declined.
    fn declined_admin(&self, team: &Scope) -> Result<Option<Key>, NoAnswer> {
        if !self.trust.lacks_any_revocation() {
            return Ok(None);
        }
        let view = self.trust.view();
        // Only a thief gives a team more admins than this, and it can silence that team anyway.
        let Some(mut admins) = self.trust.admins_of(team, view.caps().team_admins)? else {
            return Ok(self
                .trust
                .unvouched_subtrees()?
                .first()
                .and_then(|it| it.last().or(view.roots().first()))
                .copied()
                .or(self.trust.ahead().find_map(Fact::revoked_key)));
        };
        admins.extend(view.roots().iter().map(|root| Subtree::from_iter([*root])));
        for admin in admins {
            if let Some(key) = self.trust.first_lacked_on(&admin)
                && self.trust.is_live(&admin)?
            {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    /// The support for saying that a key is unknown. Any fact at all could enroll it, so only a complete
    /// meeting rules that out.
    pub(super) fn support_for_everything(&self) -> Result<Support, NoAnswer> {
        if self.trust.view().keep().is_some() {
            return Ok(Err(if self.is_only_briefed { Staleness::NotCaughtUp } else { Staleness::NotKept }));
        }
        self.support_for_all_kept()
    }

    pub(super) fn support_for_all_kept(&self) -> Result<Support, NoAnswer> {
        self.with_room(None, self.complete_agreement()?)
    }

    /// The newest valid one on all that the device keeps, after which the unattached revocations have crossed too.
    pub fn complete_agreement(&self) -> Result<Support, NoAnswer> {
        let kept = self.kept()?;
        let is_whole = |agreement: &Agreement| agreement.is_exhaustive && agreement.covers(&kept);
        for (index, agreement) in self.agreements.iter().enumerate() {
            if is_whole(agreement) && self.is_valid(agreement)? {
                return Ok(Ok(index));
            }
        }
        Ok(Err(self.untrusted_witness(is_whole)?.unwrap_or(self.not_agreed(None))))
    }

    /// Skips working out the `basis` if the last meeting was complete, as it is on most days.
    pub(super) fn support_for_basis(
        &self,
        basis: impl Fn() -> Result<Vec<Span>, NoAnswer>,
        has_say: HasSay,
    ) -> Result<Support, NoAnswer> {
        match self.agreements.first() {
            Some(last) if last.is_complete() && has_say(last) && self.is_valid(last)? => Ok(Ok(0)),
            _ => Ok(self.support_for_spans(basis()?, has_say)?),
        }
    }

    fn support_for_spans(&self, needed: Vec<Span>, has_say: HasSay) -> crate::store::Result<Support> {
        let needed: Spans = needed.into_iter().collect();
        let mut missing = needed.clone();
        for (index, agreement) in self.agreements.iter().enumerate() {
            // Enrollments count only along with their markers, so an agreement with none of those that are needed is no
            // help.
            let helps = |span: &Span| {
                agreement.spans.overlaps(span)
                    && agreement.leaves_open(span, &needed) != std::slice::from_ref(span)
            };
            if has_say(agreement) && missing.iter().any(helps) && self.is_valid(agreement)? {
                missing = missing.iter().flat_map(|span| agreement.leaves_open(span, &needed)).collect();
                if missing.is_empty() {
                    return Ok(Ok(index));
                }
            }
        }
        let kept = self.kept()?;
        if missing.iter().any(|span| kept.gaps(span).next().is_some()) {
            return Ok(Err(Staleness::NotKept));
        }
        let settles = |agreement: &Agreement| {
            missing.iter().all(|span| agreement.leaves_open(span, &needed).is_empty())
        };
        // A root has no allowance, and no sponsor to turn to.
        let around = missing.iter().next().map(address::subtree_around).filter(|subtree| subtree.len() > 1);
        let subtree = around.and_then(|subtree| subtree.last().copied());
        Ok(Err(self.untrusted_witness(settles)?.unwrap_or(self.not_agreed(subtree))))
    }

    fn not_agreed(&self, subtree: Option<Key>) -> Staleness {
        if self.is_only_briefed { Staleness::NotCaughtUp } else { Staleness::NotAgreed { subtree } }
    }

    /// The refusal to give if an agreement that `would_do` is invalid only because its witness is no longer
    /// trusted.
    fn untrusted_witness(
        &self,
        would_do: impl Fn(&Agreement) -> bool,
    ) -> crate::store::Result<Option<Staleness>> {
        for agreement in self.agreements.iter().filter(|agreement| self.is_recent(agreement)) {
            if would_do(agreement) && !self.is_valid(agreement)? {
                return Ok(match self.trust.first_lacked_on(&agreement.witness) {
                    Some(key) => Some(Staleness::RevocationDeclined { key }),
                    None => agreement.witness.last().map(|key| Staleness::WitnessUntrusted { witness: *key }),
                });
            }
        }
        Ok(None)
    }

    fn is_recent(&self, agreement: &Agreement) -> bool {
        agreement.generation == self.trust.view().generation()
            && self.now.saturating_sub(agreement.as_of) < self.period
            && !self.ended.contains(&agreement.meeting)
    }

    pub fn is_valid(&self, agreement: &Agreement) -> crate::store::Result<bool> {
        Ok(self.is_recent(agreement) && self.stands(agreement)?)
    }

    /// Whether it would be valid, but for its age.
    pub fn stands(&self, agreement: &Agreement) -> crate::store::Result<bool> {
        Ok(agreement.generation == self.trust.view().generation()
            && self.trust.is_witness(&agreement.witness)?
            && !self.trust.lacks_revocation_on(&agreement.witness))
    }
}
