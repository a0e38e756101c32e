from collections.abc import Callable, Sequence
from os import PathLike
from typing import Literal, Self, final

from .errors import LanternError
from .payment import Payment

__all__ = [
    "Balance",
    "Cancellation",
    "Client",
    "Deposit",
    "Deposited",
    "Deposits",
    "Feed",
    "Hold",
    "Keyring",
    "Moved",
    "Network",
    "Paid",
    "PaymentLink",
    "Receipt",
    "Screened",
    "Sent",
    "Transfer",
    "Wallet",
    "address_of",
    "check_webhook",
    "create_wallet",
    "generate_phrase",
]

def generate_phrase() -> str:
    """A new recovery phrase of 24 words. Whoever sees it can spend the money."""

def address_of(phrase: str, account: int = 0) -> str: ...
def create_wallet(folder: str | PathLike[str], phrase: str, *, passphrase: str | None, account: int = 0) -> str:
    """Makes or restores a wallet, and returns its address. With no passphrase, it works only on a test network."""

def check_webhook(secret: str, id: str, timestamp: str, signatures: str, body: bytes) -> None: ...

@final
class Network:
    """The genesis in a network folder, against which everything is verified. It needs no connection."""

    def __new__(cls, folder: str | PathLike[str]) -> Self: ...
    @property
    def id(self) -> str: ...
    @property
    def reserve(self) -> int:
        """What opens an account, and what it must keep."""
    def parse_amount(self, text: str) -> int:
        """The smallest units in a text such as "12.50". Nothing is rounded."""
    def format_amount(self, amount: int) -> str: ...
    def verify_receipt(self, json: str) -> Receipt:
        """Proves that a transfer is final. Check its recipient, amount and reference, and that it is new to you."""
    def link(
        self,
        recipient: str,
        amount: int | None = None,
        *,
        reference: str | None = None,
        label: str | None = None,
        expires: int | None = None,
    ) -> str:
        """A payment link. `reference` is 32 hexadecimal digits, and `expires` is in seconds since 1970."""
    def parse_link(self, link: str) -> PaymentLink: ...

@final
class Client:
    """A connection through untrusted gateways: by default, those in the folder's peers.toml. Threads may share it."""

    def __new__(
        cls,
        network: Network,
        gateways: Sequence[str] | None = None,
        *,
        indexers: Sequence[str] | None = None,
        tokens: dict[str, str] | None = None,
        timeout: float = 30.0,
    ) -> Self: ...
    def balance(self, account: str) -> Balance:
        """A quorum's proof, which counts every payment that was final before the call, unless it is `undecided`."""
    def balances(self, accounts: Sequence[str]) -> list[Balance]:
        """The same for any number of accounts, in their order. Each 1,024 share one request."""
    def is_frozen(self, account: str) -> bool: ...
    def receipt(self, sender: str, sequence: int) -> Receipt: ...
    def payments(
        self,
        account: str | Sequence[str],
        cursor: str | None = None,
        *,
        opening: int | None = None,
        held: Sequence[Receipt] = ...,
        trust_opening: bool = False,
    ) -> Feed:
        """Verified payments to `account`, or to up to 1,024, from `cursor`, or else from the oldest that is kept.

        Given their `opening` balance at the genesis, and all receipts `held` so far, it checks each gap first, and
        need follow only two gateways.
        """

@final
class Feed:
    """It reconnects by itself, and never ends. A payment may come twice, so keep each `transfer.id`.

    While no gateway has room for its accounts, it raises a `LanternError` with the code `too_large`.
    """

    def __iter__(self) -> Self: ...
    def __next__(self) -> Paid: ...
    def poll(self, timeout: float) -> Paid | None:
        """The next event, or None after `timeout` seconds."""

