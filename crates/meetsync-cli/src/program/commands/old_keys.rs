//! The old keys about which a person has to decide: those of devices that have moved, and the secrets that an earlier
//! release has left in this folder.

use itertools::Itertools;
use meetsync::fact::{Key, Role};
use meetsync::{EarlierKeys, ReplacedKeys, Standing};
use meetsync_cli::api::EndEarlierKeys;
use serde::Serialize;
use serde_json::json;

use super::describe::{self, MAX_SHOWN};
use super::questions::{self, AskAnew, Question};
use super::{Context, FOLDER_WAIT, KeyNames};
use crate::args::{Enroll, KeyArgs, KeyName};
use crate::failure::{Exit, Failure, Result};

#[derive(Serialize)]
pub struct OldKeys {
    /// This device's own, as far as they are trusted.
    earlier_keys: Vec<Key>,
    replaced_keys: ReplacedKeys,
    leftover_secrets: Vec<LeftoverSecret>,
}

#[derive(Serialize)]
struct LeftoverSecret {
    key: Key,
    standing: Standing,
}

impl OldKeys {
    pub fn of(context: &Context, own: Key, standing: Standing) -> Result<Self> {
        let mut client = context.client()?;
        let EarlierKeys { to_end, left, .. } = client.earlier_keys(own)?;
        // The sponsor may have got the request without its trail, or run a release that passes on only the last key.
        let last = context.folder.last_request().ok().flatten();
        let enrolled = last.filter(|last| last.request.consent.key == own && standing != Standing::Unknown);
        let own_trail = enrolled.map(|last| last.earlier_keys()).unwrap_or_default();
        let earlier = [to_end, left, own_trail].into_iter().flatten().unique().collect_vec();
        let earlier = client.summaries(&earlier)?.into_iter();
        let leftover = client.summaries(&context.folder.leftover_secrets()?)?.into_iter();
        Ok(Self {
            earlier_keys: earlier
                .filter(|old| old.standing == Standing::Trusted)
                .map(|old| old.key)
                .collect(),
            replaced_keys: client.replaced_keys()?,
            leftover_secrets: leftover
                .map(|old| LeftoverSecret { key: old.key, standing: old.standing })
                .collect(),
        })
    }

    /// The status of a device that has not caught up says already that it lacks facts.
    pub fn notes(&self, names: &KeyNames, is_caught_up: bool) -> Vec<String> {
        let mut lines = Vec::new();
        for key in &self.earlier_keys {
            lines.push(format!(
                "Its EARLIER KEY {key:.16} is still trusted. Have an admin above that key revoke it."
            ));
        }
        let ReplacedKeys { keys, heard_late, is_complete } = &self.replaced_keys;
        for old in heard_late {
            lines.push(format!(
                "{} was revoked here, but its device has a NEW KEY, which is NOT REVOKED: {}. If the device is stolen, \
                 have that revoked too.",
                names.label(&old.key),
                names.full_label(&old.by)
            ));
        }
        for old in keys.iter().take(MAX_SHOWN) {
            lines.push(format!(
                "{} is still trusted, but its device has taken the key {}. {}`meetsync revoke {:.16}` ends it.",
                names.label(&old.key),
                names.label(&old.by),
                if old.was_admin { "It may be an admin's, so hand over first. Then " } else { "" },
                old.key
            ));
        }
        if keys.len() > MAX_SHOWN {
            lines.push("There may be more earlier keys than are shown. Revoke these, and look again.".into());
        } else if !is_complete && is_caught_up {
            lines.push(
                "Keys below it may still be trusted although their devices have taken others: it does not hold all \
                 facts, or could not read them.".into(),
            );
        }
        for LeftoverSecret { key, standing } in &self.leftover_secrets {
            lines.push(format!(
                "An earlier release has left the SECRET of {key:.16} here, a key that is {}. A thief would get it too.\n\
                 Unless this device is to go back to that key, run `meetsync key --erase {key:.16}`.",
                describe::standing(*standing)
            ));
        }
        lines
    }
}

