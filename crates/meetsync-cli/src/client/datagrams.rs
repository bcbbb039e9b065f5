use meetsync::Heard;
use meetsync::fact::Key;

use super::{Client, Result};
use crate::api::{Datagram, DatagramQuery};

impl Client {
    /// The revocation of `key`, for a radio that carries `max_bytes`.
    pub fn datagram(&mut self, key: Key, max_bytes: usize) -> Result<Datagram> {
        self.get("/v1/datagram", DatagramQuery { key, max_bytes })
    }

    pub fn hear_datagram(&mut self, datagram: &Datagram) -> Result<Heard> {
        self.post("/v1/datagram", datagram)
    }
}
