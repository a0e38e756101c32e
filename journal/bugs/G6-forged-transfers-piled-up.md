# G6: Forged transfers piled up without limit

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

1,000 addresses that sent forged transfers added 28 MiB a second to a gateway.

## The cause

A piece with a bad signature went to the forgers' lane however full that was. A second way was found here: a suspect's submission was cut down to what it had room for, but kept the memory of its whole message, up to 1.3 MB for one transfer.

## The fix

The lane holds 8,192 transfers, and further spoiled pieces are refused as overloaded. A submission gives up its spare memory on entering the lane.

## What it cost

While forgers fill the lane, good transfers that share a piece with a forged one get 429.

## Tests

`what_forgers_send_does_not_pile_up_in_their_lane` and `a_suspects_transfer_does_not_keep_the_memory_of_the_message_that_it_came_in`, in `gateway/src/engine/intake.rs`, failed with the fix taken out. Under the first attack a real gateway stayed near 100 MiB for 55 s.

## The independent attack

Outside testing's own test, with 6,000 forgers on real processes, passes.
