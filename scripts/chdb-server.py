"""Serves chdb, which is a current ClickHouse as a library, with as much of ClickHouse's HTTP interface as the indexer uses."""

import re
import sys
import tempfile
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from chdb.session import Session

folder, port = sys.argv[1], int(sys.argv[2])
session = Session(folder)
one_at_a_time = threading.Lock()


def run(parameters, body):
    session.query(f"USE {parameters.get('database', 'default')}")
    if "query" in parameters:
        with tempfile.NamedTemporaryFile(dir=folder) as block:
            block.write(body)
            block.flush()
            session.query(parameters["query"].replace("FORMAT Native", f"SELECT * FROM file('{block.name}', Native)"))
        return b""

    sql = body.decode()
    is_native = sql.endswith(" FORMAT Native")
    return session.query(sql.removesuffix(" FORMAT Native"), "Native" if is_native else "TSV").bytes()


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        try:
            with one_at_a_time:
                status, answer = 200, run(dict(parse_qsl(urlsplit(self.path).query)), body)
        except RuntimeError as error:
            status, answer = 500, re.sub(r"^.*?(?=Code: )", "", str(error)).encode()
        self.send_response(status)
        self.send_header("Content-Length", len(answer))
        self.end_headers()
        self.wfile.write(answer)

    def log_message(self, *_):
        pass


ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever()
