//! The API for money that goes out. Every request is safe to repeat, given the same idempotency key.
//!
//! Each handler's documentation is its entry in the OpenAPI file.

use super::{Answer, Body, Key, Options, Service, api::Patience, idempotency_key};
use crate::{
    Error, Merchant, Payout, PayoutKind, PayoutStatus, Scope,
    books::{DAY_MS, Filter, Held, RefundOrder, TreasuryState, lane_of},
    now,
    orders::scope_of,
    records::{Amount, Instance, Metadata},
};
use axum::{
    Json,
    extract::{Path, State},
    http::HeaderMap,
};
use lantern_protocol::{Address, Receipt, Reference, decimal};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use utoipa::{IntoParams, ToSchema};

/// How often a payout that someone waits on is looked up. Another instance may be the one that confirms it.
const WAIT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
struct IdempotencyKey {
    /// Your own name for this request. However often it is sent, money moves once.
    #[param(rename = "Idempotency-Key")]
    key: String,
}

impl IdempotencyKey {
    fn of(headers: &HeaderMap) -> Result<Self, Error> {
        let missing = Error::Invalid("This needs an `Idempotency-Key` header.".into());
        let key = idempotency_key(headers)?.ok_or(missing)?;
        Ok(Self { key })
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PayoutRequest {
    recipient: Address,
    amount: Amount,
    /// The reference that the recipient needs, as another exchange does. Leave it out otherwise.
    reference: Option<Reference>,
    /// Your own name for the customer who withdraws.
    customer: Option<String>,
    #[serde(default)]
    metadata: Metadata,
}

impl PayoutRequest {
    pub(super) fn under(self, idempotency_key: &str) -> Payout {
        let kind = PayoutKind::Withdrawal;
        let id = Payout::id_of(kind, idempotency_key);
        Payout {
            reference: self.reference.unwrap_or(id),
            customer: self.customer,
            metadata: self.metadata,
            ..Payout::new(id, kind, self.recipient, self.amount.0, now())
        }
    }
}

/// Ask for a withdrawal
///
/// Scope: `payouts`.
#[utoipa::path(
    post, path = "/payouts", tag = "Payouts", params(IdempotencyKey), request_body = PayoutRequest,
    responses((status = 200, description = "The payout", body = Payout)),
)]
pub async fn open_payout(
    State(merchant): Service,
    caller: Key,
    headers: HeaderMap,
    request: Body<PayoutRequest>,
) -> Answer<Payout> {
    let Json(request) = request?;
    let payout = request.under(&IdempotencyKey::of(&headers)?.key);
    merchant.open_payout(&caller, payout).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SweepRequest {
    amount: Amount,
}

/// Sweep to cold storage
///
/// It goes to the cold account in the settings, and no limit applies. Scope: `payouts`.
#[utoipa::path(
    post, path = "/sweeps", tag = "Payouts", params(IdempotencyKey), request_body = SweepRequest,
    responses((status = 200, description = "The payout", body = Payout)),
)]
pub async fn sweep(
    State(merchant): Service,
    caller: Key,
    headers: HeaderMap,
    request: Body<SweepRequest>,
) -> Answer<Payout> {
    let no_cold =
        Error::Invalid("There is nowhere to sweep to. Set `[cold]` in merchant.toml.".into());
    let cold = merchant.config.cold.as_ref().ok_or(no_cold)?;
    let id = Payout::id_of(PayoutKind::Sweep, &IdempotencyKey::of(&headers)?.key);
    let sweep = Payout::new(
        id,
        PayoutKind::Sweep,
        cold.account,
        request?.amount.0,
        now(),
    );
    merchant.open_payout(&caller, sweep).await.map(Json)
}

/// List and search payouts
///
/// Refunds and sweeps are among them. Scope: `read`.
#[utoipa::path(
    get, path = "/payouts", tag = "Payouts", params(Filter),
    responses((status = 200, description = "One page", body = Vec<Payout>)),
)]
pub async fn payouts(
    State(merchant): Service,
    caller: Key,
    filter: Options<Filter>,
) -> Answer<Vec<Payout>> {
    caller.needs(&[Scope::Read])?;
    let mut page: Vec<Payout> = merchant.list(&filter?.0).await?;
    merchant.books.explain_wait(&mut page).await?;
    Ok(Json(page))
}

