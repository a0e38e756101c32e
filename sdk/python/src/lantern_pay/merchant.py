"""A client of your own merchant service, which holds the key. Nothing that it says is verified here."""

import json
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import KW_ONLY, dataclass, field
from http.client import HTTPException
from ipaddress import ip_address
from string import punctuation
from typing import Any, Literal
from urllib.error import HTTPError
from urllib.parse import quote, urlsplit
from urllib.request import ProxyHandler, Request, build_opener

from .errors import MerchantError

# The service's limits on one batch.
_BATCH_ROWS = 1000
_BATCH_BYTES = 1 << 20

_TEXT = {"text/csv", "text/plain", "application/openmetrics-text"}

# One row can have a whole batch refused with these codes.
_FAULTS_OF_A_ROW = {"malformed", "invalid", "too_large"}


@dataclass(frozen=True, slots=True)
class Withdrawal:
    """A request to pay. However often it is sent, one `key` pays once."""

    recipient: str
    amount: int
    _: KW_ONLY
    key: str
    reference: str | None = None
    customer: str | None = None
    metadata: Mapping[str, str] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Payout:
    """A withdrawal that the service has taken. `problem` says what holds it up."""

    id: str
    status: Literal["awaiting_approval", "unsigned", "awaiting_funds", "signed", "confirmed", "cancelling", "cancelled"]
    recipient: str
    amount: int
    sequence: int | None
    problem: str | None


def _is_loopback(host: str) -> bool:
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


class Merchant:
    """The service at `url`. Threads may share it. Its calls raise `MerchantError`."""

    def __init__(self, url: str, api_key: str, *, timeout: float = 90.0) -> None:
        parts = urlsplit(url)
        is_loopback = _is_loopback(parts.hostname or "")
        if parts.scheme == "http" and not is_loopback:
            raise ValueError("Anyone on the way could read the API key. Name the service by an https:// URL.")
        self._opener = build_opener(ProxyHandler({} if is_loopback else None))
        self._url = url.rstrip("/")
        self._api_key = api_key.strip()
        if not (self._api_key.isascii() and self._api_key.isprintable()):
            raise ValueError("the API key holds a line break, or another character that no key has")
        self._timeout = timeout

    def deposit_link(self, customer: str) -> str:
        """The link at which `customer` deposits, which is always the same."""
        with _understanding():
            return str(self.request("POST", "deposit-links", {"customer": customer})["payment_link"])

    def withdraw(self, withdrawals: Iterable[Withdrawal]) -> list[Payout | MerchantError]:
        """Asks for any number, in batches, and answers each in order.

        If this raises, the error's `answers` are those of the first rows. If any may be taken, `retry` is true.
        """
        answers: list[Payout | MerchantError] = []
        # A row that cannot even be written must raise before any is sent.
        batches = list(_batches(withdrawals))
        try:
            for batch in batches:
                self._answer(batch, answers)
        except MerchantError as error:
            raise MerchantError(error.code, error.message, error.retry or bool(answers), answers) from error
        return answers

    def _answer(self, batch: list[object], answers: list[Payout | MerchantError]) -> None:
        if len(batch) == 1 and len(json.dumps(batch)) > _BATCH_BYTES:
            answers.append(MerchantError("too_large", f"[{len(answers)}] takes over 1 MiB, and was not sent.", False))
            return
        try:
            rows = self.request("POST", "payouts/batch", batch)
        except MerchantError as error:
            if error.code not in _FAULTS_OF_A_ROW:
                raise
            # The service took none of them, so halve the batch until the row at fault stands alone.
            if len(batch) == 1:
                message = error.message.replace("[0]", f"[{len(answers)}]", 1)
                answers.append(MerchantError(error.code, message, error.retry))
            else:
                self._answer(batch[: len(batch) // 2], answers)
                self._answer(batch[len(batch) // 2 :], answers)
            return
        with _understanding():
            pairs = zip(batch, rows, strict=True)
            answers += [_payout(row["payout"]) if "payout" in row else _error(row["error"]) for _, row in pairs]

    def payout(self, id: str, *, wait: int = 0) -> Payout:
        """How a payout stands, after waiting up to `wait` seconds, at most 60, for it to end."""
        with _understanding():
            return _payout(self.request("GET", f"payouts/{quote(id, safe='')}?wait={wait}"))

    def pending(self, limit: int = 1000) -> list[Payout]:
        """The newest payouts that are neither confirmed nor cancelled."""
        with _understanding():
            return [_payout(each) for each in self.request("GET", f"payouts?pending=true&newest=true&limit={limit}")]

    def request(self, method: Literal["GET", "POST"], path: str, body: object = None, *, key: str | None = None) -> Any:
        """Calls any route under `/v1`, with `key` as its idempotency key, and returns its JSON, CSV or metrics."""
        data = None if body is None else json.dumps(body).encode()
        path = quote(path, safe=punctuation)
        request = Request(f"{self._url}/v1/{path}", data, {"Content-Type": "application/json"}, method=method)
        request.add_unredirected_header("Authorization", f"Bearer {self._api_key}")
        if key is not None:
            request.add_header("Idempotency-Key", key)
        try:
            with self._opener.open(request, timeout=self._timeout) as response:
                is_text = method == "GET" and response.headers.get_content_type() in _TEXT
                return response.read().decode() if is_text else json.load(response)
        except HTTPError as refusal:
            raise _refusal(refusal) from None
        except (OSError, HTTPException, json.JSONDecodeError, UnicodeDecodeError) as error:
            raise _unanswered(error) from error


def _batches(withdrawals: Iterable[Withdrawal]) -> Iterator[list[object]]:
    batch: list[object] = []
    size = 0
    for each in withdrawals:
        payout = {
            "recipient": each.recipient,
            "amount": str(each.amount),
            "reference": each.reference,
            "customer": each.customer,
            "metadata": dict(each.metadata),
        }
        row = {"idempotency_key": each.key, "payout": payout}
        length = len(json.dumps([row]))
        if batch and (len(batch) == _BATCH_ROWS or size + length > _BATCH_BYTES):
            yield batch
            batch, size = [], 0
        batch.append(row)
        size += length
    if batch:
        yield batch


@contextmanager
def _understanding() -> Iterator[None]:
    """An answer of the wrong shape is a proxy's, and says nothing of what the service did."""
    try:
        yield
    except (ValueError, LookupError, TypeError) as error:
        raise _unanswered(error) from error


def _payout(it: Mapping[str, Any]) -> Payout:
    return Payout(it["id"], it["status"], it["recipient"], int(it["amount"]), it["sequence"], it["problem"])


def _error(problem: Mapping[str, Any]) -> MerchantError:
    return MerchantError(problem["code"], f"{problem['detail']} {problem['next']}", problem["retry"])


def _refusal(response: HTTPError) -> MerchantError:
    with response:
        try:
            return _error(json.load(response))
        except (OSError, HTTPException, ValueError, LookupError, TypeError):
            # A proxy's page says nothing of what the service did.
            return _unanswered(response)


def _unanswered(error: Exception) -> MerchantError:
    return MerchantError("unanswered", f"The service did not answer ({error}). Send the same request again.", True)
