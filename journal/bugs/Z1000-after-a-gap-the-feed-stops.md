# Z1000: After a gap, the feed stops reading an archive, so payments that it keeps never come

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** One validator of four is an archive, and the others have pruned. A subscriber asks for `cursor=oldest`. It gets a `gap` after 0.3 s.
  A moment later the gateway moves its cursor to the end of the archive's log, unread. 25,805 of 32,000 payments never came, though a lookup by slot gave the first of them at once.
  The cursor has passed them, so resuming cannot find them either. If the gateway happens to draw the archive as a fast source, and the history takes only seconds to read, all come.
  With `away`, the archive is down for the first 10 s, and a short history is lost in the same way.
- **Promise.** D20 as corrected ("From the feed: while in the log"). gateway.md, in bold: "A payment comes as long as one honest validator still keeps it". D39's "or reports a gap" is kept.
- **Cause.** `Feed::emit` (`crates/gateway-rules/src/feed/mod.rs:352`) forgets the losses once it has told of the gap. The validators that pruned then pass for whole (`feed/audits.rs:81`), and vouch.
  `f + 1` such vouches "prove" that nothing is missing, so `write_off` (`feed/source.rs:248`) drops the archive's unread hole.
- **Control.** Nobody prunes: 32,000 of 32,000.
- **The tester's idea for a fix.** After a gap, an audit must not write off a backlog hole that was open at the gap.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1000_feed_gives_up_on_an_archive.py) shows it. CI does not play that.
