//! Every timeout and cap of the gateway, each with its reason. Those that an operator may change are in
//! [`Settings`](super::Settings) instead.
//!
//! None of them bears on safety: a bad value costs time or memory, and never a right answer. "The full load" is 150,000
//! transfers a second, through twelve gateways.

use lantern_safety::Duration;

/// How often timers are checked while anything is under way.
pub const TICK: Duration = Duration(5);

/// The most senders that move between siblings in one tick, or receipts that are forgotten. To do a whole backlog's would keep
/// the gateway from its batches for seconds, and its siblings would take it for dead.
pub const CHORES_AT_ONCE: usize = 2_048;

/// What happens together may be seen this far apart. So links that open together share a poll, and a round's stragglers get this much more time.
pub const JITTER: Duration = Duration(20);

/// A round or a poll that takes longer has met a stall, even if the one before was no quicker.
pub const STALLED_AFTER: Duration = Duration(3_000);

/// How many slots are remembered after they have left the pool with no outcome, and again for each sibling that they were withdrawn
/// from. It is eight longest messages between siblings, and takes the pool about 20 MB.
pub const MAX_LET_GO: usize = 1 << 16;

/// Flow control.
pub mod flow {
    use super::Duration;
    use std::ops::RangeInclusive;

    /// The longest time between batches while validators keep up. At the full load, their certificates then take a fifth of a
    /// core at each validator. Reads at their full rate are at least as far apart.
    pub const CALM_INTERVAL: Duration = Duration(25);

    /// While validators keep up, all gateways together send them two batches in three milliseconds, if that is more often. Each
    /// gateway's are still this far apart under load, since each costs it a write and a vote's check for every validator.
    pub const LEAST_INTERVAL: Duration = Duration(10);

    /// The transfers a second at which batches are furthest apart. Fewer `validators` make a cheaper certificate, so the
    /// wait pays only under a heavier load: 800 a second with 100, and 28,000 with ten.
    pub fn full_rate(validators: usize) -> u64 {
        9_000_000 / (validators as u64 + 8).pow(2) + 1
    }

    /// A standing queue may keep batches this far apart for each validator. In a large committee a small batch costs far
    /// more for its certificate than for its transfers, so only fewer batches shorten that queue.
    pub const EASING_PER_VALIDATOR: Duration = Duration(5);

    /// A batch this large leaves at once: waiting would make its signatures no cheaper to check.
    pub const FULL_BATCH: usize = 2_048;

    /// A validator votes only once it has checked a whole batch, so it needs eight at a time to stay busy. Siblings share
    /// those. But with fewer than three, a gateway's window would stand half empty each time that a batch ended.
    pub const BATCHES_IN_A_WINDOW: RangeInclusive<usize> = 3..=8;

    /// Enough for a usual gateway's load over the longest wide-area round trips, before anything has been measured.
    pub const FIRST_WINDOW: usize = 8_192;

    /// Added to what was measured. It lets the window grow, and evens out the shares of competing gateways.
    pub const PROBE: usize = 512;

    /// With each batch that is not late, the window returns this far towards its first size, so that it is ready for
    /// the next burst.
    pub const REGROWTH: usize = 32;

    /// Batches must come back well within the three seconds after which a validator may refuse them.
    pub const LONGEST_SPAN: Duration = Duration(2_000);

    /// How many repeats so many `receipts` pay for, with the `votes` of their certificate. Repeats then add a small part to what
    /// a batch costs anyway. In a large committee they pay for up to twice as many while it `keeps_up`, which at the full
    /// load lets busy senders go in nearly every batch.
    pub fn repeats_earned(receipts: usize, votes: usize, keeps_up: bool) -> u64 {
        let usual = receipts.min(receipts / 16 + 3 * votes);
        let more = usual * votes.clamp(32, 64) / 32;
        (if keeps_up { more } else { usual }) as u64
    }

    /// Even with no receipts, one transfer may be repeated this often, so that a quiet gateway can too.
    pub const FREE_REPEAT: Duration = Duration(4);
}

/// Following batches.
pub mod submit {

    /// The most rounds at once, which bounds their memory. Beyond half of this, those that only listen for late votes
    /// are dropped.
    pub const MAX_ROUNDS: usize = 4_096;
}

