package main

// The judge's own open bugs. Each test passes only while its bug is there, so whoever mends one must turn its test round.

import "testing"

func expectToFail(t *testing.T, held bool, bug string) {
	t.Helper()
	if held {
		t.Errorf("%s seems to be mended: require that here, and update its page and the README", bug)
	}
}

// inferred counts the transfers that the judge takes for certified, when the last read shows that one of two rival runs settled.
func inferred(length uint64) int {
	var sender Address
	h := &History{Setups: []Setup{{}}, Finals: []Final{{Reads: map[Address]Counters{sender: {Next: length, Debited: Total(11 * length)}}}}}
	for i := range 2 * length {
		h.Signed = append(h.Signed, Signed{Transfer: Transfer{Slot{sender, i / 2}, Payment{Amount: 10 + i%2}}})
	}
	return len(NewCase(h).facts().certified)
}

func TestTheJudgeInfersWhichRivalRunSettled(t *testing.T) {
	if got := inferred(1); got != 1 {
		t.Fatalf("of two single rivals, it takes %d for certified", got)
	}
	expectToFail(t, inferred(16) != 0, "Z80")
}
