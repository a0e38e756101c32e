"""Serves chdb, which is a current ClickHouse as a library, with as much of ClickHouse's HTTP interface as the indexer uses."""

import queue
import re
import sys
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from chdb.session import Session

SESSIONS = 16

folder, port = sys.argv[1], int(sys.argv[2])
idle: queue.LifoQueue[Session] = queue.LifoQueue()
for _ in range(SESSIONS):
    idle.put(Session(folder))
running: set[str] = set()
running_lock = threading.Lock()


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


def run(session: Session, parameters: dict[str, str], body: bytes) -> bytes:
    session.query(f"USE {parameters.get('database', 'default')}")
    if "query" in parameters:
        insert, form = parameters["query"].rsplit(" FORMAT ", 1)
        with tempfile.NamedTemporaryFile(dir=folder) as block:
            block.write(body)
            block.flush()
            session.query(f"{insert} SELECT * FROM file('{block.name}', {form})")
        return b""

    sql = body.decode()
    form = "Native" if sql.endswith(" FORMAT Native") else "TSV"
    return bytes(session.query(sql.removesuffix(" FORMAT Native"), form).bytes())


class Handler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        parameters = dict(parse_qsl(urlsplit(self.path).query))
        session = idle.get()
        try:
            with alone(parameters.get("query_id")):
                status, answer = 200, run(session, parameters, body)
        except RuntimeError as error:
            status, answer = 500, re.sub(r"^.*?(?=Code: )", "", str(error)).encode()
        finally:
            idle.put(session)
        self.send_response(status)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    def log_message(self, format: str, *args: object) -> None:
        pass


ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever()
