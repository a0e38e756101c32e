# Attacking holders and tills

> 2027-01-08, `031a41dc`. **Partly holds.**

A model that had written none of them reviewed several holders, short receipts, outside signers, batches of withdrawals, the Python SDK and `lantern join`. It read them, and wrote a test for each fault. It ran nothing under load.

## What broke

| Bug | What happened | Now |
|---|---|---|
| [Z660](../bugs/Z660-a-disk-image-brings-back-a-nonce.md) | A disk image brought back a holder's nonce | Fixed |
| [Z661](../bugs/Z661-one-person-with-two-shares.md) | One person could be given the shares of two seats | Fixed |
| [Z662](../bugs/Z662-a-till-dropped-its-receipt.md) | A till said Paid, and dropped the only receipt | Fixed |
| [Z663](../bugs/Z663-signing-offline-raced-a-payment.md) | `signOffline` could sign an order that had just been paid | Fixed |
| [Z664](../bugs/Z664-signing-offline-ignored-closed-lanes.md) | `signOffline` could sign an order that a closed lane had paid | Fixed |
| [Z665](../bugs/Z665-a-key-signed-planted-rows.md) | A wallet signed any blank row that was planted in its outbox | Fixed |
| [Z666](../bugs/Z666-a-malformed-repeat-said-unsigned.md) | Python said `signed=False` of a list that was partly paid | Fixed |
| [Z667](../bugs/Z667-a-padded-receipt-held-the-turn.md) | One padded receipt held up all of a gateway's short receipts | Fixed |
| [Z668](../bugs/Z668-shares-outlive-their-disks.md) | A short receipt can outlive every copy of its certificate | Fixed |

A request with a part from seat 65535 also made a holder panic. It is now refused.

## What held, by reading alone

| Attack | Why it fails |
|---|---|
| Fork a ceremony, or send a wrong repair | Dealings are signed over all commitments, and each share is checked against its public half |
| Show a holder one payment, and sign another | The file is read once, and approvals cover the transfer |
| A stale or padded draft of a thaw | Only the account's own signatures count. Too low a base is refused, and any excess can be taken back |
| Rogue keys, identity points, a signer counted twice | Possession is proved, and a seat has one place. A liar that copies an honest key only adds its own seat |
| Grind a key's hint | A hint only finds a key, and the sum must still verify |
| A receipt for another sale, amount or shop | The till and the merchant service compare all three |
| Pay by hand after the treasury's early read | A pending transfer of its wallet is adopted, and a settled one beats the payout |
| A blank signature in the send log | The log compares transfers |
| A restore during a repeated batch | The forgotten rows wait for approval |
| A false genesis for `lantern join` | Its length is bounded, and it must hash to the given id |

## Left as they are

- The browser wallet seals its phrase under a secret of the first account's key. That key and the browser's storage together give every other account of the phrase.
- `lantern join` follows redirects, and its error may quote a gateway's text.
- Not examined: the cache of signatures in batches, and older releases reading blank rows.
