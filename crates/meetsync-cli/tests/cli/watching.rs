//! Events and metrics, read as a plain HTTP client reads them.

use std::io::{BufRead, BufReader, Lines, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use meetsync_cli::Config;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Device, STALE};

/// HTTP/1.0, so that a stream comes without chunks. The timeout only keeps a failure from hanging.
fn get(device: &Device, target: &str, headers: &str) -> BufReader<UnixStream> {
    let mut stream = device.folder().connect().unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    write!(stream, "GET {target} HTTP/1.0\r\n{headers}\r\n").unwrap();
    BufReader::new(stream)
}

pub fn page(device: &Device, target: &str) -> String {
    let mut text = String::new();
    get(device, target, "").read_to_string(&mut text).unwrap();
    text
}

pub struct Events(Lines<BufReader<UnixStream>>);

impl Events {
    pub fn open(device: &Device, headers: &str) -> Self {
        Self(get(device, "/v1/events", headers).lines())
    }

    fn field(&mut self, name: &str) -> Option<String> {
        self.0.find_map(|line| line.unwrap().strip_prefix(name).map(|value| value.trim().to_owned()))
    }

    pub fn next(&mut self) -> Value {
        serde_json::from_str(&self.field("data:").unwrap()).unwrap()
    }
}

#[test]
fn the_stream_tells_of_rosters_conflicts_and_revocations_and_resumes_after_a_restart() {
    let root = Device::founder();
    let (phone, daemon) = (root.member(), root.serve());
    let mut events = Events::open(&root, "");
    assert_eq!(events.next(), json!({"event": "stale", "why": {"reason": "just_started"}}));

    root.ok(&["roster", "sign", "team", &phone.key(), "--version", "1", "--even-if-stale"]);
    assert_eq!(events.next()["event"], "roster_changed");
    root.client().add_facts(&[root.forge_roster(1)]).unwrap();
    assert_eq!(events.next(), json!({"event": "roster_conflict", "team": "team", "version": 1}));
    let id = events.field("id:").unwrap();
    assert!(daemon.signal(Signal::TERM).success());
    assert_eq!(events.field("data:"), None, "the stream ends with the daemon");

    root.ok(&["revoke", &phone.key(), "--yes"]);
    let _daemon = root.serve();
    let missed = Events::open(&root, &format!("Last-Event-ID: {id}\r\n")).next();
    assert_eq!((&missed["event"], &missed["key"]), (&json!("key_revoked"), &json!(phone.key())));
    assert!(page(&root, "/v1/events?after=99999999").contains("unknown_cursor"));
}

#[test]
fn going_stale_is_told_though_nothing_happens() {
    let root = Device::founder();
    let phone = root.member();
    phone.configure(Config { stale_after: Duration::from_secs(3), ..Config::default() });
    let (hub, _daemon) = (root.serve(), phone.serve());
    let mut events = Events::open(&phone, "");
    assert_eq!(events.next()["why"]["reason"], "not_caught_up");
    phone.meet(&hub);
    while events.next()["why"]["reason"] != "expired" {}
    phone.expect(STALE, &["check", &root.key()]);
}

#[test]
fn metrics_and_past_meetings_follow_what_happened() {
    let root = Device::founder();
    let phone = root.member();
    let (hub, _daemon) = (root.serve(), phone.serve());
    let has = |line: &str| {
        let metrics = page(&phone, "/v1/metrics");
        assert!(metrics.lines().any(|other| other == line), "no {line} in {metrics}");
    };
    phone.expect(STALE, &["check", &root.key()]);
    has("meetsync_stale 1");
    has(r#"meetsync_request_seconds_count{route="/v1/trusted",status="503"} 1"#);

    root.client().add_facts(&[root.forge_roster(1), root.forge_roster(2)]).unwrap();
    phone.meet(&hub);
    has("meetsync_stale 0");
    has("meetsync_facts 4");
    has(r#"meetsync_meetings_total{side="dialer",outcome="complete"} 1"#);
    has(r#"meetsync_meeting_facts_total{direction="received"} 2"#);

    phone.meet(&hub);
    let past = phone.client().past_meetings().unwrap().meetings;
    assert_eq!(past.iter().map(|past| past.meeting.report.facts_received).collect::<Vec<_>>(), [0, 2]);
}

#[test]
fn metrics_are_in_the_format_of_the_textfile_collector_unless_openmetrics_is_asked_for() {
    let root = Device::founder();
    let _daemon = root.serve();
    assert!(page(&root, "/v1/metrics").contains("\n# TYPE meetsync_unproved_calls_total counter\n"));
    let mut open = String::new();
    get(&root, "/v1/metrics", "Accept: application/openmetrics-text;version=1.0.0,*/*;q=0.1\r\n")
        .read_to_string(&mut open)
        .unwrap();
    assert!(open.contains("\n# TYPE meetsync_unproved_calls counter\n") && open.ends_with("# EOF\n"));
}
