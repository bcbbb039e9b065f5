//! Promise 4: no yes rests on a witness that knew better.

pub mod alone;
mod cut_short;
mod cut_short_accounts;
mod cut_short_at_once;
mod cut_short_many_sponsors;
pub mod full_subtree;
pub mod late_enrollment;
pub mod midway;
pub mod refused;
mod reported_signers;
pub mod revoked_in;
mod second_sponsors;
pub mod without_secret;
