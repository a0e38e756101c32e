"""Verifying the merchant service's webhooks."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, Protocol

from ._native import check_webhook
from .errors import Invalid


class Headers(Protocol):
    """A dictionary, or any web framework's headers."""

    def items(self) -> Iterable[tuple[str, str]]: ...


@dataclass(frozen=True, slots=True)
class Event:
    """A verified event. It may come twice, even under a new `id`, so act once for each `type` and `data["id"]`."""

    id: str
    type: str
    timestamp: str
    data: dict[str, Any]


def verify_webhook(secret: str, body: bytes, headers: Headers) -> Event:
    """Raises `Invalid` unless the service signed these very bytes, within five minutes of now."""
    named = {name.lower(): value for name, value in headers.items()}
    try:
        id, timestamp, signatures = (named[f"webhook-{name}"] for name in ("id", "timestamp", "signature"))
    except KeyError as missing:
        raise Invalid("bad_webhook", f"the webhook has no header {missing}", False) from None
    check_webhook(secret, id, timestamp, signatures, body)
    event = json.loads(body)
    return Event(id, event["type"], event["timestamp"], event["data"])
