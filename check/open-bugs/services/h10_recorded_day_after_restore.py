"""After a restore with two instances and logs in files, deposits move out of a past period under dated=recorded, into the present.

Both instances are stopped for the restore, and are started five seconds apart. CONTROL=1 restores nothing.
"""

import csv
import datetime
import io
import os
import time

from lib import Net, Postgres, Shop, log, main, until


def test():
    net = Net()
    pg = Postgres("books", 16501)
    shop = Shop(net, instances=2, database=pg.url)
    payer = net.payer()
    link = shop.post("deposit-links", {"customer": "alice"})["id"]
    pg.backup("backup")
    for _ in range(100):
        payer.pay(shop.address, 100, link)
    shop.instances[0].kill()  # So that the second surely records some. With both up, they share the work by chance.
    for _ in range(100):
        payer.pay(shop.address, 100, link)
    until(lambda: len(shop.get("payments", at=1)) == 200)
    shop.instances[0].start()
    shop.healthy()
    time.sleep(3)
    end = datetime.datetime.utcfromtimestamp(int(time.time()) - 1).isoformat()

    def lines(period):
        return list(csv.DictReader(io.StringIO(shop.get(f"statement.csv?dated=recorded&{period}={end}"))))

    before = lines("until")
    for it in shop.instances:
        it.kill()
    if not os.environ.get("CONTROL"):
        pg.restore("backup")
    for it in shop.instances:
        it.start()
        time.sleep(5)
    shop.healthy()
    after, next = lines("until"), lines("from")
    log(f"the ended period had {len(before)} deposits, and now has {len(after)}; the next period has {len(next)} of them again")
    return after != before


main(test)