/// A payout
///
/// Scope: `read`, or the one that asks for its kind.
#[utoipa::path(
    get, path = "/payouts/{id}", tag = "Payouts", params(("id" = String, Path), Patience),
    responses((status = 200, description = "The payout", body = Payout)),
)]
pub async fn payout(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
    options: Options<Patience>,
) -> Answer<Payout> {
    let deadline = options?.deadline();
    loop {
        // A loss may end while the look waits, or be noted.
        let before = merchant.books.loss().await?;
        let mut payout: Payout = merchant.look_up(&id).await?;
        let after = merchant.books.loss().await?;
        caller.needs(&[Scope::Read, scope_of(&payout)])?;
        // Lists and the dashboard still show it, since the operator needs them to cancel it again.
        if (before.iter().chain(&after)).any(|loss| loss.may_have_revived(&payout)) {
            return Err(Error::CatchingUp);
        }
        if !payout.is_pending() || deadline <= Instant::now() {
            merchant
                .books
                .explain_wait(std::slice::from_mut(&mut payout))
                .await?;
            return Ok(Json(payout));
        }
        sleep(WAIT_INTERVAL).await;
    }
}

/// A payout's receipt
///
/// Scope: `read`, or the one that asks for its kind.
#[utoipa::path(
    get, path = "/payouts/{id}/receipt", tag = "Payouts", params(("id" = String, Path)),
    responses((status = 200, description = "The receipt", body = Receipt)),
)]
pub async fn payout_receipt(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<Receipt> {
    let payout: Payout = merchant.look_up(&id).await?;
    caller.needs(&[Scope::Read, scope_of(&payout)])?;
    merchant.payout_receipt(&payout).await.map(Json)
}

/// Approve a payout or a refund
///
/// The key that asked for it cannot. Scope: `approve`.
#[utoipa::path(
    post, path = "/payouts/{id}/approve", tag = "Payouts", params(("id" = String, Path)),
    responses((status = 200, description = "The payout", body = Payout)),
)]
pub async fn approve_payout(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<Payout> {
    merchant.approve_payout(&caller, &id).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Resolution {
    /// Whether the discovered payout, or the transfer that was written off, was this one. If it was not, this one is sent.
    paid: bool,
}

/// Resolve a payout that may have been paid
///
/// After a restore, a transfer with a `reference` of your own does not say which request it paid. A payout that looks
/// the same can then be neither approved nor cancelled: the answer is `may_be_paid`. A payout whose slot was written off
/// stays `signed` until it is resolved too. The key that asked for it cannot resolve it. Scope: `approve`.
#[utoipa::path(
    post, path = "/payouts/{id}/resolve", tag = "Payouts", params(("id" = String, Path)), request_body = Resolution,
    responses((status = 200, description = "The payout", body = Payout)),
)]
pub async fn resolve_payout(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
    resolution: Body<Resolution>,
) -> Answer<Payout> {
    let paid = resolution?.paid;
    merchant.resolve_payout(&caller, &id, paid).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Resolutions {
    /// Up to 1,000 payouts, from `/payouts?in_doubt=true`.
    ids: Vec<Reference>,
    /// Whether their recipients have the money. If they have not, it is sent again.
    paid: bool,
}

/// Resolve payouts whose slots were written off
///
/// It records your word, in `vouched_as` and `vouched_by`, for all of them or for none. The key that asked for one cannot
/// resolve it. Scope: `approve`.
#[utoipa::path(
    post, path = "/payouts/resolve", tag = "Payouts", request_body = Resolutions,
    responses((status = 200, description = "The payouts", body = Vec<Payout>)),
)]
pub async fn resolve_payouts(
    State(merchant): Service,
    caller: Key,
    request: Body<Resolutions>,
) -> Answer<Vec<Payout>> {
    let Json(Resolutions { ids, paid }) = request?;
    merchant.vouch(&caller, &ids, paid).await.map(Json)
}

