//! A node of an earlier release gets this one, and migrates its store while it goes on meeting.

use anyhow::Result;

use super::journal::{Entry, Past, Upgrade};
use super::layout;
use super::machine::Machine;
use super::node::{Node, State};
use crate::history::MachineEvent;

impl Node<'_> {
    /// Leaves it down, with this release's program and settings.
    pub fn upgrade(&self) -> Result<()> {
        self.daemon.upgrade();
        self.glance.lock().is_upgraded = true;
        layout::without_ballast(&self.daemon)
    }
}

impl Machine<'_> {
    /// A machine that rejoins plays this again, which then does nothing.
    pub fn upgrade(&self, node: &Node, state: &mut State) -> Result<()> {
        if node.glance.lock().is_upgraded {
            return Ok(());
        }
        node.read_feed(state);
        // First, since the earlier release may not open the store again.
        node.write_down(Entry::Upgrade { node: node.number, stage: Upgrade::Begun })?;
        node.upgrade()?;
        self.switch_on(node, state)?;
        node.glance.lock().is_upgrading = true;
        Ok(())
    }

    /// The last of a migration is done in maintenance.
    pub fn note_finished_upgrade(&self, node: &Node) -> Result<()> {
        let is_upgrading = node.glance.lock().is_upgrading;
        if is_upgrading && node.daemon.client().status().is_ok_and(|status| !status.maintaining) {
            node.glance.lock().is_upgrading = false;
            self.end_upgrade(node, false)?;
        }
        Ok(())
    }

    pub fn note_interrupted_upgrade(&self, node: &Node, past: &Past) -> Result<()> {
        if past.upgrade == Some(Upgrade::Begun) { self.end_upgrade(node, true) } else { Ok(()) }
    }

    fn end_upgrade(&self, node: &Node, interrupted: bool) -> Result<()> {
        self.events.add(&MachineEvent::Upgrade { node: node.name().into(), interrupted })?;
        node.write_down(Entry::Upgrade { node: node.number, stage: Upgrade::Over })
    }
}
