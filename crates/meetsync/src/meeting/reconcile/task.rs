//! A task is a span that waits in the leader's queue. This also has the rules for dividing one into smaller
//! tasks.

use std::cmp::Ordering;

use itertools::Itertools;

use crate::Caps;
use crate::fair_queue::Schedulable;
use crate::meeting::limits::{
    BYTES_PER_ITEM, DIVISION_BYTES, OUTLIER_TIMES, SMALL_SPAN_BYTES, URGENT_LEVELS,
};
use crate::meeting::message::Step;
use crate::store::address::{Span, Tier, is_own, subtree_around};

#[derive(Clone, Debug)]
pub struct Task {
    pub span: Span,
    pub step: Step,
    pub size: SpanSize,
    /// How many questions it took to get here.
    pub level: u8,
    /// How often it, or the span that it was part of, has just failed.
    pub failures: u8,
    /// It has over a quarter of the difference of the span that it was part of.
    pub stands_out: bool,
    /// It differs far more than the parts beside it, or it is one of the like parts of such a span. That may be an honest
    /// surge too.
    pub is_flood: bool,
    /// It is one of many spans with the markers of one sponsor's keys. Probes find those that matter, so it is not
    /// urgent.
    pub is_probed: bool,
    /// The level at which it, or the span that it was part of, was taken over from an earlier meeting.
    pub resumed_at: Option<u8>,
    /// Once slices have grown to this, it may be joined to its neighbours again.
    pub joins_from: u64,
}

/// What is known of the two sides' items in a span.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpanSize {
    pub mine: u64,
    /// At most.
    pub theirs: u64,
    /// About how many differ.
    pub difference: u64,
    /// Too many differ for one sketch.
    pub is_large: bool,
}

impl Task {
    /// A first failure is usually a race with another meeting. A second is assumed to come from chosen ids.
    pub const FAILURES_TO_DIVIDE: u8 = 2;
    /// The parts of a span that has failed have at least this level, so that none is taken for a whole tier.
    pub const FIRST_LEVEL_OF_PARTS: u8 = 2;

    pub fn new(span: Span, step: Step) -> Self {
        Self {
            span,
            step,
            size: SpanSize::default(),
            level: 0,
            failures: 0,
            stands_out: false,
            is_flood: false,
            is_probed: false,
            resumed_at: None,
            joins_from: u64::MAX,
        }
    }

    pub fn tier(&self) -> Tier {
        Tier::of(&self.span.start)
    }

    /// How many keys lead down to the subtree that holds it.
    pub fn depth(&self) -> usize {
        subtree_around(&self.span).len()
    }

    /// Whether it is one of the first steps down towards a revocation.
    pub fn is_search_step(&self) -> bool {
        self.is_urgent() && !self.is_probed && self.step == Step::Rest && self.level <= URGENT_LEVELS
    }

    /// Whether it is about the other teams' subkeys and rosters, and would take some time on the link.
    pub fn is_history(&self) -> bool {
        self.step == Step::Rest && self.tier() > Tier::Members && (self.size.is_large || !self.is_small())
    }

    /// Whether it is the first question about all subkeys and rosters.
    pub fn is_first_beyond_members(&self) -> bool {
        self.level == 0 && self.tier() > Tier::Members
    }

    pub fn must_divide(&self) -> bool {
        self.failures >= Self::FAILURES_TO_DIVIDE
    }

    /// Whether it has been taken over from an earlier meeting as it is.
    pub fn is_resumed(&self) -> bool {
        self.resumed_at == Some(self.level)
    }

    /// About how long the follower's answer will be.
    pub fn answer_bytes(&self) -> u64 {
        match (self.size.is_large || self.must_divide(), self.is_urgent()) {
            (true, true) => 2048,
            (true, false) => 640,
            (false, _) => 256 + 16 * self.size.difference,
        }
    }

    /// Whether it is a span of the first questions, which has failed once.
    pub fn is_tier_again(&self) -> bool {
        (self.level, self.failures) == (1, 1)
    }

    /// About how many bytes will cross before the span is agreed. For a span that is to be divided, before
    /// its first slice is asked about.
    pub fn expected_bytes(&self) -> u64 {
        let facts = match self.size.is_large {
            true if self.is_divided_at_once() => 0,
            true => DIVISION_BYTES,
            false => self.size.difference * BYTES_PER_ITEM,
        };
        self.answer_bytes().max(facts)
    }

    pub fn is_small(&self) -> bool {
        self.expected_bytes() <= SMALL_SPAN_BYTES
    }

