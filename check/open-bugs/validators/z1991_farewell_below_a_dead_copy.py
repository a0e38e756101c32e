"""A copy with no anchor runs for a time, and is ended. The key enrols, waits because of it, and moves to a second anchor with `--alone`.
A standby with the first anchor's file starts while the validator reaches no peer. One lies. `control`: `--alone` came before the move."""

from ballots import copy_of, move, need, spends_twice
from cluster import Postgres, main, say, wait
from extra import CONTROL, drop


def story(net):
    first, second = (Postgres(net, f"db{i}", 11600 + i) for i in range(2))
    v = net.found().start().validators[0]
    model, stray = net.pay(*net.accounts[6:8]), copy_of(net, v, "stray", 11051)
    v.kill(15)
    stray.start()
    need(wait(stray.is_voting, 50), "the copy does not take over")
    stray.kill()
    v.configure(anchor=first.url)
    v.run("anchor", "setup")
    v.run("anchor", "enrol", *["--alone"] * CONTROL)
    standby = copy_of(net, v, "standby", 11050)
    v.start()
    need(wait(lambda: v.is_voting() if CONTROL else "and no anchor" in v.log(), 50), "the enrolment neither waits nor votes")
    say(v.ready()[:80])
    v.kill(15)
    first.kill()
    move(v, second.url, "--lost")
    v.run("anchor", "enrol", "--alone")
    v.start()
    need(net.all_vote(60), "it did not move")
    first.start()
    drop("ip daddr 127.0.1.0/24")
    standby.start()
    wait(standby.is_voting, 35)
    return spends_twice(net, model, standby)


main(story)
