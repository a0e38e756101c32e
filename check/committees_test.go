package main

import (
	"encoding/json"
	"os"
	"testing"
)

func TestChangesOfKeysGetTheVerdictsOfTheVectors(t *testing.T) {
	var vectors struct {
		Genesis    struct{ JSON Genesis }
		Query      Query
		Committees struct {
			Rosters     []ProvedRoster
			BadRosters  []struct{ JSON ProvedRoster } `json:"bad_rosters"`
			Receipts    []struct{ JSON Receipt }
			BadReceipts []Receipt `json:"bad_receipts"`
			Reads       []ReadProof
			ShortKeys   []SignedKey `json:"short_keys"`
			HostileKeys []SignedKey `json:"hostile_short_keys"`
			Short       []string
			MixedShort  string `json:"mixed_short"`
		}
	}
	must(json.Unmarshal(need(os.ReadFile("../docs/vectors.json")), &vectors))
	c, v := NewCommittee(vectors.Genesis.JSON), vectors.Committees
	if _, err := c.Open(v.Receipts[2].JSON.Bundle()); err != errUnknownCommittee {
		t.Errorf("before the rosters it says: %v", err)
	}
	for _, roster := range v.Rosters {
		must(c.Follow(roster))
	}
	for i, bad := range v.BadRosters {
		if c.Follow(bad.JSON) == nil {
			t.Errorf("it follows bad roster %d", i)
		}
	}
	for _, receipt := range v.Receipts {
		need(c.Open(receipt.JSON.Bundle()))
	}
	for i, receipt := range v.BadReceipts {
		if _, err := c.Open(receipt.Bundle()); err == nil {
			t.Errorf("it takes bad receipt %d", i)
		}
	}
	for i, want := range []error{errReplaced, errReplaced, nil} {
		if _, err := c.VerifyRead(vectors.Query, v.Reads[i]); err != want {
			t.Errorf("of read %d it says: %v", i, err)
		}
	}

	till := &Till{Committee: c}
	for i, key := range append(v.HostileKeys, v.ShortKeys...) {
		if !till.Learn(key) {
			t.Errorf("it refuses key %d", i)
		}
	}
	for i, code := range v.Short {
		if _, _, err := till.Verify(code); err != nil {
			t.Errorf("of short receipt %d it says: %v", i, err)
		}
	}
	if _, _, err := till.Verify(v.MixedShort); err != errUnknownKey {
		t.Errorf("of signers who never sat together it says: %v", err)
	}
}
