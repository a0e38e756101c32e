package main

import (
	"encoding/json"
	"os"
	"testing"
)

func TestASealedReceiptProvesItsTransferAndNamesNoVoter(t *testing.T) {
	var vectors struct {
		Genesis  struct{ JSON Genesis }
		Receipts []struct{ JSON Receipt }
		Sealed   struct{ JSON Receipt } `json:"sealed_receipt"`
	}
	must(json.Unmarshal(need(os.ReadFile("../docs/vectors.json")), &vectors))
	committee, bundle := NewCommittee(vectors.Genesis.JSON), vectors.Sealed.JSON.bundle()
	plain, sealed := need(committee.Open(vectors.Receipts[4].JSON.bundle()))[0], need(committee.Open(bundle))[0]
	if sealed.Transfer != plain.Transfer || len(sealed.Voters) > 0 || len(plain.Voters) != 3 {
		t.Errorf("it reads %+v from the seal, and %+v from the votes", sealed, plain)
	}
	bundle.Certificate.Votes = bundle.Certificate.Votes[:2]
	if _, err := committee.Open(bundle); err == nil {
		t.Error("it accepts a seal with no quorum")
	}
}

func TestTheTillAgreesWithTheVectors(t *testing.T) {
	var vectors struct {
		Genesis struct{ JSON Genesis }
		Short   struct {
			Keys     []SignedKey
			BadKeys  []struct{ JSON SignedKey } `json:"bad_keys"`
			Code     string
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
	for _, code := range []string{v.NoQuorum, v.Second.Code, v.Code[:30] + "_" + v.Code[31:], v.Code + "AA"} {
		if _, _, err := till.Verify(code); err == nil {
			t.Errorf("it accepts %s", code)
		}
	}
}
