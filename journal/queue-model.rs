//! A committee of 100 and its gateways, in virtual time: the shipped gateway rules, the lab's mix of traffic, and simple
//! costs in place of validators. Nothing is signed. Run it with `key=value` arguments: see `main`.
use lantern_gateway_rules::*;
use lantern_protocol::{wire::*, *};
use std::{cmp::Reverse, collections::*, rc::Rc, sync::Arc, cell::RefCell};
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
enum Event { Tick, Arrive(usize, Rc<Work>), Free(usize), Rules(usize, Rc<Work>, Us), Reply(usize, usize, Box<ReplyFrame>), Tell(usize, usize, Box<SiblingMessage>) }
#[derive(Default)]
struct Validator { queue: VecDeque<(Rc<Work>, Us)>, busy: usize, order: Vec<Us>, link: Vec<Us>, waited: Vec<Us>, rules: Us, sync: (Us, Us), pauses: Vec<(Us, Us)>, cpu: f64, settled: u64 }
impl Validator { fn awake(&self, t: Us) -> Us { let i = self.pauses.partition_point(|p| p.0 <= t); if i > 0 { t.max(self.pauses[i - 1].1) } else { t } } }
fn main() {
    let args: HashMap<String, f64> = std::env::args().skip(1).map(|a| { let (k, v) = a.split_once('=').unwrap(); (k.into(), v.parse().unwrap()) }).collect();
    let p = |k: &str, d: f64| args.get(k).copied().unwrap_or(d);
    let (gs, rate, secs, dark) = (p("gateways", 12.) as usize, p("rate", 150e3) as u64, p("seconds", 15.) as u64, p("dark", 33.) as usize);
    let (threads, verify, rules, sync, uplink) = (p("threads", 4.) as usize, p("verify", 3.), p("rules", 0.6), p("sync", 4000.) as Us, p("uplink", 1000.));
    let (bytes, repeat_bytes, mute, hot) = (p("bytes", 100.), p("repeat_bytes", 2.), p("mute", 0.) > 0., p("hot", 0.1));
    let (fixed, skew) = (p("fixed", 1000.), p("skew", 0.));
    let (slow, rules_fixed) = (p("slow", 1.), p("rules_fixed", 50.));
    let is_slow = |v: usize| slow > 1. && (v == 5 || v == 97);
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
        while t < end { t += dice.exp(if is_slow(v) { 40e3 } else { 200e3 }); let long = dice.unit() < p("long", 0.002); let l = dice.exp(if long { p("long_ms", 60.) * 1e3 } else { if is_slow(v) { 8e3 } else { p("pause", 5.) * 1e3 } }); pauses.push((t, t + l)); t += l }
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
    let (mut next_row, mut woken, mut uplinks) = (0, vec![false; gs], vec![0f64; gs]);
    let mut settled: Vec<(usize, Vec<Us>)> = Vec::new();
    let mut batches: HashMap<Header, Arc<Batch>> = HashMap::new();
    let mut works: HashMap<(usize, u64), Rc<Work>> = HashMap::new();
    let (mut passed, mut refused, mut link_bytes) = (0, 0, 0.);
    let mut traced: Vec<(u32, u32, u8)> = Vec::new();
    while let Some(((now, _), event)) = events.pop_first() {
        if now > end { break }
        let mut wake = None;
        match event {
            Event::Arrive(v, work) => { vs[v].queue.push_back((work, now)); wake = Some(v) }
            Event::Free(v) => { vs[v].busy -= 1; wake = Some(v) }
            Event::Rules(v, work, arrived) => {
                let me = &mut vs[v];
                let cost = factor(v) * (rules_fixed + rules * (work.fresh as f64 + 0.4 * (work.leaves - work.fresh) as f64));
                me.cpu += cost;
                me.rules = me.awake(me.rules.max(now)) + cost as Us;
                me.waited[work.g] = me.rules - arrived;
                if work.certificate != NONE { me.settled += work.fresh as u64; settled[work.certificate as usize].1[v] = now; continue }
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
                at!(ready + way(work.g, v) + 3_000, Event::Reply(work.g, v, Box::new(ReplyFrame { id: work.id, reply })));
            }
            Event::Reply(g, v, frame) => { gateways[g].handle(time(now), Input::Reply(v as u16, trust(*frame))); woken[g] = true }
            Event::Tell(g, from, message) => { gateways[g].handle(time(now), Input::Sibling(from - usize::from(from > g), *message)); woken[g] = true }
            Event::Tick => {
                at!(now + 1000, Event::Tick);
                let mut lots: BTreeMap<(u8, u8), Vec<SignedTransfer>> = BTreeMap::new();
                while let Some(row) = rows.get(next_row).filter(|row| row.due + 2_000 <= now) {
                    let mut reference = Reference::default();
                    reference.0[..8].copy_from_slice(&(next_row as u64).to_le_bytes());
                    lots.entry((row.gateway, row.client)).or_default().push(SignedTransfer { transfer: Transfer { sender: address(row.from), sequence: row.sequence, recipient: address(9_999), amount: 1, reference }, signature: Signature([0; 64]) });
                    next_row += 1;
                }
                for ((g, client), lot) in lots { gateways[g as usize].handle(time(now), Input::Submit { client: client.into(), ticket: client.into(), transfers: trust(lot) }); woken[g as usize] = true }
                for g in 0..gs {
                    if !std::mem::take(&mut woken[g]) && gateways[g].deadline() > now / 1000 { continue }
                    gateways[g].tick(time(now));
                    for quorum in gateways[g].quorums() {
                        let took = time(now).wall - works[&(g, quorum.batch)].header.unwrap().issued;
                        
                        traced.extend(quorum.queued.iter().map(|(cause, ms)| ((took + ms) as u32, *ms as u32, *cause as u8)));
                    }
                    while let Some(effect) = gateways[g].poll() { match effect {
                        Effect::Confirmed { inclusions, .. } => for inclusion in &inclusions { rows[row_of(&inclusion.transfer)].done = now + 3_000 },
                        Effect::Unconfirmed { slots, .. } => refused += slots.len(),
                        Effect::Tell { to, message } => { let to = to + usize::from(to >= g); if let SiblingMessage::Pass(all) = &message { passed += all.len() } at!(now + RTT[g * 4 / gs][to * 4 / gs] * 500, Event::Tell(to, g, Box::new(message))) }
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
                                    settled.push((g, vec![Us::MAX; N]));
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
                                if is_dark(v) && ask.request != Request::Status { continue }
                                vs[v].link[g] = vs[v].link[g].max(vs[v].awake(uplinks[g] as Us + way(g, v)));
                                at!(vs[v].link[g], Event::Arrive(v, work.clone()));
                            }
                        }
                        _ => {}
                    } }
                }
            }
        }
        while let Some(v) = wake && vs[v].busy < threads && let Some((work, arrived)) = vs[v].queue.pop_front() {
            let me = &mut vs[v];
            let cost = if work.certificate != NONE { fixed * 0.5 } else if work.header.is_none() { 10. }
                else { fixed * 0.4 + verify * work.fresh as f64 + 0.8 * (work.leaves - work.fresh) as f64 };
            let cost = cost * factor(v);
            let done = me.awake(now + cost as Us);
            me.cpu += cost;
            me.busy += 1;
            me.order[work.g] = me.order[work.g].max(done);
            at!(done, Event::Free(v));
            at!(vs[v].order[work.g], Event::Rules(v, work, arrived));
        }
    }
    let waits = |kind: Option<u8>| { let mut all: Vec<_> = rows.iter().filter(|r| kind.is_none_or(|k| k == r.kind)).map(|r| if r.done == 0 { 99_999 } else { (r.done - r.due) / 1000 }).collect(); all.sort_unstable(); all };
    let q = |all: &[Us], q: f64| all.get((all.len() as f64 * q) as usize).copied().unwrap_or(0);
    let (all, total) = (waits(None), rows.len() as f64);
    if p("each", 0.) > 0. { println!("{:?}", (0..secs).map(|s| { let mut a: Vec<_> = rows.iter().filter(|r| (r.due - START) / 1_000_000 == s).map(|r| if r.done == 0 { 99_999 } else { (r.done - r.due) / 1000 }).collect(); a.sort_unstable(); q(&a, 0.99) }).collect::<Vec<_>>()) }
    let sum = |of: fn(&Meter) -> u64| gateways.iter().map(|g| of(g.meter())).sum::<u64>() as f64;
    let good = rows.iter().filter(|r| (START + 3_000_000..START + secs * 1_000_000).contains(&r.done)).count() as u64 / (secs - 3);
    traced.sort_unstable();
    let edge = &traced[traced.len() * 985 / 1000..traced.len() * 995 / 1000];
    let slowest = &traced[traced.len() * 99 / 100..];
    let mean = |of: &[(u32, u32, u8)], cause: Option<u8>| of.iter().filter(|t| cause.is_none_or(|c| c == t.2)).map(|t| t.1 as usize).sum::<usize>() / of.len();
    println!("p50 {} p99 {} p999 {} p9999 {} | p99 plain {} busy {} arrival {} | queue {} slowest {}/{} {:?} | batches/s {:.0} batched {:.2} bytes {:.0} us {:.1} passed {:.1}% refused {refused} good {good}",
        q(&all, 0.5), q(&all, 0.99), q(&all, 0.999), q(&all, 0.9999), q(&waits(Some(0)), 0.99), q(&waits(Some(1)), 0.99), q(&waits(Some(2)), 0.99),
        mean(&traced, None), mean(slowest, None), slowest.iter().map(|t| t.0 as usize).sum::<usize>() / slowest.len(), [0, 1, 2, 3, 4, 5].map(|c| mean(edge, Some(c))),
        sum(|m| m.batches) / secs as f64, sum(|m| m.batched) / total, link_bytes / total, vs[0].cpu / total, 100. * passed as f64 / total);
}
