# N2: A stranger with no money kills a validator with sockets

> 2027-01-02, `c8c5713`. **Fixed.**

## How it showed

A stranger kept the strangers' thread busy, and meanwhile dialled and hung up 5,000 times a second. The validator ran out of open files, took that for a failed disk, and exited.

## The cause

There were three. Sockets were handed to the busy thread through a queue with no bound, and an evicted one was closed only when that thread reached it.
The admin port had no limit on connections, and the tables of places took no account of the limit on open files. And the store treated `EMFILE` as it does `EIO`.

## The fix

- A thread is handed no more sockets than it has places. The rest wait in their places on the accepting thread, where whoever holds most is evicted and closed at once.
  The first version hung up on every newcomer while the thread was behind, which let one address keep all others out.
- The tables shrink to fit the limit on open files, with room kept for the store and for known keys. The admin port keeps 64 connections.
- The store waits and tries again when it gets no file descriptor. To fail only the lookup was not safe: the same read serves a reload, where a missing record means damage.

## What it cost

With under about 5,000 open files, strangers get fewer places. The admin port copies its bytes once more.

## Tests

`validator/sockets.rs`. The dialling test fails with the binary of `8fbde3f`. The other two failed with the first version of the fix: a flood at either port under a limit of 512 files, and a lookup with no descriptor.

## The independent attack

The dialling test now also has a newcomer from another address, which must be served while the flood goes on. It was, within 5 s, on a machine with a load average of 90.
