//! TLS 1.3 in which each end proves a meetsync key, as a raw public key (RFC 7250), and is let in only if the other's
//! device says yes. It is a crate of its own, so that an app without TLS does not link rustls.
//!
//! ```
//! # use std::sync::Arc;
//! # use meetsync::{Device, device::Need, fact::Signer};
//! # use meetsync_tls::Verifier;
//! # type Provider = Arc<rustls::crypto::CryptoProvider>;
//! # fn example(device: Device, signer: Arc<dyn Signer>, provider: Provider) -> Result<(), Box<dyn std::error::Error>> {
//! let verifier = Verifier::for_team(device, "north/team-17".parse()?, Need::Member);
//! let connection = rustls::ServerConnection::new(Arc::new(verifier.server_config(signer, provider)?))?;
//! # Ok(())
//! # }
//! ```
//!
//! The question is asked when the key is shown, and again until the last record of the handshake. It may wait for the
//! disk. Give each connection to [`OpenConnections`], which ends it once its key is revoked.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod last_record;
mod open_connections;
mod own_key;
mod verifier;

use std::sync::Arc;

use meetsync::fact::{Key, Scope, Signer};
use meetsync::{Device, Need};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::CryptoProvider;
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::version::TLS13;
use rustls::{ClientConfig, CommonState, ServerConfig};

pub use open_connections::{OpenConnections, Watch};

/// How the `SubjectPublicKeyInfo` of every Ed25519 key begins (RFC 8410). The key follows.
const ED25519_INFO: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

/// Why a key is not let in. The handshake fails with it, inside [`rustls::CertificateError::Other`].
pub type Refusal = Box<dyn std::error::Error + Send + Sync>;

/// Decides which keys may be at the other end, for a server or a client. It ignores the server's name.
///
/// In a configuration of your own, turn session resumption off: a resumed session is not verified again. There the
/// last question comes at the peer's signature, since the later ones need the ciphers that these configurations have.
#[derive(Clone)]
pub struct Verifier {
    admit: Arc<dyn Fn(Key) -> Result<(), Refusal> + Send + Sync>,
    /// Otherwise the last record that such a cipher decrypted on this thread was another connection's.
    has_asking_ciphers: bool,
}

impl Verifier {
    /// Lets in the keys that may act for `team`, and none while the device is stale. A refusal is an
    /// [`AccessError`](meetsync::AccessError).
    pub fn for_team(device: Device, team: Scope, need: Need) -> Self {
        Self::new(move |key| Ok(device.check_access(&key, &team, need).map(drop)?))
    }

    /// Lets in the keys for which `admit` returns `Ok`: for asking a daemon, or for expecting one key.
    pub fn new(admit: impl Fn(Key) -> Result<(), Refusal> + Send + Sync + 'static) -> Self {
        Self { admit: Arc::new(admit), has_asking_ciphers: false }
    }

    /// A server that proves the key of `signer`, demands the client's, and resumes no session.
    ///
    /// rustls refuses it for QUIC, whose records these ciphers never see. There, use a configuration of your own.
    pub fn server_config(
        self,
        signer: Arc<dyn Signer>,
        provider: Arc<CryptoProvider>,
    ) -> Result<ServerConfig, rustls::Error> {
        let mut config = ServerConfig::builder_with_provider(last_record::asking(&provider))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Arc::new(Self { has_asking_ciphers: true, ..self }))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own_key::certified(signer))));
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(config)
    }

    /// The same, for a client.
    pub fn client_config(
        self,
        signer: Arc<dyn Signer>,
        provider: Arc<CryptoProvider>,
    ) -> Result<ClientConfig, rustls::Error> {
        let mut config = ClientConfig::builder_with_provider(last_record::asking(&provider))
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Self { has_asking_ciphers: true, ..self }))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own_key::certified(
                signer,
            ))));
        config.resumption = Resumption::disabled();
        Ok(config)
    }
}

/// The key that the other end has proved. `None` until the handshake is done.
pub fn peer_key(connection: &CommonState) -> Option<Key> {
    key_in(connection.peer_certificates().filter(|_| !connection.is_handshaking())?.first()?)
}

fn key_in(info: &[u8]) -> Option<Key> {
    info.strip_prefix(&ED25519_INFO)?.try_into().ok().map(Key)
}
