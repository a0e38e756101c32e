"""An exchange's backend: it takes one deposit, hears of it by webhook, and pays many withdrawals.

It needs a merchant service whose webhooks go to `--listen`, with its secrets in API_KEY and WEBHOOK_SECRET,
and a test wallet to play the customer.
"""

import argparse
import multiprocessing
import os
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from lantern_pay import (
    Client,
    Event,
    Merchant,
    Network,
    Wallet,
    Withdrawal,
    address_of,
    errors,
    generate_phrase,
    verify_webhook,
)


def serve_webhooks(address: str, secret: str, credit: Callable[[Event], None]) -> None:
    """It runs in a process of its own, since every withdrawal brings a webhook too."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            try:
                event = verify_webhook(secret, body, self.headers)
            except errors.Invalid:
                return self.send_error(400)
            if event.type == "deposit.received":
                # A real backend credits the customer here, once for each `event.data["id"]`.
                credit(event)
            self.send_response_only(204)
            self.end_headers()

    class Server(ThreadingHTTPServer):
        # The service sends this many at once.
        request_queue_size = 256

    host, port = address.rsplit(":", 1)
    Server((host, int(port)), Handler).serve_forever()


def hand_in(merchant: Merchant, withdrawals: list[Withdrawal]) -> None:
    """Returns once the service has taken them all. Asking again pays nobody twice."""
    while refusals := [it for it in merchant.withdraw(withdrawals) if isinstance(it, errors.MerchantError)]:
        for refusal in refusals:
            if not refusal.retry:
                raise refusal
        time.sleep(1)


def wait_until_paid(merchant: Merchant) -> None:
    while pending := merchant.pending(1):
        if problem := merchant.payout(pending[0].id, wait=60).problem:
            print(f"payout {pending[0].id} is held up: {problem}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("network", "customer", "merchant", "listen"):
        parser.add_argument(f"--{name}", required=True)
    parser.add_argument("--count", type=int, default=10_000)
    args = parser.parse_args()

    network = Network(args.network)
    client = Client(network)
    merchant = Merchant(args.merchant, os.environ["API_KEY"])
    processes = multiprocessing.get_context("spawn")
    deposits = processes.Queue()
    arguments = (args.listen, os.environ["WEBHOOK_SECRET"], deposits.put)
    processes.Process(target=serve_webhooks, args=arguments, daemon=True).start()
    run, amount = uuid.uuid4(), 2 * network.reserve

    link = merchant.deposit_link("alice")
    Wallet(args.customer, client).pay_link(link, 2 * args.count * amount + 256 * network.reserve, id=f"deposit {run}")
    deposit = deposits.get(timeout=60).data
    print(f"{deposit['customer']} deposited {network.format_amount(int(deposit['amount']))}")

    # Without a stake, one round trip confirms only 16 of the account's transfers.
    stake = merchant.request("GET", "treasury")["stake_address"]
    hand_in(merchant, [Withdrawal(stake, 255 * network.reserve, key=f"stake {stake}")])
    wait_until_paid(merchant)

    with ThreadPoolExecutor(64) as threads:
        phrase = generate_phrase()
        recipients = list(threads.map(lambda index: address_of(phrase, index), range(args.count)))
        withdrawals = [Withdrawal(to, amount, key=f"{run}/{row}") for row, to in enumerate(recipients)]

        began = time.monotonic()
        batches = [withdrawals[start : start + 1000] for start in range(0, args.count, 1000)]
        with ThreadPoolExecutor(4) as senders:
            list(senders.map(lambda batch: hand_in(merchant, batch), batches))
        wait_until_paid(merchant)
        print(f"{args.count} withdrawals ended, at {args.count / (time.monotonic() - began):.0f} a second")

        paid = sum(balance.amount == amount for balance in threads.map(client.balance, recipients))
        print(f"a quorum proves that {paid} recipients were paid exactly once")


if __name__ == "__main__":
    main()
