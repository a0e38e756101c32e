"""Z7045. After `merchant send-log URL` for one instance, the other refuses every write, and its /ready stays 200."""

import shutil
import time

from rig import WORK, Network, Postgres, Shop, http, need, run, say, verdict, wallet, within

pg = Postgres("books", "log")
net = Network("harbor", {wallet("till", test=True): "100.00"}, test=True).start()
a = Shop(net, "till", "--database", pg.url("books"))
b = Shop.__new__(Shop)
b.__dict__.update(a.__dict__, folder=net.root / "b", url="http://127.0.0.1:17521")
shutil.copytree(a.folder, b.folder)
shutil.copytree(WORK / "till", WORK / "till-b")
(b.folder / "merchant.toml").write_text(
    a.settings.read_text().replace('listen = "127.0.0.1:17520', 'listen = "127.0.0.1:17521').replace('/till"', '/till-b"')
)
a.start()
b.start()


def look():
    return (http(b.url + "/ready", timeout=10)[0], b.call("invoices", {"amount": "100"}, timeout=15))


need(within(20, lambda: look()[1][0] < 300 and b.api("treasury")["state"] == "signing"), "they do not begin")
time.sleep(3)
a.stop()
need(within(20, lambda: look()[1][0] < 300) and look()[0] == 200, f"the control failed: {look()}")
say(run("merchant", "send-log", pg.url("log"), cwd=a.folder).text)
a.start()
time.sleep(20)
ready, (status, answer) = look()
say(
    "the other instance: /ready",
    ready,
    "and an invoice gets",
    status,
    answer,
    "; the first gives",
    a.call("invoices", {"amount": "100"})[0],
)
verdict(ready == 200 and status >= 500, "A load balancer goes on sending it half of the requests.")
