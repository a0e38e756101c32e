# Z5903: Six smaller faults of the browser wallet

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the pages.

**How it showed.** Each is in this table.

| Fault | Now |
|---|---|
| A reload after a refused payment lost the offer | It is kept |
| A mistyped address in the till's URL left only Reload | The till asks for the address |
| A checkout page's URL got "not a payment link" | It says that this is a page, and what to copy |
| A phrase with its numbers was refused | The words are taken in the order of their numbers |
| An old "went through" notice stood on other payees' offers | It stays at home, and on that payee's |
| On a phone, the activity began below seven buttons | The rarer ones share a row |

**Cause.** Nobody had tried these.

**Fix.** As the table says.

**Cost.** None.

**Test.** Five in `browser-slips.test.ts`.
