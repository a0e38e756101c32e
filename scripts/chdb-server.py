"""Serves chdb, which is a current ClickHouse as a library, with as much of ClickHouse's HTTP interface as the indexer uses."""

import re
import sys
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from chdb.session import Session

folder, port = sys.argv[1], int(sys.argv[2])
running: set[str] = set()
running_lock = threading.Lock()


class Worker(threading.local):
    """Each thread has a session of its own."""

    def __init__(self) -> None:
        self.session = Session(folder)
        # A server leaves mutations to the background, and the library would wait for them.
        self.session.query("SET mutations_sync = 0, max_threads = 1")

    def run(self, parameters: dict[str, str], body: bytes) -> bytes:
        self.session.query(f"USE {parameters.get('database', 'default')}")
        if "query" in parameters:
            insert, form = parameters["query"].rsplit(" FORMAT ", 1)
            with tempfile.NamedTemporaryFile(dir=folder) as block:
                block.write(body)
                block.flush()
                self.session.query(f"{insert} SELECT * FROM file('{block.name}', {form})")
            return b""

        sql = body.decode()
        form = "Native" if sql.endswith(" FORMAT Native") else "TSV"
        return bytes(self.session.query(sql.removesuffix(" FORMAT Native"), form).bytes())


@contextmanager
def alone(query_id: str | None) -> Iterator[None]:
    """Refuses a query while another with its id is running, as a server does."""
    if query_id is None:
        yield
        return
    with running_lock:
        if query_id in running:
            raise RuntimeError(f"Code: 216. Query with id = {query_id} is already running.")
        running.add(query_id)
    try:
        yield
    finally:
        running.remove(query_id)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        length = int(self.headers["Content-Length"])
        body = self.rfile.read(length)
        if len(body) < length:
            return
        parameters = dict(parse_qsl(urlsplit(self.path).query))
        try:
            with alone(parameters.get("query_id")):
                status, answer = 200, workers.submit(worker.run, parameters, body).result()
        except RuntimeError as error:
            status, answer = 500, re.sub(r"^.*?(?=Code: )", "", str(error)).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    def log_message(self, format: str, *args: object) -> None:
        pass


worker, workers = Worker(), ThreadPoolExecutor(16)
ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever()
