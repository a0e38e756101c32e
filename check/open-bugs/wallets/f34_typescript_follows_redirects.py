"""The TypeScript SDK follows a gateway's redirect to another server, with the request's method and body. Needs the wheel and Node."""

from lantern_pay import Client, Network, errors
from lib import main, need
from more import Liar


def test(net):
    liar, other, asked, account = Liar(net), Liar(net), [], net.wallet(1)[1]
    liar.lie = lambda *_: (307, {}, {"Location": f"{other.url}/admin/anything?chosen=by-the-gateway"})
    other.lie = lambda method, path, body, _: asked.append((method, path, len(body))) or (200, {})
    net.run("balance", account, "--gateway", liar.url, "--timeout", 2)
    try:
        Client(Network(net.network), [liar.url], timeout=2).balance(account)
    except errors.LanternError:
        pass
    need(not asked, "the command and Python should follow no redirect")
    said = net.node(
        f"say(await tried(new sdk.Client(network, ['{liar.url}'], {{ timeoutMs: 2000 }}).balance('{account}'))); process.exit(0);"
    )
    print(f"TypeScript gives {said}. The other server got {sorted(set(asked))}")
    return bool(asked)


main(test)
