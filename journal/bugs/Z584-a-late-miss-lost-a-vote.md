# Z584: A validator that was late to say `NotKept` was never sent the batch again

> 2027-01-08, `7813505f`. **Fixed.**

The packer sends a batch again only while that is in its window, which is as few as four batches. In a backlog, `NotKept` comes later, and reaches the round. That took it for the validator's last word.
With `f` others silent the round had no quorum, and every validator had to vote on all of its transfers again.

A round now takes `NotKept` as it takes `Busy`, and sends that validator the batch again, plain. A liar gains nothing that `Busy` did not give it.

The test is `a_batch_that_a_needed_validator_could_not_expand_is_sent_again`, in [`paying.rs`](../../crates/gateway-rules/tests/gateway/paying.rs).
