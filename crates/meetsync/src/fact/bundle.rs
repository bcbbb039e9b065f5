//! Bundles: facts for a side channel, such as a USB stick, a LoRa packet or a QR code.
//!
//! A bundle is `MSB1`, then parts, then four zero bytes. A part is its length as a little-endian `u32`, a
//! [fact file](super::file), and the first four bytes of that file's BLAKE3 hash.
//!
//! A part is meant for one commit, and holds the revocation of each key that it enrolls. A reader takes only
//! whole parts and stops at the first bad one. So a stick pulled out early, or a flipped bit, never leaves a
//! device trusting a stolen key that it had not known before. Nothing here is secret or signed: each fact is.

use std::io::{self, ErrorKind, Read, Write};

use super::file;

pub const MAGIC: &[u8; 4] = b"MSB1";
/// What a bundle of one part adds to its fact file.
pub const OVERHEAD_BYTES: usize = 16;
const MAX_PART_BYTES: usize = 8 << 20;

#[derive(Debug, thiserror::Error)]
pub enum BundleError {
    #[error("it is not a bundle")]
    NotABundle,
    #[error("the bundle is cut short; copy it again")]
    CutShort,
    #[error("the bundle is damaged; copy it again")]
    Damaged,
    #[error("the bundle cannot be read ({0}); copy it again")]
    Io(#[source] io::Error),
}

pub struct Writer<W>(W);

impl<W: Write> Writer<W> {
    pub fn new(mut sink: W) -> io::Result<Self> {
        sink.write_all(MAGIC).map(|()| Self(sink))
    }

    pub fn part<F: AsRef<[u8]>>(&mut self, facts: &[F]) -> io::Result<()> {
        let part = file::encode(facts);
        if part.len() > MAX_PART_BYTES {
            return Err(ErrorKind::FileTooLarge.into());
        }
        if part.is_empty() {
            return Ok(());
        }
        self.0.write_all(&[&(part.len() as u32).to_le_bytes()[..], &part, &checksum(&part)].concat())
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.0.write_all(&[0; 4]).map(|()| self.0)
    }
}

/// A bundle of one part.
pub fn encode<F: AsRef<[u8]>>(facts: &[F]) -> io::Result<Vec<u8>> {
    let mut writer = Writer::new(Vec::new())?;
    writer.part(facts)?;
    writer.finish()
}

/// Yields each part as a fact file, and nothing after an error.
pub struct Reader<R>(Option<R>);

impl<R: Read> Reader<R> {
    pub fn new(mut source: R) -> Result<Self, BundleError> {
        match read_word(&mut source) {
            Ok(magic) if magic == *MAGIC => Ok(Self(Some(source))),
            Err(BundleError::Io(error)) => Err(BundleError::Io(error)),
            _ => Err(BundleError::NotABundle),
        }
    }
}

impl<R: Read> Iterator for Reader<R> {
    type Item = Result<Vec<u8>, BundleError>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut source = self.0.take()?;
        let part = read_part(&mut source).transpose()?;
        self.0 = part.is_ok().then_some(source);
        Some(part)
    }
}

fn read_part(source: &mut impl Read) -> Result<Option<Vec<u8>>, BundleError> {
    let mut part = match u32::from_le_bytes(read_word(source)?) as usize {
        0 => return Ok(None),
        length @ ..=MAX_PART_BYTES => vec![0; length],
        _ => return Err(BundleError::Damaged),
    };
    fill(source, &mut part)?;
    if read_word(source)? == checksum(&part) { Ok(Some(part)) } else { Err(BundleError::Damaged) }
}

fn read_word(source: &mut impl Read) -> Result<[u8; 4], BundleError> {
    let mut word = [0; 4];
    fill(source, &mut word).map(|()| word)
}

fn fill(source: &mut impl Read, bytes: &mut [u8]) -> Result<(), BundleError> {
    source.read_exact(bytes).map_err(|error| match error.kind() {
        ErrorKind::UnexpectedEof => BundleError::CutShort,
        _ => BundleError::Io(error),
    })
}

fn checksum(part: &[u8]) -> [u8; 4] {
    let hash = blake3::hash(part);
    std::array::from_fn(|i| hash.as_bytes()[i])
}
