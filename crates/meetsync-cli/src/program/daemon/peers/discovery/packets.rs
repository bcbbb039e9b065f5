//! The few packets of multicast DNS (RFC 6762 and 6763) that finding peers needs. Reading one keeps nothing of it.

use std::net::{Ipv4Addr, SocketAddrV4};

/// A name as it is written, but in lower case and never compressed: each label behind its length, and then a zero.
type Name = Vec<u8>;

const SERVICE: &[u8] = b"\x09_meetsync\x04_tcp\x05local\0";
const LOCAL: &[u8] = b"\x05local\0";
const MAX_NAME_BYTES: usize = 255;
/// Honest names have one or two. A loop has no end of them.
const MAX_POINTERS: usize = 8;
/// A device announces only itself. The rest is room for a router that answers for several.
const MAX_SERVICES: usize = 16;
/// Such a resolver hears of no change, so it must soon forget.
const ONE_SHOT_SECONDS: u16 = 10;

const A: u16 = 1;
const PTR: u16 = 12;
const TXT: u16 = 16;
const SRV: u16 = 33;
const SHARED: u16 = 1;
/// The class of a record that replaces any other of its name and type.
const UNIQUE: u16 = 0x8001;
const RESPONSE: u16 = 0x8000;
const AUTHORITATIVE: u16 = 0x0400;

/// What a packet says that concerns this service. An instance is the first label of a device's name.
#[derive(Debug, Default, PartialEq)]
pub struct Heard {
    /// Whether it asks every device to announce itself.
    pub asks_all: bool,
    /// The instances that it asks about by name.
    pub asks_for: Vec<String>,
    pub present: Vec<(String, SocketAddrV4)>,
    pub gone: Vec<String>,
}

pub fn query() -> Vec<u8> {
    [&numbers(&[0, 0, 1, 0, 0, 0])[..], SERVICE, &numbers(&[PTR, SHARED])].concat()
}

/// `instance` is also the host's name, and has at most 63 bytes. With no seconds to live, it is a goodbye.
pub fn announcement(instance: &str, address: SocketAddrV4, seconds: u16) -> Vec<u8> {
    [numbers(&[0, RESPONSE | AUTHORITATIVE, 0, 4, 0, 0]), records(instance, address, seconds, UNIQUE)]
        .concat()
}

/// The answer to a resolver that knows nothing of multicast, as RFC 6762 has it in section 6.7.
pub fn one_shot_reply(query: &[u8], instance: &str, address: SocketAddrV4) -> Option<Vec<u8>> {
    let mut reader = Reader { packet: query, at: 0 };
    let (id, _flags, count, _others) =
        (reader.number()?, reader.number()?, reader.number()?, reader.bytes::<6>()?);
    let start = reader.at;
    for _ in 0..count {
        reader.name()?;
        reader.bytes::<4>()?;
    }
    // They keep their place in the packet, so compressed names still point to the same.
    let questions = &query[start..reader.at];
    let head = numbers(&[id, RESPONSE | AUTHORITATIVE, count, 4, 0, 0]);
    Some([&head, questions, &records(instance, address, ONE_SHOT_SECONDS, SHARED)].concat())
}

fn records(instance: &str, address: SocketAddrV4, seconds: u16, own_class: u16) -> Vec<u8> {
    let under = |domain: &[u8]| [&[instance.len() as u8], instance.as_bytes(), domain].concat();
    let (name, host) = (under(SERVICE), under(LOCAL));
    let record = |owner: &[u8], kind, class, data: &[u8]| {
        [owner, &numbers(&[kind, class, 0, seconds, data.len() as u16]), data].concat()
    };
    [
        record(SERVICE, PTR, SHARED, &name),
        record(&name, SRV, own_class, &[&numbers(&[0, 0, address.port()])[..], &host].concat()),
        record(&name, TXT, own_class, &[0]),
        record(&host, A, own_class, &address.ip().octets()),
    ]
    .concat()
}

