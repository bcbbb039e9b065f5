//! Carrying facts by a side channel: a USB stick, a radio packet, a QR code, a sheet of paper.

use std::io::{BufRead, Cursor, Read, Write};
use std::path::Path;

use indicatif::HumanBytes;
use itertools::Itertools;
use meetsync::fact::Fact;
use meetsync::platform::pipeline;
use meetsync::ticket::{self, Ticket};
use meetsync_admin::bundle::{self, Bundle, BundleError, Paper};
use meetsync_admin::{UrgentChoice, fact_file};
use meetsync_cli::api::{BundleEnd, ErrorCode, VoucherBytes};
use meetsync_cli::folder::AtPath;
use meetsync_cli::{Client, ClientError};
use serde_json::json;

use super::describe::{self, MAX_SHOWN, count};
use super::facts::{self, AddSummary};
use super::importing::Importer;
use super::questions::{self, AskAnew, Question};
use super::resuming::TakenParts;
use super::sparing::SparingReserve;
use super::{Context, consequences, unfinished};
use crate::args::Export;
use crate::failure::{Exit, Failure, Result};
use crate::input;
use crate::output::{self, ProgressDisplay};

/// As text, this much makes a QR code that a phone still reads from a screen.
const TICKET_BYTES: usize = 1500;
/// About 500 revocations. They come before their keys' enrollments, so twice as many would make `import` ask.
const FIRST_PART_BYTES: usize = 100_000;
const UNATTACHED_IN_PART: usize = 1000;
const MAX_TURNED_ROUND: usize = 32;

pub fn export(context: &Context, args: &Export) -> Result<Exit> {
    match &args.file {
        _ if !args.urgent && args.carry.is_qr() => {
            Err(Failure::usage("all facts do not fit in a QR code; add --urgent"))
        }
        Some(path) if !args.urgent => export_all(context, path),
        _ => export_urgent(context, args),
    }
}

fn is_stdout(path: &Path) -> bool {
    path == Path::new("-")
}

fn export_all(context: &Context, path: &Path) -> Result<Exit> {
    let mut client = context.client()?;
    let end = client.status()?.device.cursor;
    let Written { vouched, .. } = if is_stdout(path) {
        let mut stdout = context.output.binary()?;
        let written = write_all(&mut client, end, &mut stdout, path)?;
        stdout.flush().at(path)?;
        context.output.advise(&format!("Wrote {}.", count(written.facts, "fact")));
        written
    } else {
        let (written @ Written { facts, vouched }, bytes) = unfinished::write_bundle(path, |file| {
            write_all(&mut client, end, SparingReserve::of(&context.folder, file, path).at(path)?, path)
        })?;
        let text = format!("Wrote {} to {} ({}).", count(facts, "fact"), path.display(), HumanBytes(bytes));
        context.output.result(&json!({ "facts": facts, "bytes": bytes, "vouched": vouched }), &text)?;
        context.output.advise("On the other device, run `meetsync import` with that file.");
        written
    };
    if !vouched {
        context.output.advise(
            "This device is no witness for the whole network, so no other can catch up from this bundle.",
        );
    }
    Ok(Exit::Yes)
}

#[derive(Clone, Copy)]
struct Written {
    /// A revocation that went ahead with an enrollment is counted again in its own part.
    facts: u64,
    vouched: bool,
}

/// The daemon's own message speaks of a cursor, which the user has not given.
fn why_export_stopped(error: ClientError) -> Failure {
    match error.code() {
        Some(ErrorCode::UnknownCursor) => {
            Failure::usage("the store was compacted or repaired during the export; export it again")
        }
        _ => error.into(),
    }
}

