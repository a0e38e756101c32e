//! The subscribers, and which payments each has seen.
//!
//! One page can concern thousands of subscribers, and each needs its own copy of a certificate that may be a
//! megabyte long. So the work that one page causes is bounded here. Whoever it leaves out keeps its hole, and is
//! served by a later page.

use super::vouches::Vouches;
use crate::{Client, Ticket, context::Context, tuning::feed as tuning};
use lantern_protocol::{
    Address, Bundle, Certificate, Inclusion, ValidatorId,
    wire::{MAX_WATCHED, Notice, Notices},
};
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet};

type Names = hashbrown::HashSet<u128, ahash::RandomState>;

/// A quorum read of a subscriber's accounts.
pub struct Audit {
    pub started: Instant,
    /// Whether a new loss came before it. More pages may yet tell of that loss, which this audit then does not cover.
    pub follows_new_loss: bool,
    /// Whether `f + 1` have vouched.
    pub has_passed: bool,
    /// Who has answered it and has yet to vouch, each with when.
    pub answered: BTreeMap<ValidatorId, Instant>,
}

pub struct Subscriber {
    /// Each once.
    pub accounts: Vec<Address>,
    pub started: Instant,
    pub next_heartbeat: Instant,
    pub audit: Option<Audit>,
    pub vouches: Vouches,
    /// When its latest audit began.
    pub audited: Option<Instant>,
    /// Whether its next audit should not wait for the usual time.
    pub needs_audit: bool,
    /// Whether it has had a new loss since its latest audit began.
    pub has_new_loss: bool,
    pub client: Client,
    /// Whether it is to be given no receipts for now. It keeps its holes meanwhile.
    pub is_paused: bool,
    /// The names of the payments that it has been given, in two generations.
    seen: Names,
    seen_earlier: Names,
}

impl Subscriber {
    fn has_seen(&self, name: u128) -> bool {
        self.seen.contains(&name) || self.seen_earlier.contains(&name)
    }

    fn remembered(&self) -> usize {
        self.seen.len() + self.seen_earlier.len()
    }
}

/// A payment in a page, with its name and the index of its bundle.
struct PagePayment<'a> {
    bundle: usize,
    /// Its index in that bundle.
    place: usize,
    name: u128,
    inclusion: &'a Inclusion,
}

/// What became of a page of receipts.
#[derive(Default)]
pub struct Shared {
    /// Each with the receipts that it had not seen.
    pub served: Vec<(Ticket, Vec<Bundle>)>,
    pub left_out: Vec<Ticket>,
    /// What that cost.
    pub bytes: usize,
}

#[derive(Default)]
pub struct Subscribers {
    all: BTreeMap<Ticket, Subscriber>,
    by_prefix: BTreeSet<(u64, Ticket)>,
    per_client: BTreeMap<Client, usize>,
    remembered: usize,
}

impl Subscribers {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// How many accounts they follow, each as often as it is followed.
    pub fn followed(&self) -> usize {
        self.by_prefix.len()
    }

    pub fn contains(&self, ticket: Ticket) -> bool {
        self.all.contains_key(&ticket)
    }

    pub fn is_paused(&self, ticket: Ticket) -> bool {
        self.all[&ticket].is_paused
    }

    pub fn get(&self, ticket: Ticket) -> &Subscriber {
        &self.all[&ticket]
    }

    pub fn get_mut(&mut self, ticket: Ticket) -> Option<&mut Subscriber> {
        self.all.get_mut(&ticket)
    }

    pub fn forget_audits(&mut self) {
        for subscriber in self.all.values_mut() {
            (subscriber.audit, subscriber.vouches) = Default::default();
            subscriber.needs_audit = true;
        }
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.all.keys().copied()
    }

    /// The subscription of `client` with most accounts, if that is more than one.
    pub fn longest_list(&self, client: Client) -> Option<Ticket> {
        let lists =
            (self.all.iter()).filter(|(_, it)| it.client == client && it.accounts.len() > 1);
        Some(*lists.max_by_key(|(_, it)| it.accounts.len())?.0)
    }

