//! Eager push: revocations that are sent on the chance that the peer lacks them.
//!
//! Asking for a revocation costs a round trip. But what a peer lacks is nearly always what came last, a packed
//! revocation is 72 bytes, and the link is idle at first. Nothing rests on this: a thief can crowd it, and the
//! reconciler then finds what it left out.

use super::limits::{EAGER_BYTES_EACH, EAGER_REVOCATIONS};
use super::message::Message;
use super::transfer::{Groups, Packer, Style, Unpacker};
use super::{Failure, Host, Result};
use crate::fact::Fact;
use crate::store::{self, Position, Record};
use crate::trust::Trust;

/// The latest revocations of admins and devices that may travel, among those that came from `since` on.
pub fn latest(trust: &Trust, since: Position, most: usize) -> store::Result<Vec<Record>> {
    let mut latest = Vec::new();
    for record in trust.view().latest_urgent()?.take(most) {
        let record = record?;
        let Some(revocation) = record.fact.as_revocation().filter(|_| record.at >= since) else { break };
        let named = trust.view().named_link(&revocation.enrollment)?;
        if named.map_or(Ok(true), |link| trust.is_live(&link.chain))? {
            latest.extend(trust.travelling_revocation(&revocation.key)?);
        }
    }
    Ok(latest)
}

/// The latest few, or all that the peer seems to lack if those are not too many.
pub fn tell(host: &Host, lacking: u64) -> Result<Option<Message>> {
    let count = Some(lacking as usize)
        .filter(|count| EAGER_REVOCATIONS.contains(count))
        .unwrap_or(*EAGER_REVOCATIONS.start());
    let trust = host.ledger.trust()?;
    let mut packer = Packer::new(trust.view());
    for record in latest(&trust, 0, count)? {
        let before = packer.bytes.len();
        packer.group(&[&record.fact], &Style::Plain)?;
        if packer.bytes.len() > count * EAGER_BYTES_EACH {
            packer.bytes.truncate(before);
            break;
        }
    }
    Ok((!packer.bytes.is_empty()).then(|| Message::Latest(packer.bytes.into())))
}

/// Those of the peer's latest that revoke a key trusted here, each as a group.
pub fn hear(host: &Host, packed: &[u8]) -> Result<Vec<Vec<Fact>>> {
    if packed.len() > EAGER_REVOCATIONS.end() * EAGER_BYTES_EACH {
        return Err(Failure::Protocol("it pushes too much unasked"));
    }
    let trust = host.ledger.trust()?;
    let (mut unpacker, mut groups) = (Unpacker::new(trust.view().clone()), Groups::new(packed));
    let mut news = Vec::new();
    while !groups.is_empty() {
        for fact in unpacker.group(&mut groups)?.unwrap_or_default() {
            if let Some(revocation) = fact.as_revocation()
                && trust.looks_trusted(&revocation.key)?
            {
                news.push(vec![fact]);
            }
        }
    }
    Ok(news)
}
