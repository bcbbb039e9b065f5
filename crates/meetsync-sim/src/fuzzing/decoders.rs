//! Decoders that need no device. Whatever one accepts must encode back to the same.

use meetsync::Credentials;
use meetsync::fact::{self, Fact, Key, Label, Scope, file};
use meetsync::store::sums::{Counts, Digest, Sketch, Sum, Totals};
use meetsync_admin::bundle;
use meetsync_testkit::members_secret;

use super::fixture::FIXTURE;
use crate::link::wire;
use crate::world::genesis::GENESIS;

/// As a fact, as a fact file, as credentials, and as the text of a scope, a label or a key.
pub fn fact(input: &[u8]) {
    if let Ok(entries) = file::entries(input).collect::<Result<Vec<_>, _>>() {
        assert_eq!(file::encode(&entries), input);
    }
    for bytes in file::entries(input).flatten().chain([input]) {
        let Ok(fact) = Fact::decode(bytes) else { continue };
        let again = Fact::assemble(fact.statement().clone(), &fact.signature());
        assert_eq!(again.as_ref().map(Fact::bytes), Ok(bytes), "a fact has a second encoding");
        let is_genuine = fact == GENESIS.charter || FIXTURE.registry.find(bytes).is_some();
        assert_eq!(fact::verify(GENESIS.charter.id(), &[fact])[0].is_ok(), is_genuine);
    }
    assert!(Credentials::decode(input).ok().is_none_or(|credentials| *credentials.encode() == input));
    if let Ok(text) = str::from_utf8(input) {
        assert!(text.parse::<Label>().ok().is_none_or(|label| !label.to_string().contains(char::is_control)));
        assert!(text.parse::<Scope>().ok().is_none_or(|scope| scope.as_str() == text));
        assert!(text.parse::<Key>().ok().is_none_or(|key| key.to_string().eq_ignore_ascii_case(text)));
    }
}

pub fn fact_seeds() -> Vec<Vec<u8>> {
    let facts =
        FIXTURE.news.iter().chain(&FIXTURE.held).chain([&GENESIS.charter]).map(|fact| fact.bytes().to_vec());
    let key = GENESIS.charter.author().to_string().into_bytes();
    let (charter, members_secret) = (GENESIS.charter.clone(), Some(members_secret()));
    let credentials =
        Credentials { charter, chain: GENESIS.member("phone-a1").chain.clone(), members_secret };
    facts
        .chain([
            file::encode(&FIXTURE.held[..3]),
            credentials.encode().to_vec(),
            b"north/team-17".to_vec(),
            key,
        ])
        .collect()
}

/// As it is, and as the one part of a bundle with a good checksum.
pub fn bundle(input: &[u8]) {
    let length = (input.len() as u32).to_le_bytes();
    let wrapped =
        [&bundle::MAGIC[..], &length, input, &blake3::hash(input).as_bytes()[..4], &[0; 4]].concat();
    for bytes in [input, &wrapped] {
        let Ok(mut reader) = bundle::Reader::new(bytes) else { continue };
        let Ok(parts) = reader.by_ref().collect::<Result<Vec<_>, _>>() else { continue };
        let entries = parts.iter().map(|part| file::entries(part).collect::<Result<Vec<_>, _>>());
        let Ok(parts) = entries.collect::<Result<Vec<_>, _>>() else { continue };
        let mut writer = bundle::Writer::new(Vec::new()).expect("memory takes any write");
        parts.iter().try_for_each(|part| writer.part(part)).expect("what was read can be written");
        let again = match reader.attestation() {
            Some((contents, attestation)) => {
                assert_eq!(contents, writer.contents());
                writer.finish_with(&attestation)
            }
            None => writer.finish(),
        };
        assert!(bytes.starts_with(&again.expect("memory takes any write")), "a bundle has a second encoding");
    }
}

pub fn bundle_seeds() -> Vec<Vec<u8>> {
    let mut writer = bundle::Writer::new(Vec::new()).expect("memory takes any write");
    FIXTURE.held[..4].chunks(2).try_for_each(|part| writer.part(part)).expect("they are small");
    vec![
        writer.finish_with(&[7; bundle::ATTESTATION_BYTES]).expect("memory takes any write"),
        file::encode(&FIXTURE.held[..2]),
    ]
}

pub fn message(input: &[u8]) {
    if let Some(message) = wire::decode(input) {
        let bytes = wire::encode(&message);
        assert!(bytes.len() <= input.len());
        assert_eq!(wire::decode(&bytes).as_ref().map(wire::encode), Some(bytes));
    }
}

pub fn sums(input: &[u8]) {
    fn decode<S: Sum>(input: &[u8]) -> Option<S> {
        S::from_bytes(input).inspect(|sum| assert!(input.starts_with(&sum.to_bytes())))
    }
    decode::<Counts>(input);
    decode::<Digest>(input);
    if let Some(sketch) = decode::<Sketch>(input) {
        let cells = sketch.cells();
        assert!(sketch.decode().is_none_or(|ids| ids.len() <= cells));
    }
}

pub fn sum_seeds() -> Vec<Vec<u8>> {
    let mut totals = Totals { sketch: Sketch::empty(64), ..Totals::default() };
    let mut seeds = Vec::new();
    for fact in &FIXTURE.held[..12] {
        totals.insert(&fact.id());
        seeds.push(totals.sketch.to_bytes());
    }
    seeds.into_iter().chain([totals.counts.to_bytes(), totals.digest.to_bytes()]).collect()
}
