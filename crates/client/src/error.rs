//! What can go wrong. An unknown outcome is *pending*, never failed.

use crate::{LinkError, UnpaidRows};
use lantern_protocol::{
    Address, Equivocation, Invalid, Receipt, SignedTransfer, Transfer, api::Code,
};
use lantern_wallet_rules::calls_off;
use std::{fmt, io, path::PathBuf};

/// Why a gateway did not deliver, in its own words or ours. It proves nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hint {
    /// The gateway's URL.
    pub gateway: String,
    /// The code that it gave, if it answered at all.
    pub code: Option<Code>,
    /// What happened.
    pub detail: String,
}

impl Hint {
    /// Stands for the gateway when the reason is the wallet's own.
    pub const WALLET: &str = "the wallet";

    /// A reason of the wallet's own.
    pub(crate) fn own(detail: impl fmt::Display) -> Self {
        Self {
            gateway: Self::WALLET.into(),
            code: None,
            detail: detail.to_string(),
        }
    }
}

impl fmt::Display for Hint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.gateway, self.detail)
    }
}

/// Why a client or a wallet did not do what was asked.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum Error {
    // The transfer is signed, and may yet go through or already have.
    #[error(
        "the payment is pending: it is signed, and may still go through, so do not pay again; the network may \
         hold no copy of it, so keep yours ({0})"
    )]
    Pending(Hint),
    #[error(
        "{} signed two different transfers with sequence {}, so it cannot send until one of them is \
         certified, which may never happen, or until its key thaws it",
        .0.slot().sender, .0.slot().sequence
    )]
    Contested(Box<Equivocation>),
    #[error(
        "the account signed two different transfers that conflict, and cannot send. Its pending payments may \
         still go through. The wallet cannot thaw it: {0}"
    )]
    Stuck(String, Option<Box<Equivocation>>),
    #[error(
        "the payment's slot is settled, but no gateway or indexer has shown its receipt; do not pay again"
    )]
    ReceiptExpired,

    // The transfer is signed, and can never go through.
    #[error(
        "another transfer from this key was certified with sequence {}, so this one moved no money and \
         never will; {}",
        .0.transfer().sequence, why_beaten(.0.transfer())
    )]
    Beaten(Box<Receipt>),
    #[error(
        "the account has moved to a new lane, and left too little behind for the payment with sequence {0}, so \
         that moved no money and never will; repeat it to pay it anew"
    )]
    Void(u64),

    // Some transfers were signed, and then one of the errors below stopped the rest.
    #[error(
        "{}. It had already signed {signed}, and each of those is paid unless another transfer took its slot",
        without_nothing(.cause)
    )]
    Midway { signed: usize, cause: Box<Error> },

    // Nothing was signed.
    #[error(
        "no gateway gave an answer that could be verified; check the connection and try again ({0})"
    )]
    Unanswered(Hint),
    #[error(
        "another copy of this key is paying at the same moment, and this payment was not signed. Make sure that it \
         is not making the same one, and try again"
    )]
    Overtaken,
    #[error("the network showed no receipt: it may not exist yet, or may no longer be kept ({0})")]
    NoReceipt(Hint),
    #[error("no indexer gave an answer that could be verified; try again, or name another ({0})")]
    NoHistory(Hint),
    #[error(
        "this account has {0} transfers that this folder holds no receipt for, as after a restore, and no indexer \
         has shown them, so this may have been paid already. Nothing new was signed"
    )]
    UnknownTransfers(u64),
    #[error(
        "{count} of these payments match transfers that were signed for a link, before a restore or in another \
         copy, with sequences from {first} to {last}. Nothing new was signed"
    )]
    LooksPaid { count: usize, first: u64, last: u64 },
    #[error(
        "the transfers that match, with sequences from {first} to {last}, cannot all be these payments: they are \
         too many, or in another order, as when last month's look the same. Nothing new was signed"
    )]
    Ambiguous { first: u64, last: u64 },
    #[error(
        "another device with this key may have signed this payment, with sequence {0} or later. That lane is closed, \
         but holds enough, so it may still go through. Nothing new was signed"
    )]
    MayBeHeld(u64),
    #[error(
        "the transfer with sequence {0} has gone through, but another copy of this key may have signed the same for a \
         payment of its own. Ask the recipient. If this one is still owed, pay it under a new id"
    )]
    MayBeShared(u64),
    #[error(
        "the network was founded again, and this folder may not know every id that was paid before. Nothing new was \
         signed. If none of those will be repeated here, create an empty file {0}"
    )]
    PastUnknown(PathBuf),
    #[error(
        "the network was founded again, and this payment needs the account's opening balance, which may have deposits that \
         screening refused or never saw. Nothing was signed. Put the whole keyring files of the last network in this folder, and \
         open it again. Or, if all that `held` does not list may be spent, create an empty file {0}"
    )]
    HoldsUnknown(PathBuf),
    #[error(
        "this folder signed {count} of these payments, from {first:?} to {last:?}, before the network was founded again. \
         The opening balances have each of those whose receipt was gathered. {}Nothing new was signed",
        unconfirmed.as_ref().map_or(String::new(), |it| format!(
            "Those with no receipt here may have been paid, or never sent, and had sequences from {} to {}. ", it.start(), it.end()
        ))
    )]
    SignedBeforeFounding {
        count: usize,
        first: String,
        last: String,
        unconfirmed: Option<std::ops::RangeInclusive<u64>>,
    },
    #[error(
        "{0} has timed out or was left for a till to send, and may still go through; nothing was signed. Send it \
         with `lantern finish`, or call it off with `lantern cancel`"
    )]
    Unasked(String),
    #[error(
        "{0} is still pending, though its link has expired or its invoice is closed; nothing was signed. Call it \
         off with `lantern cancel`"
    )]
    Unwanted(String),
    #[error("{0}; nothing was signed")]
    Unsealed(String),
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("the id {0:?} {1}; nothing was signed")]
    BadKey(String, &'static str),
    #[error(
        "this account has a payout {0:?}. Give that id to resume it, or quite another to pay again; nothing was signed"
    )]
    PayoutRetyped(String),
    #[error(
        "the same recipient was paid the same amount under {}. Nothing new was signed",
        .0.as_ref().map_or("an id that may be this one, spelt otherwise".into(), |id| format!("the id {id:?}"))
    )]
    MayBeRetyped(Option<String>),
    #[error(
        "the transfer with sequence {0}, from before a restore or from another copy, paid the same recipient the same \
         amount. It may be this payment under another id. Nothing new was signed"
    )]
    MayBeRenamed(u64),
    #[error(
        "the transfer with sequence {0}, from before a restore or from another copy, may have paid this id with another \
         recipient, amount or reference. Nothing new was signed"
    )]
    MayHaveChanged(u64),
    #[error(
        "row {0} of this payout was signed before, and the file now ends before it, so a row that has moved could \
         be paid twice; nothing was signed. Put each row back in its place, or pay only the unpaid ones under a new id"
    )]
    RowsMoved(usize),
    #[error("this wallet holds no payment with sequence {0}")]
    NotSigned(u64),
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("this needs {needed}, but the account can spend only {available}; nothing was signed")]
    InsufficientFunds { needed: String, available: String },
    #[error(
        "{recipient} is a new account, which takes at least {reserve} to open; nothing was signed"
    )]
    RecipientUnopened { recipient: Address, reserve: String },
    #[error(
        "no key can sign for {0}, so nobody could ever spend the money; nothing was signed. Ask its owner for \
         the address again"
    )]
    Unspendable(Address),
    #[error("{0}; nothing was signed")]
    BadDraft(&'static str),
    #[error(
        "this wallet has signed for the opening of lane {0}, which a payment in an older lane could meet; nothing was \
         signed. Finish that opening, with `lantern draft --thaw --lane {0}`, and then draft this again"
    )]
    OpeningSigned(u16),
    #[error(
        "since this payout began, other transfers have paid the same recipient the same amount as {}. Nothing new \
         was signed",
        UnpaidRows::describe(.0)
    )]
    PaidApart(Vec<UnpaidRows>),
    #[error(
        "this key has already signed another transfer with sequence {}, and a second could freeze the \
         account; nothing was signed. Finish that one first",
        .0.transfer.sequence
    )]
    SlotTaken(Box<SignedTransfer>),
    #[error("that depth costs {price}, which is more than was agreed; nothing was signed")]
    DepthCostsMore { price: String },
    #[error("the key `{0}` already names a different payment; nothing was signed")]
    KeyReused(String),
    #[error("the new account must come from a new recovery phrase; nothing was signed")]
    SameKey,
    #[error("screening has refused the payment `{0}`; nothing was signed")]
    Refused(String),
    #[error("the screening hook failed, so it let nothing through: {0}")]
    Screen(ScreenError),
    #[error("the keyring has {opened} accounts, numbered from 0, so open account {account} first")]
    NotOpened { account: u32, opened: u32 },
    #[error("one keyring holds at most {0} accounts")]
    TooManyAccounts(u32),
    #[error(
        "this cursor is from another folder, or from before this one was restored. Start again with none, and skip \
         the deposits whose transfers you hold already"
    )]
    ForeignCursor,
    #[error("`{0}` is not a gateway's URL, such as https://gateway.example")]
    Url(String),
    #[error("cannot use the token for {0}: {1}")]
    Token(String, &'static str),
    #[error("no gateway is known; name at least one, or speak to the validators directly")]
    NoGateway,
    #[error("one feed follows from 1 to 1,024 accounts, not {0}")]
    FeedSize(usize),
    #[error(
        "no gateway has room for this feed's accounts; follow fewer, list more gateways, or get a token ({0})"
    )]
    NoRoomForFeed(Hint),
    #[error("no indexer is known; name one, or list it under `indexers` in peers.toml")]
    NoIndexer,

    // The wallet's folder.
    #[error("the passphrase is wrong; try again, or restore the wallet from its recovery phrase")]
    Passphrase,
    #[error("the wallet is locked; give its passphrase")]
    Locked,
    #[error("this wallet's key is with an outside signer, and is not in its folder")]
    KeyOutside,
    #[error("the signer failed: {0}")]
    Signer(Box<dyn std::error::Error + Send + Sync>),
    #[error("the signer's signatures vary, so no lasting secret can be made from them")]
    Unrepeatable,
    #[error("this is not a recovery phrase ({}); check each word, and their order", phrase_fault(.0))]
    Phrase(bip39::Error),
    #[error("a phrase has no account {0}: they are numbered from 0 to 2147483647")]
    Account(u32),
    #[error(
        "this is a test key, which anyone may know, and it works only on a test network; make a new one"
    )]
    TestKey,
    #[error("{0} already holds a wallet, and nothing was changed; choose another folder")]
    WalletExists(PathBuf),
    #[error(
        "nothing expands `~` or a variable in {0}, so write the whole path; no wallet was made. If that really is \
         its name, begin it with ./"
    )]
    Unexpanded(PathBuf),
    #[error("{0} holds no wallet; create one, or restore one from its recovery phrase")]
    NoWallet(PathBuf),
    #[error(
        "{0} is damaged or from another version; use the version that wrote it, or restore the wallet from its \
         recovery phrase"
    )]
    Damaged(PathBuf),
    #[error(
        "{0} is the outbox of another key, {1}; give this key a folder of its own, and keep that file"
    )]
    ForeignOutbox(PathBuf, Address),
    #[error("a keyring has {0} open already; close that, or give this one a folder of its own")]
    InUse(PathBuf),
    #[error(
        "{0} is a keyring's folder, and a wallet there could sign its rival; restore the account in a folder of its \
         own. Nothing new was signed"
    )]
    KeyringsFolder(PathBuf),
    #[error(
        "{0} is a wallet's folder, with a payment pending; run `lantern finish` there, or give the keyring a folder of \
         its own"
    )]
    WalletsFolder(PathBuf),
    #[error("cannot use {0}: {1}")]
    File(PathBuf, io::Error),
    #[error("cannot use the wallet's outbox: {0}")]
    Outbox(rusqlite::Error),
}

