//! A meeting built on the `negentropy` crate: ids in timestamp order, then the facts into meetsync's store.
//!
//! It gets every advantage that costs nothing to give. There is no handshake, encryption, closing digest or
//! frame limit; its index is in memory before the link comes up; a fact is asked for by 8 bytes of its id, as
//! soon as it is known to be missing; and all the facts that have come share one batch and one commit.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use meetsync::store::View;
use meetsync::{Device, Intake};
use negentropy::{Id, Negentropy, NegentropyStorageVector};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Timing;
use super::packing::{self, FACTS_PER_MESSAGE, Unsent};
use crate::bench::Bench;
use crate::bench::embedded::Embedded;
use crate::bench::ground::{Batch, Ground};
use crate::bench::phone::PATIENCE;
use crate::bench::usage::timed;
use crate::catalog::FactRef;
use crate::link::{Link, Shape};

type ShortId = [u8; 8];

#[derive(Serialize, Deserialize)]
enum Message {
    Ranges(Vec<u8>),
    Wants(Vec<ShortId>),
    /// One whole fact, or several packed ones.
    Facts(Vec<u8>),
}

/// How facts cross the link.
#[derive(Clone, Copy)]
pub enum Form {
    Whole,
    Packed,
}

/// Holds the world's index, from which each side's is made.
pub struct Rival(NegentropyStorageVector);

struct Side {
    store: Embedded,
    index: NegentropyStorageVector,
    form: Form,
    unsent: Mutex<Unsent>,
}

/// When a side had no more to find out, and when it last stored a fact.
type Moments = (Instant, Option<Instant>);
type CpuMillis = f64;

impl Rival {
    pub fn new(ground: &Ground) -> Result<Self> {
        extend(NegentropyStorageVector::new(), ground, 0..ground.world.end).map(Self)
    }

    pub fn meet(&self, bench: &Bench, ground: &Ground, hands: &[Batch; 2], form: Form) -> Result<Timing> {
        let side = |hand: &Batch| -> Result<Side> {
            let mut store = Embedded::new(bench, ground)?;
            let shared_end = view(&store.device)?.end();
            store.load(hand)?;
            let unsent = Mutex::new(Unsent::after(&view(&store.device)?, shared_end)?);
            Ok(Side { store, index: extend(self.0.clone(), ground, &hand.facts)?, form, unsent })
        };
        let sides = [side(&hands[0])?, side(&hands[1])?];
        let (link, listener) = (Link::new(Shape::STANDARD)?, TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?);
        let dialer = TcpStream::connect(link.address()?)?;
        let connection = link.connect(listener.local_addr()?, || true)?;
        let (up, dialed) = (connection.up, listener.accept()?.0);
        let (traffic, ends) = thread::scope(|scope| {
            let ends =
                [scope.spawn(|| sides[0].talk(dialer, true)), scope.spawn(|| sides[1].talk(dialed, false))];
            (connection.carry(PATIENCE, [true; 2]), ends.map(crate::join))
        });
        let [a, b] = ends;
        let (((reconciled, stored_a), cpu_a), ((_, stored_b), cpu_b)) = (a?, b?);

        let all = &hands[0].facts | &hands[1].facts;
        for Side { store, .. } in &sides {
            ensure!(
                store.device.status()?.facts == u64::from(ground.world.end) + all.len(),
                "the counts differ"
            );
            for fact in &all {
                store
                    .device
                    .fact(&ground.catalog.stamp(fact).id)?
                    .context("negentropy left a fact behind")?;
            }
        }
        let seconds = (stored_a.max(stored_b).unwrap_or(reconciled) - up).as_secs_f64();
        Ok(Timing {
            seconds,
            kilobytes: traffic?.bytes.iter().sum::<u64>() as f64 / 1e3,
            cpu_ms: cpu_a + cpu_b,
        })
    }
}

fn extend(
    mut index: NegentropyStorageVector,
    ground: &Ground,
    facts: impl IntoIterator<Item = FactRef>,
) -> Result<NegentropyStorageVector> {
    index.unseal()?;
    for fact in facts {
        index
            .insert(ground.catalog[fact].date.into(), Id::from_byte_array(ground.catalog.stamp(fact).id.0))?;
    }
    index.seal()?;
    Ok(index)
}

