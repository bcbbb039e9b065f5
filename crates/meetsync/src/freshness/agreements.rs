//! The device's agreements: which spans it has agreed on, with whom and when.
//!
//! They are kept in memory, because a disk cannot prove that it is not an old copy. Only one that is never restored gets
//! a note of them (`device/maintain/resuming.rs`).

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;

use super::Agreement;
use super::CalledRevoked;
use super::team_agreements::TeamAgreements;
use crate::Caps;
use crate::fact::Scope;
use crate::fair_queue::cap_spans;
use crate::store::address::{self, Span, Spans, Tier, shifted};
use crate::store::{self, Generation, Subtree, SubtreeSet};
use crate::trust::Trust;

/// Clones are cheap, and never change.
#[derive(Clone, Default)]
pub(crate) struct Agreements {
    caps: Caps,
    /// How long an agreement counts. After that it is kept only as an independent witness.
    period: Duration,
    /// When anything was last agreed, whatever has become of that witness since.
    pub last: Option<(Generation, Duration)>,
    /// Newest first. Each meeting has its own, so that an older one stands if a later witness is revoked.
    pub kept: Arc<Vec<Arc<Agreement>>>,
    pub team_agreements: TeamAgreements,
    /// For each running meeting with an agreement, the subtrees that have since been found full elsewhere.
    /// The meeting does not know of them, so they are removed from each update of its agreement.
    found_full: Arc<HashMap<u64, SubtreeSet>>,
    /// The meetings whose agreements a refusal has ended. Like expired ones, they still count as an independent witness.
    pub ended: Arc<Vec<u64>>,
    /// Whether a peer has refused this device since the start, because of a revocation that the facts bear out.
    pub was_refused: bool,
    /// The keys that a peer above them has called revoked, each with the end of that meeting, latest first.
    pub called_revoked: Arc<Vec<(CalledRevoked, Duration)>>,
    pub uncompared: super::Uncompared,
    /// The meetings that have called for heads first, since an agreement last reached nearly all teams.
    tries_for_heads: u32,
    /// While a partial store is behind on heads: where it has had a witness's since.
    heads_had: Arc<(Generation, Spans)>,
}

impl Agreements {
    pub fn new(caps: Caps, period: Duration) -> Self {
        Self { caps, period, ..Self::default() }
    }

    /// For a start at `now`, with what the store has noted.
    pub fn with_uncompared(mut self, noted: Vec<store::UncomparedHeads>, now: Duration) -> Self {
        noted.into_iter().for_each(|heads| self.uncompared.add(&self.caps, heads, now));
        self
    }

    /// For a partial store, each of whose agreements must hold the `kept` spans. It gets the same room in fewer places.
    pub fn make_room_for(&mut self, kept: &Spans, usual: &Caps) {
        let times = 2 * kept.len() / usual.kept_spans + 1;
        // Beyond that it gets more room, since it needs several witnesses.
        let most = usual.agreed_spans.div_ceil(usual.kept_spans);
        self.caps.agreements = usual.agreements.div_ceil(times.min(most));
        self.caps.team_agreement_bytes = usual.team_agreement_bytes / 16;
        self.caps.kept_spans = usual.kept_spans * times;
        self.caps.kept_span_bytes = usual.kept_span_bytes * times;
    }

    /// How long ago anything was agreed. A store that was repaired since may have lost what it had agreed on.
    pub fn age(&self, generation: Generation, now: Duration) -> Option<Duration> {
        self.last.filter(|(then, _)| *then == generation).map(|(_, at)| now.saturating_sub(at))
    }

    /// Those that have half of their period left. They decide only how a meeting compares heads, and no answer.
    pub fn recent(&self, trust: &Trust, now: Duration) -> store::Result<Vec<&Agreement>> {
        let mut recent = Vec::new();
        for it in self.kept.iter().take_while(|it| now.saturating_sub(it.as_of) < self.period / 2) {
            if it.generation == trust.view().generation()
                && !self.ended.contains(&it.meeting)
                && trust.is_witness(&it.witness)?
            {
                recent.push(&**it);
            }
        }
        Ok(recent)
    }

