use std::time::Duration;

/// What a descent is to move.
pub enum Goal {
    /// All but the floods. A careful descent trusts no cheap sum.
    Backlog {
        careful: bool,
        is_first_catch_up: bool,
    },
    Floods(Budget),
}

/// How many facts of floods each side will still take, and until when.
pub struct Budget {
    pub may_take: u64,
    pub may_give: u64,
    pub until: Option<Duration>,
}

impl Goal {
    pub fn is_careful(&self) -> bool {
        matches!(self, Self::Backlog { careful: true, .. })
    }

    pub fn is_first_catch_up(&self) -> bool {
        matches!(self, Self::Backlog { is_first_catch_up: true, .. })
    }

    pub fn is_floods(&self) -> bool {
        matches!(self, Self::Floods(_))
    }

    /// Whether facts may still be taken, and given.
    pub fn is_open(&self, now: Duration) -> (bool, bool) {
        let Self::Floods(budget) = self else { return (true, true) };
        let is_in_time = budget.until.is_none_or(|until| now < until);
        (is_in_time && budget.may_take > 0, is_in_time && budget.may_give > 0)
    }

    /// How many facts may be taken at most. About `expected` are counted as taken.
    pub fn take(&mut self, expected: u64) -> u64 {
        if let Self::Floods(budget) = self { spend(&mut budget.may_take, expected) } else { u64::MAX }
    }

    /// As [`Self::take`], for the other direction.
    pub fn give(&mut self, expected: u64) -> u64 {
        if let Self::Floods(budget) = self { spend(&mut budget.may_give, expected) } else { u64::MAX }
    }
}

fn spend(left: &mut u64, amount: u64) -> u64 {
    std::mem::replace(left, left.saturating_sub(amount))
}
