//! Naming a set of facts so that both sides mean the same, and telling how two such sets differ.

mod aside;
mod difference;
mod gauge;
mod selection;

pub use aside::Aside;
pub use difference::Difference;
pub use gauge::Gauge;
pub use selection::{MAX_PARTS, Selection};
