"""`run.py` has every Python load this. An uncaught exception would exit with 1, and so pass for the bug."""

import os
import sys
import traceback
from types import TracebackType


def crashed(kind: type[BaseException], error: BaseException, trace: TracebackType | None) -> None:
    traceback.print_exception(kind, error, trace)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = crashed
