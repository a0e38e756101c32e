# KN7: One reboot and one lost disk among four wait for an operator, though all answer

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

It is probably a limit, since those two and a liar are a quorum. Nobody has written the proof.

No fix has been tried, and no test shows it.
