package main

import "testing"

func TestTheRowsOfAThawedAccountAddUpToItsReceipts(t *testing.T) {
	// Of 1,000 it paid 100, opened a lane at a base of 135, and paid 1 to itself and 50 to another.
	closed, highest := Holding{1, 35, 100}, Holding{laneLength + 2, 815, 186}
	if got, want := (Holding{}).with(closed).with(highest), (Holding{3, 850, 151}); got != want {
		t.Fatalf("it holds %+v, and not %+v", got, want)
	}
}

func TestASlotHasSettledOnlyByItsOwnLane(t *testing.T) {
	a := Address{1}
	final := Final{Reads: map[Address]Counters{a: {Next: 4}}, Lanes: map[Address][]uint64{a: {1, 3}}}
	for sequence, want := range map[uint64]bool{0: true, 1: false, laneLength + 2: true, laneLength + 3: false, 2 * laneLength: false} {
		if final.settled(Slot{a, sequence}) != want {
			t.Errorf("sequence %d should have settled: %v", sequence, want)
		}
	}
}
