# The outside check, with rosters and quicker links

> 2027-01-08, `1b4869da`. **A record.**

These are of a debug build, with the usual two checks excused. None spent money twice.

| Flags | What broke |
|---|---|
| `-seed 202 -anchor` | Nothing |
| `-seed 301` | `D40/false-gap`, once |
| `-seed 302 -faulty worst` | `D5/stuck`, once: [Z570](../bugs/Z570-retries-miss-a-short-quorum.md) |
