//! Searches for the flood that does the most harm, instead of replaying floods that we thought of.
//!
//! A [`Shape`] says what some thieves sign and who holds it. A trial hands that to real devices and lets them
//! meet over a virtual radio, along a chain of up to three hops. The judge compares what they then hold and
//! answer with the test kit's model. It knows no constant of the product, and reads no device's report.
//!
//! Each module uses only those listed before it:
//!
//! | module | what it does |
//! | --- | --- |
//! | [`processor`] | what a device's work costs in time |
//! | `tap` | reads which keys a device's peer has named |
//! | `device` | a device in a trial: opening it, meeting, asking, and what each call costs |
//! | `cache` | keeps signed facts and loaded disks, which candidates mostly share |
//! | `network` | the honest keys and facts, and the devices that meet |
//! | [`shape`] | what the thieves do, as data that can be saved and replayed |
//! | `grind` | picks ids that jam a sketch or mislead the estimator |
//! | `junk` | signs one flood |
//! | `handout` | which facts each device is handed, and in what order |
//! | `station` | one device at the radio, which is busy while it computes |
//! | [`radio`] | runs one meeting in virtual time |
//! | [`judge`] | measures a record of meetings against the contracts |
//! | [`trial`] | plays one shape |
//! | `draw` | draws shapes at random, and varies them |
//! | [`climb`] | keeps the variations that do more harm |
//! | [`command`] | the `floods` subcommand |

mod cache;
pub mod climb;
pub mod command;
mod device;
mod draw;
mod grind;
mod handout;
pub mod judge;
mod junk;
mod network;
pub mod processor;
pub mod radio;
pub mod shape;
mod station;
mod tap;
pub mod trial;

pub use climb::{Search, Worst};
pub use device::DeviceError;
pub use judge::{Finding, Objective};
pub use processor::Processor;
pub use radio::RadioSettings;
pub use shape::Shape;
pub use trial::{Case, TrialError, TrialRunner};
