package main

// Two processes with one key, which share no anchor. A sender has each of them vote, under the lineup that names it.

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

var twinChecks = []Check{comesBack("D142/twin-ends", "twin")}

var anchorSetting = regexp.MustCompile(`(?m)^anchor = .*\n`)

// twinOf copies the folder of a validator, which must not be running on it, for a process at other addresses.
func (s *Scene) twinOf(x *Node, settings func(string) string) *Node {
	twin := &Node{name: x.name + "-copy", dir: x.dir + "-copy", listen: s.address(), admin: s.address(), id: x.id, key: x.ownKey(), program: x.program}
	must(os.RemoveAll(twin.dir))
	x.copy(".", filepath.Join("..", twin.name))
	moved := strings.NewReplacer(x.address(), twin.listen, x.admin, twin.admin).Replace(string(need(os.ReadFile(x.path("validator.toml")))))
	twin.write("validator.toml", "%s", settings(moved))
	return twin
}

func (s *Scene) wireTo(twin *Node) *Wire {
	return &Wire{node: twin, own: s.wires[twin.id].own, from: s.wires[twin.id].from}
}

// twin starts a standby while the validator goes on. Unless that is to hear of it, no peer or gateway reaches the validator.
// The standby has an empty disk, or a copy of the store. Each rival has the votes of half the other honest validators.
func (s *Scene) twin() {
	x, before := s.x, newestLineup()
	others := shuffled(s.rng, without(s.Honest, x))
	friends, foes := others[:faulty:faulty], others[faulty:]
	back, at := s.Away(x), now()
	heal := s.cut(func(l *Link) bool { return s.name != "twin-heard" && (l.from == x || l.to == x) })

	resume := x.pause()
	time.Sleep(100 * time.Millisecond)
	twin := s.twinOf(x, func(settings string) string { return anchorSetting.ReplaceAllString(settings, "") })
	resume()
	twin.write("network/peers.toml", "validators = %s\n", list(s.Validators, (*Node).address))
	if twin.forgetBoot(); s.name != "twin-copy" {
		twin.remove("store")
	}
	twin.start()

	type contest struct {
		sender *Account
		rival  SignedTransfer
	}
	var contests []contest
	recipients := []*Account{s.spare(), s.spare()}
	splitVotes := func() {
		sender := s.spare()
		rivals := s.rivals(sender, recipients...)
		sender.next = 1
		s.showTo(batchOf(rivals[1]), slices.Concat(foes, s.Network.Byzantine)...)
		// Only this seat's life is out of date.
		lineup := newestLineup()
		lineup[x.id] = before[x.id]
		first := batchUnder(lineup, rivals[0])
		s.certify(first, s.showTo(first, append(friends, x)...), sender, &rivals[1])
		contests = append(contests, contest{sender, rivals[1]})
		time.Sleep(700 * time.Millisecond)
	}
	if !await(comeback, func() bool { splitVotes(); return twin.ready() }) {
		record.Wrong("D6/hung", "a standby for %v did not vote", x)
	}
	for range 4 {
		splitVotes()
	}
	wire := s.wireTo(twin)
	each(contests, func(c contest) {
		second := batchOf(c.rival)
		if vote, ok := s.ask(wire, second); ok {
			s.certify(second, append(s.showTo(second, foes...), vote), c.sender, nil)
		}
	})

	twin.kill()
	twin.remove("store")
	s.note(at, s.name, x, &at)
	heal(true)
	s.awaitReturn(x, s.name, 0)
	back()
}

// anchorChanged drops a validator's anchor, or gives it one if it has none, and then undoes that. Each takes a restart, and no command.
func (s *Scene) anchorChanged() {
	x := s.x
	first := string(need(os.ReadFile(x.path("validator.toml"))))
	other := anchorSetting.ReplaceAllString(first, "")
	if x.anchor == nil {
		other = "anchor = \"" + s.NewDatabase(x.name).url() + "\"\n" + other
	}
	for _, settings := range []string{other, first} {
		back := s.Away(x)
		s.restart(x, s.rng, nil, func() { x.write("validator.toml", "%s", settings) }, nothing)
		back()
	}
}
