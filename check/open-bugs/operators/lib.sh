# shellcheck shell=bash
# Shared by the scripts here. Source it first. It needs root.
# The script runs again inside new network, mount and PID namespaces, so nothing outside is reached, and all ends with it.
# Host N is a network namespace at 10.77.0.(10+N), with its own /dev/shm. The services run as the user nobody.
# The gateway, the wallets and PostgreSQL are at 10.77.0.1. The genesis is a real one.
cannot() { echo "COULD NOT RUN: $*"; exit 2; }
[ -x "${LANTERN_BIN:-}/lantern" ] || cannot "set LANTERN_BIN"
if [ -z "${SANDBOX:-}" ]; then
  [ "$(id -u)" = 0 ] || cannot "this needs root"
  SANDBOX=$(mktemp -d) || exit 2
  export SANDBOX
  unshare -n -m -p -f --kill-child --mount-proc bash "$0" "$@"
  code=$?
  [ $code = 1 ] && [ ! -e "$SANDBOX/.verdict" ] && code=2
  [ -n "${KEEP:-}" ] && echo "kept $SANDBOX" || rm -rf "$SANDBOX"
  [ $code -le 1 ] && exit $code || exit 2
fi
# Only the script's own `exit 1` is a verdict. Any other failure means that it could not run.
exit() { : >"$SANDBOX/.verdict"; builtin exit "$@"; }
set -u
umask 022
W=$SANDBOX; chmod 755 "$W"; cd "$W" || exit 2
NEW=$(realpath "$LANTERN_BIN")/lantern
OLD=${LANTERN_OLD_BIN:+$(realpath "$LANTERN_OLD_BIN")/lantern}
need_old() { [ -x "$OLD" ] || cannot "set LANTERN_OLD_BIN"; }
AS=(setpriv --reuid 65534 --regid 65534 --clear-groups)
export HOME=$W LANTERN_NETWORK=$W/network LANTERN_PASSPHRASE_FILE=$W/passphrase NO_COLOR=1
mount -t tmpfs none /dev/shm && ip link set lo up && ip link add name br0 type bridge &&
  ip addr add 10.77.0.1/24 dev br0 && ip link set br0 up || cannot "no namespaces"
declare -A HOST PID
T0=$SECONDS
say() { echo "[$((SECONDS - T0))s] $*"; }
addr() { echo "10.77.0.$((10 + $1))"; }

