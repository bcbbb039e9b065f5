//! Devices in temporary folders, and the daemons that serve them.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use meetsync::fact::{Body, Fact, Guardians, Role, Roster, Scope, SecretKey};
use meetsync_cli::api::Ready;
use meetsync_cli::{Client, Config, DeviceFolder};
use meetsync_testkit::{Member, scope};
use rustix::process::{Pid, Signal, kill_process};
use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};
use serde_json::Value;
use tempfile::TempDir;

pub const YES: i32 = 0;
pub const NO: i32 = 1;
pub const ERROR: i32 = 2;
pub const STALE: i32 = 3;

pub struct Device {
    pub dir: PathBuf,
    pub scratch: TempDir,
}

pub struct Printed {
    pub exit: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Device {
    /// A folder that is not there yet.
    pub fn new() -> Self {
        let scratch = TempDir::new().unwrap();
        Self { dir: scratch.path().join("device"), scratch }
    }

    pub fn founder() -> Self {
        let device = Self::new();
        device.ok(&["found"]);
        device.sign_no_bulletins();
        device
    }

    /// Takes a new device through invite, join, enroll and accept.
    pub fn sponsor(&self, join_options: &[&str], enroll_options: &[&str]) -> Self {
        let device = Self::new();
        let invitation = text(&self.ok(&["invite"])["invitation"]);
        let request = text(&device.ok(&[&["join", &invitation], join_options].concat())["request"]);
        let enrolled = self.ok(&[&["enroll", &request, "--even-if-stale", "--yes"], enroll_options].concat());
        device.ok(&["accept", &text(&enrolled["welcome"])]);
        device.sign_no_bulletins();
        device
    }

    pub fn member(&self) -> Self {
        self.sponsor(&[], &[])
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meetsync"));
        command.arg("--dir").arg(&self.dir).args(args).stdin(Stdio::null()).env_remove("MEETSYNC_LOG");
        command.env_remove("MEETSYNC_PASSPHRASE_FILE").env_remove("SSH_AUTH_SOCK");
        command
    }

    /// Runs a command as a person would.
    pub fn plain(&self, args: &[&str]) -> Printed {
        let output = self.command(args).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(!stderr.contains("panicked"), "{args:?}: {stderr}");
        Printed { exit: output.status.code().unwrap(), stdout, stderr }
    }

    /// Runs a command with `--json`, which must exit as expected and print exactly one value.
    #[track_caller]
    pub fn expect(&self, exit: i32, args: &[&str]) -> Value {
        let printed = self.plain(&[&["--json"], args].concat());
        assert_eq!(printed.exit, exit, "{args:?}: {}{}", printed.stdout, printed.stderr);
        serde_json::from_str(&printed.stdout).unwrap()
    }

    #[track_caller]
    pub fn ok(&self, args: &[&str]) -> Value {
        self.expect(YES, args)
    }

    /// The code of the error that the command must give.
    #[track_caller]
    pub fn error(&self, args: &[&str]) -> String {
        text(&self.expect(ERROR, args)["error"]["code"])
    }

    pub fn key(&self) -> String {
        self.folder().key().unwrap().to_string()
    }

    pub fn folder(&self) -> DeviceFolder {
        DeviceFolder::at(&self.dir)
    }

    pub fn client(&self) -> Client {
        Client::new(&self.dir)
    }

    pub fn configure(&self, config: Config) {
        self.folder().write_config(&config).unwrap();
        self.sign_no_bulletins();
    }

    /// Unless the test has chosen a period. One is signed some time after a meeting, and tests count facts.
    fn sign_no_bulletins(&self) {
        let file = self.dir.join("config.toml");
        let settings = std::fs::read_to_string(&file).unwrap();
        std::fs::write(file, settings.replace(r#"bulletin_every = "12h""#, r#"bulletin_every = "off""#))
            .unwrap();
    }

    /// A path beside the device's folder.
    pub fn path(&self, name: &str) -> String {
        self.scratch.path().join(name).to_str().unwrap().to_owned()
    }

    pub fn file(&self, name: &str, bytes: impl AsRef<[u8]>) -> String {
        std::fs::write(self.path(name), bytes).unwrap();
        self.path(name)
    }

    pub fn serve(&self) -> Daemon {
        Daemon::start(self.command(&["serve", "--json", "--listen", "127.0.0.1:0", "--log", "error"]))
    }

    #[track_caller]
    pub fn meet(&self, peer: &Daemon) {
        assert_eq!(self.ok(&["meet", &peer.address])["outcome"], "complete");
    }

    /// This device's key, with which a test can sign anything and tell the device nothing.
    pub fn as_member(&self) -> Member {
        let (identity, secret) = (self.folder().identity().unwrap(), self.folder().secret().unwrap());
        let member = Member { chain: identity.chain, ..Member::without_chain(secret, &identity.charter) };
        Member { scope: member.terms().map_or(Scope::ALL, |terms| terms.scope.clone()), ..member }
    }

    pub fn forge_roster(&self, version: u64) -> Fact {
        self.as_member().sign_on(0, Body::Roster(Roster::new(scope("team"), version, [])))
    }

    pub fn forge_enrollment(&self, secret: &SecretKey, role: Role) -> Fact {
        self.as_member().enroll_on(0, secret.clone(), role, Scope::ALL, Guardians::default()).enrollment()
    }
}

/// A terminal at which a person has typed `replies`, and its keyboard, which must stay open meanwhile.
pub fn terminal(replies: &str) -> (File, File) {
    let keyboard = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
    grantpt(&keyboard).and_then(|()| unlockpt(&keyboard)).unwrap();
    let terminal = File::open(ptsname(&keyboard, []).unwrap().to_str().unwrap()).unwrap();
    let mut keyboard = File::from(keyboard);
    keyboard.write_all(replies.as_bytes()).unwrap();
    (terminal, keyboard)
}

/// Runs a command with a person at the terminal, who types `replies`. Returns its exit code and what it asked.
pub fn answering(device: &Device, args: &[&str], replies: &str) -> (i32, String) {
    let (terminal, _keyboard) = terminal(replies);
    let output = device.command(args).stdin(terminal).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
}

pub struct Daemon {
    process: Process,
    pub address: String,
}

impl Daemon {
    /// Runs a `serve --json`, and waits until it is ready.
    pub fn start(mut command: Command) -> Self {
        let mut process = Process(command.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(process.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let ready: Ready = serde_json::from_str(&line).unwrap_or_else(|_| panic!("{line}"));
        Self { process, address: ready.listen.to_string() }
    }

    pub fn pid(&self) -> u32 {
        self.process.0.id()
    }

    pub fn signal(mut self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.process.0), signal).unwrap();
        self.process.0.wait().unwrap()
    }
}

/// Dropping it is a crash.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[track_caller]
pub fn text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("{value} is not text")).to_owned()
}

pub fn mode(path: &Path) -> u32 {
    std::os::unix::fs::PermissionsExt::mode(&path.metadata().unwrap().permissions()) & 0o777
}

/// Waits for something that nothing announces. The limit only keeps a failure from hanging.
#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    for _ in 0..6000 {
        if holds() {
            return;
        }
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    panic!("it never came to hold");
}
