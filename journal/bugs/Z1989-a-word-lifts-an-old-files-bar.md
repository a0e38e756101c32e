# Z1989: `lantern trust` lifted the bar on an older build's stale key file

> 2027-01-09, `8c27150a`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `8c27150a`. A whole store was copied to a standby that had the key file of an earlier anchor, and was trusted there. It voted on that anchor, and noted there that the file was current. With one liar, two receipts verified. The fix of Z1721 brought this.

## The cause

A plain restart was taken as proof that the log had joined with this anchor. A word makes any start plain.

## The fix

A trusted start proves nothing. If nothing else says which enrolment the file is for, the log no longer counts as established, so a restart proves nothing either.

## What it cost

Such a start needs as many peers as an enrolment. If its key has ever left an anchor, it is barred until it leaves and enrols again. One plain restart on this build avoids both.

## Tests

`a_word_proves_nothing_about_an_older_builds_key_file`, in `crates/sim/tests/traps/rivals.rs`, with the planted bug `a-word-proves-a-key-file-current`. The model has no key files.
