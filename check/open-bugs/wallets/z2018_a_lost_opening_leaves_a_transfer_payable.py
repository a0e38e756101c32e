"""Z2018. Z1830 again, if the folder has signed the first lane's opening and that file was lost: the given-up transfer is paid."""

import os

from lib import main, need


def test(net):
    shop, found = net.wallet(10)[1], {}
    for lanes, amount in (([1], 5), ([1, 2], 5), ([1, 2], 800)):
        cold, account, _ = net.wallet(1000)

        def sign(*draft):
            net.ok("draft", *draft, "--from", account)
            return net.ok("sign", "draft.json", "--wallet", cold, "--yes", as_json=False)

        sign(shop, amount)
        os.replace(f"{net.dir}/signed.json", f"{net.dir}/given-up.json")
        for lane in lanes:
            said = sign("--thaw", "--lane", lane)
        net.ok("finish", "signed.json")
        is_paid = net.run("finish", "given-up.json", "--timeout", 4).rc == 0
        print(lanes, amount, "paid:", is_paid, "held:", net.ok("balance", account).last["held"], said.out, said.err)
        found[len(lanes), amount] = is_paid
    need(not found[1, 5], "the control")
    return any(found.values())


main(test, extra=["--reserve", "5.00"])
