"""How a long call shows its progress. A keyring can be given a function of your own instead."""

import sys


def show(what: str, done: int, total: int) -> None:
    """Writes one line to standard error."""
    print(f"{what}: {done:,} of {total:,}", file=sys.stderr, flush=True)
