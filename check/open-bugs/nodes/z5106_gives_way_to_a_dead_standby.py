"""Z5106. A validator is paused, and its standby takes the seat. Ten seconds later the standby dies. After 30 s more, the first wakes.

It gives way to the dead standby for good, so neither votes. Beside one dark validator, payments stop. The control restarts it.
"""

import shutil
import signal
import time

from rig import Node, main, need, nft, say, wait


def story(net):
    net.found().start()
    V, A = net.validators, net.accounts
    first, standby = V[0], Node(net, "standby", 9, V[0].port + 20, ["validator"])
    net.give_folder(standby), shutil.copy(first.path("validator.key"), standby.dir)
    standby.configure(**{**first.settings, "listen": f"0.0.0.0:{standby.port}", "admin": f"127.0.0.1:{standby.admin}"})

    def lead_address_to(node):
        rule = f"add rule ip n c tcp dport {first.port} dnat to 127.0.0.1:{node.port}\n"
        nft("table ip n { chain c { type nat hook output priority -100; }\n}\nflush chain ip n c\n" + rule)

    first.send(signal.SIGSTOP)
    lead_address_to(standby), standby.start()
    need(wait(standby.is_voting, 60) and net.pay(A[2], A[3]), "the standby did not vote")
    time.sleep(10)  # Its peers must have followed its feed.
    standby.kill()
    say("the standby has taken the seat, and died")
    time.sleep(30)
    lead_address_to(first), first.send(signal.SIGCONT)
    say("30 s later, the first process wakes, and has its address again")
    time.sleep(5)
    if wait(first.is_voting, 65):
        return False
    say("after 70 s it says:", first.ready())
    V[3].kill()
    say("with validator 3 dark, a payment is confirmed:", bool(net.pay(A[4], A[5], seconds=10)))
    V[3].start(), first.kill(), first.start()
    need(wait(first.is_voting, 60), "it did not vote after a restart")
    say("control: after a restart it votes")
    return True


main(story)