/// Shows the earlier keys of the device that was just enrolled, and revokes them if the admin agrees. Gives those that
/// remain. The key is enrolled by now, so nothing here is the command's failure.
pub fn offer_to_revoke(context: &Context, args: &Enroll, key: Key) -> Option<EarlierKeys> {
    let offer = || -> Result<EarlierKeys> {
        let (names, mut client) = (context.names(), context.client()?);
        let mut earlier = client.earlier_keys(key)?;
        let listed = earlier.to_end.iter().map(|old| names.label(old)).join(" and ");
        let question = format!("Its device has given up {listed}. Revoke that now? It cannot be undone.");
        if !listed.is_empty()
            && (args.revoke_earlier || (!args.yes && context.output.ask(&question)? == Some(true)))
        {
            let shown = earlier.to_end;
            earlier = client.end_earlier_keys(&EndEarlierKeys { key, keys: shown.clone() })?;
            for old in shown.iter().filter(|old| !earlier.to_end.contains(old) && !earlier.left.contains(old))
            {
                context.output.advise(&format!("Revoked its earlier key {}", names.full_label(old)));
            }
        }
        let remaining = client.summaries(&[&earlier.to_end[..], &earlier.left].concat())?;
        for old in remaining.iter().filter(|old| old.standing == Standing::Trusted).map(|old| old.key) {
            let cure = match earlier.to_end.contains(&old) {
                true => format!("`meetsync revoke {old:.16}` ends it."),
                false => "An admin above it sees that in `status`. If it is an admin's, hand over before it is revoked.".into(),
            };
            context.output.advise(&format!("Its EARLIER KEY {} is still trusted. {cure}", names.label(&old)));
        }
        Ok(earlier)
    };
    offer()
        .inspect_err(|error| tracing::warn!(%error, "its device may have earlier keys that are not revoked"))
        .ok()
}

/// Whether every device can learn of these `earlier` keys of the one with `key`, as far as they are not revoked.
pub fn are_passed_on(context: &Context, key: Key, earlier: &[Key]) -> Result<bool> {
    let mut client = context.client()?;
    let EarlierKeys { to_end, left, .. } = client.earlier_keys(key)?;
    let missing = earlier.iter().filter(|old| !to_end.contains(old) && !left.contains(old));
    Ok(client.summaries(&missing.copied().collect_vec())?.iter().all(|old| old.standing == Standing::Revoked))
}

pub fn erase(context: &Context, KeyName(digits): &KeyName, args: &KeyArgs) -> Result<Exit> {
    let folder = &context.folder;
    let _lock = folder.lock_keys(FOLDER_WAIT)?;
    let matching = folder.leftover_secrets()?.into_iter().filter(|key| key.to_string().starts_with(digits));
    let Some(key) = matching.exactly_one().ok().filter(|_| !digits.is_empty()) else {
        return Err(Failure::usage(
            "that names no one old secret in this folder; `meetsync status` lists them",
        ));
    };
    if !(args.yes && args.give_up_key) {
        questions::agree(context, args.yes, AskAnew::UntilUnchanged, || {
            let known = context.client()?.summaries(&[key])?;
            let is_admin =
                known.iter().any(|old| (old.standing, old.role) == (Standing::Trusted, Some(Role::Admin)));
            if args.yes && is_admin {
                return Err(Failure::usage(
                    "nothing was done, since that key is a trusted admin's. To erase it all the same, add --give-up-key",
                ));
            }
            let warning = if is_admin { "\nTAKE CARE: it is a trusted admin's." } else { "" };
            let text = format!(
                "Erase the secret of {key}? It cannot be undone.{warning}\nKeep it until this device's present key is enrolled."
            );
            Ok(Question::new((), text))
        })?;
    }
    folder.erase_leftover_secret(&key)?;
    context.output.result(&json!({ "erased": key }), &format!("Erased the secret of {key}"))?;
    context
        .output
        .advise("A backup may still hold it. If that key is trusted, have an admin above it revoke it.");
    Ok(Exit::Yes)
}