impl Side {
    /// Reading, writing and storing each have a thread, so that none waits for another.
    fn talk(&self, stream: TcpStream, is_dialer: bool) -> Result<(Moments, CpuMillis)> {
        stream.set_nodelay(true)?;
        let ((outbox, to_write), (inbox, to_handle), (facts, to_store)) =
            (mpsc::channel(), mpsc::channel(), mpsc::channel());
        thread::scope(|scope| {
            let reader = scope.spawn(|| read(&stream, inbox, facts));
            let writer = scope.spawn(|| write(&stream, to_write));
            let storer = scope.spawn(|| timed(|| store(&self.store.device, self.form, to_store)));
            let reconciled = timed(|| self.reconcile(is_dialer, to_handle, outbox));
            crate::join(reader).and(crate::join(writer))?;
            let ((reconciled, reconciling), (stored, storing)) = (reconciled?, crate::join(storer)?);
            Ok(((reconciled, stored), reconciling.cpu_ms + storing.cpu_ms))
        })
    }

    /// The dialer stops when it has found the whole difference, and the other when the dialer hangs up.
    fn reconcile(
        &self,
        is_dialer: bool,
        inbox: Receiver<Message>,
        outbox: Sender<Message>,
    ) -> Result<Instant> {
        let mut session = Negentropy::borrowed(&self.index, 0)?;
        if is_dialer {
            outbox.send(Message::Ranges(session.initiate()?))?;
        }
        for message in inbox {
            match message {
                Message::Ranges(ranges) if is_dialer => {
                    let (mut have, mut need) = (Vec::new(), Vec::new());
                    let next = session.reconcile_with_ids(&ranges, &mut have, &mut need)?;
                    let is_done = next.is_none();
                    next.map(|ranges| outbox.send(Message::Ranges(ranges))).transpose()?;
                    if !need.is_empty() {
                        outbox.send(Message::Wants(need.iter().map(shorten).collect()))?;
                    }
                    self.send_facts(have.iter().map(shorten), &outbox)?;
                    if is_done {
                        break;
                    }
                }
                Message::Ranges(ranges) => outbox.send(Message::Ranges(session.reconcile(&ranges)?))?,
                Message::Wants(ids) => self.send_facts(ids, &outbox)?,
                Message::Facts(_) => bail!("a fact went past the store"),
            }
        }
        Ok(Instant::now())
    }

    /// In the order of the log, so that each comes after those that it names.
    fn send_facts(&self, ids: impl IntoIterator<Item = ShortId>, outbox: &Sender<Message>) -> Result<()> {
        let (view, mut records) = (view(&self.store.device)?, Vec::new());
        for id in ids {
            records.extend(view.with_id_prefix(&id)?.collect::<Result<Vec<_>, _>>()?);
        }
        records.sort_by_key(|record| record.at);
        let send = |bytes| Ok(outbox.send(Message::Facts(bytes))?);
        match self.form {
            Form::Whole => records.iter().try_for_each(|record| send(record.fact.bytes().to_vec())),
            Form::Packed => records
                .chunks(FACTS_PER_MESSAGE)
                .try_for_each(|some| send(self.unsent.lock().pack(&view, some)?)),
        }
    }
}

fn view(device: &Device) -> Result<View> {
    Ok(device.trust()?.view().clone())
}

fn shorten(id: &Id) -> ShortId {
    std::array::from_fn(|byte| id[byte])
}

fn read(stream: &TcpStream, inbox: Sender<Message>, facts: Sender<Vec<u8>>) -> Result<()> {
    let mut stream = BufReader::new(stream);
    while !stream.fill_buf()?.is_empty() {
        match postcard::from_io((stream.by_ref(), &mut [][..]))?.0 {
            Message::Facts(bytes) => facts.send(bytes)?,
            message => inbox.send(message)?,
        }
    }
    Ok(())
}

fn write(mut stream: &TcpStream, messages: Receiver<Message>) -> Result<()> {
    for message in messages {
        stream.write_all(&postcard::to_stdvec(&message)?)?;
    }
    Ok(stream.shutdown(Shutdown::Write)?)
}

/// Returns when it last stored something.
fn store(device: &Device, form: Form, facts: Receiver<Vec<u8>>) -> Result<Option<Instant>> {
    let mut stored = None;
    while let Ok(first) = facts.recv() {
        let batch: Vec<_> = [first].into_iter().chain(facts.try_iter()).collect();
        let batch = match form {
            Form::Whole => batch,
            Form::Packed => packing::unpack(view(device)?, &batch)?,
        };
        let intakes = device.add_facts(&batch)?;
        stored = Some(Instant::now());
        ensure!(
            !intakes.iter().any(|intake| matches!(intake, Intake::Refused(_))),
            "a valid fact was refused"
        );
    }
    Ok(stored)
}
