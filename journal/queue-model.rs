//! A committee of 100 and its gateways, in virtual time: the shipped gateway rules, the lab's mix of traffic, and simple
//! costs in place of validators. Nothing is signed. Run it with `key=value` arguments: see `main`.
use lantern_gateway_rules::*;
use lantern_protocol::{wire::*, *};
use std::{cmp::Reverse, collections::*, rc::Rc, sync::Arc, cell::RefCell};
#[path = "retry/mod.rs"] #[allow(unused)] mod retry;
mod measure { pub type Micros = u64; pub const SECOND: u64 = 1_000_000; }
mod traffic { #[derive(Clone, Copy)] pub struct Due { pub signed: lantern_protocol::SignedTransfer } }
use lantern_wallet_rules::Condition;
#[global_allocator] static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
type Us = u64;
const RTT: [[Us; 4]; 4] = [[2, 65, 80, 160], [65, 2, 140, 110], [80, 140, 2, 220], [160, 110, 220, 2]];
const EPOCH: u64 = 1_800_000_000_000;
const START: Us = 3_000_000;
const N: usize = 100;
fn trust<T>(value: T) -> Verified<T> { let value = std::mem::ManuallyDrop::new(value); unsafe { std::mem::transmute_copy(&*value) } }
fn address(n: u64) -> Address { let mut a = [7; 32]; a[..8].copy_from_slice(&n.wrapping_mul(0x9E3779B97F4A7C15).to_be_bytes()); a[8..16].copy_from_slice(&n.to_le_bytes()); Address(a) }
fn row_of(t: &Transfer) -> usize { u64::from_le_bytes(t.reference.0[..8].try_into().unwrap()) as usize }
struct Dice(u64);
impl Dice {
    fn unit(&mut self) -> f64 { self.0 ^= self.0 << 13; self.0 ^= self.0 >> 7; self.0 ^= self.0 << 17; (self.0.wrapping_mul(0x2545F4914F6CDD1D) >> 11) as f64 / (1u64 << 53) as f64 }
    fn below(&mut self, n: u64) -> u64 { (self.unit() * n as f64) as u64 }
    fn exp(&mut self, mean: f64) -> Us { (-mean * (1.0 - self.unit()).ln()) as Us }
}
const NONE: u32 = u32::MAX;
/// `needs` is the row that must have settled first. Kinds: ordinary, busy sender, spent on arrival.
struct Row { due: Us, from: u64, sequence: u64, kind: u8, gateway: u8, client: u8, needs: u32, certificate: u32, done: Us, sent: bool }
struct Work { g: usize, id: u64, header: Option<Header>, fresh: usize, leaves: usize, needs: Vec<(u16, u32)>, certificate: u32, vouched: RefCell<Us> }
enum Event { Tick, Link(usize, usize, bool), Sibling(usize, usize, bool), Arrive(usize, Rc<Work>), Free(usize), Checked(usize, Rc<Work>, Us), Rules(usize, Rc<Work>, Us), Reply(usize, usize, Box<ReplyFrame>), Tell(usize, usize, Box<SiblingMessage>) }
#[derive(Default)]
struct Validator { queue: Fair, checked: Fair, is_ruling: bool, busy: usize, order: Vec<Us>, link: Vec<Us>, waited: Vec<Us>, rules: Us, sync: (Us, Us), pauses: Vec<(Us, Us)>, cpu: f64, settled: u64 }
/// Gateways share a validator's time alike.
#[derive(Default)]
struct Fair { lines: BTreeMap<usize, (f64, VecDeque<(Rc<Work>, Us)>)>, clock: f64 }
impl Fair {
    fn push(&mut self, work: Rc<Work>, at: Us) { let line = self.lines.entry(work.g).or_default(); if line.1.is_empty() { line.0 = line.0.max(self.clock) } line.1.push_back((work, at)) }
    fn pop(&mut self, cost: impl Fn(&Work) -> f64) -> Option<(Rc<Work>, Us, f64)> {
        let line = self.lines.values_mut().filter(|l| !l.1.is_empty()).min_by(|a, b| a.0.total_cmp(&b.0))?;
        let (work, at) = line.1.pop_front()?; let cost = cost(&work); self.clock = line.0; line.0 += cost; Some((work, at, cost)) }
}
impl Validator { fn after(&self, t: Us, mut work: Us) -> Us { let mut t = self.awake(t); for p in &self.pauses[self.pauses.partition_point(|p| p.0 <= t)..] { if t + work <= p.0 { break } work -= p.0.saturating_sub(t); t = p.1 } t + work } fn awake(&self, t: Us) -> Us { let i = self.pauses.partition_point(|p| p.0 <= t); if i > 0 { t.max(self.pauses[i - 1].1) } else { t } } }
fn main() {
    let args: HashMap<String, f64> = std::env::args().skip(1).map(|a| { let (k, v) = a.split_once('=').unwrap(); (k.into(), v.parse().unwrap()) }).collect();
    let p = |k: &str, d: f64| args.get(k).copied().unwrap_or(d);
    let (gs, rate, secs, dark) = (p("gateways", 12.) as usize, p("rate", 150e3) as u64, p("seconds", 15.) as u64, p("dark", 33.) as usize);
    let (threads, verify, rules, sync, uplink) = (p("threads", 4.) as usize, p("verify", 3.), p("rules", 0.6), p("sync", 4000.) as Us, p("uplink", 1000.));
    let (bytes, repeat_bytes, mute, hot) = (p("bytes", 100.), p("repeat_bytes", 2.), p("mute", 0.) > 0., p("hot", 0.1));
    let (fixed, skew) = (p("fixed", 1000.), p("skew", 0.));
    let (slow, rules_fixed) = (p("slow", 1.), p("rules_fixed", 50.));
    let jitter = p("jitter", 0.) * 1e3;
    let who = p("who", 97.) as usize;
    let is_slow = |v: usize| slow > 1. && v == who;
    let span = |from: &str, until: &str| START + (p(from, 4.) * 1e6) as Us..START + (p(until, 9.) * 1e6) as Us;
    let (steal, stolen, slice) = (p("steal", 0.) / 100., span("from", "until"), p("slice", 30.) * 1e3);
    let (cut_site, cut) = (p("cut", 9.) as usize, span("from", "until"));
    let is_cut = |a: usize, b: usize, t: Us| cut.contains(&t) && (a == cut_site) != (b == cut_site);
    let factor = |v: usize| if is_slow(v) { slow } else { 1. };
    let mut dice = Dice((p("seed", 1.) as u64).wrapping_mul(0x9E3779B97F4A7C15) | 1);
    let is_dark = |v: usize| (v + 1) * dark / N != v * dark / N;
    let way = |g: usize, v: usize| RTT[g * 4 / gs][v * 4 / N] * 500;

    let mut rows: Vec<Row> = Vec::new();
    let mut last = vec![(0u64, NONE); gs * 8];
    let mut arrivals: Vec<BinaryHeap<Reverse<(Us, u32)>>> = vec![BinaryHeap::new(); gs];
    for second in 0..secs {
        let burst = (second % 5 == 2 && p("bursts", 1.) > 0.).then(|| dice.below(800_000));
        let mut times: Vec<Us> = (0..rate).map(|_| { let o = dice.below(1_000_000 + burst.map_or(0, |_| 400_000)); START + second * 1_000_000 + burst.filter(|_| o >= 1_000_000).map_or(o, |at| at + o % 200_000) }).collect();
        times.sort_unstable();
        for due in times {
            let (shard, me) = (if dice.unit() < skew { gs / 2 + dice.below(gs as u64 / 4) as usize } else { dice.below(gs as u64) as usize }, rows.len() as u32);
            let (mut from, mut sequence, mut kind, mut needs) = (10_000 + me as u64, 0, 0, NONE);
            if arrivals[shard].peek().is_some_and(|a| a.0.0 <= due) { (kind, needs) = (2, arrivals[shard].pop().unwrap().0.1) }
            else if dice.unit() < hot { let h = shard * 8 + (9f64.powf(dice.unit()) as usize - 1).min(7); (from, kind) = (h as u64, 1); (sequence, needs) = last[h]; last[h] = (sequence + 1, me) }
            else if dice.unit() < 0.015 / 0.885 { arrivals[shard].push(Reverse((due + dice.below(1_000_000), me))) }
            let (low, high) = ((shard * 4 / gs * gs).div_ceil(4), ((shard * 4 / gs + 1) * gs).div_ceil(4));
            let gateway = (low + (from.wrapping_mul(0x9E3779B97F4A7C15) >> 40) as usize % (high - low)) as u8;
            rows.push(Row { due, from, sequence, kind, gateway, client: shard as u8, needs, certificate: NONE, done: 0, sent: false });
        }
    }
    let end = START + (secs + p("after", 5.) as u64) * 1_000_000;
    let mut vs: Vec<Validator> = (0..N).map(|v| {
        // Other tenants take the machine for moments, and rarely for long.
        let (mut pauses, mut t) = (Vec::new(), 0);
        while t < end { t += dice.exp(if is_slow(v) { 40e3 } else { 200e3 }); let long = dice.unit() < p("long", 0.001); let l = dice.exp(if long { p("long_ms", 60.) * 1e3 } else { if is_slow(v) { 8e3 } else { p("pause", 5.) * 1e3 } }); pauses.push((t, t + l)); t += l }
        if steal > 0. && v == who { pauses.retain(|p| p.1 < stolen.start || p.0 > stolen.end + 500_000); let mut t = stolen.start; while t < stolen.end { let l = slice * (1. + 4. * dice.unit()) / 3.; pauses.push((t, t + l as Us)); t += (l / steal) as Us } pauses.sort() }
        Validator { order: vec![0; gs], link: vec![0; gs], waited: vec![0; gs], pauses, ..Default::default() } }).collect();
    let member = |id: u16| Member { name: format!("v{id}"), key: SecretKey::from_public_seed(&Digest::of(&[&id.to_le_bytes()]).0).address() };
    let genesis = Genesis { version: Genesis::VERSION, name: "model".into(), test: true, decimals: 0, asset: String::new(), epoch: Genesis::EPOCH, validators: (0..N as u16).map(member).collect(), parameters: Parameters::default(), supply: 1, state: State { transfers: 0, accounts: 1, manifest: Digest::default() } };
    let network = Arc::new(Network::new(genesis).unwrap());
    let siblings = if p("siblings", 1.) > 0. { gs - 1 } else { 0 };
    let settings = Settings { siblings, batch_interval_ms: args.get("interval").map(|ms| *ms as u64), ..Settings::default() };
    let mut gateways: Vec<_> = (0..gs).map(|g| Gateway::new(network.clone(), settings.clone(), g as u64 + 1)).collect();
    let time = |t: Us| Time { wall: EPOCH + t / 1000, steady: t / 1000 };
    for gateway in &mut gateways {
        (0..N).filter(|v| is_dark(*v) && !mute).for_each(|v| gateway.handle(time(0), Input::Link { validator: v as u16, up: false }));
        (0..siblings).for_each(|sibling| gateway.handle(time(0), Input::SiblingLink { sibling, up: true }));
    }
    let mut events: BTreeMap<(Us, u64), Event> = BTreeMap::new();
    let mut count = 0;
    macro_rules! at { ($t:expr, $e:expr) => {{ count += 1; events.insert(($t, count), $e); }} }
    at!(0, Event::Tick);
    for g in 0..gs { let site = g * 4 / gs;
        for v in (0..N).filter(|v| !is_dark(*v) && is_cut(site, v * 4 / N, cut.start)) { at!(cut.start + 4_000_000, Event::Link(g, v, false)); at!(cut.end + dice.below(250_000) + 4 * way(g, v), Event::Link(g, v, true)) }
        for h in (0..gs).filter(|h| siblings > 0 && is_cut(site, h * 4 / gs, cut.start)) { at!(cut.start + 4_000_000, Event::Sibling(g, h, false)); at!(cut.end + 500_000, Event::Sibling(g, h, true)) } }
    let urls = Vec::from_iter((0..gs).map(|g| format!("http://gateway-{g}")));
    let policy = if p("impatient", 0.) > 0. { retry::Retry::Impatient } else { retry::Retry::Shipped };
    let mut loads = Vec::from_iter((0..gs).map(|c| policy.senders(&urls, &Vec::from_iter((0..gs).filter(|g| g * 4 / gs == c * 4 / gs)))));
    let (mut resent, trace) = (0, p("trace", 0.) as Us * 1000);
    let (mut next_row, mut woken, mut uplinks) = (0, vec![false; gs], vec![0f64; gs]);
    let mut settled: Vec<(usize, Vec<Us>)> = Vec::new();
    let mut batches: HashMap<Header, Arc<Batch>> = HashMap::new();
    let mut works: HashMap<(usize, u64), Rc<Work>> = HashMap::new();
    let (mut passed, mut refused, mut link_bytes) = (0, 0, 0.);
    let mut why = BTreeMap::new();
    let mut seen = vec![(0, 0, 0); gs];
    let mut traced: Vec<(u32, u32, u8)> = Vec::new();
    while let Some(((now, _), event)) = events.pop_first() {
        if now > end { break }
        let mut wake = None;
        match event {
            Event::Arrive(v, work) => { vs[v].queue.push(work, now); wake = Some(v) }
            Event::Checked(v, work, arrived) => { vs[v].checked.push(work, arrived); wake = Some(v) }
            Event::Link(g, v, up) => { gateways[g].handle(time(now), Input::Link { validator: v as u16, up }); woken[g] = true }
            Event::Sibling(g, h, up) => { gateways[g].handle(time(now), Input::SiblingLink { sibling: h - usize::from(h > g), up }); woken[g] = true }
            Event::Free(v) => { vs[v].busy -= 1; wake = Some(v) }
            Event::Rules(v, work, arrived) => {
                let me = &mut vs[v];
                (me.rules, me.is_ruling, wake) = (now, false, Some(v));
                me.waited[work.g] = me.rules - arrived;
                if work.certificate != NONE { me.settled += work.fresh as u64; settled[work.certificate as usize].1[v] = now } else {
                let (mut ready, reply) = (me.rules, match work.header {
                    None => Reply::Status(Status { phase: Phase::Voting, clock: time(now).wall, position: Position::default(), settled: me.settled, accounts: 0, locked: 0, lock_bytes: 0, parked: 0, contested: 0, checkpoint: 0, fetching: None, peers: 0, queue_ms: me.waited[work.g] / 1000, build: Default::default() }),
                    Some(header) => {
                        let lacks = |row: u32| { let c = rows[row as usize].certificate; c == NONE || settled[c as usize].1[v] > now };
                        let short: Vec<_> = work.needs.iter().filter(|n| lacks(n.1)).collect();
                        let refusals = short.iter().map(|n| if rows[n.1 as usize].kind == 1 { VoteRefusal::Gap { next: 0 } } else { VoteRefusal::Unfunded { available: 0 } }).collect();
                        Reply::Vote { header, refusals, vote: Vote { voter: v as u16, shortfalls: short.iter().map(|n| Shortfall { run: n.0, accepted: 0 }).collect(), signature: Signature([0; 64]) } }
                    }
                });
                if work.header.is_some() {
                    if ready > me.sync.0 { me.sync.0 = ready.max(me.sync.1); me.sync.1 = me.sync.0 + sync }
                    me.sync.1 += work.leaves as Us / 4;
                    ready = me.awake(me.sync.1);
                }
                if !is_cut(work.g * 4 / gs, v * 4 / N, ready) { at!(ready + way(work.g, v) + 3_000, Event::Reply(work.g, v, Box::new(ReplyFrame { id: work.id, reply }))) } }
            }
            Event::Reply(g, v, frame) => { gateways[g].handle(time(now), Input::Reply(v as u16, trust(*frame))); woken[g] = true }
            Event::Tell(g, from, message) => { gateways[g].handle(time(now), Input::Sibling(from - usize::from(from > g), *message)); woken[g] = true }
            Event::Tick => {
                at!(now + 1000, Event::Tick);
                if now % 50_000 == 0 { for (c, load) in loads.iter_mut().enumerate() {
                    let is_far = |g: usize| is_cut(c * 4 / gs, g * 4 / gs, now);
                    (0..gs).for_each(|g| load.set_answering(g, !is_far(g), now));
                    load.set_conditions(Vec::from_iter(gateways.iter().enumerate().map(|(g, it)| if it.is_cut_off() || is_far(g) { Condition::Ailing } else if it.is_busy() { Condition::Busy } else { Condition::Ready })), now) } }
                if trace > 0 && now % trace == 0 && now >= START { println!("{:5.2} {}", (now - START) as f64 / 1e6, String::from_iter([0, gs / 2, gs - 1].map(|g| { let (it, m) = (&gateways[g], gateways[g].meter()); let new = (m.batches, m.batched, m.waits.iter().sum::<u64>()); let old = std::mem::replace(&mut seen[g], new); format!("| pool {:6} window {:5} batches {:3} batched {:5} paid {:5} queue {:3} {} ", it.load().0, it.load().1, new.0 - old.0, new.1 - old.1, new.2 - old.2, vs[who].waited[g] / 1000, if it.is_cut_off() { "C" } else if it.is_busy() { "B" } else { "-" }) }))) }
                while let Some(row) = rows.get(next_row).filter(|row| row.due + 2_000 <= now) {
                    let mut reference = Reference::default();
                    reference.0[..8].copy_from_slice(&(next_row as u64).to_le_bytes());
                    loads[row.client as usize].pay(traffic::Due { signed: SignedTransfer { transfer: Transfer { sender: address(row.from), sequence: row.sequence, recipient: address(9_999), amount: 1, reference }, signature: Signature([0; 64]) } }, now);
                    next_row += 1;
                }
                for (c, load) in loads.iter_mut().enumerate() { load.wake(now); resent += load.take_resent(); for g in 0..gs {
                    let (mut out, id, gateway) = (load.outgoing(g), c as u64, &mut gateways[g]);
                    if !out.withdrawn.is_empty() { gateway.handle(time(now), Input::Withdraw { ticket: id, slots: out.withdrawn }) }
                    if out.transfers.is_empty() { continue }
                    for slot in gateway.admit(time(now), id, id, Checking::default(), &mut out.transfers) { refused += 1; *why.entry(format!("door@{}g{g}", (now - START) / 500_000)).or_insert(0) += 1; load.release(g, slot, retry::Setback { code: api::Code::Overloaded, retry_after_ms: Some(gateway.rest().unwrap_or(500) as u32) }, now); }
                    gateway.handle(time(now), Input::Submit { client: id, ticket: id, transfers: trust(out.transfers) }); woken[g] = true } }
                for g in 0..gs {
                    if !std::mem::take(&mut woken[g]) && gateways[g].deadline() > now / 1000 { continue }
                    gateways[g].tick(time(now));
                    for quorum in gateways[g].quorums() {
                        let took = time(now).wall - works[&(g, quorum.batch)].header.unwrap().issued;
                        
                        traced.extend(quorum.queued.iter().map(|(cause, ms)| ((took + ms) as u32, *ms as u32, *cause as u8)));
                    }
                    while let Some(effect) = gateways[g].poll() { match effect {
                        Effect::Confirmed { ticket, inclusions, .. } => for inclusion in &inclusions { if loads[ticket as usize].confirm(g, &inclusion.transfer, now).is_some() { rows[row_of(&inclusion.transfer)].done = now + 3_000 } },
                        Effect::Unconfirmed { ticket, slots, failure } => for slot in slots { refused += 1; *why.entry(format!("{:?}@{}g{g}", failure.code, (now - START) / 500_000)).or_insert(0) += 1; loads[ticket as usize].release(g, slot, retry::Setback { code: failure.code, retry_after_ms: Some(gateways[g].rest().filter(|_| failure.code == api::Code::Overloaded).unwrap_or(500) as u32) }, now); },
                        Effect::Tell { to, message } => { let to = to + usize::from(to >= g); if let SiblingMessage::Pass(all) = &message { passed += all.len() } if !is_cut(g * 4 / gs, to * 4 / gs, now) { at!(now + RTT[g * 4 / gs][to * 4 / gs] * 500, Event::Tell(to, g, Box::new(message))) } }
                        Effect::Send { mut to, ask } => {
                            let mut work = Work { g, id: ask.id, header: None, fresh: 0, leaves: 0, needs: Vec::new(), certificate: NONE, vouched: RefCell::new(Us::MAX / 2) };
                            let size = match &ask.request {
                                Request::Status => 20.,
                                Request::Vouch(_) => { *works[&(g, ask.id)].vouched.borrow_mut() = now; uplinks[g] += 2400. * to.len() as f64 / uplink; link_bytes += 1200.; continue }
                                Request::Vote(signed) => {
                                    let all = signed.batch.transfers();
                                    (work.header, work.leaves) = (Some(signed.batch.header()), all.len());
                                    work.fresh = all.iter().filter(|t| !std::mem::replace(&mut rows[row_of(t)].sent, true)).count();
                                    work.needs = signed.batch.runs().zip(0..).map(|(run, n)| (n, rows[row_of(&all[run.start])].needs)).filter(|n| n.1 != NONE).collect();
                                    batches.insert(signed.batch.header(), signed.batch.clone());
                                    100. + bytes * work.fresh as f64 + repeat_bytes * (work.leaves - work.fresh) as f64
                                }
                                Request::Certify(certificate) => {
                                    let batch = &batches[&certificate.header];
                                    (work.certificate, work.leaves) = (settled.len() as u32, batch.transfers().len());
                                    settled.push((g, vec![(now + 2_000_000).max(if cut_site < 4 && now + 1_000_000 > cut.start { cut.end + 700_000 } else { 0 }); N]));
                                    for leaf in batch.prefixes(&certificate.shortfalls(&network)).flatten() { let row = &mut rows[row_of(&batch.transfers()[leaf])]; if row.certificate == NONE { row.certificate = work.certificate; work.fresh += 1 } }
                                    certificate.votes.iter().map(|vote| 70. + 4. * vote.shortfalls.len() as f64).sum()
                                }
                                _ => continue,
                            };
                            link_bytes += size;
                            let work = Rc::new(work);
                            if work.header.is_some() { works.insert((g, ask.id), work.clone()); }
                            let turn = dice.below(to.len() as u64) as usize;
                            let _ = turn; gateways[g].order_for_sending(&mut to);
                            for v in to.into_iter().map(usize::from) {
                                uplinks[g] = uplinks[g].max(now as f64) + size / uplink;
                                if is_dark(v) && p("mute", 0.) > 1. && let Request::Vote(signed) = &ask.request {
                                    // The lab's worst liars: they refuse 22% of senders, or all, or say nothing.
                                    let below = [[56, 56], [256, 256], [256, 0], [0, 0]][(now / 1_500_000 % 4) as usize][v % 2];
                                    let short: Arc<[_]> = signed.batch.runs().zip(0..).filter(|(run, _)| (signed.batch.transfers()[run.start].sender.0[1] as u32) < below).map(|(_, run)| Shortfall { run, accepted: 0 }).collect();
                                    let reply = Reply::Vote { header: signed.batch.header(), refusals: vec![VoteRefusal::Unfunded { available: 0 }; short.len()], vote: Vote { voter: v as u16, shortfalls: short, signature: Signature([0; 64]) } };
                                    if below > 0 { at!(uplinks[g] as Us + 2 * way(g, v) + 3_000, Event::Reply(g, v, Box::new(ReplyFrame { id: ask.id, reply }))) }
                                }
                                if (is_dark(v) && ask.request != Request::Status) || is_cut(g * 4 / gs, v * 4 / N, now) { continue }
                                vs[v].link[g] = vs[v].link[g].max(vs[v].awake(uplinks[g] as Us + way(g, v) + dice.exp(jitter)));
                                at!(vs[v].link[g], Event::Arrive(v, work.clone()));
                            }
                        }
                        _ => {}
                    } }
                }
            }
        }
        let Some(v) = wake else { continue };
        let me = &mut vs[v];
        while me.busy < threads && let Some((work, arrived, cost)) = me.queue.pop(|work| factor(v) * if work.certificate != NONE { fixed * 0.5 } else if work.header.is_none() { 10. }
                else { fixed * 0.4 + verify * work.fresh as f64 + 0.8 * (work.leaves - work.fresh) as f64 }) {
            let done = me.after(now, cost as Us);
            me.cpu += cost;
            me.busy += 1;
            me.order[work.g] = me.order[work.g].max(done);
            at!(done, Event::Free(v));
            at!(me.order[work.g], Event::Checked(v, work, arrived));
        }
        if !me.is_ruling && let Some((work, arrived, cost)) = me.checked.pop(|work| factor(v) * (rules_fixed + rules * (work.fresh as f64 + 0.4 * (work.leaves - work.fresh) as f64))) {
            me.cpu += cost;
            me.is_ruling = true;
            at!(me.after(now, cost as Us), Event::Rules(v, work, arrived));
        }
    }
    if trace > 0 { println!("{why:?}") }
    let waits = |kind: Option<u8>| { let mut all: Vec<_> = rows.iter().filter(|r| kind.is_none_or(|k| k == r.kind)).map(|r| if r.done == 0 { 99_999 } else { (r.done - r.due) / 1000 }).collect(); all.sort_unstable(); all };
    let q = |all: &[Us], q: f64| all.get((all.len() as f64 * q) as usize).copied().unwrap_or(0);
    let (all, total) = (waits(None), rows.len() as f64);
    if p("each", 0.) > 0. { println!("{:?}", (0..secs).map(|s| { let mut a: Vec<_> = rows.iter().filter(|r| (r.due - START) / 1_000_000 == s).map(|r| if r.done == 0 { 99_999 } else { (r.done - r.due) / 1000 }).collect(); a.sort_unstable(); q(&a, 0.99) }).collect::<Vec<_>>()) }
    let sum = |of: fn(&Meter) -> u64| gateways.iter().map(|g| of(g.meter())).sum::<u64>() as f64;
    let good = rows.iter().filter(|r| (START + 3_000_000..START + secs * 1_000_000).contains(&r.done)).count() as u64 / (secs - 3);
    let timely = rows.iter().filter(|r| (START + 3_000_000..START + secs * 1_000_000).contains(&r.done) && r.done - r.due <= 2_000_000).count() as u64 / (secs - 3);
    traced.sort_unstable();
    let edge = &traced[traced.len() * 985 / 1000..traced.len() * 995 / 1000];
    let mean = |of: &[(u32, u32, u8)], cause: Option<u8>| of.iter().filter(|t| cause.is_none_or(|c| c == t.2)).map(|t| t.1 as usize).sum::<usize>() / of.len();
    let late = rows.iter().filter(|r| r.done - r.due > 1_000_000).map(|r| r.done).max().unwrap_or(START);
    let of = |kind| { let w = waits(Some(kind)); format!("{}/{}", q(&w, 0.99), w.last().unwrap_or(&0)) };
    println!("p50 {} p99 {} max {} | plain {} busy {} arrival {} | queue {} {:?} | b/s {:.0} batched {:.2} us {:.1} passed {passed} resent {resent} refused {refused} good {good} timely {timely} late_until {:.1}",
        q(&all, 0.5), q(&all, 0.99), all.last().unwrap(), of(0), of(1), of(2), mean(&traced, None), [0, 1, 2, 3, 4, 5].map(|c| mean(edge, Some(c))),
        sum(|m| m.batches) / secs as f64, sum(|m| m.batched) / total, vs[0].cpu / total, (late - START) as f64 / 1e6);
}
