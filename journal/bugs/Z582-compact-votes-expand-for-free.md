# Z582: Compact votes expand 246-fold, and nobody is charged

> 2027-01-08, `7813505f`. **Fixed.**

A compact vote can repeat an earlier one's shortfalls in two bytes. So a vouch of 32 KB expands to 8 MB. That is done on the thread that reads sockets, of which most validators have one.
A vouch for no batch is then dropped before any queue charges for it. Only a listed gateway can send one. The growth was measured, and the delay to other connections was not.

A limit on the ratio would not do, since an honest certificate with many shortfalls also grows about fiftyfold. So votes now share their shortfalls until a verifying thread takes them, and are charged as if they had come plain.

`a_vouch_for_no_batch_is_not_expanded_a_hundredfold`, in [`links.rs`](../../crates/compact/tests/links.rs), failed before that.