/// The time between batches.
pub mod pace {
    use super::Duration;

    /// How far back the rate of arrivals looks: several batches, and yet a burst is soon forgotten.
    pub const HORIZON: Duration = Duration(500);
}

/// Whose transfers go next.
pub mod queue {
    /// The most stuck places that do not count against the window. Wallets that pay once have no receipts, so if the
    /// network is at fault none of theirs would count, and the whole queue would pour through.
    pub const MAX_EXCUSED: usize = 16_384;

    /// While no more clients than this have senders in the queue, a new one waits for about one round trip, however long
    /// their lines are.
    pub const FEW_CLIENTS: usize = 1_024;
}

/// The transfers that wait for receipts.
pub mod pool {
    use super::Duration;
    use lantern_core::Backoff;
    use lantern_protocol::MAX_RUN;

    /// For how many senders in doubt validators are asked for their locks at once. Each answer can hold a whole run.
    pub const MAX_INQUIRIES: usize = 32;

    /// A wallet with much to send waits for one lot's receipts before it sends the next. If each lot joined the back
    /// of the queue, a backlog would delay the wallet many times over. So a sender whose last run was at least this
    /// long keeps its turn until the second sweep after its last receipt.
    pub const LONG_RUN: usize = 64;

    /// The most transfers of one sender. A wallet sends one longest run at a time, and replays may wait beside that.
    pub const MAX_FOR_A_SENDER: usize = 4 * MAX_RUN;

    /// The most senders that are taken back from their homes at once, those of the lightest clients first. More would hold up a batch.
    pub const RECLAIMED_AT_ONCE: usize = 16_384;

    /// After closed streams' transfers have been looked for, that is not done for a millisecond for each so many in the
    /// pool. It then takes a fortieth of the thread at most.
    pub const VISITED_PER_MILLI: u64 = 128;

    /// How many slots of a contested sender are looked up with each run. Five runs then search the most that it can have.
    pub const CONTESTED_LOOKUPS: usize = 8;

    /// The most requests that can wait for one transfer. Each gets its own receipt, and repeats take no other room.
    pub const MAX_TICKETS: usize = 32;

    /// A stalled sender waits a quarter of the time for which it has been stalled, within these bounds. Most only
    /// overtook their funding, which is milliseconds behind.
    pub const RETRY_BACKOFF: Backoff = Backoff {
        first: Duration(10),
        longest: Duration(1_000),
    };

    /// The most slots that are looked up at once for one cause: a sender's receipts, or the transfers that a restart may have
    /// forgotten. It is an eighth of the room for lookups.
    pub const MAX_LOOKUPS: usize = 1_024;
}

/// Turning away what the network cannot carry.
pub mod overload {
    use super::Duration;

    /// New transfers and receipts are compared over this long, which holds several batches. To have no receipt for as long is an outage.
    /// An overload or a backlog counts for as long after it was last seen, so that routes do not flap as a queue empties.
    pub const SAMPLE: Duration = Duration(1_000);

    /// The network can carry what it did in the best of so many samples.
    pub const BEST_OF: usize = 5;

    /// Under a steady load, receipts match new transfers only roughly. So this many more than the `best` begin no shortfall.
    pub fn slack(best: usize) -> usize {
        best / 16
    }

    /// A shorter shortfall is a burst. So a dip in what the network carries is an overload after seven seconds at the soonest.
    pub const SHORTEST: Duration = Duration(3_000);

    /// One that is turned away goes first once it has waited this long. After one more rest it is still well within P5's 30 s.
    pub const STARVED_AFTER: Duration = Duration(15_000);

    /// A transfer that goes after this long still has its receipt within two seconds. It may wait half of that for its signature
    /// check. One that comes back is let in only while the wait is under a quarter.
    pub const STALE_AFTER: Duration = Duration(750);

    /// The longest that a wallet is told to stay away. It may take half as long again, and is remembered for twice as long.
    pub const LONGEST_REST: Duration = Duration(4_000);
}

/// What each client may hold and spend.
pub mod clients {
    use super::Duration;
    use lantern_protocol::MAX_RUN;

    /// The most stalled transfers of one client: two longest runs, so that a busy wallet may overtake its funding.
    pub const MAX_STALLED_FOR_EACH: usize = 2 * MAX_RUN;