    /// Whether one of those is about nearly all teams.
    pub fn reach_all_teams(&self, trust: &Trust, now: Duration) -> store::Result<bool> {
        Ok(self.recent(trust, now)?.iter().any(|it| it.leaves_out_few_teams(self.caps.unsettled_named)))
    }

    /// Counts a meeting that calls for heads first, and returns whether it is to have them. Meetings that are too short for
    /// heads would otherwise all be spent on them, so only the first, second, fourth, eighth and so on do.
    pub fn count_try_for_heads(&mut self) -> bool {
        self.tries_for_heads = self.tries_for_heads.wrapping_add(1);
        self.tries_for_heads.is_power_of_two()
    }

    /// Adds what a meeting has agreed on so far.
    pub fn record(&mut self, mut agreement: Agreement) {
        if self.tries_for_heads > 0 && agreement.leaves_out_few_teams(self.caps.unsettled_named) {
            self.tries_for_heads = 0;
        }
        let found_full = Arc::make_mut(&mut self.found_full);
        // A session may be dropped without being concluded.
        found_full.retain(|meeting, _| self.kept.iter().any(|kept| kept.meeting == *meeting));
        for span in found_full.entry(agreement.meeting).or_default().iter().flat_map(address::below) {
            agreement.spans.remove(span);
        }
        cap_spans(&mut agreement.spans, self.caps.kept_spans, self.caps.kept_span_bytes);
        self.last = self.last.max(Some((agreement.generation, agreement.as_of)));
        let is_superseded = |old: &Agreement| {
            old.generation < agreement.generation
                || (old.meeting == agreement.meeting && agreement.replaces(old))
        };
        let kept = Arc::make_mut(&mut self.kept);
        kept.retain(|old| !is_superseded(old));
        let place = kept.partition_point(|old| old.as_of > agreement.as_of);
        kept.insert(place, Arc::new(agreement));
        while kept.len() > self.caps.agreements {
            let evicted = kept.remove(least_needed(kept, self.period));
            if !self.ended.contains(&evicted.meeting) {
                self.team_agreements.add(&evicted, self.period, self.caps.team_agreement_bytes);
            }
        }
        debug_assert!(
            kept.is_sorted_by(|a, b| a.as_of >= b.as_of),
            "an answer takes the last for the oldest"
        );
    }

    /// Adds where a meeting has brought all of a witness's heads, and returns all such spans. A weak link takes many
    /// meetings to catch up on heads.
    pub fn add_heads_had(&mut self, generation: Generation, had: &Spans) -> Spans {
        let (of, all) = Arc::make_mut(&mut self.heads_had);
        if std::mem::replace(of, generation) != generation {
            all.clear();
        }
        all.extend(had.iter().cloned());
        let uncapped = all.clone();
        cap_spans(all, self.caps.kept_spans, self.caps.kept_span_bytes);
        uncapped
    }

    /// Forgets those spans, once they have served.
    pub fn forget_heads_had(&mut self) {
        self.heads_had = Arc::default();
    }

    /// Records that heads in `subtrees` pass this device by, so that nothing rests on earlier ones there.
    pub fn note_heads_missed(&mut self, subtrees: &[Subtree]) {
        for subtree in subtrees {
            Arc::make_mut(&mut self.heads_had).1.remove(Tier::Rest.subtree(subtree));
        }
        let (caps, has_any) = (self.caps, |it: &Agreement| it.heads.overlaps(subtrees));
        let narrow = |it: &mut Agreement| it.heads = std::mem::take(&mut it.heads).without(&caps, subtrees);
        let affected = Arc::make_mut(&mut self.kept).iter_mut().filter(|agreement| has_any(agreement));
        affected.map(Arc::make_mut).for_each(narrow);
        self.team_agreements.withdraw(&[address::everything()], has_any, narrow);
    }

