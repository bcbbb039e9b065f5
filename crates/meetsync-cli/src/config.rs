//! `config.toml`. No setting changes a verdict.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::time::Duration;

use meetsync::fact::Scope;
use meetsync::{Allowances, Settings};
use serde::{Deserialize, Deserializer, de};

use crate::duration::or_off;
use crate::{Address, Callsign, USUAL_PORT};

/// The file's own comments, in [`Config::to_toml`], say what each setting does.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub listen: Address,
    // Off if the file lacks the line, so that no device announces itself unasked; a new folder's file turns it on.
    // Turn it on wherever peers share a local network. Among 16 daemons that found each other, a revocation was in
    // force on all in 66 to 105 ms. See journal/decisions/peers-and-console.md.
    pub find_peers: bool,
    /// Each is read as an [`Address`] by the daemon, so that a slip in one does not keep it from the others.
    pub peers: Vec<String>,
    /// As `peers`, for those that share `metered_bytes_per_day`.
    pub metered_peers: Vec<String>,
    pub metered_bytes_per_day: u64,
    #[serde(deserialize_with = "crate::duration::deserialize")]
    pub meet_every: Duration,
    #[serde(deserialize_with = "crate::duration::deserialize")]
    pub stale_after: Duration,
    #[serde(with = "or_off")]
    pub bulletin_every: Option<Duration>,
    // Off by default, since it also refuses an honest team that has been cut off for longer. It bounds how long a
    // thief is served where its revocation has not arrived: set it to 72 hours on a depot. See journal/decisions/bulletins.md.
    #[serde(with = "or_off")]
    pub news_within: Option<Duration>,
    #[serde(deserialize_with = "crate::duration::deserialize", alias = "meeting_patience")]
    pub idle_timeout: Duration,
    /// [`Settings::long_first_flight`] says why it is off by default.
    pub long_first_flight: bool,
    /// Empty if there is no such place. [`meetsync::Platform::is_never_restored`] says why that is the default.
    #[serde(deserialize_with = "path_without_tilde")]
    pub never_restored: String,
    /// [`Settings::keep`] says why it is empty by default.
    pub keep: Vec<Scope>,
    pub max_meetings: NonZeroUsize,
    pub device_allowance_bytes: u64,
    pub team_allowance_bytes: u64,
    pub region_allowance_bytes: u64,
    pub max_pending_facts: usize,
    pub disk_reserve_bytes: u64,
    pub disk_ballast_bytes: Option<u64>,
    /// Zero is one for each core.
    pub verify_threads: usize,
    /// Lets the allocator keep more memory, so that threads wait less for each other.
    // Off by default, since a backlog then peaks at 100 to 150 MiB and not 64, and a crowd of callers takes more too. It
    // makes backlogs and imports about a fifth faster, so set it on a server. See journal/decisions/stream.md.
    pub ample_memory: bool,
    /// Empty if there is no radio.
    // Off by default, since it needs a modem. Set it on a device that has one. Simulated, 25 long-range radios bring
    // a revocation to 99% in 4.7 hours instead of 4.8, or 3.9 if it is signed beside one. Nothing has been on the
    // air. See journal/decisions/datagrams.md.
    pub kiss_port: String,
    pub kiss_baud: u32,
    pub kiss_callsign: Callsign,
    #[serde(deserialize_with = "crate::duration::deserialize")]
    pub kiss_every: Duration,
    pub kiss_max_bytes: usize,
}

/// About what an ordinary meeting holds.
const BYTES_PER_MEETING: usize = 256 << 10;
/// For callers in their handshakes, who hold about 85 KiB each, and come on top of `max_meetings`.
const LOBBY_BYTES: usize = 8 << 20;

