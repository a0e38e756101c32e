"""On top of cluster.py: the control run, and cuts in the network."""

import subprocess
import sys

CONTROL = "control" in sys.argv


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def drop(*rules):
    nft("table inet t { chain c { type filter hook input priority 0; }\n}\n" + "".join(f"add rule inet t c {r} drop\n" for r in rules))


def heal():
    drop()
    nft("flush chain inet t c")
