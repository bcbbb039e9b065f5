//! This side has refused the peer, and takes only its revocations.

use std::collections::VecDeque;

use serde_bytes::ByteBuf;

use super::final_revocations::{Handing, Heard, Hearing};
use crate::fact::Key;
use crate::meeting::codec::ShortId;
use crate::meeting::limits::MAX_FINAL_REVOCATIONS;
use crate::meeting::message::{FinalRevocations, Message};
use crate::meeting::opening::admission;
use crate::meeting::{Host, Result};

/// By default it takes nothing.
#[derive(Default)]
pub struct Refusing {
    /// How many more final revocations it will take.
    left: usize,
    hearing: Option<Hearing>,
    /// The key of a peer that cannot read its store, and the meeting's salt.
    pub may_fetch: Option<(Key, [u8; 32])>,
    handing: Option<Box<Handing>>,
    /// The meeting's secret may be an outsider's, and the peer has shown no member's chain. This side then shows none either.
    pub is_wary: bool,
}

impl Refusing {
    /// It takes final revocations, and with a `hearing` asks for further ones.
    pub fn listening(hearing: Option<Hearing>) -> Self {
        Self { left: MAX_FINAL_REVOCATIONS, hearing, ..Self::default() }
    }

    /// Takes a final revocation, along with those that follow it in `waiting`.
    pub fn take_final(
        &mut self,
        host: &Host,
        revocation: ByteBuf,
        waiting: &mut VecDeque<Message>,
    ) -> Result<Heard> {
        if self.left == 0 {
            return Ok(Heard::default());
        }
        let some = admission::next_final_revocations(revocation, waiting, self.left);
        let taken = admission::take_revocations(host, &some)?;
        self.left = self.left.saturating_sub(taken.weight);
        if let Some(hearing) = &mut self.hearing {
            hearing.has_declined |= taken.is_declined;
        }
        Ok(Heard { new: taken.new, useful_bytes: taken.new_bytes, ..Heard::default() })
    }

    pub fn hear(&mut self, host: &Host, words: FinalRevocations) -> Result<Heard> {
        if let FinalRevocations::Want(wanted) = &words {
            return Ok(Heard { reply: self.serve(host, &wanted.0)?, ..Heard::default() });
        }
        Ok(self.hearing.as_mut().map(|hearing| hearing.hear(host, words)).transpose()?.unwrap_or_default())
    }

    pub fn memory_bytes(&self) -> usize {
        self.hearing.as_ref().map_or(0, Hearing::memory_bytes)
            + self.handing.as_deref().map_or(0, Handing::memory_bytes)
    }

    /// Choosing the names reads every marker, so only a trusted peer may [fetch](super::fetching).
    fn serve(&mut self, host: &Host, wanted: &[ShortId]) -> Result<Vec<Message>> {
        if let Some(handing) = &mut self.handing {
            return Ok(handing.answer(host, wanted)?.unwrap_or_default());
        }
        if let Some((peer, salt)) = self.may_fetch.take()
            && let admission::Admission::Full(_) = admission::by_store(host, &peer)?
        {
            let (handing, names) = Handing::begin(host, salt)?;
            self.handing = Some(handing.into());
            return Ok(vec![names]);
        }
        Ok(Vec::new())
    }
}
