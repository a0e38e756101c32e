"""The list of stories. Each is played against every signer, and a seed crosses their moves into another."""

import random

from stories.faults import DEAD, KEEPS, KEEPS_ALL, MUTE

STORIES = {}


def story(plot):
    STORIES[plot.__name__] = plot
    return plot


@story
def repeats(world):
    """Z5213."""
    for name in ("a", "order", "a", "order"):
        world.must_pay(name)


@story
def restore(world):
    world.must_pay("a")
    world.back_up()
    world.pay("b", fault=MUTE)
    world.pay("order", fault=DEAD)
    world.go_back()
    world.pay("b order")
    world.lose()
    world.pay("order b a")


@story
def restore_and_another_account(world):
    """KN3. Only a keyring has another account."""
    world.finish()
    world.back_up()
    world.must_pay("a")
    world.go_back()
    world.pay("a", account=1)


@story
def twins_on_two_copies(world):
    """Z5203."""
    world.must_pay("a")
    world.pay("b", "second")
    world.pay("twin1", fault=KEEPS)
    world.pay("twin2", "second")
    world.pay("twin1")


@story
def cancel(world):
    world.pay("a", fault=KEEPS)
    world.cancel("a")
    world.release()
    world.lose()
    world.pay("b", fault=MUTE)
    world.cancel("b")


@story
def cancel_in_place(world):
    """Z5210."""
    world.pay("a", fault=KEEPS)
    world.cancel("a", in_place=True)
    world.must_pay("next")
    world.release()
    world.pay("b", fault=MUTE)
    world.cancel("b", in_place=True)


@story
def cancel_in_an_outage(world):
    """A treasury can cancel only what it has yet to sign."""
    world.must_pay("first")
    world.back_up()
    world.pay("a", fault=DEAD)
    world.cancel("a", fault=DEAD)
    world.cancel("a")
    world.lose()
    world.pay("a")


@story
def cancel_beside_a_call(world):
    """Z5219."""
    with world.paying("a"):
        world.pay("a", "second", KEEPS)
        world.cancel("a", "second")


@story
def planted_payment(world):
    """Z5201."""
    world.plant()
    world.pay("a")


@story
def planted_rivals(world):
    """Z5216."""
    for device in ("main", "second"):
        world.plant(device, to_itself=True)
        world.finish(device, KEEPS_ALL)
    world.contest()


@story
def contest_of_others(world):
    """Z5202 and Z5218."""
    world.must_pay("a")
    world.pay("b", "second", KEEPS)
    world.pay("c", "third", KEEPS)
    world.contest("second")
    world.pay("LARGE")


@story
def withheld_first_run(world):
    """Z5816."""
    world.pay("a b", fault=KEEPS)
    world.lose()
    world.pay(world.last_of_the_run())


@story
def withheld_run_behind_a_contest(world):
    """Z6004."""
    world.must_pay("first")
    world.back_up()
    world.pay("a b", fault=KEEPS)
    world.pay("LARGE", "second", KEEPS)
    world.contest()
    world.lose()
    world.pay(world.last_of_the_run())
    world.win()


@story
def lost_contest_and_two_losses(world):
    """Z5815."""
    world.must_pay("first")
    world.back_up()
    world.sort_next_payees()
    world.pay("a", fault=KEEPS)
    world.pay("b", "second", KEEPS)
    world.contest("second")
    world.lose()
    world.finish()
    world.win()
    world.finish()
    world.pay("a")
    world.lose()
    world.pay("a")


def crossed(seed):
    def plot(world):
        dice = random.Random(seed)
        choose, names = dice.choice, dice.sample(["a", "b", "c", "order", "twin1", "twin2"], 4)
        weights = dict(pay=6, fail=4, cancel=3, contest=2, win=1, release=2, back_up=1, go_back=2, lose=2, plant=0.5)
        world.back_up()
        for number, move in enumerate(dice.choices(list(weights), list(weights.values()), k=8)):
            name, on = choose(names), choose(["main", "main", "second"])
            match move:
                case "pay":
                    world.pay(name, on)
                case "fail":
                    world.pay(" ".join(dice.sample(names, choose([1, 2]))), on, choose([KEEPS, KEEPS, MUTE, DEAD]))
                case "cancel":
                    world.pay(name, on, choose([KEEPS, KEEPS, MUTE, DEAD]))
                    if choose([False, True]):
                        world.cancel(name, on, DEAD)
                    world.cancel(name, on)
                case "contest":
                    world.pay(name, "main", KEEPS)
                    world.pay(f"rival{number}", "second", KEEPS)
                    world.contest(on)
                    world.pay(f"LARGE{number}", choose(["main", "third"]))
                case "win" | "release":
                    getattr(world, move)()
                case "plant":
                    world.plant(on, to_itself=choose([False, True]))
                    world.pay(name, on)
                    world.lose(on)
                case _:
                    getattr(world, move)(on)

    return plot
