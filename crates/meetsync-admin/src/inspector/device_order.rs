//! Finds the keys for one page of the list of devices. That is sorted by scope, and an admin enrolls only within its
//! own, so most admins need not be read.

use std::collections::{BinaryHeap, HashSet};

use itertools::Itertools;
use meetsync::fact::{Enrollment, Key, Label, Role, Scope};
use meetsync::{CallerError, Error};

use super::walk::{Visitor, overlap};
use super::{Inspector, MAX_LIST_ENTRIES, Page};

type Place = (Scope, Role, Option<Label>);

/// All the keys of the scopes that the page touches, and the key after it, each with the scope that it is listed under.
/// Also says whether all were read.
pub fn around(inspector: &Inspector, page: &Page<Key>) -> Result<(Vec<(Scope, Key)>, bool), Error> {
    let (seen, found, nearest) = Default::default();
    let mut window =
        Window { inspector, page, admits: page.key_filter(), first: Scope::ALL, seen, found, nearest };
    if let Some(from) = &page.from {
        window.first = window.place_of(from)?.ok_or(CallerError::UnknownCursor)?.0;
    }
    inspector.roots().iter().try_for_each(|root| window.add(*root))?;
    let is_all_read = inspector.walk(&mut window, MAX_LIST_ENTRIES)?;
    let found =
        std::mem::take(&mut window.found).into_iter().filter(|((scope, ..), _)| !window.ends_before(scope));
    Ok((found.sorted().map(|((scope, ..), key)| (scope, key)).collect(), is_all_read))
}

struct Window<'a, F> {
    inspector: &'a Inspector<'a>,
    page: &'a Page<Key>,
    admits: F,
    /// The scope of the page's first key.
    first: Scope,
    seen: HashSet<Key>,
    found: Vec<(Place, Key)>,
    /// The scopes of the nearest keys beyond `first`: at most one more than fit in the page.
    nearest: BinaryHeap<Scope>,
}

impl<F: Fn(&Scope, Option<&Label>) -> bool> Window<'_, F> {
    /// A key is listed once, by the enrollment that sorts first.
    fn place_of(&self, key: &Key) -> Result<Option<Place>, Error> {
        let as_root = self.inspector.roots().contains(key).then_some((Scope::ALL, Role::Admin, None));
        let place = |one: &Enrollment| (one.scope.clone(), one.role, one.label.clone());
        let links = self.inspector.trust.view().enrollments(key)?.take(MAX_LIST_ENTRIES);
        Ok(links.process_results(|links| {
            let enrolled =
                links.map(|link| place(link.enrollment())).take_while(|(_, role, _)| *role != Role::Subkey);
            enrolled.chain(as_root).filter(|(scope, _, label)| (self.admits)(scope, label.as_ref())).min()
        })?)
    }

    fn ends_before(&self, scope: &Scope) -> bool {
        self.nearest.len() > self.page.limit && self.nearest.peek() < Some(scope)
    }

    fn add(&mut self, key: Key) -> Result<(), Error> {
        if self.seen.insert(key)
            && let Some(place) = self.place_of(&key)?.filter(|place| place.0 >= self.first)
        {
            self.nearest.extend((place.0 > self.first).then(|| place.0.clone()));
            if self.nearest.len() > self.page.limit.saturating_add(1) {
                self.nearest.pop();
            }
            self.found.push((place, key));
        }
        Ok(())
    }
}

impl<F: Fn(&Scope, Option<&Label>) -> bool> Visitor for Window<'_, F> {
    fn visit(&mut self, Enrollment { key, scope, label, .. }: &Enrollment) -> Result<(), Error> {
        let is_near = *scope >= self.first && !self.ends_before(scope);
        if is_near && (self.admits)(scope, label.as_ref()) { self.add(*key) } else { Ok(()) }
    }

    fn wants_below(&self, scope: &Scope) -> bool {
        let reaches_first = *scope >= self.first || self.first.as_str().starts_with(scope.as_str());
        overlap(&self.page.scope, scope) && reaches_first && !self.ends_before(scope)
    }
}
