"""A gateway that fails at the moment when it is sent a transfer, so that no fault depends on a clock."""

import json
import threading
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

REFUSAL = dict(type="about:blank", title="", status=400, code="invalid", detail="kept", retry=False, next="")


class Gateway(ThreadingHTTPServer):
    """Passes on all but transfers. Its `fault` says what it does with those: "keep" or "pass", and maybe "kill"."""

    request_queue_size = 128

    def __init__(self, upstream):
        self.upstream = urlsplit(upstream)
        super().__init__((self.upstream.hostname, 0), Handler)
        self.url = f"http://{self.upstream.hostname}:{self.server_port}"
        self.fault, self.sender, self.kept = (), None, []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    @contextmanager
    def ask(self, method, path, body):
        with closing(HTTPConnection(self.upstream.netloc)) as connection:
            connection.request(method, path, body, {"content-type": "application/json"})
            yield connection.getresponse()

    def forward(self, method, path, body):
        with self.ask(method, path, body) as response:
            return response.status, response.read()

    def take_transfer(self, body):
        fault, sender = self.fault, self.sender
        if "pass" in fault:
            self.forward("POST", "/v1/transfers", body)
        else:
            self.kept.append(body)
        if "kill" in fault and sender:
            sender.kill()
        return 400, json.dumps(REFUSAL).encode()


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if (self.command, self.path) == ("POST", "/v1/transfers"):
            status, answer = self.server.take_transfer(body)
            self.answer(status, "application/json", [answer])
        else:
            # A feed of payments never ends, so each piece is passed on as it comes.
            with self.server.ask(self.command, self.path, body or None) as response:
                self.answer(response.status, response.getheader("content-type"), iter(response.read1, b""))

    def answer(self, status, kind, pieces):
        self.send_response_only(status)
        self.send_header("content-type", kind)
        self.end_headers()
        for piece in pieces:
            self.wfile.write(piece)

    do_POST = do_GET

    def handle(self):
        with suppress(ConnectionError, HTTPException):
            super().handle()
