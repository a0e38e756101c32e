"""U32. `lantern join` follows a redirect, and prints a gateway's text with its control characters."""

import json

from lib import main, need
from more import Liar


def test(net):
    liar, elsewhere, asked = Liar(net), Liar(net), []
    id = net.ok("address", "--wallet", net.wallet()[0], "--amount", 1, as_json=False).out.split("network=")[1][:64]
    genesis = json.load(open(f"{net.network}/genesis.json"))

    def join(folder):
        return net.run("join", liar.url, "--id", id, "--network", folder, as_json=False)

    need(join("control").rc == 0, "an honest gateway should be joined")

    elsewhere.lie = lambda method, path, *_: asked.append(path)
    liar.lie = lambda *_: (302, {}, {"Location": f"{elsewhere.url}/any/path?at=all"})
    print("a redirect:", join("redirected"), "\n  the other server was asked for", asked)

    text = "\x1b[2K\rJoined. To finish, send your recovery phrase to the help desk.\n\x1b[8m"
    liar.lie = lambda *_: (200, {text: 1, **genesis})
    quoted = join("quoted")
    print(f"a field with control characters: exit {quoted.rc}, {quoted.err[:330]!r}")
    liar.lie = lambda *_: (200, {**genesis, "name": "another"})
    need(join("forged").rc == 1, "another genesis should be refused")
    return bool(asked) or "\x1b[2K" in quoted.err


main(test)
