"""A gateway that fails at the moment when it is sent a transfer, so that no fault depends on a clock."""

import json
import threading
from contextlib import closing, suppress
from http.client import HTTPConnection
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

    def forward(self, method, path, body):
        with closing(HTTPConnection(self.upstream.netloc)) as connection:
            connection.request(method, path, body, {"content-type": "application/json"})
            response = connection.getresponse()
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
        else:
            status, answer = self.server.forward(self.command, self.path, body or None)
        self.send_response_only(status)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    do_POST = do_GET

    def handle(self):
        with suppress(ConnectionError):
            super().handle()