/// `None` if it is malformed. A device counts as present only if its port and its address come in one packet.
pub fn read(packet: &[u8]) -> Option<Heard> {
    let (mut reader, mut heard) = (Reader { packet, at: 2 }, Heard::default());
    let (flags, questions) = (reader.number()?, reader.number()?);
    let records = u32::from(reader.number()?) + u32::from(reader.number()?) + u32::from(reader.number()?);
    for _ in 0..questions {
        let name = reader.name()?;
        reader.bytes::<4>()?;
        if flags & RESPONSE == 0 {
            heard.asks_all |= name == SERVICE;
            heard.asks_for.extend(instance_in(&name, SERVICE).or_else(|| instance_in(&name, LOCAL)));
        }
    }
    if flags & RESPONSE == 0 {
        return Some(heard);
    }
    let (mut services, mut hosts) = (Vec::new(), Vec::new());
    for _ in 0..records {
        let (owner, kind, _class) = (reader.name()?, reader.number()?, reader.number()?);
        let (is_goodbye, length) = (reader.bytes()? == [0; 4], reader.number()?);
        let mut data = reader;
        reader.at += usize::from(length);
        match (kind, is_goodbye) {
            (PTR, true) if owner == SERVICE => heard.gone.extend(instance_in(&data.name()?, SERVICE)),
            (SRV, false) => {
                let (_priority_and_weight, port) = (data.bytes::<4>()?, data.number()?);
                services.extend(instance_in(&owner, SERVICE).zip(Some((data.name()?, port))));
            }
            (A, false) => hosts.push((owner, Ipv4Addr::from(data.bytes::<4>()?))),
            _ => {}
        }
    }
    let present = services.iter().take(MAX_SERVICES).flat_map(|(instance, (host, port))| {
        let addresses = hosts.iter().filter(move |(name, _)| name == host);
        addresses.map(|(_, ip)| (instance.clone(), SocketAddrV4::new(*ip, *port)))
    });
    heard.present = present.take(MAX_SERVICES).collect();
    heard.gone.truncate(MAX_SERVICES);
    Some(heard)
}

fn instance_in(name: &[u8], domain: &[u8]) -> Option<String> {
    let (length, rest) = name.split_first()?;
    let (label, rest) = rest.split_at_checked(usize::from(*length))?;
    (rest == domain).then(|| String::from_utf8_lossy(label).into_owned())
}

fn numbers(numbers: &[u16]) -> Vec<u8> {
    numbers.iter().flat_map(|number| number.to_be_bytes()).collect()
}

#[derive(Clone, Copy)]
struct Reader<'a> {
    packet: &'a [u8],
    at: usize,
}

impl Reader<'_> {
    fn bytes<const N: usize>(&mut self) -> Option<[u8; N]> {
        let bytes = *self.packet.get(self.at..)?.first_chunk()?;
        self.at += N;
        Some(bytes)
    }

    fn number(&mut self) -> Option<u16> {
        self.bytes().map(u16::from_be_bytes)
    }

    fn name(&mut self) -> Option<Name> {
        let (mut name, mut cursor, mut pointers, mut end) = (Name::new(), *self, 0, None);
        while name.len() < MAX_NAME_BYTES && pointers <= MAX_POINTERS {
            match cursor.bytes()? {
                [0] => {
                    name.push(0);
                    self.at = end.unwrap_or(cursor.at);
                    return Some(name);
                }
                [length @ 1..64] => {
                    let label = self.packet.get(cursor.at..cursor.at + usize::from(length))?;
                    name.push(length);
                    name.extend(label.iter().map(u8::to_ascii_lowercase));
                    cursor.at += label.len();
                }
                [high @ 0xc0..=0xff] => {
                    let [low] = cursor.bytes()?;
                    end.get_or_insert(cursor.at);
                    cursor.at = u16::from_be_bytes([high & 0x3f, low]).into();
                    pointers += 1;
                }
                _ => return None,
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 7), 7420);

    #[test]
    fn what_is_written_is_read_back() {
        assert!(read(&query()).unwrap().asks_all);
        assert_eq!(read(&announcement("ab", ADDRESS, 120)).unwrap().present, [("ab".into(), ADDRESS)]);
        let goodbye = Heard { gone: vec!["ab".into()], ..Heard::default() };
        assert_eq!(read(&announcement("ab", ADDRESS, 0)), Some(goodbye));
    }

    #[test]
    fn a_name_that_points_at_itself_is_malformed() {
        assert_eq!(read(&[&numbers(&[0, 0, 1, 0, 0, 0])[..], &[0xc0, 12, 0, 12, 0, 1]].concat()), None);
    }

    #[test]
    fn no_changed_byte_and_no_cut_makes_it_panic() {
        let packet = announcement("ab", ADDRESS, 120);
        for at in 0..packet.len() {
            assert_eq!(read(&packet[..at]), None);
            for byte in 0..=u8::MAX {
                let changed = [&packet[..at], &[byte], &packet[at + 1..]].concat();
                read(&changed);
                one_shot_reply(&changed, "ab", ADDRESS);
            }
        }
    }
}
