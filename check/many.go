package main

// A backend that works in bulk: reads of many accounts, one feed for several, and withdrawals in batches.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

type (
	ManyQuery struct {
		Nonce    Bytes16   `json:"nonce"`
		Accounts []Address `json:"accounts"`
	}
	ManyProof struct {
		ReadPlace
		Counters  []Witnessed
		Witnesses []struct {
			Signer  uint16
			Changes []struct {
				Index    uint16
				Counters Witnessed
			}
			Edges     []Hash
			Signature Signature
		}
	}
)

// Each balance and payout is also recorded as a lone one is, so the checks of those apply.
var manyChecks = []Check{
	onItsFace("D143/bad-proof", func(c *Case) int { return count(c.Waits, is("read-many")) }),
	inTime("D143/slow-read", "read-many"),
	{"D145/malformed-batch", func(c *Case, test Test) {
		paid := c.paid()
		for _, i := range c.Intents {
			if i.Kind == "beside-malformed" {
				test(len(paid[i.Amount]) == 0, "%s was in a malformed batch, and was paid by %v", i.Key, paid[i.Amount])
			}
		}
	}, func(h *History, c *Case) {
		for amount := range c.paid() {
			h.Intents = append(h.Intents, Intent{Kind: "beside-malformed", Amount: amount})
		}
	}},
	onItsFace("D145/wrong-rows", func(c *Case) int { return count(c.Waits, func(w Wait) bool { return w.Last == "batch" }) }),
}

// climbStretch finds the root above neighbouring leaves.
func climbStretch(level []Hash, index, leaves uint32, edges []Hash) (root Hash, ok bool) {
	if uint64(index)+uint64(len(level)) > uint64(leaves) {
		return root, false
	}
	for ; leaves > 1; index, leaves = index/2, leaves-leaves/2 {
		end := index + uint32(len(level))
		before, after := int(index%2), 0
		if end%2 == 1 && end < leaves {
			after = 1
		}
		if len(edges) < before+after {
			return root, false
		}
		level, edges = parents(slices.Concat(edges[:before], level, edges[before:before+after])), edges[before+after:]
	}
	return level[0], len(edges) == 0
}

// VerifyMany returns each account's witnesses.
func (c *Committee) VerifyMany(q ManyQuery, p ManyProof) ([][]Witness, error) {
	if len(p.Witnesses) < quorum || len(p.Counters) != len(q.Accounts) {
		return nil, errors.New("too few witnesses, or the wrong number of counters")
	}
	if err := c.MayAnswer(p.Committee); err != nil {
		return nil, err
	}
	var edges []Hash
	counters, signers, witnesses := slices.Clone(p.Counters), map[uint16]bool{}, make([][]Witness, len(q.Accounts))
	for _, w := range p.Witnesses {
		for i, change := range w.Changes {
			if int(change.Index) >= len(counters) || i > 0 && change.Index <= w.Changes[i-1].Index {
				return nil, errors.New("malformed changes")
			}
			counters[change.Index] = change.Counters
		}
		if w.Edges != nil {
			edges = w.Edges
		}
		var level []Hash
		for i, account := range q.Accounts {
			level = append(level, hash(0, Query{q.Nonce, account}, counters[i]))
			witnesses[i] = append(witnesses[i], Witness{Signer: w.Signer, Counters: counters[i]})
		}
		root, ok := climbStretch(level, p.Leaf, uint32(p.Leaves), edges)
		if !ok || signers[w.Signer] || !c.SignedBy(w.Signer, w.Signature, "lantern/readout", p.Leaves, p.Committee, root) {
			return nil, errors.New("a witness is repeated, or did not sign this")
		}
		signers[w.Signer] = true
	}
	return witnesses, nil
}

