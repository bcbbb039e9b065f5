//! The events that happen to a node's process or disk.

use anyhow::Result;

use super::machine::Machine;
use super::node::{Disk, Node, State};
use crate::catalog::CHARTER;
use crate::history::Seen;
use crate::script::{Control, NodeRef};
use crate::world::credentials;

impl Machine<'_> {
    pub fn control(&self, node: NodeRef, control: Control) -> Result<Seen> {
        let node = &self.nodes[&node];
        let state = &mut *node.state();
        // Before a kill can cover it up.
        node.note_death();
        if matches!(control, Control::Restore | Control::Wipe { .. }) {
            node.note_junk(state);
            state.witnessed.clear();
        }
        match control {
            Control::Kill => {
                node.read_feed(state);
                node.daemon.kill();
            }
            Control::Start => self.switch_on(node, state)?,
            Control::Upgrade => self.upgrade(node, state)?,
            Control::Pause => node.daemon.set_paused(true)?,
            Control::Resume => node.daemon.set_paused(false)?,
            Control::Backup => {
                node.read_feed(state);
                node.daemon.back_up()?;
                state.backup = Some(state.disk.clone());
            }
            Control::Restore => {
                node.daemon.restore()?;
                state.disk = state.backup.clone().expect("the script has a backup before each restore");
                node.start(state)?;
            }
            Control::Wipe { signed } => {
                let (catalog, held) = (&self.script.catalog, &state.disk.held);
                let valid =
                    catalog.enrollments(node.key).filter(|&f| f <= signed && !catalog.invalid().contains(f));
                let best = valid
                    .min_by_key(|&fact| (!self.script.verdicts(held).is_live(fact), !held.contains(fact)));
                node.daemon.wipe(&credentials(catalog, best.unwrap_or(CHARTER))?)?;
                state.disk = Disk::wiped();
                node.start(state)?;
            }
        }
        Ok(Seen::Node { node: node.name().into(), up: node.daemon.address().is_some() })
    }

    /// Starts it, and hands it what it missed while it was down.
    pub fn switch_on(&self, node: &Node, state: &mut State) -> Result<()> {
        node.start(state)?;
        let deferred = std::mem::take(&mut state.deferred);
        if !deferred.is_empty() {
            self.hand_in_bulk(node, state, &deferred)?;
        }
        Ok(())
    }
}