impl Default for Config {
    fn default() -> Self {
        let settings = Settings::default();
        Self {
            listen: SocketAddr::from((Ipv4Addr::UNSPECIFIED, USUAL_PORT)).into(),
            find_peers: false,
            peers: Vec::new(),
            metered_peers: Vec::new(),
            metered_bytes_per_day: 10_000_000,
            meet_every: Duration::from_secs(300),
            stale_after: settings.stale_after,
            bulletin_every: settings.bulletin_every,
            news_within: settings.news_within,
            idle_timeout: settings.idle_timeout,
            long_first_flight: settings.long_first_flight,
            never_restored: String::new(),
            keep: Vec::new(),
            max_meetings: const { NonZeroUsize::new(64).unwrap() },
            device_allowance_bytes: settings.allowances.device_bytes,
            team_allowance_bytes: settings.allowances.team_bytes,
            region_allowance_bytes: settings.allowances.region_bytes,
            max_pending_facts: settings.max_pending_facts,
            disk_reserve_bytes: settings.disk_reserve_bytes,
            disk_ballast_bytes: settings.disk_ballast_bytes,
            verify_threads: 0,
            ample_memory: false,
            kiss_port: String::new(),
            kiss_baud: 9600,
            kiss_callsign: Callsign::default(),
            kiss_every: Duration::from_secs(10),
            kiss_max_bytes: 255,
        }
    }
}

impl Config {
    /// The settings of those lines that make sense on their own. Of a setting that is repeated, the last counts.
    pub fn salvage(text: &str) -> Self {
        let lines = text.lines().filter(|line| toml::from_str::<Self>(line).is_ok());
        let settings: toml::Table = lines.flat_map(toml::from_str::<toml::Table>).flatten().collect();
        settings.try_into().unwrap_or_default()
    }

    /// A file's `text`, with another value for `keep`.
    pub(crate) fn with_keep(text: &str, scopes: &[Scope]) -> Result<String, toml::de::Error> {
        #[derive(Deserialize)]
        struct Found {
            keep: Option<toml::Spanned<toml::Value>>,
        }
        Ok(match toml::from_str::<Found>(text)?.keep.map(|old| old.span()) {
            Some(old) => format!("{}{}{}", &text[..old.start], list_of(scopes), &text[old.end..]),
            None => format!("{text}\nkeep = {}\n", list_of(scopes)),
        })
    }

    pub fn settings(&self) -> Settings {
        let defaults = Settings::default();
        Settings {
            build: u32::from_str_radix(env!("MEETSYNC_BUILD"), 16).expect("the build script writes hex"),
            stale_after: self.stale_after,
            bulletin_every: self.bulletin_every,
            news_within: self.news_within,
            idle_timeout: self.idle_timeout,
            long_first_flight: self.long_first_flight,
            meeting_memory_bytes: defaults
                .meeting_memory_bytes
                .max(self.max_meetings.get().saturating_mul(BYTES_PER_MEETING))
                .saturating_add(LOBBY_BYTES),
            allowances: Allowances {
                device_bytes: self.device_allowance_bytes,
                team_bytes: self.team_allowance_bytes,
                region_bytes: self.region_allowance_bytes,
            },
            keep: self.keep.clone(),
            max_pending_facts: self.max_pending_facts,
            disk_reserve_bytes: self.disk_reserve_bytes,
            disk_ballast_bytes: self.disk_ballast_bytes,
            verify_threads: if self.verify_threads == 0 {
                defaults.verify_threads
            } else {
                self.verify_threads
            },
            ..defaults
        }
    }

