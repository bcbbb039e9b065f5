//! An explanation in words, for someone who has to act on it and is no engineer.

use itertools::Itertools;

use super::{Authority, ChainLink, Explanation, RevocationDetails, TeamExplanation};
use meetsync::Standing;
use meetsync::fact::{Key, Role};

impl Explanation {
    /// The summary, sentence by sentence, with each key called what `name` says.
    pub fn in_words(&self, name: &dyn Fn(&Key) -> String) -> Vec<String> {
        let words = Words { explanation: self, name };
        let stale = |why| format!("This may be out of date, since this device is stale: {why}.");
        let mut sentences: Vec<String> = self.stale.iter().map(stale).collect();
        sentences.push(words.standing());
        if let Some(team) = &self.team {
            sentences.push(words.access(team));
            sentences.extend(words.conflict(team));
        }
        sentences
    }
}

struct Words<'a> {
    explanation: &'a Explanation,
    name: &'a dyn Fn(&Key) -> String,
}

impl Words<'_> {
    fn standing(&self) -> String {
        let Self { explanation, name } = self;
        let key = name(&explanation.key);
        match (explanation.standing, &explanation.revocation, self.links()) {
            (_, Some(revocation), _) if explanation.is_revoked() => format!(
                "Key {key} is not trusted: it was {}. That is final. If the device is in safe hands, give it a \
                 new key and have an admin enroll that.",
                self.revoked(revocation)
            ),
            (Standing::CutOff, Some(revocation), _) => format!(
                "Key {key} is not trusted: it was enrolled under {}, which was {}. If the device is in safe \
                 hands, give it a new key and have a trusted admin enroll that.",
                name(&revocation.key),
                self.revoked(revocation)
            ),
            (Standing::Trusted, _, [_]) => format!("Key {key} is trusted: it is a root of this network."),
            (Standing::Trusted, _, [.., sponsor, own]) => format!(
                "Key {key} is trusted: {} enrolled it as {}, and nobody above it is revoked.",
                name(&sponsor.key),
                own.role.in_words_of(&own.scope)
            ),
            _ => format!(
                "Key {key} is not trusted: this device holds no enrollment of it. Meet a device that knows the \
                 key, or have an admin enroll it."
            ),
        }
    }

    fn links(&self) -> &[ChainLink] {
        self.explanation.chains.first().map_or(&[], |chain| &chain.links)
    }

    fn revoked(&self, revocation: &RevocationDetails) -> String {
        let mut signers =
            [&revocation.author].into_iter().chain(&revocation.cosigners).unique().map(self.name);
        let by = match revocation.authority {
            Authority::Itself => "with its own signature".to_owned(),
            Authority::Above => format!("from above, by {}", (self.name)(&revocation.author)),
            Authority::Guardians => format!("by its guardians {}", signers.join(" and ")),
        };
        format!("revoked {by} (fact {:.8})", revocation.id)
    }

    fn access(&self, verdict: &TeamExplanation) -> String {
        let (Self { explanation, name }, team) = (self, &verdict.team);
        if explanation.standing != Standing::Trusted {
            return format!("So it may not act for {team}, whatever the roster says.");
        }
        let Some(roster) = &verdict.roster else {
            return format!(
                "It may not act for {team}: no roster is in force. Ask an admin of the team to sign one."
            );
        };
        let in_force =
            format!("the roster in force (version {}, signed by {})", roster.version, name(&roster.signer));
        match (verdict.through, self.links()) {
            (Some(member), _) if member == explanation.key => {
                format!("It may act for {team}: {in_force} lists it.")
            }
            (Some(sponsor), _) => {
                format!("It may act for {team}: {in_force} lists its sponsor {}.", name(&sponsor))
            }
            (None, [.., sponsor, own]) if own.role == Role::Subkey => format!(
                "It may not act for {team}: a subkey acts through its sponsor, and {in_force} does not list {}. \
                 An admin of the team can sign a new roster that does.",
                name(&sponsor.key)
            ),
            (None, _) => format!(
                "It may not act for {team}: {in_force} does not list it. An admin of the team can sign a new \
                 roster that does."
            ),
        }
    }

    /// A conflict matters only while no higher version is in force.
    fn conflict(&self, verdict: &TeamExplanation) -> Option<String> {
        let in_force = verdict.roster.as_ref().map(|roster| roster.version);
        let conflict = verdict.conflicts.first().filter(|conflict| Some(conflict.version) > in_force)?;
        Some(format!(
            "Version {} of the roster does not count, because different lists were signed under that number (by \
             {}). An admin settles that by signing a higher version.",
            conflict.version,
            conflict.documents.iter().map(|document| &document.signer).unique().map(self.name).join(" and ")
        ))
    }
}
