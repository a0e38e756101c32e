//! `lantern balances`: a quorum read of every account in a file, verified here.

use crate::{
    options::{ClientOptions, cannot_read},
    output::Output,
    prose,
};
use anyhow::{Context as _, Result, bail, ensure};
use lantern_protocol::Address;
use serde_json::json;
use std::{fs::File, io::Read as _, path::PathBuf};

/// Room for a million addresses, each with a few other cells.
const MAX_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// A text or CSV file in UTF-8, with one address on each line. Headings and other columns are ignored
    file: PathBuf,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let mut text = String::new();
    let read = |file: File| file.take(MAX_BYTES).read_to_string(&mut text);
    let length =
        (File::open(&args.file).and_then(read)).with_context(|| cannot_read(&args.file))?;
    let name = args.file.display();
    ensure!(
        (length as u64) < MAX_BYTES,
        "{name} is too long; split it into parts under 256 MiB"
    );
    let accounts = addresses(&text).with_context(|| name.to_string())?;

    let client = args.client.connect()?;
    let balances = client.read_many(&accounts).await?;
    let (mut values, mut lines) = (Vec::new(), Vec::new());
    for (address, balance) in accounts.iter().zip(balances) {
        let counters = balance.counters;
        values.push(json!({
            "address": address,
            "balance": balance.amount.to_string(),
            "credited": counters.credited.to_string(),
            "debited": counters.debited.to_string(),
            "undecided": counters.undecided,
        }));
        let amount = prose::amount(client.network(), balance.amount);
        let note = counters
            .undecided
            .then_some(" (some transfers may be undecided: see `lantern balance`)");
        lines.push(format!("{address} {amount}{}", note.unwrap_or_default()));
    }
    out.print(
        &json!({ "verified": true, "balances": values }),
        lines.join("\n"),
    );
    Ok(())
}

/// The one address on each line. Only empty rows, and headings before the first address, may have none.
fn addresses(text: &str) -> Result<Vec<Address>> {
    let example = Address::default().to_string();
    let prefix = example.split_inclusive('1').next().unwrap_or_default();
    let is_address =
        |word: &&str| (word.get(..prefix.len())).is_some_and(|it| it.eq_ignore_ascii_case(prefix));
    let mut accounts = Vec::new();
    for (line, number) in text.lines().flat_map(|it| it.split('\r')).zip(1..) {
        let words = line.split(|letter: char| !letter.is_alphanumeric());
        match Vec::from_iter(words.filter(is_address))[..] {
            [word] => accounts.push(word.parse().with_context(|| format!("line {number}"))?),
            [] if accounts.is_empty() || !line.contains(char::is_alphanumeric) => {}
            [] => bail!("line {number} has no address"),
            _ => bail!("line {number} has more than one address"),
        }
    }
    ensure!(!accounts.is_empty(), "it has no address");
    Ok(accounts)
}

#[test]
fn a_saved_sheet_reads_as_a_plain_list_does_and_a_mistake_names_its_line() {
    let (a, b) = (Address([1; 32]), Address([2; 32]));
    let loud = b.to_string().to_uppercase();
    let sheet =
        format!("\u{feff}Customers\r\nName;Address\r\n\"Ann, Ltd\";\"{a}\"\r\n;\r\nBo;{loud}");
    assert_eq!(addresses(&sheet).unwrap(), [a, b]);
    for wrong in [format!("{b}q"), format!("{a},{b}"), "Bo".into()] {
        let error = addresses(&format!("{a}\n{wrong}")).unwrap_err();
        assert!(error.to_string().starts_with("line 2"), "{error}");
    }
}
