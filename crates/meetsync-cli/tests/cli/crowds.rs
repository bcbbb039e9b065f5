//! An honest crowd at a depot that has a crate of revocations for it.

use std::net::TcpStream;
use std::process::Command;
use std::sync::{Arc, Barrier};
use std::thread;

use itertools::Itertools;
use meetsync::fact::{Fact, Key, Role};
use meetsync::platform::MemoryDisk;
use meetsync::transport::Driver;
use meetsync::{Identity, Outcome, Platform, Report, Session, Settings, Side, Standing};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::harness::{Daemon, Device};

struct Scene {
    depot: Device,
    phones: Vec<Identity>,
    enrollments: Vec<Fact>,
    lost: Vec<Key>,
}

impl Scene {
    fn new(phones: usize, lost: usize) -> Self {
        let depot = Device::founder();
        let (root, secret) = (depot.as_member(), depot.folder().identity().unwrap().members_secret);
        let enroll = |number: usize| root.enroll(&number.to_string(), Role::Device, "north");
        let (lost, phones) =
            ((0..lost).map(enroll).collect_vec(), (lost..lost + phones).map(enroll).collect_vec());
        let enrollments = lost.iter().map(|one| one.enrollment()).collect_vec();
        let _daemon = depot.serve();
        let revocations = lost.iter().map(|one| root.revoke(one));
        depot.client().add_facts(&enrollments.iter().cloned().chain(revocations).collect_vec()).unwrap();
        let phones =
            phones.iter().map(|one| Identity { members_secret: secret.clone(), ..one.identity() }).collect();
        Self { depot, phones, enrollments, lost: lost.iter().map(|one| one.key()).collect() }
    }

    /// With a limit on open files that it cannot raise.
    fn serve_with_usual_limit(&self) -> Daemon {
        let serve = self.depot.command(&["serve", "--json", "--listen", "127.0.0.1:0"]);
        let mut limited = Command::new("sh");
        limited
            .args(["-c", r#"ulimit -n 1024; exec "$@""#, "sh"])
            .arg(serve.get_program())
            .args(serve.get_args());
        limited.envs(serve.get_envs().filter_map(|(name, value)| Some((name, value?))));
        Daemon::start(limited)
    }

    fn phone(&self, number: usize) -> meetsync::Device {
        let (platform, identity) = (Platform::on(Arc::<MemoryDisk>::default()), self.phones[number].clone());
        let phone = meetsync::Device::join(platform, identity, Settings::default()).unwrap();
        phone.add_facts(&self.enrollments).unwrap();
        phone
    }

    fn has_revocations(&self, phone: &meetsync::Device) -> bool {
        self.lost.iter().all(|key| phone.trust().unwrap().standing(key).unwrap() == Standing::Revoked)
    }
}

/// For the tests' own ends of a crowd's links.
pub fn allow_many_links() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_000)), maximum }).unwrap();
}

fn call(phone: &meetsync::Device, depot: &Daemon, watch: impl FnMut(&Session)) -> Report {
    let link = TcpStream::connect(&depot.address).unwrap();
    link.set_nonblocking(true).unwrap();
    Driver::new(phone.meet(Side::Dialer).unwrap(), None).run(link, watch)
}

/// All call at once. None goes on until the depot has admitted each.
#[test]
fn five_hundred_callers_fit_within_the_usual_limit_on_open_files() {
    const CALLERS: usize = 500;
    let scene = Scene::new(CALLERS, 40);
    allow_many_links();
    let daemon = scene.serve_with_usual_limit();
    let [all_ready, all_admitted] = [(); 2].map(|()| Barrier::new(CALLERS));
    let visit = |number| {
        let phone = scene.phone(number);
        all_ready.wait();
        let (mut all_admitted, mut was_admitted) = (Some(&all_admitted), false);
        let report = call(&phone, &daemon, |session| {
            // By its next step it has sent what the depot needs to admit it.
            all_admitted
                .take_if(|_| std::mem::replace(&mut was_admitted, session.is_admitted()))
                .map(Barrier::wait);
        });
        all_admitted.map(Barrier::wait);
        assert!(scene.has_revocations(&phone) && report.outcome == Outcome::Complete, "{report:?}");
        if let Ok(files) = std::fs::read_dir(format!("/proc/{}/fd", daemon.pid())) {
            assert!(files.count() < 900, "too few descriptors are left for the store");
        }
    };
    thread::scope(|scope| (0..CALLERS).for_each(|number| drop(scope.spawn(move || visit(number)))));
}
