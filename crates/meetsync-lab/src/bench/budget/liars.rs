//! Spare keys of one stolen admin that speak the protocol by hand, each way in which it costs the most, and
//! honest meetings beside them.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use meetsync::fact::limits::MAX_MEMBERS;
use meetsync::fact::{Fact, MembersSecret, NetworkId, Role};
use meetsync::meeting::LinkKey;
use meetsync::meeting::wire::{Channel, Message};
use meetsync::{Outcome, Side};

use super::lies::Lie;
use super::{Args, IDLE_MIB, MEETING_FACTS, PEAK_MIB, WIND_DOWN};
use crate::bench::Bench;
use crate::bench::ground::Ground;
use crate::bench::phone::Phone;
use crate::bench::table::{Table, Target};
use crate::bench::usage::{cores, on_cores};
use crate::catalog::EnrollmentTerms;
use crate::world::FloodShape;
use crate::world::credentials;

const HONEST_MEETINGS: usize = 20;
/// An honest meeting that takes longer is a miss, and the last.
const LONGEST: Duration = Duration::from_secs(10);
/// The liars have the victim to themselves for this long first.
const HEAD_START: Duration = Duration::from_secs(2);

struct Siege {
    peak_mib: f64,
    idle_mib: f64,
    /// Infinite after a miss.
    slowest_ms: f64,
}

pub fn measure(bench: &Bench, args: &Args, table: &mut Table) -> Result<()> {
    let (all, peers) = (cores()?, args.peers);
    for lie in &args.lies {
        // More cores mean more heaps, and more work at once.
        for (cores, on) in [(&all[all.len() - 1..], "one core"), (&all[..], "all cores")] {
            let siege = |facts: &u32| besiege(bench, &mut bench.ground(*facts)?, peers, *lie, cores);
            let sieges: Vec<Siege> = args.facts.iter().map(siege).try_collect()?;
            let of = |figure: fn(&Siege) -> f64| sieges.iter().map(figure).collect_vec();
            let name = format!("{peers} liars, {lie:?}, {on}");
            table.capped_row(format!("{name}: peak memory, MiB"), &of(|siege| siege.peak_mib), PEAK_MIB);
            table.capped_row(format!("{name}: idle afterwards, MiB"), &of(|siege| siege.idle_mib), IDLE_MIB);
            let slowest = of(|siege| siege.slowest_ms);
            table.row(
                format!("{name}: slowest of {HONEST_MEETINGS} honest meetings, ms"),
                &slowest,
                Target::None,
            );
        }
    }
    Ok(())
}

fn besiege(bench: &Bench, ground: &mut Ground, peers: u32, lie: Lie, cores: &[usize]) -> Result<Siege> {
    let phone = |team: usize| Phone::provisioned(bench, ground, ground.world.teams[team].devices[1]);
    let (mut victim, mut honest) = (phone(0)?, phone(ground.world.teams.len() - 1)?);
    let liars: Vec<Liar> =
        (0..peers).map(|_| Liar::new(ground, lie, [&mut victim, &mut honest])).try_collect()?;
    victim.settle()?;
    on_cores(cores, || victim.restart())?;

    let (is_over, calls) = (AtomicBool::new(false), AtomicUsize::new(0));
    let (address, client) = (victim.address()?, victim.client.clone());
    let slowest_ms = thread::scope(|scope| {
        for liar in &liars {
            let (mut client, is_over, calls) = (client.clone(), &is_over, &calls);
            scope.spawn(move || -> Result<()> {
                let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
                // Whoever is cut calls again.
                while !is_over.load(Relaxed) {
                    if lie.side() == Side::Dialer {
                        liar.tell(TcpStream::connect(address)?, is_over, calls).ok();
                    } else {
                        thread::scope(|scope| {
                            scope.spawn(|| liar.tell(listener.accept()?.0, is_over, calls));
                            client.meet(listener.local_addr()?, None)?;
                            anyhow::Ok(())
                        })?;
                    }
                }
                Ok(())
            });
        }
        thread::sleep(HEAD_START);
        let slowest = slowest_meeting(ground, &mut honest, &mut victim);
        is_over.store(true, Relaxed);
        slowest
    })?;
    ensure!(calls.into_inner() >= liars.len(), "the liars were not heard");
    // What the liars left in the sockets would keep it busy for as long as it has patience.
    while !victim.client.activity()?.meetings.is_empty() {
        thread::sleep(Duration::from_millis(100));
    }
    thread::sleep(WIND_DOWN);
    let usage = victim.usage()?;
    Ok(Siege { peak_mib: usage.peak_private_mib, idle_mib: usage.private_mib, slowest_ms })
}

