package main

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"
)

func TestCompactProofsGetTheVerdictsOfTheVectors(t *testing.T) {
	type proof struct {
		Name, Bytes string
		Balance     uint64 `json:"balance,string"`
	}
	var vectors struct {
		Genesis struct{ JSON Genesis }
		Query   Query
		Compact struct{ Good, Bad []proof } `json:"compact_reads"`
	}
	must(json.Unmarshal(need(os.ReadFile("../docs/vectors.json")), &vectors))
	c := NewCommittee(vectors.Genesis.JSON)
	verify := func(p proof) (Reading, error) {
		place, witnesses, err := witnessesIn[Witnessed](need(hex.DecodeString(p.Bytes)), witnessedSize)
		if err != nil {
			return Reading{}, err
		}
		return c.VerifyRead(vectors.Query, ReadProof{place, witnesses})
	}
	if len(vectors.Compact.Good) == 0 || len(vectors.Compact.Bad) == 0 {
		t.Fatal("there are no vectors")
	}
	for _, p := range vectors.Compact.Good {
		if reading, err := verify(p); err != nil || reading.Balance != p.Balance {
			t.Errorf("%s: %+v, %v", p.Name, reading, err)
		}
	}
	for _, p := range vectors.Compact.Bad {
		if _, err := verify(p); err == nil {
			t.Errorf("%s: it is accepted", p.Name)
		}
	}
}
