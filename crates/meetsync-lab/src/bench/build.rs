//! Any build of `meetsync`, also of an earlier release, with a world that it can open.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use meetsync_cli::Config;

use super::Bench;
use super::ground::Ground;
use crate::processes::{Daemon, Program};
use crate::run::bases::Source;
use crate::run::layout;
use crate::run::template::Template;
use crate::world::{Member, credentials};

#[derive(Clone)]
pub struct Build {
    program: Program,
    template: Template,
    /// Whether it has the lab's own format of store. Other builds may refuse the further settings.
    is_current: bool,
    /// Further lines for its devices' settings.
    pub settings: Vec<String>,
}

impl Build {
    /// For a program that cannot open the lab's world, this stores the world anew, once.
    pub fn new(program: Program, bench: &Bench, ground: &Ground) -> Result<Self> {
        let config = config();
        let source = Source::new(&bench.new_name(), &ground.catalog, &config, &program, &bench.site);
        let (template, is_current) = match source.template(&ground.snapshot) {
            Ok(template) => (template, true),
            Err(_) => (source.template(&source.own_world(&ground.snapshot)?)?, false),
        };
        Ok(Self { program, template, is_current, settings: Vec::new() })
    }

    /// Gives `daemon` this program, and a folder with the world. Its settings are the defaults, but for the ballast and
    /// those that were asked for.
    pub fn lay_out(&self, daemon: &Daemon, ground: &Ground, who: Member) -> Result<()> {
        let catalog = &ground.catalog;
        let (secret, credentials) = (catalog.keys.secret(who.key), credentials(catalog, who.enrollment)?);
        daemon.install(self.program.clone().on_flash(None));
        layout::for_any_release(daemon, &secret, &credentials, &config())?;
        if self.is_current {
            self.settings.iter().try_for_each(|line| layout::add_setting(daemon, line))?;
        }
        layout::from_template(daemon, &self.template)?;
        daemon.install(self.program.clone());
        Ok(())
    }
}

fn config() -> Config {
    Config { listen: SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into(), ..Config::default() }
}
