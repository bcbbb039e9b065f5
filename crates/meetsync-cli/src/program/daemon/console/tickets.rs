//! QR codes for the page. The device draws and reads them, since most browsers can do neither.

use std::path::Path;
use std::sync::Arc;

use axum::extract::State;
use itertools::Itertools;
use meetsync::fact::{Fact, Guardians, Key};
use meetsync::ticket::{self, Cosigned, Invitation, Petition, Request, Ticket, WholeRequest};
use meetsync::{Device, Error, RequestReview};
use meetsync_admin::bundle::{self, Bundle, Paper};
use meetsync_admin::{DeviceExt, fact_file};
use meetsync_cli::api::{ApiError, ErrorCode};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::daemon::Node;
use crate::daemon::routes::plumbing::{Json, LimitedBody, Query, Reply, answer, respond};
use crate::failure::{Failure, Result};
use crate::input;
use crate::qr::Qr;

#[derive(Deserialize)]
pub struct Text {
    text: String,
}

pub async fn draw(Json(Text { text }): Json<Text>) -> Reply {
    respond(&json!({ "rows": Qr::of(&text).map_err(refusal)?.to_rows() }))
}

/// Takes a picture of a ticket, or its text, and says what it asks for. Nothing is signed or stored.
pub async fn scan(State(node): State<Arc<Node>>, LimitedBody(bytes): LimitedBody) -> Reply {
    answer(node, move |node| {
        let unreadable = |failure| ErrorCode::NotFound.because(failure);
        let text = input::text_in(&bytes[..], Path::new("the picture")).map_err(unreadable)?;
        let mut contents = contents(&node.device, &text).map_err(refusal)?;
        if let Ok(review) = RequestReview::deserialize(&contents["review"]) {
            // `enroll` moves this nickname to the new key, so the page must say so.
            let names = node.folder.names().unwrap_or_default();
            contents["old_name"] =
                json!(names.holder(&review).filter(|_| review.inherits).and_then(|key| names.of(&key)));
        }
        (contents["kind"], contents["ticket"]) = (ticket::kind(&text).into(), text.as_str().into());
        Ok(contents)
    })
    .await
}

fn contents(device: &Device, text: &str) -> Result<Value> {
    Ok(match ticket::kind(text).unwrap_or_default() {
        Invitation::KIND => {
            let invitation = Invitation::parse(text)?;
            if invitation.charter()? != *device.charter() {
                return Err(Failure::usage("this invitation is from another network"));
            }
            json!({ "sponsor": invitation.sponsor, "guardians": invitation.guardians })
        }
        Request::KIND => {
            let whole = input::request(text)?;
            let WholeRequest { request, label, .. } = &whole;
            request.check(device.network(), device.key())?;
            let review = device.review_requests(std::slice::from_ref(&whole))?.swap_remove(0);
            json!({ "key": request.consent.key, "guardians": request.consent.guardians, "name": request.name, "label": label, "review": review })
        }
        Petition::KIND => {
            let plan = Petition::parse(text)?.plan_in(device.network())?;
            let plan = device.plan_for_guardian(plan, &device.key())?;
            json!({ "untrusted_asker": device.untrusted_asker(&plan)?, "plan": plan })
        }
        Cosigned::KIND => {
            let mut answer = Cosigned::parse(text)?;
            answer.plan = device.plan_for_guardian(answer.plan, &answer.cosignature.signer)?;
            // The page says whose it is, if it is for another device.
            if answer.plan.author == device.key() && !device.is_genuine(&answer)? {
                return Err(Failure::usage("this answer is forged; ask a guardian for another"));
            }
            json!(answer)
        }
        Bundle::KIND => json!({ "revokes": revoked_by(&Bundle::parse(text)?.bytes)? }),
        Paper::KIND => json!({ "revokes": revoked_by(&Paper::parse(text)?.bundle)? }),
        _ => return Err(Failure::usage("this is not a code that the console can use")),
    })
}

/// What a bundle claims. Only adding it checks that.
fn revoked_by(bundle: &[u8]) -> Result<Vec<Key>> {
    let reader =
        bundle::Reader::new(bundle).map_err(|_| Failure::usage("the code is damaged; scan it again"))?;
    let parts = reader.flatten().collect_vec();
    let facts = parts.iter().flat_map(|part| fact_file::entries(part)).flat_map(|entry| Fact::decode(entry?));
    Ok(facts.filter_map(|fact| fact.revoked_key()).unique().collect())
}

#[derive(Deserialize)]
pub struct Standby {
    guardian: Option<Key>,
}

/// It proposes one guardian, who can then revoke the new key alone, or none.
pub async fn invitation(State(node): State<Arc<Node>>, Query(Standby { guardian }): Query<Standby>) -> Reply {
    answer(node, move |node| {
        let guardians = match guardian {
            Some(key) => {
                node.device.inspect()?.standing(&key)?.check_may_guard(key)?;
                Guardians::new(vec![key], 1)
            }
            None => Guardians::default(),
        };
        let invitation = Invitation::new(node.device.charter(), &*node.signer, guardians);
        Ok(json!({ "ticket": invitation.map_err(Error::from)?.to_text() }))
    })
    .await
}

/// The request that this device's present key has made, if it has made one.
pub async fn own_request(State(node): State<Arc<Node>>) -> Reply {
    answer(node, |node| {
        let request = node.folder.last_request().map_err(|error| ErrorCode::Failed.because(error))?;
        let request = request.filter(|whole| whole.request.consent.key == node.device.key());
        Ok(request.map(|whole| json!({ "ticket": whole.to_text(), "sponsor": whole.request.sponsor })))
    })
    .await
}

fn refusal(failure: Failure) -> ApiError {
    ErrorCode::BadRequest.because(failure)
}
