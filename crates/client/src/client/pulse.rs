//! Takes gateways' pulses, and keeps their [`Health`], which all clones of a client share.
//!
//! Each pulse is a task of its own, so that a call which ends sooner still leaves the answer for the next.

use super::{Client, gateway::Gateway, record::TAKING};
use lantern_protocol::{Address, api::Pulse};
use lantern_wallet_rules::{COPY_AFTER, Condition, Health, Outlook, until_next_pulse};
use reqwest::StatusCode;
use std::time::Duration;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout, timeout_at},
};

/// A gateway that is silent this long after another has answered is not waited for.
const GRACE: Duration = Duration::from_millis(500);

/// One call's watch over the gateways that it waits for.
pub struct Vigil<'a> {
    client: &'a Client,
    news: watch::Receiver<()>,
    began: Instant,
    next_pulse: Instant,
    has_asked_all: bool,
    /// When silence changes what the caller last saw.
    next_change: Option<Duration>,
}

impl Client {
    /// Asks every gateway how it is, and does not wait. Calls do this themselves when they need to.
    pub fn take_pulses(&self) {
        (self.gateways.iter()).for_each(|gateway| self.begin_pulse(gateway));
    }

    /// How each gateway is, in the order given, as far as its pulses have shown.
    pub fn conditions(&self) -> Vec<Condition> {
        let condition = |it: &Gateway| it.record.with(|health, now| health.condition(now));
        self.gateways.iter().map(condition).collect()
    }

    /// Whether the gateway with this index says now that it has no backlog.
    pub(super) async fn has_no_backlog(&self, index: usize) -> bool {
        self.has_pulses && self.gateways[index].pulse().await == Some((Condition::Ready, true))
    }

    pub(super) fn outlook(&self) -> Outlook {
        let health = |gateway: &Gateway| gateway.record.with(|health, _| *health);
        Outlook {
            gateways: self.gateways.iter().map(health).collect(),
            detour: self.detour,
            now: self.gateways[0].record.origin.elapsed(),
        }
    }

    /// The outlook for the transfers of `sender`.
    pub(super) fn outlook_of(&self, sender: Address) -> Outlook {
        let mut outlook = self.outlook();
        if self.has_copy(sender) {
            outlook.detour = Duration::MAX;
        }
        outlook
    }

    /// Ends once `gateway` leaves a pulse unanswered. One that waits for its validators, or has no quorum, still answers those.
    pub(super) async fn until_silent(&self, gateway: &Gateway) {
        loop {
            sleep(GRACE / 5).await;
            self.begin_pulse(gateway);
            // This counts its own pauses, since a stall of the whole machine says nothing of the gateway.
            for _ in 0..20 {
                sleep(GRACE / 25).await;
            }
            if gateway.record.with(|health, now| health.is_silent(now)) {
                return;
            }
        }
    }

    /// Begins a call, and measures the gateways that need it.
    pub(super) fn vigil(&self) -> Vigil<'_> {
        let news = self.gateways[0].record.news.subscribe();
        for gateway in self.gateways.iter() {
            if gateway.record.with(|health, now| health.needs_survey(now)) {
                self.begin_pulse(gateway);
            }
        }
        let began = Instant::now();
        Vigil {
            client: self,
            news,
            began,
            next_pulse: began + until_next_pulse(Duration::ZERO),
            has_asked_all: false,
            next_change: self.outlook().next_change(),
        }
    }

    fn begin_pulse(&self, gateway: &Gateway) {
        let record = &gateway.record;
        let has_choice = self.has_pulses && self.gateways.len() > 1;
        if has_choice && record.with(Health::begin_pulse) {
            let taking = self.clone().take_pulse(gateway.clone());
            tokio::spawn(TAKING.scope(record.clone(), taking));
            record.news.send_replace(());
        }
    }

    /// Ends the pulse that has begun. A survey takes a second, since the first may have had to connect.
    async fn take_pulse(self, gateway: Gateway) {
        let record = &gateway.record;
        let is_survey = record.with(|health, now| health.needs_survey(now));
        let mut first = None;
        loop {
            let answer = timeout(COPY_AFTER, gateway.pulse()).await.ok().flatten();
            let distance = record.with(|health, now| {
                let took = health.end_pulse(now, answer.map(|(condition, _)| condition));
                answer.filter(|&(_, is_own)| is_own && is_survey)?;
                health.set_distance(now, took, first);
                Some(took)
            });
            record.news.send_replace(());

            let may_be_near = |took| self.outlook().may_be_near(took);
            let goes_on = first.is_none() && distance.is_some_and(may_be_near);
            if !goes_on || !record.with(Health::begin_pulse) {
                return;
            }
            first = distance;
        }
    }
}

impl Vigil<'_> {
    /// Ends when the outlook may have changed. It takes the pulses of those `asked` when that is due, and everyone's if all
    /// those ail. Cancelling this loses nothing.
    pub async fn watch(&mut self, asked: &[usize]) {
        let client = self.client;
        let origin = client.gateways[0].record.origin;
        let change = self.next_change.map_or(self.next_pulse, |it| origin + it);
        _ = timeout_at(change.min(self.next_pulse), self.news.changed()).await;

        let outlook = client.outlook();
        self.next_change = outlook.next_change();
        let is_due = Instant::now() >= self.next_pulse;
        let all_ail = !asked.is_empty() && asked.iter().all(|&index| outlook.ails(index));
        // The others' records may be old. In an outage, each would otherwise get a copy in turn.
        if all_ail && (!std::mem::replace(&mut self.has_asked_all, true) || is_due) {
            client.take_pulses();
        }
        // A copy is soon due, unless the others are busy too.
        let is_busy = |&index: &usize| outlook.condition(index) == Condition::Busy;
        if is_due && self.began.elapsed() >= client.copy_after / 2 && asked.iter().all(is_busy) {
            client.take_pulses();
        }
        if is_due {
            self.next_pulse = Instant::now() + until_next_pulse(self.began.elapsed());
            (asked.iter()).for_each(|&index| client.begin_pulse(&client.gateways[index]));
        }
    }
}

impl Gateway {
    /// How it says that it is, and whether that is a pulse. A gateway that has no such route is at least alive.
    async fn pulse(&self) -> Option<(Condition, bool)> {
        let response = self.respond(self.request("/v1/pulse")).await.ok()?;
        let status = response.status();
        let body = self.bytes(response).await.ok()?;
        Some(match serde_json::from_slice(&body) {
            _ if status.is_server_error() => (Condition::Ailing, false),
            _ if status == StatusCode::TOO_MANY_REQUESTS => (Condition::Busy, false),
            Ok(Pulse { backlog: true }) => (Condition::Busy, true),
            pulse => (Condition::Ready, pulse.is_ok()),
        })
    }
}
