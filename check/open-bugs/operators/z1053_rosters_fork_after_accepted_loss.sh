#!/bin/bash
# Roster 1 opens, and every folder has it in rosters.json. Every disk is then lost, a backup from before the roster is restored, and the
# loss is accepted. Another validator then moves by roster. CONTROL=1: the backup is from after the roster.
source "$(dirname "$0")/lib.sh"
found "$NEW" 4 --checkpoint-turn-ms 3000
for n in 0 1 2 3; do init $n; start $n; done; gateway; all_vote 0 1 2 3 && pay >/dev/null || cannot "no network"
stop 0; cp -a h0/store backup; start 0; all_vote 0
roster() { on $1 "$NEW" roster describe --endpoint 10.77.0.9$1:7400 >/dev/null && "$NEW" roster draft h$1/seat.json >/dev/null || cannot draft
  for n in 0 1 2; do on $n "$NEW" roster approve "$W/roster.json" >/dev/null || cannot approve; done
  timeout 60 "$NEW" roster status --until "$(jq .number roster.json)" --json | tail -1 | jq -c '{roster, id}'; }
roster 1
for folder in network h{0,1,2,3}/network; do "$NEW" roster fetch --network $folder >/dev/null || cannot fetch; done
root_on 1 ip addr add 10.77.0.91/24 dev eth0
[ -z "${CONTROL:-}" ] || { stop 0; rm -r backup; cp -a h0/store backup; start 0; all_vote 0; }
for n in 0 1 2 3; do stop $n; rm -r h$n/store; done; cp -a backup h0/store; on 0 "$NEW" recover >/dev/null
for n in 0 1 2 3; do start $n; done; sleep 15
for n in 0 1 2 3; do stop $n; on $n "$NEW" recover --accept-loss >/dev/null || cannot accept; start $n; done
all_vote 0 1 2 3 && pay >/dev/null || cannot "no return"
"$NEW" roster status | head -1; "$NEW" roster fetch
roster 2
stop 2; root_on 2 sh -c 'ip addr del 10.77.0.12/24 dev eth0; ip addr add 10.77.0.92/24 dev eth0'; start 2; sleep 30
"$NEW" roster fetch; grep 7400 network/peers.toml | tr -d '\n'; echo
say "validator 2 is $(curl -s 10.77.0.92:7401/ready). The gateway: $("$NEW" status | sed -n 2p)"
grep -q 10.77.0.92 network/peers.toml && exit 0
say BUG; exit 1
