"""With two payments pending, a wallet signs one that its own quorum read shows to be unfunded. That blocks the folder."""

from lib import main, need


def test(net):
    proxy = net.proxy()
    proxy.drops = True
    outcomes = {}
    for pending in (1, 2):
        a, payer, phrase = net.wallet(100)
        b = net.restore(phrase)
        (_, other, _), (_, shop, _) = net.wallet(), net.wallet()
        for amount in range(1, pending + 1):
            need(net.run("pay", other, amount, "--wallet", a, "--gateway", proxy.url, "--timeout", 3).rc == 75, "it should be pending")
        net.ok("pay", other, 90, "--wallet", b)
        held = net.balance(payer)
        big = net.run("pay", shop, 50, "--wallet", a, "--timeout", 10)
        small = net.run("pay", other, "0.50", "--wallet", a, "--timeout", 10)
        net.fund(payer, 100)
        net.run("pay", other, "0.25", "--wallet", a)
        print(
            f"{pending} pending, and the account holds {held}: paying 50.00 gives {big.rc} {big.code}; paying 0.50 gives {small.rc} {small.code};",
            f"after a credit and another payment, the shop has {net.balance(shop)}",
        )
        outcomes[pending] = big.code
    need(outcomes[1] == "insufficient_funds", "the control should be refused")
    return outcomes[2] != "insufficient_funds"


main(test)
