"""Z2017. A draft lists only the oldest 16 of the slots that nobody shows. If the folder paid those online, its lost slot among the
later ones passes, and `lantern sign` pays an order twice, as in Z1658. The indexer is down.
"""

from lib import main, need


def test(net):
    shop, other, twice = net.wallet(10)[1], net.wallet(10)[1], {}
    net.kill("ix")
    for online in (15, 16):
        cold, account, phrase = net.wallet(1000)
        before = net.balance(shop)

        def sign(*draft):
            net.ok("draft", *draft, "--from", account, "--timeout", 9)
            return net.run("sign", "draft.json", "--wallet", cold, "--yes")

        for _ in range(online):
            net.ok("pay", other, 1, "--wallet", cold)
        need(sign(other, 25).rc == 0, "it should be signed, and is never sent")
        link = f"lantern:{shop}?amount=25&reference={'ab' * 16}"
        net.ok("pay", link, "--wallet", net.restore(phrase), "--not-paid-before")
        for _ in range(16):
            need(sign(other, 1).rc == 0, "it should be signed")
            net.ok("finish", "signed.json")
        signed = sign(shop, 25, "--reference", "ab" * 16)
        if signed.rc == 0:
            net.ok("finish", "signed.json")
        got = net.balance(shop) - before
        print(f"after {online} payments online: the shop got {got} for an order of 2500. sign: {signed.rc} {signed.last.get('error')}")
        twice[online] = got > 2500
    need(not twice[15], "the control, which passes since Z1658 was fixed")
    return twice[16]


main(test)
