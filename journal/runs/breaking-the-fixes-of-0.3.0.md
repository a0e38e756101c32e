# Trying to break the fixes of 0.3.0

> 2027-01-10, `1ae1ef63`. **A record.**

The tester was a model, which wrote none of the code.

Each run had four validators, as separate processes. Many ran at once, on four cores of a shared machine, and each case ran once.
Cancelling from the command line and TypeScript, and the shop's cases, used a debug build of `1ae1ef63`. The rest used a release build of `050c2d30`, with the TypeScript SDK of `1ae1ef63`.

It found [Z4020](../bugs/Z4020-a-fast-clock-misdates-the-statement.md), [Z4021](../bugs/Z4021-a-paid-row-is-paid-again.md), [Z4022](../bugs/Z4022-a-name-is-taken-for-a-unit.md) and [Z4023](../bugs/Z4023-a-placeholder-becomes-the-books.md).

| What was tried | What happened |
|---|---|
| Cancelling one payment, 15 ways: two to four validators killed or cut off for 10 to 55 s, one to three gateways, a gateway's restart, a second device, and cancelling during the outage | None jammed. Twelve were cancelled, and the recipient got nothing. Three were paid, and `cancel` said so. In those, one or two validators were in reach while the rest were cut off, so they had presumably locked it. The locks were not read |
| Cancelling rows of a list of four from Python, in four orders | Just the cancelled rows went unpaid, and the next payment went through |
| A transfer with too little money, beside a validator that is paused, cut off or dead. Money then comes | With a fault, all nine got `pending`, and two then settled. With none, all three got `insufficient_funds`, and had not settled 9 s later. On 0.2.0, one of twelve was refused and then settled |
| Five runs of 100 s in which one or two validators, up to two of three gateways, and the shop were killed or paused, again and again. A shop, `watch` and four Python feeds followed. Two of those kept resuming from cursors | None lacked any of 4,793 payments, and no feed reported a gap. Two TypeScript feeds followed the last two runs, and lacked none of 2,178. In the first three they did not start, by the tester's mistake |
| A shop that is down over a deadline, and returns with its clock right, or two hours out either way. A deadline with no gateway, and then no quorum | The punctual payment was `paid` each time, and the late one `late`. Nothing expired until the clock was right, or a quorum was back |
| Two refunds and a `dismiss` at once, twelve times. `refund_late` after money was kept, and a restart | One refund each time. `dismiss` got 200 too, so its refusal was not reached. Only the late money went back |
| A real network of 0.2.0 with a shop and no anchors, upgraded by the changelog, one validator at a time | Each refusal named its line. A payment went through at each step, and an old id was not paid again |
| Wrong values: 7 for `anchor`, 4 for `send_log_table`, 5 for `public_url`, 16 for `database`, and a token for 3 plain URLs | All were refused, but Z4023 |
| About 100 spare cells and titles in a payout, on both releases, and 60 variants of one file | Z4021 and Z4022. No variant was misread. Fourteen were refused, and one of those was an ordinary form: an exponent, which the guide refuses |

**Not tried:** a feed whose stretch is pruned or lost, so no `gap` was ever due; lying gateways or validators; an indexer; PostgreSQL; anchored keys' upgrade; the browser.
Of the cancelling, feed and shop cases, only Z4020 had a control on 0.2.0.
