//! Paths on the command line. No shell expands `--wallet=~/x`, a quoted path, or a unit's variable.

use clap::{Arg, ArgMatches, Command, builder::ValueParser};
use lantern_net::NotAPath;
use std::path::PathBuf;

/// Fails if a path in these `matches` of `command` does not exist, and was plainly meant as something else.
/// Clap's own errors would quote it, and it may hold a password.
pub fn check(command: &Command, matches: &ArgMatches) -> anyhow::Result<()> {
    let is_path = |it: &&Arg| it.get_value_parser().type_id() == ValueParser::path_buf().type_id();
    for arg in command.get_arguments().filter(is_path) {
        let paths = matches.try_get_many::<PathBuf>(arg.get_id().as_str());
        for path in paths.ok().flatten().into_iter().flatten() {
            // A single file may well be named `receipt-12:30.json`.
            let is_wrong = |why: &NotAPath| {
                let is_file = arg.get_value_names().is_none_or(|it| it[0] != "FOLDER");
                let is_url = path.to_string_lossy().contains("://");
                !path.exists() && (*why != NotAPath::Address || is_url || !is_file)
            };
            if let Some(why) = NotAPath::check(path).err().filter(is_wrong) {
                let name =
                    (arg.get_long()).map_or(arg.get_id().to_string(), |it| format!("--{it}"));
                anyhow::bail!("`{name}` must be a path, but {why}");
            }
        }
    }
    match matches.subcommand() {
        Some((name, matches)) => {
            (command.find_subcommand(name)).map_or(Ok(()), |it| check(it, matches))
        }
        None => Ok(()),
    }
}
