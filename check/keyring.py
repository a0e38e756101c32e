"""An exchange's keyring, which keyring.go drives with one JSON value to a line.

Usage: keyring.py FOLDER ACCOUNTS SANCTIONED [CURSOR]
"""

import json
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lantern_pay import Client, Keyring, Network, Screened, Transfer, errors

printing = threading.Lock()


def say(**fields: object) -> None:
    with printing:
        print(json.dumps(fields), flush=True)


def receipt_of(keyring: Keyring, transfer: Transfer) -> object:
    receipt = keyring.receipt(transfer)
    return json.loads(receipt.to_json()) if receipt else None


def pay(keyring: Keyring, request: dict[str, Any]) -> None:
    try:
        transfer = keyring.pay(request["Account"], request["Recipient"], request["Amount"], id=request["ID"])
        say(Number=request["Number"], Code="ok", Receipts=[receipt_of(keyring, transfer)])
    except errors.LanternError as error:
        say(Number=request["Number"], Code=type(error).__name__, Said=str(error))


def stream(keyring: Keyring, cursor: str | None) -> None:
    while True:
        try:
            for page in keyring.deposits(cursor):
                cursor = page.cursor
                say(Cursor=cursor, Receipts=[receipt_of(keyring, it.transfer) for it in page.deposits])
        except errors.ForeignCursor:
            cursor = None
            say(Code="ForeignCursor")
        except errors.Unanswered:
            time.sleep(0.2)


def main(folder: str, accounts: str, sanctioned: str, cursor: str | None = None) -> None:
    def screen(item: Screened) -> bool:
        return sanctioned not in (item.sender, item.recipient)

    keyring = Keyring(folder, Client(Network(os.environ["LANTERN_NETWORK"]), timeout=10), screen=screen)
    keyring.open_accounts(int(accounts))
    threading.Thread(target=stream, args=(keyring, cursor), daemon=True).start()
    with ThreadPoolExecutor(int(accounts)) as pool:
        for line in sys.stdin:
            pool.submit(pay, keyring, json.loads(line))


if __name__ == "__main__":
    main(*sys.argv[1:])
