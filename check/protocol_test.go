package main

import (
	"encoding/json"
	"os"
	"testing"
)

func TestLineupsAndCommitteesGetTheVerdictsOfTheVectors(t *testing.T) {
	type signed struct {
		Receipt struct{ JSON Receipt }
		Read    ReadProof
		Pages   []SignedPage
	}
	var vectors struct {
		Genesis struct{ JSON Genesis }
		Query   Query
		Lineups struct {
			signed
			Mixed   []SignedPage `json:"mixed_pages"`
			Unknown signed       `json:"unknown_committee"`
		}
	}
	must(json.Unmarshal(need(os.ReadFile("../docs/vectors.json")), &vectors))
	c, v := NewCommittee(vectors.Genesis.JSON), vectors.Lineups
	list := func(pages []SignedPage) error {
		_, _, _, err := c.VerifyPages(pages[0].Statement.UndecidedQuery, pages)
		return err
	}
	if _, err := c.Open(v.Receipt.JSON.Bundle()); err != nil {
		t.Errorf("it refuses the receipt: %v", err)
	}
	if err := list(v.Pages); err != nil {
		t.Errorf("it refuses the pages: %v", err)
	}
	if err := list(v.Mixed); err == nil || err.Error() != "the pages are under different lineups" {
		t.Errorf("of mixed pages it says: %v", err)
	}
	_, ofReceipt := c.Open(v.Unknown.Receipt.JSON.Bundle())
	_, ofRead := c.VerifyRead(vectors.Query, v.Unknown.Read)
	for _, err := range []error{ofReceipt, ofRead, list(v.Unknown.Pages)} {
		if err != errUnknownCommittee {
			t.Errorf("of an unknown committee it says: %v", err)
		}
	}
}