    /// The file, with its comments.
    pub fn to_toml(&self) -> String {
        let Self { listen, max_meetings, max_pending_facts, .. } = self;
        let Self { disk_reserve_bytes, verify_threads, find_peers, long_first_flight, .. } = self;
        let Self { device_allowance_bytes, team_allowance_bytes, region_allowance_bytes, .. } = self;
        let peers = toml::Value::from(self.peers.clone());
        let metered_peers = toml::Value::from(self.metered_peers.clone());
        let metered_bytes_per_day = self.metered_bytes_per_day;
        let [meet_every, stale_after, idle_timeout] =
            [self.meet_every, self.stale_after, self.idle_timeout].map(humantime::format_duration);
        let [bulletin_every, news_within] = [&self.bulletin_every, &self.news_within].map(or_off::text);
        let Self { kiss_baud, kiss_callsign, kiss_max_bytes, .. } = self;
        let never_restored = toml::Value::from(self.never_restored.clone());
        let keep = list_of(&self.keep);
        let ballast = match self.disk_ballast_bytes {
            Some(bytes) => format!("disk_ballast_bytes = {bytes}"),
            None => "# disk_ballast_bytes = 100663296".into(),
        };
        let ample_memory = if self.ample_memory { "ample_memory = true" } else { "# ample_memory = false" };
        let kiss_port = toml::Value::from(self.kiss_port.clone());
        let kiss_every = humantime::format_duration(self.kiss_every);
        format!(
            r#"# This device's settings, read when it starts. None of them changes a verdict.
# Delete a line to get its default. Times are written like "90s", "15m", "12h" or "2days".

# Where `meetsync serve` waits for peers. Port 0 takes any free port.
listen = "{listen}"

# Whether to announce this device on the local network, under a random name, and meet the devices
# found there. It is off if this line is missing, and whenever `listen` is on loopback.
find_peers = {find_peers}

# Addresses to meet without being asked, such as ["192.168.4.1", "base.example:7420"].
# `meetsync status` names those that are not being met, and why.
peers = {peers}

# More such addresses, for a link that is paid by the byte, and how much meetings with them may move
# in any 24 hours. Revocations still go when that is used up.
metered_peers = {metered_peers}
metered_bytes_per_day = {metered_bytes_per_day}

# The pause between meetings with a peer when nothing is new. In the long run the device dials three
# times in this time at most, so many peers take turns. A revocation goes to all at once.
meet_every = "{meet_every}"

# How long what was agreed with a trusted device lets this one answer. After that it refuses to say
# who is trusted, since a revocation may be on its way.
stale_after = "{stale_after}"

# A folder for this device alone that no backup, snapshot or disk image ever brings back. The second
# copy of the revocations moves there. A restart then stops no answers, and a boot costs one meeting.
# If it is restored after all, a thief may be believed. A relative path starts from this file's folder.
never_restored = {never_restored}

# How often a root, or an admin that a root has enrolled, signs a bulletin: a dated list of the
# revoked keys below it. "off" signs none. Other devices ignore this.
bulletin_every = "{bulletin_every}"

# Say yes for a key only if a bulletin of at most this age clears it, such as "72h" on a depot. That
# bounds how long a thief is served before its revocation arrives. It also refuses an honest team that
# has been cut off for longer, and this device's date must be right.
news_within = "{news_within}"

# Up to 8 scopes to keep, such as ["north"], beside all admins, devices and teams' latest rosters. It can
# be widened later, up to [""] for everything, but never narrowed. With none, the store goes on keeping
# what it does, and a new one keeps everything. `compact` drops other scopes' replaced rosters.
keep = {keep}

# A meeting in which nothing has moved for this long is given up.
idle_timeout = "{idle_timeout}"

# Send a burst of revocations half a round trip sooner, to peers that have this set too. An outsider who
# replays a recorded call can then tell devices apart by how many revocations they have.
long_first_flight = {long_first_flight}

# The most meetings at once that peers may open, and the most that this device dials.
# Together they may hold 16 MiB of memory, or 256 KiB for each of this number if that is more, and 8 MiB for new callers.
max_meetings = {max_meetings}

# How many bytes of facts peers may add below one device, one admin of a team (such as north/team-17)
# and one admin of a region (such as north). In a large store each is allowed more. To give a single
# key more on every device, have its sponsor run `meetsync allowance raise` instead.
device_allowance_bytes = {device_allowance_bytes}
team_allowance_bytes = {team_allowance_bytes}
region_allowance_bytes = {region_allowance_bytes}

# The most facts of one known key that may wait for a missing enrollment. Unknown keys count as one.
max_pending_facts = {max_pending_facts}

# With less free space than this, only revocations are taken.
disk_reserve_bytes = {disk_reserve_bytes}

# How much room the store holds in files of its own, so that the device goes on working after another
# program has filled the disk. They count as free space. Unless this is set, it is the reserve and a
# week's growth: 32 MiB more with `keep`, and 80 MiB more without.
{ballast}

# How many threads may check one large batch of signatures. 0 is one for each core.
verify_threads = {verify_threads}

# With this, backlogs and imports are about a fifth faster on Linux, and take about twice the memory.
{ample_memory}

# A packet radio's modem, on which to send and hear revocations: a serial device such as "/dev/ttyUSB0",
# with its speed, or a KISS port such as "127.0.0.1:8001". What is sent is encrypted, which the
# amateur bands do not allow.
kiss_port = {kiss_port}
kiss_baud = {kiss_baud}
kiss_callsign = "{kiss_callsign}"

# The radio sends at most one frame in about this time, of at most so many bytes. That counts the
# 16 bytes of the AX.25 header.
kiss_every = "{kiss_every}"
kiss_max_bytes = {kiss_max_bytes}
"#
        )
    }
}