    /// The most of all clients together. Addresses are cheap, so the first limit alone would bound nothing.
    pub const MAX_STALLED_IN_ALL: usize = 16 * MAX_RUN;

    /// The most stalled runs a millisecond that are retried for one client. They cost validators as much as payments.
    pub const RETRIES_PER_MILLI: u64 = 4;

    /// The transfers a millisecond that a client may waste, beyond one for each that it has had confirmed.
    pub const WASTE_PER_MILLI: u64 = 1;

    /// Its debt stops growing here, since honest wallets may share a flooder's address.
    pub const MAX_WASTE_DEBT: Duration = Duration(5_000);

    /// What a client may spend on calls in a millisecond. At the costs below, that is 10,000 quorum reads a second.
    pub const CALL_COST_PER_MILLI: u64 = 10;

    /// How many senders a second each share of a client may take over from other clients. A wallet needs one. With no
    /// limit, whoever sent copies of a whole backlog on a new connection would have them served ahead of older transfers.
    pub const TAKEOVERS_PER_SECOND: usize = 16;
}

/// What each call costs its client, roughly in proportion to the work that it gives the committee.
pub mod cost {
    /// Quorum reads share a round, and so share its signatures.
    pub const READ: u64 = 1;

    /// So many accounts in a list cost as much, since they share one request and one proof too.
    pub const LISTED: u64 = 4;

    /// Account information is unsigned. This is for each seven validators, since all are asked.
    pub const ACCOUNT_INFO: u64 = 2;

    /// To make a receipt, a validator hashes a whole batch.
    pub const RECEIPT: u64 = 5;

    /// Every validator has work to do. It signs a list, checks a delivered certificate, or reads its disk for a subscriber.
    pub const WHOLE_COMMITTEE: u64 = 20;

    /// A list of the payments that a read counted costs one more for each so many slots.
    pub const SLOTS: u64 = 2;

    /// A long receipt's cost lets one client send what deliveries may take of a link. That is just more in a second than the longest
    /// receipt of 100 validators.
    pub fn of_delivering(bytes: usize) -> u64 {
        bytes as u64 * super::clients::CALL_COST_PER_MILLI / super::deliveries::LINK_BYTES_PER_MILLI
    }
}

/// Gathering the votes on one batch.
pub mod round {

    /// Whether so many `refused` runs are few enough, among `runs`, to be retried early. That adds an eighth to validators'
    /// work at most. Three always are, or a gateway with one payment would never retry it early.
    pub fn are_few(refused: usize, runs: usize) -> bool {
        refused <= (runs / 8).max(3)
    }

    /// The most places in the window that a straggler's transfer takes. A silent validator must check the whole batch to
    /// cover it, so stragglers keep the batch's places, or Byzantine validators that covered the rest could bury a slow
    /// honest one. Without a limit, one spoilt run could hold the places of thousands.
    pub const STRAGGLER_PLACES: usize = 4;

    /// A batch is vouched for only if it has this many signatures for each vote that would be checked in their place.
    pub const WORTH_VOUCHING: usize = 4;

    /// Nobody is told to wait for a smaller batch's vouch. It would save under a millisecond.
    pub const WORTH_SPARING: usize = 100;

    /// The most shortfalls in a vouch, for each transfer. It is then about a fifth as long as its batch.
    pub const VOUCH_SHORTFALLS: usize = 8;
}

/// The receipts that are kept for late copies.
pub mod recent {
    use super::Duration;

    /// They are kept through a backlog, and this long after it, for a receipt to reach a wallet and its copy to come back.
    /// When cores or links are short, both wait in sockets for seconds, and voting on those copies would make the shortage last.
    pub const KEEP_FOR: Duration = Duration(12_000);

    /// The most memory that they take. It holds about 280,000 receipts of full batches.
    pub const MAX_BYTES: usize = 192 << 20;

    /// About what each takes, beyond its share of its batch and its certificate.
    pub const RECEIPT_BYTES: usize = 600;

    /// Copies are answered together, this often, since each bundle carries a certificate that its client must check.
    pub const ANSWER_INTERVAL: Duration = Duration(100);
}

/// What is known of each validator.
pub mod peers {
    use super::Duration;

