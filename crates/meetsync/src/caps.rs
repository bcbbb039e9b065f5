//! The caps on lists that a thief can lengthen.
//!
//! No cap changes a result. What overflows is either done later, or charged to the subtree with the most
//! entries, about which the device then gives no yes. They are settings only so that the simulator can make
//! each of them overflow.

/// Each must be at least 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caps {
    /// How many of a revoked key's enrollments the commit marks. Maintenance marks the rest.
    pub marks_per_commit: usize,
    /// The same for one step of maintenance, which blocks commits and so is kept to a few milliseconds.
    pub marks_per_step: usize,
    /// How many cut-off items one step of maintenance takes out of the sums.
    pub retired_per_step: usize,
    /// How many cut-off spans every sum subtracts until then. Further ones are queued, and meanwhile their
    /// subtrees may not be agreed.
    pub retiring_spans: usize,
    /// How many of a key's enrollments after its first live one are searched for a chain that is agreed on.
    pub further_enrollments: usize,
    /// How many admins of one team an answer's basis lists one by one. With more, it lists the subtrees that
    /// it can do without.
    pub team_admins: usize,
    /// The home's room for whole revocations, at most.
    pub home_bytes: usize,
    /// Its room for the names of those that do not fit. A region's allowance can enroll 4.6 MB of names.
    pub name_bytes: usize,
    /// How many subtrees are remembered as full. Forgetting one only costs finding that out again.
    pub known_full: usize,
    /// How many subtrees one meeting leaves out one by one.
    pub left_out: usize,
    /// How many of one sponsor's keys the first probes ask about. Where a subtree is left out, a survey asks about the rest.
    pub probes_per_sponsor: usize,
    /// How many facts one meeting sends out of turn, because they became accepted while it was under way.
    pub late_facts: usize,
    /// The size of the facts that a worker unpacks and checks at a time. Further ones go into the next batch.
    pub batch_bytes: usize,
    /// How many separate agreed spans a meeting keeps while it is under way.
    pub agreed_spans: usize,
    /// The same in a meeting that is over.
    pub kept_spans: usize,
    /// How many meetings' agreements are kept. A device that meets four peers an hour keeps most of a day's.
    pub agreements: usize,
    /// How much of the second copy is checked by one job of maintenance.
    pub copy_check_bytes: usize,
}

impl Default for Caps {
    fn default() -> Self {
        Self {
            marks_per_commit: 8,
            marks_per_step: 64,
            retired_per_step: 1024,
            retiring_spans: 256,
            further_enrollments: 16,
            team_admins: 256,
            home_bytes: 4 << 20,
            name_bytes: 6 << 20,
            known_full: 16,
            left_out: 60,
            probes_per_sponsor: 256,
            late_facts: 128,
            batch_bytes: 192 << 10,
            agreed_spans: 2048,
            kept_spans: 128,
            agreements: 64,
            copy_check_bytes: 4 << 20,
        }
    }
}
