//! How a newly enrolled device gets the members' secret from its first peer, so that nobody has to carry a
//! welcome back to it.
//!
//! A device without the secret begins with a **request** (a "knock" in `docs/protocol.md`): its key, and a
//! reply key that it has signed. If the peer trusts that key for meetings, it answers with the secret,
//! encrypted to the reply key. The ordinary meeting follows on the same stream.
//!
//! If the peer has no secret either, as when a team was provisioned from a snapshot, it answers with a
//! **stand-in** secret that its own key has signed. The two meet under that, and neither keeps it. Only one of them
//! need know the other as a member: a listener that does not know the dialer **asks back**, in place of an answer.
//! That request could be a recording, so the dialer goes on only once the listener has shown that it could open the answer.
//!
//! A revoked or cut-off member never gets the secret, but must hear why, and may carry revocations. A holder of the
//! secret answers it with a **parting** secret, which is a stand-in too. The holder has begun its meeting under the real
//! one, so the two begin again, once the asker has sent a token that shows that it could open the answer.
//!
//! Whoever has an invitation can make up a stand-in. So an asker that does not know the giver lets it show its chain first.
//!
//! Any other request gets an answer of the same size that nobody can open, and no answer names its sender. So
//! an outsider learns nothing by making or replaying a request.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use zeroize::Zeroizing;

use crate::device::Device;
use crate::fact::seal::{OVERHEAD_BYTES, Opener, Recipient};
use crate::fact::signature::Claim;
use crate::fact::{Key, MembersSecret, NetworkId, Purpose, Role, SignError, Signature, Signer};
use crate::meeting::Side;

/// Comes before a request or an answer, in place of a frame's length, which is never zero.
pub(super) const MARKER: [u8; 2] = [0, 0];
/// A key, 32 bytes, and the key's signature of those.
const SIGNED_BYTES: usize = 32 + 32 + 64;
const REQUEST_BYTES: usize = SIGNED_BYTES + OVERHEAD_BYTES;
pub(super) const ANSWER_BYTES: usize = SIGNED_BYTES + OVERHEAD_BYTES;
/// The most bytes that a listener buffers of a meeting that it cannot decrypt yet.
const MAX_FIRST_FLIGHT_BYTES: usize = 64 * 1024;

const NOT_GIVEN: &str = "this device does not have the members' secret yet, and the peer did not give it: the peer \
    does not know this device's key as trusted, or has no secret itself, or is in another network; meet the device \
    that enrolled this key, or accept a welcome from it. If this was that device, see whether its status says that it \
    lacks the secret too: it then needs a welcome from its own sponsor";
const NOT_KNOWN: &str = "the peer does not have the members' secret yet, and this device does not know the peer's \
    key as trusted; let the peer meet the device that enrolled it, or accept a welcome from that";

/// The next request and the stand-in answer of a device without the secret. They are signed ahead, so that
/// no meeting needs the signer.
pub(in crate::device) struct SecretRequester {
    next_request: Mutex<Arc<Request>>,
    /// A link has sent the next request, and maintenance has not yet begun to replace it.
    is_request_used: AtomicBool,
    stand_in: StandIn,
}

/// A signed request, and the key that opens its answer. If that key served a later link too, a recorded answer would open
/// there, and so identify the device.
struct Request {
    reply_key: Opener,
    signed: Vec<u8>,
}

impl Request {
    fn new(signer: &dyn Signer, network: NetworkId, seed: [u8; 32]) -> Result<Arc<Self>, SignError> {
        let reply_key = Opener::from_bytes(seed);
        let Recipient(reply_to) = reply_key.recipient();
        Ok(Arc::new(Self { signed: signed(signer, network, Purpose::SecretRequest, &reply_to)?, reply_key }))
    }
}

/// A secret to meet under in place of the members', and the signed answer that gives it.
pub(in crate::device) struct StandIn {
    secret: MembersSecret,
    answer: Vec<u8>,
}

impl StandIn {
    fn new(
        signer: &dyn Signer,
        network: NetworkId,
        purpose: Purpose,
        secret: [u8; 32],
    ) -> Result<Self, SignError> {
        let answer = signed(signer, network, purpose, &secret)?;
        Ok(Self { secret: MembersSecret::from_bytes(secret), answer })
    }

    pub fn for_parting(signer: &dyn Signer, network: NetworkId, seed: &[u8; 32]) -> Result<Self, SignError> {
        Self::new(signer, network, Purpose::Parting, blake3::derive_key("meetsync 3 parting", seed))
    }
}

fn signed(
    signer: &dyn Signer,
    network: NetworkId,
    purpose: Purpose,
    payload: &[u8; 32],
) -> Result<Vec<u8>, SignError> {
    let signature = signer.sign(&purpose.message(network, payload))?;
    Ok([&signer.key().0[..], payload, &signature.0].concat())
}