    /// How often each validator is asked for its status in calm, when only the status page needs it. One that is behind is offered a relay as often.
    pub const POLL_INTERVAL: Duration = Duration(1_000);

    /// The same in a backlog, when the window needs to know how long validators' queues are now, and while too few
    /// vote, when clients are waiting to hear that the network is ready. Nor is a slow source of the feed, or one that refuses, polled more often.
    pub const URGENT_POLL_INTERVAL: Duration = Duration(250);

    /// How many polls' answers are still taken: eight seconds of urgent ones.
    pub const OPEN_POLLS: usize = 32;

    /// How many batches' refusals are still recognised: over a second of them, at the full load.
    pub const LATEST_BATCHES: usize = 64;

    /// An answer that is this much later than usual is overdue. Wallets then still have time to pay elsewhere within a second.
    pub const OVERDUE_AFTER: Duration = Duration(150);

    /// A validator's delay is the least of this many samples, which take half a minute in a backlog. Samples include the
    /// wait for our own network link. If that counted as delay it would widen the window, which would lengthen that
    /// wait until the link lost packets. So they must reach back to before the backlog.
    pub const DELAY_SAMPLES: usize = 128;

    /// Over about how many transfers the wait for each validator is averaged. A batch of one then counts for little.
    pub const WAITS_AVERAGED: u64 = 1_024;

    /// A validator that is sent batches for this long, and votes on none, does not count as voting. That is longer than a
    /// disk stalls, and shorter than a payment is tried.
    pub const WITHHOLDING_AFTER: Duration = Duration(5_000);

    /// It counts again once it votes, or has been sent no batch for this long. A gateway that is not ready gets no payments,
    /// and so could not otherwise find out that the validator has mended.
    pub const FORGIVEN_AFTER: Duration = Duration(30_000);

    /// Links take a moment to open and to mend. Only after this is the lack of a quorum reported, or are validators offered
    /// a relay because a batch lacks one. One that only sheds load is seldom busy for so long.
    pub const OUTAGE_AFTER: Duration = Duration(2_000);
}

/// The other gateways of the same operator.
pub mod siblings {
    use super::Duration;

    /// How often each is told how we stand. All must agree that there is a backlog well before wallets send copies.
    pub const STATUS_INTERVAL: Duration = Duration(100);

    /// A sibling stops being a home once it is silent for `PROMPT`. In a backlog, it is allowed this many times its longest silence so far, if that is more. TCP doubles its wait with
    /// each loss in a row, so this covers a stall of two more losses than any before.
    pub const SILENCE_MARGIN: u64 = 4;

    /// But no more than this, which is twice the silence that closes a link. A sibling that dies then delays its senders by as much.
    pub const LONGEST_SILENCE: Duration = Duration(8_000);

    /// How many holdings are remembered, in 64 MB. Nearly all then last through twelve seconds of the full load, which
    /// outlasts a wallet's wait for its first copy.
    pub const MAX_HOLDINGS: usize = 1 << 22;

    /// For this long after a withdrawal, what a sibling says of its slot may have crossed it.
    pub const LONGEST_CROSSING: Duration = Duration(2 * LONGEST_SILENCE.0);

    /// Links close and reopen at different times, so in any outage some gateway is the last to lose its quorum, and some
    /// is the first to regain it. Neither must be handed everyone's backlog. So we are cut off only once a sibling has
    /// had a quorum for this long while we have had none.
    pub const CUT_OFF_AFTER: Duration = Duration(1_500);
}

/// Relaying messages between validators.
pub mod relay {
    /// The entries and blobs that all validators together may fetch through one gateway: a twelfth of what it sends at the full load.
    pub const FETCHED_BYTES_PER_MILLI: u64 = 8 << 10;
}

/// Passing clients' receipts on to the validators.
pub mod deliveries {
    use super::Duration;

    /// What deliveries may take of one link: about twice what batches take at the full load.
    pub const LINK_BYTES_PER_MILLI: u64 = 4_000;

    /// What they may take of all links together, which is most of a gigabit line. It binds from 26 validators.
    pub const ALL_BYTES_PER_MILLI: u64 = 100_000;

    /// How far ahead of that rate they may get. A batch can wait this long behind them.
    pub const BURST: Duration = Duration(100);
}

