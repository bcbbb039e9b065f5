//! Revoking a key: alone, or with guardians who each cosign on their own device.

use itertools::Itertools;
use meetsync::device::RevocationPlan;
use meetsync::fact::{Key, NetworkId};
use meetsync_cli::api::RevokeRequest;
use serde_json::json;

use super::Context;
use crate::failure::{Failure, Result};
use crate::output::{Exit, Output};
use crate::ticket::{Cosigned, Petition, Ticket};

pub fn revoke(context: &Context, key: Key, cosignatures: &[String], yes: bool) -> Result<Exit> {
    let cosigned: Vec<_> = cosignatures.iter().map(|text| Cosigned::read(text)).try_collect()?;
    let identity = context.folder.identity()?;
    let (network, author) = (identity.charter.id(), identity.signer.key());
    let mut client = context.client()?;
    let plan = match cosigned.first() {
        Some(first) => first.plan.clone(),
        None => client.plan_revocation(key)?,
    };
    if (plan.key, plan.author) != (key, author) || cosigned.iter().any(|other| other.plan != plan) {
        return Err(Failure::usage("a cosignature answers another petition; use those made for this one"));
    }
    let cosignatures =
        cosigned.iter().map(|each| each.cosignature).unique_by(|each| each.signer).collect_vec();
    if cosignatures.len() < plan.cosignatures_needed.into() {
        let signed = cosignatures.iter().map(|each| each.signer).collect_vec();
        return petition(context.output, network, plan, &signed);
    }

    if !yes {
        let whose = if key == author { "this device's own key" } else { "the key" };
        context.output.confirm(&format!(
            "Revoke {whose} {key}?\nIt cannot be undone, and all that was enrolled or signed under it falls too."
        ))?;
    }
    let revocation = client.revoke(&RevokeRequest { key, plan: Some(plan), cosignatures })?;
    let text = format!("Revoked {key}\nThe revocation is the fact {}", revocation.id);
    context.output.result(&json!({ "revoked": true, "revocation": revocation }), &text)?;
    context
        .output
        .advise("It is in force here. Other devices learn of it as they meet: meet as many as you can.");
    Ok(Exit::Yes)
}

fn petition(output: Output, network: NetworkId, plan: RevocationPlan, signed: &[Key]) -> Result<Exit> {
    let needed = usize::from(plan.cosignatures_needed) - signed.len();
    let guardians = plan.guardians.keys.iter().filter(|key| **key != plan.author && !signed.contains(key));
    let guardians = guardians.copied().collect_vec();
    let petition = Petition { network, plan }.to_text();
    output.advise(&format!(
        "Not revoked yet: {needed} more of these guardians must agree.\n  {}\n\
         Each runs `meetsync cosign` with the text below. Then run this command again, with --cosignature for \
         each answer.",
        guardians.iter().join("\n  ")
    ));
    let value = json!({ "revoked": false, "needed": needed, "guardians": guardians, "petition": petition });
    output.result(&value, &petition)?;
    Ok(Exit::No)
}

pub fn cosign(context: &Context, petition: &str, yes: bool) -> Result<Exit> {
    let Petition { network, plan } = Petition::read(petition)?;
    if network != context.folder.identity()?.charter.id() {
        return Err(Failure::usage(
            "the petition is from another network; cosign it on a device of that one",
        ));
    }
    let RevocationPlan { author, key, .. } = plan;
    if !yes {
        context
            .output
            .confirm(&format!("Agree that {author:.8} revokes {key}?\nIt cannot be taken back."))?;
    }
    let cosignature = Cosigned { cosignature: context.client()?.cosign(&plan)?, plan }.to_text();
    context.output.advise(&format!(
        "Agreed to revoke {key}\nOn the device that asked ({author:.8}), give this to `meetsync revoke --cosignature`:"
    ));
    context
        .output
        .result(&json!({ "key": key, "author": author, "cosignature": cosignature }), &cosignature)?;
    Ok(Exit::Yes)
}
