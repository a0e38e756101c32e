"""Additions to lib.py: a merchant service, holders, and a gateway that lies."""

import http.client
import http.server
import json
import threading


def broken(net, timeout=3):
    """Options with which a payment times out."""
    proxy = net.proxy()
    proxy.drops = True
    return proxy, ["--gateway", proxy.url, "--timeout", timeout]


def pending(net, folder):
    """The folder's pending transfers, signed, oldest first."""
    rows = [it for it in net.run("history", "--collect", 0, "--wallet", folder).values if it.get("fate") == "pending"]
    return sorted(
        ({"transfer": it["transfer"], "signature": it["signature"]} for it in rows), key=lambda it: int(it["transfer"]["sequence"])
    )


HOLDERS = ["finance", "legal", "security"]


def holders(net, tag, funds=1000):
    for name in HOLDERS:
        net.ok("holder", "create", "--name", name, "--wallet", f"{tag}-{name}", "--out", f"{tag}-{name}.card")
    net.ok("holder", "plan", "--threshold", 2, *[f"{tag}-{name}.card" for name in HOLDERS], "--out", f"{tag}.json")
    for _ in range(3):
        for name in HOLDERS:
            net.ok("holder", "join", f"{tag}.json", "--wallet", f"{tag}-{name}", "--yes")
    address = net.ok("address", "--wallet", f"{tag}-finance").last["address"]
    net.fund(address, funds)
    return address


def turns(net, tag, *names):
    """Takes draft.json round these holders. Returns the first failure, or the last result."""
    for index, name in enumerate(names):
        result = net.run("holder", "sign", "request.json" if index else "draft.json", "--wallet", f"{tag}-{name}", "--yes")
        if result.rc != 0:
            break
    return result


class Liar:
    """An HTTP server in front of a real gateway. `lie(method, path, body, forward)` gives a status and JSON, or None for the truth."""

    def __init__(self, net, gateway=0):
        port, target, liar = net.base + 20 + len(net.proxies), net.base + 10 + gateway, self
        self.url, self.lie = f"http://127.0.0.1:{port}", lambda *_: None

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def answer(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                kind = self.headers.get("Content-Type", "application/json")

                def forward(method=self.command, path=self.path, body=body):
                    link = http.client.HTTPConnection("127.0.0.1", target, timeout=20)
                    link.request(method, path, body or None, {"Content-Type": kind, "Accept": "application/json"})
                    reply = link.getresponse()
                    return reply.status, json.loads(reply.read() or "null")

                try:
                    if "Upgrade" in self.headers or "pulse" in self.path:
                        answer = 404, {}
                    else:
                        answer = liar.lie(self.command, self.path, body, forward) or forward()
                    data = answer[1] if isinstance(answer[1], bytes) else json.dumps(answer[1]).encode()
                    self.send_response(answer[0])
                    self.send_header("Content-Type", "application/json" if answer[0] < 400 else "application/problem+json")
                    self.send_header("Content-Length", len(data))
                    for name, value in (answer[2] if len(answer) > 2 else {}).items():
                        self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(data)
                except (OSError, ValueError, http.client.HTTPException):
                    pass

            do_GET = do_POST = answer

        self.http = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        self.server = self.http.socket
        threading.Thread(target=self.http.serve_forever, daemon=True).start()
        net.proxies.append(self)
