"""Each command exits with 0, and the power is cut a second later, on ext4. What it saved is gone. CONTROL=1 syncs first."""

import glob
import os
import shutil
import subprocess
import time

from disks import Disk
from lib import LANTERN, Net, lantern, log, main, path


def test():
    net = Net()
    disk = Disk(path("disk"), 64)

    def at(name):
        return path("disk", name)

    faucet = path("net/wallets/faucet")
    lost = []

    def step(file, *args, stdin=""):
        disk.sync()
        subprocess.run(
            [LANTERN, *map(str, args)],
            input=stdin,
            text=True,
            check=True,
            stdout=subprocess.DEVNULL,
            env={**os.environ, "LANTERN_NETWORK": path("net/network")},
        )
        assert os.path.exists(at(file))
        time.sleep(1)
        if os.environ.get("CONTROL"):
            disk.sync()
        disk.cut()
        kept = os.path.exists(at(file))
        log("lantern", *args[: 2 if args[0] == "wallet" else 1], "->", file, "kept" if kept else "GONE")
        if not kept:
            lost.append(file)

    cold = lantern("wallet", "create", "--test", "--wallet", at("cold"))
    net.bank.pay(cold["address"], 1000)
    step("receipt.json", "pay", cold["address"], 1, "--wallet", faucet, "--receipt", at("receipt.json"))
    lantern("draft", net.bank.address, 1, "--from", cold["address"], "--out", path("draft.json"))
    step("signed.json", "sign", path("draft.json"), "--wallet", at("cold"), "--yes", "--out", at("signed.json"))
    step("joined/genesis.json", "join", net.urls[0], "--id", net.id.hex(), "--network", at("joined"))
    shutil.copytree(path("net/network"), at("till"))
    [os.remove(it) for it in glob.glob(at("till/short*"))]
    step("till/short-keys.json", "short-keys", "--network", at("till"))
    step("again/restored", "wallet", "restore", "--test", "--wallet", at("again"), stdin=cold["phrase"])
    log("the restored folder holds", os.listdir(at("again")))
    step("new/key.json", "wallet", "create", "--test", "--wallet", at("new"))
    return bool(lost)


main(test)
