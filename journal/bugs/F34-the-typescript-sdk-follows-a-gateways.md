# F34: The TypeScript SDK follows a gateway's redirect

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** A gateway answers 307. A Node program then sends that POST, with its body, to whatever server and path the gateway chose. It was shown with a second local server.
So a hostile gateway can make a backend call its own inner services. No wrong answer came of it.

**Promise.** N92, and "the worst that a gateway can do is to delay". U32 lists this only for `join`.

**Cause.** `sdk/typescript/src/gateways.ts:68` gives `fetch` no `redirect`. By reading, so does `feed.ts:283`.

**Repeats.** 3 of 3 runs. **Control.** The command and Python follow none.

**The tester's idea for a fix.** Pass `redirect: "error"`, as `shop.ts` does.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f34_typescript_follows_redirects.py) shows it.
