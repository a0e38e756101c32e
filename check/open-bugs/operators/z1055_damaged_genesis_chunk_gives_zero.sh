#!/bin/bash
# One bit of a file in the indexer's network/state is flipped. What does it say that an account began with? CONTROL=1: no damage.
source "$(dirname "$0")/lib.sh"
found "$NEW" 4; rm -r network
python3 - "$(dirname "$(realpath "$0")")/../services" >balances.csv <<'END' || cannot python
import sys; sys.path.insert(0, sys.argv[1])
from lib import address, nacl
print("address,amount")
for key in sorted(bytes(nacl.signing.SigningKey.generate().verify_key) for _ in range(80000)): print(address(key) + ",12.50")
END
"$NEW" genesis assemble --network-name harbor --balances balances.csv --reserve 0.10 descriptors/*.json >/dev/null || cannot assemble
size=$(jq .parameters.chunk_accounts network/genesis.json); who=$(sed -n "$((size + 10))p" balances.csv | cut -d, -f1)
[ -n "${CONTROL:-}" ] || python3 - <<'END' || cannot damage
import glob, os
second = sorted((f for f in glob.glob("network/state/*") if os.path.getsize(f) > 9999), key=lambda f: open(f, "rb").read(32))[1]
with open(second, "r+b") as f: byte = f.read(1)[0]; assert byte < 128; f.seek(0); f.write(bytes([byte ^ 128]))
END
"$NEW" indexer --listen 127.0.0.1:17404 >indexer.log 2>&1 &
within 20 curl -sf 127.0.0.1:17404/v1/status || cannot indexer; sleep 2
status=$(curl -s -o answer -w '%{http_code}' "127.0.0.1:17404/v1/accounts/$who/opening"); say "$status $(cut -c1-60 answer)"
[ "$status" = 200 ] && [ "$(jq -r .balance answer)" != 1250 ] && { say BUG; exit 1; }
exit 0
