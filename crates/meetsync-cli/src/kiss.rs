//! A datagram as an AX.25 UI frame, inside a KISS frame. `docs/protocol.md` has the bytes.

use crate::Callsign;

const END: u8 = 0xc0;
const ESCAPE: u8 = 0xdb;
const ESCAPED_END: u8 = 0xdc;
const ESCAPED_ESCAPE: u8 = 0xdd;
/// The KISS command for a frame to or from the modem's first radio.
const DATA: u8 = 0;

const ADDRESS_BYTES: usize = 7;
/// `MSYNC`, as the destination of a command.
const DESTINATION: [u8; ADDRESS_BYTES] = [0x9a, 0xa6, 0xb2, 0x9c, 0x86, 0x40, 0xe0];
/// An unnumbered information frame, with no protocol above it.
const UNNUMBERED: [u8; 2] = [0x03, 0xf0];
/// More than the longest datagram behind the longest header.
const MAX_FRAME_BYTES: usize = 2048;

/// With less, the longest revocation would need more pieces than can be numbered.
pub const LEAST_FRAME_BYTES: usize = 56;

/// The longest datagram whose AX.25 frame has at most `max_frame_bytes`. KISS's own bytes never go on the air.
///
/// A limit of 256 counts as 255, which is all that a LoRa modem sends. Earlier releases wrote 256 into every `config.toml`.
pub fn room_in(max_frame_bytes: usize) -> usize {
    let max_frame_bytes = if max_frame_bytes == 256 { 255 } else { max_frame_bytes };
    max_frame_bytes.saturating_sub(2 * ADDRESS_BYTES + UNNUMBERED.len())
}

pub fn encode(source: &Callsign, datagram: &[u8]) -> Vec<u8> {
    let mut frame = vec![END, DATA];
    for byte in [&DESTINATION[..], &source.address(), &UNNUMBERED, datagram].concat() {
        match byte {
            END => frame.extend([ESCAPE, ESCAPED_END]),
            ESCAPE => frame.extend([ESCAPE, ESCAPED_ESCAPE]),
            plain => frame.push(plain),
        }
    }
    frame.push(END);
    frame
}

/// Skips noise and other stations' traffic. Anything that it lets through by mistake fails to decrypt.
#[derive(Default)]
pub struct Decoder {
    frame: Vec<u8>,
    is_escaping: bool,
}

impl Decoder {
    /// The datagram that this byte completes, if any.
    pub fn push(&mut self, byte: u8) -> Option<Vec<u8>> {
        let plain = match (std::mem::replace(&mut self.is_escaping, byte == ESCAPE), byte) {
            (_, END) => return datagram_in(&std::mem::take(&mut self.frame)).map(Vec::from),
            (_, ESCAPE) => return None,
            (true, ESCAPED_END) => END,
            (true, ESCAPED_ESCAPE) => ESCAPE,
            _ => byte,
        };
        if self.frame.len() < MAX_FRAME_BYTES {
            self.frame.push(plain);
        }
        None
    }
}

/// The source may be followed by the addresses of digipeaters. The last address has its lowest bit set.
fn datagram_in(frame: &[u8]) -> Option<&[u8]> {
    let (command, packet) = frame.split_first()?;
    let is_ours = command & 0x0f == DATA && packet.starts_with(&DESTINATION[..ADDRESS_BYTES - 1]);
    let last = packet.as_chunks::<ADDRESS_BYTES>().0.iter().position(|[.., flags]| flags & 1 == 1)?;
    packet[(last + 1) * ADDRESS_BYTES..].strip_prefix(&UNNUMBERED).filter(|_| is_ours)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode(bytes: &[u8]) -> Vec<Vec<u8>> {
        let mut decoder = Decoder::default();
        let datagrams = bytes.iter().filter_map(|byte| decoder.push(*byte)).collect();
        assert!(decoder.frame.len() <= MAX_FRAME_BYTES);
        datagrams
    }

    #[test]
    fn the_default_of_earlier_releases_fits_a_lora_modem() {
        assert_eq!([255, 256, 257].map(room_in), [239, 239, 241]);
    }

    #[test]
    fn a_frame_has_the_documented_bytes() {
        let frame = encode(&"n0call-7".to_owned().try_into().unwrap(), &[1, END, ESCAPE]);
        assert_eq!(hex::encode(frame), "c0009aa6b29c8640e09c60868298986f03f001dbdcdbddc0");
    }

    #[test]
    fn any_bytes_come_through_after_any_noise() {
        let every_pair = (0..=u16::MAX).map(u16::to_be_bytes);
        for pair in every_pair {
            let stream = [&pair[..], &encode(&Callsign::default(), &pair)].concat();
            assert_eq!(decode(&stream), [pair]);
        }
        assert!(decode(&[ESCAPED_END; 10 * MAX_FRAME_BYTES]).is_empty());
    }

    #[test]
    fn a_digipeated_frame_is_heard_and_other_traffic_is_not() {
        let frame = |text: &str| decode(&hex::decode(format!("c0{text}c0").replace(' ', "")).unwrap());
        assert_eq!(frame("10 9aa6b29c8640e0 9c60868298986e ae92888a6240e1 03f0 2a"), [[0x2a]]);
        assert!(frame("00 82a0a4a64040e0 9c60868298986f 03f0 2a").is_empty());
        assert!(frame("06 9aa6b29c8640e0 9c60868298986f 03f0 2a").is_empty());
        assert!(frame("00 9aa6b29c8640e0 9c6086").is_empty());
    }
}
