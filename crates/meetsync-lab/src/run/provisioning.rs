//! Giving a machine's nodes their folders, and their first start.

use anyhow::{Context, Result};
use itertools::Itertools;
use meetsync_cli::{Config, DeviceFolder};

use super::bases::{Base, Bases, Source, reach};
use super::node::Node;
use super::{Part, layout};
use crate::catalog::CHARTER;
use crate::script::Shares;
use crate::world::credentials;

impl Part<'_> {
    /// Leaves each of `nodes` running, with the world and as much of its share as a snapshot can give it.
    pub(super) fn provision(&self, nodes: &[&Node], shares: &Shares) -> Result<()> {
        let reaches = nodes.iter().map(|node| reach(&self.script, shares.get(&node.number))).collect_vec();
        let is_earlier = |node: &Node| self.script.earlier.contains(&node.number);
        let reaches_of = |earlier: bool| {
            let alike = nodes.iter().zip(&reaches).filter(|(node, _)| is_earlier(node) == earlier);
            alike.map(|(_, reach)| *reach).collect_vec()
        };
        let source = |name, program| Source::new(name, &self.script, &self.config, program, &self.sandbox);
        let bases = match self.timetable {
            Some(_) => source("the source", &self.options.program).bases(&self.snapshot, reaches_of(false)),
            None => Ok(Bases::only_the_world(&self.script, &self.snapshot)),
        };
        let bases = bases.context("cannot make the nodes' snapshots")?;
        let earlier = self.options.earlier.as_ref().filter(|_| nodes.iter().any(|node| is_earlier(node)));
        let earlier = earlier.map(|program| {
            let source = source("the earlier source", program);
            source.bases(&source.own_world(&self.snapshot)?, reaches_of(true))
        });
        let earlier = earlier.transpose().context("the earlier release cannot make its nodes' snapshots")?;
        let base_of = |(&node, &reach)| {
            (node, earlier.as_ref().filter(|_| is_earlier(node)).unwrap_or(&bases).within(reach))
        };
        let based: Vec<(&Node, &Base)> = nodes.iter().zip(&reaches).map(base_of).collect();

        let bar = crate::progress::bar("starting the nodes", nodes.len());
        // A process forked while the lab itself lays out a folder would hold on to its lock for a moment.
        for forks in [false, true] {
            let alike = (1..).zip(&based).filter(|(_, (node, _))| is_earlier(node) == forks);
            crate::in_parallel(alike, |(place, (node, base))| self.lay_out(node, place, base))?;
        }
        crate::in_parallel(based, |(node, base)| node.launch(base.facts).map(|()| bar.inc(1))).map(drop)
    }

    /// It has its own chain, if that is in the world.
    fn lay_out(&self, node: &Node, place: u16, Base { snapshot, second_folder, .. }: &Base) -> Result<()> {
        let (catalog, path) = (&self.script.catalog, node.daemon.folder.path());
        let config =
            &Config { listen: self.options.hosts.node_address(place)?.into(), ..self.config.clone() };
        let enrollment = catalog.enrollments(node.key).next().filter(|&fact| fact < self.script.world.end);
        let (secret, credentials) =
            (&catalog.keys.secret(node.key), &credentials(catalog, enrollment.unwrap_or(CHARTER))?);
        if self.script.earlier.contains(&node.number) {
            return layout::by_commands(&node.daemon, secret, credentials, config, Some(snapshot));
        }
        if let Some(second_folder) = second_folder {
            return layout::sharing(path, secret, credentials, config, snapshot, second_folder);
        }
        let folder = DeviceFolder::create(path, secret, credentials, config, Some(snapshot))?;
        if !self.options.after_boot {
            folder.declared_current(config)?;
        }
        Ok(())
    }
}
