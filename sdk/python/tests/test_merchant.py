import base64
import hmac
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from lantern_pay import Merchant, Payout, Withdrawal, errors, verify_webhook

KEY = b"k" * 24
SECRET = "whsec_" + base64.b64encode(KEY).decode()
BODY = b'{"type": "invoice.paid", "timestamp": "now", "data": {"id": "7"}}'


def headers(age=0):
    seconds = int(time.time()) - age
    tag = base64.b64encode(hmac.digest(KEY, f"evt.{seconds}.".encode() + BODY, "sha256")).decode()
    return {"Webhook-Id": "evt", "WEBHOOK-TIMESTAMP": str(seconds), "webhook-signature": f"v1,AAAA v1,{tag}"}


def test_only_a_fresh_unaltered_webhook_verifies():
    assert verify_webhook(SECRET, BODY, headers()).data == {"id": "7"}
    for body, bad in [
        (BODY + b" ", headers()),
        (BODY, headers(age=1000)),
        (BODY, headers(age=-1000)),
        (BODY, headers() | {"Webhook-Id": "other"}),
        (BODY, headers() | {"webhook-signature": "v1,"}),
        (BODY, {}),
    ]:
        with pytest.raises(errors.Invalid):
            verify_webhook(SECRET, body, bad)


def test_the_example_takes_a_deposit_and_pays_each_withdrawal_once(localnet, service):
    count = os.environ.get("WITHDRAWALS", "50")
    command = [sys.executable, Path(__file__).parents[1] / "examples/exchange.py", "--count", count]
    command += ["--network", localnet / "network", "--customer", localnet / "wallets/faucet"]
    command += ["--merchant", service.url, "--listen", service.webhooks]
    secrets = {name.upper(): service.secrets[name] for name in ("api_key", "webhook_secret")}
    output = subprocess.check_output(command, env=os.environ | secrets, text=True, timeout=300)
    print(output)
    assert "alice deposited" in output
    assert f" {count} recipients were paid exactly once" in output


def test_a_list_is_split_by_rows_and_by_bytes_and_each_row_is_answered(service, faucet):
    notes = {str(name): "x" * 450 for name in range(4)}
    rows = [Withdrawal(faucet.address, row, key=str(row), metadata=notes if row > 1000 else {}) for row in range(1600)]
    zero, *taken = service.merchant.withdraw(rows)
    assert (zero.code, zero.retry) == ("invalid", False)
    assert [payout.amount for payout in taken] == list(range(1, 1600))

    with pytest.raises(errors.MerchantError) as refusal:
        Merchant(service.url, "wrong").payout(taken[0].id)
    assert (refusal.value.code, refusal.value.retry) == ("unauthorized", False)


def test_a_malformed_row_in_a_later_batch_gets_an_answer_of_its_own(service, faucet):
    """Bug Y4."""
    rows = [Withdrawal(faucet.address[: -1 if row == 1005 else None], 1, key=str(row)) for row in range(1010)]
    answers = service.merchant.withdraw(rows)
    assert [isinstance(answer, Payout) for answer in answers] == [row != 1005 for row in range(1010)]
    assert "[1005]" in answers[1005].message
    huge, taken = service.merchant.withdraw([Withdrawal(faucet.address, 1, key="k" * 3_000_000), rows[0]])
    assert (huge.code, taken.id) == ("too_large", answers[0].id)


def test_a_refusal_half_way_keeps_the_answers_and_says_that_rows_were_taken(service, faucet, monkeypatch):
    """Bug Y4."""
    callers = iter([service.merchant.request, Merchant(service.url, "revoked").request])
    monkeypatch.setattr(service.merchant, "request", lambda *request: next(callers)(*request))
    with pytest.raises(errors.MerchantError) as refusal:
        service.merchant.withdraw(Withdrawal(faucet.address, 1, key=str(row)) for row in range(1001))
    assert (refusal.value.code, refusal.value.retry, len(refusal.value.answers)) == ("unauthorized", True, 1000)


@pytest.mark.parametrize("answer", [{}, [], {"ok": True}, [{}], None])
def test_an_answer_of_the_wrong_shape_is_no_answer(faucet, monkeypatch, answer):
    """Bug F13."""
    monkeypatch.setattr(Merchant, "request", lambda *_: answer)
    with pytest.raises(errors.MerchantError) as error:
        Merchant("http://127.0.0.1", "key").withdraw([Withdrawal(faucet.address, 1, key="a")])
    assert (error.value.code, error.value.retry) == ("unanswered", True)


def test_an_api_key_may_end_in_a_line_break_and_is_never_shown(service):
    """Bug Y11."""
    key = service.secrets["api_key"]
    assert Merchant(service.url, key + "\r\n").pending() == []
    with pytest.raises(ValueError, match="API key") as error:
        Merchant(service.url, f"{key}\nmore")
    assert key not in str(error.value)


def test_a_request_may_have_a_space_in_it_and_be_answered_in_text(service):
    """Bug Y17."""
    assert service.merchant.request("GET", "invoices?q=green tea") == []
    assert "," in service.merchant.request("GET", "statement.csv")
    assert "lantern_" in service.merchant.request("GET", "metrics")


def test_an_api_key_goes_over_plain_http_only_to_loopback():
    for host in ["shop.example", "10.0.0.1", "127.0.0.1.example", "localhost@shop.example"]:
        with pytest.raises(ValueError, match="https://"):
            Merchant(f"HTTP://{host}", "key")
    for url in ["https://shop.example", "http://localhost:1", "http://127.8.0.1", "http://[::1]:1"]:
        Merchant(url, "key")
