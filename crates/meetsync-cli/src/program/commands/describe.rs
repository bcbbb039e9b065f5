//! Text that several commands print.

use std::time::{Duration, UNIX_EPOCH};

use indicatif::{HumanCount, HumanDuration};
use itertools::Itertools;
use meetsync::fact::{Body, Date, Guardians, Key, Label, Role, Scope};
use meetsync::{Clearance, Standing};
use meetsync_admin::Conflict;
use meetsync_cli::ClientError;
use meetsync_cli::api::{Agreed, Conflicts, ErrorCode};
use meetsync_cli::labels::{self, LabelWarning};

use super::{Context, KeyNames};
use crate::failure::Failure;

/// As many as a person takes in at a glance.
pub const MAX_SHOWN: usize = 8;
/// Of an unknown key that [is not new](meetsync::RequestReview::is_new).
pub const NOT_NEW: &str = "is not known here, but its request, a roster or its device's later key shows that it is not new, so it may have been cut off";

pub fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(number), if number == 1 { "" } else { "s" })
}

pub fn standing(standing: Standing) -> &'static str {
    match standing {
        Standing::Trusted => "trusted",
        Standing::Revoked => "revoked",
        Standing::CutOff => "cut off, because a key above it is revoked",
        Standing::Unknown => "not enrolled",
    }
}

/// The first `most` keys, and how many more there are.
pub fn some(names: &KeyNames, keys: &[Key], most: usize) -> String {
    let first = keys.iter().take(most).map(|key| names.label(key)).join(", ");
    match keys.len().saturating_sub(most) {
        0 => first,
        more => format!("{first} and {} more", HumanCount(more as u64)),
    }
}

/// What an enrollment makes of a key. Without a scope, it gets its sponsor's.
pub fn asked_position(role: Role, scope: Option<&Scope>) -> String {
    scope.map_or_else(
        || format!("{} in this device's scope", role.in_words()),
        |scope| role.in_words_of(scope),
    )
}

/// Lines to follow a key's description.
pub fn guardians(names: &KeyNames, Guardians { keys, quorum }: &Guardians) -> String {
    let listed = keys.iter().map(|key| format!("\n    {}", names.full_label(key))).join("");
    if keys.is_empty() {
        listed
    } else {
        format!("\n  that any {quorum} of these guardians may revoke:{listed}")
    }
}

pub fn day(date: Date) -> String {
    format!("{:.10}", moment(date))
}

pub fn moment(date: Date) -> String {
    humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(date.into())).to_string()
}

pub fn clearance(cleared: Option<Clearance>, name: impl Fn(&Key) -> String) -> String {
    match cleared {
        Some(Clearance { date, signer, .. }) => {
            format!("Unrevoked as of {}, by the bulletin of {}.", moment(date), name(&signer))
        }
        None => "No bulletin here says as of when it was unrevoked.".into(),
    }
}

pub fn agreed(names: &KeyNames, Agreed { witness, age_seconds }: Agreed) -> String {
    let age = HumanDuration(Duration::from_secs(age_seconds));
    match witness {
        Some(witness) => format!("As agreed with {} {age} ago.", names.label(&witness)),
        None => "This device holds the revocation that decides it, which is final.".into(),
    }
}

/// The text that follows a key or its fingerprint. A thief can copy a label, so it is never shown without the
/// key and the scope.
pub fn position(role: Role, scope: &Scope, label: Option<&Label>) -> String {
    let labelled = label.map(|label| format!(", labelled {}", self::label(label))).unwrap_or_default();
    format!("{}{labelled}", role.in_words_of(scope))
}

pub fn label(label: &Label) -> String {
    let warning = LabelWarning::of(label).map(|warning| format!(" (WARNING: {})", warning.in_words()));
    format!("\"{}\"{}", labels::escaped(label), warning.unwrap_or_default())
}

