import json
import pickle
import re
import signal
import subprocess
import sys
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from conftest import lantern, new_address

from lantern_pay import Client, Network, Payment, Wallet, address_of, create_wallet, errors, generate_phrase


@contextmanager
def fails(kind, *, signed):
    with pytest.raises(kind) as caught:
        yield
    assert pickle.loads(pickle.dumps(caught.value)).signed is signed


@pytest.fixture
def shop():
    return address_of(generate_phrase())


def gateway_that_loses_transfers(localnet, on_transfer):
    def loses(path, _):
        if is_transfer := path.startswith(("/v1/transfers", "/v1/stream")):
            on_transfer()
        return is_transfer

    return lossy_gateway(localnet, loses)


@contextmanager
def lossy_gateway(localnet, loses):
    """It runs in this process, so it can answer only while the caller has let go of the GIL."""
    real = tomllib.loads((localnet / "network/peers.toml").read_text())["gateways"][0].removeprefix("http://")

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if loses(self.path, body):
                return self.send_error(503)
            with closing(HTTPConnection(real)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                answer = connection.getresponse()
                self.send_response_only(answer.status)
                self.send_header("Content-Type", answer.getheader("Content-Type", ""))
                self.end_headers()
                self.wfile.write(answer.read())

        do_GET = do_POST

    host, port = new_address().split(":")
    with ThreadingHTTPServer((host, int(port)), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://{host}:{port}"
        finally:
            server.shutdown()


@pytest.fixture
def interrupted(wallet, localnet, network, tmp_path, shop):
    """A wallet whose payment `tea` got Ctrl-C once it was signed."""
    once = threading.Lock()

    def interrupt():
        if once.acquire(blocking=False):
            signal.raise_signal(signal.SIGINT)

    # A job that a script starts in the background ignores the signal.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with gateway_that_loses_transfers(localnet, interrupt) as url, pytest.raises(KeyboardInterrupt):
        Wallet(tmp_path / "wallet", Client(network, [url], timeout=120)).pay(shop, 70, id="tea")
    assert [sent.id for sent in wallet.pending()] == ["tea"]
    return wallet


def test_an_interrupted_payment_is_known_to_be_signed_and_is_paid_once(interrupted, tmp_path, network, client, shop):
    cut_off = Wallet(tmp_path / "wallet", Client(network, [f"http://{new_address()}"], timeout=0.2))
    with fails((errors.Pending, errors.Unanswered), signed=True):
        cut_off.pay(shop, 70, id="tea")
    interrupted.finish()
    assert interrupted.find("tea").fate == "confirmed"
    interrupted.pay(shop, 70, id="tea")
    assert client.balance(shop).amount == 70


def test_a_payment_can_be_called_off_until_it_is_paid(interrupted, client, shop):
    assert interrupted.cancel("tea").cancelled
    receipt = interrupted.pay(shop, 5, id="coffee")
    late = interrupted.cancel("coffee")
    assert (late.cancelled, late.receipt.transfer) == (False, receipt.transfer)
    assert client.balance(shop).amount == 5


def test_an_id_pays_once_from_any_number_of_threads(wallet, client, shop):
    with ThreadPoolExecutor(8) as threads:
        receipts = list(threads.map(lambda call: wallet.pay(shop, 10, id=str(call % 4)), range(16)))
    assert len({receipt.transfer.id for receipt in receipts}) == 4
    with fails(errors.IdReused, signed=True):
        wallet.pay(shop, 11, id="0")
    assert client.balance(shop).amount == 40


def test_a_restored_wallet_does_not_pay_again(wallet, tmp_path, phrase, client, shop):
    wallet.pay(shop, 10, id="rent")
    create_wallet(tmp_path / "restored", phrase, passphrase="secret")
    with fails(errors.WalletError, signed=False):
        Wallet(tmp_path / "restored", client, passphrase="wrong")
    restored = Wallet(tmp_path / "restored", client, passphrase="secret")
    with suppress(errors.Unsure):
        restored.pay(shop, 10, id="rent")
    assert client.balance(shop).amount == 10


@pytest.mark.parametrize("in_order", [False, True])
def test_a_list_is_paid_whole_or_not_signed(wallet, client, shop, in_order):
    rows = [Payment(shop, 3, id=f"row {row}") for row in range(20)]
    with fails(errors.InsufficientFunds, signed=False):
        wallet.pay_all([*rows, Payment(shop, 10_000, id="large")], in_order=in_order)
    sent = wallet.pay_all(rows, in_order=in_order)
    assert wallet.pay_all(rows, in_order=in_order) == sent
    assert client.balance(shop).amount == 60


def test_bad_input_signs_nothing(wallet, tmp_path, network, shop):
    for call in [
        lambda: wallet.pay(shop[:-1], 1, id="a"),
        lambda: wallet.pay(shop, 0, id="a"),
        lambda: wallet.pay(shop, 1, id=""),
        lambda: wallet.pay(shop, 1, id="a", reference="order 7"),
        lambda: wallet.pay_link(network.link(shop, 5), 6, id="a"),
        lambda: wallet.pay_link(network.link(shop), 6),
        lambda: wallet.pay_link(network.link(shop, 5, expires=1), id="a"),
        lambda: wallet.pay_link(network.link(shop, 5), id="a", shop="https://tea.example"),
        lambda: network.parse_amount("1,000"),
        lambda: address_of("not a phrase"),
        lambda: Client(network, timeout=float("inf")),
    ]:
        with fails(errors.Invalid, signed=False):
            call()
    for amount in (-1, 2**64, 12.5, "12"):
        with pytest.raises((TypeError, OverflowError, ValueError)):
            wallet.pay(shop, amount, id="a")
    with fails(errors.Unanswered, signed=False):
        Wallet(tmp_path / "wallet", Client(network, [f"http://{new_address()}"], timeout=0.2)).pay(shop, 1, id="a")
    assert wallet.find("a") is None


def test_an_order_is_paid_once_and_its_receipt_verifies_unless_altered(wallet, network, client, shop):
    link = network.link(shop, network.parse_amount("12.50"), reference="ab" * 16, label="Tea & cake")
    assert network.parse_link(link).label == "Tea & cake"
    receipt = wallet.pay_link(link)
    assert wallet.pay_link(link).transfer == client.receipt(wallet.address, 0).transfer == receipt.transfer
    assert network.verify_receipt(receipt.to_json()) == receipt

    altered = json.loads(receipt.to_json())
    altered["inclusion"]["transfer"]["amount"] = "1251"
    for text in (json.dumps(altered), "{}", "[" * 100_000):
        with fails(errors.Invalid, signed=False):
            network.verify_receipt(text)

    later = json.loads(receipt.to_json())
    later["certificate"]["header"]["committee"] = 1
    with pytest.raises(errors.Invalid, match=r"newer than any roster.*fetch the rosters"):
        network.verify_receipt(json.dumps(later))


def test_the_feed_resumes_from_its_cursor(wallet, client, shop):
    assert getattr(client.payments(shop).poll(0), "receipts", []) == []
    cursor = None
    for id in ("first", "second"):
        transfer = wallet.pay(shop, 5, id=id).transfer
        feed, seen = client.payments(shop, cursor), []
        while transfer not in seen:
            paid = feed.poll(120)
            seen, cursor = [receipt.transfer for receipt in paid.receipts], paid.cursor


def test_a_feed_beyond_the_gateways_room_raises(client):
    """Bug Z3201."""
    accounts = [address_of(generate_phrase()) for _ in range(1024)]
    feeds = []
    with pytest.raises(errors.LanternError, match="no gateway has room") as refusal:
        for _ in range(98):
            feeds.append(client.payments(accounts))
            assert feeds[-1].poll(120) is not None
    assert refusal.value.code == "too_large"
    feeds.clear()


def test_a_wallet_pays_in_a_new_lane_after_a_thaw(wallet, client, shop):
    wallet.thaw(after_lost_device=True)
    assert wallet.pay(shop, 5, id="a").transfer.sequence >= 2**40
    assert not client.is_frozen(wallet.address)


def test_a_forked_child_is_refused_and_does_not_hang(localnet, shop):
    program = f"""
import os, lantern_pay
client = lantern_pay.Client(lantern_pay.Network("network"), timeout=120)
client.balance("{shop}")
os.wait() if os.fork() else client.balance("{shop}")
"""
    run = subprocess.run([sys.executable, "-c", program], cwd=localnet, capture_output=True, text=True, timeout=300)
    assert "was forked" in run.stderr


def test_the_guide_runs(localnet, monkeypatch, capsys):
    guide = (Path(__file__).parents[3] / "docs/python.md").read_text().split("## With the merchant service")[0]
    monkeypatch.chdir(localnet.parent)
    exec("\n".join(re.findall(r"```python\n(.*?)```", guide, re.DOTALL)), {})
    assert "received 12.50" in capsys.readouterr().out


def test_the_guide_to_many_accounts_runs(localnet, client, monkeypatch, capsys):
    guide = (Path(__file__).parents[3] / "docs/many-accounts.md").read_text()
    monkeypatch.chdir(localnet.parent)
    accounts = [Wallet(localnet / "wallets" / name, client).address for name in ("alice", "bob")]
    Path("accounts.txt").write_text("\n".join(accounts))
    exec("\n".join(re.findall(r"```python\n(.*?)```", guide, re.DOTALL)), {})
    assert "received 250" in capsys.readouterr().out

    assert client.balances(accounts) == [client.balance(account) for account in accounts]
    with pytest.raises(errors.LanternError, match=r"accounts\[1\]"):
        client.balances([accounts[0], "bob"])
    with pytest.raises(errors.LanternError, match="from 1 to 1,024"):
        client.payments([])


def test_a_malformed_repeat_does_not_say_that_nothing_is_signed(wallet, shop):
    """Bug Z666."""
    wallet.pay(shop, 70, id="tea")
    with fails(errors.Invalid, signed=True):
        wallet.pay_all([Payment(shop, 70, id="tea"), Payment("oops", 5, id="cake")])
    with fails(errors.Invalid, signed=True):
        wallet.pay(shop, 70, id="tea", reference="oops")
    with fails(errors.Invalid, signed=True):
        wallet.pay_link("oops", id="tea")
    with fails(errors.Invalid, signed=False):
        wallet.pay("oops", 5, id="cake")


def test_forked_workers_share_no_phrase_salt_or_nonce(tmp_path):
    """Bug F6."""
    program = """
import os, lantern_pay
def make(name):
    lantern_pay.create_wallet(name, lantern_pay.generate_phrase(), passphrase="secret")
make("first")
for name in "abc":
    if not os.fork():
        make(name)
        os._exit(0)
    os.wait()
make("last")
"""
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True, timeout=300)
    keys = "".join(file.read_text() for file in tmp_path.glob("*/key.json"))
    for field in ("address", "salt", "nonce"):
        assert len(set(re.findall(f'"{field}": ?"(.*?)"', keys))) == 5, field


def test_no_two_accounts_of_a_phrase_share_a_key(tmp_path, phrase, client):
    """Bug F12."""
    assert address_of(phrase, 2**31 - 1) != address_of(phrase, 0)
    with fails(errors.Invalid, signed=False):
        address_of(phrase, 2**31 + 7)
    with fails(errors.Invalid, signed=False):
        create_wallet(tmp_path, phrase, passphrase=None, account=2**31 + 7)

    address = create_wallet(tmp_path, phrase, passphrase="secret", account=7)
    stored = json.loads((tmp_path / "key.json").read_text())
    (tmp_path / "key.json").write_text(json.dumps(stored | {"account": stored["account"] + 2**31}))
    assert Wallet(tmp_path, client, passphrase="secret").address == address


def test_the_guides_handler_does_not_call_an_order_unpaid_after_a_restore(
    wallet, tmp_path, phrase, client, shop, capsys
):
    """Bug Y7."""
    guide = (Path(__file__).parents[3] / "docs/python.md").read_text()
    [example] = [it for it in re.findall(r"```python\n(.*?)```", guide, re.DOTALL) if "order 43" in it]
    wallet.pay(shop, 500, id="order 43")
    create_wallet(tmp_path / "restored", phrase, passphrase=None)
    exec(example, {"alice": Wallet(tmp_path / "restored", client), "shop": shop, "errors": errors})
    assert "not paid" not in capsys.readouterr().out
    assert client.balance(shop).amount == 500


def test_results_can_be_pickled(wallet, client, shop):
    """Bug Y16."""
    receipt = wallet.pay(shop, 100, id="tea")
    for value in (receipt, receipt.transfer, client.balance(shop), wallet.find("tea"), wallet.cancel("tea")):
        assert pickle.loads(pickle.dumps(value)) == value


def test_a_folder_that_lists_no_validator_serves(tmp_path, localnet, faucet):
    """Bug Z1829. `lantern join` makes such a folder."""
    gateways = tomllib.loads((localnet / "network/peers.toml").read_text())["gateways"]
    (tmp_path / "peers.toml").write_text(f"validators = []\ngateways = {json.dumps(gateways)}")
    (tmp_path / "genesis.json").write_text((localnet / "network/genesis.json").read_text())
    assert Client(Network(tmp_path), timeout=120).balance(faucet.address).amount > 0
    create_wallet(tmp_path / "hot", generate_phrase(), passphrase=None)
    lantern("merchant", "init", "--name=Harbor", "--wallet=hot", "--timeout=120", "--network=.", cwd=tmp_path)


def test_a_stolen_key_is_left_and_swept(wallet, client, network, faucet):
    new = address_of(generate_phrase())
    moved = wallet.move_all(new)
    assert moved.amount == moved.receipt.transfer.amount == 10_000 - network.reserve
    assert "still works" in moved.warning
    assert wallet.move_all(new).receipt is None
    faucet.pay(wallet.address, 70, id=new)
    assert wallet.sweep(new).amount == 70
    assert client.balance(new).amount == 10_070 - network.reserve
