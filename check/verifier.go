package main

// The names of the Go verifier, which is this check's own.

import (
	"sync"
	"sync/atomic"

	"lanternpay"
	codec "lanternpay/borsh"
)

type (
	Address        = lanternpay.Address
	Hash           = lanternpay.Hash
	Signature      = lanternpay.Signature
	Bytes16        = lanternpay.Bytes16
	Genesis        = lanternpay.Genesis
	Slot           = lanternpay.Slot
	Transfer       = lanternpay.Transfer
	Payment        = lanternpay.Payment
	SignedTransfer = lanternpay.SignedTransfer
	Equivocation   = lanternpay.Equivocation
	Header         = lanternpay.Header
	Shortfall      = lanternpay.Shortfall
	Vote           = lanternpay.Vote
	Certificate    = lanternpay.Certificate
	Inclusion      = lanternpay.Inclusion
	Receipt        = lanternpay.Receipt
	Bundle         = lanternpay.Bundle
	LineupID       = lanternpay.LineupID
	Proven         = lanternpay.Proven
	ProvedRoster   = lanternpay.ProvedRoster
	decoder        = codec.Decoder
)

var (
	borsh, unborsh                   = codec.Encode, codec.Decode
	hash, climb, unhex               = lanternpay.Digest, lanternpay.Climb, lanternpay.Unhex
	errUnknownCommittee, errReplaced = lanternpay.ErrUnknownCommittee, lanternpay.ErrReplaced
)

// Committee verifies reads too.
type Committee struct {
	*lanternpay.Network
	following       sync.Mutex
	rosters, newest atomic.Uint32 // The numbers of the last known roster, and of the committee in office.
}

func NewCommittee(g Genesis) *Committee {
	network := need(lanternpay.NewNetwork(g))
	network.Good = new(sync.Map)
	return &Committee{Network: network}
}
