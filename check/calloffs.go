package main

// A payout's call-off: one unit from the hot account to itself, which must be on the ledger before `cancelled` is said.

import (
	"context"
	"fmt"
	"slices"
	"time"
)

var callOffChecks = []Check{
	{"D65/no-call-off", func(c *Case, test Test) {
		named := map[string]bool{}
		for _, t := range c.facts().toHot {
			if t.Sender == t.Recipient && t.Amount == 1 {
				named[payoutNamedBy(t.Reference)] = true
			}
		}
		for id, life := range c.lives("payout", "refund") {
			if slices.ContainsFunc(life, says("cancelled")) {
				test(named[id], "%+v, and no certified transfer calls it off", life[len(life)-1])
			}
		}
	}, func(h *History, _ *Case) {
		h.Documents = append(h.Documents, Document{Kind: "payout", Status: "cancelled"})
	}},
	{"D65/cancelling-undone", func(c *Case, test Test) {
		for _, life := range c.lives("payout", "refund") {
			i := slices.IndexFunc(life, says("cancelling"))
			for _, d := range life[i+1:] {
				if i >= 0 && d.Asked >= life[i].At && c.lost(merchant, life[i].Asked, life[i].At, d.At) == nil {
					test(d.Status == "cancelling" || d.Status == "cancelled", "%+v, and later %+v", life[i], d)
				}
			}
		}
	}, func(h *History, _ *Case) {
		const at = 24 * time.Hour
		h.Documents = append(h.Documents, Document{at, at, "payout", "", "", "cancelling", 0}, Document{at, at, "payout", "", "", "signed", 0})
	}},
	commands("D65/cancelled-early", "cancel-in-outage"),
	inTime("D65/stays-cancelling", "call-off-lands"),
}

func says(status string) func(Document) bool {
	return func(d Document) bool { return d.Status == status }
}

// payoutNamedBy gives the id of a call-off's payout. After four bytes, each is the other's complement.
func payoutNamedBy(reference Bytes16) string {
	for i := 4; i < len(reference); i++ {
		reference[i] = ^reference[i]
	}
	return fmt.Sprintf("%x", reference)
}

// cancelInOutage cancels payouts while no honest validator runs, and kills the service. Nobody asks a second time.
func (s *Scene) cancelInOutage() {
	e, payouts := s.exchange, []*Request{}
	for range 8 {
		payout := newRequest("payout", "payouts", map[string]any{"recipient": e.payee.Address})
		if payout.body["amount"] = unaffordable; e.send(payout).ID != "" {
			payouts = append(payouts, payout)
		}
	}
	back, at := s.Away(s.Honest...), now()
	each(s.Honest, (*Node).kill)
	each(payouts, func(r *Request) {
		ctx, stop := context.WithTimeout(context.Background(), patience)
		defer stop()
		c := Command{Begin: now(), What: "cancel-in-outage", Want: 503}
		reply := e.request(ctx, e.Merchant.url()+"/v1/payouts/"+r.id+"/cancel", map[string]any{}, "Authorization", "Bearer "+e.key)
		if c.End, c.Said = now(), string(reply.Body); reply.Code == "cancelling" {
			c.Got = uint64(reply.Status)
			e.heard(r, Document{c.Begin, c.End, r.Kind, r.Key, r.id, reply.Code, 0})
		}
		record.Add(c)
	})
	killed := now()
	s.Merchant.kill()
	s.note(killed, "kill", s.Merchant, nil)
	s.Merchant.start()
	for _, v := range s.Honest {
		s.note(at, s.name, v, nil)
		v.start()
	}
	back()
	each(payouts, func(r *Request) {
		s.keepTrying("call-off-lands", func() (bool, string) {
			status := e.lookUp(r).Status
			return status == "cancelled", status
		})
	})
}
