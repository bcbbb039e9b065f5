//! Signing through ssh-agent, by the two requests of its protocol that this needs. The agent signs a message as it
//! is, with pure Ed25519, so nobody can tell its signatures from those of a key in memory.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use meetsync::fact::{Key, SecretKey, SignError, Signature, Signer};
use zeroize::Zeroizing;

use super::KeyError;

const REQUEST_IDENTITIES: u8 = 11;
const IDENTITIES_ANSWER: u8 = 12;
const SIGN_REQUEST: u8 = 13;
const SIGN_RESPONSE: u8 = 14;
const NO_FLAGS: [u8; 4] = [0; 4];
/// OpenSSH's own limit.
const MAX_ANSWER_BYTES: u32 = 256 << 10;

/// A key that signs only in the agent. Each signature is a new connection, so the agent may drop the key and be given
/// it again.
pub struct AgentKey {
    key: Key,
    socket: PathBuf,
    /// An agent cannot open what was sealed to its key.
    opener: Option<SecretKey>,
}

impl AgentKey {
    /// In the agent at `SSH_AUTH_SOCK`.
    pub fn find(key: Key) -> Result<Self, KeyError> {
        let socket = std::env::var_os("SSH_AUTH_SOCK").unwrap_or_default().into();
        let agent = Self { key, socket, opener: None };
        let answer = agent.ask(&[REQUEST_IDENTITIES]).map_err(|error| KeyError::NoAgent(key, error))?;
        // A count, and then a key and a comment for each.
        let [IDENTITIES_ANSWER, _, _, _, _, list @ ..] = &answer[..] else {
            return Err(KeyError::NotInAgent(key));
        };
        if strings(list).step_by(2).any(|held| held == agent.blob()) {
            Ok(agent)
        } else {
            Err(KeyError::NotInAgent(key))
        }
    }

    /// With the same key's secret, if that is at hand, to open what was sealed to it.
    pub fn opening_with(self, opener: Option<SecretKey>) -> Self {
        Self { opener, ..self }
    }

    fn blob(&self) -> Vec<u8> {
        [string(b"ssh-ed25519"), string(&self.key.0)].concat()
    }

    /// With no time limit, since the agent may be waiting for a person to confirm.
    fn ask(&self, request: &[u8]) -> io::Result<Vec<u8>> {
        let mut stream = UnixStream::connect(&self.socket)?;
        stream.write_all(&string(request))?;
        let mut length = [0; 4];
        stream.read_exact(&mut length)?;
        let mut answer = Vec::new();
        stream.take(u32::from_be_bytes(length).min(MAX_ANSWER_BYTES).into()).read_to_end(&mut answer)?;
        Ok(answer)
    }
}

impl Signer for AgentKey {
    fn key(&self) -> Key {
        self.key
    }

    /// Checks the signature here: a wrong one would otherwise show only on other devices.
    fn sign(&self, message: &[u8]) -> Result<Signature, SignError> {
        let request = [&[SIGN_REQUEST][..], &string(&self.blob()), &string(message), &NO_FLAGS].concat();
        let answer = match (self.ask(&request), &self.opener) {
            (Ok(answer), _) => answer,
            // An agent ends with its login, and a daemon does not. One that is there and refuses is obeyed.
            (Err(_), Some(secret)) => return Signer::sign(secret, message),
            (Err(error), None) => {
                return Err(SignError::KeyStore(format!(
                    "the key {:.8} is kept in the ssh-agent at {}, which cannot be reached ({error}); start it there \
                     again, or restart the daemon with the new SSH_AUTH_SOCK",
                    self.key,
                    self.socket.display()
                )));
            }
        };
        let holds = |signature: &Signature| self.key.has_signed(message, signature);
        signature_in(&answer).filter(holds).ok_or_else(|| {
            SignError::KeyStore("ssh-agent refused; unlock it, or load the key again with `ssh-add`, without `-h`, which allows only logins".into())
        })
    }

    fn unseal(&self, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        self.opener.as_ref()?.unseal(sealed)
    }
}

fn signature_in(answer: &[u8]) -> Option<Signature> {
    let blob = strings(answer.strip_prefix(&[SIGN_RESPONSE])?).next()?;
    // After the algorithm's name.
    strings(blob).nth(1)?.try_into().ok().map(Signature)
}

/// SSH's `string`: bytes behind their length.
fn string(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

fn strings(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (string, rest) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
        bytes = rest;
        Some(string)
    })
}