/// Cancel a payout
///
/// Once it is signed, the answer is `not_cancellable`. Otherwise it is held at once, and the answer is the error
/// `cancelling` until the network has confirmed that. Scope: `approve`, or the one that asks for its kind.
#[utoipa::path(
    post, path = "/payouts/{id}/cancel", tag = "Payouts", params(("id" = String, Path)),
    responses((status = 200, description = "The payout, cancelled", body = Payout)),
)]
pub async fn cancel_payout(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<Payout> {
    let payout = merchant.cancel_payout(&caller, &id).await?;
    // A caller may take any success for leave to give the money back.
    (payout.status == PayoutStatus::Cancelled)
        .then_some(Json(payout))
        .ok_or(Error::Cancelling)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RefundRequest {
    /// The payment's id.
    payment: String,
    /// By default, all that is left of it.
    amount: Option<Amount>,
}

/// Refund a payment
///
/// Scope: `refunds`.
#[utoipa::path(
    post, path = "/refunds", tag = "Refunds", params(IdempotencyKey), request_body = RefundRequest,
    responses((status = 200, description = "The refund", body = Payout)),
)]
pub async fn open_refund(
    State(merchant): Service,
    caller: Key,
    headers: HeaderMap,
    request: Body<RefundRequest>,
) -> Answer<Payout> {
    let Json(RefundRequest { payment, amount }) = request?;
    let IdempotencyKey { key } = IdempotencyKey::of(&headers)?;
    let order = RefundOrder {
        key: &key,
        payment: &payment,
        amount: amount.map(|amount| amount.0),
        basis: None,
    };
    merchant.open_refund(&caller, order).await.map(Json)
}

/// List and search refunds
///
/// Scope: `read`.
#[utoipa::path(
    get, path = "/refunds", tag = "Refunds", params(Filter),
    responses((status = 200, description = "One page", body = Vec<Payout>)),
)]
pub async fn refunds(
    service: Service,
    caller: Key,
    mut filter: Options<Filter>,
) -> Answer<Vec<Payout>> {
    if let Ok(filter) = &mut filter {
        filter.kind = Some("refund".into());
    }
    payouts(service, caller, filter).await
}

/// A refund
///
/// A refund is a payout, so this is another name for `/payouts/{id}`.
#[utoipa::path(
    get, path = "/refunds/{id}", tag = "Refunds", params(("id" = String, Path), Patience),
    responses((status = 200, description = "The refund", body = Payout)),
)]
pub async fn refund(
    service: Service,
    caller: Key,
    id: Path<String>,
    options: Options<Patience>,
) -> Answer<Payout> {
    payout(service, caller, id, options).await
}

/// Cancel a refund
///
/// This is another name for `/payouts/{id}/cancel`.
#[utoipa::path(
    post, path = "/refunds/{id}/cancel", tag = "Refunds", params(("id" = String, Path)),
    responses((status = 200, description = "The refund, cancelled", body = Payout)),
)]
pub async fn cancel_refund(service: Service, caller: Key, id: Path<String>) -> Answer<Payout> {
    cancel_payout(service, caller, id).await
}

/// How long the balance waits for a quorum read. An operator needs the rest of the view most when none answers.
const READ_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

/// How the treasury stands, by the books.
#[derive(Serialize, ToSchema)]
pub struct TreasuryView {
    pub state: TreasuryState,
    /// Why an operator must resume, if one must.
    pub halted: Option<String>,
    /// All that came in, less all that went out. The statement adds up to this.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub balance: u128,
    /// How much of today's limit is used.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub spent_today: u128,
    /// The books account for every transfer of the account below this sequence number.
    pub next_sequence: u64,
    /// A quorum has shown every transfer below this one certified. While it is the greater, the books are learning.
    pub certified_below: u64,
    /// The lane in which it signs. It rises at each thaw.
    pub lane: u16,
    /// What closed lanes keep. That and a reserve for each are part of `balance`, and cannot be spent.
    pub held: Vec<Held>,
    /// A payout to this address buys the account depth, and can never be taken back.
    pub stake_address: Address,
    pub instances: Vec<InstanceView>,
}

/// One copy of the service that has a send log.
#[derive(Serialize, ToSchema)]
pub struct InstanceView {
    pub id: String,
    /// Whether it has said what it sent, since the database last restarted, failed over or was restored.
    pub checked_in: bool,
    /// Its last heartbeat.
    pub seen_at: u64,
}

