"""Small helpers beside the rig."""

import time

R = "ab" * 16


def link(shop):
    return f"lantern:{shop}?amount=7&reference={R}"


def csv(net, rows, name="rows.csv"):
    return net.write(name, "address,amount,reference\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))


def people(net, count):
    return [net.wallet()[1] for _ in range(count)]


def restored(net, phrase):
    time.sleep(2)  # For the indexer.
    return net.restore(phrase)
