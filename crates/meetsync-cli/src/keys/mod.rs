//! Keys at rest. A key file is in one of OpenSSH's formats, so `ssh-keygen`, `ssh-add` and `ssh -i` all take it.
//!
//! | the file holds | what signs |
//! | --- | --- |
//! | a private key, or the hex seed that earlier releases wrote | that key |
//! | a private key under a passphrase | ssh-agent if it holds the key, or else the key, once the passphrase is given |
//! | only a public key | ssh-agent |

mod agent;
pub mod passphrase;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use meetsync::fact::{Key, SecretKey, Signer};
use ssh_key::private::{Ed25519Keypair, Ed25519PrivateKey};
use ssh_key::public::Ed25519PublicKey;
use ssh_key::{Cipher, Kdf, LineEnding, PrivateKey, PublicKey};
use zeroize::Zeroizing;

pub use agent::AgentKey;

/// At least four times the rounds that `ssh-keygen` chooses: nearly a second for each guess.
const BCRYPT_ROUNDS: u32 = 96;

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error(
        "{0} needs a passphrase, and there is nobody to ask; use a terminal, load the key with `ssh-add`, or name a \
         file that holds the passphrase in MEETSYNC_PASSPHRASE_FILE"
    )]
    NoPassphrase(PathBuf),
    #[error("the passphrase does not open {0}; try again")]
    WrongPassphrase(PathBuf),
    #[error("the new passphrase is empty, or was not typed the same twice; nothing was changed")]
    BadNewPassphrase,
    #[error("cannot read the passphrase ({0}); check the terminal, or the file that was named for it")]
    Unreadable(#[source] io::Error),
    #[error(
        "the key {0:.8} is kept in ssh-agent, which cannot be reached ({1}); start it, and set SSH_AUTH_SOCK"
    )]
    NoAgent(Key, #[source] io::Error),
    #[error("ssh-agent does not hold the key {0:.8}; load it with `ssh-add`")]
    NotInAgent(Key),
    #[error(
        "this device's key is kept in ssh-agent, so it cannot be encrypted or replaced here; for a fresh key, run \
         `meetsync key --agent` in a new folder"
    )]
    OnlyInAgent,
    #[error("the system gave no randomness ({0}); restart the device, and try again")]
    Entropy(#[from] getrandom::Error),
}

/// What a key file holds.
#[allow(clippy::large_enum_variant, reason = "there is one at a time")]
pub enum KeyFile {
    Plain(SecretKey),
    Encrypted(Key, Box<PrivateKey>),
    Public(Key),
}

impl KeyFile {
    /// `None` unless it is an Ed25519 key in one of the three forms.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?.trim();
        if let Ok(seed) = hex::FromHex::from_hex(text) {
            return Some(Self::Plain(SecretKey::from_seed(seed)));
        }
        match PrivateKey::from_openssh(text) {
            Ok(private) if private.is_encrypted() => {
                Some(Self::Encrypted(key_of(private.public_key())?, private.into()))
            }
            Ok(private) => secret_of(&private).map(Self::Plain),
            Err(_) => from_ssh_public(text).map(Self::Public),
        }
    }

    pub fn encrypt(secret: &SecretKey, passphrase: &[u8]) -> Result<Self, KeyError> {
        let mut salt = vec![0; 16];
        getrandom::fill(&mut salt)?;
        let kdf = Kdf::Bcrypt { salt, rounds: BCRYPT_ROUNDS };
        let encrypted =
            private_of(secret).encrypt_with(Cipher::Aes256Ctr, kdf, getrandom::u32()?, passphrase);
        // With these constants, only an empty passphrase can fail.
        Ok(Self::Encrypted(secret.key(), encrypted.map_err(|_| KeyError::BadNewPassphrase)?.into()))
    }

    pub fn to_text(&self) -> Zeroizing<String> {
        let pem = |private: &PrivateKey| private.to_openssh(LineEnding::LF).expect("an Ed25519 key encodes");
        match self {
            Self::Plain(secret) => pem(&private_of(secret)),
            Self::Encrypted(_, private) => pem(private),
            Self::Public(key) => (ssh_public(key) + "\n").into(),
        }
    }

    /// It needs no passphrase and no agent.
    pub fn key(&self) -> Key {
        match self {
            Self::Plain(secret) => secret.key(),
            Self::Encrypted(key, _) | Self::Public(key) => *key,
        }
    }

    /// It may ask for the passphrase of the file at `path`.
    pub fn signer(&self, path: &Path) -> Result<Arc<dyn Signer>, KeyError> {
        Ok(match self {
            Self::Public(key) => Arc::new(AgentKey::find(*key)?),
            Self::Encrypted(key, _) if let Ok(in_agent) = AgentKey::find(*key) => {
                let given = passphrase::from_file().and_then(Result::ok);
                Arc::new(in_agent.opening_with(self.open_with(given.as_ref())))
            }
            _ => Arc::new(self.open(path)?.0),
        })
    }

    /// The secret key itself, with the passphrase if one had to be asked for.
    pub fn open(&self, path: &Path) -> Result<(SecretKey, Option<passphrase::Passphrase>), KeyError> {
        let passphrase = match self {
            Self::Plain(secret) => return Ok((secret.clone(), None)),
            Self::Encrypted(..) => passphrase::of(path)?,
            Self::Public(_) => return Err(KeyError::OnlyInAgent),
        };
        let secret =
            self.open_with(Some(&passphrase)).ok_or_else(|| KeyError::WrongPassphrase(path.into()))?;
        Ok((secret, Some(passphrase)))
    }

    pub fn open_with(&self, passphrase: Option<&passphrase::Passphrase>) -> Option<SecretKey> {
        match self {
            Self::Plain(secret) => Some(secret.clone()),
            Self::Encrypted(key, private) => {
                secret_of(&private.decrypt(passphrase?).ok()?).filter(|secret| secret.key() == *key)
            }
            Self::Public(_) => None,
        }
    }
}

/// As a line of `authorized_keys` or of a `.pub` file.
pub fn ssh_public(key: &Key) -> String {
    PublicKey::from(Ed25519PublicKey(key.0)).to_openssh().expect("an Ed25519 key encodes")
}

pub fn from_ssh_public(line: &str) -> Option<Key> {
    key_of(&PublicKey::from_openssh(line).ok()?)
}

fn key_of(public: &PublicKey) -> Option<Key> {
    Some(Key(public.key_data().ed25519()?.0))
}

/// The format has no checksum over the seed, so only the public half shows that it is damaged.
fn secret_of(private: &PrivateKey) -> Option<SecretKey> {
    let pair = private.key_data().ed25519()?;
    Some(SecretKey::from_seed(pair.private.to_bytes())).filter(|secret| secret.key().0 == pair.public.0)
}

fn private_of(secret: &SecretKey) -> PrivateKey {
    let private = Ed25519PrivateKey::from_bytes(&Zeroizing::new(secret.seed()));
    Ed25519Keypair { public: Ed25519PublicKey(secret.key().0), private }.into()
}
