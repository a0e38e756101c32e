//! What the treasury signs for itself, and how little it puts at stake at once.
//!
//! A deadlock holds the whole run behind it for good. So a run's value is capped, and a process that may not know all
//! that the key has signed first *proves its slot* with a payment of one unit to itself.

use super::{
    Books,
    lane_notes::{lane_of, note},
    payout_write::PayoutWrite,
};
use crate::{Error, Payout, PayoutKind, PayoutStatus};
use lantern_protocol::{Address, Lane, Reference, SignedTransfer};

/// By default, a run takes at most one part in so many of what the account can spend.
const PARTS_IN_FLIGHT: u128 = 10;

/// The mark for the lowest lane in which the operator lets payouts be signed.
const LEAST_LANE: &str = "least lane";

/// Every instance signs the same bytes for a slot's proof.
pub(super) fn proof_id(slot: u64) -> Reference {
    Payout::id_of(PayoutKind::Upkeep, &format!("proof {slot}"))
}

impl Books {
    /// Whether a run may be signed without first proving its slot.
    pub fn is_slot_proved(&self) -> bool {
        let memory = self.memory();
        memory.proved_after == Some(memory.check_ins)
    }

    /// Has the next run prove its slot: another process may have signed meanwhile.
    pub fn doubt_slot(&self) {
        self.memory().proved_after = None;
    }

    pub(super) fn trust_slot(&self) {
        let mut memory = self.memory();
        memory.proved_after = Some(memory.check_ins);
    }

    /// The most that a run of several payouts may be worth, in an account that can spend `available`.
    pub(super) fn cap_in_flight(&self, available: u128) -> u128 {
        (self.config.max_in_flight).map_or(available / PARTS_IN_FLIGHT, |cap| cap.0.into())
    }

    /// Puts an opening or a refund in the outbox, unless its slot is taken. During a halt, only an operator may.
    /// Says whether it did: otherwise `signed` must go nowhere.
    pub async fn sign_upkeep(
        &self,
        signed: SignedTransfer,
        is_ordered: bool,
    ) -> Result<bool, Error> {
        let mut write = self.write_payouts().await?;
        write.needs_every_transfer()?;
        let slot = signed.transfer.sequence;
        let is_taken = write.accounts_for(slot) || !write.by_slot(slot..slot + 1).await?.is_empty();
        let is_late = signed.transfer.is_opening() && slot < write.treasury.next_sequence;
        if is_taken || is_late || (write.treasury.halted.is_some() && !is_ordered) {
            return Ok(false);
        }
        let payout = Payout::of_transfer(PayoutKind::Upkeep, &signed.transfer, write.inner.now);
        let before = write.by_id(&[payout.id]).await?.remove(&payout.id);
        write.save(before.as_ref(), payout);
        write.treasury.remembered_below = write.treasury.remembered_below.max(slot + 1);
        write.put_in_outbox(&[signed]).await?;
        write.log_outbox().await?;
        if signed.transfer.is_opening() {
            write.inner.note_fence(write.treasury.next_sequence).await?;
        }
        write.commit().await?;
        Ok(true)
    }

    /// Has nothing more signed in `lane` but the opening that closes it. Says whether that is news.
    pub async fn leave_lane(&self, lane: u16) -> Result<bool, Error> {
        let is_news = self.mark(LEAST_LANE).await? <= lane.into();
        self.raise(LEAST_LANE, u128::from(lane) + 1).await?;
        Ok(is_news)
    }

    /// Where depth for `lane` is best bought. Lane 0's stake serves every later lane, while no closed one holds anything.
    pub async fn stake_address(&self, lane: Lane) -> Result<Address, Error> {
        let number = if self.holds().await?.iter().any(super::Held::is_contested) {
            lane.number
        } else {
            0
        };
        Ok(lane.owner.lane(number).stake_address())
    }

    /// Asks for `amount` to be paid into the stake at `address`, once for each `lane`.
    pub async fn buy_stake(&self, lane: Lane, address: Address, amount: u64) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        write.needs_every_transfer()?;
        let stake = write.upkeep(&format!("stake {}", lane.number), address, amount);
        let is_current = lane_of(write.treasury.next_sequence) == lane.number;
        if is_current && write.by_id(&[stake.id]).await?.is_empty() {
            write.save(None, stake);
        }
        write.commit().await
    }
}

impl PayoutWrite<'_> {
    /// Every instance gives one `name` the same id, and so signs the same bytes for it.
    fn upkeep(&self, name: &str, recipient: Address, amount: u64) -> Payout {
        let id = Payout::id_of(PayoutKind::Upkeep, name);
        Payout::new(id, PayoutKind::Upkeep, recipient, amount, self.inner.now)
    }

    /// Whether the operator has asked to close the books' lane.
    pub(super) async fn must_leave_lane(&mut self) -> Result<bool, Error> {
        let least: u32 = note(&mut self.inner.db, LEAST_LANE).await?;
        Ok(least > lane_of(self.treasury.next_sequence).into())
    }

    /// What to sign now of the payouts that are `due`, in an account that can spend `available`.
    pub(super) async fn limit_run(
        &mut self,
        mut due: Vec<Payout>,
        available: u128,
    ) -> Result<Vec<Payout>, Error> {
        let books = self.inner.books;
        let next = self.treasury.next_sequence;
        let is_first = books.is_new && next == 0;
        if is_first {
            books.trust_slot();
        }

        let cap = books.cap_in_flight(available);
        let mut sum = 0;
        let fits = |payout: &&Payout| {
            sum += u128::from(payout.amount);
            sum <= cap
        };
        // A larger payout goes alone.
        let count = due.iter().take_while(fits).count().max(1).min(due.len());
        // Until the account has sent something, new books cannot tell that others came before them. So only its first slot
        // may be signed for, which they would sign for too.
        let needs_proof = count > usize::from(is_first) && (is_first || !books.is_slot_proved());
        for payout in due.split_off(if needs_proof { 0 } else { count }) {
            if payout.status == PayoutStatus::AwaitingFunds {
                self.save(Some(&payout), payout.moved_to(PayoutStatus::Unsigned));
            }
        }

        if needs_proof {
            let proof = Payout::new(
                proof_id(next),
                PayoutKind::Upkeep,
                self.treasury.id,
                1,
                self.inner.now,
            );
            let stored = self.by_id(&[proof.id]).await?.remove(&proof.id);
            let before = self.latest(proof.id).cloned().or(stored);
            self.save(before.as_ref(), proof.clone());
            due.push(proof);
        }
        Ok(due)
    }
}
