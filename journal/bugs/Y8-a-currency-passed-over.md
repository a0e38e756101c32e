# Y8: Another currency, or a reference, was passed over

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. 5000 under `Currency code` JPY was paid in USD. A reference behind a spreadsheet's apostrophe was dropped.

## The cause

Only four exact headings named a currency, and only a bare reference was noticed.

## The fix

[`ignored.rs`](../../crates/table/src/ignored.rs) knows a currency by any heading that holds the word, or by a well-known code under any heading. It unwraps a reference.

## What it cost

An unknown code under an unknown heading is still ignored, and the command names that column.

## Tests

`whatever_could_pay_wrongly_is_refused_with_its_line_and_cause`.
