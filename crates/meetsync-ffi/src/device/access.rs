//! Letting a key act for a team, and signed requests.

use std::time::Duration;

use meetsync::fact::{Challenge, Key, Scope};
use meetsync::{Accepted, Answer, Clearance, Denial, Need};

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
    /// Its challenge is too old, or was used by another request. This request has not had a yes.
    Expired,
    /// An earlier try of this request has had its yes.
    Replayed,
    /// The device has no record of its challenge, as after a restart. An earlier try may have had its yes.
    Forgotten,
}

/// A request that was verified, with the oldest agreement that the yes rests on.
#[uniffi::remote(Record)]
struct Accepted {
    signer: Key,
    body: Vec<u8>,
    witness: Option<Key>,
    age_seconds: u64,
    /// The latest bulletin that clears the signer, if any does.
    #[uniffi(default = None)]
    unrevoked_as_of: Option<Clearance>,
}

#[uniffi::export]
impl Device {
    /// A challenge for whoever wants to send this device a request. It is good for one yes, within two minutes.
    pub fn challenge(&self) -> Result<Challenge> {
        Ok(self.inner()?.challenge()?)
    }

    /// Signs `body`, of up to 8 KiB, for the device `verifier` alone. Do not take that key from whoever hands over the
    /// challenge. `carry` adds this key's chain and the team's roster, for a verifier that may lack them.
    /// `carry_bulletin` adds the latest bulletin that clears this key, for a verifier that demands a recent one.
    // `carry`: off by default, since most verifiers hold those facts and the request grows. It saves a verifier that
    // lacks them from waiting for them (gain not measured): use it for a key or a roster that is new. See
    // journal/decisions/signed-requests.md.
    // `carry_bulletin`: off by default, since release 0.1.0 calls such a request malformed. It spares a verifier that is
    // behind the meetings to catch up: use it after a refusal for `NoRecentNews`. See journal/decisions/bulletins.md.
    #[uniffi::method(default(carry = false, carry_bulletin = false))]
    pub fn sign_request(
        &self,
        verifier: Key,
        challenge: Challenge,
        team: Scope,
        body: Vec<u8>,
        carry: bool,
        carry_bulletin: bool,
    ) -> Result<Vec<u8>> {
        let device = self.inner()?;
        let request = device.sign_request(verifier, challenge, &team, &body, carry)?;
        Ok(if carry_bulletin { device.attach_bulletin(&request)? } else { request })
    }

    /// Was this signed by a key that may act for this team, for this device, just now? It returns only if so.
    /// A no throws `Denied`, and a stale device `Stale`. By default the need is `Member`. `news_within` is as in `verdict`.
    #[uniffi::method(default(need = None, news_within = None))]
    pub fn verify_request(
        &self,
        request: Vec<u8>,
        team: Scope,
        need: Option<Need>,
        news_within: Option<Duration>,
    ) -> Result<Accepted> {
        Ok(self.inner()?.with_news_within(news_within).verify_request(
            &request,
            &team,
            need.unwrap_or_default(),
        )?)
    }

    /// Whether the open connections of `key`, which was let in earlier, must end: it is revoked or cut off. It works when
    /// stale, and false lets nobody in. Ask when a connection opens, after each event, and every few seconds.
    pub fn must_disconnect(&self, key: Key) -> Result<bool> {
        Ok(self.inner()?.must_disconnect(&key)?)
    }

    /// As `verify_request`, for a key that has been proved in some other way.
    #[uniffi::method(default(need = None, news_within = None))]
    pub fn check_access(
        &self,
        key: Key,
        team: Scope,
        need: Option<Need>,
        news_within: Option<Duration>,
    ) -> Result<Verdict> {
        let Answer { witness, age_seconds, unrevoked_as_of, .. } = self
            .inner()?
            .with_news_within(news_within)
            .check_access(&key, &team, need.unwrap_or_default())?;
        Ok(Verdict { yes: true, witness, age_seconds, unrevoked_as_of })
    }
}
