# Flaky tests

> 2027-01-10, `5c85fcde`. **A record.**

CI failed in `scripts/test-anchor` after 111 s, and its log was cut before the test's name. `scripts/test` now ends with the names.
