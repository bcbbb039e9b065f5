//! Adding and getting raw facts.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use indicatif::HumanCount;
use itertools::Itertools;
use meetsync::Refusal;
use meetsync::fact::{Body, Fact, FactId, FormatError, Key};
use meetsync_admin::fact_file;
use meetsync_cli::api::{FactResult, FactView, Fate};
use meetsync_cli::folder::AtPath;
use meetsync_cli::{Client, InParts};
use serde::Serialize;
use serde_json::json;

use super::{Context, KeyNames, describe};
use crate::failure::{Exit, Result};
use crate::output::{self, ProgressDisplay};

/// A file of any size is read this much at a time.
const BATCH_FACTS: usize = 4096;
/// A file of noise can hold millions of bad facts. All are counted, and this many are listed.
const MAX_REFUSALS_LISTED: usize = 100;
/// A whole bundle revokes a key for every ten facts, and memory must not grow with it.
pub const MAX_REVOKED_KEPT: usize = 20_000 + describe::MAX_SHOWN;

/// One fact's bytes, or why they could not be read.
type RawFact = std::result::Result<Vec<u8>, FormatError>;

#[derive(Default, Serialize)]
pub struct AddSummary {
    pub stored: u64,
    pub already_held: u64,
    pub pending: u64,
    pub refused: u64,
    refusals: Vec<RefusedFact>,
    /// The keys of the revocations that a bundle brought.
    #[serde(skip)]
    pub revoked: BTreeSet<Key>,
}

#[derive(Serialize)]
struct RefusedFact {
    /// Counted from 0, over all the input.
    index: u64,
    id: Option<FactId>,
    code: String,
    message: String,
}

pub fn add(context: &Context, files: &[PathBuf], hex: &[String]) -> Result<Exit> {
    // All are opened first, so that a mistyped name adds nothing.
    let sources: Vec<_> = files.iter().map(|path| open(path).at(path)).try_collect()?;
    let total_bytes = sources.iter().map(|(_, size)| size).sum();
    let mut client = context.client()?;
    let (mut summary, mut parts) = (AddSummary::default(), InParts::default());
    let progress = ProgressDisplay::start("Adding");

    let not_hex = FormatError::Malformed("it is not hex");
    summary.add(
        &mut client,
        &mut parts,
        hex.iter().map(|text| hex::decode(text).map_err(|_| not_hex.clone())).collect(),
    )?;
    let mut done_bytes = 0;
    for ((mut source, _), path) in sources.into_iter().zip(files) {
        while let batch = read_batch(&mut source).at(path)?
            && !batch.is_empty()
        {
            done_bytes += batch.iter().flatten().map(|fact| fact_file::entry_bytes(fact) as u64).sum::<u64>();
            summary.add(&mut client, &mut parts, batch)?;
            if total_bytes > 0 {
                progress.set(done_bytes, total_bytes);
            }
            progress.say(describe::count(summary.total(), "fact"));
        }
    }
    drop(progress);
    parts.finish()?;
    context.output.result(&summary, &summary.to_text())?;
    Ok(summary.exit())
}

impl AddSummary {
    fn add(&mut self, client: &mut Client, parts: &mut InParts, entries: Vec<RawFact>) -> Result<()> {
        let mut results = parts.add_facts(client, &entries.iter().flatten().collect_vec())?.into_iter();
        let results = entries.into_iter().map_while(|entry| match entry {
            Ok(_) => results.next(),
            Err(error) => Some(FactResult::unreadable(error)),
        });
        self.count(results);
        Ok(())
    }

    /// Adds one part of a bundle, in one commit. Returns the keys that it has enrolled.
    pub fn add_part(&mut self, client: &mut Client, parts: &mut InParts, part: &[u8]) -> Result<Vec<Key>> {
        let (sent, results) = parts.add_file(client, part)?;
        let stored =
            fact_file::entries(&sent).zip(&results).filter(|(_, result)| result.fate == Fate::Stored);
        let mut enrolled = Vec::new();
        for fact in stored.flat_map(|(entry, _)| Fact::decode(entry?)) {
            // A revocation may come both alone and in its notice.
            self.revoked.extend(fact.revoked_key());
            enrolled.extend(fact.as_enrollment().map(|enrollment| enrollment.key));
        }
        while self.revoked.len() > MAX_REVOKED_KEPT {
            self.revoked.pop_last();
        }
        self.count(results);
        Ok(enrolled)
    }

