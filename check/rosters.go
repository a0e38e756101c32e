package main

// A roster moves a validator, as docs/rosters.md says, while every honest one is needed for each payment.

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

var rosterChecks = []Check{
	commands("D118/too-few", "too-few"),
	inTime("D118/opens", "roster"),
	comesBack("D120/moved", "roster-move"),
	inTime("D120/found", "found"),
	besideFault("D120/payments", func(f Fault) bool { return strings.HasPrefix(f.Kind, "roster") }),
}

// openRoster asks which roster is open. The command's Got is its number.
func (s *Scene) openRoster() Command {
	var c Command
	var shown struct{ Roster *uint64 }
	if !await(patience, func() bool {
		lines := s.lantern(&c, comeback, "roster", "status")
		return c.Exit == 0 && len(lines) > 0 && json.Unmarshal(lines[0], &shown) == nil && shown.Roster != nil
	}) {
		record.Wrong("D6/hung", "`lantern roster status` gave no roster: %+v", c)
		return c
	}
	c.Got = *shown.Roster
	return c
}

// approveRoster has a quorum of operators approve the draft, in this order, and says whether it opened.
func (s *Scene) approveRoster(operators []*Node) bool {
	at, before := now(), s.openRoster().Got
	approve := func(v *Node) { v.command("roster", "approve", s.Home.path("roster.json")) }

	// These are one too few for two whole turns, even if every liar that runs backs the draft.
	few := quorum - 1 - count(s.Network.Byzantine, (*Node).running)
	each(operators[:few], approve)
	s.hold("pay", 3*Time(*turnFlag)*time.Millisecond)
	early := s.openRoster()
	early.What, early.Want = "too-few", before
	record.Add(early)

	each(operators[few:], approve)
	opened := s.keepTrying("roster", func() (bool, string) {
		number := s.openRoster().Got
		return number == before+1, fmt.Sprint("roster ", number)
	})
	s.note(at, s.name, s.Home, nil)
	return opened
}

func (s *Scene) rosterMove() {
	x, address := s.x, remote(s.address())
	x.command("roster", "describe", "--endpoint", address)
	s.Home.command("roster", "draft", x.path("seat.json"))
	if !s.approveRoster(shuffled(s.rng, s.Honest)) {
		return
	}

	// For validators and gateways, its old address falls silent for good. The others go by peers.toml, so their relays follow it.
	s.restart(x, s.rng, nil, func() {
		s.cut(func(l *Link) bool {
			return l.to == x && slices.Contains(slices.Concat(s.Validators, s.Gateways), l.from)
		})
		x.write("validator.toml", "%s", strings.ReplaceAll(string(need(os.ReadFile(x.path("validator.toml")))), x.address(), address))
		x.moved.Store(&address)
	}, nothing)
	each(s.Gateways, func(g *Node) { s.PayAt(g, "found", s.sign(s.spare(), s.shop.Address, 1)) })
	s.hold("pay", s.lasts)
}
