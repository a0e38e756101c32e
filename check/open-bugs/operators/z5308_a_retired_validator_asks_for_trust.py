"""Z5308. Once its key is replaced, a validator's /ready says that its disk is in doubt, that no other votes, and to run `lantern trust`."""

import time

from rig import Network, need, say, verdict, wallet

net = Network("harbor", {wallet("alice"): "1000.00"}).start()
it = net.validators[3]
it.run("roster", "describe", "--new-key", "new.key")
need(it.votes() and it.metric("doubting") == 0, "the control failed")
net.open_roster(it.folder / "seat.json", approvers=net.validators[:3])
time.sleep(12)
need(all(other.votes() for other in net.validators[:3]), "the others do not vote")
said = it.ready()
say("/ready:", said)
say("lantern_validator_doubting:", it.metric("doubting"))
verdict(
    said.startswith(("doubting", "recovering")) and "another key" not in said,
    "Its disk is whole, the three others vote, and it has no seat.",
)
