//! The events that happen to a node's process or disk.

use anyhow::Result;

use super::Stage;
use super::node::{Disk, credentials};
use crate::history::Seen;
use crate::script::{Control, NodeRef};

impl Stage<'_> {
    pub(super) fn control(&self, node: NodeRef, control: Control) -> Result<Seen> {
        let node = &self.nodes[node];
        let watch = &mut *node.watch();
        // Before a kill can cover it up.
        node.note_death();
        if matches!(control, Control::Restore | Control::Wipe { .. }) {
            node.note_junk(watch);
            watch.testimonies.clear();
        }
        match control {
            Control::Kill => {
                node.catch_up(watch);
                node.daemon.kill();
            }
            Control::Start => node.start(watch)?,
            Control::Pause => node.daemon.set_paused(true)?,
            Control::Resume => node.daemon.set_paused(false)?,
            Control::Backup => {
                node.catch_up(watch);
                node.daemon.back_up()?;
                watch.backup = Some(watch.disk.clone());
            }
            Control::Restore => {
                node.daemon.restore()?;
                watch.disk = watch.backup.clone().expect("the script has a backup before each restore");
                node.start(watch)?;
            }
            Control::Wipe { signed } => {
                let (ledger, held) = (&self.script.ledger, &watch.disk.held);
                let valid =
                    ledger.enrollments(node.key).filter(|&f| f <= signed && !ledger.invalid().contains(f));
                let best =
                    valid.min_by_key(|&fact| (!node.verdicts(held).is_live(fact), !held.contains(fact)));
                node.daemon.wipe(&credentials(self.script, best)?)?;
                watch.disk = Disk::wiped();
                node.start(watch)?;
            }
        }
        Ok(Seen::Node { node: node.name().into(), up: node.daemon.address().is_some() })
    }
}
