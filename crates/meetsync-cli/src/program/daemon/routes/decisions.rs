//! The log's line for each decision on a signed request.
//!
//! Anyone can make a key and sign with it. So only the requests of enrolled keys get a line, and all others are counted.

use std::sync::atomic::{AtomicU64, Ordering};

use meetsync::fact::Scope;
use meetsync::{Accepted, AccessError, Denial, Device, Need, RequestOrigin, Standing};
use meetsync_admin::DeviceExt;

static FROM_STRANGERS: AtomicU64 = AtomicU64::new(0);

pub fn log(
    device: &Device,
    request: &[u8],
    team: &Scope,
    need: Need,
    decision: &Result<Accepted, AccessError>,
) {
    if !tracing::enabled!(tracing::Level::INFO) {
        return;
    }
    let (origin, answer, witness, why) = match decision {
        Ok(yes) => (Some(yes.origin()), "allowed", yes.witness, None),
        Err(AccessError::Denied(Denial::Malformed | Denial::BadlySigned | Denial::Unknown)) => {
            return count();
        }
        // A chain that the request carried can show this of a key that the store does not know.
        Err(AccessError::Denied(why @ Denial::CutOff)) => {
            (device.origin_of_request(request), "denied", None, Some(why.to_string()))
        }
        Err(AccessError::Denied(why)) => (enrolled(device, request), "denied", None, Some(why.to_string())),
        Err(AccessError::NoAnswer(why)) => (enrolled(device, request), "none", None, Some(why.to_string())),
    };
    let Some(RequestOrigin { signer, body_hash }) = origin else { return count() };
    tracing::info!(
        key = %signer,
        %team,
        ?need,
        answer = %answer,
        why,
        witness = witness.map(tracing::field::display),
        body_blake3 = %hex::encode(body_hash),
        "decided on a signed request"
    );
}

fn enrolled(device: &Device, request: &[u8]) -> Option<RequestOrigin> {
    let standing = |origin: &RequestOrigin| device.inspect().and_then(|facts| facts.standing(&origin.signer));
    device.origin_of_request(request).filter(|origin| !matches!(standing(origin), Ok(Standing::Unknown)))
}

fn count() {
    let since_start = FROM_STRANGERS.fetch_add(1, Ordering::Relaxed) + 1;
    if since_start.is_power_of_two() {
        tracing::info!(since_start, "refused requests that no enrolled key has signed");
    }
}
