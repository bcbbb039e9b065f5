//! Eager push: revocations that are sent on the chance that the peer lacks them.
//!
//! Asking for a revocation costs a round trip. But what a peer lacks is nearly always what came last, a packed
//! revocation is 72 bytes, and the link is idle at first. Nothing rests on this: a thief can crowd it, and the
//! reconciler then finds what it left out.

use super::limits::MAX_LATEST_BYTES;
use super::message::Message;
use super::transfer::{Groups, Packer, Style, Unpacker};
use super::{Failure, Host, Result};
use crate::fact::Fact;
use crate::store::{self, Position, Record};
use crate::trust::Trust;

/// About as many as fit one message.
const LOOKED_AT: usize = 8;

/// The latest revocations of admins and devices that may travel, among those that came from `since` on.
pub fn latest(trust: &Trust, since: Position) -> store::Result<Vec<Record>> {
    let mut latest = Vec::new();
    for record in trust.view().latest_urgent()?.take(LOOKED_AT) {
        let record = record?;
        let Some(revocation) = record.fact.as_revocation().filter(|_| record.at >= since) else { break };
        let named = trust.view().named_link(&revocation.enrollment)?;
        if named.map_or(Ok(true), |link| trust.is_live(&link.chain))? {
            latest.extend(trust.travelling_revocation(&revocation.key)?);
        }
    }
    Ok(latest)
}

/// The listener's first message.
pub fn tell(host: &Host) -> Result<Option<Message>> {
    let trust = host.ledger.trust()?;
    let mut packer = Packer::new(trust.view());
    for record in latest(&trust, 0)? {
        let before = packer.bytes.len();
        packer.group(&[&record.fact], &Style::Plain)?;
        if packer.bytes.len() > MAX_LATEST_BYTES {
            packer.bytes.truncate(before);
            break;
        }
    }
    Ok((!packer.bytes.is_empty()).then(|| Message::Latest(packer.bytes.into())))
}

/// Those of the peer's latest that revoke a key trusted here, each as a group.
pub fn hear(host: &Host, packed: &[u8]) -> Result<Vec<Vec<Fact>>> {
    if packed.len() > MAX_LATEST_BYTES {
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
