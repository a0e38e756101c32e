package main

// Lanes, as docs/protocol.md has them: an account that has thawed has several orders of slots.

import (
	"context"
	"errors"
	"strings"
	"sync"

	"lanternpay"
)

const laneLength, laneCountersSize = lanternpay.LaneLength, 97

type (
	LaneQuery struct {
		Query
		Lane uint16 `json:"lane"`
	}
	LaneCounters struct {
		LaneNext                uint64 `json:"lane_next"`
		LaneBalance             uint64 `json:"lane_balance,string"`
		LaneDebited             Wide   `json:"lane_debited"`
		Next                    uint64
		Credited, Debited, Paid Wide
		Held                    uint64 `json:"held,string"`
		Undecided               bool
	}
	LaneProof = ProofOf[LaneCounters]
	// LaneReading is what the proof of a read that names a lane comes to.
	LaneReading struct {
		LaneNext, Next          uint64
		Credited, Debited, Paid Total
		Held                    uint64
	}
)

func (r LaneReading) highest() uint64 { return r.Next / laneLength }

func (c *Committee) VerifyLaneRead(q LaneQuery, p LaneProof) (LaneReading, error) {
	if len(p.Witnesses) < quorum {
		return LaneReading{}, errors.New("too few witnesses")
	}
	if err := c.MayAnswer(p.Committee); err != nil {
		return LaneReading{}, err
	}
	var laneNext, next, held []uint64
	var credited, debited, paid []Total
	for i, w := range p.Witnesses {
		own := w.Counters
		if i > 0 && w.Signer <= p.Witnesses[i-1].Signer || max(own.Next, own.LaneNext) >= 1<<53 {
			return LaneReading{}, errors.New("malformed witnesses")
		}
		root, ok := climb(hash(0, q, own), p.Leaf, uint32(p.Leaves), w.Path)
		if !ok || !c.SignedBy(w.Signer, w.Signature, "lantern/lanes", p.Leaves, p.Committee, root) {
			return LaneReading{}, errors.New("a witness did not sign this")
		}
		laneNext, next, held = append(laneNext, own.LaneNext), append(next, own.Next), append(held, own.Held)
		credited, debited, paid = append(credited, own.Credited.clamp()), append(debited, own.Debited.clamp()), append(paid, own.Paid.clamp())
	}
	return LaneReading{median(laneNext), median(next), max(median(credited), median(debited)), median(debited), median(paid), median(held)}, nil
}

// ReadLane makes a quorum read that names a lane.
func (c *Client) ReadLane(account Address, lane uint64) (result LaneReading, ok bool) {
	var once sync.Once
	query := LaneQuery{newQuery(account), uint16(lane)}
	ok = c.persist("read", nil, int(query.Nonce[0]), func(ctx context.Context, g *Node) string {
		reply := c.call(ctx, "read", nil, g, "/v1/reads/lane", query, formFor(query.Query)...)
		proof, ok := proofIn[LaneCounters](reply, laneCountersSize)
		if !ok {
			return strings.Replace(reply.Code, "ok", "wrong", 1)
		}
		var reading LaneReading
		err := c.verified(func() (err error) { reading, err = c.VerifyLaneRead(query, proof); return err })
		if err == errReplaced {
			return "replaced"
		} else if err != nil {
			record.Wrong("P1/bad-receipt", "%v gave a lane's proof that fails: %v: %+v", g, err, proof)
			return "wrong"
		}
		once.Do(func() { result = reading })
		return "ok"
	})
	return result, ok
}

// ReadLanes reads an account at rest. Its counters are sums over all lanes, as receipts make them. It also counts each lane's settled slots.
func (c *Client) ReadLanes(account Address) (sums Counters, settled []uint64, ok bool) {
	for lane, highest := uint64(0), uint64(0); lane <= highest; lane++ {
		r, ok := c.ReadLane(account, lane)
		if !ok {
			return sums, nil, false
		}
		highest, settled = r.highest(), append(settled, r.LaneNext-lane*laneLength)
		sums = Counters{sums.Next + settled[lane], r.Credited, r.Paid}
	}
	return sums, settled, true
}

// with adds a later lane's row to an account's earlier ones. Only the highest row knows all that was ever credited.
func (h Holding) with(row Holding) Holding {
	return Holding{h.Next + row.Next%laneLength, h.Balance + row.Balance, row.Debited - h.Balance}
}

// lanes counts the settled slots in each of an account's lanes.
func (f Final) lanes(a Address) []uint64 {
	if settled, ok := f.Lanes[a]; ok {
		return settled
	}
	return []uint64{f.Reads[a].Next}
}

func (f Final) settled(s Slot) bool {
	lanes := f.lanes(s.Sender)
	return s.Lane() < uint64(len(lanes)) && s.Count() < lanes[s.Lane()]
}