    pub fn exit(&self) -> Exit {
        if self.refused == 0 { Exit::Yes } else { Exit::Error }
    }

    fn count(&mut self, results: impl IntoIterator<Item = FactResult>) {
        for FactResult { id, fate } in results {
            match fate {
                Fate::Stored => self.stored += 1,
                Fate::AlreadyHeld => self.already_held += 1,
                Fate::Pending => self.pending += 1,
                Fate::Refused { code, message } => {
                    if self.refusals.len() < MAX_REFUSALS_LISTED {
                        self.refusals.push(RefusedFact { index: self.total(), id, code, message });
                    }
                    self.refused += 1;
                }
            }
        }
    }

    fn total(&self) -> u64 {
        self.stored + self.already_held + self.pending + self.refused
    }

    pub fn to_text(&self) -> String {
        let [stored, held, pending, refused] =
            [self.stored, self.already_held, self.pending, self.refused].map(HumanCount);
        let mut text =
            format!("{stored} stored, {held} held already, {pending} pending, {refused} refused.\n");
        if self.pending > 0 {
            text += "A pending fact is kept, and takes effect once its author's enrollment arrives.\n";
            text += "The revocation in a pending notice is in force already.\n";
        }
        for refusal in &self.refusals {
            text += &format!("Fact {} was refused: {}\n", refusal.index + 1, refusal.message);
        }
        if self.refusals.iter().any(|refusal| refusal.code == Refusal::DiskFull.code()) {
            text += "The rest is kept. Free some space, and give this device the same again.\n";
        } else if self.refused > 0 {
            text += "The rest is kept. Get the refused facts again, from a device of this network.\n";
        }
        text
    }
}

/// The input, and its size if it has one.
pub fn open(path: &Path) -> io::Result<(Box<dyn BufRead>, u64)> {
    if path == Path::new("-") {
        return Ok((Box::new(BufReader::new(io::stdin())), 0));
    }
    let file = File::open(path)?;
    let size = file.metadata()?.len();
    Ok((Box::new(BufReader::new(file)), size))
}

fn read_batch(source: &mut impl BufRead) -> io::Result<Vec<RawFact>> {
    std::iter::from_fn(|| fact_file::read_entry(source).transpose()).take(BATCH_FACTS).collect()
}

pub fn get(context: &Context, ids: &[FactId], out: Option<&Path>) -> Result<Exit> {
    let mut client = context.client()?;
    let (mut facts, mut missing) = (Vec::new(), Vec::new());
    for id in ids {
        match client.fact(*id)? {
            Some(fact) => facts.push(fact),
            None => missing.push(id),
        }
    }
    if let Some(out) = out.filter(|_| missing.is_empty()) {
        output::write_new(out, &fact_file::encode(facts.iter().map(|fact| &fact.bytes)))?;
    }
    let not_held = missing.iter().map(|id| format!("No valid fact {id} is held.\n"));
    let text = facts.iter().map(|fact| fact_text(&context.names(), fact)).chain(not_held).join("\n");
    context.output.result(&json!({ "facts": facts, "missing": missing }), &text)?;
    Ok(Exit::of(missing.is_empty()))
}

fn fact_text(names: &KeyNames, FactView { id, author, via, date, body, bytes }: &FactView) -> String {
    let date =
        humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs((*date).into()));
    let (says, author, bytes) = (says(names, body), names.key_with_caption(author), hex::encode(bytes));
    let via = via.map(|via| format!("via     {via}\n")).unwrap_or_default();
    format!("fact    {id}\nsays    {says}\nauthor  {author}\n{via}dated   {date}\nbytes   {bytes}\n")
}

/// An enrollment has its key's label in it. A revocation's is looked up.
fn says(names: &KeyNames, body: &Body) -> String {
    match body {
        Body::Revocation(revocation) => format!("{} is revoked", names.key_with_caption(&revocation.key)),
        Body::Notice(notice) => format!("a notice that {}", says(names, notice.revocation.body())),
        _ => describe::body(body),
    }
}
