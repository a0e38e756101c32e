package main

// Making lineups, by "Lives and lineups" in docs/protocol.md. A client that speaks to validators itself must name one.

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Lineup has a life for each seat. Their generations tell its committee.
type Lineup [validators]uint64

func (l Lineup) isZero() bool { return l == Lineup{} }

const generation = 1 << 56 // What a new key adds to its seat's lives.

// committees gives each committee's number, by its lowest lineup.
var committees sync.Map

func (l Lineup) committee() uint16 {
	for seat := range l {
		l[seat] -= l[seat] % generation
	}
	if number, ok := committees.Load(l); ok {
		return number.(uint16)
	}
	return 0
}

// reseat begins a generation for each seat whose key this committee has changed.
func reseat(committee uint16, before, after []Address) {
	claims.Lock()
	defer claims.Unlock()
	var lowest Lineup
	for seat, life := range claims.highest {
		if lowest[seat] = life - life%generation; before[seat] != after[seat] {
			lowest[seat] += generation
			claims.highest[seat] = lowest[seat]
		}
	}
	committees.Store(lowest, committee)
}

func (l Lineup) bytes() []byte {
	if l.isZero() {
		return borsh(uint16(0), uint16(0))
	}
	out := borsh(uint16(len(l)), l.committee())
	for _, life := range l {
		out = append(out, borsh(life)...)
	}
	return out
}

// marked is what a request has before its signatures, or its queries.
func (l Lineup) marked() []byte {
	if l.isZero() {
		return nil
	}
	return append(borsh(uint32(math.MaxUint32)), l.bytes()...)
}

// hashWith is a seal, or a read's id, which have one tag under the zero lineup and another under any other.
func (l Lineup) hashWith(plain, named uint8, content []byte) Hash {
	if l.isZero() {
		return Hash(digest(append([]byte{plain}, content...)))
	}
	id := digest(append([]byte{12}, l.bytes()...))
	return Hash(digest(append(append([]byte{named}, id...), content...)))
}

// claims is the highest claim that any validator has shown for each seat.
var claims struct {
	sync.Mutex
	highest   Lineup
	committee atomic.Pointer[Committee] // It is set once version 2 is open.
}

func newestLineup() Lineup {
	claims.Lock()
	defer claims.Unlock()
	return claims.highest
}

// learnClaims takes a validator's reply Claims.
func learnClaims(reply []byte) {
	var shown []struct {
		Signer    uint16
		Life      uint64
		Signature Signature
	}
	c := claims.committee.Load()
	if _, err := unborsh(reply[1:], &shown); err != nil || c == nil {
		return
	}
	for _, claim := range shown {
		if c.SignedBy(claim.Signer, claim.Signature, "lantern/life", claim.Life) {
			claims.Lock()
			if highest := &claims.highest[claim.Signer]; claim.Life/generation == *highest/generation {
				*highest = max(*highest, claim.Life)
			}
			claims.Unlock()
		}
	}
}

// followClaims asks each honest validator for claims.
func (t *Town) followClaims() {
	claims.committee.Store(t.Committee)
	for _, v := range t.Honest {
		wire := &Wire{node: v, own: t.wires[v.id].own, from: "127.0.0.69"}
		go func() {
			for ; ; time.Sleep(500 * time.Millisecond) {
				wire.Ask(0, append(append([]byte{44}, newestLineup().bytes()...), 0))
			}
		}()
	}
}
