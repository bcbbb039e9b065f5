//! The description of the API, as served and as committed.

use serde_json::Value;

use crate::harness::Device;

const COMMITTED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");

fn served() -> Value {
    let root = Device::founder();
    let _daemon = root.serve();
    root.client().openapi().unwrap()
}

#[test]
fn the_committed_description_is_current() {
    let served = served();
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(COMMITTED, format!("{served:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_slice(&std::fs::read(COMMITTED).unwrap()).unwrap();
    assert!(
        committed == served,
        "docs/openapi.json is out of date; run `UPDATE_OPENAPI=1 cargo test -p meetsync-cli openapi`"
    );
}

#[test]
fn every_schema_that_is_named_is_described() {
    let served = served();
    let text = served.to_string();
    let named: Vec<_> = text.split('"').filter_map(|word| word.strip_prefix("#/")).collect();
    assert!(!named.is_empty());
    for name in named {
        assert!(served.pointer(&format!("/{name}")).is_some(), "{name} is missing");
    }
}
