package main

import (
	"sync"
)

// surge has thousands of senders pay at once through the listed gateways, so that batches are large, and are vouched for.
// In each round a few give each gateway a different transfer. A validator that every payment needs is killed, and another paused.
func (s *Scene) surge() {
	var faults sync.WaitGroup
	rng, senders := fork(s.rng), s.surging
	for round := range 16 {
		var honest, rivals [2][]SignedTransfer
		for _, a := range senders[:8] {
			for g := range rivals {
				rivals[g] = append(rivals[g], s.draft(a, a.next, Payment{Recipient: s.Forger.Address, Amount: reserve + uint64(g)}))
			}
		}
		senders = senders[8:]
		for i, a := range senders {
			honest[i%2] = append(honest[i%2], s.sign(a, pick(rng, senders).Address, 1+rng.Uint64N(100)))
		}
		if round == 4 {
			faults.Go(s.killOne)
		} else if round == 10 {
			faults.Wait()
			s.x = s.y
			faults.Go(s.pause)
		}
		each([]int{0, 1}, func(g int) {
			s.tasks.Go(func() { s.hostile.Stream(briefly(), "rival", s.Gateways[g], rivals[g], func(Slot, string) {}) })
			s.PayAll(honest[g], g+gateways-1)
		})
	}
	faults.Wait()
	s.surging = senders
}
