//! The conflicts to raise an alarm about. A thief can fill any page with conflicts in teams of its own making, but
//! their names all lie in its scope. So what lies beyond the first page is sampled scope by scope.

use std::collections::VecDeque;

use meetsync::Error;
use meetsync::fact::Scope;
use meetsync::trust::ConflictCursor;

use super::Inspector;
use crate::ConflictPage;

/// Enough for each of the regions, and then for some of their teams.
const MAX_SAMPLES: usize = 64;

impl Inspector<'_> {
    /// The first page of the unsettled conflicts, and one from each scope beyond it, the widest scopes first. The
    /// cursor is that of the first page.
    pub fn flagged_conflicts(&self, limit: usize) -> Result<ConflictPage, Error> {
        let mut page = self.unsettled_conflicts(None, None, limit)?;
        let mut scopes = VecDeque::from_iter(page.next.clone().map(|from| (Scope::ALL, from)));
        for _ in 0..MAX_SAMPLES {
            let Some((scope, from)) = scopes.pop_front() else { break };
            let Some(found) = self.unsettled_conflicts(None, Some(&from), 1)?.conflicts.pop() else {
                continue;
            };
            let at = found.cursor();
            if !scope.holds(&at.team) {
                continue;
            }
            let part = at.team.and_above().nth(scope.segments() + 1).filter(|part| *part != at.team);
            let next = match part {
                Some(part) => {
                    let next = first_after(&format!("{part}/~"));
                    scopes.push_back((part, at));
                    next
                }
                None => first_after(at.team.as_str()),
            };
            if let Some(team) = next {
                scopes.push_front((scope, ConflictCursor { team, version: u64::MAX }));
            }
            page.conflicts
                .extend(Some(found).filter(|new| page.conflicts.iter().all(|old| old.team != new.team)));
        }
        page.conflicts.sort_by(|a, b| a.team.cmp(&b.team));
        Ok(page)
    }
}

/// The first name of a team that sorts after `name`.
fn first_after(name: &str) -> Option<Scope> {
    let ends = || ["-".into(), "/-".into()].into_iter().chain(('0'..='z').map(String::from));
    let names =
        (0..=name.len()).rev().flat_map(|kept| ends().map(move |end| format!("{}{end}", &name[..kept])));
    names.filter(|later| later.as_str() > name).find_map(|later| later.parse().ok())
}

#[cfg(test)]
mod tests {
    use meetsync::fact::limits::MAX_SCOPE_BYTES;

    use super::*;

    #[test]
    fn no_name_ends_the_search_but_the_last() {
        let after = |name: &str| first_after(name).map(|team| team.to_string());
        assert_eq!(after("east/t1").unwrap(), "east/t1-");
        assert_eq!(after("east/t1/~").unwrap(), "east/t10");
        assert_eq!(after(&format!("{:z<MAX_SCOPE_BYTES$}", "east/")).unwrap(), "east0");
        assert_eq!(after(&"z".repeat(MAX_SCOPE_BYTES)), None);
    }
}
