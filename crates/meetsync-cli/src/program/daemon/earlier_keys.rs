//! A device that is stolen before it hears of its new key still holds its earlier ones. The sponsor of the new key has
//! their revocations, so it ends them once that key is revoked, wherever that was done. Others know only what it has said.

use std::collections::HashSet;

use meetsync::Standing;
use meetsync::fact::{Fact, Key, Role};
use meetsync_admin::DeviceExt;
use meetsync_cli::FolderError;

use super::Node;

pub struct EarlierKey {
    pub key: Key,
    pub is_revoked: bool,
    /// Its device may have erased it long ago, and its team would fall. So a person must name it.
    pub is_admin: bool,
    /// Its revocation of itself.
    pub entrusted: Option<Fact>,
}

#[derive(Default)]
pub struct Ending {
    /// The revoked keys whose earlier ones have been dealt with.
    done: HashSet<Key>,
}

pub fn of(node: &Node, key: Key) -> Result<Vec<EarlierKey>, FolderError> {
    let all = all_of(node, key).or_else(|error| {
        // With an unreadable request, this device still knows as much as any other.
        tracing::warn!(%error, "only the sponsor's word can name the earlier keys of {key:.8}");
        let said = with_those_said(node, key, Vec::new())?;
        if said.is_empty() { Err(error) } else { Ok(said) }
    })?;
    // One that is unknown may be enrolled elsewhere, and a handover may bring back one that is cut off.
    Ok(all.into_iter().filter(|old| !old.is_revoked).collect())
}

/// The latest first.
pub fn all_of(node: &Node, key: Key) -> Result<Vec<EarlierKey>, FolderError> {
    with_those_said(node, key, in_kept_requests(node, key)?)
}

fn with_those_said(
    node: &Node,
    key: Key,
    mut found: Vec<EarlierKey>,
) -> Result<Vec<EarlierKey>, FolderError> {
    for said in node.device.earlier_keys(key)? {
        if said.key != node.device.key() && found.iter().all(|old| old.key != said.key) {
            found.push(look_up(node, said.key, said.was_admin, None)?);
        }
    }
    Ok(found)
}

pub fn in_kept_requests(node: &Node, key: Key) -> Result<Vec<EarlierKey>, FolderError> {
    let (mut found, mut seen, mut to_read) = (Vec::new(), HashSet::from([key, node.device.key()]), vec![key]);
    while let Some(later) = to_read.pop() {
        let Some(whole) = node.folder.kept_request(later)? else { continue };
        let (entrusted, old) =
            (whole.entrusted(&*node.signer), whole.request.rescue.as_ref().map(|one| one.old));
        for key in old.into_iter().chain(entrusted.iter().map(Fact::author)).filter(|key| seen.insert(*key)) {
            to_read.push(key);
            let was_admin = Some(key) == old && whole.succession().is_some_and(|said| said.was_admin);
            let entrusted = entrusted.iter().find(|fact| fact.author() == key).cloned();
            found.push(look_up(node, key, was_admin, entrusted)?);
        }
    }
    Ok(found)
}

fn look_up(
    node: &Node,
    key: Key,
    was_admin: bool,
    entrusted: Option<Fact>,
) -> Result<EarlierKey, FolderError> {
    let known = node.device.explain(&key, None)?;
    let mut own = known.chains.iter().filter_map(|chain| chain.links.last());
    let is_admin = was_admin || own.any(|own| own.role == Role::Admin);
    Ok(EarlierKey { key, is_revoked: known.standing == Standing::Revoked, is_admin, entrusted })
}

/// Nobody is asked, so it uses only what the device itself has entrusted. It waits while this device is stale, since
/// a meeting may show that a key was made an admin's.
pub fn end_those_of_revoked_keys(node: &Node, ending: &mut Ending) -> Result<(), FolderError> {
    for key in node.folder.keys_with_kept_requests()? {
        if ending.done.contains(&key) || node.device.inspect()?.standing(&key)? != Standing::Revoked {
            continue;
        }
        // One device's unreadable request must not keep the others' keys alive.
        let Ok(earlier) = in_kept_requests(node, key).inspect_err(|error| {
            tracing::warn!(%error, "could not look for the earlier keys of {key:.8}, and will try again");
        }) else {
            continue;
        };
        for revocation in
            earlier.into_iter().filter(|old| !old.is_revoked && !old.is_admin).filter_map(|old| old.entrusted)
        {
            if node.device.status()?.stale.is_some() {
                return Ok(());
            }
            node.device.release_entrusted(&revocation)?;
            tracing::info!("revoked {:.8}, an earlier key of the revoked {key:.8}", revocation.author());
        }
        ending.done.insert(key);
    }
    Ok(())
}