    pub fn insert(
        &mut self,
        context: &Context,
        client: Client,
        ticket: Ticket,
        accounts: Vec<Address>,
    ) {
        (self.by_prefix).extend(accounts.iter().map(|it| (Notices::prefix(it), ticket)));
        let subscriber = Subscriber {
            accounts,
            started: context.now,
            next_heartbeat: context.now,
            audit: None,
            vouches: Vouches::default(),
            audited: None,
            needs_audit: false,
            has_new_loss: false,
            client,
            is_paused: false,
            seen: Names::with_hasher(context.hasher()),
            seen_earlier: Names::with_hasher(context.hasher()),
        };
        assert!(
            self.all.insert(ticket, subscriber).is_none(),
            "each subscription has its own ticket"
        );
        *self.per_client.entry(client).or_default() += 1;
    }

    pub fn remove(&mut self, ticket: Ticket) -> Option<Subscriber> {
        let subscriber = self.all.remove(&ticket)?;
        for account in &subscriber.accounts {
            self.by_prefix.remove(&(Notices::prefix(account), ticket));
        }
        self.remembered -= subscriber.remembered();

        let held = self
            .per_client
            .remove(&subscriber.client)
            .expect("each subscriber is counted");
        if held > 1 {
            self.per_client.insert(subscriber.client, held - 1);
        }
        Some(subscriber)
    }

    /// The prefix of every account that is watched.
    pub fn prefixes(&self) -> Vec<u64> {
        let mut prefixes: Vec<_> = self.by_prefix.iter().map(|(prefix, _)| *prefix).collect();
        prefixes.dedup();
        prefixes
    }

    /// Cuts `tickets` down to what one poll can ask about, and returns their accounts. The first stays, so that each has its
    /// turn. Then those with fewest accounts do, so that long lists delay only each other.
    pub fn fit_poll(&self, tickets: &mut Vec<Ticket>) -> Vec<Address> {
        let of = |ticket: &Ticket| &self.all[ticket].accounts;
        if let [_, rest @ ..] = &mut tickets[..] {
            rest.sort_by_cached_key(|ticket| of(ticket).len());
        }
        let mut count = 0;
        tickets.retain(|ticket| {
            count += of(ticket).len();
            count <= MAX_WATCHED
        });
        let accounts: BTreeSet<_> = tickets.iter().flat_map(of).copied().collect();
        accounts.into_iter().collect()
    }

    /// Drops from the end of `notices` those that all who follow their accounts have seen. It adds to `lookups`, and
    /// stops at one page's bound on those.
    pub fn drop_seen(&self, notices: &mut Vec<Notice>, lookups: &mut usize) {
        let mut is_seen = |notice: &mut Notice| {
            self.watchers(notice.recipient).all(|ticket| {
                *lookups += 1;
                *lookups <= tuning::LOOKUPS_PER_PAGE && self.all[&ticket].has_seen(notice.name)
            })
        };
        while notices.pop_if(&mut is_seen).is_some() {}
    }

    fn watchers(&self, prefix: u64) -> impl Iterator<Item = Ticket> {
        let all = (prefix, Ticket::MIN)..=(prefix, Ticket::MAX);
        self.by_prefix.range(all).map(|&(_, ticket)| ticket)
    }

    /// Of the subscribers that are `wanted`, those who have not seen all the `notices` for their accounts.
    pub fn lacking(&self, notices: &[Notice], wanted: impl Fn(Ticket) -> bool) -> BTreeSet<Ticket> {
        let mut notices = notices.to_vec();
        notices.sort_unstable_by_key(|notice| notice.recipient);
        let mut accounts: Vec<_> = notices
            .chunk_by(|a, b| a.recipient == b.recipient)
            .collect();
        accounts.sort_by_key(|notices| notices.len());

        let mut lacking = BTreeSet::new();
        let mut lookups = 0;
        for notices in accounts {
            for ticket in self.watchers(notices[0].recipient).filter(|&it| wanted(it)) {
                lookups += notices.len();
                let subscriber = &self.all[&ticket];
                if lookups > tuning::LOOKUPS_PER_PAGE
                    || !notices
                        .iter()
                        .all(|notice| subscriber.has_seen(notice.name))
                {
                    lacking.insert(ticket);
                }
            }
        }
        lacking
    }

