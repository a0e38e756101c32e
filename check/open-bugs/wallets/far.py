"""A proxy that only delays, as distance does."""

import queue
import socket
import threading
import time

from lib import Proxy


class Far(Proxy):
    def __init__(self, net, round_trip_ms):
        self.delay = round_trip_ms / 2000
        super().__init__(net.base + 20 + len(net.proxies), net.base + 10)
        net.proxies.append(self)

    def pump(self, source, sink, _):
        line = queue.Queue()

        def deliver():
            try:
                while (item := line.get())[1]:
                    time.sleep(max(item[0] - time.time(), 0))
                    sink.sendall(item[1])
                sink.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        threading.Thread(target=deliver, daemon=True).start()
        try:
            while data := source.recv(65536):
                line.put((time.time() + self.delay, data))
        except OSError:
            pass
        line.put((0, b""))
