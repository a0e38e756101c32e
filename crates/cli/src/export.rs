//! `lantern export`: writes every certified transfer, once, with its proof.
//!
//! The file is its own record of what was exported, and the cursor beside it is only a shortcut. So a
//! crash, or a change of validator, repeats some work and never a transfer. A validator cannot add a
//! transfer, but it can leave some out: run the export again from another, and those are appended.

mod line;
mod seen;

pub use line::Line;
pub use seen::Seen;

use crate::{
    options::{FolderOptions, cannot_write, read_json, write_json},
    output::{Incomplete, Output},
    outsider::Outsider,
};
use anyhow::{Context as _, Result, bail, ensure};
use lantern_net::NetworkFolder;
use lantern_protocol::{
    Digest, Entry, Network, Position, Transfer, ValidatorId,
    wire::{Export, Reply, Request},
};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{
    fs::File,
    io::{BufRead as _, BufReader, Write as _},
    path::{Path, PathBuf},
};

#[derive(clap::Args)]
pub struct Args {
    /// The file of JSON lines to write, or to add to
    file: PathBuf,
    /// The validator to ask first. One in archive mode has everything [default: the same as last time]
    #[arg(long, value_name = "ID")]
    validator: Option<ValidatorId>,
    #[command(flatten)]
    folder: FolderOptions,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Cursor {
    network: Digest,
    validator: ValidatorId,
    position: Position,
    /// Whether this validator ever said that it had skipped something.
    gap: bool,
    /// Whether the last export reached the end of the feed, as it was when that export began.
    finished: bool,
}

impl Cursor {
    fn path(export: &Path) -> PathBuf {
        export.with_added_extension("cursor")
    }
}

/// Fails if the export at `path`, which holds the slots `seen`, is known to lack transfers. The file shows a hole
/// in one sender's sequence. Only the cursor beside it knows of senders that are missing altogether.
pub fn check_whole(path: &Path, seen: &Seen) -> Result<()> {
    let cursor: Option<Cursor> = read_json(&Cursor::path(path), "a cursor").ok();
    let advice = "Run `lantern export` on this file again";
    let reason = if seen.missing() > 0 {
        format!(
            "at least {} transfers are missing. {advice}, with the --validator of an archive",
            seen.missing()
        )
    } else if cursor.is_some_and(|cursor| cursor.gap) {
        format!(
            "the validator no longer kept some older transfers. {advice}, with the --validator of an archive"
        )
    } else if cursor.is_some_and(|cursor| !cursor.finished) {
        format!("the export was interrupted. {advice}")
    } else {
        return Ok(());
    };
    bail!(Incomplete(reason))
}

/// The one failure that another validator cannot mend.
#[derive(Debug, thiserror::Error)]
#[error("cannot write the export; make room, and run this again to resume")]
struct Unwritable;

struct Books {
    file: File,
    cursor_path: PathBuf,
    seen: Seen,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let folder = args.folder.load()?;
    let (network, size) = (folder.network.id(), folder.network.size() as ValidatorId);
    let mut books = Books::open(&args.file).with_context(|| cannot_write(&args.file))?;
    let saved: Option<Cursor> = read_json(&books.cursor_path, "a cursor").ok();
    ensure!(
        saved.is_none_or(|saved| saved.network == network),
        "this file is from another network"
    );
    let first = args
        .validator
        .or(saved.map(|saved| saved.validator))
        .unwrap_or(0);
    ensure!(
        first < size,
        "the validators' ids run from 0 to {}",
        size - 1
    );

    let before = books.seen.count();
    for validator in (first..size).chain(0..first) {
        let fresh = Cursor {
            network,
            validator,
            position: Position::default(),
            gap: false,
            finished: false,
        };
        let cursor = saved
            .filter(|saved| saved.validator == validator)
            .unwrap_or(fresh);
        match books.follow(&folder, cursor, out).await {
            Ok(cursor) => {
                books.report(before, cursor, out);
                return check_whole(&args.file, &books.seen);
            }
            Err(error) if error.is::<Unwritable>() => return Err(error),
            Err(error) => tracing::warn!("validator {validator}: {error:#}"),
        }
    }
    bail!("no validator served its whole feed; what came is saved, so run this again to resume")
}

impl Books {
    /// Opens the file, learns what it holds, and drops a last line that a crash cut short.
    fn open(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Transfers {
            transfers: Vec<Transfer>,
        }
        let file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(path)?;
        file.try_lock().context("another export is writing to it")?;
        let (mut reader, mut line, mut whole, mut seen) =
            (BufReader::new(&file), Vec::new(), 0, Seen::default());
        while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            let Transfers { transfers } =
                serde_json::from_slice(&line).context("it is not an export")?;
            transfers
                .iter()
                .for_each(|transfer| _ = seen.insert(transfer.slot()));
            whole += std::mem::take(&mut line).len() as u64;
        }
        ensure!(
            line.iter().zip(br#"{"transfers":"#).all(|(a, b)| a == b),
            "it is not an export"
        );
        file.set_len(whole)?;
        let cursor_path = Cursor::path(path);
        if whole == 0 && read_json::<Cursor>(&cursor_path, "a cursor").is_ok() {
            // A cursor that outlived its file would skip all that the file held.
            _ = std::fs::remove_file(&cursor_path);
        }
        Ok(Self {
            file,
            cursor_path,
            seen,
        })
    }

    /// Copies one validator's feed, up to where it ended at first.
    async fn follow(
        &mut self,
        folder: &NetworkFolder,
        mut cursor: Cursor,
        out: Output,
    ) -> Result<Cursor> {
        let mut outsider = Outsider::connect(folder, cursor.validator).await?;
        let (bar, mut goal) = (out.progress("exporting", 1), None);
        while goal.is_none_or(|goal| cursor.position < goal) {
            let page = next_page(&mut outsider, cursor.position).await?;
            (cursor.position, cursor.gap) = (page.until, cursor.gap || page.gap);
            cursor.finished = cursor.position >= *goal.get_or_insert(page.end);
            self.append(&folder.network, &page.entries, &cursor)
                .context(Unwritable)?;
            bar.set_length(goal.get_or_insert(page.end).index);
            bar.set_position(page.until.index);
        }
        Ok(cursor)
    }

    /// The lines are on disk before the cursor moves past them.
    fn append(&mut self, network: &Network, entries: &[Entry], cursor: &Cursor) -> Result<()> {
        let mut text = Vec::new();
        for line in entries
            .iter()
            .filter_map(|entry| Line::of(network, entry, &mut self.seen))
        {
            serde_json::to_writer(&mut text, &line)?;
            text.push(b'\n');
        }
        self.file.write_all(&text)?;
        self.file.sync_data()?;
        write_json(&self.cursor_path, cursor)
    }

    fn report(&self, before: u64, Cursor { validator, gap, .. }: Cursor, out: Output) {
        let (total, missing) = (self.seen.count(), self.seen.missing());
        let prose = format!(
            "Added {} transfers from validator {validator}. The file holds {total}.",
            total - before
        );
        let value = json!({
            "added": total - before, "total": total, "validator": validator, "gap": gap, "missing": missing,
        });
        out.print(&value, prose);
    }
}

async fn next_page(outsider: &mut Outsider<'_>, from: Position) -> Result<Export> {
    let Reply::Export(page) = outsider.ask(Request::Export(from)).await? else {
        bail!("it answered another question");
    };
    ensure!(
        page.until != from || page.until >= page.end,
        "its feed makes no progress"
    );
    Ok(page)
}
