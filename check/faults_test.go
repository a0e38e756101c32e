package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLaterActsLeaveWhatASeedDoesToTheOlderOnes(t *testing.T) {
	older := func() (drawn []string) {
		town := &Town{Client: &Client{Network: &Network{Honest: []*Node{{name: "a"}, {name: "b"}, {name: "c"}}}}, wealthy: make(chan *Account)}
		close(town.wealthy)
		for _, s := range Timetable(town, rand.New(rand.NewPCG(7, 0))) {
			if slices.ContainsFunc(acts, func(a Act) bool { return a.name == s.name }) {
				drawn = append(drawn, fmt.Sprint(s.name, s.x, s.y, s.lasts, s.conduct, s.gateway, s.service, s.flood, s.rng.Uint64()))
			}
		}
		return drawn
	}
	with, later := older(), laterActs
	laterActs = nil
	defer func() { laterActs = later }()
	if without := older(); len(with) != len(acts) || !slices.Equal(with, without) {
		t.Fatalf("with them it draws %v, and without them %v", with, without)
	}
}