    /// For one question about `scopes`: the same, with their team agreements among the others. `None` if there are none.
    pub fn with_team_agreements_about(&self, scopes: &[Scope]) -> Option<Self> {
        let mut words = scopes.iter().flat_map(|scope| self.team_agreements.about(scope)).peekable();
        words.peek()?;
        let all = self.kept.iter().cloned().chain(words).unique_by(Arc::as_ptr);
        let kept = all.sorted_by_key(|one| std::cmp::Reverse(one.as_of)).collect();
        Some(Self { kept: Arc::new(kept), ..self.clone() })
    }

    /// Reallocates all the addresses at once, so that they lie side by side. They were allocated one by one
    /// while meetings came and went, and each could keep a page of memory from being returned.
    pub fn defragment(&mut self) {
        let lists = self.kept.iter().map(|kept| kept.spans.iter().collect_vec()).collect_vec();
        let packed = postcard::to_stdvec(&lists).expect("any list of bytes can be packed");
        let kept = Arc::make_mut(&mut self.kept);
        kept.iter_mut().for_each(|kept| Arc::make_mut(kept).spans.clear());
        let lists: Vec<Vec<Span>> = postcard::from_bytes(&packed).expect("it has just been packed");
        kept.iter_mut().zip(lists).for_each(|(kept, spans)| Arc::make_mut(kept).spans.extend(spans));
    }

    /// Called when a meeting is over. Its peer can no longer retract anything, so older agreements that it covers are
    /// dropped. One stays if the peer has since come to repeat a further key, on which it may be the independent
    /// witness.
    pub fn conclude(&mut self, meeting: u64) {
        Arc::make_mut(&mut self.found_full).remove(&meeting);
        let all = self.kept.iter().chain(self.team_agreements.all());
        for new in all.filter(|agreement| agreement.meeting == meeting).cloned().collect_vec() {
            let is_covered =
                |old: &Agreement| new.replaces(old) && new.sources().all(|key| old.sources().contains(key));
            let stays = |old: &Agreement| old.meeting == meeting || old.as_of > new.as_of || !is_covered(old);
            Arc::make_mut(&mut self.kept).retain(|old| stays(old));
            self.team_agreements.retain(stays);
        }
    }

    /// Whether a meeting has left an agreement, and can bring nothing further.
    pub fn is_concluded(&self, meeting: u64) -> bool {
        self.kept.iter().any(|kept| kept.meeting == meeting) && !self.found_full.contains_key(&meeting)
    }

    /// Ends the agreements of the meetings that had begun at `time`, also of those that are still running.
    pub fn end_up_to(&mut self, time: Duration) {
        self.team_agreements.retain(|word| word.as_of > time);
        let ended = self.kept.iter().filter(|kept| kept.as_of <= time || self.ended.contains(&kept.meeting));
        self.ended = Arc::new(ended.map(|kept| kept.meeting).collect());
    }

    /// Records that this device has declined a fact in `subtree`. If that was in a meeting, that meeting
    /// tracks it itself, and agrees there again if room is made.
    pub fn note_full(&mut self, subtree: &Subtree, in_meeting: Option<u64>) {
        self.withdraw(subtree, |_| true);
        for (meeting, subtrees) in Arc::make_mut(&mut self.found_full) {
            if Some(*meeting) != in_meeting {
                subtrees.insert(subtree, self.caps.left_out);
            }
        }
    }

    /// Takes `subtree` out of the agreements that are affected, since this device is now known to lack facts there.
    pub fn withdraw(&mut self, subtree: &Subtree, is_affected: impl Fn(&Agreement) -> bool) {
        let (below, caps) = (address::below(subtree), self.caps);
        let narrow = |agreement: &mut Agreement| {
            below.iter().for_each(|span| agreement.spans.remove(span.clone()));
            cap_spans(&mut agreement.spans, caps.kept_spans, caps.kept_span_bytes);
        };
        let affected = Arc::make_mut(&mut self.kept).iter_mut().filter(|agreement| is_affected(agreement));
        affected.map(Arc::make_mut).for_each(narrow);
        self.team_agreements.withdraw(&below, is_affected, narrow);
    }
}