/// Catching validators that vote twice.
pub mod evidence {
    /// For how many contested slots the votes are kept. Each takes a certificate's memory, and anyone can contest slots.
    pub const MAX_SLOTS: usize = 256;

    /// What they may take together. Anyone can pad votes, and each slot is then charged for more than its part of this.
    pub const MAX_BYTES: usize = 32 << 20;
}

/// Quorum reads.
pub mod reads {
    use super::Duration;
    use lantern_core::Backoff;
    use lantern_protocol::MAX_QUERIES;

    /// The queries a second at which reads are furthest apart. It is far below the rate for
    /// batches, because a read costs validators more than a batch does.
    pub const FULL_RATE: u64 = 100;

    /// The most queries that wait for a read: eight full ones.
    pub const MAX_WAITING: usize = 8 * MAX_QUERIES;

    /// The most lists of queries that wait. If all are full, they take 12 MB.
    pub const MAX_WAITING_LISTS: usize = 256;

    /// The most reads under way, and the most lists that go on without a caller. Each holds an answer from every validator.
    pub const MAX_OPEN: usize = 64;

    /// The most quiet reads under way. At their pace, that many fit in the time that each is given.
    pub const MAX_OPEN_QUIET: usize = 128;

    /// The time between messages that pass on later barriers. Each costs signature checks.
    pub const FORWARD_BACKOFF: Backoff = Backoff {
        first: Duration(40),
        longest: Duration(160),
    };

    /// In a slow read it is at least the read's age divided by this. Busy validators' barriers come one by one for seconds.
    pub const AGE_PER_FORWARDING: u64 = 4;

    /// Validators that have given no barrier by then are asked for one in part. A lock is finished sooner as a rule.
    pub const PARTS_AFTER: Duration = Duration(600);

    /// How long a proposal has, before its queries get long proofs: a round trip across the world, and a sync.
    pub const PROPOSAL_TIMEOUT: Duration = Duration(300);

    /// A read takes two round trips. After this long it counts as slow, and is sent again.
    pub const ASK_AGAIN_AFTER: Duration = Duration(1_500);

    /// Its barriers are all sent again with it only after this long, which is still in time for its callers. A read that nobody
    /// waits for is sent no more often, which is enough for validators to keep it.
    pub const ALL_BARRIERS_AFTER: Duration = Duration(4_000);

    /// When a read's callers are told to try again, so that they can try another gateway too.
    pub const CALLER_TIMEOUT: Duration = Duration(6_000);
}

/// Deliveries, account information, and lists of undecided transfers.
pub mod quorum_calls {
    use super::Duration;

    /// What all calls together may hold, in requests and replies.
    pub const MAX_BYTES: usize = 64 << 20;

    /// What each is charged beyond its messages, so that at most 4,096 are open.
    pub const OVERHEAD_BYTES: usize = 16 << 10;

    /// When the caller of one of these, or of a lookup, is told to try again, so that it can try another gateway too. A wallet
    /// that pays tries one then by itself. So in a backlog, a sender that has waited this much longer at its home is taken back.
    pub const CALLER_TIMEOUT: Duration = Duration(5_000);

    /// After so many repeats, which take two seconds, a question about credits makes do with fewer than a quorum.
    pub const REPEATS_FOR_CREDITS: u32 = 3;

    /// Questions whose answers are long take turns of this length. In that time a validator's allowance for such answers
    /// recovers from the longest.
    pub const LONG_TURN: Duration = Duration(1_500);

    /// What a turn costs beyond its answer: the longest that validators do not limit. And what one costs that runs out
    /// with no answer, which may have been the last one's fault: a tenth of the longest.
    pub const LEAST_TURN_BYTES: usize = 4 << 10;
    pub const WHOLE_TURN_BYTES: usize = 64 << 10;

    /// What clients and accounts have had of that allowance counts half after this long, so for about four minutes in all.
    pub const HALVE_USE_AFTER: Duration = Duration(30_000);

    /// During its turn, how often such a question is put again to the validators that were busy.
    pub const ASK_THE_BUSY_AFTER: Duration = Duration(100);

    /// A client that has such questions open about this many accounts must wait its turn with all of its new ones of that kind.
    pub const LONG_ACCOUNTS: usize = 4;

    /// How many replies make account information. The median of five withstands two false ones.
    pub const ACCOUNT_INFO_REPLIES_NEEDED: usize = 5;

