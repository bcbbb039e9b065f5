//! An app with `meetsync-tls` ends the open connections of a key that is revoked or cut off, and no others.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;

use meetsync::Need;
use meetsync_tls::{OpenConnections, Verifier, peer_key};
use rustls::crypto::CryptoProvider;
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection, Stream, StreamOwned};

use crate::harness::{Device, eventually};
use crate::tls::meet;

const TEAM: &str = "north/team-17";

type Connection = StreamOwned<ClientConnection, TcpStream>;

fn provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "it lacks post-quantum key exchange, which this does not test")]
    Arc::new(rustls::crypto::ring::default_provider())
}

/// It would resume a session if the server let it.
fn client_of(device: &Device) -> Arc<ClientConfig> {
    let mut config =
        Verifier::new(|_| Ok(())).client_config(device.folder().signer().unwrap(), provider()).unwrap();
    config.resumption = Default::default();
    Arc::new(config)
}

fn echo(config: Arc<ServerConfig>, open: &OpenConnections, mut socket: TcpStream) -> io::Result<()> {
    let mut tls = ServerConnection::new(config).unwrap();
    tls.complete_io(&mut socket)?;
    let to_close = socket.try_clone()?;
    let watch = open.watch(peer_key(&tls).unwrap(), move || _ = to_close.shutdown(Shutdown::Both));
    let (mut stream, mut byte) = (Stream::new(&mut tls, &mut socket), [0]);
    while stream.read_exact(&mut byte).is_ok() && !watch.is_closed() {
        stream.write_all(&byte)?;
    }
    Ok(())
}

fn connect(client: &Arc<ClientConfig>, server: &Arc<ServerConfig>, open: &OpenConnections) -> Connection {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (server, open, served) = (server.clone(), open.clone(), listener.accept().unwrap().0);
    thread::spawn(move || echo(server, &open, served));
    StreamOwned::new(ClientConnection::new(client.clone(), "depot".try_into().unwrap()).unwrap(), socket)
}

fn is_served(connection: &mut Connection) -> bool {
    connection.write_all(b"?").and_then(|()| connection.read_exact(&mut [0])).is_ok()
}

#[test]
fn a_revocation_ends_the_connections_of_its_key_and_its_subkeys() {
    let root = Device::founder();
    let ana = root.sponsor(&[], &["--team", TEAM, "--new-team"]);
    let [ben, depot] = [(); 2].map(|()| root.sponsor(&[], &["--team", TEAM]));
    let (anas_app, hub) = (ana.sponsor(&[], &["--role", "subkey"]), root.serve());
    ana.meet(&hub);
    let device = depot.folder().open_device(Default::default(), &mut |_, _| {}).unwrap();
    meet(&device, &hub);
    let verifier = Verifier::for_team(device.clone(), TEAM.parse().unwrap(), Need::Member);
    let server = Arc::new(verifier.server_config(depot.folder().signer().unwrap(), provider()).unwrap());
    let open = OpenConnections::new(device.clone()).unwrap();
    let clients = [&ana, &ana, &anas_app, &ben].map(client_of);
    let mut connections = clients.each_ref().map(|client| connect(client, &server, &open));
    assert_eq!(connections.each_mut().map(is_served), [true; 4]);

    root.ok(&["revoke", &ana.key(), "--yes"]);
    meet(&device, &hub);
    eventually(|| !connections[..3].iter_mut().any(is_served));
    assert!(is_served(&mut connections[3]));
    assert!(!is_served(&mut connect(&clients[0], &server, &open)));

    // As if the revocation had come between the handshake and the call.
    let (close, closed) = mpsc::channel();
    let watch = open.watch(ana.key().parse().unwrap(), move || close.send(()).unwrap());
    assert!(closed.try_recv().is_ok() && watch.is_closed());
}

#[test]
fn a_dropped_watch_closes_nothing_and_the_last_frees_the_folder() {
    let root = Device::founder();
    let ana = root.member().key().parse().unwrap();
    let reopen = || root.folder().open_device(Default::default(), &mut |_, _| {});
    let device = reopen().unwrap();
    let (open, (close, closed)) = (OpenConnections::new(device.clone()).unwrap(), mpsc::channel());
    let [dropped, kept] = ["dropped", "kept"].map(|name| {
        let close = close.clone();
        open.watch(ana, move || close.send(name).unwrap())
    });
    drop((dropped, open, close));
    device.revoke(&device.plan_revocation(ana).unwrap(), Vec::new()).unwrap();
    eventually(|| kept.is_closed());
    assert_eq!(Vec::from_iter(closed), ["kept"]);
    drop((kept, device));
    eventually(|| reopen().is_ok());
}
