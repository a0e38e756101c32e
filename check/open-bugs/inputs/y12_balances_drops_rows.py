"""`lantern balances` must not take a first row with a damaged address for a heading."""

from rig import run, save


def test(rig):
    rig.boot()
    save("accounts.txt", f"{rig.bob[1:]}\n{rig.carol}\n{rig.dave}\n")
    done = rig.lantern("balances", "accounts.txt", check=False)
    rig.check(
        "the first address has lost its first letter",
        "line 1" in done.said,
        f"exit {done.returncode}, {len(done.stdout.splitlines())} of 3 rows, warning {done.stderr!r}",
    )


run(test)
