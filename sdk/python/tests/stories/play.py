"""Plays every story against every signer, on one real network. `scripts/test-stories` runs this.

Set LANTERN_SEEDS to FIRST-LAST to cross others, and LANTERN_PATIENCE to the seconds that a step may take.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import indexed, new_localnet
from stories.faults import LIAR
from stories.plots import STORIES, crossed
from stories.signers import SIGNERS
from stories.world import FUNDS, SPLIT, World

from lantern_pay import Payment, address_of

FIRST, LAST = map(int, os.environ.get("LANTERN_SEEDS", "1-4").split("-"))
PLOTS = STORIES | {f"seed_{seed}": crossed(seed) for seed in range(FIRST, LAST + 1)}
AT_ONCE = 16


@pytest.fixture(scope="session")
def localnet(tmp_path_factory):
    with new_localnet(tmp_path_factory.mktemp("net") / "localnet", absent=[LIAR]) as folder:
        yield folder


def play(plot, world):
    try:
        plot(world)
        world.end()
    finally:
        world.close()


@pytest.fixture(scope="session")
def plays(request, tmp_path_factory, localnet, network, client, faucet):
    """Stories mostly wait, so all that were selected are played side by side."""
    folder = tmp_path_factory.mktemp("stories")
    selected = [(it.callspec.params["story"], it.callspec.params["signer"]) for it in request.session.items]
    with indexed(folder, localnet) as places, ThreadPoolExecutor(AT_ONCE) as pool:
        worlds = {
            it: World(SIGNERS[it[1]], folder / "-".join(it), localnet, network, client, places) for it in selected
        }
        accounts = [address_of(world.phrase, account) for world in worlds.values() for account in (0, 1)]
        faucet.pay_all([Payment(it, FUNDS, id=it) for it in accounts], in_order=True)
        yield {it: (world, pool.submit(play, PLOTS[it[0]], world)) for it, world in worlds.items()}
    # One split may come too late. If all do, the stories have stopped testing contests.
    contested = [world for world in worlds.values() if world.was_contested]
    assert len(contested) < 12 or any(SPLIT in world.told for world in contested), "no votes could be split"


@pytest.mark.parametrize("signer", SIGNERS)
@pytest.mark.parametrize("story", PLOTS)
def test_the_ledger_bears_out_every_answer(plays, story, signer):
    world, ending = plays[story, signer]
    error = ending.exception()
    print(*world.told, sep="\n")
    if isinstance(error, AssertionError):
        pytest.fail(str(error), pytrace=False)
    ending.result()
