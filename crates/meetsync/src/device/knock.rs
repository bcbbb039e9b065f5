//! How a newly enrolled device gets the members' secret from its first peer, so that nobody need carry a
//! welcome back to it.
//!
//! A device without the secret begins with a **knock**: its key, and a reply key that this has signed. The
//! peer answers with the secret, sealed to the reply key, if it trusts that key for meetings. The ordinary
//! meeting follows on the same stream.
//!
//! Any other knock gets an answer of the same size that nobody can open, and no answer names its sender. So
//! an outsider learns nothing by knocking, or by replaying a knock.

use super::Device;
use crate::fact::seal::{OVERHEAD_BYTES, Opener, Recipient};
use crate::fact::signature::Claim;
use crate::fact::{Key, MembersSecret, NetworkId, Purpose, SignError, Signature, Signer};
use crate::meeting::Side;

/// Comes before a knock or an answer, in place of a frame's length, which is never zero.
const MARK: [u8; 2] = [0, 0];
const KNOCK_BYTES: usize = 32 + 32 + 64 + OVERHEAD_BYTES;
const ANSWER_BYTES: usize = 32 + OVERHEAD_BYTES;
/// What a listener keeps of a meeting that it cannot read yet.
const MAX_FIRST_FLIGHT_BYTES: usize = 64 * 1024;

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

/// The first bytes of a link, which may include a knock and its answer.
pub(super) struct Prelude {
    stage: Stage,
    received: Vec<u8>,
    unsent: Option<Vec<u8>>,
    /// What has crossed that the meeting has not seen, for the report.
    pub bytes_sent: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The peer's first bytes will tell whether it knocks.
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
        let stage = Stage::Listening { lacks_secret };
        let mut prelude = Self { stage, received: Vec::new(), unsent: None, bytes_sent: 0 };
        if lacks_secret && side == Side::Dialer {
            prelude.knock(device);
        }
        prelude
    }

    /// Whether this link began without the secret, and has not brought it.
    pub fn lacks_secret(&self) -> bool {
        !matches!(self.stage, Stage::Listening { lacks_secret: false } | Stage::Over)
    }

    pub fn is_turned_away(&self) -> bool {
        self.stage == Stage::TurnedAway
    }

    pub fn is_over(&self) -> bool {
        self.stage == Stage::Over
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent.is_some()
    }

    pub fn transmit(&mut self) -> Option<Vec<u8>> {
        let bytes = [&MARK[..], &self.unsent.take()?].concat();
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
            Stage::Listening { lacks_secret } if *self.received.first_chunk()? == MARK => {
                self.unsent = answer(device, &self.take_marked(0, KNOCK_BYTES)?);
                if lacks_secret { Stage::TurnedAway } else { Stage::Over }
            }
            Stage::Listening { lacks_secret: true } => {
                self.knock(device);
                return None;
            }
            Stage::AwaitingAnswer => self.read_answer(device)?,
            _ => Stage::Over,
        };
        let rest = std::mem::take(&mut self.received);
        self.is_over().then_some(rest)
    }

    fn knock(&mut self, device: &Device) {
        let seal =
            |knocker: &Knocker| network_key(device).recipient().seal(&knocker.plaintext, device.seed().ok()?);
        self.unsent = device.0.knocker.as_ref().and_then(seal);
        self.stage = if self.has_unsent() { Stage::AwaitingAnswer } else { Stage::TurnedAway };
    }

    /// The next stage, once that is known. A dialer's answer comes behind the frames that began its meeting.
    fn read_answer(&mut self, device: &Device) -> Option<Stage> {
        let mut start = 0;
        while let len @ 1.. = u16::from_be_bytes(*self.received.get(start..)?.first_chunk()?) {
            start += MARK.len() + usize::from(len);
            if start > MAX_FIRST_FLIGHT_BYTES {
                return Some(Stage::TurnedAway);
            }
        }
        let Some(secret) = open_answer(device, &self.take_marked(start, ANSWER_BYTES)?) else {
            return Some(Stage::TurnedAway);
        };
        device.0.members_secret.get_or_init(|| secret);
        Some(Stage::Over)
    }

    /// Removes the mark at `start` and returns the `len` bytes behind it, if they have all come.
    fn take_marked(&mut self, start: usize, len: usize) -> Option<Vec<u8>> {
        let end = start + MARK.len() + len;
        (self.received.len() >= end).then(|| self.received.drain(start..end).skip(MARK.len()).collect())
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
