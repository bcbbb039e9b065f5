//! Giving a machine's nodes their folders, and their first start.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;
use meetsync_cli::{Config, DeviceFolder};

use super::bases::{Base, Bases, Source, reach};
use super::node::Node;
use super::template::note_last_scrub;
use super::{Part, layout};
use crate::catalog::{CHARTER, FactRef};
use crate::script::{Kind, Shares};
use crate::world::credentials;

const SCRUB_EVERY: Duration = Duration::from_secs(3600);

impl Part<'_> {
    /// Leaves each of `nodes` running, with the world and as much of its share as a snapshot can give it.
    pub(super) fn provision(&self, nodes: &[&Node], shares: &Shares) -> Result<()> {
        let reach = |node: &Node| reach(&self.script, shares.get(&node.number));
        let kind = |node: &Node| self.script.kind(node.number);
        let reaches = nodes.iter().map(|node| (kind(node), reach(node))).into_group_map();
        let bases = crate::in_parallel(reaches, |(kind, reaches)| Ok((kind, self.bases(kind, reaches)?)));
        let bases: HashMap<_, _> = bases.context("cannot make the nodes' snapshots")?.into_iter().collect();
        let based = nodes.iter().map(|&node| (node, bases[&kind(node)].within(reach(node)))).collect_vec();

        let bar = crate::progress::bar("starting the nodes", nodes.len());
        // A process forked while the lab itself lays out a folder would hold on to its lock for a moment.
        for forks in [false, true] {
            let alike = (1..).zip(&based).filter(|(_, (node, _))| (kind(node) == Kind::Earlier) == forks);
            crate::in_parallel(alike, |(place, (node, base))| self.lay_out(node, place, base))?;
        }
        crate::in_parallel(based, |(node, base)| node.launch(base.facts).map(|()| bar.inc(1))).map(drop)
    }

    fn bases(&self, kind: Kind, reaches: Vec<FactRef>) -> Result<Bases> {
        let earlier = self.options.earlier.as_ref().filter(|_| kind == Kind::Earlier);
        let (config, program) = (self.config_of(kind)?, earlier.unwrap_or(&self.options.program));
        let name = format!("source {kind:?}").to_lowercase();
        let source = Source::new(&name, &self.script.catalog, &config, program, &self.sandbox);
        match kind {
            Kind::Earlier => source.bases(&self.script, kind, &source.own_world(&self.snapshot)?, reaches),
            Kind::Partial(_) => source.bases(&self.script, kind, &self.snapshot, reaches),
            Kind::Usual if self.timetable.is_some() => {
                source.bases(&self.script, kind, &self.snapshot, reaches)
            }
            Kind::Usual | Kind::New => Ok(Bases::only_the_world(&self.script, &self.snapshot)),
        }
    }

    fn config_of(&self, kind: Kind) -> Result<Config> {
        let scopes = self.script.scopes_kept_by(kind).iter().filter(|_| kind.is_partial());
        let keep = scopes.map(|&scope| self.script.catalog[scope].parse()).try_collect()?;
        Ok(Config { keep, ..self.config.clone() })
    }

    /// It has its own chain, if that is in the world.
    fn lay_out(
        &self,
        node: &Node,
        place: u16,
        Base { snapshot, second_folder, template, .. }: &Base,
    ) -> Result<()> {
        let (catalog, path) = (&self.script.catalog, node.daemon.folder.path());
        let kind = self.script.kind(node.number);
        let config =
            &Config { listen: self.options.hosts.node_address(place)?.into(), ..self.config_of(kind)? };
        let enrollment = catalog.enrollments(node.key).next().filter(|&fact| fact < self.script.world.end);
        let (secret, credentials) =
            (&catalog.keys.secret(node.key), &credentials(catalog, enrollment.unwrap_or(CHARTER))?);
        if kind == Kind::New {
            return layout::joined(path, secret, credentials, config);
        }
        match (template, second_folder) {
            (Some(template), _) => {
                layout::sharing_a_template(&node.daemon, secret, credentials, config, template)?
            }
            (None, Some(second_folder)) => {
                layout::sharing(path, secret, credentials, config, snapshot, second_folder)?
            }
            (None, None) => {
                let folder = DeviceFolder::create(path, secret, credentials, config, Some(snapshot))?;
                if !self.options.after_boot {
                    folder.declared_current(config)?;
                }
            }
        }
        if self.timetable.is_some() {
            // The last scrubs of a fleet that has been running lie evenly over the past hour.
            note_last_scrub(
                path,
                SCRUB_EVERY.mul_f64(f64::from(catalog.keys.public(node.key).0[1]) / 256.0),
            )?;
        }
        Ok(())
    }
}
