//! Keeps the request with which a device took a new key, for an app that has no key file to keep it in.
//!
//! Only the request proves which keys the device had before, and its sponsor may have got it without that proof.

use crate::device::{Device, Error};
use crate::store::files;
use crate::ticket::{Ticket, WholeRequest};

const FILE: &str = "requests";

impl Device {
    /// Saves `request` beside the store, durably, for [`Device::saved_request`]. It replaces any other but that of the
    /// present key, since the app may yet keep that key.
    #[doc(hidden)]
    pub fn save_request(&self, request: &WholeRequest) -> Result<(), Error> {
        self.check_process()?;
        let _turn = self.0.writing_notes.lock();
        let (mut saved, text) = (self.saved_requests()?, request.to_text());
        if saved.iter().any(|one| one.to_text() == text) {
            return Ok(());
        }
        saved
            .retain(|one| one.request.consent.key == self.key() && request.request.consent.key != self.key());
        let texts = Vec::from_iter(saved.iter().map(Ticket::to_text).chain([text]));
        Ok(files::write_note(self.store().disk(), FILE, &texts)?)
    }

    /// The saved request of this device's key, for [`Device::pass_on_earlier_keys`].
    #[doc(hidden)]
    pub fn saved_request(&self) -> Result<Option<WholeRequest>, Error> {
        self.check_process()?;
        Ok(self.saved_requests()?.into_iter().find(|one| one.request.consent.key == self.key()))
    }

    /// A damaged file counts as an empty one, but a read that fails may succeed later.
    fn saved_requests(&self) -> Result<Vec<WholeRequest>, Error> {
        let texts: Option<Vec<String>> = match files::read_note_if_there(self.store().disk(), FILE) {
            Err(crate::store::StoreError::Damaged(_)) => None,
            read => read?,
        };
        Ok(texts.iter().flatten().filter_map(|text| WholeRequest::read(text).ok()).collect())
    }
}
