"""A real network and merchant service, at the address and from the port that `scripts/test-python` names."""

import itertools
import json
import os
import re
import shutil
import subprocess
import time
import tomllib
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace

import pytest

from lantern_pay import Client, Merchant, Network, Wallet, create_wallet, errors, generate_phrase

PORTS = itertools.count(int(os.environ["LANTERN_TEST_PORT"]))


def new_address():
    return f"{os.environ['LANTERN_TEST_HOST']}:{next(PORTS)}"


def lantern(*arguments, cwd=None):
    return json.loads(subprocess.check_output([os.environ["LANTERN"], *arguments, "--json"], cwd=cwd))


@contextmanager
def running(*arguments, cwd=None):
    with subprocess.Popen([os.environ["LANTERN"], *arguments], cwd=cwd) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def new_localnet(folder, absent=()):
    """The validators in the seats `absent` are not started."""
    lantern("localnet", "--dir", folder, "--port", "0", "--prepare")
    moved = defaultdict(new_address)
    for file in folder.rglob("*.toml"):
        file.write_text(re.sub(r"127\.0\.0\.1:\d+", lambda found: moved[found[0]], file.read_text()))
    with ExitStack() as servers:
        for kind in ("validator", "gateway"):
            for config in folder.rglob(f"{kind}.toml"):
                if kind == "gateway" or int(config.parent.name) not in absent:
                    servers.enter_context(running(kind, "--config", config))
        yield folder


@pytest.fixture(scope="session")
def localnet(tmp_path_factory):
    with new_localnet(tmp_path_factory.mktemp("net") / "localnet") as folder:
        yield folder


@pytest.fixture(scope="session")
def network(localnet):
    return Network(localnet / "network")


@pytest.fixture(scope="session")
def client(network):
    return Client(network, timeout=120)


@pytest.fixture(scope="session")
def faucet(localnet, client):
    return Wallet(localnet / "wallets/faucet", client)


@contextmanager
def indexed(tmp_path, localnet):
    """A gateway, an indexer, and a network folder that names no validator, so that no wallet goes round the gateway."""
    network, genesis, listen = localnet / "network", tmp_path / "network", new_address()
    genesis.mkdir()
    shutil.copy(network / "genesis.json", genesis)
    gateway = tomllib.loads((network / "peers.toml").read_text())["gateways"][0]
    with running("indexer", "--network", network, "--data", tmp_path / "history", "--listen", listen):
        yield SimpleNamespace(genesis=genesis, gateway=gateway, indexer=f"http://{listen}")


@pytest.fixture
def places(tmp_path, localnet):
    with indexed(tmp_path, localnet) as places:
        yield places


@pytest.fixture
def phrase():
    return generate_phrase()


@pytest.fixture
def wallet(tmp_path, phrase, client, faucet):
    address = create_wallet(tmp_path / "wallet", phrase, passphrase=None)
    faucet.pay(address, 10_000, id=address)
    return Wallet(tmp_path / "wallet", client)


@pytest.fixture
def service(tmp_path, localnet, client):
    hot = create_wallet(tmp_path / "hot", generate_phrase(), passphrase=None)
    client.balance(hot)
    listen, webhooks = new_address(), new_address()
    options = f"--name Harbor --wallet hot --timeout 120 --listen {listen} --webhook http://{webhooks}/".split()
    secrets = lantern("merchant", "init", *options, "--network", localnet / "network", cwd=tmp_path)
    merchant = Merchant(f"http://{listen}", secrets["api_key"])
    with running("merchant", cwd=tmp_path) as process:
        while process.poll() is None:
            try:
                if merchant.request("GET", "treasury")["state"] == "signing":
                    break
            except errors.MerchantError as error:
                assert error.retry
            time.sleep(0.05)
        yield SimpleNamespace(merchant=merchant, hot=hot, url=f"http://{listen}", webhooks=webhooks, secrets=secrets)
