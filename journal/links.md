# Links

## One key for votes and for TLS
A link must be pinned to a committee key. Self-signed certificates would bring X.509, names and expiry, all to be ignored.
Raw public keys (RFC 7250) bring none. The obstacle was that our keys sign only `length(domain) || domain || message`, and
we did not want a way round that. None was needed. What TLS 1.3 signs begins with 64 spaces, and a space is 32. So it is
already a message under the domain of 32 spaces, which no statement of the protocol has.

## Finding a dead connection
A partition is silent, and TCP doubles its wait at each retry, so a healed link can stay useless for as long as it was cut.
Kernel keep-alives see neither a paused process nor a proxy that stopped forwarding. So each side sends an empty frame after a
second with nothing to say, four seconds of silence end the connection, and the dialer pauses for at most half a second.

## Dropping, not waiting
Every request is safe to repeat. So a full queue drops its oldest frames, and one slow validator cannot hold up a broadcast.

## A wrong guess
rustls grows its read buffer 4 KiB at a time, so we put a 64 KiB buffer under it, expecting to save most of the system calls
for a batch. Then we measured the receiving thread's CPU for a 108 KB frame, on loopback, on a busy machine, alternating:

| | µs a frame |
|---|---|
| with the buffer | 73, 78, 73 |
| without | 76, 65, 61 |

It saved nothing, so it went. Either way receiving is about 0.1 µs a transfer, beside 5 µs for the signature.

Socket buffers are left alone, since setting one turns off the kernel's own tuning. 6 MB/s over 220 ms needs 1.3 MB, and
the default ceiling is 4 MB. That is arithmetic: we did not measure it on a long link.
