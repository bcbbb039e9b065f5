//! Who is there, and what happens. Each kind of trouble is in a third of the stories, so that many have only one or two.

use std::time::Duration;

use itertools::Itertools;
use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};

use super::super::SECOND;

pub const ENDLESS: u64 = u64::MAX / 2;
/// What a meeting moves until its peer is admitted, and until the news has crossed too.
pub const OPENING_BYTES: u64 = 2000;
pub const NEWS_BYTES: u64 = 3000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Path {
    Listed,
    Metered,
    Found,
    Heard,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// After each piece of news, its link drops so many times, after so many bytes.
    Flaky {
        drops: u32,
        after: u64,
    },
    LeavesAt(Duration),
    CutsAfter(u64),
    FullDisk,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Peer {
    pub path: Path,
    pub conduct: Conduct,
    pub arrives: Duration,
    pub bytes_per_second: u64,
    pub backlog_bytes: u64,
    /// A cut loses the fact that is crossing.
    pub fact_bytes: u64,
}

impl Peer {
    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_millis(1000 * bytes / self.bytes_per_second)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum News {
    Revocation,
    SignedHere,
    Relayed,
}

pub struct Story {
    pub seed: u64,
    pub meet_every: Duration,
    pub longest_wait: Duration,
    pub max_meetings: usize,
    pub metered_bytes_per_day: u64,
    pub peers: Vec<Peer>,
    pub news: Vec<(Duration, News)>,
    pub restart: Option<Duration>,
    /// Somebody keeps renaming the found peers, and saying goodbye for them, while their meetings are under way.
    pub has_forger: bool,
    pub end: Duration,
}

struct Dice(ChaCha8Rng);

impl Dice {
    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        among[self.0.next_u32() as usize % among.len()]
    }

    fn sometimes(&mut self) -> bool {
        self.pick(&[true, false, false])
    }

    fn none_or(&mut self, counts: &[usize]) -> usize {
        if self.sometimes() { self.pick(counts) } else { 0 }
    }
}

impl Story {
    pub fn draw(seed: u64) -> Self {
        let mut dice = Dice(ChaCha8Rng::seed_from_u64(seed));
        let (mut at, mut news) = (60 * SECOND, Vec::new());
        // Few enough to be within the quotas of rounds.
        for kind in [News::Revocation, News::SignedHere, News::Relayed, News::Revocation].repeat(5) {
            at += dice.pick(&[3, 7, 20, 90, 250]) * SECOND;
            news.push((at, kind));
        }
        let meet_every = dice.pick(&[10, 300, 300]) * SECOND;
        Self {
            seed,
            meet_every,
            longest_wait: dice.pick(&[3 * meet_every, 21_600 * SECOND, 21_600 * SECOND]),
            max_meetings: dice.pick(&[2, 64, 64]),
            metered_bytes_per_day: dice.pick(&[0, 500_000]),
            peers: draw_peers(&mut dice, &news),
            restart: dice.sometimes().then(|| dice.pick(&news[..10]).0 + SECOND / 4),
            has_forger: dice.sometimes(),
            end: at + (24 * meet_every).max(1500 * SECOND),
            news,
        }
    }

    pub fn summary(&self) -> String {
        let Self { meet_every, longest_wait, max_meetings, restart, has_forger, .. } = self;
        let peers = self
            .peers
            .iter()
            .dedup_with_count()
            .map(|(count, peer)| format!("{count} of {peer:?}"))
            .join("\n");
        format!(
            "every {meet_every:?}, at most {longest_wait:?}, {max_meetings} at once, restart {restart:?}, forger {has_forger}\n{peers}"
        )
    }
}

fn draw_peers(dice: &mut Dice, news: &[(Duration, News)]) -> Vec<Peer> {
    use Path::{Found, Heard, Listed, Metered};
    let plain = |path| Peer {
        path,
        conduct: Conduct::Honest,
        arrives: Duration::ZERO,
        bytes_per_second: 125_000,
        backlog_bytes: 0,
        fact_bytes: 500,
    };
    let any_path = |dice: &mut Dice| plain(dice.pick(&[Listed, Metered, Found, Heard]));
    let stages = [0, OPENING_BYTES / 2, OPENING_BYTES, NEWS_BYTES - 1];
    let mut peers = Vec::new();

    let convoy = Peer { conduct: Conduct::LeavesAt(dice.pick(news).0), ..plain(Found) };
    peers.extend(vec![convoy; dice.none_or(&[20, 40, 220])]);
    let puppet = Peer { bytes_per_second: 2000, backlog_bytes: ENDLESS, ..plain(Found) };
    peers.extend(vec![puppet; dice.none_or(&[16, 20])]);
    peers.extend(vec![Peer { backlog_bytes: ENDLESS, ..any_path(dice) }; dice.none_or(&[1, 2, 3])]);
    let slow = Peer { bytes_per_second: 1000, backlog_bytes: 132_000, fact_bytes: 33_000, ..plain(Listed) };
    peers.extend(vec![slow; dice.none_or(&[1])]);
    let conduct = Conduct::Flaky { drops: dice.pick(&[1, 2, 4]), after: dice.pick(&stages) };
    peers.extend(vec![Peer { conduct, ..any_path(dice) }; dice.none_or(&[1])]);
    // The last pays for each meeting with one junk fact.
    let conduct = Conduct::CutsAfter(dice.pick(&[0, OPENING_BYTES, NEWS_BYTES + 500]));
    peers.extend(vec![Peer { conduct, backlog_bytes: ENDLESS, ..any_path(dice) }; dice.none_or(&[1, 3])]);
    peers.extend(vec![Peer { conduct: Conduct::FullDisk, ..any_path(dice) }; dice.none_or(&[1, 3])]);
    peers.extend([Listed, Metered, Found, Heard].map(plain));
    peers.push(Peer { arrives: 30 * SECOND, ..plain(Found) });
    peers
}
