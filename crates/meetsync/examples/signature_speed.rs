//! Prints what one signature costs to check, alone and in batches: the table in `journal/decisions/signatures.md`.

use std::time::Instant;

use meetsync::fact::signature::{Claim, all_hold};
use meetsync::fact::{SecretKey, SignError, Signer};

const CLAIMS: usize = 8192;
const ROUNDS: usize = 9;

fn main() -> Result<(), SignError> {
    println!("microseconds a signature, best of {ROUNDS}\nbatch  distinct keys  one key");
    let sets = [claims(CLAIMS)?, claims(1)?];
    for batch in [1, 2, 4, 16, 64, 512, 2048] {
        let [distinct, one] = sets.each_ref().map(|claims| cost(claims, batch));
        println!("{batch:5}  {distinct:13.1}  {one:7.1}");
    }
    Ok(())
}

/// Signatures over messages of a usual fact's size, by `signers` different keys.
fn claims(signers: usize) -> Result<Vec<Claim>, SignError> {
    let claim = |n: usize| {
        let signer = SecretKey::from_seed(blake3::hash(&(n % signers).to_le_bytes()).into());
        let message = n.to_le_bytes().repeat(40);
        Ok(Claim { key: signer.key(), signature: signer.sign(&message)?, message })
    };
    (0..CLAIMS).map(claim).collect()
}

fn cost(claims: &[Claim], batch: usize) -> f64 {
    let round = |_| {
        let start = Instant::now();
        assert!(claims.chunks(batch).all(|claims| if let [alone] = claims {
            alone.holds()
        } else {
            all_hold(claims)
        }));
        start.elapsed().as_secs_f64() * 1e6 / claims.len() as f64
    };
    (0..ROUNDS).map(round).fold(f64::INFINITY, f64::min)
}
