"""The keyring, on a real network."""

import re
import shutil
import tomllib
from pathlib import Path

import pytest

from lantern_pay import Client, Keyring, Payment, Transfer, create_wallet, errors


@pytest.fixture
def indexed(network, places):
    return Client(network, indexers=[places.indexer], timeout=120)


def test_the_guide_runs(localnet, places, tmp_path, monkeypatch, capsys):
    guide = (Path(__file__).parents[3] / "docs/keyring.md").read_text()
    shutil.copytree(localnet / "network", tmp_path / "localnet/network")
    (tmp_path / "localnet/wallets").symlink_to(localnet / "wallets")
    peers = tmp_path / "localnet/network/peers.toml"
    gateways = tomllib.loads(peers.read_text())["gateways"]
    peers.write_text(f"validators = []\ngateways = {gateways}\nindexers = {[places.indexer]}")
    monkeypatch.chdir(tmp_path)
    names = {}
    exec("\n".join(re.findall(r"```python\n(.*?)```", guide, re.DOTALL)), names)
    assert capsys.readouterr().out == "100000\nrefused\n"
    assert names["receipt"].transfer == names["transfer"]
    assert names["keyring"].balances(7, 8)[0].amount == 70


def test_each_row_has_its_own_answer_and_a_restore_pays_none_again(tmp_path, phrase, indexed, faucet):
    to = faucet.address
    rows = [(0, Payment(to, 5, id="a")), (0, Payment("oops", 5, id="b")), (1, Payment(to, 5, id="c"))]
    rows += [(2, Payment(to, 5, id="d")), (0, Payment(to, 6, id="a"))]
    answers = []
    for folder in (tmp_path / "first", tmp_path / "restored"):
        create_wallet(folder, phrase, passphrase=None)
        with Keyring(folder, indexed) as keyring:
            keyring.open_accounts(2)
            faucet.pay(keyring.address(0), 100, id=keyring.address(0))
            paid, *refused = keyring.pay_all(rows)
            assert isinstance(paid, Transfer)
            codes = [(error.code, error.signed) for error in refused]
            assert codes == [
                ("invalid", False),
                ("insufficient_funds", False),
                ("invalid", False),
                ("key_reused", True),
            ]
            assert keyring.balances()[0].amount == 95
            answers.append(paid)
    assert answers[0] == answers[1]


def test_a_hook_that_does_not_answer_true_lets_nothing_through(tmp_path, phrase, indexed, faucet):
    create_wallet(tmp_path / "keyring", phrase, passphrase=None)
    answer = None
    with Keyring(tmp_path / "keyring", indexed, screen=lambda _: answer) as keyring:
        keyring.open_accounts(1)
        funding = faucet.pay(keyring.address(0), 100, id=keyring.address(0)).transfer
        with pytest.raises(errors.LanternError, match="True or False"):
            keyring.pay(0, faucet.address, 5, id="a")
        answer = False
        stream = keyring.deposits()
        while not keyring.held():
            try:
                page = stream.poll(0.1)
            except errors.Unanswered:
                continue  # The indexer is still starting.
            assert page is None or page.deposits == []
        assert keyring.release(keyring.held()[0])
        page = next(page for page in keyring.deposits() if page.deposits)
        assert [deposit.transfer for deposit in page.deposits] == [funding]
