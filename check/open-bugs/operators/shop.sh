# shellcheck shell=bash disable=SC2034 # The scripts that source this use its variables.
# After lib.sh: a real network, and on host 4 a shop that is laid out as the package's. It has run with its log in files, and is stopped.
found "$NEW" 4; postgres log; TABLE=$(anchor_url log | tr -d '"')
for n in 0 1 2 3; do init $n; start $n; done; gateway; all_vote 0 1 2 3 && pay >/dev/null || cannot "no network"
host 4; mkdir etc var; cp -r bob var/wallet; root_on 4 install -d -o 65534 -m 700 /dev/shm/unit
KEY=$("$NEW" merchant init --json --config etc/merchant.toml --name Shop --wallet var/wallet --database "$W/var/merchant.db" \
  --listen 0.0.0.0:7370 --send-log-table none | jq -r .api_key)
chown -R 65534:65534 var etc/merchant.toml
shop() { nsenter -t "${HOST[4]}" -n -m env RUNTIME_DIRECTORY=/dev/shm/unit "${AS[@]}" "$NEW" merchant --config "$W/etc/merchant.toml" >>shop.log 2>&1 & PID["s"]=$!; }
api() { curl -sf -H "Authorization: Bearer $KEY" -H "Content-Type: application/json" "$(addr 4):7370/v1/$1" "${@:2}"; }
shop; within 40 curl -sf "$(addr 4):7370/health" || cannot "no shop: $(cat shop.log)"
api invoices -d '{"amount": "500"}' >/dev/null || cannot invoice
stop s
