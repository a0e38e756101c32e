"""An HTTP proxy in front of the real indexer, on this namespace's loopback."""

import http.server
import subprocess
import threading

from lib import LANTERN, path, session


def honest(route):
    answer = session().get("http://127.0.0.1:16404" + route)
    return answer.status_code, answer.content


class Proxy:
    def __init__(self, port, answer):
        self.url, self.asked, self.answer, proxy = f"http://127.0.0.1:{port}", 0, answer, self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                proxy.asked += 1
                status, body = proxy.answer(self.path)
                self.wfile.write(
                    b"HTTP/1.1 %d X\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n" % (status, len(body)) + body
                )

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            def handle_error(self, *_):
                pass

        threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()


def restore(wallet, folder):
    subprocess.run(
        [LANTERN, "wallet", "restore", "--test", "--wallet", path(folder)],
        input=wallet["phrase"],
        text=True,
        check=True,
        capture_output=True,
    )
