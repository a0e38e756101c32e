"""A holder's command is killed as it saves. Its draft stays in the folder for good, with the share in it, so a replacement
does not drop the old share: the leaver and that folder, as it is afterwards, still pay. CONTROL=1 kills nothing."""

import glob
import os
import shutil
import subprocess

from lib import LANTERN, Net, lantern, log, main, path


def test():
    net = Net()
    open(path("pass"), "w").write("a passphrase\n")
    os.environ.update(LANTERN_PASSPHRASE_FILE=path("pass"), LANTERN_NETWORK=path("net/network"))

    def killed(at, *args):
        subprocess.run(
            ([] if os.environ.get("CONTROL") else ["strace", "-f", "-o", "/dev/null", "-e", f"inject=fsync:signal=KILL:when={at}"])
            + [LANTERN, *args],
            cwd=path(),
            capture_output=True,
        )

    def ceremony(*names):
        for name in names * 3:
            lantern("holder", "join", "ceremony.json", "--wallet", name, "--yes")
        os.remove(path("ceremony.json"))

    def create(name):
        return ("holder", "create", "--name", name, "--wallet", name, "--out", name + ".card")

    killed(2, *create("other"))
    log("`holder create`, repeated after a kill:", lantern(*create("other"), check=False).get("error", "works"))
    for name in ("finance", "legal", "security", "audit"):
        lantern(*create(name))
    lantern("holder", "plan", "--threshold", 2, "finance.card", "legal.card", "security.card")
    ceremony("finance", "legal", "security")
    cold = lantern("address", "--wallet", "finance")["address"]
    net.bank.pay(cold, 50_000)

    def pay(first, second, amount, kill=False):
        lantern("draft", net.bank.address, amount, "--from", cold)
        if kill:
            killed(int(os.environ.get("AT", 1)), "holder", "sign", "draft.json", "--wallet", first, "--yes")
        for file, name in (("draft.json", first), ("request.json", second), ("request.json", first)):
            lantern("holder", "sign", file, "--wallet", name, "--yes")
        lantern("finish", "signed.json")
        [os.remove(path(it + ".json")) for it in ("draft", "request", "signed")]

    pay("finance", "security", 1)
    pay("finance", "security", 1, kill=True)
    lantern("holder", "replace", "--leaving", "legal", "--joining", "audit.card", "--wallet", "finance")
    ceremony("finance", "audit", "security")
    left = glob.glob(path("finance/.tmp*"))
    log("after the replacement, finance's folder holds", os.listdir(path("finance")))
    if not left:
        return False
    shutil.copytree(path("finance"), path("new-backup"))
    shutil.copy(left[0], path("new-backup/holder.json"))
    pay("legal", "new-backup", 400)
    log("the leaver has paid 400.00, with a backup from after the replacement. Left:", net.balance(cold))
    return True


main(test)
