use std::fmt;

use serde::Deserialize;

/// A station's name in AX.25, such as `N0CALL-7`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Callsign {
    name: String,
    ssid: u8,
}

impl Callsign {
    /// As the source in a frame's header.
    pub fn address(&self) -> [u8; 7] {
        let mut address = [b' ' << 1; 7];
        address.iter_mut().zip(self.name.bytes()).for_each(|(place, letter)| *place = letter << 1);
        // Two reserved bits, and the mark of the last address.
        address[6] = 0b0110_0001 | self.ssid << 1;
        address
    }
}

/// The same on every device, so that a frame does not tell who sent it.
impl Default for Callsign {
    fn default() -> Self {
        Self { name: "NOCALL".into(), ssid: 0 }
    }
}

impl TryFrom<String> for Callsign {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let (name, ssid) = text.split_once('-').unwrap_or((&text, "0"));
        let is_name = (1..=6).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_alphanumeric());
        let ssid = ssid.parse().ok().filter(|ssid| is_name && *ssid < 16);
        let ssid = ssid.ok_or("a callsign is up to six letters and digits, and perhaps -0 to -15")?;
        Ok(Self { name: name.to_ascii_uppercase(), ssid })
    }
}

impl fmt::Display for Callsign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.ssid == 0 { f.write_str(&self.name) } else { write!(f, "{}-{}", self.name, self.ssid) }
    }
}
