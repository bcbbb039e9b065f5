//! How a newly enrolled device gets the members' secret from its first peer, so that nobody has to carry a
//! welcome back to it.
//!
//! A device without the secret begins with a **request** (a "knock" in `docs/protocol.md`): its key, and a
//! reply key that it has signed. If the peer trusts that key for meetings, it answers with the secret,
//! encrypted to the reply key. The ordinary meeting follows on the same stream.
//!
//! If the peer has no secret either, as when a team was provisioned from a snapshot, it answers with a
//! **stand-in** secret that its own key has signed. The two meet under that if each trusts the other, and
//! neither keeps it.
//!
//! Any other request gets an answer of the same size that nobody can open, and no answer names its sender. So
//! an outsider learns nothing by making or replaying a request.

use zeroize::Zeroizing;

use super::Device;
use crate::fact::seal::{OVERHEAD_BYTES, Opener, Recipient};
use crate::fact::signature::Claim;
use crate::fact::{Key, MembersSecret, NetworkId, Purpose, SignError, Signature, Signer};
use crate::meeting::Side;

/// Comes before a request or an answer, in place of a frame's length, which is never zero.
const MARKER: [u8; 2] = [0, 0];
/// A key, 32 bytes, and the key's signature of those.
const SIGNED_BYTES: usize = 32 + 32 + 64;
const REQUEST_BYTES: usize = SIGNED_BYTES + OVERHEAD_BYTES;
pub(super) const ANSWER_BYTES: usize = SIGNED_BYTES + OVERHEAD_BYTES;
/// The most that a listener buffers of a meeting that it cannot decrypt yet.
const MAX_FIRST_FLIGHT_BYTES: usize = 64 * 1024;

const NOT_GIVEN: &str = "this device does not have the members' secret yet, and the peer did not give it: the peer \
    does not know this device's key as trusted, or has no secret itself, or is in another network; meet the device \
    that enrolled this key, or accept a welcome from it. If this was that device, see whether its status says that it \
    lacks the secret too: it then needs a welcome from its own sponsor";
const NOT_KNOWN: &str = "the peer does not have the members' secret yet, and this device does not know the peer's \
    key as trusted; let the peer meet the device that enrolled it, or accept a welcome from that";

/// The request and the stand-in answer of a device without the secret. They are signed at the start, so that
/// no meeting needs the signer.
pub(super) struct SecretRequester {
    reply_key: Opener,
    request: Vec<u8>,
    stand_in: MembersSecret,
    answer: Vec<u8>,
}

impl SecretRequester {
    pub fn new(signer: &dyn Signer, network: NetworkId, seed: [u8; 32]) -> Result<Self, SignError> {
        let reply_key = Opener::from_bytes(seed);
        let Recipient(reply_to) = reply_key.recipient();
        let stand_in = MembersSecret::from_bytes(blake3::derive_key("meetsync 2 stand-in", &seed));
        let sign = |purpose: Purpose, payload: &[u8; 32]| {
            let signature = signer.sign(&purpose.message(network, payload))?;
            Ok::<_, SignError>([&signer.key().0[..], payload, &signature.0].concat())
        };
        let (request, answer) =
            (sign(Purpose::SecretRequest, &reply_to)?, sign(Purpose::StandIn, stand_in.expose())?);
        Ok(Self { reply_key, request, stand_in, answer })
    }
}

/// The first bytes of a link, which may include a request for the secret and its answer.
pub(super) struct Prelude {
    stage: PreludeStage,
    received: Vec<u8>,
    unsent: Option<Vec<u8>>,
    /// The bytes sent outside the meeting, for the report.
    pub bytes_sent: u64,
    /// The secret that either side gave in answer to the request. The meeting is keyed with it.
    pub secret: Option<MembersSecret>,
    /// Why a request failed.
    pub refusal: Option<&'static str>,
}

#[derive(Clone, Copy, PartialEq)]
enum PreludeStage {
    /// The peer's first bytes will tell whether it asks for the secret.
    Listening {
        lacks_secret: bool,
    },
    AwaitingAnswer,
    TurnedAway,
    Over,
}

impl Prelude {
    pub fn new(device: &Device, side: Side) -> Self {
        let lacks_secret = device.members_secret().is_none();
        let stage = PreludeStage::Listening { lacks_secret };
        let mut prelude =
            Self { stage, received: Vec::new(), unsent: None, bytes_sent: 0, secret: None, refusal: None };
        if lacks_secret && side == Side::Dialer {
            prelude.ask_for_secret(device);
        }
        prelude
    }

    /// Whether this link began without the secret, and has not brought it.
    pub fn lacks_secret(&self) -> bool {
        !matches!(self.stage, PreludeStage::Listening { lacks_secret: false } | PreludeStage::Over)
    }

    pub fn is_turned_away(&self) -> bool {
        self.stage == PreludeStage::TurnedAway
    }

    pub fn is_over(&self) -> bool {
        self.stage == PreludeStage::Over
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent.is_some()
    }

    pub fn transmit(&mut self) -> Option<Vec<u8>> {
        let bytes = [&MARKER[..], &self.unsent.take()?].concat();
        self.bytes_sent += bytes.len() as u64;
        Some(bytes)
    }