@final
class Wallet:
    """A folder, as `lantern wallet` makes it. Threads, processes and the command may use it at once."""

    def __new__(cls, folder: str | PathLike[str], client: Client, *, passphrase: str | None = None) -> Self: ...
    @property
    def address(self) -> str: ...
    def pay(self, recipient: str, amount: int, *, id: str, reference: str | None = None) -> Receipt:
        """Pays once for each `id`. After any error, interrupt or crash, call it again with the same one."""
    def pay_link(
        self, link: str, amount: int | None = None, *, id: str | None = None, shop: str | None = None
    ) -> Receipt:
        """Only a link for one order needs no `id`. With `shop`, it pays only if that origin signed the link."""
    def pay_all(self, payments: Sequence[Payment], *, in_order: bool = False) -> list[Sent]:
        """Returns once all are confirmed. Signs nothing unless the funds cover all, and resumes if repeated.

        `in_order` is your word that every copy of the wallet pays this list whole, and in this order. Its rows then go
        many at a time, and otherwise take a round trip each.
        """
    def find(self, id: str) -> Sent | None: ...
    def pending(self) -> list[Sent]:
        """The oldest 4,096 transfers that are signed and undecided."""
    def prepare(self) -> None:
        """Connects, and catches up with other copies of the key, while the payer looks at the price."""
    def finish(self) -> int:
        """Sees every pending transfer decided, and returns how many there were."""
    def cancel(self, id: str) -> Cancellation:
        """Calls a payment off, unless it is too late."""
    def thaw(self, *, after_lost_device: bool = False, again: bool = False) -> list[Hold]:
        """Ends a contest between two copies of the key, as `lantern thaw` does, and returns what stays held."""
    def move_all(self, to: str) -> Moved:
        """Leaves a stolen key: moves all that it can spend to `to`, which must be of a new phrase."""
    def sweep(self, to: str) -> Moved:
        """Waits until more has arrived, and moves that. Call it in a loop."""
    def buy_depth(self, depth: int, *, at_most: int) -> None:
        """Stakes up to `at_most`, for good, so that one round trip confirms `depth` transfers. It is safe to repeat."""
    def even_if_frozen(self) -> Wallet:
        """This wallet. Every wallet pays a frozen recipient, who can thaw."""
    def not_paid_before(self) -> Wallet:
        """This wallet, for payments that raised `Unsure`, once you have checked that no other copy paid them."""

@final
class Keyring:
    """All the accounts of the phrase that `create_wallet` put in `folder`, numbered from 0. Threads may share it.

    `screen` says whether to allow each payout and deposit. `progress` is told every two seconds what a long call is
    doing, how much is done, and of how much. Without one, that goes to standard error.
    """

    def __new__(
        cls,
        folder: str | PathLike[str],
        client: Client,
        *,
        passphrase: str | None = None,
        screen: Callable[[Screened], bool] | None = None,
        progress: Callable[[str, int, int], object] | None = None,
    ) -> Self: ...
    @property
    def opened(self) -> int:
        """How many accounts it has opened."""
    def open_accounts(self, count: int) -> None:
        """Derives and follows the accounts numbered below `count`. It moves no money, and is safe to repeat."""
    def address(self, account: int) -> str: ...
    def addresses(self, start: int = 0, stop: int | None = None) -> list[str]: ...
    def account_of(self, address: str) -> int | None: ...
    def balances(self, start: int = 0, stop: int | None = None) -> list[Balance]: ...
    def pay(self, account: int, recipient: str, amount: int, *, id: str, reference: str | None = None) -> Transfer:
        """Pays once for each `id`, and returns when the receipt is verified and stored."""
    def pay_all(self, payments: Sequence[tuple[int, Payment]]) -> list[Transfer | LanternError]:
        """Pays each from its account, and answers each with its transfer or its own error."""
    def find(self, id: str) -> Sent | None:
        """What this folder holds for `id`. Only `pay` looks for what another folder has paid."""
    def finish(self) -> int:
        """Sees every pending transfer decided, and returns how many accounts had one."""
    def cancel(self, id: str) -> Cancellation:
        """Calls a payment off, unless it is too late."""
    def receipt(self, transfer: Transfer) -> Receipt | None:
        """The stored receipt of a payment or a deposit."""
    def deposits(self, cursor: str | None = None) -> Deposits:
        """The deposits to all its accounts after `cursor`, or else all that there have ever been."""
    def held(self) -> list[Deposit]:
        """The deposits that `screen` has kept out of the stream."""
    def release(self, deposit: Deposit) -> bool:
        """Lets a held deposit into the stream, and says whether it was held."""
    def not_paid_before(self) -> Keyring:
        """This keyring, for payments that raised `Unsure`, once you have checked that no other copy paid them."""
    def close(self) -> None:
        """Lets go of the folder."""
    def __enter__(self) -> Self: ...
    def __exit__(self, *_details: object) -> None: ...

