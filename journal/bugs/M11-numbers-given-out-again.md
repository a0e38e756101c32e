# M11: After a restore, `?after=` hides new events

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A backend that polled `/v1/events?after=N` got nothing, although a new deposit had come.

## The cause
Restored books gave out the same numbers again.

## The fix
Each check-in begins an era, whose number is added to the counts. It is above every number in the books, the log and the process's memory, and at least the clock in microseconds, which covers a service with no log.

## What it cost
Numbers have gaps. Restored payments and events are seen again, under new numbers.

## Tests
In `crates/merchant/tests/service/restores.rs`: `a_list_that_is_followed…`, for both lists, with and without a key.
