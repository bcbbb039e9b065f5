//! Adding facts, getting them back, and watching them arrive.

use meetsync::fact::{Body, Date, Fact, FactId, FormatError, Key};
use meetsync::{Intake, Refusal};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FactList {
    pub facts: Vec<Fact>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Added {
    /// One for each fact, in the order of the request.
    pub results: Vec<FactResult>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FactResult {
    /// The hash of the bytes that were sent. `None` if they could not be read out of the request.
    pub id: Option<FactId>,
    #[serde(flatten)]
    pub fate: Fate,
}

impl FactResult {
    pub fn unreadable(why: FormatError) -> Self {
        Self { id: None, fate: Intake::Refused(Refusal::Format(why)).into() }
    }
}

/// What became of a fact.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum Fate {
    Stored,
    AlreadyHeld,
    Pending,
    Refused { code: String, message: String },
}

impl Fate {
    /// Whether the device has promised to keep the fact.
    pub fn is_acknowledged(&self) -> bool {
        !matches!(self, Self::Refused { .. })
    }
}

impl From<Intake> for Fate {
    fn from(intake: Intake) -> Self {
        match intake {
            Intake::Stored => Self::Stored,
            Intake::AlreadyHeld => Self::AlreadyHeld,
            Intake::Pending => Self::Pending,
            Intake::Refused(why) => Self::Refused { code: why.code().into(), message: why.to_string() },
        }
    }
}

/// A fact's bytes, with what they say.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FactView {
    pub id: FactId,
    pub author: Key,
    /// The enrollment under which the author acts. The charter and a revocation have none.
    pub via: Option<FactId>,
    #[schema(value_type = u32)]
    pub date: Date,
    pub body: Body,
    pub bytes: Fact,
}

impl From<Fact> for FactView {
    fn from(fact: Fact) -> Self {
        let body = fact.body().clone();
        Self { id: fact.id(), author: fact.author(), via: fact.via(), date: fact.date(), body, bytes: fact }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct ArrivalsQuery {
    pub after: u64,
    /// How long to wait if nothing has arrived yet.
    pub wait_ms: u64,
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Arrivals {
    /// Facts that are durable and in force, in the order in which they became so.
    pub ids: Vec<FactId>,
    pub next: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct ExportQuery {
    pub after: u64,
}
