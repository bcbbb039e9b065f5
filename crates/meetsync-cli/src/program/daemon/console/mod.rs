//! The console: a web page, and the part of the API that it needs.
//!
//! It has two endpoints, one for this machine and one for a phone. Each opens a port only when it is asked
//! for, and closes it when its time is up.

mod actions;
mod endpoint;
mod files;
mod gate;
mod phone;
mod restart;
mod teams_of;
mod tickets;

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use meetsync_cli::api::{ApiError, ConsoleLink, ErrorCode};
use parking_lot::Mutex;

use super::Node;
use endpoint::{Endpoint, EndpointState, Opened};
use gate::{DIGITS, Gate, NotPaired};
use phone::Certificate;
pub use phone::local_addresses;

#[derive(Default)]
pub struct Console {
    local: Mutex<Option<Opened>>,
    phone: Mutex<Option<Opened>>,
    /// The endpoint through which a rescue was asked for, while that rescue runs.
    kept: Mutex<Option<restart::Kept>>,
}

impl Console {
    /// Opens the endpoint for this machine or, given this device's address on its network, the one for a
    /// phone. Every earlier link, of either kind, stops working.
    pub fn open(
        &self,
        node: Arc<Node>,
        phone: Option<Ipv4Addr>,
        closing: Duration,
    ) -> Result<ConsoleLink, ApiError> {
        let link = self.open_beside(node, phone, closing)?;
        let other = if phone.is_some() { &self.local } else { &self.phone };
        other.lock().take();
        Ok(link)
    }

    /// Gives one endpoint a new port and a new secret, and leaves the other as it is.
    fn open_beside(
        &self,
        node: Arc<Node>,
        phone: Option<Ipv4Addr>,
        closing: Duration,
    ) -> Result<ConsoleLink, ApiError> {
        let address = phone.unwrap_or(Ipv4Addr::LOCALHOST);
        if address.is_unspecified() {
            return Err(ErrorCode::BadRequest.because("give this device's address on the phone's network"));
        }
        let opened = TcpListener::bind((address, 0)).and_then(|listener| {
            let gate = if phone.is_some() { Gate::for_phone } else { Gate::for_this_machine };
            let gate = gate(listener.local_addr()?)?;
            let certificate = phone.map(Certificate::new).transpose().map_err(io::Error::other)?;
            let fingerprint = certificate.as_ref().map(Certificate::fingerprint);
            let link = ConsoleLink { url: Some(gate.link()), fingerprint };
            self.serve(node, listener, EndpointState { gate, certificate, closing }).map(|()| link)
        });
        opened.map_err(|error| {
            ErrorCode::Failed.because(format!(
                "cannot open the console: {error}; see that this device has the address {address}"
            ))
        })
    }

    fn serve(&self, node: Arc<Node>, listener: TcpListener, terms: EndpointState) -> io::Result<()> {
        let place = if terms.certificate.is_some() { &self.phone } else { &self.local };
        tracing::info!(address = %listener.local_addr()?, "the console is open");
        *place.lock() = Some(Endpoint::open(node, listener, terms)?);
        Ok(())
    }

    /// Lets in the phone that shows these digits. Any others close its link. Text that is not six digits is no try.
    pub fn pair(&self, typed: &str) -> Result<(), ApiError> {
        let digits: String = typed.split_whitespace().collect();
        if digits.len() != DIGITS || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(ErrorCode::BadRequest.because("type the six digits that your phone shows"));
        }
        let endpoint = self.phone.lock().as_ref().and_then(|opened| opened.endpoint.upgrade());
        let paired = endpoint.map_or(Err(NotPaired::NotWaiting), |endpoint| endpoint.pair(&digits));
        paired.inspect(|()| tracing::info!("a phone is paired with the console")).map_err(|why| match why {
            NotPaired::NotWaiting => ErrorCode::NotFound
                .because("no phone is waiting to be paired; unless yours is in already, make a new code"),
            NotPaired::WrongDigits => ErrorCode::Forbidden.because(
                "no phone was given those digits, so the link is now closed and no phone is in; make a new code",
            ),
        })
    }

    pub fn close(&self) {
        if [&self.local, &self.phone].map(|endpoint| endpoint.lock().take()).iter().any(Option::is_some) {
            tracing::info!("the console is closed");
        }
    }
}