    /// Whether to divide it without waiting for room, because it may hold honest work beside a flood. An
    /// honest backlog is spread evenly, and is divided only as the link has room, since a cut meeting would
    /// waste the search. One key's own items hold nobody else's work.
    fn is_divided_at_once(&self) -> bool {
        self.step == Step::OwnTeams || (!is_own(&self.span) && (self.stands_out || self.is_urgent()))
    }

    /// Whether the follower has so little of it that the leader divides it without asking. Where the follower has more,
    /// the leader could not tell which parts differ.
    pub fn is_divided_alone(&self, caps: &Caps) -> bool {
        let SpanSize { mine, theirs, is_large, .. } = self.size;
        is_large && mine > 2 * theirs && theirs <= caps.least_slice
    }

    /// The tasks for the parts of this one. Neighbours are joined for as long as `fits` accepts their joint
    /// size and their number.
    pub fn divide(
        &self,
        parts: Vec<(Span, SpanSize)>,
        slice: u64,
        caps: &Caps,
        fits: impl Fn(SpanSize, usize) -> bool,
    ) -> Vec<Self> {
        let mut tasks: Vec<(Self, usize)> = Vec::new();
        let all = parts.iter().map(|(_, size)| size.difference).fold(0, u64::saturating_add);
        let usual = Tier::ALL.map(|tier| usual_difference(&parts, tier));
        let is_outlier = |span: &Span, size: SpanSize| {
            size.is_large && size.difference / OUTLIER_TIMES > usual[Tier::of(&span.start) as usize]
        };
        let is_all_flood = self.is_flood && !parts.iter().any(|(span, size)| is_outlier(span, *size));
        // Cuts pass over sponsors with one child, so a key's flood may come in even parts without ever being an outlier.
        // Only members count: an honest backlog of subkeys looks the same, and yielding would slow the end of its search.
        let is_own_members = |span: &Span| is_own(span) && Tier::of(&span.start) <= Tier::Members;
        let of_one_key =
            parts.iter().filter(|(span, _)| is_own_members(span)).map(|(_, size)| size.difference);
        let is_one_key_heavy = of_one_key.fold(0, u64::saturating_add) > slice.max(all / 2);
        for (span, size) in parts {
            // Only larger slices than these, or else the same span could be divided and joined for ever.
            let joins_from = (slice + 1).max(caps.sketched_slice + 1).max(size.difference.saturating_mul(4));
            if let Some((last, count)) = tasks.last_mut()
                && last.tier() == Tier::of(&span.start)
                && !(size.stands_alone(slice, caps) || (*count == 1 && last.size.stands_alone(slice, caps)))
                // Else a subtree's part would be served from its sponsor's share.
                && subtree_around(&last.span) == subtree_around(&span)
                && fits(last.size.and(size), *count + 1)
            {
                (last.span.end, last.size, *count) = (span.end, last.size.and(size), *count + 1);
                last.joins_from = last.joins_from.max(joins_from);
            } else {
                let failures = u8::from(self.must_divide());
                let stands_out = size.difference > all / 4 || is_outlier(&span, size);
                let is_flood =
                    is_all_flood || is_outlier(&span, size) || (is_one_key_heavy && is_own_members(&span));
                // Answers about others would wait for it, and members seldom differ so much but by a flood.
                let is_of_members = Tier::of(&span.start) <= Tier::Members && !is_own(&span);
                let size = SpanSize {
                    is_large: size.is_large || (is_of_members && size.stands_alone(slice, caps)),
                    ..size
                };
                tasks.push((
                    Self { span, size, failures, stands_out, is_flood, joins_from, ..self.clone() },
                    1,
                ));
            }
        }
        tasks.into_iter().map(|(task, _)| task).collect()
    }

    /// Whether one question can cover both, since slices have grown while they waited. They must be of the same line.
    pub fn can_join(&self, other: &Self, slice: u64) -> bool {
        [self, other].iter().all(|task| task.joins_from <= slice && task.failures == 0 && !task.size.is_large)
            && self.size.difference + other.size.difference <= slice
            && (self.span.end == other.span.start || other.span.end == self.span.start)
            && (self.tier(), self.is_flood) == (other.tier(), other.is_flood)
    }

    pub fn join(self, other: Self) -> Self {
        let span = self.span.start.min(other.span.start)..self.span.end.max(other.span.end);
        Self {
            span,
            size: self.size.and(other.size),
            joins_from: self.joins_from.max(other.joins_from),
            ..self
        }
    }

    /// The same task for `span`, of whose size nothing is known.
    pub fn anew(&self, span: Span) -> Self {
        Self { span, size: SpanSize::default(), joins_from: u64::MAX, ..*self }
    }

