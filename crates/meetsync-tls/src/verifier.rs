//! The two verifiers of rustls, which are the same here.

use std::fmt;

use meetsync::fact::Signature;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, OtherError, PeerIncompatible,
    SignatureScheme,
};

use crate::{Verifier, key_in, last_record};

impl Verifier {
    fn admit(&self, info: &[u8]) -> Result<(), Error> {
        let key = key_in(info).ok_or(CertificateError::BadEncoding)?;
        last_record::apart(|| (self.admit)(key))
            .map_err(|refusal| CertificateError::Other(OtherError(refusal.into())).into())
    }
}

/// By meetsync's rule for signatures, which refuses the weak keys that anyone can sign for.
fn check_signature(
    message: &[u8],
    info: &[u8],
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let signature = signed.signature().try_into().ok().filter(|_| signed.scheme == SignatureScheme::ED25519);
    match (key_in(info), signature.map(Signature)) {
        (Some(key), Some(signature)) if key.has_signed(message, &signature) => {
            Ok(HandshakeSignatureValid::assertion())
        }
        _ => Err(CertificateError::BadSignature.into()),
    }
}

/// The methods that the two traits have in common.
macro_rules! raw_ed25519_keys {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            info: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let valid = check_signature(message, info, signed)?;
            if !self.has_asking_ciphers {
                return self.admit(info).map(|()| valid);
            }
            let (verifier, info) = (self.clone(), info.to_vec());
            last_record::keep_asking(move || verifier.admit(&info)).map(|()| valid)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ClientCertVerifier for Verifier {
    fn verify_client_cert(
        &self,
        info: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.admit(info).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    raw_ed25519_keys!();
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        info: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.admit(info).map(|()| ServerCertVerified::assertion())
    }

    raw_ed25519_keys!();
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Verifier")
    }
}
