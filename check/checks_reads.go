package main

// P8/undecided is excused by J21, whose proof needs votes that could be split. These checks hold a flagged read to all else.

import (
	"cmp"
	"slices"
)

// countsUnlessSplit: a flagged read counts an equivocator's certified transfer, unless its votes could then have been split.
func countsUnlessSplit(c *Case, test Test) {
	f, books, unanimous := c.facts(), c.whenCertified(), c.whenUnanimous()
	ofCheats, opened := map[Address][]Transfer{}, map[Address]bool{}
	for _, t := range f.inOrder {
		if f.cheats[t.Sender] {
			for _, a := range slices.Compact([]Address{t.Sender, t.Recipient}) {
				ofCheats[a] = append(ofCheats[a], t)
			}
		}
	}
	for t := range f.signed {
		opened[t.Sender] = opened[t.Sender] || t.Lane() > 0
	}

	undelivered := func(t Transfer, r Read) bool { return cmp.Or(f.delivered[t], never) > r.Begin }
	contested := func(t Transfer, r Read) bool {
		hasRival := slices.ContainsFunc(f.rivals[t.Slot], func(rival Transfer) bool { return rival != t && f.signed[rival] <= r.End })
		// A liar may claim the rival, and so look like an honest validator that has locked it.
		return hasRival && undelivered(t, r) && (cmp.Or(unanimous[t], never) > r.Begin || c.liarsMaySpeak(f.signed[t], r.End))
	}
	maySplit := func(t Transfer, r Read) bool {
		// An opening contests the lanes below it. The product may have signed one, or a rival, that the record lacks.
		return undelivered(t, r) && (opened[t.Sender] || c.Programs[t.Sender] != "" ||
			slices.ContainsFunc(ofCheats[t.Sender], func(earlier Transfer) bool {
				return earlier.Sender == t.Sender && earlier.Sequence <= t.Sequence && contested(earlier, r)
			}))
	}

	for _, r := range c.Reads {
		if !r.Undecided || f.tainted[r.Account] {
			continue
		}
		least := books.at(r.Account, r.Begin)
		for _, t := range ofCheats[r.Account] {
			if f.certified[t] > r.Begin || !maySplit(t, r) {
				continue
			}
			if t.Sender == r.Account {
				least.Next, least.Debited = least.Next-1, least.Debited-Total(t.Amount)
			}
			if t.Recipient == r.Account {
				least.Credited -= Total(t.Amount)
			}
		}
		test(least.atMost(r.Counters), "a flagged read of %v at %v gave %+v, but receipts whose votes were not split made %+v", r.Account, r.Begin, r.Counters, least)
	}
}

// whenUnanimous says when a receipt first showed that every honest validator had voted for a transfer.
func (c *Case) whenUnanimous() map[Transfer]Time {
	times := map[Transfer]Time{}
	for _, r := range c.Receipts {
		if count(r.Voters, c.honest) == validators-len(c.Byzantine) {
			earliest(times, r.Transfer, r.At)
		}
	}
	return times
}

func (c *Case) liarsMaySpeak(begin, end Time) bool {
	allAway := func(s State) bool { return len(s.Away)-count(s.Away, c.honest) == len(c.Byzantine) }
	return !c.Dark || timeWhile(c.States, begin, end, allAway) < end-begin
}

// spoilWithLateRival adds a flagged read that misses a payment whose sender signed twice only afterwards.
func spoilWithLateRival(h *History, _ *Case) {
	paid := Transfer{Slot{Address{1}, 0}, Payment{Recipient: Address{2}, Amount: 1}}
	h.Signed = append(h.Signed, Signed{Transfer: paid}, Signed{At: 4, Transfer: Transfer{Slot: paid.Slot}})
	h.Receipts = append(h.Receipts, Confirmed{At: 1, Proven: Proven{Transfer: paid}})
	h.Reads = append(h.Reads, Read{2, 3, paid.Recipient, Reading{Undecided: true}, nil})
}
