package main

import "testing"

// A flagged read puts P8/undecided to the test, so its control must work with nothing more than that (Z5).
func TestTheCheckOfFlaggedReadsCanFailWithNoHiddenReceipt(t *testing.T) {
	c := NewCase(&History{Setups: []Setup{{}}, Finals: []Final{{At: 9}}, Reads: []Read{{Account: Address{9}, Reading: Reading{Undecided: true}}}})
	check := find(checks, func(check Check) bool { return check.name == "P8/undecided" })
	tally := check.run(c)
	if tally.Tested != 1 || tally.Broken != 0 || !check.canFail(c, tally) {
		t.Fatalf("it cannot fail, after %+v", tally)
	}
	check.spoil = func(*History, *Case) {}
	if check.canFail(c, tally) {
		t.Fatal("it fails with nothing spoilt")
	}
}
