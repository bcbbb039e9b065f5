//! A slice: a piece of a backlog, and the cheapest way to find what differs in it.

use std::cmp::Ordering;

use itertools::Itertools;

use crate::meeting::flood::Suspicion;
use crate::meeting::list::MAX_LIST;
use crate::meeting::sets::{Gauge, Selection};
use crate::store::sums::Sketch;
use crate::store::{Path, Section};

/// A short meeting moves a few of these, so little is spent on cells for facts that never cross.
const SKETCHED_FACTS: u64 = 1000;
/// A slice is put in order before its first fact leaves, and the link waits for that.
const GROUPED_FACTS: u64 = 2048;
/// So few ids are cheaper to list than to divide further.
const FEW: u64 = 24;
/// A list costs 32 bytes for each fact held, which is little if at least this many times more are missing.
const LOPSIDED: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Method {
    /// The listener has next to nothing there, and lists that.
    Swap,
    /// The dialer has next to nothing there, and is asked to list that.
    List,
    Sketch,
    /// It is too large, or suspect, or its sketch failed.
    Divide,
}

/// What is known of the facts under some paths.
#[derive(Clone, Copy, Default)]
pub struct Size {
    pub mine: u64,
    pub theirs: u64,
    pub backlog: u64,
}

impl Size {
    pub fn of(mine: &Gauge, theirs: &Gauge) -> Self {
        Self { mine: mine.count, theirs: theirs.count.min(1 << 40), backlog: mine.backlog(theirs) }
    }

    /// `sketches` is false once they have proved misleading.
    pub fn method(&self, sketches: bool) -> Method {
        let Self { mine, theirs, backlog } = *self;
        let can_list = |own: u64| {
            mine.max(theirs) <= MAX_LIST as u64
                && own <= (backlog / LOPSIDED).max(if sketches { 0 } else { FEW })
        };
        if can_list(mine) && mine <= theirs {
            Method::Swap
        } else if can_list(theirs) {
            Method::List
        } else if sketches && backlog <= SKETCHED_FACTS {
            Method::Sketch
        } else {
            Method::Divide
        }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            mine: self.mine + other.mine,
            theirs: self.theirs + other.theirs,
            backlog: self.backlog + other.backlog,
        }
    }
}

/// One path of a division.
pub struct Part {
    pub path: Path,
    pub size: Size,
    pub suspicion: Suspicion,
    pub is_cut_off: bool,
}

/// Lowest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority {
    /// The place of its section in this descent.
    pub rank: usize,
    pub is_cut_off: bool,
    /// Small lanes finish first, as they would if each had an equal share of the link.
    weight: u64,
}

#[derive(Clone)]
pub struct Slice {
    pub selection: Selection,
    pub section: Section,
    pub size: Size,
    pub method: Method,
    pub suspicion: Suspicion,
    pub priority: Priority,
    /// For a sketch, how many cells to ask for, and whether fewer have been tried.
    pub cells: usize,
    pub is_retry: bool,
}

impl Slice {
    pub fn new(selection: Selection, section: Section, rank: usize, size: Size, method: Method) -> Self {
        // The estimate of one part is rough.
        let cells = Sketch::cells_for(size.backlog * 9 / 8);
        let priority = Priority { rank, is_cut_off: false, weight: size.backlog };
        Self {
            selection,
            section,
            size,
            method,
            suspicion: Suspicion::Unjudged,
            priority,
            cells,
            is_retry: false,
        }
    }

    /// Whether dividing it may find a flood. That is done first and in all sections at once, since each
    /// step down takes a round trip.
    pub fn is_scout(&self) -> bool {
        self.method == Method::Divide && self.suspicion != Suspicion::Cleared
    }

    /// Makes slices of the parts that this one was divided into, putting small ones together. A lane
    /// whose backlog could hold a flood of `least_flood` is divided further, however easy it would be to move.
    pub fn regroup(&self, parts: Vec<Part>, sketches: bool, least_flood: u64) -> Vec<Slice> {
        let method = |part: &Part| match part.suspicion {
            Suspicion::Suspect { .. } => Method::Divide,
            _ if !part.path.is_own() && part.size.backlog >= least_flood => Method::Divide,
            _ => part.size.method(sketches),
        };
        // Ordinary lanes weigh the same, and so stay beside their neighbours: the store sums a span of them
        // from its running totals. A lane's own facts enroll those below it, so they go first unless they are many.
        let backlogs =
            parts.iter().map(|part| part.size.backlog).filter(|backlog| *backlog > 0).sorted().collect_vec();
        let median = backlogs.get(backlogs.len() / 2).copied().unwrap_or(0);
        let weight = |part: &Part| match part.size.backlog {
            backlog if method(part) == Method::Divide => backlog,
            _ if part.path.is_own() && part.path.split().1.len() == 1 => 0,
            backlog if (median / 4..=median * 4).contains(&backlog) => median,
            backlog => backlog,
        };
        // Children are named by no more of their keys than tells them apart, unless they are to be divided.
        let shared =
            |(a, b): (&Part, &Part)| a.path.0.iter().zip(&b.path.0).take_while(|(a, b)| a == b).count();
        let enough = parts.iter().tuple_windows().map(shared).max().map_or(usize::MAX, |shared| shared + 1);
        let name = |part: &Part| match method(part) {
            Method::Divide => part.path.clone(),
            _ => Path(part.path.0[..enough.min(part.path.0.len())].to_vec()),
        };
        let parts = parts.into_iter().filter(|part| part.size.backlog > 0);
        let mut groups: Vec<(Size, Vec<Part>)> = Vec::new();
        for part in parts.sorted_by_key(|part| (method(part), part.is_cut_off, weight(part))) {
            let fits = |(size, group): &&mut (Size, Vec<Part>)| {
                let is_alike = (method(&group[0]), group[0].is_cut_off) == (method(&part), part.is_cut_off);
                is_alike
                    && method(&part) != Method::Divide
                    && size.backlog + part.size.backlog <= GROUPED_FACTS
                    && size.plus(part.size).method(sketches) == method(&part)
            };
            match groups.last_mut().filter(fits) {
                Some((size, group)) => {
                    *size = size.plus(part.size);
                    group.push(part);
                }
                None => groups.push((part.size, vec![part])),
            }
        }
        let slice = |(size, group): (Size, Vec<Part>)| {
            let selection = self.selection.narrowed(&group.iter().map(name).collect_vec());
            let priority =
                Priority { is_cut_off: group[0].is_cut_off, weight: weight(&group[0]), ..self.priority };
            let slice = Slice::new(selection, self.section, 0, size, method(&group[0]));
            Slice { suspicion: group[0].suspicion, priority, ..slice }
        };
        groups.into_iter().map(slice).collect()
    }
}

/// Reversed, for a heap that gives the scouts first, and then the lowest priority.
impl Ord for Slice {
    fn cmp(&self, other: &Self) -> Ordering {
        (!other.is_scout(), other.priority).cmp(&(!self.is_scout(), self.priority))
    }
}

impl PartialOrd for Slice {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Slice {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Slice {}
