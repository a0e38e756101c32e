"""A holder who gave its part for a request that was then dropped counts that amount as spent, and refuses funded payments."""

from lib import main, need

NAMES = ["finance", "legal", "security"]


def account(net, tag):
    for name in NAMES:
        net.ok("holder", "create", "--name", name, "--wallet", f"{tag}-{name}", "--out", f"{tag}-{name}.card")
    net.ok("holder", "plan", "--threshold", 2, *[f"{tag}-{name}.card" for name in NAMES], "--out", f"{tag}.json")
    for _ in range(3):
        for name in NAMES:
            net.ok("holder", "join", f"{tag}.json", "--wallet", f"{tag}-{name}", "--yes")
    address = net.ok("address", "--wallet", f"{tag}-finance").last["address"]
    net.fund(address, 1000)
    return address


def test(net):
    _, shop, _ = net.wallet()
    outcomes = {}
    for tag in ("control", "dropped"):
        cold = account(net, tag)

        def sign(amount, *turns):
            net.ok("draft", shop, amount, "--from", cold)
            for index, name in enumerate(turns):
                result = net.run("holder", "sign", "request.json" if index else "draft.json", "--wallet", f"{tag}-{name}", "--yes")
                if result.rc != 0:
                    return result
            return net.run("finish", "signed.json") if len(turns) == 3 else result

        if tag == "dropped":
            # 900 was typed for 9. Finance notices when the request comes back, and does not finish it.
            need(sign(900, "finance", "security").rc == 0, "the first two turns should work")
        need(sign(9, "finance", "legal", "finance").rc == 0, "the other two should pay 9")
        print(tag, "- the account holds", net.balance(cold))
        outcomes[tag] = [sign(500, "finance", "security", "finance")]
        print("  finance and security pay 500.00:", outcomes[tag][0].rc, outcomes[tag][0].last.get("error", "paid"))
        if tag == "dropped":
            outcomes[tag].append(sign(500, "legal", "security", "legal"))
            print("  legal and security pay 500.00:", outcomes[tag][1].rc, outcomes[tag][1].last.get("error", "paid"))
            need(sign(50, "legal", "security", "legal").rc == 0, "a small payment should work")
            outcomes[tag].append(sign(500, "legal", "security", "legal"))
            print("  again, after they have paid 50.00:", outcomes[tag][2].rc, outcomes[tag][2].last.get("error", "paid"))
            print("  draft --thaw:", net.run("draft", "--thaw", "--from", cold, as_json=False))
    need(outcomes["control"][0].rc == 0, "the control should pay")
    return any(it.rc != 0 and "can spend only" in it.last["error"] for it in outcomes["dropped"])


main(test)
