// Package lanternpay verifies Lantern Pay's receipts, offline. It was written from docs/protocol.md, and shares no code with
// the validators.
package lanternpay

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"lanternpay/borsh"
)

// Network is all that a client trusts: a genesis, the id worked out from it, and the rosters that follow from that.
// Goroutines may share it.
type Network struct {
	Genesis
	ID    Hash
	Good  *sync.Map // If you set it, validators' signatures that have held are remembered there, without bound.
	chain atomic.Pointer[chain]
}

// NewNetwork takes a genesis from a source that you trust. Whoever chooses it can forge receipts.
func NewNetwork(g Genesis) (*Network, error) {
	if err := g.check(); err != nil {
		return nil, err
	}
	var founders seating
	for _, v := range g.Validators {
		if slices.Contains(founders.keys, v.Key) || v.Key.isWeak() {
			return nil, errors.New("a validator's key is weak, or is another's too")
		}
		founders.keys = append(founders.keys, v.Key)
	}
	bytes := borsh.Encode(uint8(4), g)
	asset := len(bytes) - len(g.Asset)
	n := &Network{Genesis: g, ID: sha256.Sum256(slices.Delete(bytes, asset-4, asset))}
	n.chain.Store(&chain{0, n.ID, uint32(g.Epoch >> 32), []seating{founders}})
	return n, nil
}

var assetName = regexp.MustCompile(`^[0-9A-Za-z]{0,12}$`)

func (g Genesis) check() error {
	p := g.Parameters
	switch {
	case g.Version != 1 || len(g.Validators) < 4 || len(g.Validators) > 1024:
		return errors.New("it is no genesis of version 1, with 4 to 1,024 validators")
	case min(p.Skew, p.Delay, p.CheckpointTurn) < 1 || max(p.Skew, p.Delay, p.CheckpointTurn) > 3_600_000,
		p.ChunkAccounts < 1 || p.ChunkAccounts > 65_536,
		g.Decimals > 18 || !assetName.MatchString(g.Asset),
		p.Reserve == 0 && !g.Test:
		return errors.New("one of its parameters is out of range")
	}
	return nil
}

// Load reads a network folder: its genesis.json, and its rosters.json if it has one.
func Load(folder string) (*Network, error) {
	var genesis Genesis
	if err := readJSON(filepath.Join(folder, "genesis.json"), &genesis); err != nil {
		return nil, err
	}
	n, err := NewNetwork(genesis)
	if err != nil {
		return nil, fmt.Errorf("genesis.json: %w", err)
	}
	var list struct{ Rosters []ProvedRoster }
	if err := readJSON(filepath.Join(folder, "rosters.json"), &list); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, roster := range list.Rosters {
		if err := n.Follow(roster); err != nil {
			return nil, fmt.Errorf("rosters.json: %w", err)
		}
	}
	return n, nil
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := parseJSON(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
