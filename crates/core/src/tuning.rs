//! The timeouts that a validator keeps and a gateway relies on. A bad value costs time or memory, and never a right answer.

use lantern_safety::Duration;

/// How long a read or a list of undecided transfers lasts at most, since it holds on to its accounts' lists of locks.
pub const READ_LIFETIME: Duration = Duration(30_000);

/// How long a validator holds an offer to relay good.
pub const OFFER_LASTS: Duration = Duration(5_000);
