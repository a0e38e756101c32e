# The bytes of lives and lineups

> 2027-01-09, `806db036`. **Holds.**

## The problem

A quorum must count only within one *lineup*: a committee, and one life of each seat. So votes, barriers, lists, cuts, checkpoint claims, ballots and
shares must each cover a lineup. But release 0.2.0 must keep working beside this one, its stores must open, and its receipts must verify for ever.

## What was chosen

**A value that names the lineup of all zeros has the bytes that it always had.** Any other lineup goes behind a *mark*: a time or a count with every bit set, which no
honest build ever wrote. A committee's number takes the high half of a count that never passes 8,192. [The protocol](../../docs/protocol.md) has the layouts.

| Option | Verdict |
|---|---|
| A new kind of request beside each old one | Nine more kinds, and each rule would handle two. A validator also sorts frames by their first byte before it decodes them, in five places |
| An envelope, `Under(Lineup, Request)` | One kind, but it hides that first byte, and it can nest. A checkpoint and a bond still need a field, since they are stored |
| A lineup on the frame | About a hundred places build a frame. A relayed or stored value would lose it |
| **A field, with a mark** | The rules see one type, and cannot forget the lineup. Six types need a hand-written encoding, from one small module |
| Send only the hash, and look the lineup up | It adds state and a round trip to every link. `compact` gets the same saving where it matters |

| Question | Answer | Why |
|---|---|---|
| Is a life a counter and a random number? | No: a generation, and one number of 56 bits | A second model's reading found that two standbys could pick the same counter, and spend twice. How a number is picked is now a rule, and no format |
| Does a receipt show its lineup? | No. The seal hides it, and keeps all 32 bytes | All votes sign one header, so they are in one lineup. An earlier try kept 20 bytes, which two lineups could share after 2⁸⁰ tries |
| Does an answer to a read sign its lineup? | Only its committee | Round two waits for a quorum of barriers on the read's id, which covers the lineup |
| And a page of undecided transfers? | The whole hash, and the reader checks that all pages agree | A list has no second round. The design gave it only the committee, so a gateway could have mixed in a replaced process's page, which lacks its successor's locks |
| Does a short receipt get a new prefix? | No. It has the mark in place of its date, and then the hash | One decoder and one signing domain, for 8 more bytes |
| Is the committee a field of its own in JSON? | Yes, and it is left out when zero | A client of 0.2.0 ignores it, works out other bytes, and finds every signature wrong |

The first plan was to put a flag in a time's top bit. But a test's liar may sign any time, and then a value would not read back as it was written. With a mark, the one awkward time can be escaped.

## What went with it

Wires 3 and 4, seals, and three requests that nobody sent are deleted. So are the validator's branches for a network that does not thaw, which it now refuses to run.

**The clients' branches for such a network stay.** Most tests of the SDKs and of the shop run on mock networks that do not thaw, so they test a mode that no supported network has.
With the mocks switched to thawing, 10 of the Rust SDK's 190 tests failed. So did 53 of the shop's, and the run was cut off after 150 s, with 220 passed. Those failures were not looked into, and some may be real bugs.
The TypeScript SDK's main mock has no lanes at all. Convert those mocks first, and then replace the branches by one refusal.

`read.rs` and `lane_read.rs` stay apart. They already share their verification, and what is left is two layouts that differ on the wire.

## What it costs

With the zero lineup, nothing on the wire or the disk. Among 100 validators any other takes 808 bytes in a plain batch or read. In a compact batch it takes 805 when it changes, and
then 1. A short receipt grows from 372 bytes to 404. Nothing was timed.
