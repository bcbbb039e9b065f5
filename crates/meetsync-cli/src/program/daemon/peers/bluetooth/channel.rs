//! Copies a meeting's bytes between a radio channel and a socket, so that it runs like any other meeting.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::pin::pin;
use std::time::Duration;

use bluer::gatt::{CharacteristicReader, CharacteristicWriter};
use bluer::l2cap::{self, SeqPacket, SocketAddr};
use bluer::{Adapter, AddressType};
use parking_lot::Mutex;
use socket2::{SockRef, Socket};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::sync::{Notify, mpsc};

use super::Result;
use super::credit::Credit;

/// What may wait between the meeting and the channel, where no revocation can overtake it.
const QUEUE_BYTES: usize = 4 << 10;
/// The kernel charges about 1 KB for each packet that waits for the controller, and doubles this figure. So about
/// 32 may wait, which is 8 KB of data at most.
const L2CAP_QUEUE_BYTES: usize = 16 << 10;
/// With its headers it fills the longest packet on the air. An SDU is queued whole or not at all, and some
/// controllers take only 27 bytes at a time, so a long one would never fit the queue.
const MAX_SDU_BYTES: usize = 245;
/// The kernel gives a peer credit for one SDU. With its usual 672 bytes, so little would cross in each round trip.
const L2CAP_MTU: u16 = 8 << 10;
const MAX_GATT_PACKET_BYTES: usize = 512;
/// In place of a packet's credit, it says that the sender's meeting is over.
const END: u8 = 255;
/// Closing a channel destroys what is still queued in it.
const LINGER: Duration = Duration::from_secs(1);

pub enum RadioChannel {
    L2cap(SeqPacket),
    Gatt {
        packets: Packets,
        writer: CharacteristicWriter,
    },
    /// A caller over GATT that nothing can be sent to. Its announcement still counts.
    OneWay(mpsc::Receiver<Vec<u8>>),
}

/// What comes from the peer over GATT.
pub enum Packets {
    Notified(CharacteristicReader),
    Written(mpsc::Receiver<Vec<u8>>),
}

impl Packets {
    /// It is empty once the link has gone, which only `writer` tells a listener.
    async fn next(&mut self, writer: &CharacteristicWriter) -> io::Result<Vec<u8>> {
        match self {
            Self::Notified(reader) => reader.recv().await,
            Self::Written(packets) => tokio::select! {
                biased;
                packet = packets.recv() => Ok(packet.unwrap_or_default()),
                closed = writer.closed() => closed.map(|()| Vec::new()),
            },
        }
    }
}

/// Connect it or listen on it without waiting in between. The runtime would take an idle socket as closed for good.
pub async fn l2cap_socket(adapter: &Adapter) -> Result<l2cap::Socket<SeqPacket>> {
    let kind = match adapter.address_type().await? {
        AddressType::LeRandom => AddressType::LeRandom,
        _ => AddressType::LePublic,
    };
    let with_any_psm = SocketAddr::new(adapter.address().await?, kind, 0);
    let socket = l2cap::Socket::new_seq_packet()?;
    socket.bind(with_any_psm)?;
    socket.set_recv_mtu(L2CAP_MTU)?;
    Ok(socket)
}

impl RadioChannel {
    pub fn l2cap(socket: SeqPacket) -> Result<Self> {
        // SAFETY: `socket` keeps the descriptor open for longer than this borrow. bluer offers no `AsFd`.
        #[allow(unsafe_code)]
        let borrowed = unsafe { BorrowedFd::borrow_raw(socket.as_raw_fd()) };
        SockRef::from(&borrowed).set_send_buffer_size(L2CAP_QUEUE_BYTES)?;
        Ok(Self::L2cap(socket))
    }

    /// Gives `hold` a socket that stands for the channel, and serves it until the meeting has ended.
    pub async fn carry<M: Future>(self, hold: impl FnOnce(Socket) -> io::Result<M>) -> Result<M::Output> {
        let (near, far) = UnixStream::pair()?;
        let far = Socket::from(far.into_std()?);
        far.set_send_buffer_size(QUEUE_BYTES)?;
        let mut meeting = pin!(hold(far)?);
        tokio::select! {
            output = &mut meeting => return Ok(output),
            pumped = self.pump(near) => if let Err(error) = pumped {
                tracing::debug!(%error, "a Bluetooth link went down");
            },
        }
        Ok(meeting.await)
    }

