package main

// Acts that each go after one kind of bug that a build has had. They are played only if named, so that a seed's
// default timetable stays what it was.

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"time"
)

var attackActs = []Act{
	{"reboot-all", 1, true, (*Scene).rebootAll},
	{"reboot-all-trusted", 0, true, (*Scene).rebootAllTrusted},
	{"reboot-beside-faulty", 0, true, (*Scene).reboot},
	{"reboot-old-disk", 2, true, (*Scene).rebootOldDisk},
	{"lopsided", 0, true, (*Scene).lopsided},
	{"padded", 0, true, (*Scene).padded},
	{"download-interrupted", 1, true, (*Scene).downloadInterrupted},
	{"preflights", 0, true, (*Scene).preflights},
	{"bursts", 0, true, (*Scene).bursts},
	{"dials", 0, true, (*Scene).dials},
	{"silent-gateways", 0, true, (*Scene).silentGateways},
	{"replaying-gateway", 0, true, (*Scene).replayingGateway},
	{"babbling-gateway", 0, true, (*Scene).babblingGateway},
	{"false-delivery", 0, true, (*Scene).falseDelivery},
	{"flicker", 0, true, (*Scene).flicker},
	{"very-lossy", 0, true, (*Scene).veryLossy},
}

// Some acts need a table or a vault, and some show nothing with small disks and frequent checkpoints. They set these flags, unless those were given.
var actNeeds = map[string]map[string]string{
	"merchant-snapshot":    {"send-log-table": "true"},
	"indexers-away-vault":  {"vault": "true"},
	"very-lossy":           {"budget-mib": "64"},
	"surge":                {"budget-mib": "256", "checkpoint-kib": "4096"},
	"download-interrupted": {"budget-mib": "256", "checkpoint-kib": "4096", "idle-accounts": "20000"}, // Peers must still list what the laggard missed.
	"replaying-gateway":    {"budget-mib": "512", "checkpoint-kib": "65536"},                          // Validators must still vote for old transfers.
}

func meetActsNeeds() {
	given := map[string]bool{}
	flag.Visit(func(f *flag.Flag) { given[f.Name] = true })
	for act := range strings.SplitSeq(*actsFlag, ",") {
		if strings.HasPrefix(act, "anchor") && !given["anchor"] {
			*anchorFlag = true
		}
		for name, value := range actNeeds[act] {
			if !given[name] {
				must(flag.Set(name, value))
				given[name] = true
			}
		}
	}
}

// forgetBoot takes from a machine that is down what a reboot would: the witness, which is kept in memory.
func (n *Node) forgetBoot() { n.remove("witness") }

func (s *Scene) reboot() {
	s.restart(s.x, s.rng, nil, func() { s.x.forgetBoot(); s.hold("pay", s.lasts) }, nothing)
}

// rebootAll is a power cut of every machine. No disk is harmed.
func (s *Scene) rebootAll() {
	forget := func() { each(s.Validators, (*Node).forgetBoot) }
	s.restart(s.x, s.rng, nil, func() { s.Blackout(s.lasts, forget, s.x) }, nothing)
}

// rebootAllTrusted is that beside two faulty validators, where with no anchors each operator must vouch for its disk.
func (s *Scene) rebootAllTrusted() {
	trust := func() {
		each(s.Validators, (*Node).forgetBoot)
		each(s.Honest, func(v *Node) { v.command("trust") })
	}
	s.restart(s.x, s.rng, nil, func() { s.Blackout(s.lasts, trust, s.x) }, nothing)
}

// rebootOldDisk boots a validator from a snapshot, and tells it nothing.
func (s *Scene) rebootOldDisk() {
	s.rollBackUnseen(time.Minute, func(trap func()) *Time {
		since, restore := s.x.snapshot("store")
		trap()
		s.x.kill()
		restore()
		s.x.forgetBoot()
		return since
	})
}

