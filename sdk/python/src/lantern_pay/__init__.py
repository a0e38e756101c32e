"""The Python SDK of Lantern Pay. Amounts are integers, in the network's smallest unit."""

from . import errors
from ._native import (
    Balance,
    Cancellation,
    Client,
    Deposit,
    Deposited,
    Deposits,
    Feed,
    Hold,
    Keyring,
    Moved,
    Network,
    Paid,
    PaymentLink,
    Receipt,
    Screened,
    Sent,
    Transfer,
    Wallet,
    address_of,
    create_wallet,
    generate_phrase,
)
from .errors import LanternError
from .merchant import Merchant, Payout, Withdrawal
from .payment import Payment
from .webhooks import Event, verify_webhook

__all__ = [
    "Balance",
    "Cancellation",
    "Client",
    "Deposit",
    "Deposited",
    "Deposits",
    "Event",
    "Feed",
    "Hold",
    "Keyring",
    "LanternError",
    "Merchant",
    "Moved",
    "Network",
    "Paid",
    "Payment",
    "PaymentLink",
    "Payout",
    "Receipt",
    "Screened",
    "Sent",
    "Transfer",
    "Wallet",
    "Withdrawal",
    "address_of",
    "create_wallet",
    "errors",
    "generate_phrase",
    "verify_webhook",
]