    /// Takes bytes from the peer. Once it is over, it returns all those that belong to the meeting.
    pub fn receive(&mut self, device: &Device, bytes: &[u8]) -> Option<Vec<u8>> {
        if self.is_turned_away() {
            return None;
        }
        self.received.extend(bytes);
        self.stage = match self.stage {
            PreludeStage::Listening { lacks_secret } if *self.received.first_chunk()? == MARKER => {
                let request = self.take_after_marker(0, REQUEST_BYTES)?;
                self.answer(device, &request);
                // With the secret it goes on either way, so that an outsider cannot tell whom it trusts.
                if lacks_secret && self.secret.is_none() {
                    PreludeStage::TurnedAway
                } else {
                    PreludeStage::Over
                }
            }
            PreludeStage::Listening { lacks_secret: true } => {
                self.ask_for_secret(device);
                return None;
            }
            PreludeStage::AwaitingAnswer => self.read_answer(device)?,
            _ => PreludeStage::Over,
        };
        let rest = std::mem::take(&mut self.received);
        self.is_over().then_some(rest)
    }

    fn ask_for_secret(&mut self, device: &Device) {
        let seal = |secret_requester: &SecretRequester| {
            network_key(device).recipient().seal(&secret_requester.request, device.seed().ok()?)
        };
        self.unsent = device.0.secret_requester.as_ref().and_then(seal);
        self.stage = if self.has_unsent() { PreludeStage::AwaitingAnswer } else { self.turned_away() };
    }

    fn turned_away(&mut self) -> PreludeStage {
        self.refusal = Some(NOT_GIVEN);
        PreludeStage::TurnedAway
    }

    fn answer(&mut self, device: &Device, request: &[u8]) {
        let Ok(seed) = device.seed() else { return };
        let reply_to = network_key(device)
            .open(request)
            .and_then(|request| by_member(device, Purpose::SecretRequest, &request));
        let given = reply_to.zip(secret_to_give(device)).and_then(|(reply_to, (secret, plaintext))| {
            Some((secret, Recipient(reply_to).seal(&plaintext, seed)?))
        });
        (self.secret, self.unsent) = given.unzip();
        if self.secret.is_none() {
            let nobody = device.seed().ok().map(|seed| Opener::from_bytes(seed).recipient());
            self.unsent = nobody.and_then(|nobody| nobody.seal(&[0; SIGNED_BYTES], seed));
            self.refusal = Some(NOT_KNOWN);
        }
    }

    /// The next stage, once that is known. A dialer's answer comes after the frames with which it began its
    /// meeting.
    fn read_answer(&mut self, device: &Device) -> Option<PreludeStage> {
        let mut start = 0;
        while let len @ 1.. = u16::from_be_bytes(*self.received.get(start..)?.first_chunk()?) {
            start += MARKER.len() + usize::from(len);
            if start > MAX_FIRST_FLIGHT_BYTES {
                return Some(self.turned_away());
            }
        }
        self.secret = take_answer(device, &self.take_after_marker(start, ANSWER_BYTES)?);
        Some(if self.secret.is_some() { PreludeStage::Over } else { self.turned_away() })
    }

    /// Removes the marker at `start` and returns the `len` bytes after it, if they have all arrived.
    fn take_after_marker(&mut self, start: usize, len: usize) -> Option<Vec<u8>> {
        let end = start + MARKER.len() + len;
        (self.received.len() >= end).then(|| self.received.drain(start..end).skip(MARKER.len()).collect())
    }
}

/// The key that requests are encrypted to. Anyone with an invitation can derive it, but nobody else.
fn network_key(device: &Device) -> Opener {
    Opener::from_bytes(blake3::derive_key("meetsync 2 knock", &device.network().0))
}

/// The members' secret or else the stand-in, and the answer that gives it. The real secret is checked against
/// the charter, so its answer has zeros for the key and the signature.
fn secret_to_give(device: &Device) -> Option<(MembersSecret, Zeroizing<Vec<u8>>)> {
    match device.members_secret() {
        Some(secret) => Some((secret.clone(), [&[0; 32][..], secret.expose(), &[0; 64]].concat().into())),
        None => {
            device.0.secret_requester.as_ref().map(|own| (own.stand_in.clone(), own.answer.clone().into()))
        }
    }
}

/// The secret in an answer. The device keeps it, unless it is a stand-in.
fn take_answer(device: &Device, answer: &[u8]) -> Option<MembersSecret> {
    let plaintext = device.0.secret_requester.as_ref()?.reply_key.open(answer)?;
    match MembersSecret::checked(plaintext.get(32..64)?, device.charter()) {
        Some(secret) => Some(device.0.members_secret.get_or_init(|| secret).clone()),
        None => by_member(device, Purpose::StandIn, &plaintext).map(MembersSecret::from_bytes),
    }
}

/// The 32 bytes in `signed`, if a trusted root, admin or device has signed them.
fn by_member(device: &Device, purpose: Purpose, signed: &[u8]) -> Option<[u8; 32]> {
    let (key, rest) = signed.split_first_chunk()?;
    let (payload, signature) = rest.split_first_chunk()?;
    let claim = Claim {
        key: Key(*key),
        message: purpose.message(device.network(), payload),
        signature: Signature(signature.try_into().ok()?),
    };
    (claim.holds() && device.is_due_secret(&claim.key).ok()?).then_some(*payload)
}
