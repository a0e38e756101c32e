#!/bin/bash
# The assembler hands out a folder whose peers.toml does not have the endpoints that the operators signed.
# Each operator verifies it, and the ids agree. CONTROL=1: the same change in descriptors.json is refused.
source "$(dirname "$0")/lib.sh"
found "$NEW" 4
id=$("$NEW" genesis verify network --json | jq -r .id)
file=peers.toml; [ -z "${CONTROL:-}" ] || file=descriptors.json
sed -i -E 's/10\.77\.0\.1([0-3]):7400/10.77.0.1:1750\1/' h?/network/$file
for n in 0 1 2 3; do on $n "$NEW" genesis verify network --key validator.key --balances "$W/balances.csv" --id "$id" >out 2>&1 || { cat out; exit 0; }; done
tail -1 out; grep -q 1750 out && exit 0
for n in 0 1 2 3; do init $n; start $n; done; sleep 15
say "BUG: verified, with no endpoint shown. 15 s after the start: $(ready 0), $(ready 1), $(ready 2), $(ready 3)"; exit 1
