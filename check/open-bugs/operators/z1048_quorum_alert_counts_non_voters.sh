#!/bin/bash
# Two of four validators lose their disks, and stay `recovering`. Payments have stopped. Is a healthy validator's QuorumAtRisk raised?
# CONTROL=1: those two are down instead.
source "$(dirname "$0")/lib.sh"
found "$NEW" 4
for n in 0 1 2 3; do init $n; start $n; done; gateway; all_vote 0 1 2 3 && pay >/dev/null || cannot "no network"
prometheus_on 0
stop 2; stop 3; rm -r h2/store h3/store
[ -n "${CONTROL:-}" ] || { start 2; start 3; }
pay 1 --timeout 40 >/dev/null 2>&1 && cannot "it pays"; sleep 20
"$NEW" status | sed -n 2p
say "$(ready 2), $(ready 3); $(curl -s "$(addr 0):7401/metrics" | grep '^lantern_validator_peers'); pending or firing: [$(alerts 0)]"
alerts 0 | grep -q QuorumAtRisk && exit 0
say BUG; exit 1
