//! Meetsync and negentropy on the same stores, the same difference and the same shaped link.

mod packing;
mod plot;
mod rival;

use std::thread;

use anyhow::Result;
use itertools::{Itertools, iproduct};
use meetsync::fact::Date;
use parking_lot::Mutex;

use crate::bench::ground::{Batch, Ground};
use crate::bench::phone::{PATIENCE, Pair};
use crate::bench::table::{Table, Target, number};
use crate::bench::{Bench, median};
use crate::link::Shape;
use crate::progress;
use crate::world::{self, SECONDS_PER_FACT, START};
use rival::{Form, Rival};

/// The two messages of meetsync's handshake, which negentropy does without.
const HANDSHAKE_BYTES: u64 = 2 * 192;
/// The difference at which meetsync must be well ahead.
const EVERYDAY_FACTS: u32 = 300;
/// Recent facts lie among the world's last so many, which is eight hours' worth.
const RECENT_FACTS: u32 = 6_667;
/// A larger difference takes minutes and varies little, so it is run once.
const MAX_REPEATED_FACTS: u32 = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// The size of the stores
    #[arg(long, default_value_t = 3_000_000)]
    facts: u32,
    /// How many facts only one of the two holds
    #[arg(long, value_delimiter = ',', default_value = "0,1,10,30,100,300,1000,3000,20000")]
    differences: Vec<u32>,
    /// Meetings for each median, up to a difference of 1,000
    #[arg(long, default_value_t = 5)]
    repeats: u32,
    /// Links in use at once. They mostly wait
    #[arg(long, default_value_t = 4)]
    jobs: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, strum::Display)]
#[strum(serialize_all = "lowercase")]
enum Age {
    Recent,
    Scattered,
}

/// One way's meeting.
#[derive(Clone, Copy)]
struct Timing {
    /// From link-up until both hold everything durably. With no difference, until the dialer knows that.
    seconds: f64,
    kilobytes: f64,
    /// Of both sides. For meetsync it is the whole daemons, which also answer this benchmark. For negentropy it is only the
    /// threads that reconcile and store.
    cpu_ms: f64,
}

/// The medians for one kind of difference.
struct Point {
    age: Age,
    facts: u32,
    meetsync: Timing,
    negentropy: Timing,
    /// Negentropy, with its facts packed as meetsync packs them.
    packed: Timing,
}

pub fn run(bench: &Bench, args: &Args) -> Result<Vec<Table>> {
    let mut ground = bench.ground(args.facts)?;
    let mut cases = Vec::new();
    for (&facts, age) in iproduct!(args.differences.iter().sorted(), [Age::Recent, Age::Scattered]) {
        for _ in 0..if facts <= MAX_REPEATED_FACTS { args.repeats } else { 1 } {
            cases.push(((age, facts), difference(&mut ground, age, facts)));
        }
    }
    let (rival, bar) = (Rival::new(&ground)?, progress::bar("meetings", cases.len()));
    // The longest go first.
    let (cases, results) = (Mutex::new(cases), Mutex::new(Vec::new()));
    let next = || cases.lock().pop();
    let work = || -> Result<()> {
        while let Some((case, hands)) = next() {
            let timings = [
                meetsync(bench, &ground, &hands)?,
                rival.meet(bench, &ground, &hands, Form::Whole)?,
                rival.meet(bench, &ground, &hands, Form::Packed)?,
            ];
            results.lock().push((case, timings));
            bar.inc(1);
        }
        Ok(())
    };
    thread::scope(|scope| {
        (0..args.jobs).map(|_| scope.spawn(work)).collect_vec().into_iter().try_for_each(crate::join)
    })?;

    let by_case = results.into_inner().into_iter().into_group_map();
    let points = by_case.into_iter().sorted_by_key(|(case, _)| *case).map(|((age, facts), runs)| {
        let [meetsync, negentropy, packed] = [0, 1, 2].map(|way| Timing {
            seconds: median(runs.iter().map(|timings| timings[way].seconds)),
            kilobytes: median(runs.iter().map(|timings| timings[way].kilobytes)),
            cpu_ms: median(runs.iter().map(|timings| timings[way].cpu_ms)),
        });

        Point { age, facts, meetsync, negentropy, packed }
    });
    let points = points.collect_vec();
    let setting = format!("{} facts in each store; {}", number(args.facts.into()), Shape::STANDARD);
    std::fs::write(bench.out.join("alternatives.svg"), plot::draw(&points, &setting)?)?;
    Ok(vec![table(&points, &setting, Shape::STANDARD)])
}