impl SecretRequester {
    pub fn new(signer: &dyn Signer, network: NetworkId, seed: [u8; 32]) -> Result<Self, SignError> {
        let next_request = Request::new(signer, network, seed)?.into();
        let secret = blake3::derive_key("meetsync 2 stand-in", &seed);
        let stand_in = StandIn::new(signer, network, Purpose::StandIn, secret)?;
        Ok(Self { next_request, is_request_used: AtomicBool::new(false), stand_in })
    }

    /// The request for a new link. Until maintenance has replaced it, other links get the same request, since without
    /// one they could not even swap revocations.
    fn take_request(&self, device: &Device) -> Arc<Request> {
        let request = self.next_request.lock().clone();
        self.is_request_used.store(true, Ordering::Release);
        device.store().notify();
        request
    }
}

impl Device {
    pub(in crate::device) fn needs_new_secret_request(&self) -> bool {
        self.members_secret().is_none()
            && self.0.secret_requester.as_ref().is_some_and(|it| it.is_request_used.load(Ordering::Acquire))
    }

    /// Replaces a request that has been sent, and says whether it has tried. After a failure the next link makes it due again.
    pub(in crate::device) fn renew_secret_request(&self) -> bool {
        let Some(requester) =
            self.0.secret_requester.as_ref().filter(|it| {
                self.members_secret().is_none() && it.is_request_used.swap(false, Ordering::AcqRel)
            })
        else {
            return false;
        };
        match self.seed().and_then(|seed| Ok(Request::new(&*self.0.identity.signer, self.network(), seed)?)) {
            Ok(request) => *requester.next_request.lock() = request,
            Err(error) => tracing::debug!(%error, "could not sign a new request for the members' secret"),
        }
        true
    }
}

/// The first bytes of a link, which may include a request for the secret and its answer.
pub(super) struct Prelude {
    side: Side,
    stage: PreludeStage,
    received: Vec<u8>,
    unsent: Option<Vec<u8>>,
    /// What this side has sent, if it has asked for the secret.
    request: Option<Arc<Request>>,
    /// The bytes sent outside the meeting, for the report.
    pub bytes_sent: u64,
    /// The secret that either side gave in answer to the request. The meeting is keyed with it.
    pub secret: Option<MembersSecret>,
    /// That secret is a stand-in by a key that this device does not know as a member's.
    pub is_giver_unknown: bool,
    /// After an answer: the bytes that would begin the meeting again.
    awaited_token: Option<blake3::Hash>,
    has_asked_back: bool,
    /// The meeting is to say nothing until the dialer has proved its key.
    pub awaits_handshake: bool,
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
    /// It has sent its token, and skips the peer's frames up to a marker.
    AwaitingRestart,
    /// The listener lacks the secret too, and has given a stand-in or asked back. It behaves alike in both cases, and
    /// is silent until the dialer has shown that it could read what was sent. So a recorded request does not reveal
    /// whom the listener knows.
    AwaitingDialer,
    /// The dialer was asked back, and has answered.
    AwaitingToken,
    TurnedAway,
    Over,
}

