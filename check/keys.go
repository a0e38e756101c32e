package main

// Rosters give seats new keys, as docs/rosters.md says, while validators fail and every client follows by itself.

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

var keyActs = []Act{
	{"new-key", 2, false, (*Scene).newKey},
	{"new-key-wiped", 2, false, (*Scene).newKey},
	{"new-key-blackout", 2, true, (*Scene).newKey},
	{"new-key-and-liars", 1, false, (*Scene).newKey},
}

var keyChecks = []Check{
	inTime("D180/opens", "new-committee", "roster-approve", "roster-fetch"),
	comesBack("D180/recovers", "new-key"),
	besideFault("D180/payments", isKeyChange),
	onItsFace("D180/retired-key", keyChanges),
	onItsFace("D180/old-client", keyChanges),
}

func isKeyChange(f Fault) bool { return strings.HasPrefix(f.Kind, "new-key") }
func keyChanges(c *Case) int   { return count(c.Faults, isKeyChange) }

func (c *Case) keyChangeBegan(by Time) bool {
	return slices.ContainsFunc(c.Faults, func(f Fault) bool { return isKeyChange(f) && f.At < by })
}

// seatKey holds a seat from the committee with this number on.
type seatKey struct {
	since uint16
	*Account
}

// keyIn is the validator's key in a committee.
func (n *Node) keyIn(committee uint16) *Account {
	key := n.key
	if later := n.laterKeys.Load(); later != nil {
		for _, it := range *later {
			if it.since <= committee {
				key = it.Account
			}
		}
	}
	return key
}

// ownKey is the one that the validator's process runs with.
func (n *Node) ownKey() *Account { return n.keyIn(uint16(n.keyedFor.Load())) }

// learnRosters asks every gateway for the open rosters that follow the known ones.
func (c *Client) learnRosters() {
	each(c.Gateways, func(g *Node) {
		var list struct{ Rosters []ProvedRoster }
		c.request(briefly(), fmt.Sprint(g.url(), "/v1/rosters?after=", c.rosters.Load()), nil).into(&list)
		c.following.Lock()
		defer c.following.Unlock()
		for _, open := range list.Rosters {
			if uint32(open.Roster.Number) <= c.rosters.Load() {
				continue
			}
			before := c.Committees()[0]
			if err := c.Committee.Follow(open); err != nil {
				record.Wrong("P1/bad-receipt", "%v gave a roster that fails: %v: %+v", g, err, open)
				return
			}
			if c.rosters.Store(uint32(open.Roster.Number)); !slices.Equal(before, c.Committees()[0]) {
				reseat(open.Roster.Number, before, c.Committees()[0])
				c.newest.Store(uint32(open.Roster.Number))
			}
		}
	})
}

// verified verifies a proof again once the rosters have come, if it names a committee that is not known.
func (c *Client) verified(verify func() error) error {
	err := verify()
	for begin := now(); errors.Is(err, errUnknownCommittee) && now() < begin+patience; time.Sleep(20 * time.Millisecond) {
		c.learnRosters()
		err = verify()
	}
	return err
}

// stating adds the newest known committee to a gateway's URL, once a key has changed.
func (c *Client) stating(url string) string {
	newest := c.newest.Load()
	if newest == 0 || !slices.ContainsFunc(c.Gateways, func(g *Node) bool { return strings.HasPrefix(url, g.url()+"/") }) {
		return url
	}
	joint := "?"
	if strings.Contains(url, "?") {
		joint = "&"
	}
	return fmt.Sprint(url, joint, "committee=", newest)
}

// heed fetches the rosters if a gateway has said that the committee has changed.
func (c *Client) heed(response *http.Response) {
	if response != nil && response.StatusCode == http.StatusUpgradeRequired {
		c.learnRosters()
	}
}

const retiredSays = "to another key"

var seedInKeyFile = regexp.MustCompile(`seed = "([0-9a-f]{64})"`)

// describeNewKey has the operator make a key for the committee that the next roster forms.
func (v *Node) describeNewKey(committee uint16) {
	v.command("roster", "describe", "--new-key", "new.key")
	seed := seedInKeyFile.FindSubmatch(need(os.ReadFile(v.path("new.key"))))[1]
	later := []seatKey{{committee, accountOf(need(hex.DecodeString(string(seed))))}}
	if earlier := v.laterKeys.Load(); earlier != nil {
		later = slices.Concat(*earlier, later)
	}
	v.laterKeys.Store(&later)
}

