//! Plays the attacker: finds two valid enrollments whose ids share their first eight bytes.
//!
//! It takes about 2^32 tries. The result is kept in `src/world/collision.hex`, and has to be found again only if
//! the genesis charter or the encoding of facts changes:
//! `cargo run --release --example grind_collision THREADS > crates/meetsync-sim/src/world/collision.hex`

use std::collections::HashMap;
use std::sync::mpsc;

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use meetsync::fact::{FactId, Guardians, Role};
use meetsync_sim::world::genesis::GENESIS;
use meetsync_testkit::scope;
use sha2::{Digest, Sha512};

const BLANK: &str = "0000000000000000";
/// A walk ends at a short id with this many trailing zero bits (van Oorschot and Wiener, 1999).
const DISTINGUISHED_BITS: u32 = 22;

/// Signs one enrollment under many scopes. Reusing the nonce gives the key away, which a thief does not
/// mind, and makes a try twenty times cheaper.
#[derive(Clone)]
struct Grinder {
    fact: Vec<u8>,
    blank_at: usize,
    secret: Scalar,
    nonce: Scalar,
    challenge: Sha512,
}

impl Grinder {
    fn new() -> Self {
        let root = GENESIS.member("root-2");
        let twin = root.enroll_on(0, "twin", Role::Admin, scope(BLANK), Guardians::default());
        let mut fact = twin.chain[0].bytes().to_vec();
        let blank_at = fact.windows(BLANK.len()).position(|bytes| bytes == BLANK.as_bytes()).unwrap();
        let expanded = Sha512::digest(root.secret.seed());
        let secret = Scalar::from_bytes_mod_order(clamp_integer(expanded[..32].try_into().unwrap()));
        let nonce = Scalar::from(7u8);
        let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
        let signed = fact.len() - 64;
        fact[signed..signed + 32].copy_from_slice(&commitment);
        let prefix = [&commitment[..], &root.key().0, b"meetsync\x01", &GENESIS.charter.id().0].concat();
        let challenge = Sha512::new().chain_update(prefix).chain_update(&fact[..blank_at]);
        Self { fact, blank_at, secret, nonce, challenge }
    }

    /// Makes the fact whose scope spells `number`, and returns its short id.
    fn step(&mut self, number: u64) -> u64 {
        let signed = self.fact.len() - 64;
        hex::encode_to_slice(number.to_be_bytes(), &mut self.fact[self.blank_at..][..BLANK.len()]).unwrap();
        let challenge = self.challenge.clone().chain_update(&self.fact[self.blank_at..signed]).finalize();
        let response = self.nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * self.secret;
        self.fact[signed + 32..].copy_from_slice(response.as_bytes());
        FactId::of(&self.fact).short()
    }

    /// Where the walk from `start` ends, and after how many steps.
    fn walk(&mut self, start: u64) -> (u64, usize) {
        let (mut at, mut steps) = (self.step(start), 1);
        while at.trailing_zeros() < DISTINGUISHED_BITS {
            (at, steps) = (self.step(at), steps + 1);
        }
        (at, steps)
    }

    /// Follows two walks with one end, each a start and a length, and prints the facts where they join.
    fn print_twins(&mut self, mut walks: [(u64, usize); 2]) {
        walks.sort_by_key(|(_, steps)| *steps);
        let [(mut a, short), (mut b, long)] = walks;
        (short..long).for_each(|_| b = self.step(b));
        while self.step(a) != self.step(b) {
            (a, b) = (self.step(a), self.step(b));
        }
        for number in [a, b] {
            self.step(number);
            println!("{}", hex::encode(&self.fact));
        }
    }
}

fn main() {
    let threads: u64 = std::env::args().nth(1).and_then(|threads| threads.parse().ok()).unwrap_or(8);
    let mut grinder = Grinder::new();
    grinder.step(1);
    let sample = meetsync::fact::Fact::decode(&grinder.fact).unwrap();
    assert!(meetsync::fact::verify(GENESIS.charter.id(), &[sample])[0].is_ok(), "the encoding has changed");

    let (finished, walks) = mpsc::channel();
    for thread in 0..threads {
        let (mut grinder, finished) = (grinder.clone(), finished.clone());
        let mut starts = thread << 32..;
        std::thread::spawn(move || starts.try_for_each(|start| finished.send((start, grinder.walk(start)))));
    }
    let (mut ends, mut tries) = (HashMap::new(), 0);
    for (start, (end, steps)) in walks {
        tries += steps;
        eprint!("\r{tries} tries");
        if let Some(earlier) = ends.insert(end, (start, steps)) {
            return grinder.print_twins([earlier, (start, steps)]);
        }
    }
}