impl Prelude {
    pub fn new(device: &Device, side: Side) -> Self {
        let lacks_secret = device.members_secret().is_none();
        let stage = PreludeStage::Listening { lacks_secret };
        let mut prelude = Self {
            side,
            stage,
            received: Vec::new(),
            unsent: None,
            request: None,
            bytes_sent: 0,
            secret: None,
            is_giver_unknown: false,
            awaited_token: None,
            has_asked_back: false,
            awaits_handshake: false,
            refusal: None,
        };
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
        let bytes = self.unsent.take()?;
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
                // A listener that has the secret goes on either way, so that an outsider cannot tell whom it trusts.
                if !lacks_secret {
                    PreludeStage::Over
                } else if asker_in(device, &request).is_some() {
                    if self.secret.is_none() && is_enrolled(device) {
                        // Asking back reveals no more than the request that any dialer gets from this device.
                        self.ask_for_secret(device);
                    }
                    self.awaited_token = None;
                    PreludeStage::AwaitingDialer
                } else {
                    PreludeStage::TurnedAway
                }
            }
            PreludeStage::Listening { lacks_secret: true } => {
                self.ask_for_secret(device);
                return None;
            }
            PreludeStage::AwaitingDialer if *self.received.first_chunk()? != MARKER => {
                self.awaits_handshake = true;
                PreludeStage::Over
            }
            PreludeStage::AwaitingDialer => {
                self.has_asked_back = true;
                self.read_answer(device)?
            }
            PreludeStage::AwaitingAnswer => self.read_answer(device)?,
            PreludeStage::AwaitingRestart => self.read_restart()?,
            PreludeStage::AwaitingToken => self.stage,
            _ => PreludeStage::Over,
        };
        if self.stage == PreludeStage::AwaitingToken {
            self.stage = self.read_token()?;
        }
        let rest = std::mem::take(&mut self.received);
        if matches!(self.stage, PreludeStage::AwaitingRestart | PreludeStage::AwaitingDialer) {
            self.received = rest;
            return None;
        }
        self.is_over().then_some(rest)
    }

    pub fn awaits_token(&self) -> bool {
        self.awaited_token.is_some()
    }

    /// Once there are enough bytes to tell: whether they began with the token, and those that belong to the meeting.
    pub fn take_token(&mut self, bytes: &[u8]) -> Option<(bool, Vec<u8>)> {
        self.received.extend(bytes);
        let is_token = self.received.first_chunk::<{ blake3::OUT_LEN }>().zip(self.awaited_token);
        let is_token = is_token.map(|(start, token)| token == *start)?;
        if is_token {
            self.received.drain(..blake3::OUT_LEN);
            self.unsent = Some(MARKER.to_vec());
        }
        self.awaited_token = None;
        Some((is_token, std::mem::take(&mut self.received)))
    }

    fn ask_for_secret(&mut self, device: &Device) {
        let seal =
            |request: &Request| network_key(device).recipient().seal(&request.signed, device.seed().ok()?);
        self.request = device.0.secret_requester.as_ref().map(|requester| requester.take_request(device));
        self.unsent = self.request.as_deref().and_then(seal).map(after_marker);
        self.stage = if self.has_unsent() { PreludeStage::AwaitingAnswer } else { self.turned_away() };
    }

    fn turned_away(&mut self) -> PreludeStage {
        self.refusal = Some(NOT_GIVEN);
        PreludeStage::TurnedAway
    }

    fn answer(&mut self, device: &Device, request: &[u8]) {
        let Ok(seed) = device.seed() else { return };
        // Nobody can guess this token. Waiting for it hides from an outsider which answer was given.
        self.awaited_token = Some(blake3::derive_key("meetsync 3 no token", &seed).into());
        let asker = asker_in(device, request).filter(|(key, _)| is_known_member(device, key) == Some(true));
        let given = asker.and_then(|(key, reply_to)| {
            let (gift, secret, plaintext) = secret_to_give(device, &key)?;
            Some((gift, secret, Recipient(reply_to).seal(&plaintext, seed)?))
        });
        let Some((gift, secret, answer)) = given else {
            let nobody = device.seed().ok().map(|seed| Opener::from_bytes(seed).recipient());
            self.unsent = nobody.and_then(|nobody| nobody.seal(&[0; SIGNED_BYTES], seed)).map(after_marker);
            self.refusal = Some(NOT_KNOWN);
            return;
        };
        if self.side == Side::Dialer && self.stage == PreludeStage::AwaitingAnswer {
            self.awaited_token = Some(token(&secret, &answer));
        } else if gift == Gift::ToBeginAgain {
            (self.awaited_token, self.refusal) = (Some(token(&secret, &answer)), Some(NOT_KNOWN));
        }
        (self.secret, self.unsent) = (Some(secret), Some(after_marker(answer)));
    }

    /// The next stage, once that is known. A dialer's answer comes after the frames with which it began its
    /// meeting.
    fn read_answer(&mut self, device: &Device) -> Option<PreludeStage> {
        let Some(start) = self.find_marker()? else { return Some(self.turned_away()) };
        let answer = self.take_after_marker(start, ANSWER_BYTES)?;
        let taken = self.request.as_ref().and_then(|request| take_answer(device, request, &answer));
        let Some((gift, secret, is_known)) = taken else {
            // The dialer waits for a token.
            self.unsent = self.has_asked_back.then(|| vec![0; blake3::OUT_LEN]).or(self.unsent.take());
            return Some(self.answer_if_asked_back(device, &answer));
        };
        (self.is_giver_unknown, self.refusal) = (!is_known, None);
        // A dialer that was asked back has begun no meeting.
        let is_parting = gift == Gift::ToBeginAgain && !self.has_asked_back;
        if is_parting || self.has_asked_back {
            self.unsent = Some(token(&secret, &answer).as_bytes().to_vec());
        }
        self.secret = Some(secret);
        Some(if is_parting { PreludeStage::AwaitingRestart } else { PreludeStage::Over })
    }

    /// A request is as long as an answer, so the listener's may have come in place of one.
    fn answer_if_asked_back(&mut self, device: &Device, request: &[u8]) -> PreludeStage {
        if self.side == Side::Dialer && is_enrolled(device) && asker_in(device, request).is_some() {
            self.answer(device, request);
            return PreludeStage::AwaitingToken;
        }
        self.turned_away()
    }

    fn read_token(&mut self) -> Option<PreludeStage> {
        let sent = *self.received.first_chunk::<{ blake3::OUT_LEN }>()?;
        self.received.drain(..blake3::OUT_LEN);
        let is_token = self.awaited_token.take().is_some_and(|token| token == sent);
        Some(if is_token { PreludeStage::Over } else { self.turned_away() })
    }

    fn read_restart(&mut self) -> Option<PreludeStage> {
        let Some(start) = self.find_marker()? else { return Some(self.turned_away()) };
        self.received.drain(..start + MARKER.len());
        Some(PreludeStage::Over)
    }

    /// Once that is known: where the marker behind the peer's frames is, or `None` if those are too long.
    fn find_marker(&self) -> Option<Option<usize>> {
        let mut start = 0;
        while let len @ 1.. = u16::from_be_bytes(*self.received.get(start..)?.first_chunk()?) {
            start += MARKER.len() + usize::from(len);
            if start > MAX_FIRST_FLIGHT_BYTES {
                return Some(None);
            }
        }
        Some(Some(start))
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

/// The key that has signed a sealed `request`, and its reply key.
fn asker_in(device: &Device, request: &[u8]) -> Option<(Key, [u8; 32])> {
    signer_of(device, Purpose::SecretRequest, &network_key(device).open(request)?)
}

fn after_marker(bytes: Vec<u8>) -> Vec<u8> {
    [&MARKER[..], &bytes].concat()
}

/// The token depends on the sealed `answer`, so a recorded token is of no use.
fn token(secret: &MembersSecret, answer: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&secret.derive("meetsync 3 parting token"), answer)
}

