"""One row of a list for a wallet to pay."""

from dataclasses import KW_ONLY, dataclass


@dataclass(frozen=True, slots=True)
class Payment:
    """The arguments of `Wallet.pay`, for `Wallet.pay_all`."""

    recipient: str
    amount: int
    _: KW_ONLY
    id: str
    reference: str | None = None
