//! The judge that knows only the contract, `docs/promises.md`.
//!
//! It is told what goes into a device and what comes out: facts, faults, meetings and their reports, answers and refusals.
//! It never sees a device, a message or a file. What follows from a set of facts it has from the test kit's model.
//! A breach ends the run, unless a [limit](Limit) or an [open bug](OpenBug) explains it. Those are counted, and so are refusals.

mod answers;
mod forgotten;
mod fullness;
mod held_back;
mod keeping;
mod meeting;
mod record;
mod refusals;

use itertools::Itertools;
use meetsync::fact::{Fact, Key};
use meetsync_testkit::Model;

pub use meeting::{Encounter, LinkEnd};
pub use record::{DiskState, Harm, Inheritance, Listing, Record, Request, Terms};
pub use refusals::{ANSWERED, Witness, check_converged};

/// The lines of the contract, in its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    NoFactLost = 1,
    NoDifferenceLeft,
    NoRevocationForgotten,
    NoWitnessKnewBetter,
    NoWrongRoster,
    NoStaleTrust,
    NoFloodUnbounded,
    NothingUnasked,
    RevocationsCross,
    DevicesConverge,
    TheftStaysLocal,
    RefusalsAreHonest,
}

/// What no system can do. Limit F excuses nothing, since the model's verdicts already follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    A,
    B,
    C,
    D,
    E,
    G,
}

impl Limit {
    pub const ALL: [Self; 6] = [Self::A, Self::B, Self::C, Self::D, Self::E, Self::G];

    /// Under which its uses are counted.
    pub fn name(self) -> &'static str {
        match self {
            Self::A => "broken under limit A: it found no room on a disk",
            Self::B => "broken under limit B: a witness lied",
            Self::C => "broken under limit C: every copy may be lost or put back",
            Self::D => "broken under limit D: a flood of revocations with no live enrollment",
            Self::E => "broken under limit E: a subtree is full",
            Self::G => "broken under limit G: the carrier is cut off",
        }
    }
}

/// A breach that no limit covers, and that is among the known issues. The run goes on, so that it hides no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenBug {
    NoIndependentWitness,
    NoWitnessLeft,
    DeclinedForGood,
}

impl OpenBug {
    pub const ALL: [Self; 3] = [Self::NoIndependentWitness, Self::NoWitnessLeft, Self::DeclinedForGood];

    /// Under which its breaches are counted.
    pub fn name(self) -> &'static str {
        match self {
            Self::DeclinedForGood => {
                "broken by bug 1341: a full or failing disk has left a doubt that needs an operator"
            }
            Self::NoWitnessLeft => "broken by bug 2603: no peer has its whole past, so it needs an operator",
            Self::NoIndependentWitness => {
                "broken by bug 2602: all witnesses lie in one branch, so it needs an operator"
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    pub promise: Promise,
    pub detail: String,
}

pub type Kept<T = ()> = Result<T, Breach>;

/// More facts of one kind than the simulator's honest keys ever sign. It is the judge's own figure, and no device's.
const FLOOD: usize = 50;

/// Returns a [`Breach`] of the named promise by `$record`'s device unless the condition holds.
macro_rules! promise {
    ($record:expr, $promise:ident, $holds:expr, $($detail:tt)+) => {
        let holds: bool = $holds;
        if !holds && $crate::judges::Judges::Contract.is_appointed() {
            let detail = format!("{} {}", $record.terms.name, format_args!($($detail)+));
            return Err($crate::contract::Breach { promise: $crate::contract::Promise::$promise, detail });
        }
    };
}
use promise;

/// An accepted fact or a revoked key that one device has and another lacks.
#[derive(Debug)]
struct Difference<'a> {
    /// The keys above it, from a root down.
    chain: Vec<Key>,
    what: Lacked<'a>,
}

#[derive(Debug)]
#[expect(dead_code, reason = "a breach prints them")]
enum Lacked<'a> {
    Fact(&'a Fact),
    Revocation(Key),
}

/// What was accepted in `given`, is cut off neither by `giver` as it is now nor by `taker`, and is missing in `taker`.
fn differences<'a>(
    given: &'a Model,
    giver: &'a Model,
    taker: &'a Model,
) -> impl Iterator<Item = Difference<'a>> {
    let facts = given.live().filter(|fact| !taker.holds(fact));
    let facts = facts.map(|fact| Difference { chain: given.chain(fact).collect(), what: Lacked::Fact(fact) });
    let revocations = given.revoked.difference(&taker.revoked).flat_map(|key| {
        given
            .live_grants(*key)
            .map(|grant| Difference { chain: grant.above.clone(), what: Lacked::Revocation(*key) })
    });
    revocations.chain(facts).filter(|it| giver.none_revoked(&it.chain) && taker.none_revoked(&it.chain))
}

/// The chains by which `key` is trusted. Each ends with that key.
fn live_chains(model: &Model, key: Key) -> Vec<Vec<Key>> {
    model
        .live_grants(key)
        .map(|grant| grant.chain_to(key))
        .filter(|chain| model.none_revoked(chain))
        .collect_vec()
}
