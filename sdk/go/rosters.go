package lanternpay

// Following the rosters, which say whose keys hold the seats (docs/protocol.md, "Committees").

import (
	"errors"
	"math"
	"slices"
)

type Roster struct {
	Number      uint16
	Previous    Hash
	Protocol    uint32
	Descriptors []struct {
		Seat   uint16
		Member struct {
			Name string
			Key  Address
		}
		Endpoint, Extension string
		Signature           Signature
	}
}

type ProvedRoster struct {
	Roster     Roster
	Turn       uint64
	Step       string
	Committee  uint16 `json:",omitempty"`
	Signatures []struct {
		Signer    uint16
		Signature Signature
	}
}

// seating is who holds each seat, from the roster with this number on.
type seating struct {
	number uint16
	keys   []Address
}

// chain is what the rosters have said so far. Its seatings come newest first.
type chain struct {
	number   uint16
	id       Hash
	protocol uint32
	seatings []seating
}

var (
	ErrUnknownCommittee = errors.New("it is from a committee that no known roster has formed")
	ErrReplaced         = errors.New("it is from a committee whose keys have since changed")
)

// Committees gives the keys of every committee that it knows, by seat. The newest comes first.
func (n *Network) Committees() (all [][]Address) {
	for _, s := range n.chain.Load().seatings {
		all = append(all, slices.Clone(s.keys))
	}
	return all
}

func (n *Network) newest() seating { return n.chain.Load().seatings[0] }

// keysOf gives none for a committee that is not known.
func (n *Network) keysOf(number uint16) []Address {
	for _, s := range n.chain.Load().seatings {
		if s.number == number {
			return s.keys
		}
	}
	return nil
}

// MayAnswer says whether a committee's word on the present counts.
func (n *Network) MayAnswer(number uint16) error {
	if n.keysOf(number) == nil {
		return ErrUnknownCommittee
	} else if number != n.newest().number {
		return ErrReplaced
	}
	return nil
}

// Follow takes in the next open roster.
func (n *Network) Follow(p ProvedRoster) error {
	was, r, id := n.chain.Load(), p.Roster, Digest(11, p.Roster)
	if r.Number != was.number+1 || r.Previous != was.id || r.Protocol < was.protocol || p.Step != "open" || p.Committee != n.newest().number {
		return errors.New("it is not the next open roster, by the committee in office")
	}
	ballot := []any{p.Turn, uint8(2), id}
	if p.Committee != 0 {
		ballot = slices.Insert(ballot, 0, any(uint64(math.MaxUint64)), any(LineupID{Committee: p.Committee}))
	}
	for i, s := range p.Signatures {
		if i > 0 && s.Signer <= p.Signatures[i-1].Signer || !n.SignedBy(s.Signer, s.Signature, "lantern/ballot", ballot...) {
			return errors.New("a ballot is out of order, or not a member's")
		}
	}

	next, changed := seating{r.Number, slices.Clone(n.newest().keys)}, 0
	for _, d := range r.Descriptors {
		if int(d.Seat) < len(next.keys) && next.keys[d.Seat] == d.Member.Key {
			continue
		}
		hasSat := func(s seating) bool { return slices.Contains(s.keys, d.Member.Key) }
		if int(d.Seat) >= len(next.keys) || d.Member.Key.isWeak() || hasSat(next) || slices.ContainsFunc(was.seatings, hasSat) || was.protocol < 2 {
			return errors.New("a key cannot have that seat")
		}
		next.keys[d.Seat], changed = d.Member.Key, changed+1
	}
	if len(p.Signatures) < n.Quorum() || changed > len(next.keys)-n.Quorum() {
		return errors.New("too few have signed it, or it changes too many keys")
	}
	seatings := was.seatings
	if changed > 0 {
		seatings = append([]seating{next}, seatings...)
	}
	if !n.chain.CompareAndSwap(was, &chain{r.Number, id, r.Protocol, seatings}) {
		return errors.New("another roster was taken in meanwhile")
	}
	return nil
}