    /// How many validators are asked for it at first, so that the rest can leave out the locks that these show.
    /// Those are asked next, and the answer waits for each that is prompt, until the first retry.
    pub const ACCOUNT_INFO_FANOUT: usize = 7;
}

/// Finding receipts.
pub mod lookups {
    use super::Duration;

    /// How many validators are asked at first. One receipt is enough, and the second validator is
    /// in case the first is slow or lacks it.
    pub const FIRST_FANOUT: usize = 2;

    /// The most lookups under way, since each costs the validators that it asks a batch's hashes.
    pub const MAX_OPEN: usize = 128;

    /// A validator that owes more receipts than this beyond their time is behind. A few may merely have been lost.
    pub const MAX_OVERDUE: usize = 8;

    /// The most requests that can wait for one slot. Each gets its own copy of the receipt.
    pub const MAX_ASKERS: usize = 64;

    /// Validators get two round trips to answer, and this to read the batch from their disks.
    pub const DISK_TIME: Duration = Duration(100);

    /// How long a client may wait for its turn, or for an archive. In an outage each lookup takes its whole time, so a queue would
    /// take minutes, and a sender must have an outcome in bounded time (P5).
    pub const LONGEST_QUEUEING: Duration = Duration(10_000);
}

/// The payment feed.
pub mod feed {
    use super::Duration;
    use lantern_protocol::wire::MAX_NOTICES;

    /// How often the feed looks for work. That goes over the whole committee.
    pub const STEP: Duration = Duration(20);

    /// How often a subscriber is sent its cursor although no payment came. That also shows it that
    /// the connection is alive.
    pub const HEARTBEAT_INTERVAL: Duration = Duration(2_000);

    /// The same in an audit's first moments, since it is judged at heartbeats. Until it has passed, the cursor carries
    /// the losses, and a subscriber that keeps changing gateways would otherwise gather them for ever.
    pub const AUDITED_HEARTBEAT_INTERVAL: Duration = Duration(500);

    /// How long that lasts: time for a read, and then for a poll of each slow source. So it is also how long a new
    /// subscriber's holes get before it needs an audit.
    pub fn quick_audit() -> Duration {
        lantern_core::PROMPT + SLOW_POLL_INTERVAL
    }

    /// The most heartbeats in one step. A cursor names every validator, so with thousands of
    /// subscribers each is sent one less often.
    pub const HEARTBEATS_PER_STEP: usize = 40;

    /// How often a subscriber is audited while it lacks something at more than `f` validators.
    pub const AUDIT_INTERVAL: Duration = Duration(10_000);

    /// The same while it lacks something at `f` or fewer. Byzantine validators alone can bring that
    /// about for every subscriber, and each audit costs a quorum read. So one source's losses bring audits forward no more often.
    pub const RARE_AUDIT_INTERVAL: Duration = Duration(60_000);

    /// How often a fast source is asked what is new, and the supplier at least.
    pub const FAST_POLL_INTERVAL: Duration = Duration(100);

    /// The same for the other sources, which matter only if every fast one hides a payment.
    pub const SLOW_POLL_INTERVAL: Duration = Duration(2_000);

    /// How many bytes of a fast source's receipts may be copied for subscribers in a millisecond.
    /// The source may be Byzantine, and copying takes the thread that also handles votes.
    pub const FAST_BYTES_PER_MILLI: usize = 32_000;

    /// The same for a slow source. There are many more of those.
    pub const SLOW_BYTES_PER_MILLI: usize = 4_000;

    /// The most payments that are remembered as seen, for all subscribers together. One that is
    /// forgotten may be delivered again, which subscribers must expect anyway.
    pub const MAX_SEEN: usize = 1 << 20;

    /// Once this many bytes of one page have been copied, no further subscriber is served from it.
    pub const COPIED_PER_PAGE: usize = 4 << 20;

    /// What it is charged, in those bytes, to find that a subscriber has seen a payment already.
    pub const SEEN_COST: usize = 32;

    /// How many notices of one page are compared with what subscribers have seen. Any further
    /// subscribers are taken to lack theirs, which costs only a needless request for receipts.
    pub const LOOKUPS_PER_PAGE: usize = 4 * MAX_NOTICES;
}
