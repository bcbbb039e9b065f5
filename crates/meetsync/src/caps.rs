//! The caps on lists that a thief can lengthen.
//!
//! None of them changes a result. What overflows is done later, or is charged to the subtree with the most entries,
//! which then gets no yes. They are settings only so that the simulator can make every one of them overflow.

/// Each must be at least 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caps {
    /// A revoked key's enrollments that the commit marks. Maintenance does the rest.
    pub marks_per_commit: usize,
    /// The same for one step of maintenance, which holds up commits and so is kept to a few milliseconds.
    pub marks_per_step: usize,
    /// The cut-off items that one such step takes out of the sums.
    pub retired_per_step: usize,
    /// The spans that every sum subtracts until then. More wait their turn, and can meanwhile keep their subtrees from
    /// being agreed.
    pub retiring_spans: usize,
    /// A key's enrollments that are looked at after its first live one, in search of a chain that is agreed on.
    pub further_enrollments: usize,
    /// The admins of one team that an answer lists singly. With more, it lists the subtrees that it can do without.
    pub team_admins: usize,
    /// The revocations that a full disk has declined, and that are remembered singly.
    pub declined_revocations: usize,
    /// The subtrees that are remembered as full. Forgetting one only costs finding that out again.
    pub known_full: usize,
    /// The subtrees that one meeting leaves out singly.
    pub left_out: usize,
    /// The facts that one meeting sends out of turn, because they came to travel while it was under way.
    pub late_facts: usize,
    /// Separate stretches of agreement in a meeting that is under way, and in one that is over.
    pub agreed_spans: usize,
    pub kept_spans: usize,
    /// The meetings whose agreements are kept. A device that meets four peers an hour keeps most of a day's.
    pub agreements: usize,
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
            declined_revocations: 256,
            known_full: 16,
            left_out: 60,
            late_facts: 128,
            agreed_spans: 2048,
            kept_spans: 128,
            agreements: 64,
        }
    }
}
