//! Tells the answers that rest on heads from those that rest on agreed rosters, and checks what heads may not be used for.

use meetsync::fact::Scope;
use meetsync::meeting::wire::Message;
use meetsync::store::Subtree;
use meetsync::store::address::{self, Spans};

use super::{Checked, Contact, Observer, ensure};

/// What was said in one meeting.
#[derive(Clone, Default)]
pub struct Compared {
    /// All that either side may have taken as agreed.
    agreed: Spans,
    has_fingerprint: bool,
    without_room: Vec<Subtree>,
    /// The device has been asked for its next bytes, and the judge has not read them yet. A leader agrees in that very call.
    pub is_speaking: bool,
    /// The teams that it has answered for meanwhile, each with an admin whose heads it must not have used.
    owed: Vec<(Scope, Subtree)>,
}

impl Compared {
    /// Those bytes have been noted. They must have said that the rosters behind each such answer are agreed.
    pub fn has_spoken(&mut self) -> Checked {
        self.is_speaking = false;
        for (team, admin) in std::mem::take(&mut self.owed) {
            check_full(self.agreed.overlaps(&address::rosters(&admin, &team, 0)), &team, &admin)?;
        }
        Ok(())
    }

    pub fn note(&mut self, message: &Message, is_from_peer: bool) {
        match message {
            Message::Agreed { span, .. } => self.agreed.extend(span.resolve().ok()),
            // The follower says it only if it has the same as the leader.
            Message::Everything { .. } if std::mem::replace(&mut self.has_fingerprint, true) => {
                self.agreed.insert(address::everything())
            }
            Message::NoRoom(subtrees) if is_from_peer => self.without_room.extend(subtrees.0.iter().cloned()),
            _ => {}
        }
    }
}

fn check_full(is_borne_out: bool, team: &Scope, admin: &Subtree) -> Checked {
    ensure!(Room, is_borne_out, "it answers for {team} on heads from a full {admin:?}");
    Ok(())
}

impl Observer {
    /// The live chains that may sign for `team`, on whose rosters none of `contacts` has agreed.
    fn admins_by_heads(&self, team: &Scope, contacts: &[&Contact]) -> Vec<Subtree> {
        let grants = self.model.trusted().into_iter().flat_map(|key| {
            let grants = self.model.live_grants(key).filter(|grant| grant.may_sign_for(team));
            grants.map(move |grant| Subtree::from_iter(grant.chain_to(key)))
        });
        let is_agreed = |admin: &Subtree| {
            let rosters = address::rosters(admin, team, 0);
            contacts.iter().any(|contact| contact.compared.borrow().agreed.overlaps(&rosters))
        };
        grants.filter(|admin| !is_agreed(admin)).collect()
    }

    /// Whether an answer about `team` can only have rested on heads.
    pub fn rests_on_heads(&self, team: &Scope) -> bool {
        !self.admins_by_heads(team, &Vec::from_iter(self.contacts.iter().map(|it| &**it))).is_empty()
    }

    /// A device that is behind holds too little to find a subtree full, so it must believe its witness's report of
    /// that.
    pub(super) fn check_heads(&self, team: &Scope, contacts: &[&Contact]) -> Checked {
        for admin in self.admins_by_heads(team, contacts) {
            let has_room =
                |it: &&Contact| !it.compared.borrow().without_room.iter().any(|top| top.holds(&admin));
            let has_room = contacts.iter().any(has_room);
            match contacts.iter().find(|it| !has_room && it.compared.borrow().is_speaking) {
                Some(contact) => contact.compared.borrow_mut().owed.push((team.clone(), admin)),
                None => check_full(has_room, team, &admin)?,
            }
        }
        Ok(())
    }

    pub(super) fn check_signed_without_heads(&self, team: &Scope, contacts: &[&Contact]) -> Checked {
        let admins = self.admins_by_heads(team, contacts);
        ensure!(Agreement, admins.is_empty(), "it signed for {team} on the heads of {admins:?}");
        Ok(())
    }
}
