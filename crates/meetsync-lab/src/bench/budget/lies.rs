//! What costs a meeting the most memory or time, for the fewest bytes.

use anyhow::{Context, Result};
use itertools::Itertools;
use meetsync::Side;
use meetsync::fact::{Fact, FactId, Key};
use meetsync::meeting::wire::{Bound, Estimator, List, Members, Message, Packed, Step, WireSpan};
use meetsync::store::Subtree;
use meetsync::store::address::{Address, Tier};
use meetsync::store::sums::Counts;

const LONGEST_LIST: usize = 4096;
const LONGEST_ADDRESS: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Lie {
    /// Copies of the largest roster, 80 bytes on the link and 33 KB once rebuilt.
    Rosters,
    /// Enrollments whose signatures are wrong, so that each is checked twice.
    Signatures,
    /// Lists of empty parts, which are 30 times as large once decoded.
    EmptyParts,
    /// Spans with the longest addresses, each under its own chain, to fill the leader's queue.
    DeepSpans,
    /// Asks for facts by as many authors as the queue holds.
    Wants,
    /// As many separate agreements as are kept, with the longest addresses.
    Agreements,
}

impl Lie {
    /// The liar's.
    pub fn side(self) -> Side {
        if matches!(self, Self::Wants | Self::Agreements) { Side::Listener } else { Side::Dialer }
    }

    pub fn is_repeated(self) -> bool {
        matches!(self, Self::Rosters | Self::Signatures | Self::EmptyParts)
    }

    pub fn messages_at_once(self) -> usize {
        if self == Self::Agreements { 32 } else { LONGEST_LIST }
    }

    /// `roster` is the liar's own, and `held` are facts that the victim has.
    pub fn flight(self, roster: &Fact, held: impl Iterator<Item = FactId>) -> Result<Vec<Message>> {
        let (via, body) =
            (prefix(&roster.via().context("not a roster")?.0), roster.as_roster().context("not a roster")?);
        let signature = [prefix(&roster.signature().0), prefix(&roster.signature().0[32..])];
        Ok(match self {
            Self::Rosters => {
                let hash = blake3::hash(&body.members.iter().flat_map(|key| key.0).collect_vec());
                vec![facts(2000, || {
                    let (team, members) = (Some(body.team.clone()), Members::Like(prefix(hash.as_bytes())));
                    Packed::Roster { via, date: 1, team, version: body.version, members, signature }
                })?]
            }
            Self::Signatures => {
                let key = body.members[0].0;
                vec![facts(1000, || Packed::Subkey { via, date: 1, key, consent: signature, signature })?]
            }
            Self::EmptyParts => {
                let parts = List(vec![Estimator::default(); LONGEST_LIST]);
                vec![Message::Parts { id: 0, cuts: List(Vec::new()), parts, vouches: true }; 100]
            }
            Self::DeepSpans => (0..).zip(&Tier::ALL[..3]).map(|(id, tier)| deep_parts(id, *tier)).collect(),
            Self::Wants => {
                let shorts = held.map(|id| prefix(&id.0)).take(2 * LONGEST_LIST).collect_vec();
                let want = |(id, items): (u8, &[_])| Message::Want {
                    id,
                    step: Step::Rest,
                    items: List(items.to_vec()),
                };
                (0..).zip(shorts.chunks(LONGEST_LIST)).map(want).collect()
            }
            Self::Agreements => {
                let spans = longest_addresses(Tier::Rest, 2048).into_iter().tuples();
                spans
                    .map(|(start, end)| Message::Agreed { span: WireSpan::of(&(start..end)), vouches: true })
                    .collect()
            }
        })
    }
}

fn prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    std::array::from_fn(|index| bytes[index])
}

fn facts(count: usize, packed: impl Fn() -> Packed) -> Result<Message> {
    Ok(Message::Facts(postcard::to_stdvec(&packed())?.repeat(count).into()))
}

/// In order: two addresses under each of so many made-up chains.
fn longest_addresses(tier: Tier, chains: u32) -> Vec<Address> {
    let two = |number: u32| {
        let chain: Subtree = [Key(FactId::of(&number.to_le_bytes()).0); 9].into_iter().collect();
        [2, 3].map(|padding| {
            let mut address = tier.subtree(&chain).start;
            address.resize(LONGEST_ADDRESS, padding);
            address
        })
    };
    (0..chains).flat_map(two).sorted().collect()
}

fn deep_parts(id: u8, tier: Tier) -> Message {
    let cuts = longest_addresses(tier, 128);
    let mut huge = Counts::default();
    huge.count = 1 << 30;
    let parts = List(vec![Estimator::of(&huge, Estimator::ROUGH); cuts.len() + 1]);
    let start = tier.span().start;
    let cuts =
        [&start].into_iter().chain(&cuts).tuple_windows().map(|(before, cut)| Bound::after(before, cut));
    Message::Parts { id, cuts: cuts.collect(), parts, vouches: true }
}
