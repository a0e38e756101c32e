# KN12: Anyone can hold up a backend's transfers for 30 s by sending them first, and liars can hold up catching up while `f` are silent

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

`docs/security.md` describes both. A token could take back all its senders, and fetches could have a deadline.

No fix has been tried, and no test shows it.
