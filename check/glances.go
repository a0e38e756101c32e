package main

// Paying with no read. A wallet then takes one gateway's word that no other copy of its key has paid.

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
)

// falseGlance has a copy of a folder pay two ids. A gateway hides that from the first, which then pays either, or a new one.
// It may be beaten once. Each id must be paid once, and success must be true.
func (s *Scene) falseGlance() {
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
	pay := func(i Intent, wallet string) []string {
		return append([]string{"pay", s.payee.String(), money(i.Amount), "--id", i.Key, "--wallet", wallet}, gateways...)
	}
	for round := range 3 {
		for range 17 { // After 16 slots of its own, a folder takes itself to be alone.
			s.guestPays(gateways)
		}
		reading, _ := s.Read(s.guest())
		s.Home.copy("lost", "lost-copy")
		var ids []Intent
		for i := range 3 {
			if ids = append(ids, intend("wallet", fmt.Sprint(s.name, now()))); i < 2 {
				s.insist(s.rng, "wallet", ids[i].Key, pay(ids[i], "lost-copy")...)
			}
		}
		told.Store(reading.Next)
		c := Command{What: s.name, Key: ids[round].Key}
		if s.lantern(&c, comeback, pay(ids[round], "lost")...); c.Code == "beaten" {
			c.Key = "" // With two copies, D46 does not apply.
		}
		record.Add(c)
		s.insist(s.rng, "wallet", ids[round].Key, pay(ids[round], "lost")...)
		told.Store(0)
	}
	record.Add(Command{Begin: now(), End: now(), What: "glanced", Want: 1, Got: min(1, lies.Load())})
}
