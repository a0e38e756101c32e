"""A worker process must be able to return what the SDK gave it."""

from rig import run

PROGRAM = """
import multiprocessing, sys
from concurrent.futures import ProcessPoolExecutor
from lantern_pay import Client, Network, Wallet

def pay(recipient):
    return Wallet("alice", Client(Network("network"))).pay(recipient, 100, id="order 1").transfer

if __name__ == "__main__":
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        print(pool.submit(pay, sys.argv[1]).result().amount)
"""


def test(rig):
    rig.boot()
    done = rig.python(PROGRAM, rig.bob)
    assert rig.balance(rig.bob) == 1100
    rig.check("the payment was made, and its caller", done.returncode == 0, (done.stdout + done.stderr).splitlines()[-1])


run(test)
