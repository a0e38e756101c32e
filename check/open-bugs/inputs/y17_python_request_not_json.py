"""`Merchant.request` must not call a good answer, or a request that it never sent, a silence to be retried."""

from rig import Shop, run

PROGRAM = """
import sys
from lantern_pay import Merchant
try:
    Merchant(*sys.argv[1:3]).request("GET", sys.argv[3])
    print("answered")
except Exception as error:
    print(getattr(error, "code", ""), getattr(error, "retry", ""), error)
"""


def test(rig):
    rig.boot()
    shop = Shop(rig)
    assert shop.api("statement.csv")[0] == 200
    for path in ("statement.csv", "invoices?q=green tea"):
        said = rig.python(PROGRAM, shop.url, shop.key, path).stdout.strip()
        assert said
        rig.check(path, not said.startswith("unanswered"), said)


run(test)
