//! The one reader of network addresses: for `meet`, `--listen`, the settings and the API.

use std::fmt;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6, ToSocketAddrs};
use std::str::FromStr;

use itertools::Itertools;
use serde::Deserialize;

/// The port of an address that names none.
pub const USUAL_PORT: u16 = 7420;

/// A host with or without a port: `192.168.4.1`, `base.example:7420`, `fe80::1%wlan0` or `[fe80::1%wlan0]:7420`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Address {
    host: Host,
    port: Option<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Host {
    V4(Ipv4Addr),
    /// With the name or the number of an interface.
    V6(Ipv6Addr, Option<String>),
    Name(String),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not an address: {why}")]
pub struct AddressError {
    text: String,
    why: &'static str,
}

impl Address {
    /// The port, if one was written.
    pub fn port(&self) -> Option<u16> {
        self.port
    }

    /// Whether [`Address::resolve`] may have to wait for a name server.
    pub fn is_name(&self) -> bool {
        matches!(self.host, Host::Name(_))
    }

    /// All that it stands for now, in the system's order of preference.
    pub fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        let port = self.port.unwrap_or(USUAL_PORT);
        Ok(match &self.host {
            Host::V4(ip) => vec![(*ip, port).into()],
            Host::V6(ip, interface) => {
                let interface = interface.as_deref().map_or(Ok(0), interface_number)?;
                vec![SocketAddrV6::new(*ip, port, 0, interface).into()]
            }
            Host::Name(name) => (name.as_str(), port).to_socket_addrs()?.unique().collect(),
        })
    }
}

fn interface_number(name: &str) -> io::Result<u32> {
    let named = if_addrs::get_if_addrs()?.into_iter().find(|interface| interface.name == name);
    let missing = || io::Error::other(format!("this device has no interface {name:?} with an address"));
    named.and_then(|interface| interface.index).or(name.parse().ok()).ok_or_else(missing)
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        read(text.trim()).map_err(|why| AddressError { text: text.chars().take(300).collect(), why })
    }
}

fn read(text: &str) -> Result<Address, &'static str> {
    if text.contains('/') {
        return Err("write it as HOST or HOST:PORT, with no slash and nothing like `tcp://` before it");
    }
    if text.contains(|c: char| c.is_whitespace() || c == ',' || c == ';') {
        return Err("write one HOST or HOST:PORT, with no space or comma in it");
    }
    let (host, port) = match (text.strip_prefix('['), text.split_once(':')) {
        (Some(bracketed), _) => {
            let (host, rest) = bracketed.split_once(']').ok_or("its `[` is not closed")?;
            let port = (!rest.is_empty()).then(|| rest.strip_prefix(':').ok_or("only :PORT may follow `]`"));
            (read_ipv6(host)?, port.transpose()?)
        }
        (None, Some((_, rest))) if rest.contains(':') => (read_ipv6(text)?, None),
        (None, Some((host, port))) => (read_ipv4_or_name(host)?, Some(port)),
        (None, None) => (read_ipv4_or_name(text)?, None),
    };
    let port = port.map(str::parse).transpose().map_err(|_| "a port is a number up to 65535")?;
    // Other commands take a device's nickname in this place.
    if port.is_none() && matches!(&host, Host::Name(name) if !name.contains('.') && name != "localhost") {
        return Err("a single word may be a nickname; if it is a host, add its port, as in base:7420");
    }
    Ok(Address { host, port })
}

fn read_ipv6(text: &str) -> Result<Host, &'static str> {
    const FORM: &str = "write it as HOST:PORT, or with IPv6 as [ADDRESS]:PORT or [ADDRESS%INTERFACE]:PORT";
    let (ip, interface) = text.split_once('%').map_or((text, None), |(ip, interface)| (ip, Some(interface)));
    let ip: Ipv6Addr = ip.parse().map_err(|_| FORM)?;
    match interface {
        None if ip.is_unicast_link_local() => {
            Err("a link-local one needs its interface, as in fe80::1%wlan0")
        }
        Some(name) if name.is_empty() || name.contains(':') => Err(FORM),
        _ => Ok(Host::V6(ip, interface.map(String::from))),
    }
}

