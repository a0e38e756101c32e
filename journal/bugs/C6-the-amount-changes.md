# C6: A shop changes the amount under the payer's finger

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A click on "Pay 10.00" paid 99.00.

## The cause
A page that opened the wallet can change its link at any time. The shop held back its keys for a dear link, and so chose when that link's screen replaced the cheap one's.

## The fix
A link whose check ends after the screen has changed is dropped. Every button that pays is disabled for its first second, and again when the window comes to the front. The demo serves the wallet with `Cross-Origin-Opener-Policy`, and the guide tells other hosts to.

## What it cost
A second before each payment.

## Tests
"a shop cannot change the amount under the payer's finger", in `browser.test.ts`, in Chromium. It also presses each paying button as it appears, and as the window comes to the front. Outside testing's case failed before the fix, and passed after it. The demo's `browser.test.js` checks the header.

## The independent attack
Without the wait on focus, the test in `browser.test.ts` failed. Without the header, the demo's test failed.

In Chromium, with no such header, a page that had opened the wallet changed the link from 12.50 to 99.00 under the mouse. Nothing was paid by a click up to half a second later, or by a press that began before the change and ended 1.3 s after it.
