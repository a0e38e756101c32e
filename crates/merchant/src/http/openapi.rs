//! The parts of the OpenAPI document that no handler or type gives.

use crate::error::Problem;
use axum::http::{HeaderName, header::CONTENT_TYPE};
use std::sync::LazyLock;
use utoipa::{
    OpenApi,
    openapi::{
        Content, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Lantern Pay merchant service",
        description = "Invoices, deposits and payouts for one account. Each operation names the scopes that allow \
                       it. Times are milliseconds since 1970. docs/merchants.md and docs/exchanges.md are the guides."
    ),
    servers((url = "/v1")),
    security(("api_key" = [])),
    components(schemas(Problem))
)]
struct Base;

/// The OpenAPI document of the routes under `/v1`.
pub fn openapi_json() -> String {
    let mut document = Base::openapi().merge_from(super::api().into_openapi());
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document
        .components
        .get_or_insert_default()
        .add_security_scheme("api_key", bearer);

    let problem = ResponseBuilder::new()
        .description("An error, with a stable code, whether to retry, and what to do next")
        .content(
            "application/problem+json",
            Content::new(Some(Ref::from_schema_name("Problem"))),
        )
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post].into_iter().flatten() {
            operation
                .responses
                .responses
                .insert("default".into(), problem.clone().into());
        }
    }
    document.to_pretty_json().expect("the document is JSON") + "\n"
}

/// Anyone may ask for the document, so it is built only once.
pub async fn serve() -> ([(HeaderName, &'static str); 1], &'static str) {
    static DOCUMENT: LazyLock<String> = LazyLock::new(openapi_json);
    ([(CONTENT_TYPE, "application/json")], &DOCUMENT)
}

#[cfg(test)]
mod tests {
    #[tokio::test]
    async fn the_document_is_built_once() {
        let (first, second) = (super::serve().await.1, super::serve().await.1);
        assert!(std::ptr::eq(first, second) && first == super::openapi_json());
    }
}