fn read_ipv4_or_name(text: &str) -> Result<Host, &'static str> {
    let name = text.to_ascii_lowercase();
    let labels = name.strip_suffix('.').unwrap_or(&name).split('.').collect_vec();
    let is_number = |label: &&str| match label.strip_prefix("0x") {
        Some(digits) => digits.bytes().all(|digit| digit.is_ascii_hexdigit()),
        None => label.bytes().all(|digit| digit.is_ascii_digit()),
    };
    let is_label = |label: &&str| {
        !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    if text.is_empty() {
        Err("it has no host; to listen on every network, write 0.0.0.0")
    } else if !labels.iter().all(is_label) {
        Err("a host's name has only ASCII letters, digits and `-`, with single dots between its parts")
    } else if labels.last().is_some_and(is_number) {
        // The system's resolver would take 192.168.1 for 192.168.0.1, and 010 for 8.
        text.parse().map(Host::V4).map_err(|_| {
            "an IPv4 address is four numbers up to 255 with no leading zeros, and its port follows a colon"
        })
    } else {
        Ok(Host::Name(name))
    }
}

impl TryFrom<String> for Address {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        text.parse()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        let host = match address {
            SocketAddr::V4(v4) => Host::V4(*v4.ip()),
            SocketAddr::V6(v6) => Host::V6(*v6.ip(), (v6.scope_id() != 0).then(|| v6.scope_id().to_string())),
        };
        Self { host, port: Some(address.port()) }
    }
}

/// Always with the port, so that a person sees how it was read.
impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let port = self.port.unwrap_or(USUAL_PORT);
        match &self.host {
            Host::V4(ip) => write!(f, "{ip}:{port}"),
            Host::V6(ip, None) => write!(f, "[{ip}]:{port}"),
            Host::V6(ip, Some(interface)) => write!(f, "[{ip}%{interface}]:{port}"),
            Host::Name(name) => write!(f, "{name}:{port}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_usual_form_is_read() {
        for (text, read) in [
            ("192.0.2.1", "192.0.2.1:7420"),
            (" 192.0.2.1:80\u{a0}\n", "192.0.2.1:80"),
            ("Base.example", "base.example:7420"),
            ("3f2a.example.:9", "3f2a.example.:9"),
            ("localhost", "localhost:7420"),
            ("::1", "[::1]:7420"),
            ("[::1]", "[::1]:7420"),
            ("[::]:0", "[::]:0"),
            ("fe80::2%wlan0", "[fe80::2%wlan0]:7420"),
            ("[fe80::2%3]:9", "[fe80::2%3]:9"),
        ] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), read);
        }
    }

    #[test]
    fn a_slip_is_refused_with_its_reason() {
        for (texts, reason) in [
            (&["tcp://192.0.2.1:7420", "192.0.2.1/24"][..], "no slash"),
            (&["192.0.2.1, 192.0.2.2", "192.0.2.1 7420", "base: 7420"], "no space"),
            (&["192.0.2", "192.0.2.010", "192.0.2.256", "7420", "0x7f.1", "192.0.2.1.7420"], "four numbers"),
            (&["base:", "base:65536", "base:http", "[::1]:"], "a port is"),
            (&["alma"], "add its port"),
            (&["", ":7420"], "no host"),
            (&["fe80::2", "[fe80::2]:7420"], "needs its interface"),
            (&["192.0.2.1::7420", "fe80::2%wlan0:7420", "[192.0.2.1]"], "[ADDRESS]:PORT"),
            (&["base..example", "me@base", "192.0.2.1\u{ff1a}7420"], "a host's name"),
        ] {
            for text in texts {
                let error = text.parse::<Address>().unwrap_err().to_string();
                assert!(error.contains(reason), "{error}");
            }
        }
    }

    #[test]
    fn an_interface_is_found_by_its_name_or_its_number() {
        let interface = if_addrs::get_if_addrs().unwrap().remove(0);
        let resolve = |name: &str| format!("fe80::2%{name}").parse::<Address>().unwrap().resolve();
        let number = interface.index.unwrap().to_string();
        assert_eq!(resolve(&interface.name).unwrap()[0].to_string(), format!("[fe80::2%{number}]:7420"));
        assert_eq!(resolve(&number).unwrap(), resolve(&interface.name).unwrap());
        assert!(resolve("nothing0").unwrap_err().to_string().contains("no interface \"nothing0\""));
    }
}
