"""A transfer far ahead of its account's sequence is sent once. The account goes on paying once a second. There is no fault.

With `control`, the account is idle."""

import time

from cluster import main, say, wait
from extra import CONTROL, ask, spawn


def story(net):
    net.found().start()
    a, answers, began = net.accounts[2], [], time.time()
    spawn(lambda: answers.append((ask(net.gateway, "/v1/transfers", net.sign(a, 100000, net.accounts[3], 1), 300), time.time() - began)))
    while not answers and time.time() < began + 75:
        assert CONTROL or net.pay(a, net.accounts[3])
        time.sleep(1)
    assert wait(lambda: answers, 40)
    (status, body), took = answers[0]
    say(f"{status} {body['code']} after {took:.0f} s")
    return took > 45


main(story)
