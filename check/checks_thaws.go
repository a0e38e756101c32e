package main

// The promises of anchors and of thawing.

import (
	"slices"
	"strings"
)

var anchorChecks = []Check{
	comesBack("D102/reboot", "anchored-reboot"),
	{"D103/second-receipt", func(c *Case, test Test) {
		for _, f := range c.Faults {
			for _, r := range c.Receipts {
				// The validator then forgot a vote that is in a receipt, and the sender has a rival ready.
				if strings.HasPrefix(f.Kind, "anchored-old") && *f.LostSince < r.At && r.At < f.Until && len(c.facts().rivals[r.Slot]) > 1 && r.hasVoteOf(f.Node) {
					test(len(c.facts().doubled[r.Slot]) == 0, "after %s of %s, two are certified: %v", f.Kind, f.Node, c.facts().doubled[r.Slot])
				}
			}
		}
	}, func(h *History, c *Case) {
		spoilWithRival(h, c)
		h.Receipts[len(h.Receipts)-1].At, h.Receipts[len(h.Receipts)-1].Voters = 1, []int{validators}
		h.Faults = append(h.Faults, Fault{2, 2, "anchored-old", validatorName(validators), new(Time)})
	}},
	{"D104/vote-without-anchor", func(c *Case, test Test) {
		for _, f := range c.Faults {
			if !strings.HasPrefix(f.Kind, "anchor-killed") {
				continue
			}
			meanwhile := func(t Transfer, at Time) bool { return f.At < c.facts().signed[t] && at < f.Until }
			for _, r := range c.Receipts {
				if meanwhile(r.Transfer, r.At) {
					test(!r.hasVoteOf(f.Node), "%s voted for %v while its anchor was down", f.Node, r.Transfer)
				}
			}
			for _, v := range c.Votes {
				if meanwhile(v.Transfer, v.At) && validatorName(v.Voter) == f.Node {
					test(!v.Covered, "%s voted for %v while its anchor was down", f.Node, v.Transfer)
				}
			}
		}
	}, func(h *History, c *Case) {
		h.Faults = append(h.Faults, Fault{0, never, "anchor-killed", validatorName(h.Receipts[0].Voters[0]), nil})
	}},
	comesBack("D105/goes-on", "anchor-", "anchored-old"),
}

var thawChecks = []Check{
	inTime("D106/pays-again", "thawed-pay"),
	thawed("D107/held", func(look Thawed) bool { return look.highest() > 0 }, func(c *Case, look Thawed) bool {
		heaviest := max(look.Rivals[0].Amount, look.Rivals[1].Amount)
		return look.Held <= heaviest && look.Debited-look.Paid <= Total(heaviest+reserve)
	}, func(look *Thawed) { look.Debited += Total(look.Rivals[0].Amount + look.Rivals[1].Amount) }),
	thawed("D108/withheld-settles", wasDelivered, func(c *Case, look Thawed) bool {
		return look.LaneNext > look.Rivals[0].Sequence && look.Credited-look.Paid == Total(rich-look.Others-look.Rivals[0].Amount)
	}, func(look *Thawed) { look.LaneNext = 0 }),
	thawed("D108/taken-back", wasDelivered, func(c *Case, look Thawed) bool {
		return look.Held == 0 && look.Debited-look.Paid <= reserve
	}, func(look *Thawed) { look.Held = 1 }),
	thawed("D109/read", func(Thawed) bool { return true }, func(c *Case, look Thawed) bool {
		// Openings and refunds pay the account itself, so they cancel out.
		gone, spendable := rich-look.Others-uint64(look.Credited-look.Paid), uint64(look.Credited-look.Debited)
		whole := gone == 0
		if look.LaneNext > look.Rivals[0].Sequence {
			whole = slices.ContainsFunc(look.Rivals[:], func(t Transfer) bool { return c.isCertified(t) && t.Amount == gone })
		}
		return whole && look.Balance == spendable && look.Shown == spendable && uint64(look.Debited-look.Paid) == look.Held+look.highest()*reserve
	}, func(look *Thawed) { look.Shown++ }),
	inTime("D109/history", "thawed-history"),
	{"D110/held-is-pending", func(c *Case, test Test) {
		for _, r := range c.Repeated {
			right := r.Exit == 75 || r.Code == "unanswered" || r.asks() ||
				(r.Exit == 0 || r.Code == "receipt_expired") && c.isCertified(r.Own) || r.Code == "beaten" && c.isCertified(r.Other)
			test(right, "%+v, of %v against %v", r.Command, r.Own, r.Other)
		}
	}, func(h *History, c *Case) { h.Repeated = append(h.Repeated, Repeated{}) }},
	{"D110/may-be-held", func(c *Case, test Test) {
		for _, u := range c.Undated {
			if u.Held >= u.Amount {
				test(u.Code == "unsure", "%+v", u)
			}
		}
	}, func(h *History, c *Case) { h.Undated = append(h.Undated, Undated{}) }},
	inTime("D111/open-lane", "open-lane"),
	inTime("D112/call-off", "call-off"),
	{"D112/paid-after-all", func(c *Case, test Test) {
		for _, off := range c.CalledOff {
			test(!c.isCertified(off.Transfer), "%v was called off at %v, and is certified", off.Transfer, off.At)
		}
	}, func(h *History, c *Case) {
		h.CalledOff = append(h.CalledOff, CalledOff{Transfer: h.Receipts[0].Transfer})
	}},
}

func (r Confirmed) hasVoteOf(node string) bool {
	return slices.ContainsFunc(r.Voters, func(v int) bool { return validatorName(v) == node })
}

func (c *Case) isCertified(t Transfer) bool {
	_, certified := c.facts().certified[t]
	return certified
}

func wasDelivered(look Thawed) bool { return look.Delivered }

// thawed holds some of the looks at a contested account to a rule.
func thawed(name string, which func(Thawed) bool, right func(*Case, Thawed) bool, spoil func(*Thawed)) Check {
	return Check{name, func(c *Case, test Test) {
		for _, look := range c.Thawed {
			if which(look) {
				test(right(c, look), "%+v", look)
			}
		}
	}, func(h *History, c *Case) {
		look := find(h.Thawed, which)
		spoil(&look)
		h.Thawed = append(h.Thawed, look)
	}}
}
