//! Names the build by a hash of its sources, which needs no `.git`. The program and the bindings share this script.
//! The library has none, so that no commit makes it build again.

use std::path::Path;
use std::process::Command;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let is_release = env::var("PROFILE").is_ok_and(|profile| profile == "release");
    let mut sources = vec!["../meetsync/src", "../meetsync-admin/src", "../../Cargo.lock", "Cargo.toml"];
    // Each run of this script makes the lab and the tests build again, which is too much for every edit.
    sources.extend(is_release.then_some("src"));
    let mut hasher = crc32fast::Hasher::new();
    for path in sources.into_iter().filter(|path| Path::new(path).exists()) {
        println!("cargo::rerun-if-changed={path}");
        hash(Path::new(path), &mut hasher)?;
    }
    // A handshake has 20 bits for it, and zero says nothing.
    println!("cargo::rustc-env=MEETSYNC_BUILD={:05x}", (hasher.finalize() >> 12).max(1));
    let commit = is_release.then(commit).flatten().map(|commit| format!(", commit {}", commit.trim()));
    println!("cargo::rustc-env=MEETSYNC_COMMIT={}", commit.unwrap_or_default());
    Ok(())
}

fn hash(path: &Path, hasher: &mut crc32fast::Hasher) -> io::Result<()> {
    if path.is_file() {
        hasher.update(&fs::read(path)?);
    } else if path.is_dir() {
        let mut below = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        below.sort();
        below.iter().try_for_each(|path| hash(path, hasher))?;
    }
    Ok(())
}

fn commit() -> Option<String> {
    // Named, or git would find any repository that an unpacked archive lies in.
    let arguments = ["-C", "../..", "--git-dir=.git", "describe", "--always", "--dirty", "--abbrev=8"];
    let described = Command::new("git").args(arguments).output().ok()?;
    String::from_utf8(described.stdout).ok().filter(|_| described.status.success())
}
