//! Who can reach the console, and what it finds. `tests/browser` tests the page itself.

use std::io::{Read, Write};
use std::net::TcpStream;

use meetsync::fact::{Role, SecretKey, Signer};
use serde_json::{Value, json};

use crate::harness::{Device, eventually, text};

struct Link {
    host: String,
    token: String,
}

impl Link {
    fn open(device: &Device, options: &[&str]) -> Self {
        let url = text(&device.ok(&[&["console"], options].concat())["url"]);
        let (host, token) = url.strip_prefix("http://").unwrap().split_once("/#token=").unwrap();
        Self { host: host.into(), token: token.into() }
    }

    fn send(&self, request: &str, headers: &[(&str, &str)], body: &str) -> String {
        let headers: String = headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
        let length = body.len();
        let whole = format!(
            "{request} HTTP/1.1\r\n{headers}connection: close\r\ncontent-length: {length}\r\n\r\n{body}"
        );
        let mut stream = TcpStream::connect(&self.host).unwrap();
        stream.write_all(whole.as_bytes()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    fn as_owner(&self, request: &str, body: &str) -> String {
        self.send(
            request,
            &[("host", &self.host), ("authorization", &format!("Bearer {}", self.token))],
            body,
        )
    }
}

fn status(response: String) -> String {
    response[9..12].to_owned()
}

#[test]
fn only_the_page_with_the_secret_may_revoke() {
    let root = Device::founder();
    let (phone, _daemon) = (root.member(), root.serve());
    let link = Link::open(&root, &[]);
    assert!(link.host.starts_with("127.0.0.1:"));
    let (right, wrong) = (format!("Bearer {}", link.token), format!("Bearer {}", "0".repeat(32)));
    let (host, token) = (("host", &*link.host), ("authorization", &*right));
    let (revoke, body) = ("POST /v1/revocations", format!(r#"{{"key": "{}"}}"#, phone.key()));
    for headers in [
        &[host][..],
        &[token],
        &[host, ("authorization", "Bearer ")],
        &[host, ("authorization", &wrong)],
        &[host, ("authorization", &right[..right.len() - 1])],
        &[("host", &link.host.replace("127.0.0.1", "rebound.example")), token],
        &[host, token, ("origin", "http://127.0.0.1:1")],
        &[host, token, ("origin", "null")],
    ] {
        assert_eq!(status(link.send(revoke, headers, &body)), "403", "{headers:?}");
        assert_eq!(status(link.send("GET /v1/status", headers, "")), "403", "{headers:?}");
    }
    let standing = || root.client().search(&phone.key()).unwrap().keys[0].standing;
    assert_eq!(standing(), meetsync::Standing::Trusted);
    assert_eq!(status(link.as_owner(revoke, &body)), "200");
    assert_eq!(standing(), meetsync::Standing::Revoked);
}

#[test]
fn the_secret_opens_no_more_of_the_api_than_the_page_needs() {
    let root = Device::founder();
    let _daemon = root.serve();
    let link = Link::open(&root, &[]);
    let description = root.client().openapi().unwrap();
    let paths = description["paths"].as_object().unwrap().iter();
    let requests = paths.flat_map(|(path, methods)| {
        methods.as_object().unwrap().keys().map(move |method| format!("{} {path}", method.to_uppercase()))
    });
    let open =
        requests.filter(|request| !request.starts_with("GET") && status(link.as_owner(request, "")) != "403");
    assert_eq!(
        open.collect::<Vec<_>>(),
        [
            "POST /v1/earlier-keys",
            "POST /v1/revocations",
            "POST /v1/rosters",
            "POST /v1/summaries",
            "POST /v1/urgent-export"
        ]
    );
    // A ticket is never taken for the name of a file, or for an option.
    let key_file = root.dir.join("secret.key");
    for ticket in [key_file.to_str().unwrap(), "--help"] {
        let body = serde_json::json!({ "action": "cosign", "ticket": ticket }).to_string();
        assert!(
            link.as_owner("POST /console/run", &body).contains("this needs the `meetsync-petition:` text")
        );
    }
    let petition = format!(r#"{{"action": "petition", "key": "{}"}}"#, root.key());
    assert!(link.as_owner("POST /console/run", &petition).contains("unconfirmed"));
    assert_eq!(status(link.as_owner("GET /../secret.key", "")), "403");

    let page = link.send("GET /", &[("host", &link.host)], "");
    assert!(page.contains("default-src 'none'") && page.contains("frame-ancestors 'none'"));
    assert!(!page.contains(&link.token) && !page.contains(&root.key()));
}

#[test]
fn a_link_ends_when_it_is_replaced_or_closed_or_its_time_is_up() {
    let root = Device::founder();
    assert_eq!(root.error(&["console"]), "no_answer");
    let _daemon = root.serve();
    // Another test may have taken the port since, so it is the secret that must no longer work.
    let works = |link: &Link| {
        let Ok(mut stream) = TcpStream::connect(&link.host) else { return false };
        let request = format!(
            "GET /v1/status HTTP/1.1\r\nhost: {}\r\nauthorization: Bearer {}\r\n\r\n",
            link.host, link.token
        );
        let mut start = [0; 12];
        stream.write_all(request.as_bytes()).and_then(|()| stream.read_exact(&mut start)).is_ok()
            && start.ends_with(b"200")
    };
    let (first, second) = (Link::open(&root, &[]), Link::open(&root, &[]));
    assert!(!works(&first) && works(&second) && first.token != second.token);

    let mut stream = TcpStream::connect(&second.host).unwrap();
    write!(
        stream,
        "GET /v1/events HTTP/1.1\r\nhost: {}\r\nauthorization: Bearer {}\r\n\r\n",
        second.host, second.token
    )
    .unwrap();
    stream.read_exact(&mut [0; 12]).unwrap();
    root.ok(&["console", "--close"]);
    assert!(!works(&second));
    stream.read_to_end(&mut Vec::new()).expect("an open stream ends too");

    let brief = Link::open(&root, &["--for", "1s"]);
    eventually(|| !works(&brief));
}

#[test]
fn strangers_who_hold_connections_open_do_not_keep_the_owner_out() {
    let root = Device::founder();
    let _daemon = root.serve();
    let link = Link::open(&root, &[]);
    let strangers: Vec<_> = (0..100).map(|_| TcpStream::connect(&link.host).unwrap()).collect();
    assert_eq!(status(link.as_owner("GET /v1/status", "")), "200");
    assert_eq!((&strangers[0]).read(&mut [0]).unwrap(), 0, "the oldest was put out");
}

#[test]
fn search_finds_keys_by_their_start_and_teams_by_any_part() {
    let root = Device::founder();
    let _daemon = root.serve();
    let secrets: Vec<_> = (0..100).map(|seed| SecretKey::from_seed([seed; 32])).collect();
    let enrollments: Vec<_> =
        secrets.iter().map(|secret| root.forge_enrollment(secret, Role::Device)).collect();
    let mut client = root.client();
    client.add_facts(&enrollments).unwrap();
    let mut keys: Vec<_> =
        secrets.iter().map(|secret| secret.key().to_string()).chain([root.key()]).collect();
    keys.sort();
    for start in keys.iter().flat_map(|key| [1, 2, 3, 17, 64].map(|length| &key[..length])) {
        let found = client.search(&start.to_uppercase()).unwrap();
        let mut found: Vec<_> = found.keys.iter().map(|found| found.key.to_string()).collect();
        found.sort();
        assert!(found.iter().eq(keys.iter().filter(|key| key.starts_with(start))), "{start}");
    }
    assert!(client.search("").unwrap().more);

    for team in ["east/north-pier", "north/water", "northern", "south/water"] {
        root.ok(&["roster", "sign", team, "--empty", "--even-if-stale"]);
    }
    let mut teams =
        |text| client.search(text).unwrap().teams.iter().map(ToString::to_string).collect::<Vec<_>>();
    assert_eq!(teams("north"), ["north/water", "northern", "east/north-pier"]);
    assert_eq!(teams("north/"), ["north/water"]);
    assert_eq!(teams("/wa"), ["north/water", "south/water"]);
    assert!(teams("<é>").is_empty());
}

#[test]
fn of_eight_edits_at_once_every_one_that_succeeds_is_in_force() {
    let root = Device::founder();
    let _daemon = root.serve();
    let link = Link::open(&root, &[]);
    let keys: [_; 8] = std::array::from_fn(|n| SecretKey::from_seed([n as u8; 32]).key().to_string());
    let read = || {
        let response = link.as_owner("GET /v1/team?team=t", "");
        serde_json::from_str::<Value>(response.split_once("\r\n\r\n").unwrap().1).unwrap()
    };
    let sign = |basis: &Value, members: Vec<&Value>| {
        let body = json!({ "team": "t", "basis": basis, "members": members, "even_if_stale": true });
        status(link.as_owner("POST /v1/rosters", &body.to_string()))
    };
    let keys = keys.map(Value::from);
    for _ in 0..10 {
        assert_eq!(sign(&read()["basis"], keys.iter().collect()), "200");
        let remove = |key| {
            let view = read();
            let members = view["roster"]["members"].as_array().unwrap();
            sign(&view["basis"], members.iter().filter(|one| *one != key).collect())
        };
        let outcomes = std::thread::scope(|scope| {
            keys.each_ref().map(|key| scope.spawn(move || remove(key))).map(|one| one.join().unwrap())
        });
        let view = read();
        let is_listed = |key| view["roster"]["members"].as_array().unwrap().contains(key);
        assert_eq!(outcomes, keys.each_ref().map(|key| if is_listed(key) { "409" } else { "200" }));
        assert!(outcomes.contains(&"200".into()) && view["conflicts"] == json!([]));
    }
}
