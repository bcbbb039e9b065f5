//! Starting each step at its time in the [`Timetable`], whatever else is going on.

use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;

use super::machine::Machine;
use super::remote::{CONNECT_AHEAD, GRACE, RemoteLab};
use crate::script::{Action, Kind, NodeRef, Shares, Step};
use crate::timetable::{Timetable, WallMs, is_setup};

impl Machine<'_> {
    /// What the nodes start the run with, besides the world.
    pub fn starting_shares(&self) -> Shares {
        let mut shares = Shares::new();
        for step in self.script.steps.iter().filter(|step| is_setup(step)) {
            for (node, facts) in self.shares(&step.action) {
                *shares.entry(node).or_default() |= facts;
            }
        }
        shares.retain(|&node, _| self.script.kind(node) != Kind::New);
        shares
    }

    /// Hands the nodes what they lack of those.
    pub fn set_up(&self, mut shares: Shares) -> Result<()> {
        shares.iter_mut().for_each(|(node, share)| *share -= &self.nodes[node].state().disk.held);
        self.give_in_bulk(shares.into_iter().collect())?;
        // Compacting a flood's index would otherwise take the processor from the first meetings.
        self.nodes.values().try_for_each(|node| node.daemon.wait_for_maintenance())?;
        self.write_notes(self.nodes.keys().copied(), None, Vec::new())
    }

    /// Plays from now to the end of the timetable. Meetings that are past are lost; all else is made up for.
    pub fn play_by_clock(&self, timetable: &Timetable, listener: Option<&TcpListener>) -> Result<()> {
        let now = Instant::now();
        let (past, to_come): (Vec<_>, Vec<_>) =
            self.agenda(timetable).into_iter().partition(|&(_, time, _)| self.run.start > 0 && time < now);
        for (_, time, step) in past.into_iter().filter(|(.., step)| !matches!(step.action, Action::Meet(_))) {
            self.play_at(time, step, timetable);
        }
        self.announce()?;
        let is_over = &AtomicBool::new(false);
        thread::scope(|scope| {
            if let Some(listener) = listener {
                scope.spawn(move || {
                    for stream in
                        listener.incoming().take_while(|_| !is_over.load(Ordering::Relaxed)).flatten()
                    {
                        scope.spawn(move || self.answer(stream));
                    }
                });
            }
            let played = self.while_sampling(|| {
                thread::scope(|scope| {
                    for (prepare, time, step) in to_come {
                        sleep_until(prepare);
                        scope.spawn(move || self.play_at(time, step, timetable));
                    }
                });
                sleep_until(self.instant(timetable.end) + GRACE);
                Ok(())
            });
            is_over.store(true, Ordering::Relaxed);
            // Wakes the thread that accepts.
            listener.map(|listener| TcpStream::connect(listener.local_addr()?)).transpose()?;
            played
        })
    }

    /// This machine's steps, each with when its thread must start and when it is due. A meeting is its dialer's.
    fn agenda(&self, timetable: &Timetable) -> Vec<(Instant, Instant, &Step)> {
        let is_here = |node: &NodeRef| self.nodes.contains_key(node);
        let steps = self.script.steps.iter().zip(&timetable.starts).filter_map(|(step, &start)| {
            let time = self.instant(start);
            match &step.action {
                Action::Meet(meeting) if !is_here(&meeting.sides[0]) => None,
                Action::Meet(meeting) if !is_here(&meeting.sides[1]) => {
                    Some((time.checked_sub(CONNECT_AHEAD).unwrap_or(time), time, step))
                }
                _ => (!is_setup(step) && step.nodes().iter().any(is_here)).then_some((time, time, step)),
            }
        });
        steps.sorted_by_key(|&(prepare, ..)| prepare).collect()
    }

    /// One step's failure must not end the run for the other machines, so it is written down as a violation.
    fn play_at(&self, time: Instant, step: &Step, timetable: &Timetable) {
        let remote = match &step.action {
            Action::Meet(meeting) if !self.nodes.contains_key(&meeting.sides[1]) => {
                let host = self.hosts.addresses[timetable.machine_of(meeting.sides[1])];
                RemoteLab::open(host, (self.run.start, step.line), time + GRACE)
            }
            _ => None,
        };
        sleep_until(time);
        if let Err(error) = self.play(step, remote) {
            self.write_notes([], Some(step), vec![format!("the lab failed: {error:#}")]).ok();
        }
    }

    fn instant(&self, wall: WallMs) -> Instant {
        self.start + Duration::from_millis(wall.into())
    }
}

fn sleep_until(time: Instant) {
    sleep(time.saturating_duration_since(Instant::now()));
}
