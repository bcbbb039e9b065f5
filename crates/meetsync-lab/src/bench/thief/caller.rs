//! A key of the thief's that speaks the protocol by hand, straight into the victim's sessions.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use meetsync::fact::{Fact, Role, Signature};
use meetsync::meeting::LinkKey;
use meetsync::meeting::wire::{Channel, Message, Packed};
use meetsync::{Device, Session, Side};

use crate::catalog::{Catalog, FactRef};
use crate::world::Member;

/// These three are the protocol's limits.
const MAX_GROUP_FACTS: usize = 10;
const MAX_MESSAGE_BYTES: usize = 192 << 10;
pub const MAX_FINAL_REVOCATIONS: usize = 32;
/// Enough for a commit of the largest size, however they are packed.
const FACTS_PER_MEETING: usize = 4096;
/// The victim answers questions between meetings, too.
const PAUSE: Duration = Duration::from_millis(2);

/// What is said in one meeting, all at once.
pub type Speech = Vec<Message>;

pub struct Caller {
    pub who: Member,
    /// Each is given once.
    pub speeches: Vec<Speech>,
    /// It is then given again and again.
    pub refrain: Option<Speech>,
}

/// What callers have achieved.
#[derive(Clone, Copy, Default)]
pub struct Effect {
    pub meetings: u64,
    /// Those in which the victim took the caller for a witness.
    pub witnessed: u64,
    pub bytes: u64,
    /// Those that were new to the victim.
    pub facts: u64,
}

impl Effect {
    pub fn plus(self, other: Self) -> Self {
        Self {
            meetings: self.meetings + other.meetings,
            witnessed: self.witnessed + other.witnessed,
            bytes: self.bytes + other.bytes,
            facts: self.facts + other.facts,
        }
    }
}

impl Caller {
    pub fn once(who: Member, speeches: Vec<Speech>) -> Self {
        Self { who, speeches, refrain: None }
    }

    pub fn repeating(who: Member, refrain: Speech) -> Self {
        Self { who, speeches: Vec::new(), refrain: Some(refrain) }
    }

    /// It holds at least one meeting, however soon all `is_over`.
    pub fn call(&self, catalog: &Catalog, victim: &Device, is_over: &AtomicBool) -> Result<Effect> {
        let link_key = LinkKey::new(&*catalog.keys.secret(self.who.key), victim.network(), [7; 32])?;
        let mut effect = Effect::default();
        for speech in self.speeches.iter().chain(self.refrain.iter().cycle()) {
            effect = effect.plus(say(&link_key, speech, victim)?);
            if is_over.load(Relaxed) {
                break;
            }
            thread::sleep(PAUSE);
        }
        Ok(effect)
    }
}

/// It is the listener, who leads, and so may declare agreement.
fn say(link_key: &LinkKey, speech: &Speech, victim: &Device) -> Result<Effect> {
    let secret = victim.members_secret().context("the victim has no secret")?;
    let mut channel = Channel::new(link_key, victim.network(), secret, Side::Listener, [8; 32]);
    let mut session = victim.meet(Side::Dialer)?;
    hear(&mut session, &mut channel)?;
    session.receive(&channel.write([].into_iter())?);
    hear(&mut session, &mut channel)?;
    ensure!(channel.is_confirmed(), "the thief's handshake failed");
    session.receive(&channel.write(speech.iter().cloned())?);
    hear(&mut session, &mut channel)?;
    let report = session.finish();
    Ok(Effect {
        meetings: 1,
        witnessed: report.witnessed.into(),
        bytes: report.bytes_received,
        facts: report.facts_received,
    })
}

fn hear(session: &mut Session, channel: &mut Channel) -> Result<()> {
    while let Some(bytes) = session.transmit() {
        channel.read(&bytes, &mut Vec::new())?;
    }
    Ok(())
}

/// `facts` in the largest groups, since a commit cannot end inside one.
pub fn speeches(catalog: &Catalog, facts: &[(FactRef, Fact)]) -> Result<Vec<Speech>> {
    let per_message = |facts: &[(FactRef, Fact)]| {
        let largest = facts.iter().map(|(_, fact)| fact.bytes().len() + 8).max().unwrap_or(1);
        MAX_MESSAGE_BYTES / largest / MAX_GROUP_FACTS * MAX_GROUP_FACTS
    };
    let speech =
        |facts: &[_]| facts.chunks(per_message(facts)).map(|facts| message(catalog, facts)).collect();
    facts.chunks(FACTS_PER_MEETING).map(speech).collect()
}

fn message(catalog: &Catalog, facts: &[(FactRef, Fact)]) -> Result<Message> {
    let (mut bytes, mut last_date) = (Vec::new(), 0);
    for group in facts.chunks(MAX_GROUP_FACTS) {
        bytes = postcard::to_extend(&Packed::Group(group.len() as u8), bytes)?;
        for (place, fact) in group {
            let parent = catalog.stamp(catalog[*place].parent()).id.0;
            let parent = *parent.first_chunk().context("an id is longer than that")?;
            let mut date = || fact.date().wrapping_sub(std::mem::replace(&mut last_date, fact.date())) as i32;
            let signature = halves(fact.signature());
            let packed = match fact.as_enrollment() {
                Some(body) if body.role == Role::Subkey => {
                    let (key, consent) = (body.key.0, halves(body.consent));
                    Packed::Subkey { via: parent, date: date(), key, consent, signature }
                }
                _ if fact.via().is_none() => {
                    Packed::SponsorsRevocation { enrollment: parent, date: date(), signature }
                }
                _ => Packed::Raw(fact.bytes().to_vec().into()),
            };
            bytes = postcard::to_extend(&packed, bytes)?;
        }
    }
    Ok(Message::Facts(bytes.into()))
}

/// One fact, as often as a meeting's speech has room for.
pub fn copies(catalog: &Catalog, fact: &(FactRef, Fact)) -> Result<Speech> {
    Ok(speeches(catalog, &vec![fact.clone(); FACTS_PER_MEETING])?.into_iter().flatten().collect_vec())
}

fn halves(signature: Signature) -> [[u8; 32]; 2] {
    std::array::from_fn(|half| signature.0.as_chunks().0[half])
}
