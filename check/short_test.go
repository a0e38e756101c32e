package main

import (
	"encoding/json"
	"os"
	"testing"
)

func TestTheTillAgreesWithTheVectors(t *testing.T) {
	var vectors struct {
		Genesis struct{ JSON Genesis }
		Short   struct {
			Keys     []SignedKey
			BadKeys  []struct{ JSON SignedKey } `json:"bad_keys"`
			Code     string
			Named    string                `json:"code_under_lineup"`
			NoQuorum string                `json:"no_quorum"`
			Hints    string                `json:"till_hints"`
			Second   struct{ Code string } `json:"second_key"`
			Transfer Transfer
		}
	}
	must(json.Unmarshal(need(os.ReadFile("../docs/vectors.json")), &vectors))
	till, v := &Till{Committee: NewCommittee(vectors.Genesis.JSON)}, vectors.Short
	for _, key := range v.Keys {
		if !till.Learn(key) {
			t.Fatalf("it refuses %+v", key)
		}
	}
	for _, key := range v.BadKeys {
		if till.Learn(key.JSON) {
			t.Errorf("it learns %+v", key)
		}
	}
	if got, _, err := till.Verify(v.Code); err != nil || got.Transfer != v.Transfer || till.Hints(v.Transfer.Reference) != v.Hints {
		t.Errorf("it reads %+v, %v, and hints %s", got, err, till.Hints(v.Transfer.Reference))
	}
	if got, _, err := till.Verify(v.Named); err != nil || got.Transfer != v.Transfer {
		t.Errorf("under a lineup, it reads %+v, %v", got, err)
	}
	for _, code := range []string{v.NoQuorum, v.Named[:180] + "_" + v.Named[181:], v.Second.Code, v.Code[:30] + "_" + v.Code[31:], v.Code + "AA"} {
		if _, _, err := till.Verify(code); err == nil {
			t.Errorf("it accepts %s", code)
		}
	}
}
