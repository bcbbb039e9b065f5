mod bad_input;
mod encoding;
mod signatures;
