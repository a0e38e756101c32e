//! The times that validators and gateways both go by: what the network is taken to be like, and what each relies on the other to
//! keep. A bad value costs time or memory, and never a right answer.

use lantern_safety::Duration;

/// A round trip across the world.
pub const FAR_ROUND_TRIP: Duration = Duration(250);

/// How much later far validators' answers come than near ones'. Whoever has enough to go on with waits this long for better.
pub const ROUND_TRIP_SPREAD: Duration = Duration(200);

/// A question may take two round trips, as a poll and then a fetch do. After that it is late, and is asked again or of another.
pub const FIRST_RETRY: Duration = Duration(2 * FAR_ROUND_TRIP.0);

/// A process that is not overloaded answers within this, from anywhere in the world.
pub const PROMPT: Duration = Duration(1_000);

/// A validator that has said nothing through several polls is more than busy. Gateways count it as unreachable, and its peers
/// relay batches to it. To sign and send each batch a second time any sooner would feed an overload.
pub const SILENT_AFTER: Duration = Duration(4_000);

/// The longest that a message is taken to wait in a busy validator's queue. Until then a copy, relayed or asked of another,
/// would only make that queue longer. It has a limit since a link may be open and carry next to nothing, and since a Byzantine
/// peer can lengthen its own answers' wait.
pub const LONGEST_WAIT: Duration = Duration(10_000);

/// How long votes on a batch count at its gateway.
pub const ROUND_LIFETIME: Duration = Duration(10_000);

/// How long a read or a list of undecided transfers lasts at most, since it holds on to its accounts' lists of locks.
pub const READ_LIFETIME: Duration = Duration(30_000);

/// How long a validator holds an offer to relay good.
pub const OFFER_LASTS: Duration = Duration(5_000);

/// How often what has expired is forgotten. It lasts for seconds, so this is precise enough.
pub const SWEEP_INTERVAL: Duration = Duration(1_000);

/// The least time between two passes over a long list, such as a feed, an address's locks, a read's queries or a round's voters.
/// Others can bring each pass about, and must not be able to fill the thread with them.
pub const PASS_INTERVAL: Duration = Duration(50);

/// How far ahead of a rate a caller may get. So one bad payroll shuts nobody out, and a wallet can refresh all its accounts at once.
pub const BURST: Duration = Duration(1_000);
