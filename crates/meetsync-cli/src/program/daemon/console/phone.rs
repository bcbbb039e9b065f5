//! What a phone needs that a browser on this machine does not: an address, and TLS.
//!
//! Over plain HTTP, anyone on the hotspot could replace the page with one that gives its secret away. No authority
//! signs for a hotspot's address, so each link has a certificate of its own, and a person compares its fingerprint.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use itertools::Itertools;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;
use tokio_rustls::rustls::{ServerConfig, crypto};

/// This device's addresses on private networks. The console never picks one that the internet could reach.
pub fn local_addresses() -> Vec<Ipv4Addr> {
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    let private = interfaces.iter().filter_map(|interface| match interface.ip() {
        IpAddr::V4(address) if address.is_private() => Some(address),
        _ => None,
    });
    private.unique().collect()
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Certificate {
    #[serde(with = "hex")]
    der: Vec<u8>,
    #[serde(with = "hex")]
    secret_key: Vec<u8>,
}

impl Certificate {
    /// It is valid for all time, since a device's clock may be wrong, and its key is forgotten with the link.
    pub fn new(address: Ipv4Addr) -> Result<Self, rcgen::Error> {
        let (key, mut terms) = (KeyPair::generate()?, CertificateParams::new([address.to_string()])?);
        terms.distinguished_name.push(DnType::CommonName, "meetsync console");
        terms.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        Ok(Self { der: terms.self_signed(&key)?.der().to_vec(), secret_key: key.serialize_der() })
    }

    /// As browsers show it: SHA-256, in pairs of digits.
    pub fn fingerprint(&self) -> String {
        let digest = ring::digest::digest(&ring::digest::SHA256, &self.der);
        digest.as_ref().iter().map(|byte| format!("{byte:02X}")).join(" ")
    }

    pub fn acceptor(&self) -> io::Result<TlsAcceptor> {
        let key = PrivatePkcs8KeyDer::from(self.secret_key.clone());
        #[allow(
            deprecated,
            reason = "it has no post-quantum key exchange, which a secret of an hour does not need"
        )]
        let provider = crypto::ring::default_provider();
        let config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .and_then(|config| {
                config.with_no_client_auth().with_single_cert(vec![self.der.clone().into()], key.into())
            });
        Ok(Arc::new(config.map_err(io::Error::other)?).into())
    }
}
