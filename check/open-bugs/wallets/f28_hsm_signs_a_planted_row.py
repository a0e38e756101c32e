"""U29. A key in an HSM signs a pending row that was changed in the outbox. Needs softhsm2."""

import glob
import os
import shutil
import sqlite3
import subprocess

from lib import main, need
from more import broken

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
    (_, slow), got = broken(net), {}
    for folder, how in {
        "encrypted": ["create"],
        "hsm": ["hsm", "--generate", "--module", MODULE, "--token", "t", "--label", "hot"],
    }.items():
        net.fund(net.ok("wallet", *how, "--wallet", folder).last["address"], 1000)
        shop, other = net.wallet()[1], net.wallet()[1]
        need(net.run("pay", shop, 7, "--wallet", folder, *slow).rc == 75, "it should be pending")
        with sqlite3.connect(glob.glob(f"{net.dir}/{folder}/outbox-*.sqlite")[0]) as db:
            signed = db.execute("SELECT signed FROM sent").fetchone()[0]
            db.execute(
                "UPDATE sent SET signed = ?", [signed[:-64].replace((700).to_bytes(8, "little"), (90000).to_bytes(8, "little")) + bytes(64)]
            )
        db.close()
        result = net.run("pay", other, 1, "--wallet", folder, "--timeout", 5)
        got[folder] = net.balance(shop)
        print(
            f"{folder}: the next payment exits with {result.rc}, and says {result.last.get('error', result.err)[:160]!r}. The row's payee has {got[folder]}"
        )
    need(got["encrypted"] == 0, "the control should refuse")
    return got["hsm"] == 90000


main(test)
