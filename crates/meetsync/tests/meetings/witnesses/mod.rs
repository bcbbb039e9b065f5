//! Promise 4: no yes rests on a witness that knew better.

pub mod answers;
pub mod bulletins;
pub mod requests;
