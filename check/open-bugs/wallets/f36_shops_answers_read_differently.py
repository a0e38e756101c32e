"""Altered signed links, and odd answers of a shop, in the command, Python and TypeScript. Needs the wheel and Node."""

import json
import re
import time

from lantern_pay import Client, Network, Wallet, errors
from lib import main
from more import Liar


def test(net):
    site, elsewhere, (till, shop, _), thief = Liar(net), Liar(net), net.wallet(1), net.wallet(1)[1]
    payers = {sdk: net.wallet(5000) for sdk in ("command", "Python", "TypeScript")}
    python, faults = Wallet(payers["Python"][0], Client(Network(net.network))), 0

    def signed():
        made = net.ok("address", "--wallet", till, "--amount", 7, "--label", "Tea + milk", "--shop", site.url, as_json=False)
        return re.search(r"lantern:\S+", made.out)[0], re.search(r'"link_keys":\s*\[\s*"(\w+)"', made.out + made.err)[1]

    key = signed()[1]

    def publishes(keys=None, invoice={"state": "open", "due": "700"}, raw=None, asked=None):
        def lie(method, path, *_):
            if "reference=" in path and asked:
                return asked
            return raw or (200, {"link_keys": [key] if keys is None else keys, "invoices": True, "invoice": invoice})

        return lie

    elsewhere.lie = publishes()

    def same(link):
        return link

    def edit(pattern, text):
        return lambda link: re.sub(pattern, text, link)

    cases = [  # A name, whether it may be paid, the change to the link, and the shop.
        ("as it is", True, same, publishes()),
        ("an unknown parameter", True, lambda it: it + "&x=1", publishes()),
        ("another recipient", False, edit(shop, thief), publishes()),
        ("another amount", False, edit("amount=7", "amount=8"), publishes(invoice={"state": "open", "due": "900"})),
        ("another reference", False, edit(r"reference=\w+", "reference=" + "ab" * 16), publishes()),
        ("no reference", False, edit(r"&reference=\w+", ""), publishes()),
        ("another label", False, edit("label=Tea", "label=Pea"), publishes()),
        ("a plus for its escape", False, edit("%2B", "+"), publishes()),
        ("a space as a plus", True, edit("%20", "+"), publishes()),
        ("an expiry added", False, lambda it: it + f"&expires={int(time.time()) + 999}", publishes()),
        ("an empty expiry", False, lambda it: it + "&expires=", publishes()),
        ("a return added", False, lambda it: it + "&return=/x", publishes()),
        ("an empty return", False, lambda it: it + "&return=", publishes()),
        ("a second amount", False, lambda it: it + "&amount=9", publishes()),
        ("a second amount, escaped", False, lambda it: it + "&%61mount=9", publishes()),
        ("no signature", False, edit(r"&signature=\w+", ""), publishes()),
        ("a blank signature", False, edit(r"signature=\w+", "signature=" + "00" * 64), publishes()),
        ("another origin with that key", False, edit(site.url[-5:], elsewhere.url[-5:]), publishes()),
        ("a fragment that holds another link", False, lambda it: f"{it}#lantern:{thief}?amount=7", publishes()),
        ("the key is revoked", False, same, publishes(keys=[])),
        ("another key", False, same, publishes(keys=[thief])),
        ("a redirect", False, same, publishes(raw=(302, {}, {"Location": elsewhere.url + "/.well-known/lantern-pay.json"}))),
        ("a long answer", False, same, publishes(raw=(200, {"link_keys": [key], "x": "y" * 20000}))),
        (
            "a long answer outside ASCII",
            False,
            same,
            publishes(raw=(200, json.dumps({"link_keys": [key], "x": "\u8336" * 7000}, ensure_ascii=False).encode())),
        ),
        ("a 500", False, same, publishes(raw=(500, {"link_keys": [key]}))),
        ("less is due", False, same, publishes(invoice={"state": "open", "due": "699"})),
        ("an unknown state", False, same, publishes(invoice={"state": "Open", "due": "700"})),
        ("expired", False, same, publishes(invoice={"state": "expired", "due": "700"})),
        ("no such invoice", True, same, publishes(invoice=None)),
        ("a 503 about the invoice", False, same, publishes(asked=(503, {}))),
        ("no word of the invoice", False, same, publishes(asked=(200, {"link_keys": [key], "invoices": True}))),
    ]
    for name, may_pay, change, site.lie in cases:
        link, paid = change(signed()[0]), {}
        paid["command"] = net.run("pay", link, "--wallet", payers["command"][0]).rc == 0
        try:
            paid["Python"] = bool(python.pay_link(link))
        except errors.LanternError:
            paid["Python"] = False
        paid["TypeScript"] = (
            net.node(f"say(await tried(open('{payers['TypeScript'][2]}', 'store').payLink({json.dumps(link)}))); process.exit(0);") == "ok"
        )
        if set(paid.values()) != {may_pay}:
            faults += 1
            print(f"{name}: paid by {[sdk for sdk in paid if paid[sdk]]}")
    print(len(cases), "cases. The thief has", net.balance(thief) - 100)
    return faults > 0


main(test)