// rollBackUnseen has a validator forget the votes of a trap. The only honest validators that voted with it are cut off
// for a while. It can reach all the others, which with itself are a quorum.
func (s *Scene) rollBackUnseen(cutFor Time, rollBack func(trap func()) (since *Time)) {
	others := shuffled(s.rng, without(s.Honest, s.x))
	friends, foes := others[:faulty:faulty], others[faulty:]
	friendsBack, back := s.Away(friends...), s.Away(s.x)
	healFriends := s.cut(func(l *Link) bool { return slices.Contains(friends, l.from) || slices.Contains(friends, l.to) })
	heal := s.cut(func(l *Link) bool { return l.from == s.x || l.to == s.x })
	time.Sleep(time.Second)
	var spring func()
	var before uint64
	var at Time
	since := rollBack(func() {
		spring = s.setTrap(s.x, friends, foes)
		before, at = s.x.settled[0].Load(), now()
	})
	heal(true)
	s.note(at, s.name, s.x, since)
	s.x.start()
	s.tasks.Go(spring)
	time.Sleep(cutFor)
	healFriends(true)
	friendsBack()
	s.tasks.Go(spring)
	s.awaitReturn(s.x, s.name, before)
	back()
}

// padding is well-signed transfers from empty accounts. Each makes every honest vote on its batch longer.
func (s *Scene) padding(count int) (unfunded []SignedTransfer) {
	for _, a := range NewAccounts(s.rng, count) {
		unfunded = append(unfunded, s.Sign(a.key, Transfer{Slot{a.Address, 0}, Payment{Recipient: s.crowded.Address, Amount: 1}}))
	}
	return unfunded
}

// certifyAmong gets a batch that holds some funded transfers certified by these voters and the Byzantine ones.
func (s *Scene) certifyAmong(voters []*Node, funded, padding []SignedTransfer) (*Batch, Certificate, bool) {
	b := batchOf(slices.Concat(funded, padding)...)
	votes := make([]Vote, len(s.Validators))
	each(voters, func(v *Node) {
		await(3*time.Second, func() bool {
			vote, ok := s.wires[v.id].Vote(s.Committee, b)
			if ok {
				votes[v.id] = vote
			}
			return ok
		})
	})
	votes = append(slices.DeleteFunc(votes, func(v Vote) bool { return v.Signature == Signature{} }), s.secretVotes(b)...)
	bundle := Bundle{Certificate: b.Certificate(votes)}
	for _, signed := range funded {
		leaf, _ := slices.BinarySearchFunc(b.Transfers, signed.Slot, func(t SignedTransfer, slot Slot) int { return t.Compare(slot) })
		bundle.Inclusions = append(bundle.Inclusions, b.Inclusion(leaf))
	}
	proven, err := s.Open(bundle)
	for _, p := range proven {
		record.Add(Confirmed{now(), "padded", p})
	}
	return b, bundle.Certificate, err == nil
}

// lopsided fills only some validators' logs, on a network that is otherwise quiet. Each payment is certified twice: alone,
// and in a batch of the greatest size. The victims are given that batch, and the others the short one.
func (s *Scene) lopsided() {
	s.hushed.Store(true)
	defer s.hushed.Store(false)
	time.Sleep(5 * time.Second)
	victims, padding, at := shuffled(s.rng, s.Honest)[:faulty+1], s.padding(longestBatch-1), now()
	for end := at + 40*time.Second; now() < end; {
		payment := []SignedTransfer{s.sign(s.spare(), s.shop.Address, 1)}
		short, forShort, ok := s.certifyAmong(victims, payment, nil)
		if !ok {
			time.Sleep(time.Second)
			continue
		}
		long, forLong, ok := s.certifyAmong(victims, payment, padding)
		each(s.Honest, func(v *Node) {
			if ok && slices.Contains(victims, v) {
				s.wires[v.id].Deliver(long, forLong)
			} else {
				s.wires[v.id].Deliver(short, forShort)
			}
		})
	}
	s.hold("pay", 0)
	s.note(at, s.name, s.Home, nil)
}

