"""Z5210. The guide's way to cancel a keyring's payment cannot work. The restored wallet says that nothing is pending, and it is then paid."""

import lantern_pay as lp
from keyrings import client, folder, keyring, said, tried
from lib import main, need


def test(net):
    got = {}
    for case in ("wallet", "keyring"):
        phrase, shop, proxy = lp.generate_phrase(), net.wallet(1)[1], net.proxy()
        net.fund(lp.address_of(phrase, 1), 100)
        path, proxy.drops = folder(net, phrase, account=1), True
        if case == "wallet":
            wallet = lp.Wallet(path, client(net, [proxy.url], timeout=3))

            def pay(amount, name):
                return wallet.pay(shop, amount, id=name)
        else:
            ring = keyring(net, phrase, gateways=[proxy.url], timeout=3)

            def pay(amount, name):
                return ring.pay(1, shop, amount, id=name)

        need(isinstance(tried(lambda: pay(5000, "mistake")), lp.errors.Pending), "it should be pending")
        proxy.drops = False
        for words in (["cancel", "--id", "mistake"], ["cancel", 0], ["finish"]):
            result = net.run(*words, "--wallet", path, as_json=False)
            print(f"{case}: lantern {words[0]}: {str(result).splitlines()[0][:150]}")
        need(said(tried(lambda: pay(100, "next"))) == "paid", "the next payment should go through")
        got[case] = net.balance(shop) - 200
        print(f"  After the next payment, the payee has {got[case]} of the mistake")
    need(got["wallet"] == 0, "a wallet should cancel its own payment")
    return got["keyring"] > 0


main(test)
