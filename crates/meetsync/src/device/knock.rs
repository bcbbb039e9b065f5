//! How a newly enrolled device gets the members' secret from its first peer, so that nobody need carry a
//! welcome back to it.
//!
//! A dialer without the secret begins with a **knock**: its key, and a reply key that this has signed. The
//! listener answers with the secret, sealed to the reply key, if it trusts the dialer's key for meetings. The
//! ordinary meeting follows on the same stream.
//!
//! Any other knock gets an answer of the same size that nobody can open, and no answer names its sender. So
//! an outsider learns nothing by knocking, or by replaying a knock.

use super::{Device, Error};
use crate::fact::seal::{OVERHEAD_BYTES, Opener, Recipient};
use crate::fact::signature::Claim;
use crate::fact::{Key, MembersSecret, NetworkId, Purpose, SignError, Signature, Signer};
use crate::meeting::Side;

/// A meeting begins with the length of a frame, which is never zero.
const MARK: [u8; 2] = [0, 0];
const KNOCK_BYTES: usize = MARK.len() + 32 + 32 + 64 + OVERHEAD_BYTES;
const ANSWER_BYTES: usize = 32 + OVERHEAD_BYTES;

/// What a device without the secret knocks with. It is made at the start, so that no meeting needs the signer.
pub(super) struct Knocker {
    reply_key: Opener,
    plaintext: Vec<u8>,
}

impl Knocker {
    pub fn new(signer: &dyn Signer, network: NetworkId, seed: [u8; 32]) -> Result<Self, SignError> {
        let reply_key = Opener::from_bytes(seed);
        let Recipient(reply_to) = reply_key.recipient();
        let signature = signer.sign(&Purpose::Knock.message(network, &reply_to))?;
        Ok(Self { reply_key, plaintext: [&signer.key().0[..], &reply_to, &signature.0].concat() })
    }
}

/// The first bytes of a link, which may be a knock and its answer.
pub(super) struct Prelude {
    stage: Stage,
    received: Vec<u8>,
    unsent: Option<Vec<u8>>,
    /// What has crossed that the meeting has not seen, for the report.
    pub bytes_received: u64,
    pub bytes_sent: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Listening,
    AwaitingAnswer,
    TurnedAway,
    Over,
}

impl Prelude {
    pub fn new(device: &Device, side: Side) -> Result<Self, Error> {
        let knocker = device.0.knocker.as_ref().filter(|_| device.members_secret().is_none());
        let (stage, unsent) = match (side, knocker) {
            (Side::Listener, _) => (Stage::Listening, None),
            (Side::Dialer, None) => (Stage::Over, None),
            (Side::Dialer, Some(knocker)) => {
                let sealed = network_key(device).recipient().seal(&knocker.plaintext, device.seed()?);
                (Stage::AwaitingAnswer, sealed.map(|sealed| [&MARK[..], &sealed].concat()))
            }
        };
        Ok(Self { stage, received: Vec::new(), unsent, bytes_received: 0, bytes_sent: 0 })
    }

    /// Whether the meeting must wait, because this device has knocked and has not got the secret.
    pub fn holds_meeting_back(&self) -> bool {
        matches!(self.stage, Stage::AwaitingAnswer | Stage::TurnedAway)
    }

    pub fn is_turned_away(&self) -> bool {
        self.stage == Stage::TurnedAway
    }

    pub fn is_over(&self) -> bool {
        self.stage == Stage::Over
    }

    pub fn transmit(&mut self) -> Option<Vec<u8>> {
        self.unsent.take().inspect(|bytes| self.bytes_sent += bytes.len() as u64)
    }

    /// Takes bytes from the peer, and returns those that belong to the meeting.
    pub fn receive(&mut self, device: &Device, bytes: &[u8]) -> Vec<u8> {
        self.bytes_received += bytes.len() as u64;
        if self.is_turned_away() {
            return Vec::new();
        }
        self.received.extend(bytes);
        let taken = match self.stage {
            Stage::Listening if self.received.iter().zip(MARK).any(|(byte, mark)| *byte != mark) => 0,
            Stage::Listening if self.received.len() >= KNOCK_BYTES => {
                self.unsent = answer(device, &self.received[MARK.len()..KNOCK_BYTES]);
                KNOCK_BYTES
            }
            Stage::AwaitingAnswer if self.received.len() >= ANSWER_BYTES => {
                let Some(secret) = open_answer(device, &self.received[..ANSWER_BYTES]) else {
                    self.stage = Stage::TurnedAway;
                    return Vec::new();
                };
                device.0.members_secret.get_or_init(|| secret);
                ANSWER_BYTES
            }
            _ => return Vec::new(),
        };
        self.stage = Stage::Over;
        self.bytes_received = taken as u64;
        std::mem::take(&mut self.received).split_off(taken)
    }
}

/// Whoever has an invitation has this too. It hides a knock from all the others.
fn network_key(device: &Device) -> Opener {
    Opener::from_bytes(blake3::derive_key("meetsync 2 knock", &device.network().0))
}

fn answer(device: &Device, knock: &[u8]) -> Option<Vec<u8>> {
    let seed = device.seed().ok()?;
    let sealed = member_behind(device, knock)
        .zip(device.members_secret())
        .and_then(|(reply_to, secret)| reply_to.seal(secret.expose(), seed));
    sealed.or_else(|| Opener::from_bytes(device.seed().ok()?).recipient().seal(&[0; 32], seed))
}

/// The reply key of a knock, if a key that is due the secret has signed it.
fn member_behind(device: &Device, knock: &[u8]) -> Option<Recipient> {
    let plaintext = network_key(device).open(knock)?;
    let (key, rest) = plaintext.split_first_chunk()?;
    let (reply_to, signature) = rest.split_first_chunk()?;
    let claim = Claim {
        key: Key(*key),
        message: Purpose::Knock.message(device.network(), reply_to),
        signature: Signature(signature.try_into().ok()?),
    };
    (claim.holds() && device.is_due_secret(&claim.key).ok()?).then_some(Recipient(*reply_to))
}

fn open_answer(device: &Device, answer: &[u8]) -> Option<MembersSecret> {
    MembersSecret::checked(&device.0.knocker.as_ref()?.reply_key.open(answer)?, device.charter())
}
