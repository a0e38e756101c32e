package main

// What the judge infers when one of two rival runs settles, and no client has its receipts (Z80).

import (
	"slices"
	"testing"
)

// rivalRuns is a record in which a sender signs a run of 10s and a run of 11s, and the last reads show so many settled, for such a sum.
func rivalRuns(length, settled uint64, debited Total) *Case {
	sender, recipient := Address{1}, Address{2}
	reads := map[Address]Counters{sender: {Next: settled, Debited: debited}, recipient: {Credited: debited}}
	h := &History{Setups: []Setup{{}}, Finals: []Final{{Reads: reads}}}
	for i := range 2 * length {
		h.Signed = append(h.Signed, Signed{Transfer: Transfer{Slot{sender, i / 2}, Payment{Recipient: recipient, Amount: 10 + i%2}}})
	}
	return NewCase(h)
}

// inferred counts the transfers that the judge takes for certified, when the last read shows that one of two rival runs settled.
func inferred(length uint64) int {
	return len(rivalRuns(length, length, Total(11*length)).facts().certified)
}

func breaks(c *Case, name string) bool {
	return find(checks, func(check Check) bool { return check.name == name }).run(c).Broken > 0
}

func TestTheJudgeInfersWhichRivalRunSettled(t *testing.T) {
	if got := inferred(1); got != 1 {
		t.Fatalf("of two single rivals, it takes %d for certified", got)
	}
	if got := inferred(16); got != 16 {
		t.Fatalf("of two runs of 16, it takes %d for certified", got)
	}
	for _, c := range []*Case{rivalRuns(16, 16, 176), rivalRuns(16, 16, 160), rivalRuns(16, 5, 55)} {
		if breaks(c, "P6/frozen-funds") || breaks(c, "D8/paid-twice") || breaks(c, "P3/certified-twice") {
			t.Errorf("it objects to %v", c.final.Reads)
		}
	}
}

func TestItStillObjectsToASumThatNoSingleChoiceMakes(t *testing.T) {
	// Too little, too much, both runs, and a sum that many choices make.
	for _, debited := range []Total{159, 177, 336, 170} {
		if c := rivalRuns(16, 16, debited); !breaks(c, "P6/frozen-funds") || !breaks(c, "D8/paid-twice") {
			t.Errorf("it accepts %d", debited)
		}
	}
}

func TestItStillObjectsIfTheRunThatLostHasAReceipt(t *testing.T) {
	c := rivalRuns(16, 16, 176)
	c.Receipts = append(c.Receipts, Confirmed{Proven: Proven{Transfer: c.Signed[0].Transfer}})
	if !slices.ContainsFunc([]string{"P3/certified-twice", "P6/frozen-funds"}, func(name string) bool { return breaks(c, name) }) {
		t.Error("it accepts a ledger that has reversed a receipt")
	}
}
