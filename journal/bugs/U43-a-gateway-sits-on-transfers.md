# U43: A gateway that seems well and sits on transfers costs each payment 5 s

> 2027-01-09, `619b9194`. Rank 3. **Fixed,** for up to two such gateways.

## How it showed

A model listed it from the documents of `619b9194`. A sender's first gateway answers its pulse, and never forwards a transfer. Each payment then takes 5 s. Two such gateways cost 15 s, and three 35 s, or two thirds of the timeout.

## The cause

A sender cannot tell that gateway from an honest one whose validators are slow. It waits, since in a backlog every copy adds work.

## The fix

After 0.8 s with no receipt, a wallet takes the next gateway's pulse, and sends it an early copy only if that new answer is "no backlog". It does so once more, for the third gateway, after 2.5 s. Both times are fractions of the 5 s.

| Option | Why not |
|---|---|
| Copy within a second in any case | Every sender would, in each slow spell |
| Go by the last pulse | It may be five minutes old, so a backlog would begin with a storm |
| Copy only if the first says that it has no backlog | A liar would say that it has one |
| Remember who lost, and ask it last | Two devices with one key would begin at different gateways, and could split the votes |

## What it cost

A payment that takes over 0.8 s costs up to two more pulses, and up to two copies at gateways with no backlog. **That is not measured under load.** The lab's wallets do not look for spares, so its figures leave this out.

Three such gateways still cost 35 s, or two thirds of the timeout.

## Tests

Those marked U43 in `wallet-rules/tests/gateways.rs`, `client/tests/sdk/pulses.rs` and `sdk/typescript/test/pulses.test.ts`.