/// New facts, each on one side only, with dates among those of the facts that both hold.
fn difference(ground: &mut Ground, age: Age, facts: u32) -> [Batch; 2] {
    let from = match age {
        Age::Recent => START - (f64::from(RECENT_FACTS.max(2 * facts)) * SECONDS_PER_FACT) as Date,
        Age::Scattered => ground.world.founded,
    };
    let dates = world::dates(&mut ground.random, facts, from, START);
    let batch = ground.churn_apart(&dates);
    ground.deal(batch)
}

fn meetsync(bench: &Bench, ground: &Ground, hands: &[Batch; 2]) -> Result<Timing> {
    let mut pair = Pair::new(bench, ground)?;
    pair.give(ground, hands)?;
    pair.settle()?;
    let cpu_so_far = |pair: &Pair| pair.0.iter().map(|phone| Ok(phone.usage()?.cpu_ms)).sum::<Result<f64>>();
    let cpu_before = cpu_so_far(&pair)?;
    let (call, all) = (pair.0[0].call(&pair.0[1], Shape::STANDARD)?, &hands[0].facts | &hands[1].facts);
    let (call, synced) = thread::scope(|scope| {
        let followers = pair.0.each_mut().map(|phone| scope.spawn(|| phone.follow(ground, &all, PATIENCE)));
        (call(), followers.map(crate::join))
    });
    let (call, [a, b]) = (call?, synced);
    let cpu_ms = cpu_so_far(&pair)? - cpu_before;
    pair.confirm(ground)?;
    let seconds = match all.is_empty() {
        true => call.report.millis as f64 / 1e3,
        false => a?.max(b?).duration_since(call.up).as_secs_f64(),
    };
    Ok(Timing { seconds, kilobytes: call.traffic.bytes.iter().sum::<u64>() as f64 / 1e3, cpu_ms })
}

fn table(points: &[Point], setting: &str, link: Shape) -> Table {
    let handshake_ms = link.rtt_ms.unwrap_or(0.0) + link.airtime_ms(HANDSHAKE_BYTES);
    let mut table = Table::new(
        format!(
            "From link-up until both hold everything, verified and on disk. {setting}.\nNegentropy has no handshake \
             or encryption, and its index is built beforehand. \"Packed\" is negentropy with meetsync's packing."
        ),
        [
            "difference",
            "meetsync s",
            "negentropy s",
            "packed s",
            "times as fast",
            "than packed",
            "meetsync KB",
            "negentropy KB",
            "packed KB",
            "meetsync CPU ms",
            "negentropy CPU ms",
            "packed CPU ms",
        ],
    );
    for &Point { age, facts, meetsync: ours, negentropy: theirs, packed } in points {
        let ratio = theirs.seconds / ours.seconds;
        let behind_ms = (ours.seconds - theirs.seconds) * 1e3;
        let target = match (facts, age) {
            (EVERYDAY_FACTS, Age::Recent) => Target::at_least(2.2, ratio),
            (EVERYDAY_FACTS, Age::Scattered) => Target::at_least(4.0, ratio),
            _ => Target::Is(format!("≤ {handshake_ms:.0} ms behind"), behind_ms <= handshake_ms),
        };
        let figures = [
            ours.seconds,
            theirs.seconds,
            packed.seconds,
            ratio,
            packed.seconds / ours.seconds,
            ours.kilobytes,
            theirs.kilobytes,
            packed.kilobytes,
            ours.cpu_ms,
            theirs.cpu_ms,
            packed.cpu_ms,
        ];
        table.row(format!("{} {age}", number(facts.into())), &figures, target);
    }
    table
}
