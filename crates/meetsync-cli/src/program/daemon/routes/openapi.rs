//! The API's description of itself. `docs/openapi.json` is a copy, which a test keeps current.

use meetsync_cli::api::ErrorBody;
use utoipa::OpenApi;
use utoipa::openapi::{Components, Content, Ref, RefOr, ResponseBuilder, Schema};

use super::plumbing::{Reply, respond};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "meetsync local API",
        description = "HTTP/1.1 on the Unix socket `api.sock` in the device's folder. \
                       `docs/api.md` says what the responses promise."
    ),
    components(schemas(ErrorBody))
)]
struct ApiInfo;

/// This description.
#[utoipa::path(get, path = "/v1/openapi.json", responses((status = OK, body = Object)))]
pub async fn openapi() -> Reply {
    let mut description = ApiInfo::openapi().merge_from(super::endpoints().into_openapi());
    let error = ResponseBuilder::new()
        .description("There is no answer. Match on `code`.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorBody"))))
        .build();
    let paths = description.paths.paths.values_mut();
    for operation in paths.flat_map(|path| [&mut path.get, &mut path.post, &mut path.put]).flatten() {
        let responses = &mut operation.responses.responses;
        if let Some(RefOr::T(success)) = responses.get_mut("200") {
            success.description = "Success.".into();
            for content in success.content.values() {
                allow_more_fields(content, description.components.get_or_insert_default());
            }
        }
        responses.insert("default".into(), error.clone().into());
    }
    respond(&description)
}

/// Some responses are arguments too, and then take no unknown field. But any response can gain `labels`.
fn allow_more_fields(response: &RefOr<Content>, components: &mut Components) {
    if let RefOr::T(Content { schema: Some(RefOr::Ref(named)), .. }) = response
        && let Some((_, name)) = named.ref_location.rsplit_once('/')
        && let Some(RefOr::T(Schema::Object(object))) = components.schemas.get_mut(name)
    {
        object.additional_properties = None;
    }
}
