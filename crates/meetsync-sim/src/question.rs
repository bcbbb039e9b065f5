//! The privileged questions, and what a device says to them.

use meetsync::fact::{Key, Scope};
use meetsync::{Answer, Device, Error, InForce};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Question {
    Trusted(Key),
    Allowed(Key, Scope),
    Roster(Scope),
}

pub enum Reply {
    Verdict(Key, Answer<bool>),
    Roster(Scope, Answer<Option<InForce>>),
    Refusal(Error),
}

impl Question {
    pub fn key(&self) -> Option<Key> {
        if let Self::Trusted(key) | Self::Allowed(key, _) = self { Some(*key) } else { None }
    }

    pub fn team(&self) -> Option<&Scope> {
        if let Self::Allowed(_, team) | Self::Roster(team) = self { Some(team) } else { None }
    }

    pub fn put_to(&self, device: &Device) -> Reply {
        let reply = match self {
            Self::Trusted(key) | Self::Allowed(key, _) => {
                device.verdict(key, self.team()).map(|it| Reply::Verdict(*key, it))
            }
            Self::Roster(team) => device.roster_in_force(team).map(|it| Reply::Roster(team.clone(), it)),
        };
        reply.unwrap_or_else(Reply::Refusal)
    }
}
