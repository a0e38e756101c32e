"""docs/merchants.md says that lists take ?newest=true and ?limit=. If the guide is changed instead, drop this script."""

from rig import Shop, run


def test(rig):
    rig.boot()
    shop = Shop(rig)
    assert shop.api("payments?newest=true&limit=1")[0] == 200
    status, answer = shop.api("events?newest=true&limit=1")
    rig.check("GET /v1/events?newest=true&limit=1", status == 200, f"{status} {answer}"[:170])


run(test)
