# An exchange, from the guides alone

> 2027-01-10, `99db876a`. **Holds.**

A model that had read no source played an exchange's engineer. It had the README, six guides, the command, and the Python SDK, which took five minutes to build.
The network was `lantern localnet --indexer`: four validators and one gateway, on 32 cores that stood at a load of 75 to 400 from other work. Each figure is one run, of the build before the fixes below.

| Step | 1,000 accounts | 1,000,000 |
|---|---|---|
| Open | 0.09 s | 12 s |
| Fund each, from one wallet | 0.19 s | 245 s, and 1.6 GiB |
| Read every balance | 0.03 s | 16 to 39 s |
| Stream every deposit into SQLite | 0.12 s | 23 s, with a `kill -9` after 786,432 |
| One more deposit, from paying to the stream | 0.2 s | 0.3 s, and 3.1 s for the first |
| Pay from each: until a `kill -9` at a third; the whole list again | 0.12 s; 0.6 s | 18 s; 83 s, and 1.2 GiB |
| Repeat that list from an older copy | 0.53 s | **Stopped after 190 s, at about 180,000** |
| Restore from the phrase: open; every deposit | 0.06 s; 0.06 s | 16 s; 31 s |
| Refuse a payout; hold a deposit; release it | 0.02 s; 0.25 s; under 0.01 s | The same |
| Move one account to a new key, with no thief | 0.15 s | 0.13 s |
| Reserves: sign; prove; verify with no network | 0.16 s; 0.06 s; 0.02 s | 5.5 s; 6.0 s; 2.7 s, for 132 MB |

After the kills and restores, every account had been credited 100 and debited 5, and the backend held each deposit once. A second process on one folder was refused in 2 s.
Two folders that paid 270 rows at the same moment paid each once. Of 27 lists of accounts, as people save or mistype them, `lantern balances` dropped no account. It counted one that a `#` was meant to leave out.

## What it found

| Bug | What happened | Now |
|---|---|---|
| [Z4820](../bugs/Z4820-a-held-deposit-is-spent.md) | An older copy spent a deposit that screening had held. | Fixed |
| [Z4821](../bugs/Z4821-a-busy-thief-beats-every-move.md) | `move-all` lost three runs of three to a thief who paid in a loop. | Fixed in Rust. It takes 0.3 to 2.5 s. |
| Z4822 | A restored keyring repeated under 1,000 paid ids a second: about 18 minutes for the million. | Fixed. From the phrase, a debug build repeated the million in 109 s. |
| Z4823 | `reserves prove` refused a list with a heading, a byte order mark, quotation marks or semicolons. So it refused its own file, once a spreadsheet had saved it. | It shares the reader of `balances`, which holds the whole file in memory. |
| Z4824 | The Go verifier gave a network that names its asset the wrong id, and so would refuse its receipts. That was seen in making it [a module](../../sdk/go/README.md). | Fixed |
| [Z3106, Z3206](../bugs/Z3106-a-long-history-slows-a-wallet.md) | A restored wallet's first payment took 22 s after 100,000 transfers, in silence. `lantern balances` was silent for 32 s. | Both show progress. |

**Z4822.** Each account fetched its receipts by itself, 64 at a time. While that queue is full, one payment at a time now also reads a page of the whole network's transfers, and keeps what any account sent.
No payment depends on that, so a lying indexer can only waste it. It begins at the network's first transfer, so it helps little where the keyring's are a small share of a long history. The balances were not read again after the run of 109 s.

## Where the guides misled

- "Each id names one payment in the whole keyring" holds only in a folder that has seen the id. An older copy paid it again from another account. The guide now says so.
- An account that is restored as a wallet holds the keyring's whole phrase. Nothing warned against putting that on a customer's phone.
- `reserves prove` does not know the challenge, so a mistyped signature reaches the auditor. The guide now says to verify first.

## What is left

- The slowest step is funding a million from one wallet. Its first 20 s show only "0 of 1,000,000".
- A keyring's payment that fetches a long history shows no progress: 10 s for 100,000 transfers.
- Python's `move_all` takes another account of the stolen phrase, as `--to-address` does.
- Reads and short receipts are still verified only inside the outside check, and not by the Go module.
