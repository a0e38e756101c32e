"""A key changes under a wallet that has only the genesis."""

import shutil

import pytest
from conftest import lantern, new_localnet

from lantern_pay import Client, Network, Wallet, errors


def test_a_wallet_follows_a_new_key_and_saves_the_roster(tmp_path):
    with new_localnet(tmp_path / "localnet") as folder:
        stale = shutil.copytree(folder / "network", tmp_path / "stale")
        unaware = Network(stale)
        wallet = Wallet(folder / "wallets/faucet", Client(Network(stale), timeout=120))
        bob = Wallet(folder / "wallets/bob", Client(unaware)).address
        before = wallet.pay(bob, 1, id="before")

        def roster(*words, seat):
            return lantern("roster", *words, "--config", folder / f"validators/{seat}/validator.toml", cwd=tmp_path)

        roster("describe", "--new-key", "new.key", seat=3)
        lantern("roster", "draft", "seat.json", cwd=tmp_path)
        for seat in range(3):
            roster("approve", "roster.json", seat=seat)
        while lantern("roster", "fetch", cwd=tmp_path)["roster"] == 0:
            pass

        after = wallet.pay(bob, 2, id="after")
        with pytest.raises(errors.Invalid, match="fetch the rosters"):
            unaware.verify_receipt(after.to_json())
        for receipt in (before, after):
            Network(stale).verify_receipt(receipt.to_json())