pub fn body(body: &Body) -> String {
    match body {
        Body::Charter(charter) => format!("the network's roots are {}", charter.roots.iter().join(", ")),
        Body::Enrollment(enrollment) => {
            let guardians = match (enrollment.guardians.quorum, enrollment.guardians.keys.len()) {
                (_, 0) => String::new(),
                (quorum, all) => format!(", and {quorum} of {} may revoke it", count(all as u64, "guardian")),
            };
            let allowance = match enrollment.allowance_mb {
                0 => String::new(),
                mb => format!(", with an allowance of {mb} MB"),
            };
            let position = position(enrollment.role, &enrollment.scope, enrollment.label.as_ref());
            format!("{} is {position}{allowance}{guardians}", enrollment.key)
        }
        Body::Revocation(revocation) => format!("{} is revoked", revocation.key),
        Body::Notice(notice) => format!("a notice that {}", self::body(notice.revocation.body())),
        Body::Roster(roster) => {
            let members = count(roster.members.len() as u64, "member");
            format!("version {} of {} has {members}", roster.version, roster.team)
        }
        Body::Unknown { .. } if body.is_bulletin() => {
            "a bulletin of the revoked keys below its signer".into()
        }
        Body::Unknown { kind, bytes } => {
            format!(
                "{} of kind {kind}, which this version carries but cannot read",
                count(bytes.len() as u64, "byte")
            )
        }
    }
}

/// A page of the conflicts of `team`, or of all teams, and how to get the next.
pub fn conflicts(
    names: &KeyNames,
    page: &Conflicts,
    team: Option<&Scope>,
    only_unsettled: bool,
    is_settled: impl Fn(&Conflict) -> bool,
) -> String {
    let mut text = String::new();
    for conflict @ Conflict { version, team, .. } in &page.conflicts {
        let what = if is_settled(conflict) { "Settled conflict" } else { "Conflict" };
        let has = if conflict.documents.len() > 1 { "different lists of members" } else { "been overridden" };
        text += &format!("{what}: version {version} of {team} has {has}\n");
        for document in &conflict.documents {
            text +=
                &format!("  signed by {} in the fact {}\n", names.full_label(&document.signer), document.id);
        }
        if !(conflict.brought_back.is_empty() && conflict.left_out.is_empty()) {
            for (did, keys) in [("dropped", &conflict.brought_back), ("added", &conflict.left_out)] {
                if !keys.is_empty() {
                    let keys = some(names, keys, usize::MAX);
                    text += &format!("  An admin {did} {keys}, and a later version has UNDONE that.\n");
                }
            }
            text += &format!(
                "  For each key, `meetsync roster add {team} KEY` says that it belongs, and \
                 `meetsync roster remove {team} KEY` that it does not.\n"
            );
        } else if let Some(maker) = &conflict.made_by {
            text += &format!(
                "  Two of them come from {}, or from admins below it, as a thief's would. If it is not stolen, have an \
                 admin who is not below it sign the next roster.\n",
                names.full_label(maker)
            );
        } else if !is_settled(conflict) && !conflict.documents.iter().map(|one| one.signer).all_unique() {
            text += "  One key signed two of them, as a thief would. If it is not stolen, have an admin who is not below it sign the next roster.\n";
        }
    }
    if let Some(cursor) = &page.more_conflicts {
        let team = team.map(|team| format!(" {team}")).unwrap_or_default();
        let option = if only_unsettled { " --unsettled" } else { "" };
        text += &format!("The list goes on: meetsync roster conflicts{team}{option} --from {cursor}\n");
    }
    text
}

/// Two devices that both lack the members' secret meet only if each knows the other's key, and a new one knows none.
pub fn warn_if_new_devices_cannot_meet(context: &Context) {
    let status = context.client().ok().and_then(|mut client| client.status().ok());
    if status.is_some_and(|status| !status.device.has_members_secret) {
        context.output.advise(
            "WARNING: this device does not have the members' secret, so a new device cannot meet it yet. Meet any \
             device that has it, or run `meetsync welcome` on this one's sponsor and `meetsync accept` here.",
        );
    }
}

/// Adds a hint about `--even-if-stale` to a refusal to sign.
pub fn offer_override(context: &Context, mut error: ClientError) -> Failure {
    if let ClientError::Api(error) = &mut error
        && error.code == ErrorCode::Stale
        && !context.output.json
    {
        error.message += ". If there is nobody to meet, as in a new network, add --even-if-stale";
    }
    error.into()
}
