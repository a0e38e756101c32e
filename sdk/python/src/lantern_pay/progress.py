"""What a keyring does about a long call, unless it is given a function of your own."""

import sys


def show(what: str, done: int, total: int) -> None:
    """Writes one line to standard error."""
    print(f"{what}: {done:,} of {total:,}", file=sys.stderr, flush=True)
