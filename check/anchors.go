package main

// Anchors, set up as docs/anchors.md says, and the faults that they are promised to survive.
// Each validator has a PostgreSQL server of its own, on loopback.

import (
	"os"
	"slices"
	"time"
)

// The timetable of -anchor has these, the thaws, and the default one's old disks.
var anchorActs = []Act{
	{"anchored-old-machine", 2, true, (*Scene).oldMachine},
	{"anchored-old-memory", 2, true, (*Scene).oldMemory},
	{"anchored-old-disk-emptied", 2, true, (*Scene).oldDiskEmptiedAnchor},
	{"anchor-changed", 1, false, (*Scene).anchorChanged},
	{"anchor-killed", 1, false, (*Scene).anchorKilled},
	{"anchor-emptied", 1, false, (*Scene).anchorEmptied},
	{"anchor-restored", 1, false, (*Scene).anchorRestored},
	{"anchored-reboot", 0, false, (*Scene).reboot},
	{"anchored-reboot-all", 0, true, (*Scene).rebootAll},
	{"anchor-killed-all", 0, true, (*Scene).anchorsKilled},
}

// harmAnchor leaves the validator running, with its disk whole. A trap is set around that.
func (s *Scene) harmAnchor(harm func()) {
	spring := s.SetTrap(s.rng, s.x)
	back, before := s.Away(s.x), s.x.settled[0].Load()
	harm()
	s.tasks.Go(spring)
	s.awaitReturn(s.x, s.name, before)
	back()
}

func (s *Scene) anchorKilled() {
	s.harmAnchor(func() {
		s.x.anchor.kill()
		at := now()
		s.hold("pay", 5*time.Second+s.lasts)
		s.note(at, s.name, s.x, nil)
		s.x.anchor.start()
	})
}

func (s *Scene) anchorsKilled() {
	s.harmAnchor(func() {
		back := s.Away(s.Validators...)
		each(s.Validators, func(v *Node) { v.anchor.kill() })
		at := now()
		time.Sleep(5*time.Second + s.lasts)
		each(s.Honest, func(v *Node) { s.note(at, s.name, v, nil) })
		each(s.Validators, func(v *Node) { v.anchor.start() })
		back()
	})
}

func (s *Scene) anchorEmptied() {
	s.harmAnchor(func() {
		at := now()
		s.x.anchor.empty()
		s.note(at, s.name, s.x, nil)
		s.hold("pay", s.lasts)
	})
}

func (s *Scene) anchorRestored() {
	back, restore := s.Away(s.x), s.x.anchor.backUp()
	s.awaitReturn(s.x, s.name, 0)
	back()
	time.Sleep(s.lasts)
	s.harmAnchor(func() {
		at := now()
		restore()
		s.note(at, s.name, s.x, nil)
		s.hold("pay", s.lasts)
	})
}

// oldMachine takes the witness back with the store, so only an anchor can notice. With none, the money is spent twice.
func (s *Scene) oldMachine() {
	s.rollBackUnseen(15*time.Second, func(trap func()) *Time {
		witness := need(os.ReadFile(s.x.path("witness")))
		since, restore := s.x.snapshot("store")
		trap()
		s.x.kill()
		restore()
		s.x.write("witness", "%s", witness) // In place, since a copy counts as a reboot.
		return since
	})
}

// oldDiskEmptiedAnchor boots from an old disk, when the anchor has lost its row as well.
func (s *Scene) oldDiskEmptiedAnchor() {
	s.rollBackUnseen(30*time.Second, func(trap func()) *Time {
		since, restore := s.x.snapshot("store")
		trap()
		s.x.kill()
		restore()
		s.x.forgetBoot()
		s.x.anchor.empty()
		return since
	})
}

// oldMemory is a machine that is resumed from a snapshot of its memory. The validator is frozen while a copy of it
// starts and votes, and then goes on as if no time had passed.
func (s *Scene) oldMemory() {
	x := s.x
	others := shuffled(s.rng, without(s.Honest, x))
	friends, foes := others[:faulty:faulty], others[faulty:]
	back, before, resume := s.Away(x), newestLineup(), x.pause()
	time.Sleep(100 * time.Millisecond)
	since := new(now())
	twin := s.twinOf(x, func(settings string) string { return settings })
	twin.start()
	if !await(comeback, twin.ready) {
		record.Wrong("D6/hung", "a whole copy of %v did not vote, though nothing else ran with its key", x)
	}

	friendsBack := s.Away(friends...)
	heal := s.cut(func(l *Link) bool {
		return slices.Contains(friends, l.from) || slices.Contains(friends, l.to) || l.from == x
	})
	sender := s.spare()
	rivals := s.rivals(sender, s.spare(), s.spare())
	sender.next = 1
	first, second := batchOf(rivals[0]), batchOf(rivals[1])
	s.showTo(second, slices.Concat(foes, s.Network.Byzantine)...)
	votes := s.showTo(first, friends...)
	if vote, ok := s.ask(s.wireTo(twin), first); ok {
		s.certify(first, append(votes, vote), sender, &rivals[1])
	}
	twin.kill()
	twin.remove("store")
	s.note(now(), s.name, x, since)
	resume()
	await(10*time.Second, func() bool {
		return slices.ContainsFunc([]Lineup{before, newestLineup()}, func(lineup Lineup) bool {
			again := batchUnder(lineup, rivals[1])
			_, certified := s.certify(again, s.showTo(again, append(foes, x)...), sender, nil)
			return certified
		})
	})
	heal(true)
	friendsBack()
	s.awaitReturn(x, s.name, 0)
	back()
}
