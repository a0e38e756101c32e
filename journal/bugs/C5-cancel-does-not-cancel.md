# C5: Cancel in the browser wallet does not cancel

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
On a slow network the payer pressed Pay, then Cancel, and tried again. It paid twice.

## The cause
Cancel only changed the screen, and the payment went on behind it.

## The fix
Once a button that pays is pressed, the screen's other buttons are disabled, and a new link in the address is dropped, until the payment ends. That holds for "Pay another" too.

## What it cost
The payer waits for the outcome, or closes the tab.

## Tests
"once Pay is pressed, nothing offers to cancel it…", in `browser.test.ts`, in Chromium. Outside testing's case failed before the fix, and passed after it.

## The independent attack
In Chromium, with the payment's answer held: Enter, Escape, Space, a double click, the Back button, and then a reload and the same link again. It was paid once, and the link showed as pending.