// insistOn repeats an operator's command, which fails while too few validators answer it.
func (s *Scene) insistOn(what string, n *Node, args ...string) bool {
	return s.keepTrying(what, func() (bool, string) {
		said, err := n.cmd(n.binary(), args...).CombinedOutput()
		return err == nil, fmt.Sprintf("%.300s", said)
	})
}

// newKey replaces an honest validator's key, and in one act a misbehaving one's too. A trap is set under the old committee,
// and sprung under the new. As the roster opens, another validator is killed, or everything is. The newcomer is killed as it recovers.
func (s *Scene) newKey() {
	x, seats, number := s.x, []*Node{s.x}, uint16(s.openRoster().Got+1)
	if s.name == "new-key-and-liars" {
		seats = append(seats, s.Network.Byzantine[0])
	}
	draft := []string{"roster", "draft"}
	for _, v := range seats {
		s.insistOn("roster-fetch", v, "roster", "fetch")
		v.describeNewKey(number)
		draft = append(draft, v.path("seat.json"))
	}
	s.Home.remove("roster.json")
	s.Home.command(draft...)

	spring, retired, at := s.SetTrap(s.rng, x), newestLineup(), now()
	back := s.Away(x)
	x.mayStop(retiredSays)
	each(s.Honest, func(v *Node) { s.insistOn("roster-approve", v, "roster", "approve", s.Home.path("roster.json")) })
	time.Sleep(between(s.rng, 0, Time(*turnFlag)*time.Millisecond))
	if s.name == "new-key-blackout" {
		s.Blackout(time.Second, nothing, x)
		x.mayStop(retiredSays)
		x.start()
	} else {
		returned, killed := s.Away(s.y), now()
		s.y.kill()
		time.Sleep(s.lasts)
		s.note(killed, "kill", s.y, nil)
		s.y.start()
		returned()
	}
	if !s.keepTrying("new-committee", func() (bool, string) {
		open := s.openRoster().Got
		return open == uint64(number), fmt.Sprint("roster ", open)
	}) {
		back()
		return
	}
	s.hold("pay", s.lasts) // The old keys run on meanwhile.

	for _, v := range append(seats, s.Home) {
		s.insistOn("roster-fetch", v, "roster", "fetch")
	}
	s.saved.Store(uint32(number))
	for _, v := range seats {
		v.kill()
		must(os.Rename(v.path("new.key"), v.path("validator.key")))
		if v.keyedFor.Store(uint32(number)); s.name == "new-key-wiped" {
			v.remove("store")
		}
		v.start()
	}
	time.Sleep(between(s.rng, 0, 2*time.Second))
	x.kill()
	s.note(at, s.name, x, new(Time))
	x.start()
	s.tasks.Go(spring)
	s.awaitReturn(x, s.name, 0)
	back()
	s.tryRetiredKey(retired)
	s.tryOldClient()
}

// tryRetiredKey has the liars, who now hold the retired key too, seek a receipt from the old committee for a new transfer.
func (s *Scene) tryRetiredKey(retired Lineup) {
	sender := s.spare()
	b := batchUnder(retired, s.sign(sender, s.shop.Address, 1))
	leaked := s.SignVote(s.x.id, s.x.keyIn(b.Committee).key, b.Header)
	if r, ok := s.certify(b, append(s.showTo(b, without(s.Honest, s.x)...), leaked), sender, nil); ok {
		record.Wrong("D180/retired-key", "the old committee certified %v, with the retired key of %v", r.Inclusion.Transfer, s.x)
	}
}

// tryOldClient sends a transfer, and names no committee. It is not recorded as signed, so no ledger may ever hold it.
func (s *Scene) tryOldClient() {
	old, a := NewClient(&Network{Committee: NewCommittee(s.Genesis)}, "127.0.0.1"), s.spare()
	signed := s.Sign(a.key, Transfer{Slot{a.Address, 0}, Payment{Recipient: s.shop.Address, Amount: 1}})
	each(s.Gateways, func(g *Node) {
		// One that was cut off may not know yet, so it must first give a receipt of the new committee.
		if !s.PayAt(g, "found", s.sign(s.spare(), s.shop.Address, 1)) {
			return
		}
		if reply := old.request(briefly(), g.url()+"/v1/transfers", signed); reply.Code != "unreachable" && reply.Status != http.StatusUpgradeRequired {
			record.Wrong("D180/old-client", "%v answered %d to a client that named no committee", g, reply.Status)
		}
	})
}