    /// Tasks sort by tier. Within a tier, those that can finish go before those that must be divided, so that
    /// the search stays only a little ahead of the facts, and smaller ones go first. The own teams' rosters
    /// sort by address alone, which is highest version first.
    fn rank(&self) -> impl Ord + use<'_> {
        let size = (self.step == Step::Rest).then_some((self.size.is_large, self.size.difference));
        (self.tier(), size, &self.span.start, &self.span.end)
    }
}

/// The lower median of the differences among those `parts` of a tier that hold any item.
fn usual_difference(parts: &[(Span, SpanSize)], tier: Tier) -> u64 {
    let held =
        parts.iter().filter(|(span, size)| Tier::of(&span.start) == tier && size.mine + size.theirs > 0);
    let sorted = held.map(|(_, size)| size.difference).sorted().collect_vec();
    // A part that is alone is all of the difference.
    sorted.len().checked_sub(2).map_or(0, |below| sorted[below.div_ceil(2)])
}

/// A larger difference in one part may be a flood, for which the parts beside it should not wait.
pub fn most_beside_others(slice: u64, caps: &Caps) -> u64 {
    slice.max(caps.sketched_slice) / 4
}

impl SpanSize {
    fn stands_alone(self, slice: u64, caps: &Caps) -> bool {
        self.is_large || self.difference > most_beside_others(slice, caps)
    }

    fn and(self, other: Self) -> Self {
        Self {
            mine: self.mine + other.mine,
            theirs: self.theirs + other.theirs,
            difference: self.difference + other.difference,
            is_large: false,
        }
    }
}

impl Schedulable for Task {
    /// A span over several children may be one child's flood, which must not go before the others' later tiers.
    fn line(&self) -> u8 {
        if is_own(&self.span) { 0 } else { 1 + self.tier() as u8 }
    }

    fn is_urgent(&self) -> bool {
        self.tier() == Tier::RevokedMembers
    }

    fn heap_bytes(&self) -> usize {
        self.span.start.len() + self.span.end.len()
    }
}

impl Ord for Task {
    fn cmp(&self, other: &Self) -> Ordering {
        self.rank().cmp(&other.rank())
    }
}

impl PartialOrd for Task {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Task {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Task {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::Key;
    use crate::store::Subtree;

    fn chain(keys: &[u8]) -> Subtree {
        keys.iter().map(|key| Key([*key; 32])).collect()
    }

    fn size(difference: u64) -> SpanSize {
        SpanSize { mine: 1, theirs: 2, difference, is_large: difference > Caps::default().sketched_slice }
    }

    fn task(tier: Tier, keys: &[u8], difference: u64) -> Task {
        Task { size: size(difference), ..Task::new(tier.subtree(&chain(keys)), Step::Rest) }
    }

    /// Divides a span among one key's own items into parts that differ by so much.
    fn divided(differences: &[u64], fits: impl Fn(SpanSize, usize) -> bool) -> Vec<Task> {
        let bound = |number: u8| [Tier::Rest.subtree(&chain(&[1])).start, vec![0, number]].concat();
        let parts = (0..).zip(differences).map(|(n, difference)| (bound(n)..bound(n + 1), size(*difference)));
        task(Tier::Rest, &[1], 0).divide(parts.collect(), 640, &Caps::default(), fits)
    }

    fn differences(tasks: Vec<Task>) -> Vec<u64> {
        tasks.iter().map(|task| task.size.difference).collect()
    }

    #[test]
    fn light_neighbours_are_joined_while_they_fit() {
        let tasks = divided(&[10; 7], |_, count| count <= 3);
        assert_eq!((tasks[0].size.mine, tasks[0].size.theirs), (3, 6));
        assert!(tasks.windows(2).all(|pair| pair[0].span.end == pair[1].span.start));
        assert_eq!(differences(tasks), [30, 30, 10]);
    }

    #[test]
    fn a_heavy_part_stands_alone_but_light_ones_may_add_up_to_as_much() {
        assert_eq!(differences(divided(&[1, 1, 200, 1, 1, 9000, 1], |_, _| true)), [2, 200, 2, 9000, 1]);
        assert_eq!(differences(divided(&[160; 3], |_, _| true)), [480]);
    }

    #[test]
    fn neighbours_are_joined_again_only_once_slices_have_grown_and_neither_is_heavy() {
        let tasks = divided(&[200, 200, 600, 200], |_, _| false);
        let can_join = |a: usize, b: usize, slice| tasks[a].can_join(&tasks[b], slice);
        assert!(can_join(0, 1, 2048) && can_join(1, 0, 2048));
        assert!(!can_join(0, 1, 640) && !can_join(1, 2, 2048) && !can_join(1, 3, 2048));
        let joined = tasks[1].clone().join(tasks[0].clone());
        assert_eq!(joined.span, tasks[0].span.start.clone()..tasks[1].span.end.clone());
        assert_eq!(joined.size.difference, 400);
        assert!(!tasks[0].anew(tasks[0].span.clone()).can_join(&tasks[1], 2048));
    }

