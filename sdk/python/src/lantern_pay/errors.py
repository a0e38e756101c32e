"""What can go wrong. An unknown outcome is `Pending`, never a failure."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .merchant import Payout


class LanternError(Exception):
    """`code` is a name that never changes.

    If `signed` is false, this folder holds no signature for the payment, though another copy of the wallet may have
    paid it. If it is true, one may exist, from this call or an earlier one: never pay that under another id, unless
    the error is `NotPaid`.
    """

    def __init__(self, code: str, message: str, signed: bool) -> None:
        super().__init__(code, message, signed)
        self.code = code
        self.message = message
        self.signed = signed

    def __str__(self) -> str:
        return self.message


class Pending(LanternError):
    """It is signed, and may go through or already have. Repeat it with the same id, or cancel it."""


class NotPaid(LanternError):
    """It was signed, but that transfer moved no money and never will. In a list, others may have been paid."""


class Unanswered(LanternError):
    """Nobody gave an answer that could be verified. Repeat the call."""


class Unsure(LanternError):
    """Another copy of the wallet may have paid it, as before a restore."""


class InsufficientFunds(LanternError):
    """The account cannot cover it."""


class IdReused(LanternError):
    """The id already names a different payment."""


class Refused(LanternError):
    """A keyring's screening hook did not allow it."""


class ForeignCursor(LanternError):
    """The cursor does not fit this keyring's deposits, as after a restore. Start again with none."""


class Invalid(LanternError, ValueError):
    """An argument, a link, a receipt or a webhook is malformed, forged or unusable."""


class WalletError(LanternError):
    """The wallet's folder cannot be used, or its passphrase is missing or wrong."""


class MerchantError(Exception):
    """The merchant service refused a request, or did not answer. If `retry` is true, it may have taken it.

    `answers` are those of the rows that `withdraw` had got through.
    """

    def __init__(self, code: str, message: str, retry: bool, answers: "Sequence[Payout | MerchantError]" = ()) -> None:
        super().__init__(code, message, retry)
        self.code = code
        self.message = message
        self.retry = retry
        self.answers = answers

    def __str__(self) -> str:
        return self.message


_CODES: dict[type[LanternError], set[str]] = {
    Pending: {"pending", "contested", "receipt_expired"},
    NotPaid: {"beaten", "void"},
    Unanswered: {"unanswered"},
    Unsure: {"unsure"},
    InsufficientFunds: {"insufficient_funds"},
    IdReused: {"key_reused"},
    Refused: {"refused"},
    ForeignCursor: {"foreign_cursor"},
    Invalid: {"invalid", "unspendable", "recipient_unopened", "bad_link", "bad_receipt", "bad_webhook"},
    WalletError: {"wallet", "passphrase", "test_key"},
}


def from_code(code: str, message: str, signed: bool) -> LanternError:
    """The error of the class that `code` belongs to."""
    kind = next((kind for kind, codes in _CODES.items() if code in codes), LanternError)
    return kind(code, message, signed)