    /// Gives each of `tickets` the receipts in `bundles` that pay it and that it has not seen, as far as one
    /// page's bound allows. Those whose clients ask for least go first.
    pub fn share(&mut self, bundles: &[Bundle], tickets: &[Ticket]) -> Shared {
        let mut by_recipient: BTreeMap<Address, Vec<PagePayment<'_>>> = BTreeMap::new();
        for (index, bundle) in bundles.iter().enumerate() {
            for (place, inclusion) in bundle.inclusions.iter().enumerate() {
                let found = PagePayment {
                    place,
                    bundle: index,
                    name: Notice::of(&inclusion.transfer).name,
                    inclusion,
                };
                by_recipient
                    .entry(inclusion.transfer.recipient)
                    .or_default()
                    .push(found);
            }
        }
        let paying = |account: &Address| by_recipient.get(account).map_or(&[][..], Vec::as_slice);
        let count = |it: &Subscriber| it.accounts.iter().map(|it| paying(it).len()).sum::<usize>();

        let mut tickets = tickets.to_vec();
        tickets.sort_by_cached_key(|ticket| {
            let subscriber = &self.all[ticket];
            count(subscriber) * self.per_client[&subscriber.client]
        });

        let mut shared = Shared::default();
        for ticket in tickets {
            let subscriber = self
                .all
                .get_mut(&ticket)
                .expect("a poll serves only subscribers");
            let payments = subscriber.accounts.iter().flat_map(paying);
            let must_wait = subscriber.is_paused
                && payments
                    .clone()
                    .any(|found| !subscriber.has_seen(found.name));
            if must_wait || (shared.bytes >= tuning::COPIED_PER_PAGE && count(subscriber) > 0) {
                shared.left_out.push(ticket);
                continue;
            }

            let mut payments = Vec::from_iter(payments);
            payments.sort_by_key(|found| (found.bundle, found.place));
            let before = subscriber.remembered();
            let unseen = take_unseen(subscriber, bundles, &payments);
            self.remembered += subscriber.remembered() - before;
            shared.bytes += payments.len() * tuning::SEEN_COST;
            shared.bytes += borsh::object_length(&unseen).expect("a page's length fits in memory");
            shared.served.push((ticket, unseen));
        }

        self.forget_if_full();
        shared
    }

    /// As [`Self::share`], among all who are `paid` under one `certificate`.
    pub fn share_own(&mut self, paid: &[Inclusion], certificate: &Certificate) -> Shared {
        let prefix = |inclusion: &Inclusion| Notices::prefix(&inclusion.transfer.recipient);
        let is_watched = |it: &&Inclusion| self.watchers(prefix(it)).next().is_some();
        let inclusions = Vec::from_iter(paid.iter().filter(is_watched).cloned());
        if inclusions.is_empty() {
            return Shared::default();
        }
        let paid = BTreeSet::from_iter(inclusions.iter().map(prefix));
        let tickets = BTreeSet::from_iter(paid.into_iter().flat_map(|it| self.watchers(it)));
        let watched = Bundle {
            inclusions,
            certificate: certificate.clone(),
        };
        let mut shared = self.share(&[watched], &Vec::from_iter(tickets));
        // Each of a long list's accounts is looked for, whether or not it is paid.
        let tickets = (shared.served.iter().map(|it| &it.0)).chain(&shared.left_out);
        let accounts: usize = tickets.map(|it| self.all[it].accounts.len()).sum();
        shared.bytes += accounts * tuning::SEEN_COST;
        shared
    }

    /// Keeps the seen payments within their bound. Subscribers that hold more than the average drop
    /// their older generation, so a busy account cannot make a quiet one forget.
    fn forget_if_full(&mut self) {
        while self.remembered > tuning::MAX_SEEN {
            let average = self.remembered / self.all.len();
            for subscriber in self
                .all
                .values_mut()
                .filter(|subscriber| subscriber.remembered() >= average)
            {
                self.remembered -= subscriber.seen_earlier.len();
                let empty = Names::with_hasher(subscriber.seen.hasher().clone());
                subscriber.seen_earlier = std::mem::replace(&mut subscriber.seen, empty);
            }
        }
    }
}

/// The `payments` that are new to `subscriber`, in bundles of their own. It has then seen them.
fn take_unseen(
    subscriber: &mut Subscriber,
    bundles: &[Bundle],
    payments: &[&PagePayment<'_>],
) -> Vec<Bundle> {
    let mut unseen = Vec::new();
    for same_bundle in payments.chunk_by(|a, b| a.bundle == b.bundle) {
        let mut inclusions = Vec::new();
        for found in same_bundle {
            if !subscriber.seen_earlier.contains(&found.name) && subscriber.seen.insert(found.name)
            {
                inclusions.push(found.inclusion.clone());
            }
        }
        if !inclusions.is_empty() {
            unseen.push(Bundle {
                inclusions,
                certificate: bundles[same_bundle[0].bundle].certificate.clone(),
            });
        }
    }
    unseen
}
