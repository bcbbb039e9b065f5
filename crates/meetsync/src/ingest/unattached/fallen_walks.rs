//! Two orders in which to go through the enrollments below revoked keys.
//!
//! A thief decides how many there are. So each walk reads only as far as it is taken, and holds one entry for each
//! sponsor that it has come to. `journal/bugs/bug-934-a-meeting-reads-every-dead-key.md` has the reasons.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet, VecDeque};

use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Key, Role};
use crate::store::{Position, Result, Subtree, View};

pub(super) trait Walk {
    /// The next enrolled key that is `wanted`. One with several enrollments comes once for each.
    fn next(&mut self, wanted: &mut dyn FnMut(Key) -> Result<bool>) -> Result<Option<Key>>;
}

/// The next of a sponsor's enrollments, either of subkeys or of admins and devices.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cursor {
    at: Position,
    sponsor: Key,
    of_subkeys: bool,
}

impl Cursor {
    fn seek(view: &View, sponsor: Key, of_subkeys: bool, since: Position) -> Result<Option<Self>> {
        let role = if of_subkeys { Role::Subkey } else { Role::Device };
        Ok(view.next_enrolled_by(&sponsor, role, since)?.map(|at| Self { at, sponsor, of_subkeys }))
    }

    /// The enrolled key, and the cursor behind it.
    fn read(self, view: &View) -> Result<(Option<Key>, Option<Self>)> {
        Ok((
            view.read(self.at)?.fact.subject(),
            Self::seek(view, self.sponsor, self.of_subkeys, self.at + 1)?,
        ))
    }
}

/// The sponsors that a walk has come to. A key may be enrolled many times, even below itself.
#[derive(Default)]
struct Visited(HashSet<Key>);

impl Visited {
    /// The start of all that `key` has enrolled, with subkeys first, unless the walk has been there.
    fn enter(&mut self, view: &View, key: Key) -> Result<Vec<Cursor>> {
        let mut cursors = Vec::from_iter(Cursor::seek(view, key, true, 0)?);
        cursors.extend(Cursor::seek(view, key, false, 0)?);
        Ok(if cursors.is_empty() || self.0.insert(key) { cursors } else { Vec::new() })
    }
}

/// In order of arrival. An enrollment arrives after its sponsor's, so no sponsor is needed before it is reached.
pub(super) struct OldestFirst<'a> {
    pub view: &'a View,
    pub left: Unwalked,
}

/// What such a walk has yet to read. It can go on in any later view of the same generation.
#[derive(Default)]
pub(super) struct Unwalked {
    visited: Visited,
    cursors: BinaryHeap<Reverse<Cursor>>,
}

impl Unwalked {
    pub fn enter(&mut self, view: &View, key: Key) -> Result<()> {
        self.cursors.extend(self.visited.enter(view, key)?.into_iter().map(Reverse));
        Ok(())
    }
}

impl<'a> OldestFirst<'a> {
    pub fn new(view: &'a View, fallen: &[Subtree]) -> Result<Self> {
        let mut left = Unwalked::default();
        for key in fallen.iter().filter_map(|subtree| subtree.last()) {
            left.enter(view, *key)?;
        }
        Ok(Self { view, left })
    }
}

impl Walk for OldestFirst<'_> {
    fn next(&mut self, wanted: &mut dyn FnMut(Key) -> Result<bool>) -> Result<Option<Key>> {
        while let Some(Reverse(cursor)) = self.left.cursors.pop() {
            let (key, next) = cursor.read(self.view)?;
            self.left.cursors.extend(next.map(Reverse));
            let Some(key) = key else { continue };
            if !cursor.of_subkeys {
                self.left.enter(self.view, key)?;
            }
            if wanted(key)? {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }
}

/// The keys of the first `most` enrollments that `key` has signed, or the keys that it has enrolled, and so on.
pub(super) fn keys_below(view: &View, key: Key, most: usize) -> Result<Vec<Key>> {
    let mut walk = OldestFirst::new(view, &[Subtree::from_iter([key])])?;
    std::iter::from_fn(|| walk.next(&mut |_| Ok(true)).transpose()).take(most).collect()
}

/// Shared down the tree: each sponsor gives the keys that it has enrolled, and then their subtrees take turns.
pub(super) struct InTurns<'a> {
    view: &'a View,
    visited: Visited,
    /// The first branch stands above the roots.
    branches: Vec<Branch>,
}

#[derive(Default)]
struct Branch {
    /// The last is read first.
    unread: Vec<Cursor>,
    /// Indexes into `branches`. The first has the next turn.
    children: VecDeque<usize>,
}

impl<'a> InTurns<'a> {
    pub fn new(view: &'a View, fallen: &[Subtree]) -> Result<Self> {
        let mut walk = Self { view, visited: Visited::default(), branches: vec![Branch::default()] };
        let mut places = HashMap::new();
        for subtree in fallen {
            let mut place = 0;
            for key in subtree.iter() {
                place = *places.entry((place, *key)).or_insert_with(|| walk.add(place, Vec::new()));
            }
            if let Some(key) = subtree.last() {
                let unread = walk.visited.enter(view, *key)?;
                walk.branches[place].unread.extend(unread);
            }
        }
        Ok(walk)
    }

    fn add(&mut self, parent: usize, unread: Vec<Cursor>) -> usize {
        let place = self.branches.len();
        self.branches.push(Branch { unread, children: VecDeque::new() });
        self.branches[parent].children.push_back(place);
        place
    }
}

impl Walk for InTurns<'_> {
    fn next(&mut self, wanted: &mut dyn FnMut(Key) -> Result<bool>) -> Result<Option<Key>> {
        let mut path = vec![0];
        while let Some(&place) = path.last() {
            let branch = &mut self.branches[place];
            let Some(cursor) = branch.unread.pop() else {
                if let Some(&child) = branch.children.front() {
                    path.push(child);
                } else if let (Some(_), Some(&parent)) = (path.pop(), path.last()) {
                    self.branches[parent].children.pop_front();
                }
                continue;
            };
            let (key, next) = cursor.read(self.view)?;
            branch.unread.extend(next);
            let Some(key) = key else { continue };
            let below = if cursor.of_subkeys { Vec::new() } else { self.visited.enter(self.view, key)? };
            if !below.is_empty() {
                // Keys that enroll each other can make a path of any length.
                self.add(path[(path.len() - 1).min(MAX_CHAIN + 1)], below);
            }
            if wanted(key)? {
                for above in &path[..path.len() - 1] {
                    self.branches[*above].children.rotate_left(1);
                }
                return Ok(Some(key));
            }
        }
        Ok(None)
    }
}