fn slowest_meeting(ground: &mut Ground, honest: &mut Phone, victim: &mut Phone) -> Result<f64> {
    let mut slowest = Duration::ZERO;
    for _ in 0..HONEST_MEETINGS {
        let news = ground.churn(MEETING_FACTS);
        let all = news.facts.clone();
        let [theirs, ours] = ground.deal(news);
        honest.give(ground, &theirs)?;
        victim.give(ground, &ours)?;
        let start = Instant::now();
        let report = honest.client.meet(victim.address()?, Some(LONGEST))?;
        if report.outcome != Outcome::Complete {
            eprintln!("an honest meeting did not complete: {report:?}");
            return Ok(f64::INFINITY);
        }
        slowest = slowest.max(start.elapsed());
        honest.confirm(ground, &all)?;
        victim.confirm(ground, &all)?;
    }
    Ok(slowest.as_secs_f64() * 1e3)
}

struct Liar {
    lie: Lie,
    link_key: LinkKey,
    network: NetworkId,
    secret: MembersSecret,
    flight: Vec<Message>,
}

impl Liar {
    /// `phones` get its enrollment, and one roster of the largest size that it has signed.
    fn new(ground: &mut Ground, lie: Lie, phones: [&mut Phone; 2]) -> Result<Self> {
        let (date, team) = (ground.tick(), &ground.world.teams[1]);
        let grant = EnrollmentTerms::unguarded(ground.catalog.new_key(), Role::Admin, team.scope);
        let spare = team.devices[0].enrolls(&mut ground.catalog, date, grant);
        let crowd =
            (0..MAX_MEMBERS).map(|member| ground.catalog.keys.named(&format!("d{member}"))).collect_vec();
        let crowd = ground.catalog.list(crowd);
        let facts = ground.flood(spare, FloodShape::Rosters, 1, Some(crowd));
        phones.into_iter().try_for_each(|phone| phone.give(ground, &facts))?;

        let roster = Fact::decode(facts.bytes.last().context("no roster was signed")?)?;
        let held = (0..ground.world.end).rev().map(|fact| ground.catalog.stamp(fact).id);
        Ok(Self {
            lie,
            link_key: LinkKey::new(&*ground.catalog.keys.secret(spare.key), ground.network(), [7; 32])?,
            network: ground.network(),
            secret: credentials(&ground.catalog, spare.enrollment)?.members_secret.context("no secret")?,
            flight: lie.flight(&roster, held)?,
        })
    }

    /// Keeps one meeting going until it is cut. It acknowledges nothing.
    fn tell(&self, mut stream: TcpStream, is_over: &AtomicBool, calls: &AtomicUsize) -> Result<()> {
        let mut channel = Channel::new(&self.link_key, self.network, &self.secret, self.lie.side(), [8; 32]);
        let mut buffer = vec![0; 64 << 10];
        stream.set_write_timeout(Some(LONGEST))?;
        while !channel.is_confirmed() {
            stream.write_all(&channel.write([].into_iter())?)?;
            let len = stream.read(&mut buffer)?;
            ensure!(len > 0, "it was cut");
            channel.read(&buffer[..len], &mut Vec::new())?;
        }
        calls.fetch_add(1, Relaxed);
        stream.set_read_timeout(Some(Duration::from_millis(5)))?;
        let mut has_more = true;
        while !is_over.load(Relaxed) {
            // With pauses, since too many at once would end the meeting.
            for messages in self.flight.chunks(self.lie.messages_at_once()).filter(|_| has_more) {
                stream.write_all(&channel.write(messages.iter().cloned())?)?;
                discard(&mut stream, &mut buffer)?;
            }
            has_more = self.lie.is_repeated();
            discard(&mut stream, &mut buffer)?;
        }
        Ok(())
    }
}

/// Reads until nothing has come for a moment.
fn discard(stream: &mut TcpStream, buffer: &mut [u8]) -> io::Result<()> {
    loop {
        match stream.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(_) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
            Err(error) => return Err(error),
        }
    }
}