/// What the secret in an answer is for.
#[derive(PartialEq)]
enum Gift {
    ToGoOn,
    ToBeginAgain,
}

/// The secret for the `asker`, and the answer that gives it. The real secret is checked against
/// the charter, so its answer has zeros for the key and the signature.
fn secret_to_give(device: &Device, asker: &Key) -> Option<(Gift, MembersSecret, Zeroizing<Vec<u8>>)> {
    let (gift, stand_in) = match device.members_secret() {
        Some(secret) if device.is_due_secret(asker).ok()? => {
            return Some((
                Gift::ToGoOn,
                secret.clone(),
                [&[0; 32][..], secret.expose(), &[0; 64]].concat().into(),
            ));
        }
        Some(_) => (Gift::ToBeginAgain, &device.0.parting),
        None => (Gift::ToGoOn, &device.0.secret_requester.as_ref()?.stand_in),
    };
    Some((gift, stand_in.secret.clone(), stand_in.answer.clone().into()))
}

/// The secret in an answer, and whether that surely comes from a member. The device keeps it only if it is the members'.
fn take_answer(device: &Device, request: &Request, answer: &[u8]) -> Option<(Gift, MembersSecret, bool)> {
    let plaintext = request.reply_key.open(answer)?;
    if let Some(secret) = MembersSecret::checked(plaintext.get(32..64)?, device.charter()) {
        return Some((Gift::ToGoOn, device.0.members_secret.get_or_init(|| secret).clone(), true));
    }
    [(Gift::ToGoOn, Purpose::StandIn), (Gift::ToBeginAgain, Purpose::Parting)].into_iter().find_map(
        |(gift, purpose)| {
            let (giver, secret) = signer_of(device, purpose, &plaintext)?;
            let is_known = is_known_member(device, &giver)?;
            (is_known || gift == Gift::ToBeginAgain || is_enrolled(device))
                .then(|| (gift, MembersSecret::from_bytes(secret), is_known))
        },
    )
}

/// The key and the 32 bytes in `signed`, if that key has signed them.
fn signer_of(device: &Device, purpose: Purpose, signed: &[u8]) -> Option<(Key, [u8; 32])> {
    let (key, rest) = signed.split_first_chunk()?;
    let (payload, signature) = rest.split_first_chunk()?;
    let claim = Claim {
        key: Key(*key),
        message: purpose.message(device.network(), payload),
        signature: Signature(signature.try_into().ok()?),
    };
    claim.holds().then_some((claim.key, *payload))
}

/// A device that has yet to get its enrollment gives no yes, and its first meeting should bring it the real secret.
fn is_enrolled(device: &Device) -> bool {
    is_known_member(device, &device.key()) == Some(true)
}

/// Whether `key` is a root's, an admin's or a device's, trusted or not. `None` if the store cannot be read.
fn is_known_member(device: &Device, key: &Key) -> Option<bool> {
    let highest = device.trust().ok()?.all_grants(key).ok()?.next().transpose().ok()?;
    Some(highest.is_some_and(|grant| grant.role != Role::Subkey))
}
