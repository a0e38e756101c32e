package main

// A real gateway hangs, or loses its quorum, just as it is handed a wallet's transfer.

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Detour is how long after a gateway failed the wallet sent its transfer to another.
type Detour struct {
	At, Took Time
	Fault    string
}

// The documents say about half a second. A wallet that takes no pulses waits for five.
const detourLimit = 2 * time.Second

var pulseChecks = []Check{
	{"D122/left-late", func(c *Case, test Test) {
		for _, d := range c.Detours {
			test(d.Took <= detourLimit, "%+v", d)
		}
	}, func(h *History, c *Case) { h.Detours = append(h.Detours, Detour{Took: detourLimit + 1}) }},
}

// hungGateway harms the stranger's gateway, since that has no sibling to pay through.
func (s *Scene) hungGateway() {
	g := s.Gateways[2]
	harms := map[string]func() func(){"pause": g.pause, "cut": func() func() {
		heal := s.cut(func(l *Link) bool { return l.from == g })
		return func() { heal(true) }
	}}
	for _, fault := range []string{"pause", "cut"} {
		if !await(comeback, func() bool { return g.ready() && s.failUnderPayment(g, fault, harms[fault]) }) {
			record.Wrong("D6/hung", "in %v, no payment went to %v first", comeback, g)
		}
	}
}

// failUnderPayment says whether the wallet chose g. It need not, if a pulse made that seem far or ailing.
func (s *Scene) failUnderPayment(g *Node, fault string, harm func() (mend func())) bool {
	var first sync.Once
	var mend func()
	var at Time
	var copied atomic.Int64
	copied.Store(int64(never))
	other := proxyTo(s.Gateways[0])
	s.guestPays(s.lineUp(s.guest(), func(_ http.ResponseWriter, r *http.Request) bool {
		if carriesTransfers(r) {
			first.Do(func() { mend, at = harm(), now() })
			time.Sleep(20 * time.Millisecond) // A signal does not stop a process at once.
		}
		return false
	}, func(out http.ResponseWriter, r *http.Request) bool {
		if carriesTransfers(r) {
			first.Do(nothing)
			copied.CompareAndSwap(int64(never), int64(now()))
		}
		other.ServeHTTP(out, r)
		return true
	}))
	if first.Do(nothing); mend == nil {
		return false
	}
	record.Add(Detour{at, Time(copied.Load()) - at, fault})
	s.hold("pay", s.lasts)
	mend()
	s.note(at, fault, g, nil)
	return true
}