impl Agreement {
    /// The parts of `span` that this agreement does not cover. An enrollment is covered only together with the span of
    /// its marker, if that is `needed`. The reason is that a witness has no marker for a revoked key until it has the
    /// enrollment.
    pub(crate) fn leaves_open(&self, span: &Span, needed: &Spans) -> Vec<Span> {
        let mut open = self.spans.gaps(span).collect_vec();
        for part in [Tier::Members, Tier::Rest].iter().filter_map(|tier| address::overlap(span, &tier.span()))
        {
            for gap in self.spans.gaps(&shifted(&part, -1)) {
                let marks = needed.overlapping(&gap).filter_map(|needed| address::overlap(needed, &gap));
                open.extend(marks.map(|marks| shifted(&marks, 1)));
            }
        }
        open
    }

    /// A whole one stays beside one that is not, or a peer could end it by saying that its disk is full.
    pub(super) fn replaces(&self, old: &Self) -> bool {
        old.witness == self.witness
            && (self.is_whole() || !old.is_whole())
            && old.spans.iter().all(|span| self.spans.gaps(span).next().is_none())
            && (old.meeting == self.meeting || self.is_whole() || self.heads.includes(&old.heads))
            && old.shown.iter().all(|part| self.shown.gaps(part).next().is_none())
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.spans.gaps(&address::everything()).next().is_none()
    }

    /// Whether the unattached revocations have crossed too. Only then is its meeting called complete.
    pub(crate) fn is_whole(&self) -> bool {
        self.is_exhaustive && self.is_complete()
    }
}

