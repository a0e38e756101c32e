"""ClickHouse loses its disk, comes up empty, and is then restored from its backup. The only indexer exits, and says that another
is writing. Needs chdb. CONTROL=1 restores the backup with no empty start between."""

import os
import shutil
import time

from disks import House, sh
from lib import Net, log, main, path, session, until


def test():
    net = Net()
    house = House("house", 16600).start()
    indexer = net.new_indexer("ix", 16404, "--clickhouse", house.url)

    def ready():
        return until(lambda: not indexer.alive() or session().get("http://127.0.0.1:16404/ready").ok, 120)

    indexer.start()
    ready()
    indexer.kill()
    indexer.start()
    ready()
    house.kill()
    sh("cp", "-a", house.data, path("backup"))
    if not os.environ.get("CONTROL"):
        shutil.rmtree(house.data)
        os.mkdir(house.data)
    house.start()
    net.payer(10)
    time.sleep(8)
    ready()
    assert indexer.alive()
    house.kill()
    shutil.rmtree(house.data)
    sh("cp", "-a", path("backup"), house.data)
    house.start()
    net.payer(10)
    time.sleep(8)
    ready()
    log("the indexer runs" if indexer.alive() else "it exited: " + indexer.output().splitlines()[-1])
    return not indexer.alive()


main(test)
