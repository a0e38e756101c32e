# Shared by the scripts in this folder.

# Installs Debian packages. That changes the machine, so it needs consent: LANTERN_INSTALL=1, or a yes at the terminal.
apt_install() {
  local answer=
  if [ "${LANTERN_INSTALL:-}" != 1 ]; then
    [ ! -t 0 ] || read -r -p "Install $* with apt-get, as root? [y/N] " answer
    [ "$answer" = y ] || fail "This needs $*. Install that, or set LANTERN_INSTALL=1 to let apt-get do it."
  fi

  local as_root=()
  [ "$(id -u)" = 0 ] || as_root=(sudo)
  echo "Installing $*" >&2
  # Suites run side by side, and apt fails where it could wait.
  as_root+=(flock /etc/apt)
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "$@" >/dev/null
}

# Prints a port that nothing listens on. It lies outside the range from which the kernel gives ports to outgoing
# connections, if that leaves room. Above is better: the Rust tests, which may be running, reserve theirs below, and
# nothing listens on those while a server is down. The last 300 are left for a caller that counts on from its port.
free_port() {
  local port low=32768 high=60999 first=20000 count=10000
  [ ! -r /proc/sys/net/ipv4/ip_local_port_range ] || read -r low high <<<"$(</proc/sys/net/ipv4/ip_local_port_range)"
  if ((high <= 61535)); then
    first=$((high + 1)) count=$((65235 - high))
  elif ((low >= 14000)); then
    first=10000 count=$((low - 10000))
  fi

  # Each `$(free_port)` is a new process, so calls in a row differ, even if no server listens yet.
  port=$((first + ${BASHPID:-$RANDOM} % count))
  while (: <"/dev/tcp/127.0.0.1/$port") 2>/dev/null; do port=$((first + RANDOM % count)); done
  echo "$port"
}

fail() {
  echo "$*" >&2
  exit 1
}

# Installs whichever of these commands is missing, from the Debian package of the same name.
need() {
  local command
  for command; do command -v "$command" >/dev/null || apt_install "$command"; done
}

# Sets LANTERN to the binary under test. `scripts/test` has built one already.
need_lantern() {
  if [ -z "${LANTERN:-}" ]; then
    cargo build --locked --bin lantern
    LANTERN=${CARGO_TARGET_DIR:-target}/debug/lantern
  fi
  LANTERN=$(realpath "$LANTERN")
  export LANTERN
}

# Sets CHROMIUM to a browser that the tests can drive.
need_browser() {
  command -v npm >/dev/null || fail "These tests need Node 20.19 or later."
  [ -n "${CHROMIUM:-}" ] || need chromium
  export CHROMIUM=${CHROMIUM:-$(command -v chromium)}
}

# Installs a folder's npm packages, unless those of its lock file are there already.
npm_install() {
  [ "$1/node_modules/.package-lock.json" -nt "$1/package-lock.json" ] ||
    npm --prefix "$1" ci --no-audit --no-fund --loglevel=error >&2
}

# Puts the programs of a PostgreSQL server on the PATH.
need_postgres() {
  find_initdb() { command -v initdb || compgen -G '/usr/lib/postgresql/*/bin/initdb' | tail -1; }
  find_initdb >/dev/null || apt_install postgresql
  PATH=$(dirname "$(realpath "$(find_initdb)")"):$PATH
}

# Puts the Python package, with a debug build of its module, in the folder $1.
python_package() {
  # `maturin build` would choose other features, and build the whole tree again. Naming an example gives those of
  # `cargo test`, so only the module itself is built.
  cargo build --locked --workspace --lib --example pay
  cp -r sdk/python/src/lantern_pay "$1"
  local module=${CARGO_TARGET_DIR:-target}/debug/liblantern_python.so
  [ -f "$module" ] || module=${module%.so}.dylib
  cp "$module" "$1/lantern_pay/_native.abi3.so"
  strip -S "$1/lantern_pay/_native.abi3.so"
}

# Makes a virtual environment in the folder $1, with the requirements in the file $2, and puts it on the PATH.
python_environment() {
  python3 -c 'import ensurepip' 2>/dev/null || apt_install python3-venv
  python3 -m venv "$1/venv"
  PATH=$1/venv/bin:$PATH
  export PYTHONDONTWRITEBYTECODE=1 PIP_DISABLE_PIP_VERSION_CHECK=1 RUFF_NO_CACHE=true MYPY_CACHE_DIR=$1/mypy
  pip install --quiet --no-compile -r "$2"
}

# Runs tests of sdk/python/tests in the folder $1, with the other arguments for pytest. Some drive the TypeScript wallet.
python_tests() {
  npm_install sdk/typescript
  export LANTERN_TYPESCRIPT_STEP=$1/step.mjs
  (cd sdk/typescript && npx esbuild test/support/step.ts --bundle --platform=node --format=esm --log-level=warning \
    --outfile="$LANTERN_TYPESCRIPT_STEP")
  # At a loopback address of their own, no other test takes the servers' ports.
  export LANTERN_TEST_HOST=${LANTERN_TEST_HOST:-127.$((2 + RANDOM % 250)).$((RANDOM % 256)).1}
  export LANTERN_TEST_PORT=${LANTERN_TEST_PORT:-$(free_port)}
  export no_proxy=$LANTERN_TEST_HOST NO_PROXY=$LANTERN_TEST_HOST
  (cd "$1" && pytest --quiet -p no:cacheprovider --basetemp "$1/tests" "${@:2}")
}
