//! `lantern completions` and `lantern manual`. Both are made from the arguments' own definitions, as `--help` is.

use anyhow::{Context as _, Result};
use clap::Command;
use clap_complete::Shell;
use std::{
    fs,
    io::{self, Write as _},
    path::PathBuf,
};

#[derive(clap::Args)]
pub struct CompletionsArgs {
    /// The shell that will read them
    shell: Shell,
}

#[derive(clap::Args)]
pub struct Args {
    /// Where to write them, such as /usr/local/share/man/man1
    folder: PathBuf,
}

pub fn completions(args: CompletionsArgs, mut lantern: Command) -> Result<()> {
    // The generator panics if it cannot write, so it does not get the real output.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut lantern, "lantern", &mut script);
    Ok(io::stdout().write_all(&script)?)
}

pub fn run(Args { folder }: Args, lantern: Command) -> Result<()> {
    fs::create_dir_all(&folder)
        .and_then(|()| clap_mangen::generate_to(lantern, &folder))
        .with_context(|| format!("cannot write to {}", folder.display()))
}
