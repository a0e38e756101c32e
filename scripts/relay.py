"""The wide-area links of one machine in `check-on-one-machine`. Not every kernel has netem, and that needs root.

    relay.py ME PORT CUTS SITE...

There is a SITE for each machine. What machine ME sends to 127.1.ME.N goes to 127.0.1.N, late. Each file in the
folder CUTS is named for some machines, as in `2,7`: while it exists, they are cut off from the rest. A cut is
silent and loses nothing, as when TCP sends again. Unlike TCP, a link here has no slow start and never backs off.
"""

import asyncio
import collections
import os
import sys
import time

ROUND_TRIP_MS = [[0, 64, 90, 180], [64, 0, 140, 120], [90, 140, 0, 220], [180, 120, 220, 0]]
# The bytes in flight each way. The farthest link then carries 19 MB/s, as a real one does.
WINDOW = 2 << 20

me, port, cuts, sites = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], [int(it) for it in sys.argv[4:]]
loop = asyncio.new_event_loop()
unreachable, buffer = set(), memoryview(bytearray(1 << 20))


class End(asyncio.BufferedProtocol):
    """One socket of a link to machine `to`, with what it has received and not yet passed to the `other`."""

    def __init__(self, to, other=None):
        self.to, self.other = to, other
        self.delay = ROUND_TRIP_MS[sites[me]][sites[to]] / 2000
        self.queue, self.bytes, self.full, self.closed = collections.deque(), 0, False, False

    def connection_made(self, socket):
        self.socket = socket
        if not self.other:
            self.dialling = loop.create_task(self.dial())

    async def dial(self):
        await asyncio.sleep(2 * self.delay)
        while self.to in unreachable and not self.closed:
            await asyncio.sleep(0.05)
        try:
            if not self.closed:
                there, here = (f"127.0.1.{self.to}", port + 2 * self.to), (f"127.0.1.{me}", 0)
                _, self.other = await loop.create_connection(lambda: End(self.to, self), *there, local_addr=here)
        except OSError:
            pass
        if not self.other:
            self.socket.abort()
            self.queue.clear()

    def get_buffer(self, _):
        return buffer

    def buffer_updated(self, count):
        self.hold(bytes(buffer[:count]))

    def hold(self, data):
        if not self.queue:
            loop.call_later(self.delay, self.forward)
        self.queue.append((loop.time() + self.delay, data))
        self.bytes += len(data)
        if self.bytes >= WINDOW:
            self.socket.pause_reading()

    def connection_lost(self, _):
        self.closed, self.full = True, False
        # An empty piece stands for the end, which travels like the rest.
        self.hold(b"")

    def pause_writing(self):
        self.full = True

    def resume_writing(self):
        self.full = False

    def forward(self):
        other, now = self.other, loop.time()
        if not other and self.dialling.done():
            return
        if self.to in unreachable:
            return loop.call_later(0.05, self.forward)
        while other and not other.full and self.queue and self.queue[0][0] <= now:
            data = self.queue.popleft()[1]
            self.bytes -= len(data)
            if not data:
                other.socket.close()
            elif not other.socket.is_closing():
                other.socket.write(data)
        if self.bytes < WINDOW:
            self.socket.resume_reading()
        if self.queue:
            loop.call_at(max(self.queue[0][0], now + 0.001), self.forward)


async def main():
    global unreachable
    for to in range(len(sites)):
        await loop.create_server(lambda to=to: End(to), f"127.1.{me}.{to}", port + 2 * to, backlog=4096)
    while True:
        sides = [{int(it) for it in name.split(",")} for name in os.listdir(cuts)]
        unreachable = {to for to in range(len(sites)) for side in sides if (me in side) != (to in side)}
        due = loop.time() + 0.02
        await asyncio.sleep(0.02)
        # A relay that lacks processor time would be mistaken for a slow network.
        if (late := loop.time() - due) > 0.1:
            print(f"relay {me} was {late:.2f} s late", file=sys.stderr)


loop.run_until_complete(main())
