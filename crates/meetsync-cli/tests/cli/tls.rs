//! `meetsync-tls` over loopback, in an app that embeds a device and meets a daemon.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use meetsync::fact::{Key, SecretKey, SignError, Signature, Signer};
use meetsync::{AccessError, Denial, Error, Need, Outcome, Side};
use meetsync_cli::api::{AccessQuery, Decision};
use meetsync_tls::{Verifier, peer_key};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, ServerConfig, ServerConnection, Stream, quic,
};

use crate::harness::{Daemon, Device};

const TEAM: &str = "north/team-17";

pub fn meet(device: &meetsync::Device, peer: &Daemon) {
    let (mut link, mut session) =
        (TcpStream::connect(&peer.address).unwrap(), device.meet(Side::Dialer).unwrap());
    let mut buffer = [0; 4096];
    loop {
        while let Some(bytes) = session.transmit() {
            link.write_all(&bytes).unwrap();
        }
        if session.is_over() {
            return assert_eq!(session.finish().outcome, Outcome::Complete);
        }
        let read = link.read(&mut buffer).unwrap();
        assert_ne!(read, 0);
        session.receive(&buffer[..read]);
    }
}

/// The key that each end sees once the server has echoed a byte, or why it failed there. The server's is first.
fn connect(client: &Arc<ClientConfig>, server: &Arc<ServerConfig>) -> [io::Result<Key>; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut link = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut served = listener.accept().unwrap().0;
    std::thread::scope(|scope| {
        let at_server = scope.spawn(move || {
            let (mut connection, mut byte) = (ServerConnection::new(server.clone()).unwrap(), [0]);
            let mut stream = Stream::new(&mut connection, &mut served);
            stream
                .read_exact(&mut byte)
                .and_then(|()| stream.write_all(&byte))
                .and_then(|()| stream.flush())?;
            Ok(peer_key(&connection).unwrap())
        });
        let mut connection = ClientConnection::new(client.clone(), "depot".try_into().unwrap()).unwrap();
        let mut stream = Stream::new(&mut connection, &mut link);
        let echoed = stream.write_all(b"?").and_then(|()| stream.read_exact(&mut [0]));
        drop(link);
        [at_server.join().unwrap(), echoed.map(|()| peer_key(&connection).unwrap())]
    })
}

fn certificate_error(outcome: &io::Result<Key>) -> &CertificateError {
    match outcome.as_ref().unwrap_err().get_ref().and_then(|error| error.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(error)) => error,
        _ => panic!("{outcome:?}"),
    }
}

fn refusal<E: std::error::Error + 'static>(outcome: &io::Result<Key>) -> &E {
    let CertificateError::Other(refusal) = certificate_error(outcome) else { panic!("{outcome:?}") };
    refusal.0.downcast_ref().unwrap()
}

/// Shows a member's public key, and signs with its own.
struct Impostor(Key);