/// The words with which an error says that nothing was signed, and what is true of it midway.
const NOTHING_SIGNED: [(&str, &str); 2] = [
    ("Nothing new was signed", "The wallet stopped there"),
    ("nothing was signed", "the wallet stopped there"),
];

fn why_beaten(winner: &Transfer) -> &'static str {
    if calls_off(winner) {
        "it was called off"
    } else {
        "another device with this key paid first"
    }
}

fn without_nothing(cause: &Error) -> String {
    let reword = |text: String, (from, to): &(&str, &str)| text.replace(from, to);
    NOTHING_SIGNED.iter().fold(cause.to_string(), reword)
}

/// The library counts words from zero, and people from one.
fn phrase_fault(error: &bip39::Error) -> String {
    match error {
        bip39::Error::UnknownWord(index) => format!("word {} is not in the list", index + 1),
        other => other.to_string(),
    }
}

impl Error {
    /// This error, for work that had `signed` so many transfers before it. It never says falsely that none was.
    pub fn after_signing(self, signed: usize) -> Self {
        match self {
            Self::Midway {
                signed: later,
                cause,
            } => Self::Midway {
                signed: signed + later,
                cause,
            },
            cause if signed > 0 && without_nothing(&cause) != cause.to_string() => Self::Midway {
                signed,
                cause: cause.into(),
            },
            other => other,
        }
    }

