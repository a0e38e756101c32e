#!/bin/bash
# Roster 1 is open. Validator 3 is cut off from its peers, and has lost its disk. Its operator runs `roster fetch` and `roster status`.
# CONTROL=1: it is not cut off.
source "$(dirname "$0")/lib.sh"
found "$NEW" 4 --checkpoint-turn-ms 3000
for n in 0 1 2 3; do init $n; start $n; done; all_vote 0 1 2 3 || cannot "no network"
on 1 "$NEW" roster describe --endpoint 10.77.0.91:7400 >/dev/null && "$NEW" roster draft h1/seat.json >/dev/null || cannot draft
for n in 0 1 2; do on $n "$NEW" roster approve "$W/roster.json" >/dev/null || cannot approve; done
timeout 60 "$NEW" roster status --until 1 >/dev/null || cannot "no roster"
on 3 "$NEW" roster status | head -1
stop 3; rm -r h3/store
[ -n "${CONTROL:-}" ] || for n in 0 1 2; do root_on 3 ip route add blackhole "$(addr $n)"; done
start 3; within 30 curl -sf "$(addr 3):7401/status"; say "validator 3 is $(ready 3)"
on 3 "$NEW" roster status | head -2
root_on 3 "$NEW" roster fetch --network network >out; code=$?; cat out
[ $code = 0 ] && grep -q "has roster 0" out && { say BUG; exit 1; }
grep -q "has roster" out || echo "it refused"; exit 0