    async fn pump(self, mut meeting: UnixStream) -> Result<()> {
        let (from_meeting, to_meeting) = meeting.split();
        match self {
            Self::L2cap(socket) => {
                until_closed(send_sdus(from_meeting, &socket), receive_sdus(&socket, to_meeting)).await
            }
            Self::Gatt { packets, writer } => {
                let flow = GattFlowControl::default();
                until_closed(flow.send(from_meeting, &writer), flow.receive(packets, &writer, to_meeting))
                    .await
            }
            Self::OneWay(packets) => receive_first_packets(packets, to_meeting).await,
        }
    }
}

/// A caller that hears nothing says all that it has to say at once.
async fn receive_first_packets(
    mut packets: mpsc::Receiver<Vec<u8>>,
    mut meeting: WriteHalf<'_>,
) -> Result<()> {
    while let Ok(Some(packet)) = tokio::time::timeout(LINGER, packets.recv()).await
        && let Some((granted, data)) = packet.split_first()
        && *granted != END
    {
        meeting.write_all(data).await?;
    }
    Ok(())
}

/// Receiving goes on for a moment after sending has ended, in whichever way: the peer may have left bytes worth
/// reading, or need room for its last ones.
async fn until_closed(
    sending: impl Future<Output = Result<()>>,
    receiving: impl Future<Output = Result<()>>,
) -> Result<()> {
    let sending = async {
        let sent = sending.await;
        tokio::time::sleep(LINGER).await;
        sent
    };
    tokio::select! {
        sent = sending => sent,
        received = receiving => received,
    }
}

async fn send_sdus(mut meeting: ReadHalf<'_>, socket: &SeqPacket) -> Result<()> {
    let mut sdu = vec![0; socket.send_mtu()?.min(MAX_SDU_BYTES)];
    while let len @ 1.. = meeting.read(&mut sdu).await? {
        socket.send(&sdu[..len]).await?;
    }
    Ok(())
}

async fn receive_sdus(socket: &SeqPacket, mut meeting: WriteHalf<'_>) -> Result<()> {
    let mut sdu = vec![0; socket.recv_mtu()?];
    while let len @ 1.. = socket.recv(&mut sdu).await? {
        meeting.write_all(&sdu[..len]).await?;
    }
    Ok(())
}

/// The two directions of a GATT link, each of which carries the other's credit.
#[derive(Default)]
struct GattFlowControl {
    credit: Mutex<Credit>,
    changed: Notify,
}

impl GattFlowControl {
    async fn send(&self, mut meeting: ReadHalf<'_>, writer: &CharacteristicWriter) -> Result<()> {
        let mut packet = vec![0; writer.mtu().clamp(2, MAX_GATT_PACKET_BYTES)];
        loop {
            let room = self.credit.lock().room().min(packet.len() - 1);
            let len = tokio::select! {
                biased;
                read = meeting.read(&mut packet[1..][..room]), if room > 0 => match read? {
                    0 => return Ok(writer.send(&[END]).await?),
                    len => len,
                },
                () = self.changed.notified() => 0,
            };
            if len > 0 || self.credit.lock().is_due() {
                packet[0] = self.credit.lock().send(len);
                writer.send(&packet[..=len]).await?;
            }
        }
    }

    async fn receive(
        &self,
        mut packets: Packets,
        writer: &CharacteristicWriter,
        mut meeting: WriteHalf<'_>,
    ) -> Result<()> {
        while let Some((granted, data)) = packets.next(writer).await?.split_first()
            && *granted != END
        {
            self.credit.lock().receive(*granted, data.len())?;
            meeting.write_all(data).await?;
            self.credit.lock().handed_over(data.len());
            self.changed.notify_one();
        }
        Ok(())
    }
}