host() { # N
  unshare -n -m sh -c "mount -t tmpfs none /dev/shm && touch $W/.up$1 && exec sleep infinity" &
  HOST[$1]=$!; disown
  until [ -e "$W/.up$1" ]; do sleep 0.02; done
  ip link add name "h$1" type veth peer name eth0 netns "${HOST[$1]}" && ip link set "h$1" master br0 up &&
    nsenter -t "${HOST[$1]}" -n sh -c "ip link set lo up; ip addr add $(addr "$1")/24 dev eth0; ip link set eth0 up" || cannot "no veth"
  install -d -o 65534 -g 65534 "$W/h$1"
}
root_on() { local n=$1; shift; nsenter -t "${HOST[$n]}" -n -m env -C "$W/h$n" "$@"; }
on() { local n=$1; shift; root_on "$n" "${AS[@]}" "$@"; }
start() { # N [binary]
  nsenter -t "${HOST[$1]}" -n -m env -C "$W/h$1" "${AS[@]}" "${2:-$NEW}" validator >>"$W/v$1.log" 2>&1 &
  PID[$1]=$!
}
stop() { kill "-${2:-TERM}" "${PID[$1]}" 2>/dev/null; wait "${PID[$1]}" 2>/dev/null; }
alive() { kill -0 "${PID[$1]}" 2>/dev/null; }
reboot() { stop "$1" KILL; root_on "$1" sh -c 'rm -f /dev/shm/*'; }
ready() { alive "$1" && curl -s -m 3 "$(addr "$1"):7401/ready" | cut -c1-230 || echo "exited"; }
votes() { [ "$(ready "$1")" = voting ]; }
within() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep 0.3; done; }
all_vote() { local n; for n in "$@"; do within 90 votes "$n" || return 1; done; }
setting() { # N name [value]
  sed -i "/^$2 = /d" "$W/h$1/validator.toml"
  [ $# -lt 3 ] || echo "$2 = $3" >>"$W/h$1/validator.toml"
}

PG=$(ls -d /usr/lib/postgresql/*/bin 2>/dev/null | tail -1)
pg_start() { "${AS[@]}" "$PG/pg_ctl" -D "$W/pg" -l "$W/pg/log" -w start >/dev/null; }
pg_stop() { "${AS[@]}" "$PG/pg_ctl" -D "$W/pg" -m immediate -w stop >/dev/null; }
sql() { "$PG/psql" -qAt -h 127.0.0.1 -p 17432 -U lantern -d "$1" -c "$2"; }
postgres() { # one server with TLS, and a database for each name
  [ -x "$PG/initdb" ] || cannot "no PostgreSQL"
  install -d -o 65534 -m 700 "$W/pg"
  "${AS[@]}" "$PG/initdb" -N -D "$W/pg" -U lantern -A trust >/dev/null || cannot initdb
  local ec=(-newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 2)
  openssl req -x509 "${ec[@]}" -subj /CN=ca -keyout ca.key -out ca.pem 2>/dev/null
  openssl req -x509 "${ec[@]}" -CA ca.pem -CAkey ca.key -subj /CN=db -addext subjectAltName=IP:10.77.0.1 \
    -addext basicConstraints=CA:FALSE -keyout pg/server.key -out pg/server.crt 2>/dev/null
  chown 65534 pg/server.*; chmod 600 pg/server.key
  printf "listen_addresses='*'\nport=17432\nssl=on\nunix_socket_directories=''\nshared_buffers=16MB\n" >>pg/postgresql.conf
  echo "host all all 10.77.0.0/24 trust" >>pg/pg_hba.conf
  pg_start || cannot "PostgreSQL does not start"
  local name; for name in "$@"; do sql postgres "CREATE DATABASE $name"; done
}
anchor_url() { echo "\"postgres://lantern@10.77.0.1:17432/$1?sslrootcert=$W/ca.pem\""; }

found() { # binary, count, more options for assemble. The ceremony of docs/operating.md.
  local bin=$1 count=$2 n; shift 2
  mkdir descriptors
  for ((n = 0; n < count; n++)); do
    host $n
    on $n "$bin" genesis describe --network-name harbor --name "Operator $n" --endpoint "$(addr $n):7400" >/dev/null || cannot describe
    cp h$n/descriptor.json descriptors/$n.json
  done
  echo "only a test" >passphrase
  for n in alice bob; do "$bin" wallet create --wallet $n >/dev/null 2>&1 || cannot wallet; done
  ALICE=$("$bin" address --wallet alice) BOB=$("$bin" address --wallet bob)
  printf 'address,amount\n%s,1000000.00\n%s,1000.00\n' "$ALICE" "$BOB" >balances.csv
  "$bin" genesis assemble --network-name harbor --asset USD --balances balances.csv --reserve 0.10 \
    --gateway http://10.77.0.1:17080 "$@" descriptors/*.json >/dev/null || cannot assemble
  for ((n = 0; n < count; n++)); do furnish $n "$bin"; done
}
furnish() { # N binary: the network folder and the settings
  cp -r network "h$1/"; "$2" validator template >"h$1/validator.toml"; setting "$1" admin '"0.0.0.0:7401"'
  setting "$1" verify_threads 2
  if grep -q "needs a vault" "h$1/validator.toml"; then setting "$1" vault '"none"'; fi
}
init() { # N [binary] [database]
  if [ -n "${3:-}" ]; then setting "$1" anchor "$(anchor_url "$3")"; on "$1" "$2" anchor setup >/dev/null || cannot "anchor setup"
  elif [ "${2:-$NEW}" = "$NEW" ]; then setting "$1" anchor '"none"'; fi
  on "$1" "${2:-$NEW}" init >/dev/null || cannot init
}
gateway() { # [binary]
  printf 'network = "network"\nlisten = "10.77.0.1:17080"\nadmin = "127.0.0.1:17081"\nrequire_bbr = false\n' >gateway.toml
  "${1:-$NEW}" gateway >>gateway.log 2>&1 &
  PID[g]=$!
}
pay() { "${PAYER:-$NEW}" pay "$BOB" "${1:-1}" --wallet alice "${@:2}"; }