fn write_all(client: &mut Client, end: u64, to: impl Write, path: &Path) -> Result<Written> {
    let (progress, start) = (ProgressDisplay::start("Exporting"), client.start_bundle()?);
    let mut writer = bundle::Writer::new(to).at(path)?;
    // The urgent revocations come first, so that even a truncated file brings them.
    let urgent = UrgentChoice { keys: Vec::new(), max_bytes: FIRST_PART_BYTES };
    writer.part(&in_order_of_import(&client.export_urgent(&urgent)?.facts)).at(path)?;
    let (mut next, mut facts) = (Some(0), 0);
    let parts =
        std::iter::from_fn(|| Some(client.export_file(next.take()?).inspect(|part| next = part.next)));
    // The next parts are fetched while this thread writes.
    pipeline(2, parts, std::convert::identity, |parts| -> Result<()> {
        while let Some(part) = parts.next().transpose().map_err(why_export_stopped)? {
            for file in &part.files {
                writer.part_from_file(file).at(path)?;
                facts += fact_file::entries(file).count() as u64;
            }
            progress.set(part.next.unwrap_or(end), end);
        }
        Ok(())
    })?;
    // Last, so that it has those of keys that were cut off meanwhile.
    for part in client.export_orphans()?.chunks(UNATTACHED_IN_PART) {
        writer.part(part).at(path)?;
        facts += part.len() as u64;
    }
    let voucher =
        client.vouch_for_bundle(&BundleEnd { start, contents: writer.contents(), voucher: None })?.voucher;
    match &voucher {
        Some(VoucherBytes(voucher)) => writer.finish_with(voucher),
        None => writer.finish(),
    }
    .at(path)?;
    Ok(Written { facts, vouched: voucher.is_some() })
}

/// The importer takes what it stores last for the latest, so the `urgent` ones are turned round. But only the first
/// few are: a disk that is full or damaged may keep no more, and those must be the most urgent.
fn in_order_of_import(urgent: &[Fact]) -> Vec<&Fact> {
    let (latest, older) = urgent.split_at(urgent.len().min(MAX_TURNED_ROUND));
    latest.iter().rev().chain(older).collect()
}

fn export_urgent(context: &Context, args: &Export) -> Result<Exit> {
    let is_ticket = args.file.is_none() || args.carry.is_qr();
    let default_bytes = if is_ticket { TICKET_BYTES } else { UrgentChoice::default().max_bytes };
    let max_bytes = args.max_bytes.unwrap_or(default_bytes);
    let choice = UrgentChoice { keys: context.keys(&args.keys)?, max_bytes };
    let export = context.client()?.export_urgent(&choice)?;
    let lacks_a_named_key = choice.keys.iter().any(|key| !export.revoked.contains(key));
    if export.left_out > 0 && (export.facts.is_empty() || lacks_a_named_key) {
        return Err(Failure::Usage(format!(
            "that does not fit in {max_bytes} bytes; raise --max-bytes, or write to a file"
        )));
    }
    if export.facts.is_empty() {
        return Err(Failure::usage("no admin or device is revoked here; name a revoked key with --key"));
    }
    let bytes = bundle::encode(&in_order_of_import(&export.facts)).map_err(Failure::System)?;
    let revoked = describe::some(&context.names(), &export.revoked, MAX_SHOWN);
    let mut summary = format!("This bundle of {} bytes revokes {revoked}.", bytes.len());
    if export.left_out > 0 {
        let left_out = count(export.left_out as u64, "more revocation");
        summary += &format!("\nThere was no room for {left_out}: choose with --key, or raise --max-bytes.");
    }
    if !export.unsearched.is_empty() {
        summary += &format!(
            "\nIt may LACK the revocations of EARLIER KEYS of {}, since a read failed. Export again, or on another device.",
            describe::some(&context.names(), &export.unsearched, MAX_SHOWN)
        );
    }
    let mut value = json!({
        "revoked": export.revoked, "left_out": export.left_out, "unsearched": export.unsearched, "bytes": bytes.len(),
    });
    if let Some(path) = &args.file {
        if is_stdout(path) {
            let mut stdout = context.output.binary()?;
            stdout.write_all(&bytes).and_then(|()| stdout.flush()).at(path)?;
            context.output.advise(&summary);
            return context.output.qr(&Bundle { bytes }.to_text(), &args.carry).map(|()| Exit::Yes);
        }
        output::write_new(path, &bytes)?;
    }
    if is_ticket {
        let text = Bundle { bytes }.to_text();
        value["bundle"] = text.as_str().into();
        context.output.advise(&format!("{summary}\nOn other devices, run `meetsync import` with this:"));
        context.output.ticket(&value, &text, &args.carry)?;
    } else {
        context.output.result(&value, &summary)?;
    }
    Ok(Exit::Yes)
}

