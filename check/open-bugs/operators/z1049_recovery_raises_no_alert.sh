#!/bin/bash
# A validator starts on an empty disk five times, and recovers. How often does ValidatorRecovering fire, with the shipped Prometheus settings?
# CONTROL=1: a peer is paused for 30 s, so that each recovery is slow.
source "$(dirname "$0")/lib.sh"
found "$NEW" 4
for n in 0 1 2 3; do init $n; start $n; done; gateway; all_vote 0 1 2 3 && pay >/dev/null || cannot "no network"
prometheus_on 0; sleep 15; missed=0
for _ in 1 2 3 4 5; do
  began=$SECONDS; stop 0; rm -r h0/store; start 0
  [ -z "${CONTROL:-}" ] || { kill -STOP "${PID[1]}"; sleep 30; kill -CONT "${PID[1]}"; }
  all_vote 0 || cannot "no recovery"; took=$((SECONDS - began)); sleep $((25 - took % 10 + 7)) # each round meets the scrapes 2 s later
  seen=$(query 0 "count_over_time(ALERTS{job=\"lantern-validator\",alertstate=\"firing\"}[$((SECONDS - began))s])" | jq -r '[.data.result[].metric.alertname] | join(" ")')
  say "recovered in $took s; fired: [$seen]"; [[ $seen = *Recover* ]] || missed=$((missed + 1))
done
say "missed $missed of 5"; [ $missed = 0 ] && exit 0; exit 1
