package main

// U60: what the check lets pass.

import (
	"testing"
	"time"
)

func TestAFlaggedReadMayMissOnlyWhatCouldBeSplit(t *testing.T) {
	split, everyone := []int{0, 1, 2, 5, 6}, []int{0, 1, 2, 3, 4}
	for name, play := range map[string]struct {
		rivalSlot    uint64
		rivalAt      Time
		voters       []int
		dark, broken bool
	}{
		"a rival in its slot":                {1, 1, split, true, false},
		"a rival in an earlier slot":         {0, 1, split, true, false},
		"a rival in a later slot":            {2, 1, split, true, true},
		"a rival after the read":             {1, 6, split, true, true},
		"a rival that only a liar can claim": {1, 1, everyone, false, false},
		"a rival that nobody can claim":      {1, 1, everyone, true, true},
	} {
		sender, shop := Address{1}, Address{2}
		first, paid := Transfer{Slot{sender, 0}, Payment{Amount: 1}}, Transfer{Slot{sender, 1}, Payment{Recipient: shop, Amount: 1}}
		next, rival := Transfer{Slot{sender, 2}, paid.Payment}, Transfer{Slot: Slot{sender, play.rivalSlot}}
		c := NewCase(&History{
			Setups:   []Setup{{Byzantine: []int{5, 6}, Dark: play.dark}},
			States:   []State{{0, []int{5, 6}}},
			Signed:   []Signed{{At: 1, Transfer: first}, {At: 1, Transfer: paid}, {At: 1, Transfer: next}, {At: play.rivalAt, Transfer: rival}},
			Receipts: []Confirmed{{2, "", Proven{first, 0, play.voters}}, {2, "", Proven{paid, 1, play.voters}}},
			Reads:    []Read{{3, 5, shop, Reading{Undecided: true}, nil}},
			Finals:   []Final{{At: 9}},
		})
		if breaks(c, "P8/unsplit") != play.broken {
			t.Errorf("with %s, P8/unsplit should say broken: %v", name, play.broken)
		}
		if breaks(c, "P8/stale") || breaks(c, "P8/published") {
			t.Errorf("with %s, another check objects", name)
		}
	}
}

func TestAnySubscriberThatKeptUpMayHaveNoGap(t *testing.T) {
	for _, name := range []string{"lazy", "sleepy", "payee", "many0"} {
		for gapAt, broken := range map[Time]bool{31 * time.Second: true, 40 * time.Second: false} {
			h := &History{Setups: []Setup{{}}}
			for second := range uint64(30) {
				h.Shown = append(h.Shown, Shown{At: Time(second+1) * time.Second, Follower: name, Transfer: &Transfer{Slot: Slot{Sequence: second}}})
			}
			h.Shown = append(h.Shown, Shown{At: gapAt, Follower: name})
			if breaks(NewCase(h), "D40/false-gap") != broken {
				t.Errorf("for a gap of %s at %v, it should say broken: %v", name, gapAt, broken)
			}
		}
	}
}