    #[test]
    fn the_parts_of_two_subtrees_or_two_tiers_are_never_joined() {
        let whole = Task::new(crate::store::address::everything(), Step::Rest);
        let subtrees = [1, 2].map(|key| Tier::Rest.subtree(&chain(&[key])));
        for spans in [subtrees, [Tier::RevokedSubkeys.span(), Tier::Rest.span()]] {
            assert_eq!(
                whole
                    .divide(spans.map(|span| (span, size(1))).into(), 640, &Caps::default(), |_, _| true)
                    .len(),
                2
            );
        }
    }

    #[test]
    fn tasks_go_by_tier_and_then_the_lighter_first_but_for_the_own_teams() {
        assert!(task(Tier::Members, &[2], 9000) < task(Tier::Rest, &[1], 1));
        let (light, heavy) = (task(Tier::Rest, &[2], 1), task(Tier::Rest, &[1], 100));
        assert!(light < heavy && light != heavy && light == light.clone());
        assert!(Task { step: Step::OwnTeams, ..heavy } < Task { step: Step::OwnTeams, ..light });
    }

    #[test]
    fn a_task_is_charged_for_its_facts() {
        let of = |difference| task(Tier::Rest, &[1, 2], difference);
        assert_eq!((of(100).expected_bytes(), of(100).depth()), (100 * BYTES_PER_ITEM, 2));
        assert!(of(0).is_small() && of(20).is_small() && !of(100).is_small());
        assert!((1000..4000).contains(&of(100).answer_bytes()) && of(0).answer_bytes() > 100);
        assert!(of(100).heap_bytes() == 2 * of(100).span.start.len());
    }

    #[test]
    fn a_large_span_waits_for_room_unless_it_may_hide_other_keys_work() {
        let whole = task(Tier::Rest, &[1], 0);
        let child = |(key, difference)| (Tier::Rest.subtree(&chain(&[1, key])), size(difference));
        let at_once = |differences: [u64; 5]| {
            let tasks =
                whole
                    .divide((0..).zip(differences).map(child).collect(), 640, &Caps::default(), |_, _| false);
            tasks.iter().filter(|task| task.is_small()).count()
        };
        assert_eq!((at_once([9000; 5]), at_once([1000, 1000, 9000, 1000, 1000])), (0, 1));
        assert!(task(Tier::RevokedMembers, &[1, 2], 9000).is_small());
        assert!(!divided(&[9000], |_, _| false)[0].is_small());
    }

    #[test]
    fn each_tier_of_a_sponsors_children_has_a_line_apart_from_its_own_items() {
        let own = divided(&[1], |_, _| true)[0].line();
        let lines = Tier::ALL.map(|tier| task(tier, &[1], 1).line());
        assert!(itertools::Itertools::all_unique(&mut lines.into_iter().chain([own])));
    }

    #[test]
    fn the_parts_of_a_span_that_had_to_be_divided_get_one_more_try_and_others_two() {
        let part = vec![(Tier::Rest.subtree(&chain(&[1, 2])), size(1))];
        let of_part = |failures| {
            Task { failures, ..task(Tier::Rest, &[1], 0) }.divide(
                part.clone(),
                640,
                &Caps::default(),
                |_, _| true,
            )[0]
            .failures
        };
        assert_eq!([0, 1, 2].map(of_part), [0, 0, 1]);
    }

    #[test]
    fn a_heavy_part_is_divided_further_if_it_is_of_members() {
        let is_large = |tier: Tier| {
            task(tier, &[1], 0).divide(
                vec![(tier.subtree(&chain(&[1, 2])), size(200))],
                640,
                &Caps::default(),
                |_, _| true,
            )[0]
            .size
            .is_large
        };
        assert_eq!(Tier::ALL.map(is_large), [true, true, false, false]);
    }

    #[test]
    fn the_leader_divides_alone_where_the_follower_has_little_and_under_half_as_much() {
        let is_alone = |(mine, theirs)| {
            Task { size: SpanSize { mine, theirs, ..size(9000) }, ..task(Tier::Rest, &[1], 0) }
                .is_divided_alone(&Caps::default())
        };
        assert_eq!([(401, 200), (400, 200), (9000, 257)].map(is_alone), [true, false, false]);
    }
}
