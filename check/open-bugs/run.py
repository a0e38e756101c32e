"""Plays the script of each open bug, and expects the bug to show. README.md describes the scripts."""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
INTERPRETERS = {".py": sys.executable, ".sh": "bash"}
VERDICTS = {0: "does not show", 1: "shows"}
LIMIT_S = 300

# Many of these bugs are races, which one play may miss.
PLAYS = 3

# When the first process of a namespace ends, so does all that it started.
APART = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up && "$@"; exit', "sh"]


def bug_of(script: Path) -> str | None:
    """A bug's script begins with its id. The other files are rigs."""
    found = re.match(r"([a-z]\d+)[-_]", script.name)
    return found[1].upper() if found else None


def play(script: Path) -> tuple[str, str]:
    """The verdict, and what the script printed."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch, tempfile.TemporaryFile("w+", errors="replace") as log:
        # Some servers run as another user.
        os.chmod(scratch, 0o1777)
        command = ["timeout", "--signal=KILL", str(LIMIT_S), *APART, INTERPRETERS[script.suffix], str(script)]
        paths = os.pathsep.join(filter(None, [str(HERE / "startup"), os.environ.get("PYTHONPATH")]))
        environment = os.environ | {"TMPDIR": scratch, "PYTHONPATH": paths}
        status = subprocess.call(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        log.seek(0)
        return VERDICTS.get(status, "could not run"), log.read()


def shows(script: Path) -> bool:
    for _ in range(PLAYS):
        began = time.monotonic()
        verdict, printed = play(script)
        print(f"{bug_of(script):6} {verdict:14} {time.monotonic() - began:4.0f} s  {script.name}", flush=True)
        if verdict == "shows":
            return True
    print(printed[-2000:], flush=True)
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", help="ids, or `all`; with none, all but those in slow.txt")
    wanted = set(parser.parse_args().bugs)

    scripts = [script for script in sorted(HERE.glob("*/*")) if bug_of(script)]
    if not wanted:
        slow = (HERE / "slow.txt").read_text().split()
        scripts = [script for script in scripts if bug_of(script) not in slow]
    elif wanted != {"all"}:
        scripts = [script for script in scripts if bug_of(script) in wanted]
    if not scripts:
        sys.exit("No script has that id.")

    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 2)) as pool:
        shown = sum(pool.map(shows, scripts))
    print(f"{shown} of {len(scripts)} open bugs show.")
    if shown < len(scripts):
        sys.exit("If a bug is fixed, give it a plain test, and delete its script and its line in the README.")


if __name__ == "__main__":
    main()