/// Taken as it is, `~/kept` would lie in the device's own folder, which is just what a backup brings back.
fn path_without_tilde<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let path = String::deserialize(deserializer)?;
    if path.starts_with('~') {
        return Err(de::Error::custom("`~` is not expanded here; write the whole path"));
    }
    Ok(path)
}

fn list_of(scopes: &[Scope]) -> toml::Value {
    scopes.iter().map(Scope::as_str).collect::<Vec<_>>().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_reads_back_as_written() {
        let config = Config {
            listen: "[::1]:9".parse().unwrap(),
            find_peers: true,
            peers: vec!["[::1]:7".into(), "a\"b:8".into()],
            metered_peers: vec!["base:9".into()],
            metered_bytes_per_day: 11,
            meet_every: Duration::from_secs(7),
            stale_after: Duration::from_millis(90_061_001),
            bulletin_every: None,
            news_within: Some(Duration::from_secs(11)),
            idle_timeout: Duration::from_secs(1),
            long_first_flight: true,
            never_restored: "/var/a\"b".into(),
            keep: vec!["north/team-17".parse().unwrap(), Scope::ALL],
            max_meetings: NonZeroUsize::MIN,
            device_allowance_bytes: 1,
            team_allowance_bytes: 2,
            region_allowance_bytes: 3,
            max_pending_facts: 4,
            disk_reserve_bytes: 5,
            disk_ballast_bytes: Some(12),
            verify_threads: 6,
            ample_memory: true,
            kiss_port: "/dev/a\"b".into(),
            kiss_baud: 7,
            kiss_callsign: "N0CALL-8".to_owned().try_into().unwrap(),
            kiss_every: Duration::from_secs(9),
            kiss_max_bytes: 10,
        };
        assert_eq!(toml::from_str::<Config>(&config.to_toml()).unwrap(), config);
        assert_eq!(toml::from_str::<Config>("").unwrap(), Config::default());
    }

    #[test]
    fn setting_keep_leaves_the_rest_of_the_file_alone() {
        let set = |text| Config::with_keep(text, &["north".parse().unwrap()]).unwrap();
        assert_eq!(set("# Mine.\nkeep = [\n  'a',\n] # Too.\n"), "# Mine.\nkeep = [\"north\"] # Too.\n");
        assert_eq!(set("kiss_baud = 1"), "kiss_baud = 1\nkeep = [\"north\"]\n");
    }

    #[test]
    fn the_idle_timeout_is_still_read_under_its_earlier_name() {
        let config: Config = toml::from_str("meeting_patience = \"7s\"").unwrap();
        assert_eq!(config.idle_timeout, Duration::from_secs(7));
    }
}