/// The agreement to evict: the oldest in the branch that has the most, so that a thief's many keys push out
/// only each other. The best that still counts in that branch stays, and so does its newest, since a branch may always
/// have two. The expired keep half of the places at most.
pub(super) fn least_needed(kept: &[Arc<Agreement>], period: Duration) -> usize {
    let first_expired = kept.partition_point(|one| kept[0].as_of - one.as_of < period);
    let are_most_expired = 2 * first_expired < kept.len();
    let mut branch = (if are_most_expired { first_expired } else { 0 }..kept.len()).collect_vec();
    for depth in 0.. {
        let by_key = branch.iter().copied().into_group_map_by(|index| kept[*index].witness.get(depth));
        let largest = by_key.into_iter().max_by_key(|(_, indices)| (indices.len(), indices.last().copied()));
        match largest {
            Some((Some(_), indices)) if indices.len() > 2 => branch = indices,
            Some((None, indices)) if indices.len() > 2 => {
                branch = indices;
                break;
            }
            _ => break,
        }
    }
    let rank = |index: &usize| {
        let is_outlived = *index >= first_expired && !are_most_expired;
        (is_outlived, !kept[*index].is_complete(), !kept[*index].is_exhaustive, *index)
    };
    let best = branch.iter().copied().min_by_key(rank);
    let newest = branch.iter().copied().min();
    let is_spare = |index: &usize| (Some(*index) != best, Some(*index) != newest, *index);
    branch.into_iter().max_by_key(is_spare).expect("a branch has an agreement")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::Key;

    fn chain(keys: &[u8]) -> Subtree {
        keys.iter().map(|key| Key([*key; 32])).collect()
    }

    fn agreement(witness: &[u8], second: u64, spans: impl IntoIterator<Item = Span>) -> Agreement {
        Agreement {
            meeting: second,
            witness: chain(witness),
            hearsay: None,
            as_of: Duration::from_secs(second),
            generation: 1,
            spans: spans.into_iter().collect(),
            shown: Default::default(),
            log_end: 0,
            is_exhaustive: false,
            witness_keep: None,
            skipped: Vec::new(),
            skipped_revocations: Vec::new(),
            only_unvouched: Vec::new(),
            full_at_witness: Vec::new(),
            lacked_by_witness: Vec::new(),
            heads: Default::default(),
            has_unattached: false,
            has_all_of_witness: false,
        }
    }

    /// No other of these covers it.
    fn partial(witness: &[u8], second: u64) -> Agreement {
        agreement(witness, second, [Tier::Rest.subtree(&chain(&[second as u8]))])
    }

    fn complete(witness: &[u8], second: u64) -> Agreement {
        agreement(witness, second, [address::everything()])
    }

    fn recorded(all: impl IntoIterator<Item = Agreement>) -> Agreements {
        let mut agreements = Agreements::new(Caps::default(), Duration::from_secs(100));
        for agreement in all {
            let meeting = agreement.meeting;
            agreements.record(agreement);
            agreements.conclude(meeting);
        }
        agreements
    }

    fn seconds_kept(all: impl IntoIterator<Item = Agreement>) -> Vec<u64> {
        recorded(all).kept.iter().map(|agreement| agreement.as_of.as_secs()).collect()
    }

    /// Which of the agreements made at the seconds 0, 1, 2... is pushed out by the last.
    fn pushed_out(made_at: impl Fn(u64) -> Agreement) -> Vec<u64> {
        let seconds = 0..=Caps::default().agreements as u64;
        let kept = seconds_kept(seconds.clone().map(made_at));
        seconds.filter(|second| !kept.contains(second)).collect()
    }

    #[test]
    fn only_a_later_and_wider_agreement_with_the_same_witness_replaces_another() {
        assert_eq!(seconds_kept([partial(&[1], 1), complete(&[1], 2)]), [2]);
        assert_eq!(seconds_kept([partial(&[1], 1), complete(&[1], 1)]), [1]);
        assert_eq!(seconds_kept([complete(&[1], 1), partial(&[1], 2)]), [2, 1]);
        assert_eq!(seconds_kept([partial(&[1], 2), complete(&[1], 1)]), [2, 1]);
        assert_eq!(seconds_kept([partial(&[1], 1), complete(&[2], 2)]), [2, 1]);
    }

    #[test]
    fn one_that_was_cut_among_the_unattached_revocations_pushes_out_no_whole_one() {
        let whole = |witness: &[u8], second| Agreement { is_exhaustive: true, ..complete(witness, second) };
        assert_eq!(seconds_kept([whole(&[1], 1), complete(&[1], 2)]), [2, 1]);
        assert_eq!(seconds_kept([whole(&[1], 1), complete(&[1], 2), whole(&[1], 3)]), [3]);
        let made_at =
            |second| if second == 0 { whole(&[1, 0], 0) } else { complete(&[1, second as u8], second) };
        assert_eq!(pushed_out(made_at), [1]);
    }

    #[test]
    fn a_meeting_stays_whole_when_a_disk_fills_up_afterwards() {
        let whole = Agreement { is_exhaustive: true, ..complete(&[1], 1) };
        let mut agreements = Agreements::default();
        [whole, complete(&[1], 1), complete(&[1], 1)].into_iter().for_each(|one| agreements.record(one));
        agreements.conclude(1);
        assert_eq!(agreements.kept.iter().map(|one| one.is_whole()).collect_vec(), [false, true]);
        agreements.withdraw(&chain(&[1, 2]), |one| one.meeting == 1);
        assert!(!agreements.kept.iter().any(|one| one.is_whole()));
    }

    #[test]
    fn a_meeting_that_takes_back_its_agreement_leaves_the_one_before_it() {
        let (mut agreements, is_second) =
            (recorded([Agreement { meeting: 1, ..complete(&[1], 2) }]), |one: &Agreement| one.meeting == 2);
        agreements.record(complete(&[1], 2));
        agreements.withdraw(&chain(&[1, 2]), is_second);
        agreements.conclude(2);
        assert_eq!(agreements.kept.iter().map(|one| one.is_complete()).collect_vec(), [false, true]);
    }

    #[test]
    fn the_newest_comes_first_in_whatever_order_meetings_end() {
        assert_eq!(seconds_kept([2, 4, 1, 3].map(|second| partial(&[1], second))), [4, 3, 2, 1]);
    }

    #[test]
    fn defragmenting_changes_no_agreement() {
        let mut agreements = recorded([partial(&[1], 1), agreement(&[2], 2, address::below(&chain(&[3])))]);
        let spans =
            |agreements: &Agreements| agreements.kept.iter().map(|kept| kept.spans.clone()).collect_vec();
        let before = spans(&agreements);
        agreements.defragment();
        assert_eq!((before.len(), spans(&agreements)), (2, before));
    }

    #[test]
    fn a_repair_drops_the_agreements_from_before_it() {
        let after_repair = || Agreement { generation: 2, ..partial(&[2], 2) };
        assert_eq!(seconds_kept([complete(&[1], 1), after_repair()]), [2]);
        assert_eq!(seconds_kept([after_repair(), complete(&[1], 1)])[0], 2);
    }

    #[test]
    fn the_oldest_of_the_busiest_branch_makes_room() {
        let with_witnesses = |of: fn(u64) -> Vec<u8>| pushed_out(|second| partial(&of(second), second));
        assert_eq!(with_witnesses(|second| vec![1, second as u8]), [0]);
        assert_eq!(with_witnesses(|second| vec![1, if second < 9 { 1 } else { 2 }, second as u8]), [9]);
        // An admin's own agreements are a branch beside those of its devices.
        assert_eq!(with_witnesses(|second| if second < 9 { vec![1, 2] } else { vec![1] }), [9]);
    }

    #[test]
    fn a_complete_agreement_outlasts_the_partial_ones_of_its_branch() {
        for is_one_witness in [true, false] {
            let made_at = |second| {
                let witness = [1, if is_one_witness { 0 } else { second as u8 }];
                if second == 0 { complete(&witness, 0) } else { partial(&witness, second) }
            };
            assert_eq!(pushed_out(made_at), [1]);
        }
    }

    #[test]
    fn many_complete_ones_do_not_keep_out_a_later_partial_one() {
        let made_at = |second| {
            let witness = [1, second as u8];
            if second < 62 { complete(&witness, second) } else { partial(&witness, second) }
        };
        assert_eq!(pushed_out(made_at), [0]);
    }

    #[test]
    fn nor_does_its_own_witnesss_complete_one() {
        let made_at =
            |second| if second < 64 { complete(&[1, second as u8], second) } else { partial(&[1, 9], 64) };
        assert_eq!(pushed_out(made_at), [0]);
    }

    #[test]
    fn the_expired_make_room_for_several_of_one_witness_but_a_thief_cannot_push_them_all_out() {
        let expired = || (0..64).map(|second| complete(&[1, second as u8], second));
        let kept = seconds_kept(expired().chain((200..203).map(|second| partial(&[1, 0], second))));
        assert_eq!(kept[..3], [202, 201, 200]);
        let kept =
            seconds_kept(expired().chain((200..280).map(|second| partial(&[2, second as u8], second))));
        assert_eq!(kept.iter().filter(|second| **second < 64).count(), 32);
    }

    fn team(number: u64) -> Scope {
        format!("t{number}").parse().unwrap()
    }

    /// That of a phone below `branch` that keeps one team.
    fn word(branch: u8, number: u64) -> Agreement {
        let witness_keep = crate::store::Keep::new(&[team(number)]).unwrap();
        let as_of = Duration::from_millis(number);
        Agreement {
            witness_keep,
            as_of,
            ..complete(&[1, branch, (number / 200) as u8, number as u8], number)
        }
    }

    fn team_agreements_about(agreements: &Agreements, number: u64) -> Vec<Arc<Agreement>> {
        let all =
            agreements.with_team_agreements_about(&[team(number)]).unwrap_or_else(|| agreements.clone());
        assert!(
            all.kept.len() <= Caps::default().agreements + 1
                && all.kept.is_sorted_by(|a, b| a.as_of >= b.as_of)
        );
        all.kept.iter().filter(|one| one.speaks_for(&team(number))).cloned().collect()
    }

    #[test]
    fn a_thief_who_claims_many_scopes_pushes_out_only_its_own_team_agreements() {
        let mut agreements =
            Agreements::new(Caps { team_agreement_bytes: 1 << 20, ..Caps::default() }, Duration::MAX);
        (0..2000).for_each(|number| agreements.record(word(if number < 300 { 1 } else { 2 }, number)));
        let stays = |number: &u64| !team_agreements_about(&agreements, *number).is_empty();
        assert!((0..300).all(|number| stays(&number)) && (300..2000).filter(stays).count() < 700);
    }

    #[test]
    fn a_team_agreement_is_narrowed_and_ended_like_any_agreement() {
        let mut agreements = recorded((0..200).map(|number| word(1, number)));
        assert!((0..200).all(|number| team_agreements_about(&agreements, number)[0].is_complete()));
        agreements.note_full(&chain(&[1, 2]), None);
        assert!((0..200).all(|number| !team_agreements_about(&agreements, number)[0].is_complete()));

        agreements.end_up_to(Duration::from_millis(199));
        (200..400).for_each(|number| agreements.record(word(1, number)));
        agreements.end_up_to(Duration::ZERO);
        let is_over = |one: &Arc<Agreement>| agreements.ended.contains(&one.meeting);
        assert!((0..200).all(|number| team_agreements_about(&agreements, number).iter().all(is_over)));
    }

    #[test]
    fn of_a_ragged_agreement_only_the_ragged_subtree_loses_spans() {
        let honest = [chain(&[1, 1]), chain(&[1, 3])].iter().flat_map(address::below).collect_vec();
        for depth in [1, 6] {
            let puppet = |number: u8| chain(&[&[1, 2][..], &[2; 6][..depth], &[number]].concat());
            let ragged = (0..100).flat_map(|number| address::below(&puppet(2 * number)));
            let kept = recorded([agreement(&[1], 0, ragged.chain(honest.clone()))]).kept[0].spans.clone();
            assert!(
                kept.len() <= 128
                    && kept.iter().map(|span| span.start.len() + span.end.len()).sum::<usize>()
                        <= Caps::default().kept_span_bytes
            );
            assert!(honest.iter().all(|span| kept.gaps(span).next().is_none()));
        }
    }

    #[test]
    fn an_enrollment_counts_only_in_an_agreement_that_has_the_place_of_its_mark() {
        use crate::fact::Role;
        let chain = Subtree::from_iter([Key([2; 32])]);
        for role in [Role::Device, Role::Subkey] {
            let both = [Tier::of_marker(role), Tier::of_enrollment(role)]
                .map(|tier| tier.slot(&chain, role, &Key([3; 32])));
            let (needed, slot) = (both.iter().cloned().collect(), &both[1]);
            let alone = agreement(&[1], 0, [slot.clone()]);
            assert_eq!(alone.leaves_open(slot, &needed), both[1..]);
            assert_eq!(alone.leaves_open(slot, &Spans::new()), []);
            assert_eq!(agreement(&[1], 0, both.clone()).leaves_open(slot, &needed), []);
        }
    }

    #[test]
    fn what_the_peer_alone_calls_full_stays_agreed() {
        let narrower = partial(&[1], 1);
        assert!(recorded([complete(&[1], 1), narrower]).kept.iter().any(|kept| kept.is_complete()));
    }
}
