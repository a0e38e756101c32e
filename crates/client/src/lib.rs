//! The Rust SDK of Lantern Pay.
//!
//! A [`Client`] talks to gateways, and believes only what they prove. A [`Wallet`] adds a key and a
//! durable outbox, so that it never signs twice for one slot. `docs/wallets.md` is the guide.
//! A [`Keyring`] does the same for millions of accounts: see `docs/keyring.md`.

mod amount;
mod client;
mod column;
mod error;
mod former;
mod keyring;
mod link;
mod reserves;
mod stake;
mod unpaid;
mod wallet;
mod web;
mod webhook;

pub use amount::{AmountError, format_amount, format_money, parse_amount, parse_typed_amount};
pub use client::{
    Client, Counted, History, HistoryPage, Paid, Payments, Rows, SilenceLimited, Skipped, Totals,
    UndecidedList, gateway_rank,
};
pub use error::{Error, Hint, ScreenError};
pub use keyring::{Deposit, Deposited, Deposits, Keyring, Screened};
pub use lantern_short as short;
pub use lantern_wallet_rules::{Condition, Hold, is_marker, names_nothing, order_key};
pub use link::{LinkError, PaymentLink, ShopClaim, ShopKeys};
pub use reserves::{Challenge, Holding, Listing, Reserves, ReservesError, ReservesWriter};
pub use stake::Stake;
pub use unpaid::UnpaidRows;
pub use wallet::{
    Branch, Cancellation, Draft, Fate, KeyFile, Listed, Moved, OfflineWallet, OutsideSigner,
    Payment, Phrase, Pruned, Received, Review, Sent, SignerError, Thaw, Wallet, payout_key, slip10,
};
pub use web::UrlKind;
pub use webhook::{WebhookError, WebhookKey};
