"""A start that is refused, because a new ClickHouse shard is named twice, leaves the database unusable with the old URLs
and with the corrected ones. Needs chdb. CONTROL=1 leaves the refused start out."""

import os

from disks import House
from lib import Net, log, main, session, until


def test():
    net = Net()
    a, b = House("a", 16600).start(), House("b", 16601).start()

    def runs(*urls):
        it = net.new_indexer("ix", 16404, *(word for url in urls for word in ("--clickhouse", url))).start()
        until(lambda: not it.alive() or session().get("http://127.0.0.1:16404/ready").ok, 60)
        ok = it.alive()
        log(len(urls), "URLs:", "ready" if ok else it.output().splitlines()[-1])
        it.kill()
        return ok

    assert runs(a.url)
    if not os.environ.get("CONTROL"):
        assert not runs(a.url, b.url, b.url)
    return not all([runs(a.url), runs(a.url, b.url)])


main(test)
