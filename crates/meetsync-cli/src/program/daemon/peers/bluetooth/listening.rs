//! The peripheral's part: an L2CAP channel and a GATT service, and a meeting with whoever calls on either.

use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bluer::gatt::CharacteristicWriter;
use bluer::gatt::local::{
    Application, ApplicationHandle, Characteristic, CharacteristicControl, CharacteristicControlEvent,
    CharacteristicNotify, CharacteristicNotifyMethod, CharacteristicRead, CharacteristicWrite,
    CharacteristicWriteMethod, Service, characteristic_control,
};
use bluer::l2cap::SeqPacketListener;
use bluer::{Adapter, Address};
use futures_util::StreamExt;
use tokio::sync::mpsc;

use super::channel::{Packets, RadioChannel, l2cap_socket};
use super::{Error, PSM, Result, SERVICE, TO_DIALER, TO_LISTENER, name_of};
use crate::daemon::{Node, meetings};

const BACKLOG: u32 = 8;
/// Far more than a caller's credit allows, in packets of the smallest MTU.
const MAX_WAITING_PACKETS: usize = 1024;
/// A caller writes as soon as it has subscribed.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);

pub struct Listener {
    pub psm: Option<u8>,
    l2cap: SeqPacketListener,
    to_listener: mpsc::UnboundedReceiver<(Address, Vec<u8>)>,
    to_dialer: CharacteristicControl,
    _registered: ApplicationHandle,
}

impl Listener {
    pub async fn start(adapter: &Adapter) -> Result<Self> {
        let l2cap = l2cap_socket(adapter).await?.listen(BACKLOG)?;
        let psm = l2cap.as_ref().local_addr()?.psm;
        let read = CharacteristicRead {
            read: true,
            fun: Box::new(move |_| Box::pin(async move { Ok(psm.to_le_bytes().into()) })),
            ..Default::default()
        };
        // Not by a socket from BlueZ, which loses the writes that come while that is being set up.
        let (written, to_listener) = mpsc::unbounded_channel();
        let write = CharacteristicWrite {
            write_without_response: true,
            method: CharacteristicWriteMethod::Fun(Box::new(move |packet, request| {
                let _ = written.send((request.device_address, packet));
                Box::pin(async { Ok(()) })
            })),
            ..Default::default()
        };
        let notify = CharacteristicNotify {
            notify: true,
            method: CharacteristicNotifyMethod::Io,
            ..Default::default()
        };
        let (to_dialer, subscribed) = characteristic_control();
        let characteristics = vec![
            Characteristic { uuid: PSM, read: Some(read), ..Default::default() },
            Characteristic { uuid: TO_LISTENER, write: Some(write), ..Default::default() },
            Characteristic {
                uuid: TO_DIALER,
                notify: Some(notify),
                control_handle: subscribed,
                ..Default::default()
            },
        ];
        let services = vec![Service { uuid: SERVICE, primary: true, characteristics, ..Default::default() }];
        let _registered =
            adapter.serve_gatt_application(Application { services, ..Default::default() }).await?;
        Ok(Self { psm: psm.try_into().ok(), l2cap, to_listener, to_dialer, _registered })
    }

    pub async fn take_calls(mut self, node: &Arc<Node>) -> Result<Infallible> {
        let (mut to_dialer, mut callers) = (pin!(self.to_dialer), GattCallers::default());
        loop {
            tokio::select! {
                // A caller subscribes before it writes.
                biased;
                event = to_dialer.next() => {
                    if let CharacteristicControlEvent::Notify(writer) = event.ok_or(Error::Dropped)? {
                        callers.subscribe(writer);
                    }
                }
                call = self.l2cap.accept() => {
                    let (socket, from) = call?;
                    answer(node, RadioChannel::l2cap(socket)?, from.addr);
                }
                written = self.to_listener.recv() => {
                    let (from, packet) = written.ok_or(Error::Dropped)?;
                    if let Some(channel) = callers.write(from, packet) {
                        answer(node, channel, from);
                    }
                }
            }
        }
    }
}

/// BlueZ 5.82 gives each subscriber a writer. 5.66 gives one only while no other is open, and tells of no further
/// subscriber, so a caller may write without having one.
#[derive(Default)]
struct GattCallers {
    yet_to_write: HashMap<Address, (CharacteristicWriter, Instant)>,
    /// One that has ended stays for a while, so that its last packets are not taken for a new call.
    meeting: HashMap<Address, (mpsc::Sender<Vec<u8>>, Instant)>,
}

impl GattCallers {
    fn subscribe(&mut self, writer: CharacteristicWriter) {
        self.forget_the_silent();
        self.meeting.remove(&writer.device_address());
        self.yet_to_write.insert(writer.device_address(), (writer, Instant::now()));
    }

    /// A caller's first packet gives its channel.
    fn write(&mut self, from: Address, packet: Vec<u8>) -> Option<RadioChannel> {
        self.forget_the_silent();
        let channel = (!self.meeting.contains_key(&from)).then(|| {
            let (sender, packets) = mpsc::channel(MAX_WAITING_PACKETS);
            self.meeting.insert(from, (sender, Instant::now()));
            match self.yet_to_write.remove(&from) {
                Some((writer, _)) => RadioChannel::Gatt { packets: Packets::Written(packets), writer },
                None => RadioChannel::OneWay(packets),
            }
        });
        let (sender, heard) = self.meeting.get_mut(&from)?;
        *heard = Instant::now();
        if sender.try_send(packet).is_err() {
            // A stream cannot go on after a gap, so this ends its meeting.
            *sender = mpsc::channel(1).0;
        }
        channel
    }

    /// A subscriber that never writes must not keep what may be the only writer.
    fn forget_the_silent(&mut self) {
        self.yet_to_write.retain(|_, (_, since)| since.elapsed() < LONGEST_SILENCE);
        self.meeting.retain(|_, (packets, heard)| !packets.is_closed() || heard.elapsed() < LONGEST_SILENCE);
    }
}

fn answer(node: &Arc<Node>, channel: RadioChannel, from: Address) {
    let node = node.clone();
    tokio::spawn(async move {
        if let Err(error) =
            channel.carry(|socket| Ok(meetings::answer(&node, socket, name_of(from), None))).await
        {
            tracing::warn!(%from, %error, "could not take a call");
        }
    });
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::UnixStream;

    use super::*;

    #[tokio::test]
    async fn a_caller_for_which_bluez_gives_no_writer_is_heard_once() {
        let (mut callers, from) = (GattCallers::default(), Address::new([1; 6]));
        let channel = callers.write(from, b"\0announce".into()).unwrap();
        for packet in [&b"\0ment"[..], b"\xff"] {
            assert!(callers.write(from, packet.into()).is_none());
        }
        let heard = channel.carry(|socket| {
            let (mut stream, mut heard) = (UnixStream::from_std(socket.into())?, String::new());
            Ok(async move { stream.read_to_string(&mut heard).await.map(|_| heard) })
        });
        assert_eq!(heard.await.unwrap().unwrap(), "announcement");
        assert!(callers.write(from, b"\0late".into()).is_none());
    }
}
