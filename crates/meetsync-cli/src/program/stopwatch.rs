//! Times the phases that the library reports for each meeting, and writes them as [`MeetingTiming`]s.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use meetsync_cli::timing::{self, InForce, MeetingTiming, Spent};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tracing::span::{Attributes, Id};
use tracing::{Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::Context;
use tracing_subscriber::registry::LookupSpan;

/// A flood of revocations makes hundreds of commits. The line then lacks the later ones.
const MOST_IN_FORCE: usize = 32;
/// A worker that gets a core only after this many further jobs is timed from its own start.
const JOBS_KEPT: usize = 64;
/// A shorter wait found its bytes there already, so the link was not what held the thread up.
const LEAST_SLEEP_US: u64 = 100;

thread_local! {
    static WATCH: RefCell<Option<Watch>> = const { RefCell::new(None) };
}

/// `None` unless [`timing::VARIABLE`] is set.
pub fn layer<S: Subscriber + for<'a> LookupSpan<'a>>() -> Option<impl Layer<S>> {
    let file = std::env::var_os(timing::VARIABLE)?.into();
    Some(Stopwatch { file }.with_filter(Targets::new().with_target("meetsync::phase", Level::TRACE)))
}

struct Stopwatch {
    file: PathBuf,
}

/// What a meeting's threads share.
#[derive(Default)]
struct Meeting {
    timing: MeetingTiming,
    /// When its own thread handed out each job, and that thread's stretch until then. The latest is first.
    jobs: VecDeque<(u64, Stretch)>,
}

/// A thread's time since it last slept for lack of work.
#[derive(Clone, Copy, Default)]
struct Stretch {
    began: u64,
    is_after_link: bool,
    spent: Spent,
}

/// One thread's part in a meeting.
struct Watch {
    meeting: Arc<Mutex<Meeting>>,
    is_worker: bool,
    schedstat: Option<File>,
    last: Reading,
    phases: Vec<&'static str>,
    spent: Spent,
    stretch: Stretch,
}

/// The time, and how long the thread has run and has waited for a core.
#[derive(Clone, Copy)]
struct Reading {
    now: u64,
    running: u64,
    ready: u64,
}

impl Reading {
    fn take(schedstat: Option<&File>) -> Self {
        let ready = || {
            let mut text = [0; 64];
            let length = schedstat?.read_at(&mut text, 0).ok()?;
            str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse::<u64>().ok()
        };
        let running = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        Self {
            ready: ready().unwrap_or(0) / 1000,
            running: running.as_micros() as u64,
            now: UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
        }
    }
}

impl Watch {
    /// The daemon starts a thread for each meeting and worker, so all that the thread has done so far counts.
    fn start(meeting: Arc<Mutex<Meeting>>) -> Self {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        let last = Reading::take(schedstat.as_ref());
        let spent = Spent { processor: last.ready, computing: last.running, ..Spent::default() };
        let began = last.now.saturating_sub(last.ready + last.running);
        let is_worker = {
            let timing = &mut meeting.lock().timing;
            let is_worker = timing.began > 0;
            timing.began = if is_worker { timing.began } else { began };
            is_worker
        };
        let (phases, stretch) = Default::default();
        let mut watch = Self { meeting, is_worker, schedstat, last, phases, spent, stretch };
        watch.begin_stretch(Stretch { began, is_after_link: false, spent });
        watch
    }

    /// A worker goes on from the stretch in which the meeting's thread gave it its job.
    fn begin_stretch(&mut self, own: Stretch) {
        self.stretch = own;
        if self.is_worker
            && let Some(&(_, giver)) = self.meeting.lock().jobs.iter().find(|(at, _)| *at <= own.began)
        {
            self.stretch = giver;
            self.stretch.spent += own.spent;
        }
    }

    /// Charges the time since the last call to the innermost phase.
    fn lap(&mut self) {
        let now = Reading::take(self.schedstat.as_ref());
        let last = std::mem::replace(&mut self.last, now);
        let (processor, ran) = (now.ready.saturating_sub(last.ready), now.running - last.running);
        let rest = now.now.saturating_sub(last.now + processor);
        let (asleep, phase) = (rest.saturating_sub(ran), self.phases.last().copied());
        let mut lap = Spent { processor, computing: rest - asleep, ..Spent::default() };
        match phase {
            Some("link") => lap.link = asleep,
            Some("idle") => {}
            Some("verifying") => (lap.verifying, lap.computing) = (rest, 0),
            Some("lock") => lap.lock = asleep,
            Some("disk") => (lap.disk, lap.computing) = (rest, 0),
            _ => lap.other = asleep,
        }
        self.spent += lap;
        if matches!(phase, Some("link" | "idle")) && asleep >= LEAST_SLEEP_US {
            let (began, spent) = (now.now - processor, Spent { processor, ..Spent::default() });
            self.begin_stretch(Stretch { began, is_after_link: !self.is_worker, spent });
        } else {
            self.stretch.spent += lap;
        }
    }

    fn enter(&mut self, phase: &'static str) {
        self.lap();
        self.phases.push(phase);
        if phase == "job" && !self.is_worker {
            let jobs = &mut self.meeting.lock().jobs;
            jobs.truncate(JOBS_KEPT - 1);
            jobs.push_front((self.last.now, self.stretch));
        } else if phase == "in_force" {
            let (in_force, stretch) = (&mut self.meeting.lock().timing.in_force, self.stretch);
            let woken = stretch.is_after_link.then_some(stretch.began);
            in_force.push(InForce { woken, at: self.last.now, spent: stretch.spent });
            in_force.truncate(MOST_IN_FORCE);
        }
    }
}

impl<S: Subscriber + for<'a> LookupSpan<'a>> Layer<S> for Stopwatch {
    fn on_new_span(&self, attributes: &Attributes, id: &Id, context: Context<S>) {
        if attributes.metadata().name() == "meeting"
            && let Some(span) = context.span(id)
        {
            span.extensions_mut().insert(Arc::<Mutex<Meeting>>::default());
        }
    }

    fn on_enter(&self, id: &Id, context: Context<S>) {
        let Some(span) = context.span(id) else { return };
        WATCH.with_borrow_mut(|watch| match (span.extensions().get::<Arc<Mutex<Meeting>>>(), watch) {
            (Some(meeting), watch) => *watch = Some(Watch::start(meeting.clone())),
            (None, Some(watch)) => watch.enter(span.name()),
            (None, None) => {}
        });
    }

    fn on_exit(&self, _: &Id, _: Context<S>) {
        WATCH.with_borrow_mut(|place| {
            let Some(watch) = place else { return };
            watch.lap();
            if watch.phases.pop().is_none() {
                watch.meeting.lock().timing.spent += watch.spent;
                *place = None;
            }
        });
    }

    fn on_close(&self, id: Id, context: Context<S>) {
        let Some(span) = context.span(&id) else { return };
        let Some(meeting) = span.extensions_mut().remove::<Arc<Mutex<Meeting>>>() else { return };
        let line = serde_json::to_string(&meeting.lock().timing).expect("it is plain data") + "\n";
        let file = File::options().create(true).append(true).open(&self.file);
        // A meeting does not fail because its timing cannot be written.
        _ = file.and_then(|mut file| file.write_all(line.as_bytes()));
    }
}

#[cfg(test)]
#[test]
fn a_wait_of_the_meetings_thread_before_it_hands_out_a_job_is_not_called_computing() {
    let meeting = Arc::<Mutex<Meeting>>::default();
    let mut giver = Watch::start(meeting.clone());
    giver.enter("lock");
    std::thread::sleep(Duration::from_millis(50));
    giver.lap();
    giver.phases.pop();
    giver.enter("job");
    std::thread::scope(|scope| drop(scope.spawn(|| Watch::start(meeting.clone()).enter("in_force"))));
    assert_eq!(meeting.lock().timing.in_force[0].spent.lock, giver.spent.lock);
    assert_ne!(giver.spent.lock, 0);
}
