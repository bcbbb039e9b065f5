//! Revocations that matter do not wait behind a flood, even inside its lane.
//!
//! A sketch cannot find them among the junk. But junk revokes keys that the peer has never heard of, so the
//! sender offers revoked keys, those held longest first, and the peer picks the ones that it knows and
//! does not yet hold to be revoked.

use std::collections::{HashSet, VecDeque};

use itertools::Itertools;

use super::list::Short;
use super::message::Message;
use super::transfer::{Knowledge, Outbox};
use super::{Failure, Host, Result};
use crate::fact::Key;
use crate::store::{Path, Position, Record, Section};

/// Keys in each page of one series. It starts small, since the first pages go ahead of everything.
const PAGES: [usize; 6] = [48, 192, 768, 1024, 1024, 1024];

#[derive(Default)]
pub struct Offers {
    begun: HashSet<(Key, u8)>,
    unanswered: VecDeque<Page>,
}

/// The revocations of one section that a flooder signed, or that those below it did.
#[derive(Clone, Copy)]
struct Series {
    flooder: Key,
    section: Section,
    own: bool,
    page: usize,
    from: u64,
}

struct Page {
    offered: Vec<Position>,
    is_urgent: bool,
    next: Option<Series>,
}

impl Offers {
    /// Offers what lies in each flood, once: revocations of its chain, then others', then the flooder's own.
    pub fn begin(
        &mut self,
        host: &Host,
        outgoing: &mut Vec<Message>,
        floods: &[Path],
        section: Section,
    ) -> Result<()> {
        let view = host.ledger.store().view()?;
        for path in floods {
            let (lane, _) = path.split();
            let Some(&flooder) = lane.last().filter(|key| self.begun.insert((**key, section as u8))) else {
                continue;
            };
            if section == Section::Urgent {
                let of_chain = lane.iter().map(|key| view.revocations(key)?.next().transpose()).flatten_ok();
                self.offer(outgoing, &of_chain.try_collect::<_, Vec<_>, _>()?, true, None);
            }
            // Lanes below the flooder's own facts are not set aside with them. And their subkeys have long
            // histories, which the descent gets through sooner: it takes the small lanes of a flood first.
            let has_others = section == Section::Urgent && !path.is_own();
            for own in [false, true].into_iter().filter(|own| *own || has_others) {
                self.offer_page(host, outgoing, Series { flooder, section, own, page: 0, from: 0 })?;
            }
        }
        Ok(())
    }

    pub fn answer(host: &Host, keys: &[Short]) -> Result<Message> {
        let trust = host.ledger.trust()?;
        let (mut indices, mut known) = (Vec::new(), 0);
        for (index, prefix) in (0..).zip(keys) {
            if let Some(key) = trust.key_with_prefix(prefix)? {
                known += 1;
                indices.extend((!trust.is_revoked(&key)?).then_some(index));
            }
        }
        // A page of mostly unknown keys has reached the junk.
        Ok(Message::Accept { indices: indices.into_iter().collect(), more: known * 2 > keys.len() })
    }

    pub fn on_accept(
        &mut self,
        host: &Host,
        outbox: &mut Outbox,
        outgoing: &mut Vec<Message>,
        indices: &[u16],
        more: bool,
    ) -> Result<()> {
        let page =
            self.unanswered.pop_front().ok_or(Failure::Protocol("it accepted what was never offered"))?;
        let accepted =
            indices.iter().filter_map(|index| page.offered.get(usize::from(*index)).copied()).collect_vec();
        if page.is_urgent {
            outbox.push_urgent(accepted)
        } else {
            outbox.push(accepted, Knowledge::Exact, false)
        }?;
        page.next.filter(|_| more).map_or(Ok(()), |series| self.offer_page(host, outgoing, series))
    }

    pub fn is_settled(&self) -> bool {
        self.unanswered.is_empty()
    }

    fn offer_page(&mut self, host: &Host, outgoing: &mut Vec<Message>, series: Series) -> Result<()> {
        let Some(&size) = PAGES.get(series.page) else { return Ok(()) };
        let view = host.ledger.store().view()?;
        let ranked = view.revocations_under(&series.flooder, series.section, series.own, series.from)?;
        let (ranks, records): (Vec<u64>, Vec<Record>) = ranked.take(size).try_collect()?;
        let next = ranks.get(size - 1).map(|last| Series { page: series.page + 1, from: last + 1, ..series });
        // A flooder may revoke all that is below it. Past the first page that gets a share, not the whole link.
        let is_urgent = series.section == Section::Urgent && (!series.own || series.page == 0);
        self.offer(outgoing, &records, is_urgent, next);
        Ok(())
    }

    fn offer(
        &mut self,
        outgoing: &mut Vec<Message>,
        records: &[Record],
        is_urgent: bool,
        next: Option<Series>,
    ) {
        if !records.is_empty() {
            let keys =
                records.iter().filter_map(|record| record.fact.as_revocation()?.key.0.first_chunk().copied());
            outgoing.push(Message::Offer(keys.collect()));
            self.unanswered.push_back(Page {
                offered: records.iter().map(|record| record.at).collect(),
                is_urgent,
                next,
            });
        }
    }
}