// padded has 1,023 senders pay the shop in one batch, whose rest is refused. Once validators have pruned it, an indexer
// loses its database, and has only its peer to copy from.
func (s *Scene) padded() {
	var funded []SignedTransfer
	for range 1023 {
		funded = append(funded, s.sign(s.spare(), s.shop.Address, 1))
	}
	padding := s.padding(longestBatch - len(funded))
	// Validators would otherwise finish these transfers, in a batch of their own, before the long one is delivered.
	back, heal := s.Away(s.Validators...), s.cut(func(*Link) bool { return true })
	await(patience, func() bool {
		b, certificate, ok := s.certifyAmong(s.Honest, funded, padding)
		if ok {
			each(s.Honest, func(v *Node) { s.wires[v.id].Deliver(b, certificate) })
		}
		return ok
	})
	heal(false)
	back()
	s.hold("pay", 5*time.Second)
	s.turnLogsOver(16, 1500, time.Second)
	x, at := s.Indexers[0], now()
	x.kill()
	x.remove("history")
	s.note(at, "wipe", x, new(Time))
	x.start()
	s.hold("pay", 10*time.Second)
}

// downloadInterrupted pauses a laggard in the middle of fetching a checkpoint, until its peers have deleted that one.
func (s *Scene) downloadInterrupted() {
	itsOwn := func(l *Link) bool { return l.from == s.x }
	checkpoint := func() {
		before, _ := s.y.status()
		await(comeback, func() bool {
			s.turnLogsOver(1, 2500, 500*time.Millisecond)
			status, _ := s.y.status()
			return status.Checkpoint > before.Checkpoint
		})
	}
	const farBehind = 30_000
	back, at, had := s.Away(s.x), now(), s.x.settled[0].Load()
	s.x.kill()
	// It must lack more entries than one page lists.
	voters := without(s.Honest, s.x)
	each(make([]int, 128), func(int) {
		for a := s.spare(); a.next < 16; {
			if b, certificate, ok := s.certifyAmong(voters, []SignedTransfer{s.sign(a, s.crowded.Address, 1)}, nil); ok {
				each(voters, func(v *Node) { s.wires[v.id].Deliver(b, certificate) })
			}
		}
	})
	checkpoint()
	// It fetches a checkpoint only if that is fewer bytes than the transfers that it lacks. The first may come too soon for that.
	for range 8 {
		if status, _ := s.y.status(); status.Checkpoint < had+farBehind {
			checkpoint()
		}
	}

	quicken := s.slow(itsOwn, 300*time.Millisecond)
	s.x.start()
	isFetching := func() bool { status, _ := s.x.status(); return status.Fetching != nil }
	await(patience, isFetching)
	time.Sleep(3 * time.Second) // By now every peer has listed its feed.
	if !isFetching() {
		must(fmt.Errorf("%v is fetching no checkpoint, so none can be interrupted", s.x))
	}
	resume := s.x.pause()
	heal := s.cut(itsOwn)
	quicken()
	for range 3 {
		checkpoint()
	}
	heal(true)
	resume()
	s.note(at, s.name, s.x, nil)
	s.awaitReturn(s.x, s.name, 0)
	back()
}

// slow delays each piece that some links carry, until quicken is called.
func (w *Network) slow(which func(*Link) bool, by Time) (quicken func()) {
	set := func(delay Time) {
		for _, l := range w.Links {
			if which(l) {
				l.delay.Store(int64(delay))
			}
		}
	}
	set(by)
	return func() { set(0) }
}

// flicker leaves transfers with one validator while the other honest ones are down. Those then run for 3 s in every 8.
func (s *Scene) flicker() {
	others := without(s.Honest, s.x)
	down := func(meanwhile func()) {
		back, at := s.Away(others...), now()
		each(others, (*Node).kill)
		meanwhile()
		each(others, func(v *Node) { s.note(at, s.name, v, nil); v.start() })
		back()
	}
	down(func() {
		for range 16 {
			s.abandon(batchOf(s.sign(s.spare(), s.spare().Address, 1)), []*Node{s.x})
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(15 * time.Second)
	})
	for range 12 {
		next := time.After(8 * time.Second)
		time.Sleep(3 * time.Second)
		down(func() { <-next })
	}
}
