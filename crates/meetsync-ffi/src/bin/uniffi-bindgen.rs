//! UniFFI's generator, built here so that its version is that of the library.

fn main() {
    uniffi::uniffi_bindgen_main();
}
