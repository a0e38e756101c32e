#!/bin/bash
# At the founding, two of four operators keep their keys at mode 400. `init` fails. They mend that, and do as each message says.
# Does the network start? CONTROL=1 leaves the mode at 600.
source "$(dirname "$0")/lib.sh"
postgres a0 a1
found "$NEW" 4
for n in 2 3; do init $n; done
try() { echo "\$ lantern $*"; on $n timeout 5 "$NEW" "$@" 2>&1 | tail -1 | cut -c1-200; return ${PIPESTATUS[0]}; }
for n in 0 1; do
  setting $n anchor "$(anchor_url a$n)"; on $n "$NEW" anchor setup >/dev/null || cannot setup
  [ -n "${CONTROL:-}" ] || chmod 400 h$n/validator.key
  try init || { chmod 600 h$n/validator.key; try init; try validator; try anchor enrol; }
done
for n in 0 1 2 3; do start $n; done
within 60 votes 0 && { say "it votes"; exit 0; }
say "BUG:" "$(for n in 0 1 2 3; do ready $n; done | xargs)"; exit 1
