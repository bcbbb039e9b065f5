//! The listener's latest revocations, sent on the chance that the dialer lacks them.
//!
//! The dialer has the listener's sketch after one round trip, so its own revocations are across in one and a
//! half. The listener's would take two, since they must be asked for. But what a peer lacks is nearly always
//! what came last, a packed revocation is 72 bytes, and the link is idle at that moment.

use super::message::Message;
use super::transfer::{Groups, Packer, Style, Unpacker};
use super::{Failure, Host, Result};
use crate::trust::{Delivery, Take};

/// About eight revocations. With them, a meeting in which nothing differs stays under 2 KB.
const MAX_BYTES: usize = 560;
const MAX_RUMOURS: usize = 8;

pub fn tell(host: &Host) -> Result<Option<Message>> {
    let view = host.ledger.store().view()?;
    let mut packer = Packer::new(&view);
    for record in view.latest_urgent()?.take(MAX_RUMOURS) {
        let before = packer.bytes.len();
        packer.group(&[&record?.fact], &Style::Plain)?;
        if packer.bytes.len() > MAX_BYTES {
            packer.bytes.truncate(before);
            break;
        }
    }
    Ok((!packer.bytes.is_empty()).then(|| Message::Rumours(packer.bytes.into())))
}

/// Takes those that revoke a key trusted here, so that no junk spreads this way. Returns how many.
pub fn hear(host: &Host, packed: &[u8]) -> Result<u64> {
    if packed.len() > MAX_BYTES {
        return Err(Failure::Protocol("it tells too many rumours"));
    }
    let trust = host.ledger.trust()?;
    let (mut unpacker, mut groups) = (Unpacker::new(trust.view().clone()), Groups::new(packed));
    let mut news = Vec::new();
    while !groups.is_empty() {
        for fact in unpacker.group(&mut groups)?.unwrap_or_default() {
            let is_news =
                fact.as_revocation().map(|revocation| trust.is_trusted(&revocation.key)).transpose()?;
            news.extend((is_news == Some(true)).then(|| vec![fact]));
        }
    }
    if news.is_empty() {
        return Ok(0);
    }
    let deliveries = host.ledger.deliver(&news, Take::RevocationsOfTrustedKeys)?;
    Ok(deliveries.iter().filter(|delivery| **delivery == Delivery::Held(1)).count() as u64)
}