// lookAtMany reads some busy accounts, and the recipient of a hidden receipt. Sometimes unopened ones fill the request.
func (t *Town) lookAtMany(rng *rand.Rand) bool {
	q, unopened := ManyQuery{Nonce: newQuery(Address{}).Nonce}, map[Address]bool{}
	busy := shuffled(rng, slices.Concat([]*Account{t.shop, t.crowded}, t.payers, t.staked, pick(rng, t.rings)))
	for _, a := range busy[:1+rng.IntN(len(busy))] {
		q.Accounts = append(q.Accounts, a.Address)
	}
	t.mu.Lock()
	if n := len(t.hidden); n > 0 && rng.IntN(4) == 0 {
		q.Accounts = append(q.Accounts, t.hidden[n-1].Inclusion.Transfer.Recipient)
	}
	t.mu.Unlock()
	for fill := rng.IntN(10) == 0; fill && len(q.Accounts) < 1024; {
		a := NewAccount(rng).Address
		q.Accounts, unopened[a] = append(q.Accounts, a), true
	}
	q.Accounts = shuffled(rng, q.Accounts)
	begin := now()
	t.persist("read-many", nil, int(q.Nonce[0]), func(ctx context.Context, g *Node) string {
		var proof ManyProof
		if reply := t.call(ctx, "read-many", nil, g, "/v1/reads/many", q); !reply.into(&proof) {
			return strings.Replace(reply.Code, "ok", "wrong", 1)
		}
		end := now()
		var witnesses [][]Witness
		err := t.verified(func() (err error) { witnesses, err = t.VerifyMany(q, proof); return err })
		if err == errReplaced {
			return "replaced"
		} else if err != nil {
			record.Wrong("D143/bad-proof", "%v gave a proof that fails: %v: %+v", g, err, proof)
			return "wrong"
		}
		for i, a := range q.Accounts {
			if reading := readingOf(witnesses[i]); !unopened[a] || reading != (Reading{}) {
				record.Add(Read{begin, end, a, reading, t.leastHonest(reading, witnesses[i])})
			}
		}
		return "ok"
	})
	return true
}

// SubscribeToMany is Subscribe with one feed, and one cursor, for several accounts.
func (t *Town) SubscribeToMany(rng *rand.Rand, accounts []*Account) {
	var group []*Follower
	for i, a := range accounts {
		group = append(group, &Follower{name: fmt.Sprint("many", i), account: a.Address, cursor: "oldest"})
		record.Add(Shown{Follower: group[i].name, Account: a.Address})
	}
	t.followers = append(t.followers, group...)
	go func() {
		for g := 0; ; g++ {
			visit, leave := context.WithTimeout(context.Background(), between(rng, 2*time.Second, 8*time.Second))
			t.Follow(visit, t.Gateways[g%gateways], group...)
			leave()
			time.Sleep(between(rng, 20*time.Millisecond, time.Second))
		}
	}()
}

// withdrawMany repeats a batch of payouts until each row has had an answer. One time in five, it first sends one with a malformed row.
func (e *Exchange) withdrawMany(rng *rand.Rand) bool {
	row := func(r *Request) any { return map[string]any{"idempotency_key": r.Key, "payout": r.body} }
	request := func(kind string) *Request {
		return newRequest(kind, "payouts", map[string]any{"recipient": e.payee.Address})
	}
	if rng.IntN(5) == 0 {
		good, bad := request("beside-malformed"), request("beside-malformed")
		bad.body["recipient"] = "nobody"
		if reply := e.api("payouts/batch", []any{row(good), row(bad)}); reply.Code == "ok" {
			record.Wrong("D145/wrong-rows", "a malformed batch got %s", reply.Body)
		}
	}
	var payouts []*Request
	var rows []any
	for i := range 1 + rng.IntN(12) {
		payouts = append(payouts, request("payout"))
		rows = append(rows, row(payouts[i]))
	}
	wait := Wait{Begin: now(), What: "merchant", Last: "batch"}
	for ; !wait.OK && e.QuorumSince(wait.Begin) < 2*comeback; time.Sleep(100 * time.Millisecond) {
		var answers []struct {
			Payout *struct{ ID, Status, Amount string }
		}
		asked := now()
		if wait.OK = e.api("payouts/batch", rows).into(&answers); wait.OK && len(answers) != len(rows) {
			record.Wrong("D145/wrong-rows", "%d rows got %d answers", len(rows), len(answers))
			break
		}
		for i, answer := range answers {
			if r, got := payouts[i], answer.Payout; got == nil {
				wait.OK = false
			} else if got.Amount != r.body["amount"] {
				record.Wrong("D145/wrong-rows", "row %d, of %d, got %+v", i, r.Amount, got)
			} else {
				e.heard(r, Document{Asked: asked, At: now(), Kind: r.Kind, Key: r.Key, ID: got.ID, Status: got.Status})
			}
		}
	}
	wait.End = now()
	record.Add(wait)
	return true
}
