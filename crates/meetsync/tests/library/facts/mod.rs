mod bad_input;
mod encoding;
mod labels;
mod later_versions;
mod revocations;
mod signatures;
