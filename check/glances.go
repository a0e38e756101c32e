package main

// Paying with no read. A wallet then takes one gateway's word that no other copy of its key has paid.

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
)

// falseGlance has a copy of an outbox pay twice. A gateway hides that from the first, which then pays the first id, the second,
// a new one, or the same sum with none. It may be beaten once. The ledger must hold just what they were told was paid.
func (s *Scene) falseGlance() {
	if *sdkFlag == "" {
		must(errors.New("false-glance needs -typescript, since the lantern command always reads"))
	}
	var told, lies atomic.Uint64
	gateways := s.lineUp(s.guest(), func(out http.ResponseWriter, r *http.Request) bool {
		glances := strings.HasSuffix(r.URL.Path, "/next") && told.Load() > 0
		if glances {
			lies.Add(1)
			out.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(out, `{"next":%d,"locked":false}`, told.Load())
		}
		return glances
	})
	s.Home.write("copy.phrase", "%s", s.phrases["lost"])
	for round := range 4 {
		for range 17 { // After 16 slots of its own, a wallet takes itself to be alone.
			s.guestPays(gateways)
		}
		var paid uint64
		ids := map[string]bool{}
		pay := func(i Intent, wallet string) bool {
			c := Command{What: s.name}
			s.lantern(&c, comeback, s.inEitherSDK(gateways, "pay", s.payee.String(), money(i.Amount), "--id", i.Key, "--wallet", wallet)...)
			if record.Add(c); c.Exit == 0 && (i.Key == "" || !ids[i.Key]) {
				paid, ids[i.Key] = paid+1, true
			}
			return c.Exit == 0
		}
		payments := []Intent{{Amount: 7}, {Amount: 7}, {}, {Amount: 7}}
		for i := 0; i < 3 && round < 3; i++ {
			payments[i] = intend("wallet", fmt.Sprint(s.name, round, i))
		}
		before, _ := s.Read(s.guest())
		s.Home.copy("lost.outbox", "copy.outbox")
		pay(payments[0], "copy")
		pay(payments[1], "copy")
		told.Store(before.Next)
		_ = pay(payments[round], "lost") || pay(payments[round], "lost")
		told.Store(0)
		after, _ := s.Read(s.guest())
		record.Add(Command{Begin: now(), End: now(), What: "paid-on-a-glance", Want: paid, Got: after.Next - before.Next})
	}
	record.Add(Command{Begin: now(), End: now(), What: "glanced", Want: 1, Got: min(1, lies.Load())})
}