impl TreasuryView {
    pub async fn of(merchant: &Merchant) -> Result<Self, Error> {
        let books = &merchant.books;
        books.follow_table().await?;
        let mut standing = books.standing().await?;
        // A halt is shown once it is logged. But whoever must retire an instance has to see its id.
        if standing.treasury.halted.is_some() && standing.absent.is_empty() {
            standing = books.shown(|| books.standing()).await?;
        }
        // Books that are learning may lack some of what was sent.
        let by_quorum = async {
            let is_learning = standing.state() == TreasuryState::Learning;
            let read = is_learning.then(|| timeout(READ_TIMEOUT, merchant.counters()))?;
            let counters = read.await.ok()?.ok()?;
            Some(counters.credited.saturating_sub(counters.paid))
        };
        let (totals, by_quorum) = tokio::join!(
            crate::reconcile::checked_totals(merchant, READ_TIMEOUT),
            by_quorum
        );
        let treasury = &standing.treasury;

        let view = |checked_in| {
            move |instance: &Instance| InstanceView {
                id: instance.id.clone(),
                checked_in,
                seen_at: instance.seen_at,
            }
        };
        let present = standing.present.iter().map(view(true));
        let lane = lane_of(treasury.next_sequence);
        let is_today = treasury.day >= now() / DAY_MS;
        Ok(Self {
            state: match standing.state() {
                TreasuryState::Signing if books.waits_for_owner().await? => {
                    TreasuryState::AwaitingOwner
                }
                state => state,
            },
            halted: treasury.halted.clone(),
            balance: by_quorum.unwrap_or(totals?.0.explained().saturating_sub(treasury.spent)),
            spent_today: if is_today { treasury.spent_today } else { 0 },
            next_sequence: treasury.next_sequence,
            certified_below: treasury.certified_below,
            lane,
            held: books.holds().await?,
            stake_address: books
                .stake_address(merchant.config.account.lane(lane))
                .await?,
            instances: present
                .chain(standing.absent.iter().map(view(false)))
                .collect(),
        })
    }
}

/// The treasury
///
/// Scope: `read` or `operate`.
#[utoipa::path(
    get, path = "/treasury", tag = "Treasury",
    responses((status = 200, description = "How it stands", body = TreasuryView)),
)]
pub async fn treasury(State(merchant): Service, caller: Key) -> Answer<TreasuryView> {
    caller.needs(&[Scope::Read, Scope::Operate])?;
    TreasuryView::of(&merchant).await.map(Json)
}

/// Halt signing
///
/// What is signed already is still sent. Scope: `operate`.
#[utoipa::path(
    post, path = "/treasury/halt", tag = "Treasury",
    responses((status = 200, description = "How it now stands", body = TreasuryView)),
)]
pub async fn halt(State(merchant): Service, caller: Key) -> Answer<TreasuryView> {
    merchant.halt_for(&caller).await?;
    TreasuryView::of(&merchant).await.map(Json)
}

/// Resume signing
///
/// First do what docs/exchanges.md says under "When it halts". If a send log may have been lost, this also opens a new
/// lane, which costs a reserve. Scope: `operate`.
#[utoipa::path(
    post, path = "/treasury/resume", tag = "Treasury",
    responses((status = 200, description = "How it now stands", body = TreasuryView)),
)]
pub async fn resume(State(merchant): Service, caller: Key) -> Answer<TreasuryView> {
    merchant.resume_for(&caller, None).await?;
    TreasuryView::of(&merchant).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenLane {
    /// The treasury's `lane`. Naming it makes the request safe to repeat.
    closing: u16,
}

/// Open a new lane
///
/// Once `lane` has risen, nothing can be paid that the key signed before and no validator had seen. It costs a reserve,
/// and works during a halt. Scope: `operate`.
#[utoipa::path(
    post, path = "/treasury/open-lane", tag = "Treasury", request_body = OpenLane,
    responses((status = 200, description = "How it now stands", body = TreasuryView)),
)]
pub async fn open_lane(
    State(merchant): Service,
    caller: Key,
    request: Body<OpenLane>,
) -> Answer<TreasuryView> {
    caller.needs(&[Scope::Operate])?;
    merchant.open_lane(request?.closing).await?;
    TreasuryView::of(&merchant).await.map(Json)
}

/// Retire an instance
///
/// Only once its process is gone for good: one that is merely paused may still send what it had signed. Scope: `operate`.
#[utoipa::path(
    post, path = "/treasury/instances/{id}/retire", tag = "Treasury", params(("id" = String, Path)),
    responses((status = 200, description = "How it now stands", body = TreasuryView)),
)]
pub async fn retire(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<TreasuryView> {
    caller.needs(&[Scope::Operate])?;
    merchant.books.retire(&id).await?;
    TreasuryView::of(&merchant).await.map(Json)
}

/// Write off transfers that cannot be found
///
/// It ends the learning, records their sum as one payout, and halts. A payout that was signed for one of their slots stays
/// `signed` until it is resolved. Scope: `operate`.
#[utoipa::path(
    post, path = "/treasury/write-off", tag = "Treasury",
    responses((status = 200, description = "How it now stands", body = TreasuryView)),
)]
pub async fn write_off(State(merchant): Service, caller: Key) -> Answer<TreasuryView> {
    caller.needs(&[Scope::Operate])?;
    merchant.write_off().await?;
    TreasuryView::of(&merchant).await.map(Json)
}
