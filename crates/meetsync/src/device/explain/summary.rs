//! An explanation in words, for someone who has to act on it and is no engineer.

use itertools::Itertools;

use super::{Authority, ChainLink, Explanation, RevocationDetails, TeamExplanation};
use crate::fact::Role;
use crate::trust::Standing;

pub fn of(explanation: &Explanation) -> String {
    let mut sentences = Vec::new();
    sentences.extend(
        explanation
            .stale
            .iter()
            .map(|why| format!("This may be out of date, since this device is stale: {why}.")),
    );
    sentences.push(standing(explanation));
    if let Some(team) = &explanation.team {
        sentences.push(access(explanation, team));
        sentences.extend(conflict(team));
    }
    sentences.join(" ")
}

fn standing(explanation: &Explanation) -> String {
    let key = explanation.key;
    match (explanation.standing, &explanation.revocation, links(explanation)) {
        (Standing::Revoked, Some(revocation), _) => format!(
            "Key {key:.8} is not trusted: it was {}. That is final. If the device is in safe hands, give it a \
             new key and have an admin enroll that.",
            revoked(revocation)
        ),
        (Standing::CutOff, Some(revocation), _) => format!(
            "Key {key:.8} is not trusted: it was enrolled under {:.8}, which was {}. If the device is in safe \
             hands, give it a new key and have a trusted admin enroll that.",
            revocation.key,
            revoked(revocation)
        ),
        (Standing::Trusted, _, [_]) => format!("Key {key:.8} is trusted: it is a root of this network."),
        (Standing::Trusted, _, [.., sponsor, own]) => format!(
            "Key {key:.8} is trusted: {:.8} enrolled it as {}, and nobody above it is revoked.",
            sponsor.key,
            position(own)
        ),
        _ => format!(
            "Key {key:.8} is not trusted: this device holds no enrollment of it. Meet a device that knows the \
             key, or have an admin enroll it."
        ),
    }
}

fn links(explanation: &Explanation) -> &[ChainLink] {
    explanation.chains.first().map_or(&[], |chain| &chain.links)
}

fn position(link: &ChainLink) -> String {
    let role = match link.role {
        Role::Admin => "an admin",
        Role::Device => "a device",
        Role::Subkey => "a subkey",
    };
    match link.scope.as_str() {
        "" => format!("{role} of the whole network"),
        scope => format!("{role} of {scope}"),
    }
}

fn revoked(revocation: &RevocationDetails) -> String {
    let signers = [&revocation.author].into_iter().chain(&revocation.cosigners).unique();
    let by = match revocation.authority {
        Authority::Itself => "with its own signature".to_owned(),
        Authority::Above => format!("from above, by {:.8}", revocation.author),
        Authority::Guardians => format!("by its guardians, signed {:.8}", signers.format(" and ")),
    };
    format!("revoked {by} (fact {:.8})", revocation.id)
}

fn access(explanation: &Explanation, verdict: &TeamExplanation) -> String {
    let team = &verdict.team;
    if explanation.standing != Standing::Trusted {
        return format!("So it may not act for {team}, whatever the roster says.");
    }
    let Some(roster) = &verdict.roster else {
        return format!(
            "It may not act for {team}: no roster is in force. Ask an admin of the team to sign one."
        );
    };
    let in_force =
        format!("the roster in force (version {}, signed by {:.8})", roster.version, roster.signer);
    match (verdict.through, links(explanation)) {
        (Some(member), _) if member == explanation.key => {
            format!("It may act for {team}: {in_force} lists it.")
        }
        (Some(sponsor), _) => format!("It may act for {team}: {in_force} lists its sponsor {sponsor:.8}."),
        (None, [.., sponsor, own]) if own.role == Role::Subkey => format!(
            "It may not act for {team}: a subkey acts through its sponsor, and {in_force} does not list {:.8}. \
             An admin of the team can sign a new roster that does.",
            sponsor.key
        ),
        (None, _) => format!(
            "It may not act for {team}: {in_force} does not list it. An admin of the team can sign a new roster \
             that does."
        ),
    }
}

/// A conflict matters only while no higher version is in force.
fn conflict(verdict: &TeamExplanation) -> Option<String> {
    let in_force = verdict.roster.as_ref().map(|roster| roster.version);
    let conflict = verdict.conflicts.first().filter(|conflict| Some(conflict.version) > in_force)?;
    Some(format!(
        "Version {} of the roster does not count, because different lists were signed under that number (by \
         {:.8}). An admin settles that by signing a higher version.",
        conflict.version,
        conflict.documents.iter().map(|document| document.signer).unique().format(" and ")
    ))
}
