//! The judge can fail: made-up meetings and answers, on both sides of each rule.

mod answers;
mod meetings;

use tempfile::TempDir;

use crate::catalog::{FactSet, KeyRef, set_of};
use crate::scenario::{Header, Scenario};
use crate::script::{Action, Script};
use crate::world::Cache;

/// The admins are `d0`, `d4`, `d8` and `d12`, all under `c0`. Each enrolled the next three devices.
const SCENARIO: &str = r#"{"scenario": "judge", "world": {"regions": 1, "teams": 4, "team_size": 4, "facts": 100}, "nodes": 16}
{"do": "flood", "by": "d4", "count": 3, "shape": "enrollments", "to": "d1"}
{"do": "revoke", "by": "c0", "key": "d4", "name": "flooder revoked"}
{"do": "enroll", "by": "d4", "key": "shared", "role": "device", "name": "under the flooder"}
{"do": "enroll", "by": "d12", "key": "shared", "role": "device", "name": "second sponsor"}
{"do": "revoke", "by": "d4", "key": "shared", "name": "shared revoked"}
{"do": "revoke", "by": "d4", "key": "shared", "name": "shared revoked again"}
{"do": "revoke", "by": "d4", "key": "d5", "name": "d5 revoked"}
{"do": "enroll", "by": "d8", "key": "spare", "role": "device", "name": "by the thief"}
{"do": "revoke", "by": "c0", "key": "spare", "name": "spare revoked from above"}
{"do": "revoke", "by": "c0", "key": "d8", "name": "thief revoked"}
{"do": "revoke", "by": "d0", "key": "d1", "name": "listener revoked"}
{"do": "revoke", "by": "d12", "key": "d13", "name": "d13 revoked"}
{"do": "enroll", "by": "d13", "key": "app", "role": "subkey", "name": "subkey"}
{"do": "enroll", "by": "c0", "key": "standby", "role": "admin", "scope": "r0/t3", "name": "standby admin"}
{"do": "revoke", "by": "d13", "key": "app", "name": "subkey revoked"}
{"do": "enroll", "by": "d2", "key": "d12", "role": "subkey", "name": "admin as subkey"}
{"do": "revoke", "by": "d2", "key": "d12", "enrollment": "admin as subkey", "name": "admin revoked as subkey"}
{"do": "roster", "by": "d12", "team": 3, "version": 1, "members": ["d12", "d14"], "name": "version 1"}
{"do": "roster", "by": "d12", "team": 3, "version": 2, "members": ["d14"], "name": "version 2"}"#;

struct Judge {
    script: Script,
    _cache: TempDir,
}

impl Judge {
    fn new() -> Self {
        Self::with(|_| {})
    }

    /// With these devices keeping only team 3.
    fn with_partial(names: &[&str]) -> Self {
        Self::with(|header| {
            _ = header.keep.insert("r0/t3".into(), names.iter().map(|&name| name.into()).collect())
        })
    }

    fn with(change: impl FnOnce(&mut Header)) -> Self {
        Self::of(SCENARIO, change)
    }

    fn of(scenario: &str, change: impl FnOnce(&mut Header)) -> Self {
        let cache = TempDir::new().unwrap();
        let mut scenario = Scenario::parse(scenario).unwrap();
        change(&mut scenario.header);
        let mut script = Script::outline(&scenario, 1.0).unwrap();
        script.sign(&Cache::at(cache.path()).unwrap(), None).unwrap();
        Self { script, _cache: cache }
    }

    fn device(&self, number: usize) -> KeyRef {
        self.script.nodes[number]
    }

    fn facts(&self, names: &[&str]) -> FactSet {
        let named = |name: &&str| {
            self.script.steps.iter().find_map(|step| match &step.action {
                Action::Flood { facts, .. } if *name == "flood" => Some(set_of(facts.clone())),
                Action::Give { facts, .. } if facts[0].0 == *name => Some([facts[0].1].into()),
                Action::Give { facts, .. } if name.strip_prefix("notice: ") == Some(&facts[0].0) => {
                    Some([self.script.catalog.with_notice(facts[0].1).nth(1)?].into())
                }
                _ => None,
            })
        };
        names.iter().flat_map(|name| named(name).unwrap()).collect()
    }

    fn world_and(&self, names: &[&str]) -> FactSet {
        set_of(0..self.script.world.end) | self.facts(names)
    }
}