@final
class Deposits:
    """A keyring's stream. It raises `Unanswered` while no indexer answers, and may then be read again."""

    def __iter__(self) -> Self: ...
    def __next__(self) -> Deposited: ...
    def poll(self, timeout: float) -> Deposited | None:
        """The next stretch, or `None` after `timeout` seconds."""

@final
class Deposited:
    @property
    def deposits(self) -> list[Deposit]: ...
    @property
    def cursor(self) -> str:
        """Where to resume. Store it in one transaction with the deposits."""
    @property
    def missing(self) -> dict[int, int]:
        """The accounts that a quorum proves were paid more than any indexer has shown, and by how much."""

@final
class Deposit:
    @property
    def account(self) -> int: ...
    @property
    def from_account(self) -> int | None:
        """The account that paid, if that is the keyring's too."""
    @property
    def transfer(self) -> Transfer: ...

@final
class Screened:
    @property
    def kind(self) -> Literal["payout", "deposit"]: ...
    @property
    def id(self) -> str:
        """A payout's id, or that of a deposit's transfer."""
    @property
    def account(self) -> int: ...
    @property
    def sender(self) -> str: ...
    @property
    def recipient(self) -> str: ...
    @property
    def amount(self) -> int: ...
    @property
    def reference(self) -> str: ...

@final
class Transfer:
    @property
    def id(self) -> str: ...
    @property
    def sender(self) -> str: ...
    @property
    def sequence(self) -> int: ...
    @property
    def recipient(self) -> str: ...
    @property
    def amount(self) -> int: ...
    @property
    def reference(self) -> str: ...

@final
class Receipt:
    """The proof that a transfer is final. Every one has been verified."""

    @property
    def transfer(self) -> Transfer: ...
    def to_json(self) -> str: ...

@final
class Balance:
    @property
    def amount(self) -> int:
        """It includes the reserve."""
    @property
    def credited(self) -> int: ...
    @property
    def debited(self) -> int: ...
    @property
    def next_sequence(self) -> int: ...
    @property
    def undecided(self) -> bool:
        """Whether it may lack a contested transfer."""

@final
class Sent:
    @property
    def id(self) -> str | None: ...
    @property
    def transfer(self) -> Transfer: ...
    @property
    def fate(self) -> Literal["pending", "confirmed", "settled", "beaten", "held", "void"]: ...
    @property
    def time(self) -> int:
        """In seconds since 1970."""

@final
class Cancellation:
    @property
    def cancelled(self) -> bool:
        """Whether it was not paid, and never will be."""
    @property
    def receipt(self) -> Receipt | None:
        """The payment's receipt, if it was too late."""

@final
class Hold:
    """What a closed lane keeps, and the transfers that it may yet pay."""

    @property
    def amount(self) -> int: ...
    @property
    def claims(self) -> list[Transfer]: ...

@final
class Moved:
    @property
    def amount(self) -> int: ...
    @property
    def receipt(self) -> Receipt | None: ...
    @property
    def left(self) -> int:
        """What stays although it can be spent, since it is too little to open the new account."""
    @property
    def holds(self) -> list[Hold]: ...
    @property
    def warning(self) -> str:
        """What a thief can still do. Tell the owner."""

@final
class Paid:
    @property
    def receipts(self) -> list[Receipt]: ...
    @property
    def cursor(self) -> str:
        """Where to resume, once the receipts are stored."""
    @property
    def gap(self) -> bool:
        """Whether a missed payment cannot be ruled out. It does not say that any was missed."""
    @property
    def missing(self) -> int:
        """With a gap: a quorum proves that at least this much is lacking. It takes `opening` to prove any."""

@final
class PaymentLink:
    @property
    def recipient(self) -> str: ...
    @property
    def amount(self) -> int | None: ...
    @property
    def reference(self) -> str | None: ...
    @property
    def label(self) -> str | None: ...
    @property
    def expires(self) -> int | None: ...
    @property
    def claimed_shop(self) -> str | None:
        """Unchecked. `Wallet.pay_link` asks that shop whether it signed the link."""
