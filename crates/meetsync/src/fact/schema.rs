//! How the types that are hex in JSON appear in an OpenAPI document.

use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

use super::{Basis, Challenge, Fact, FactId, Key, Signature};

macro_rules! hex_schema {
    ($name:ident, $repeat:literal, $description:literal) => {
        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                let pattern = concat!("^([0-9a-fA-F]{2})", $repeat, "$");
                let text = ObjectBuilder::new().schema_type(Type::String).pattern(Some(pattern));
                text.description(Some($description)).into()
            }
        }

        impl ToSchema for $name {}
    };
}

hex_schema!(Key, "{32}", "An Ed25519 public key, in hex.");
hex_schema!(FactId, "{32}", "The BLAKE3 hash of a fact's bytes, in hex.");
hex_schema!(Signature, "{64}", "An Ed25519 signature, in hex.");
hex_schema!(Fact, "+", "A fact's bytes, in hex.");
hex_schema!(Challenge, "{32}", "A challenge for a signed request, in hex.");
hex_schema!(Basis, "{32}", "The hash of what was read or shown, in hex.");
