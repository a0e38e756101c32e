"""Z2021. Z1826 again: a file that breaks off inside an unquoted amount is paid, though that row lacks a column. So are other units."""

from lib import main, need


def test(net):
    folder, ann, bob, paid = net.wallet(100000)[0], net.wallet(1)[1], net.wallet(1)[1], []
    files = {
        "control": f"Amounts in cents\naddress,amount\n{bob},125\n",
        "cut": f"address,amount,reference\n{ann},12.50,{'ab' * 16}\n{bob},1250.00,{'cd' * 16}\n"[:-39],
        **{unit: f"Amounts in {unit}\naddress,amount\n{bob},125\n" for unit in ("euros", "pence", "¥")},
    }
    for number, (name, text) in enumerate(files.items()):
        before = net.balance(bob)
        result = net.run("payout", net.write("file.csv", text), "--id", f"p{number}", "--wallet", folder, "--yes")
        print(f"{name}: exit {result.rc}. Bob got {net.balance(bob) - before}")
        paid.append(result.rc == 0)
    need(not paid[0], "the control, which passes since Z1826 was fixed")
    return any(paid)


main(test)
