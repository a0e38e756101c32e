"""Puts validators far from a gateway: a relay, in a process of its own, delays what the gateway sends them."""

import asyncio
import logging
import multiprocessing


def relay(ports, delay):
    async def pump(reader, writer, delay):
        loop = asyncio.get_running_loop()
        try:
            while data := await reader.read(1 << 20):
                loop.call_later(delay, writer.write, data)
        except OSError:
            pass
        loop.call_later(delay, writer.close)

    async def serve():
        for port in ports:

            async def link(reader, writer, port=port):
                theirs = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(pump(reader, theirs[1], delay), pump(theirs[0], writer, 0))

            await asyncio.start_server(link, "0.0.0.0", port + 2000)
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        while multiprocessing.parent_process().is_alive():
            await asyncio.sleep(0.2)

    logging.disable()
    asyncio.run(serve())


def far(gateway, validators, delay):
    """Call it before the gateway starts."""
    text = open(gateway.path("network/peers.toml")).read()
    for v in validators:
        text = text.replace(f":{v.port}", f":{v.port + 2000}")
    gateway.write("network/peers.toml", text)
    multiprocessing.get_context("fork").Process(target=relay, args=([v.port for v in validators], delay), daemon=True).start()
