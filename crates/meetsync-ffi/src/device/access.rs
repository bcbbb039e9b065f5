//! Letting a key act for a team, and signed requests.

use meetsync::fact::{Challenge, Key, Scope};
use meetsync::{Accepted, Answer, Denial, Need};

use super::Device;
use crate::Verdict;
use crate::error::Result;

/// What a key must be to a team.
#[uniffi::remote(Enum)]
enum Need {
    /// The roster in force lets it act, as in `Device.is_allowed`.
    Member,
    /// It is a trusted admin or root whose scope holds the team, on the roster or not.
    Admin,
    MemberOrAdmin,
}

/// Why the answer is no.
#[uniffi::remote(Enum)]
enum Denial {
    Revoked,
    /// A key above it is revoked.
    CutOff,
    /// No enrollment of it is known here. A request can carry that.
    Unknown,
    NotOnRoster,
    NotAdmin,
    /// Or signed for another network.
    BadlySigned,
    Malformed,
    /// It was signed for another device or another team.
    Misaddressed,
    /// Its challenge is too old, or was not given out since this device was opened.
    Expired,
    Replayed,
}

/// A request that was verified, with the oldest agreement that the yes rests on.
#[uniffi::remote(Record)]
struct Accepted {
    signer: Key,
    body: Vec<u8>,
    witness: Option<Key>,
    age_seconds: u64,
}

#[uniffi::export]
impl Device {
    /// A challenge for whoever wants to send this device a request. It is good for one yes, within two minutes.
    pub fn challenge(&self) -> Result<Challenge> {
        Ok(self.inner()?.challenge()?)
    }

    /// Signs `body`, of up to 8 KiB, for the device `verifier` alone. Do not take that key from whoever hands over the
    /// challenge. `carry` adds this key's chain and the team's roster, for a verifier that may lack them.
    // `carry`: off by default, since most verifiers hold those facts and the request grows. It saves a verifier that
    // lacks them from waiting for them (gain not measured): use it for a key or a roster that is new. See
    // journal/signed-requests.md.
    #[uniffi::method(default(carry = false))]
    pub fn sign_request(
        &self,
        verifier: Key,
        challenge: Challenge,
        team: Scope,
        body: Vec<u8>,
        carry: bool,
    ) -> Result<Vec<u8>> {
        Ok(self.inner()?.sign_request(verifier, challenge, &team, &body, carry)?)
    }

    /// Was this signed by a key that may act for this team, for this device, just now? It returns only if so.
    /// A no throws `Denied`, and a stale device `Stale`. By default the need is `Member`.
    #[uniffi::method(default(need = None))]
    pub fn verify_request(&self, request: Vec<u8>, team: Scope, need: Option<Need>) -> Result<Accepted> {
        Ok(self.inner()?.verify_request(&request, &team, need.unwrap_or_default())?)
    }

    /// The same, for a key that has been proved in some other way.
    #[uniffi::method(default(need = None))]
    pub fn check_access(&self, key: Key, team: Scope, need: Option<Need>) -> Result<Verdict> {
        let Answer { witness, age_seconds, .. } =
            self.inner()?.check_access(&key, &team, need.unwrap_or_default())?;
        Ok(Verdict { yes: true, witness, age_seconds })
    }
}