pub fn import(context: &Context, arguments: &[String], yes: bool) -> Result<Exit> {
    crate::daemon::limit_retention(&context.folder, crate::daemon::HEAPS_FOR_JOBS);
    let mut importer = Importer::new(context.client()?, context.output, yes);
    let (mut vouchers, mut unread) = (Vec::new(), Vec::new());
    for (place, argument) in (1..).zip(arguments) {
        let taken = import_all(context, &mut importer, argument, yes, &mut unread).inspect_err(|_| {
            if arguments.len() > 1 {
                unread.iter().for_each(|error| context.output.advise(error));
                let stopped = format!("Stopped at bundle {place}, {argument:.60}.");
                context.output.advise(&format!("{stopped} What was read before it is kept."));
            }
        });
        vouchers.extend(taken?);
    }
    if let Some(error) = importer.parts.disk_error.take() {
        unread.iter().for_each(|error| context.output.advise(error));
        return Err(error.into());
    }
    // Only now, since junk behind one bundle must not keep the other files' revocations out.
    if !unread.is_empty() {
        let (errors, others) = (unread.join("\n"), importer.summary.to_text());
        return Err(Failure::Usage(format!("{errors}\nOf the rest: {}", others.trim_end())));
    }
    let Importer { mut client, summary, .. } = importer;
    let mut text = summary.to_text();
    if !summary.revoked.is_empty() {
        let revoked = summary.revoked.iter().copied().collect_vec();
        let at_least = if revoked.len() == facts::MAX_REVOKED_KEPT { ", at least" } else { "" };
        text += &format!("Now revoked: {}{at_least}.", describe::some(&context.names(), &revoked, MAX_SHOWN));
    }
    if vouchers.contains(&AttestationOutcome::Counted) {
        text = format!(
            "{}\nA trusted device vouches for this bundle, so this one has caught up.",
            text.trim_end()
        );
    }
    context.output.result(&summary, &text)?;
    for key in summary.revoked.iter().take(MAX_SHOWN) {
        super::revoking::name_keys_left(context, &mut client, *key);
    }
    if vouchers.contains(&AttestationOutcome::NotCounted) {
        context.output.advise(
            "The signature at the end of this bundle does not count: its signer is not trusted here.",
        );
    }
    // A store that is being repaired has no status, but has kept the revocations.
    if client.status().is_ok_and(|status| status.device.stale.is_some()) {
        context
            .output
            .advise("This device is still stale: a bundle can be any age, so only a meeting counts.");
    }
    Ok(summary.exit())
}

/// What became of the signature at the end of a whole bundle.
#[derive(PartialEq)]
enum AttestationOutcome {
    Counted,
    NotCounted,
}

/// What an argument of `import` holds.
struct Source {
    reader: bundle::Reader<Box<dyn BufRead>>,
    /// Its length in bytes, or 0 if that is not known.
    size: u64,
    /// A ticket is one bundle, and only that one has been shown to the user.
    may_hold_several: bool,
}

/// An error here is reported only once the bundle before it has been finished.
type Following = Option<Result<Source, BundleError>>;

/// Notes in `unread` if a whole bundle is followed by something that is none.
fn import_all(
    context: &Context,
    importer: &mut Importer,
    argument: &str,
    yes: bool,
    unread: &mut Vec<String>,
) -> Result<Vec<AttestationOutcome>> {
    let (mut next, mut outcomes) = (Some(Ok(open(context, argument, yes)?)), Vec::new());
    let mut is_first = true;
    while let Some(source) = next.take() {
        let Ok(source) = source.map_err(|error| unread.push(format!("{argument:.60}: {error}."))) else {
            break;
        };
        let outcome;
        (outcome, next) = import_one(context, importer, source, std::mem::take(&mut is_first))?;
        outcomes.extend(outcome);
    }
    Ok(outcomes)
}

