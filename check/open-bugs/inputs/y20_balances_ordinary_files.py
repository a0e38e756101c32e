"""`lantern balances` must read the spreadsheet files that `lantern payout` reads."""

from rig import run, save


def test(rig):
    rig.boot()
    text = f"name,address,amount,note\r\nZoë,{rig.bob},1,\r\nBo,{rig.carol},2,\r\n"
    for what, content in {
        "Windows-1252": text.encode("cp1252"),
        "UTF-16": text.encode("utf-16"),
        "a note of two lines": text.replace(",1,", ',1,"call first\nthen pay"'),
    }.items():
        rig.lantern("payout", save("list.csv", content), "--dry-run", "--wallet", "alice")
        done = rig.lantern("balances", "list.csv", check=False)
        rig.check(what, rig.bob in done.stdout and rig.carol in done.stdout, done.said[:100])


run(test)
