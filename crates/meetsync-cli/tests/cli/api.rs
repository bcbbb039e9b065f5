//! The local API, as `docs/api.md` promises it.

use std::io::{Read, Write};
use std::time::Duration;

use meetsync::fact::{Fact, file};
use meetsync_cli::api::{ErrorCode, Fate, MAX_BODY_BYTES, MAX_FACTS};
use serde_json::{Value, json};

use crate::bad_input::bad_facts;
use crate::harness::*;

/// A request made by hand, so that the client and the daemon cannot share a mistake.
fn http(device: &Device, method_and_target: &str, body: &str) -> (u16, Value) {
    let mut stream = device.folder().connect().unwrap();
    let headers = format!("Host: x\r\nConnection: close\r\nContent-Length: {}", body.len());
    // In one write, since the daemon may refuse the head and hang up before a second.
    stream.write_all(format!("{method_and_target} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    (
        response[9..12].parse().unwrap(),
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap(),
    )
}

#[test]
fn json_facts_each_get_a_result() {
    let root = Device::founder();
    let (bad, good, _daemon) = (bad_facts(&root), root.forge_roster(1), root.serve());
    let facts = bad.iter().map(|(_, bytes)| hex::encode(bytes)).chain(["not hex".into(), hex::encode(&good)]);
    let (status, added) =
        http(&root, "POST /v1/facts", &json!({ "facts": facts.collect::<Vec<_>>() }).to_string());
    assert_eq!(status, 200);
    for (index, code) in bad.iter().map(|(code, _)| *code).chain(["malformed"]).enumerate() {
        assert_eq!([&added["results"][index]["result"], &added["results"][index]["code"]], ["refused", code]);
    }
    assert_eq!(added["results"][bad.len() + 1], json!({ "id": good.id(), "result": "stored" }));
    assert_eq!(http(&root, &format!("GET /v1/facts/{}", good.id()), "").1["bytes"], hex::encode(&good));
}

#[test]
fn every_failure_has_a_status_and_a_code() {
    let root = Device::founder();
    let (key, _daemon) = (root.key(), root.serve());
    let too_many = json!({ "facts": vec![""; MAX_FACTS + 2] }).to_string();
    for (request, body, status, code) in [
        (format!("GET /v1/trusted?key={key}"), "", 503, "stale"),
        (format!("GET /v1/allowed?key={key}&team=a/b"), "", 503, "stale"),
        ("GET /v1/roster?team=a".into(), "", 503, "stale"),
        ("POST /v1/rosters".into(), r#"{"team":"a","members":[]}"#, 503, "stale"),
        // A team that was ignored would turn a no into a yes.
        (format!("GET /v1/trusted?key={key}&team=a"), "", 400, "bad_request"),
        ("GET /v1/trusted?key=%ff".into(), "", 400, "bad_request"),
        ("GET /v1/facts/%ff".into(), "", 400, "bad_request"),
        ("GET /v1/conflicts?from=x".into(), "", 400, "bad_request"),
        ("POST /v1/facts".into(), &"[".repeat(100_000), 400, "bad_request"),
        ("POST /v1/snapshots".into(), r#"{"path":"relative"}"#, 400, "bad_request"),
        (format!("GET /v1/facts/{key}"), "", 404, "not_found"),
        ("GET /v1/audit".into(), "", 404, "no_such_endpoint"),
        ("GET /".into(), "", 404, "no_such_endpoint"),
        (format!("GET /v1/arrivals?after={0}&wait_ms={0}&limit={0}", u64::MAX), "", 410, "unknown_cursor"),
        ("POST /v1/facts".into(), &too_many, 413, "too_large"),
    ] {
        let (got, error) = http(&root, &request, body);
        assert_eq!((got, &error["error"]["code"]), (status, &json!(code)), "{request}");
    }
    let mut client = root.client();
    for zeros in [2 * MAX_BODY_BYTES, 4 * (MAX_FACTS + 1)] {
        assert_eq!(client.add_file(&vec![0; zeros]).unwrap_err().code(), Some(ErrorCode::TooLarge));
    }
    assert_eq!(client.status().unwrap().device.facts, 1);
}

#[test]
fn arrivals_come_in_order_in_pages_and_wake_a_waiting_client() {
    let root = Device::founder();
    let (phone, hub) = (root.member(), root.serve());
    let _daemon = phone.serve();
    let mut watcher = phone.client();
    let start = watcher.status().unwrap().device.cursor;
    assert_eq!(watcher.arrivals(start, Duration::from_millis(10)).unwrap().ids, []);

    let waiting = std::thread::spawn(move || watcher.arrivals(start, Duration::from_secs(600)).unwrap());
    let first = root.forge_roster(0);
    root.client().add_facts(&[&first]).unwrap();
    phone.meet(&hub);
    let woken = waiting.join().unwrap();
    assert_eq!(woken.ids, [first.id()]);

    let (mut client, mut cursor, mut seen) = (phone.client(), woken.next, Vec::new());
    let facts: Vec<_> = (1..=5000).map(|version| root.forge_roster(version)).collect();
    assert!(client.add_file(&file::encode(&facts)).unwrap().iter().all(|result| result.fate == Fate::Stored));
    while let page = client.arrivals(cursor, Duration::ZERO).unwrap()
        && !page.ids.is_empty()
    {
        assert!(page.ids.len() < facts.len());
        seen.extend(page.ids);
        cursor = page.next;
    }
    assert_eq!(seen, facts.iter().map(Fact::id).collect::<Vec<_>>());
}

#[test]
fn a_client_outlives_a_restart_of_the_daemon() {
    let root = Device::founder();
    let (mut client, daemon) = (root.client(), root.serve());
    client.status().unwrap();
    drop(daemon);
    let _daemon = root.serve();
    client.status().unwrap();
}

#[test]
fn an_argument_is_refused_where_the_endpoint_takes_none() {
    let root = Device::founder();
    let _daemon = root.serve();
    let roster = r#"{"team": "t", "members": [], "even_if_stale": true}"#;
    for (target, body) in [
        ("POST /v1/compaction", r#"{"dry_run": true}"#),
        ("POST /v1/compaction?dry_run=true", ""),
        ("POST /v1/audit", "dry_run"),
        ("POST /v1/rosters?version=9", roster),
        ("GET /v1/status?x=1", ""),
        (&format!("GET /v1/trusted?key={}", root.key()), r#"{"team": "t"}"#),
    ] {
        let (status, response) = http(&root, target, body);
        assert_eq!((status, &response["error"]["code"]), (400, &"bad_request".into()), "{target}");
    }
    for body in ["", "{}", "null"] {
        assert_eq!(http(&root, "POST /v1/compaction?", body).0, 200);
    }
}

#[test]
fn a_file_that_is_checked_ahead_is_not_stored_and_is_judged_when_it_is_added() {
    let root = Device::founder();
    let _daemon = root.serve();
    let (mut client, [first, second, third]) = (root.client(), [1, 2, 3].map(|it| root.forge_roster(it)));
    let mut forged = third.bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    let ahead = file::encode([first.bytes(), &forged, second.bytes()]);
    client.check_file_ahead(&ahead).unwrap();
    assert_eq!(client.status().unwrap().device.facts, 1);

    assert_eq!(client.add_file(&file::encode([&first])).unwrap().len(), 1);
    assert_eq!(client.status().unwrap().device.facts, 2);
    let fates: Vec<_> = client.add_file(&ahead).unwrap().into_iter().map(|result| result.fate).collect();
    assert!(matches!(fates[..], [Fate::AlreadyHeld, Fate::Refused { .. }, Fate::Stored]), "{fates:?}");
    assert_eq!(client.status().unwrap().device.facts, 3);
}