/// Also returns what follows this bundle.
fn import_one(
    context: &Context,
    importer: &mut Importer,
    Source { mut reader, size, may_hold_several }: Source,
    is_first: bool,
) -> Result<(Option<AttestationOutcome>, Following)> {
    let progress = ProgressDisplay::start("Importing");
    let (mut done, refused_before) = (0, importer.summary.refused);
    let held = |summary: &AddSummary| summary.stored + summary.already_held;
    let not_held = |summary: &AddSummary| summary.refused + summary.pending;
    let (held_before, not_held_before) = (held(&importer.summary), not_held(&importer.summary));
    // A damaged device cannot answer this yet. The error then shows when the first part is added.
    let start = importer.client.start_bundle().ok();
    let (mut taken, mut last) = (TakenParts::read(&context.folder, &mut importer.client), None);
    let mut parts = reader.by_ref().peekable();
    while let Some(part) = parts.next() {
        let part = match part {
            Err(error) if is_first => return Err(stopped_at(&error, importer)),
            Err(error) => return importer.finish_bundle(None, &progress).map(|()| (None, Some(Err(error)))),
            Ok(part) => part,
        };
        // The next part of a stream may be long in coming, and this one must not wait for it.
        let next = (size > 0).then(|| parts.peek()?.as_ref().ok()).flatten();
        let next = next.filter(|next| !taken.has(&bundle::part_hash(next)));
        importer.preparing(next.map(Vec::as_slice), |importer| {
            // Only now, so that a bundle of one part needs no note.
            if let Some(last) = last.take() {
                taken.add(last, &mut importer.client);
            }
            let hash = bundle::part_hash(&part);
            if taken.has(&hash) {
                importer.summary.already_held += fact_file::entries(&part).count() as u64;
                return Ok(());
            }
            let before = importer.misgivings();
            importer.add_part(&part, &progress).map(|()| {
                last =
                    (importer.misgivings() == before && importer.parts.disk_error.is_none()).then_some(hash)
            })
        })?;
        done += part.len() as u64;
        progress.set(done, size.max(done));
    }
    let network = context.folder.network()?;
    // Then its refusals say why, and its signature cannot be checked.
    let is_foreign = importer.summary.refused > refused_before && held(&importer.summary) == held_before;
    let next = if may_hold_several { reader.split_off_next(network).transpose() } else { None };
    let next = next.filter(|next| !(is_foreign && matches!(next, Err(BundleError::Leftovers))));
    let rest = |reader| Source { reader, size: size.saturating_sub(done), may_hold_several };
    let next = next.map(|reader| reader.map(rest));
    let signer =
        reader.attestation().and_then(|(contents, voucher)| bundle::signer(network, &contents, &voucher));
    importer.finish_bundle(signer, &progress)?;
    if importer.parts.disk_error.is_some() {
        return Ok((None, next));
    }
    taken.finish();
    let (Some(start), Some((contents, voucher)), 0) =
        (start, reader.attestation(), not_held(&importer.summary) - not_held_before)
    else {
        return Ok((None, next));
    };
    let end = BundleEnd { start, contents, voucher: Some(VoucherBytes(voucher)) };
    let caught_up = importer.client.catch_up_from_bundle(&end)?.caught_up;
    Ok((Some(if caught_up { AttestationOutcome::Counted } else { AttestationOutcome::NotCounted }), next))
}

fn stopped_at(error: &BundleError, importer: &Importer) -> Failure {
    Failure::Usage(format!("{error}. What came before that point is kept: {}", importer.kept_so_far()))
}

fn open(context: &Context, argument: &str, yes: bool) -> Result<Source> {
    let read = |bytes: Box<dyn BufRead>| bundle::Reader::new(bytes).map_err(|_| not_a_bundle());
    let text = if let Some(ticket) = input::pasted_ticket(argument)? {
        ticket
    } else {
        let path = Path::new(argument);
        let (mut source, size) = facts::open(path).at(path)?;
        let mut start = Vec::new();
        source.by_ref().take(bundle::MAGIC.len() as u64).read_to_end(&mut start).at(path)?;
        let is_binary = start == bundle::MAGIC;
        let source = Box::new(Cursor::new(start).chain(source));
        if is_binary {
            return Ok(Source { reader: read(source)?, size, may_hold_several: true });
        }
        input::text_in(source, path)?
    };
    let bytes = if ticket::kind(&text) == Some(Paper::KIND) {
        let Paper { bundle } = Paper::parse(&text)?;
        confirm_paper(context, &bundle, yes)?;
        bundle
    } else if ticket::kind(&text) == Some(Bundle::KIND) {
        Bundle::parse(&text)?.bytes
    } else {
        return Err(not_a_bundle());
    };
    Ok(Source { reader: read(Box::new(Cursor::new(bytes)))?, size: 0, may_hold_several: false })
}

/// Unlike any other revocation, this one is not in force anywhere yet.
fn confirm_paper(context: &Context, paper: &[u8], yes: bool) -> Result<()> {
    let parts = bundle::Reader::new(paper).map_err(|_| not_a_bundle())?.flatten().collect_vec();
    let facts = parts.iter().flat_map(|part| fact_file::entries(part)).flat_map(|entry| Fact::decode(entry?));
    let keys = facts.filter_map(|fact| fact.revoked_key()).unique().collect_vec();
    questions::agree(context, yes, AskAnew::Once, || {
        let text = "Put this revocation in force? It cannot be undone.";
        Ok(consequences::before(context, &keys, Question::new((), text.into())))
    })
}

fn not_a_bundle() -> Failure {
    Failure::usage(
        "this is not what `meetsync export` or `meetsync revoke --for-later` makes; for a fact file, use `meetsync add`",
    )
}
