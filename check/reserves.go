package main

// Proofs of reserves, as docs/reserves.md says, for a keyring's accounts and for those that pass a coin round.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
)

const challenge = "The outside check, 8f3a61c2"

// Reserves are the balances of a proof that the command verified. No money ever enters or leaves a ring.
type Reserves struct {
	At       Time
	Balances map[Address]uint64
	Rings    [][]Address
}

var reservesChecks = []Check{
	{"D184/one-moment", func(c *Case, test Test) {
		signed := c.whenSigned()
		for _, r := range c.Reserves {
			for _, ring := range r.Rings {
				var held, opened uint64
				for _, a := range ring {
					held, opened = held+r.Balances[a], opened+c.Opening[a]
				}
				test(held == opened, "a ring that holds %d held %d in the proof at %v", opened, held, r.At)
			}
			for a, balance := range r.Balances {
				test(Total(balance) <= signed.at(a, r.At).Credited, "%v held %d in the proof at %v, which is more than it was paid", a, balance, r.At)
			}
		}
	}, func(h *History, c *Case) {
		h.Reserves = append(h.Reserves, Reserves{Balances: map[Address]uint64{{}: 1}})
	}},
	onItsFace("D184/verdict", func(c *Case) int { return len(c.Reserves) }),
}

// proveReserves has an auditor verify a proof, and then the keyring's part with another challenge.
func (k *Keyring) proveReserves(*rand.Rand) bool {
	var unsigned string
	r := Reserves{Balances: map[Address]uint64{}}
	for _, ring := range k.rings {
		r.Rings = append(r.Rings, nil)
		for _, a := range ring {
			r.Rings[len(r.Rings)-1], unsigned = append(r.Rings[len(r.Rings)-1], a.Address), unsigned+a.String()+"\n"
		}
	}
	k.Home.write("rings.csv", "%s", unsigned)
	k.Home.remove("reserves.proof")
	k.Home.remove("reserves.csv")
	run := func(args ...string) Command {
		c := Command{What: "reserves " + args[0]}
		k.lantern(&c, comeback, append([]string{"reserves"}, args...)...)
		record.Add(c)
		return c
	}
	if run("prove", "signed.csv", "rings.csv", "--out", "reserves.proof").Exit != 0 {
		return true // It is promised no time.
	}
	const someAreUnsigned = 3
	if c := run("verify", "reserves.proof", "--challenge", challenge, "--list", "reserves.csv"); c.Exit != someAreUnsigned {
		record.Wrong("D184/verdict", "a proof that was just written got %+v", c)
		return true
	}
	for line := range strings.Lines(string(need(os.ReadFile(k.Home.path("reserves.csv"))))) {
		var a Address
		if cells := strings.Split(strings.TrimSpace(line), ","); a.UnmarshalText([]byte(cells[0])) == nil {
			r.Balances[a] = need(strconv.ParseUint(cells[1], 10, 64))
			if cells[3] != fmt.Sprint(k.Programs[a] == "keyring") {
				record.Wrong("D184/verdict", "it is wrong about who signed: %s", line)
			}
		}
	}
	r.At = now()
	record.Add(r)
	if c := run("verify", "reserves.proof", "--challenge", "Another auditor's"); c.Exit != 1 {
		record.Wrong("D184/verdict", "with another challenge, a proof got %+v", c)
	}
	return true
}
