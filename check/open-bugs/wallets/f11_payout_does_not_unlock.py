"""`lantern payout` cannot resume with a key in an HSM, nor call off an expired link with an encrypted key. Needs softhsm2."""

import os
import shutil
import subprocess
import time

from lib import main, need

MODULE = os.environ.get("SOFTHSM_MODULE", "/usr/lib/softhsm/libsofthsm2.so")


def test(net):
    need(shutil.which("softhsm2-util") and os.path.exists(MODULE), "install softhsm2")
    os.mkdir(f"{net.dir}/tokens")
    net.env["SOFTHSM2_CONF"] = net.write("softhsm.conf", f"directories.tokendir = {net.dir}/tokens\n")
    subprocess.run(
        ["softhsm2-util", "--init-token", "--free", "--label", "t", "--so-pin", "87654321", "--pin", "a passphrase"],
        env=net.env,
        capture_output=True,
        check=True,
    )
    proxy = net.proxy()
    proxy.drops = True
    broken, shop, shows = ["--gateway", proxy.url, "--timeout", 3], net.wallet(1)[1], False
    makes = {
        "hsm": ["hsm", "--generate", "--module", MODULE, "--token", "t", "--label", "hot"],
        "encrypted": ["create"],
        "test key": ["create", "--test"],
    }
    for folder, how in makes.items():
        net.fund(net.ok("wallet", *how, "--wallet", folder).last["address"], 200)

    def again(name, is_control, *command):
        results = [net.run(*command) for _ in range(2)]
        print(f"{name}: {[it.rc for it in results]}", results[-1].last.get("error", ""))
        need(not is_control or results[-1].rc == 0, "a control should pay")
        return results[-1].rc != 0

    net.write("big.csv", f"{shop},0.01\n" * 4200)
    for folder in ("encrypted", "hsm"):
        command = ["payout", "big.csv", "--id", "wages", "--no-stake", "--wallet", folder]
        need(net.run(*command, *broken).rc == 75, "the payout should be pending")
        shows |= again(f"resuming 4,200 rows, {folder}", folder == "encrypted", *command)

    net.write("small.csv", f"{shop},1\n")
    for folder in ("test key", "encrypted"):
        link = f"lantern:{shop}?amount=7&reference={'ab' * 16}&expires={int(time.time()) + 5}"
        need(net.run("pay", link, "--wallet", folder, *broken).rc == 75, "the link should be pending")
        time.sleep(3)
        shows |= again(
            f"a payout behind an expired link, {folder}", folder == "test key", "payout", "small.csv", "--id", "tea", "--wallet", folder
        )
    return shows


main(test)
