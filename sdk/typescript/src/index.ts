// Lantern Pay for Node and browsers. The stores are in "lantern-pay/node" and "lantern-pay/browser".

export { checkRecipient, parseAddress, stakeAddress, type Address } from "./address.ts";
export type { Decimal, Hex } from "./bytes.ts";
export { Client, type ClientOptions } from "./client.ts";
export { parseTransferCode, transferCode, type Settled } from "./code.ts";
export { hasCode, LanternError, type ErrorCode } from "./errors.ts";
export type { FeedOptions, PaymentEvent } from "./feed.ts";
export type { Holding } from "./gaps.ts";
export { Indexer, type HistoryPage, type Listing, type Search } from "./history.ts";
export { Key, newPhrase, type SealedKey } from "./key.ts";
export { upkeepOf } from "./lane.ts";
export { formatLink, hasExpired, parseLink, type Link } from "./link.ts";
export { Network, type Genesis, type Stake } from "./network.ts";
export type { Store } from "./outbox.ts";
export type { Balance, Undecided } from "./read.ts";
export { verifyBundle, verifyReceipt, type Bundle, type Receipt } from "./receipt.ts";
export type { ProvedRoster, Roster } from "./roster.ts";
export type { Hold } from "./rules.ts";
export { askInvoice, checkShop, isSignedBy, SHOP_KEYS_PATH, signLink } from "./shop.ts";
export type { Invoice, ShopClaim, ShopKeys } from "./shop.ts";
export { ShortKeys, type CertifiedKey } from "./short-keys.ts";
export { fetchShortKeys, shorten, type ShortenOptions } from "./shorten.ts";
export type { Comparison, Statement } from "./statement.ts";
export { Till, type Sale } from "./till.ts";
export { NO_REFERENCE, signTransfer, transferId, verifyTransfer } from "./transfer.ts";
export type { Equivocation, SignedTransfer, Slot, Transfer } from "./transfer.ts";
export type { Pause, Sent } from "./view.ts";
export { Wallet, type Payment } from "./wallet.ts";
