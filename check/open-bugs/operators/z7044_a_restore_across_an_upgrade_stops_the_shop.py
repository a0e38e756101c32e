"""Z7044. The backup from before an upgrade is restored in one transaction, as exchanges.md allows. The shop refuses everything for good, and /ready says 200."""

import subprocess

from rig import NEW, OLD, Network, Postgres, Shop, http, need, need_old, say, verdict, wallet, within

need_old()
pg = Postgres("books", "log")
till = wallet("till", test=True, bin=OLD)
net = Network("harbor", {till: "100.00"}, test=True, bin=OLD).start()
shop = Shop(net, "till", "--database", pg.url("books"), "--send-log-table", pg.url("log"))


def dump(name):
    return subprocess.run([f"{pg.tools}/pg_dump", "-Fc", "-f", name, pg.url("books")], check=True)


def invoice(name):
    return shop.call("invoices", {"amount": "100"}, once=name, timeout=10)


shop.start()
need(invoice("old")[0] < 300, "no invoice")
shop.stop()
dump("before")
shop.start(NEW)
dump("after")
new = invoice("new")[1]["id"]


def serves_after(backup, seconds):
    def restore():
        return (
            subprocess.run([f"{pg.tools}/pg_restore", "--clean", "-1", "-d", pg.url("books"), backup], capture_output=True).returncode == 0
        )

    need(within(30, restore), "the restore keeps losing a deadlock to the service")
    serves = within(seconds, lambda: invoice("since-" + backup)[0] < 300, 1)
    say(f"with the backup from {backup} the upgrade: /ready", http(shop.url + "/ready"), "and", str(shop.call(f"invoices/{new}"))[:300])
    return serves


need(serves_after("after", 30), "the control failed")
serves = serves_after("before", 60)
shop.stop()
shop.start()
need(within(30, lambda: shop.call(f"invoices/{new}")[0] == 200), "a restart does not mend it")
verdict(not serves, "Only a restart mends it, and it says to use the old program.")