    /// Whether it tells of a transfer that is signed. After any other, this call has signed no payment.
    pub fn is_signed(&self) -> bool {
        use Error::*;
        matches!(
            self,
            Pending(_)
                | Contested(_)
                | Stuck(..)
                | ReceiptExpired
                | Beaten(_)
                | Void(_)
                | MayBeShared(_)
                | Midway { .. }
        )
    }

    /// What stopped the work, whether or not that was [midway](Self::Midway).
    pub fn reason(&self) -> &Self {
        match self {
            Self::Midway { cause, .. } => cause,
            other => other,
        }
    }

    /// A name for programs to match on. These names never change.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Midway { cause, .. } => cause.code(),
            Self::Pending(_) => "pending",
            Self::Contested(_) | Self::Stuck(..) => "contested",
            Self::Void(_) => "void",
            Self::Unasked(_) | Self::Unwanted(_) | Self::Unsealed(_) => "unasked",
            Self::Link(LinkError::ShopUnreachable(..)) => "unanswered",
            Self::Link(_) => "bad_link",
            Self::ReceiptExpired => "receipt_expired",
            Self::Beaten(_) => "beaten",
            Self::Unanswered(_) | Self::NoHistory(_) | Self::Overtaken => "unanswered",
            Self::UnknownTransfers(_)
            | Self::MayBeHeld(_)
            | Self::MayBeShared(_)
            | Self::PastUnknown(_)
            | Self::HoldsUnknown(_)
            | Self::PaidApart(_)
            | Self::MayBeRetyped(_)
            | Self::MayBeRenamed(_)
            | Self::MayHaveChanged(_)
            | Self::LooksPaid { .. }
            | Self::SignedBeforeFounding { .. }
            | Self::Ambiguous { .. } => "unsure",
            Self::SlotTaken(_) => "slot_taken",
            Self::Invalid(_)
            | Self::BadDraft(_)
            | Self::OpeningSigned(_)
            | Self::BadKey(..)
            | Self::Url(_)
            | Self::Token(..)
            | Self::NoGateway
            | Self::FeedSize(_)
            | Self::NoIndexer
            | Self::Account(_)
            | Self::SameKey
            | Self::NotOpened { .. }
            | Self::TooManyAccounts(_)
            | Self::Phrase(_) => "invalid",
            Self::Refused(_) => "refused",
            Self::Screen(_) => "screen_failed",
            Self::ForeignCursor => "foreign_cursor",
            Self::NoRoomForFeed(_) => "too_large",
            Self::InsufficientFunds { .. } => "insufficient_funds",
            Self::RecipientUnopened { .. } => "recipient_unopened",
            Self::Unspendable(_) => "unspendable",
            Self::NoReceipt(_) | Self::NotSigned(_) => "not_found",
            Self::DepthCostsMore { .. } => "depth_costs_more",
            Self::KeyReused(_) | Self::PayoutRetyped(_) | Self::RowsMoved(_) => "key_reused",
            Self::Passphrase | Self::Locked => "passphrase",
            Self::KeyOutside | Self::Signer(_) | Self::Unrepeatable => "signer",
            Self::TestKey => "test_key",
            Self::WalletExists(_)
            | Self::NoWallet(_)
            | Self::Unexpanded(_)
            | Self::Damaged(_)
            | Self::ForeignOutbox(..)
            | Self::InUse(_)
            | Self::KeyringsFolder(_)
            | Self::WalletsFolder(_)
            | Self::File(..)
            | Self::Outbox(_) => "wallet",
        }
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::Outbox(error)
    }
}

/// Scripts that were written before the code `unsure` existed look for this sentence.
#[test]
fn a_wallet_that_is_unsure_says_that_nothing_new_was_signed() {
    let (count, first, last) = (1, 2, 3);
    for error in [
        Error::UnknownTransfers(1),
        Error::LooksPaid { count, first, last },
        Error::Ambiguous { first, last },
    ] {
        assert!(error.to_string().contains("Nothing new was signed"));
    }
}

/// Why a screening hook gave no answer.
pub type ScreenError = Box<dyn std::error::Error + Send + Sync>;
