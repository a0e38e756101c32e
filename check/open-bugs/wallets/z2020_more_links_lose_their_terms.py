"""Z2020. Z1825 again: an expired link is paid, with no reference, if its `&` is a numeric entity, or a line was broken after it."""

from lib import main, need


def test(net):
    folder, shop, paid = net.wallet(1000)[0], net.wallet(1)[1], []
    for mark in ("&", "&#038;", "&#x26;", "&amp;amp;", "&\n", "& "):
        result = net.run("pay", f"lantern:{shop}?amount=1{mark}reference={'ab' * 16}{mark}expires=1000", "--wallet", folder)
        print(repr(mark), result.last.get("error") or f"paid with the reference {result.last['inclusion']['transfer']['reference']}")
        paid.append(result.rc == 0)
    need(not paid[0], "the control")
    return any(paid)


main(test)
