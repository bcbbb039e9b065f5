//! Asks about a key again at each record of the handshake that follows its signature.
//!
//! The peer chooses when to send its last message, and rustls calls no verifier then. All that it does call, whatever
//! the peer has offered, is the cipher. So the verifier leaves its question with the decrypter of the handshake, which
//! rustls drops when that is over.

use std::cell::RefCell;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter,
    Tls13AeadAlgorithm, UnsupportedOperationError,
};
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::{ConnectionTrafficSecrets, Error, SupportedCipherSuite, Tls13CipherSuite};

type Question = OnceLock<Box<dyn Fn() -> Result<(), Error> + Send + Sync>>;

thread_local! {
    /// rustls tells a verifier nothing of the connection. But it decrypts a record and handles it in one call.
    static OF_LAST_RECORD: RefCell<Weak<Question>> = const { RefCell::new(Weak::new()) };
}

/// For a verifier to call, while it handles a message. It asks at once too.
pub fn keep_asking(question: impl Fn() -> Result<(), Error> + Send + Sync + 'static) -> Result<(), Error> {
    let place = OF_LAST_RECORD.take().upgrade();
    question()?;
    if let Some(place) = place {
        place.get_or_init(|| Box::new(question));
    }
    Ok(())
}

/// Runs an app's code, which may itself use TLS on this thread.
pub fn apart<T>(work: impl FnOnce() -> T) -> T {
    let own = OF_LAST_RECORD.take();
    let result = work();
    OF_LAST_RECORD.set(own);
    result
}

/// The same provider, with ciphers that ask.
pub fn asking(provider: &CryptoProvider) -> Arc<CryptoProvider> {
    let suites = provider.cipher_suites.iter().filter_map(SupportedCipherSuite::tls13);
    let cipher_suites = suites.map(|suite| SupportedCipherSuite::Tls13(wrapped(suite))).collect();
    Arc::new(CryptoProvider { cipher_suites, ..provider.clone() })
}

/// A suite must live for ever, so each is wrapped only once.
fn wrapped(suite: &'static Tls13CipherSuite) -> &'static Tls13CipherSuite {
    static MADE: Mutex<Vec<[&'static Tls13CipherSuite; 2]>> = Mutex::new(Vec::new());
    let mut made = MADE.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some([_, wrapped]) = made.iter().find(|pair| pair.iter().any(|one| std::ptr::eq(*one, suite))) {
        return wrapped;
    }
    let aead_alg = Box::leak(Box::new(Cipher(suite.aead_alg)));
    let common = CipherSuiteCommon { ..suite.common };
    // QUIC decrypts no record with this cipher, so its question would be left with another connection.
    let wrapped = &*Box::leak(Box::new(Tls13CipherSuite { common, aead_alg, quic: None, ..*suite }));
    made.push([suite, wrapped]);
    wrapped
}

struct Cipher(&'static dyn Tls13AeadAlgorithm);

impl Tls13AeadAlgorithm for Cipher {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        self.0.encrypter(key, iv)
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(Decrypter { inner: self.0.decrypter(key, iv), question: Arc::default() })
    }

    fn key_len(&self) -> usize {
        self.0.key_len()
    }

    fn extract_keys(
        &self,
        key: AeadKey,
        iv: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        self.0.extract_keys(key, iv)
    }

    fn fips(&self) -> bool {
        self.0.fips()
    }
}

struct Decrypter {
    inner: Box<dyn MessageDecrypter>,
    question: Arc<Question>,
}

impl MessageDecrypter for Decrypter {
    fn decrypt<'a>(
        &mut self,
        record: InboundOpaqueMessage<'a>,
        number: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let plain = self.inner.decrypt(record, number)?;
        self.question.get().map_or(Ok(()), |ask| ask())?;
        OF_LAST_RECORD.set(Arc::downgrade(&self.question));
        Ok(plain)
    }
}