impl Signer for Impostor {
    fn key(&self) -> Key {
        self.0
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, SignError> {
        SecretKey::from_seed([1; 32]).sign(message)
    }
}

#[test]
fn tls_admits_the_team_until_a_revocation_arrives_and_nobody_when_stale() {
    #[allow(deprecated, reason = "it lacks post-quantum key exchange, which this does not test")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let root = Device::founder();
    let ana = root.sponsor(&[], &["--team", TEAM, "--new-team"]);
    let [ben, depot] = [(); 2].map(|()| root.sponsor(&[], &["--team", TEAM]));
    let (hub, _daemon) = (root.serve(), ben.serve());
    ben.meet(&hub);

    let signer = |device: &Device| device.folder().signer().unwrap();
    let embedded = depot.folder().open_device(Default::default(), &mut |_, _| {}).unwrap();
    let team = Verifier::for_team(embedded.clone(), TEAM.parse().unwrap(), Need::Member);
    let server = Arc::new(team.server_config(signer(&depot), provider.clone()).unwrap());
    let client =
        |verifier: Verifier, signer| Arc::new(verifier.client_config(signer, provider.clone()).unwrap());
    let careless = |signer| {
        // It would resume a session if the server let it.
        let mut config = Arc::unwrap_or_clone(client(Verifier::new(|_| Ok(())), signer));
        config.resumption = Default::default();
        Arc::new(config)
    };
    let (of_ana, daemon) = (careless(signer(&ana)), ben.client());
    let asking_a_daemon = Verifier::new(move |key| {
        match daemon.clone().check_access(&AccessQuery {
            key,
            team: TEAM.parse()?,
            need: Need::Member,
            news_within: None,
        })? {
            Decision::Allowed { .. } => Ok(()),
            Decision::Denied { why } => Err(why.into()),
        }
    });
    let of_ben = client(asking_a_daemon, signer(&ben));

    assert!(matches!(refusal(&connect(&of_ana, &server)[0]), AccessError::NoAnswer(Error::Stale(_))));
    meet(&embedded, &hub);
    assert_eq!(connect(&of_ana, &server).map(|key| key.unwrap().to_string()), [ana.key(), depot.key()]);
    assert!(matches!(
        refusal(&connect(&careless(signer(&root)), &server)[0]),
        AccessError::Denied(Denial::NotOnRoster)
    ));
    let [at_server, _] = connect(&careless(Arc::new(Impostor(signer(&ana).key()))), &server);
    assert_eq!(certificate_error(&at_server), &CertificateError::BadSignature);

    root.ok(&["revoke", &ana.key(), "--yes"]);
    meet(&embedded, &hub);
    let [at_server, at_client] = connect(&of_ana, &server);
    assert!(matches!(refusal(&at_server), AccessError::Denied(Denial::Revoked)) && at_client.is_err());
    assert!(connect(&of_ben, &server).iter().all(Result::is_ok));

    root.ok(&["revoke", &depot.key(), "--yes"]);
    ben.meet(&hub);
    assert_eq!(refusal::<Denial>(&connect(&of_ben, &server)[1]), &Denial::Revoked);
}

fn said<T>(end: &mut rustls::ConnectionCommon<T>) -> Vec<u8> {
    let mut bytes = Vec::new();
    while end.write_tls(&mut bytes).unwrap() > 0 {}
    bytes
}

fn hear<T>(end: &mut rustls::ConnectionCommon<T>, mut bytes: &[u8]) -> Result<(), rustls::Error> {
    while !bytes.is_empty() {
        end.read_tls(&mut bytes).unwrap();
        end.process_new_packets()?;
    }
    Ok(())
}

#[test]
fn a_handshake_that_is_held_across_a_revocation_is_not_completed() {
    #[allow(deprecated, reason = "it lacks post-quantum key exchange, which this does not test")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let signer = |seed| Arc::new(SecretKey::from_seed([seed; 32]));
    let is_revoked = Arc::new(std::sync::OnceLock::new());
    let seen = is_revoked.clone();
    let verifier = Verifier::new(move |_| seen.get().map_or(Ok(()), |()| Err(Denial::Revoked.into())));
    let mut server =
        ServerConnection::new(verifier.server_config(signer(1), provider.clone()).unwrap().into()).unwrap();
    let mut config = Verifier::new(|_| Ok(())).client_config(signer(2), provider).unwrap();
    config.max_fragment_size = Some(32);
    let mut thief = ClientConnection::new(config.into(), "depot".try_into().unwrap()).unwrap();

    hear(&mut server, &said(&mut thief)).unwrap();
    hear(&mut thief, &said(&mut server)).unwrap();
    let last_flight = said(&mut thief);
    let (sent, held) = last_flight.split_at(last_flight.len() - 1);
    hear(&mut server, sent).unwrap();
    is_revoked.set(()).unwrap();
    assert!(hear(&mut server, held).is_err(), "the handshake was completed");
}

/// Two handshakes take turns on one thread, and only the key of the first is revoked.
#[test]
fn nor_is_one_that_either_end_holds_at_any_byte() {
    #[allow(deprecated, reason = "it lacks post-quantum key exchange, which this does not test")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let signer = |seed| Arc::new(SecretKey::from_seed([seed; 32]));
    for thief_is_server in [false, true] {
        for held in (1..).step_by(7) {
            let revoked = Arc::new(std::sync::OnceLock::new());
            let seen = revoked.clone();
            let verifier =
                Verifier::new(
                    move |key| if seen.get() == Some(&key) { Err(Denial::Revoked.into()) } else { Ok(()) },
                );
            // The end that waits, and the peer's last flight.
            let begin = |peer| -> (rustls::Connection, Vec<u8>) {
                let [at_server, at_client] = if thief_is_server { [peer, 1] } else { [1, peer] };
                let mut server = verifier.clone().server_config(signer(at_server), provider.clone()).unwrap();
                let mut client = verifier.clone().client_config(signer(at_client), provider.clone()).unwrap();
                (server.max_fragment_size, client.max_fragment_size) = (Some(32), Some(32));
                let mut server = ServerConnection::new(server.into()).unwrap();
                let mut client = ClientConnection::new(client.into(), "depot".try_into().unwrap()).unwrap();
                hear(&mut server, &said(&mut client)).unwrap();
                if thief_is_server {
                    return (client.into(), said(&mut server));
                }
                hear(&mut client, &said(&mut server)).unwrap();
                (server.into(), said(&mut client))
            };
            let hear = |end: &mut rustls::Connection, bytes: &[u8]| match end {
                rustls::Connection::Client(end) => hear(end, bytes),
                rustls::Connection::Server(end) => hear(end, bytes),
            };
            let mut ends = [2, 3].map(begin);
            let Some(sent) = ends[0].1.len().checked_sub(held) else { break };
            ends.iter_mut().for_each(|(end, flight)| hear(end, &flight[..sent]).unwrap());
            revoked.set(signer(2).key()).unwrap();
            let keys = ends.map(|(mut end, flight)| hear(&mut end, &flight[sent..]).ok().and(peer_key(&end)));
            assert_eq!(keys, [None, Some(signer(3).key())], "{thief_is_server} {held}");
        }
    }
}

/// An app may have a configuration of its own beside the crate's, and serve both on one thread.
#[test]
fn a_handshake_of_another_configuration_does_not_take_the_place_of_a_held_one() {
    #[allow(deprecated, reason = "it lacks post-quantum key exchange, which this does not test")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let signer = |seed| Arc::new(SecretKey::from_seed([seed; 32]));
    let revoked = Arc::new(std::sync::OnceLock::new());
    let seen = revoked.clone();
    let verifier =
        Verifier::new(move |key| if seen.get() == Some(&key) { Err(Denial::Revoked.into()) } else { Ok(()) });
    let usual = verifier.clone().server_config(signer(1), provider.clone()).unwrap();
    let own = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_client_cert_verifier(Arc::new(verifier.clone()))
        .with_cert_resolver(usual.cert_resolver.clone());
    let begin = |server: ServerConfig, peer| {
        let mut client = verifier.clone().client_config(signer(peer), provider.clone()).unwrap();
        client.max_fragment_size = Some(32);
        let mut server = ServerConnection::new(server.into()).unwrap();
        let mut client = ClientConnection::new(client.into(), "depot".try_into().unwrap()).unwrap();
        hear(&mut server, &said(&mut client)).unwrap();
        hear(&mut client, &said(&mut server)).unwrap();
        (server, said(&mut client))
    };
    let ((mut of_thief, thiefs), (mut of_other, others)) = (begin(usual, 2), begin(own, 3));
    let (first, rest) = thiefs.split_at(64);
    hear(&mut of_thief, first).unwrap();
    hear(&mut of_other, &others).unwrap();
    let (sent, held) = rest.split_at(rest.len() - 1);
    hear(&mut of_thief, sent).unwrap();
    revoked.set(signer(2).key()).unwrap();
    assert!(hear(&mut of_thief, held).is_err(), "the handshake was completed");
}

/// A thief holds its handshake across its revocation, while the same thread may serve another peer over QUIC.
fn assert_the_held_handshake_fails(serves_quic: bool) {
    #[allow(deprecated, reason = "it lacks post-quantum key exchange, which this does not test")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let signer = |seed| Arc::new(SecretKey::from_seed([seed; 32]));
    let revoked = Arc::new(std::sync::OnceLock::new());
    let seen = revoked.clone();
    let verifier =
        Verifier::new(move |key| if seen.get() == Some(&key) { Err(Denial::Revoked.into()) } else { Ok(()) });
    let config = Arc::new(verifier.clone().server_config(signer(1), provider.clone()).unwrap());
    let client_of = |peer| verifier.clone().client_config(signer(peer), provider.clone()).unwrap();
    let name = || "depot".try_into().unwrap();

    let mut in_pieces = client_of(2);
    in_pieces.max_fragment_size = Some(32);
    let mut thief = ClientConnection::new(in_pieces.into(), name()).unwrap();
    let mut of_thief = ServerConnection::new(config.clone()).unwrap();
    hear(&mut of_thief, &said(&mut thief)).unwrap();
    hear(&mut thief, &said(&mut of_thief)).unwrap();
    let thiefs = said(&mut thief);
    let (first, rest) = thiefs.split_at(64);
    hear(&mut of_thief, first).unwrap();

    // To refuse QUIC would do too.
    if serves_quic
        && let Ok(server) = quic::ServerConnection::new(config, quic::Version::V1, vec![0])
        && let Ok(client) =
            quic::ClientConnection::new(client_of(3).into(), quic::Version::V1, name(), vec![0])
    {
        let mut ends = [quic::Connection::from(client), server.into()];
        for turn in 0..12 {
            let mut bytes = Vec::new();
            ends[turn % 2].write_hs(&mut bytes);
            #[allow(deprecated, reason = "both ends are honest about their spaces")]
            ends[1 - turn % 2].read_hs(&bytes).unwrap();
        }
        assert!(!ends[1].is_handshaking());
    }

    let (sent, held) = rest.split_at(rest.len() - 1);
    hear(&mut of_thief, sent).unwrap();
    revoked.set(signer(2).key()).unwrap();
    assert!(hear(&mut of_thief, held).is_err(), "the handshake was completed");
}

#[test]
fn a_handshake_over_quic_does_not_take_the_place_of_the_thiefs_question() {
    assert_the_held_handshake_fails(true);
}

#[test]
fn control_with_no_handshake_over_quic() {
    assert_the_held_handshake_fails(false);
}
