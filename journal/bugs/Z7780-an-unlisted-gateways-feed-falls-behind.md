# Z7780: An unlisted gateway's feed falls far behind, while it pays and reads promptly

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.** A lag of this shape was reproduced. That it is the one first seen is not shown, and one fix failed.

## How it showed

A model, as tester, ran the outside check with four validators, the `worst` liar, lost packets and random faults. In two runs an unlisted gateway's feed fell 66 s and 144 s behind, while it paid and read within about a second. In one, only a restart ended that.

## Playing those runs again

Seed 50003, with the tester's arguments, on an overloaded machine.

| Build and cores | Transfers | The unlisted feed's worst lag | The listed ones' |
|---|---|---|---|
| `8526e44a`, six | 34,049 | 4 s | 9 s |
| `6b8a55a2`, three | 30,660 | 5 s | 10 s |
| `6b8a55a2`, one | 6,616 | 6 s | 37 s. The whole network starved, so this shows nothing |

Lags of 42 and 47 s first looked like the bug. The first was a receipt that its payer had withheld while no quorum voted, and both went once such receipts were left out.

## A lag that does repeat

A feed's polls are lookups, and payments and reads are not. While a listed gateway has work, a validator makes all strangers' lookups rest together, for four times what each took, and up to a second. An unlisted gateway is a stranger.
The script below has no liar. Six strangers at the gateway's own address scan each validator's log from its start, and validators are paused in turn. Each row is one run of a minute, on two shared cores.

| Build | Scans | The feed's worst lag |
|---|---|---|
| `6b8a55a2`, release | Yes | 20.6 s |
| `47526684` with [the trial](Z7780-trial.patch), debug | Yes | 17.9 s |
| The same | None: the script offered an old wire | 1.8 s |

With scans, each validator soon answered under two a second, which is what two threads and a rest of a second allow. In the check, indexers that catch up and the liar's relayed fetches are strangers' lookups too. That those were the cause there is a guess.

## What failed

The rest is counted in wall time, on threads that give way, so a busy machine lengthens it. The trial counts processor time. It changed little, so it was not landed, and its unit test was never run. But it was a debug build, whose scans are dearer, so the two rows do not compare well.

## Left to try

- Serve a poll that needs no disk outside the strangers' rest, as a short request is.
- Have only the connection that scanned rest.
- A pause or a stalled disk is charged in full to the lane whose lookup it caught. Other work is charged in processor time for that very reason.

Listing the gateway should avoid it. No test in CI shows it.

## The script

It needs `LANTERN_BIN` and `LANTERN_SRC`.

```python
"""An unlisted gateway's feed, beside strangers at its address that scan old logs, while validators are paused in turn."""
import os, sys, json, time, threading, signal, struct, http.client, random
sys.path.insert(0, os.environ["LANTERN_SRC"] + "/check/open-bugs/validators")
import cluster, wire
from cluster import say
from extra import gateways
def story(net):
    net.found(n=4); gateways(net, 1)
    g = net.add("unlisted", 11201, ["gateway"]); g.configure(network="network", listen="127.0.0.1:11201", admin="127.0.0.1:11301", require_bbr=False)
    net.start(); g.start(); time.sleep(2)
    shop = net.accounts[9]; paid = {}; shown = {}; stop = threading.Event()
    def run(f, *a): threading.Thread(target=f, args=a, daemon=True).start()
    def pay(a):
        while not stop.is_set():
            n = a.next
            if net.pay(a, shop, seconds=20): paid[a.address, n] = time.time()
    def follow(cursor, seen, life):
        while True:
            try:
                c = http.client.HTTPConnection("127.0.0.1", g.port, timeout=15); c.request("GET", f"/v1/accounts/{shop.address}/payments{cursor}"); r = c.getresponse(); end = time.time() + life
                while time.time() < end and (l := r.readline()):
                    if l.startswith(b"data:") and seen is not None:
                        for b in json.loads(l[5:])["bundles"]:
                            for i in b["inclusions"]: seen.setdefault((i["transfer"]["sender"], i["transfer"]["sequence"]), time.time())
                c.close()
            except OSError: time.sleep(.2)
    def scan(v):
        while not stop.is_set():
            try:
                w = wire.Wire(v.port, 20)
                while not stop.is_set(): r = w.ask(bytes([8]) + struct.pack("<I", 1) + bytes(32) + bytes(16)); kinds[r[0]] = kinds.get(r[0], 0) + 1
            except OSError: time.sleep(.2)
    kinds = {}
    run(follow, "", shown, 999); time.sleep(2)
    [run(pay, a) for a in net.accounts[:6]]; time.sleep(10)
    [run(scan, v) for v in net.validators for _ in range(6)]
    [run(follow, "?cursor=oldest", None, 1) for _ in range(2)]
    t0 = time.time()
    for k in range(12):
        time.sleep(2); v = net.validators[k % 4]; v.send(signal.SIGSTOP); time.sleep(3); v.send(signal.SIGCONT)
        now = time.time(); say("behind", round(max([now - t for s, t in list(paid.items()) if s not in shown] or [0]), 1), "paid", len(paid), "scans", kinds)
    stop.set(); now = time.time()
    worst = max(shown.get(s, now) - t for s, t in list(paid.items())); say("worst", round(worst, 1))
    return worst > 30
cluster.main(story)
```
