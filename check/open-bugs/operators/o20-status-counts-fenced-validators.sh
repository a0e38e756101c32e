#!/bin/bash
# All four reboot on clocks that are an hour fast. The clocks are then set, and each /ready says `fenced`.
# What does `lantern status` say? CONTROL=1 reboots them on right clocks.
source "$(dirname "$0")/lib.sh"
lib=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || cannot "no faketime"
found "$NEW" 4
printf '#!/bin/sh\nLD_PRELOAD=%s FAKETIME_TIMESTAMP_FILE=%s FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 exec %s "$@"\n' \
  "$lib" "$W/clock" "$NEW" >skewed; chmod +x skewed
for n in 0 1 2 3; do init $n; start $n; done; gateway; all_vote 0 1 2 3 || cannot "no network"
for n in 0 1 2 3; do reboot $n; done; [ -n "${CONTROL:-}" ] && echo +0 >clock || echo +3600 >clock
for n in 0 1 2 3; do start $n "$W/skewed"; done; all_vote 0 1 2 3 || cannot "they do not vote"
echo +0 >clock; sleep 30
say "/ready:" "$(for n in 0 1 2 3; do ready $n | cut -d: -f1; done | xargs)" "; the gateway's: $(curl -s 10.77.0.1:17080/ready)"
said=$("$NEW" status --direct | sed -n 2p); echo "status --direct: $said"; echo "status: $("$NEW" status | sed -n 2p)"
pay 1 --timeout 10 >/dev/null 2>&1 && { say "it pays"; exit 0; }
echo "after a payment that failed, status --direct: $("$NEW" status --direct | sed -n 2p)"
grep -q "4 of 4 validators vote" <<<"$said" && { echo BUG; exit 1; }
exit 0
