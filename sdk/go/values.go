package lanternpay

// The values of docs/protocol.md.

import (
	"bytes"
	"cmp"
	"slices"
)

type (
	Address   [32]byte
	Hash      [32]byte
	Signature [64]byte
	Bytes16   [16]byte
)

// Fields are in the protocol's order, because borsh encodes them in turn.
type (
	Genesis struct {
		Version    uint16
		Name       string
		Test       bool
		Decimals   uint8
		Epoch      uint64
		Validators []struct {
			Name string
			Key  Address
		}
		Parameters struct {
			Skew            uint64 `json:"skew_ms"`
			Delay           uint64 `json:"delay_ms"`
			CheckpointTurn  uint64 `json:"checkpoint_turn_ms"`
			CheckpointBytes uint64 `json:"checkpoint_bytes"`
			ChunkAccounts   uint32 `json:"chunk_accounts"`
			Reserve         uint64 `json:"reserve,string"`
		}
		Supply uint64 `json:"supply,string"`
		State  struct {
			Transfers, Accounts uint64
			Manifest            Hash
		}
		Asset string `json:",omitempty"` // What people call the money. Its bytes have no count before them.
	}
	Slot struct {
		Sender   Address `json:"sender"`
		Sequence uint64  `json:"sequence"`
	}
	Transfer struct {
		Slot
		Payment
	}
	// Payment is the protocol's Predecessor: a transfer without its slot.
	Payment struct {
		Recipient Address `json:"recipient"`
		Amount    uint64  `json:"amount,string"`
		Reference Bytes16 `json:"reference"`
	}
	SignedTransfer struct {
		Transfer  `json:"transfer"`
		Signature Signature `json:"signature"`
	}
	Equivocation struct{ First, Second SignedTransfer }
	Header       struct {
		Issued    uint64 `json:"issued"`
		Leaves    uint16 `json:"leaves"`
		Committee uint16 `json:"committee,omitempty"`
		Root      Hash   `json:"root"`
		Seal      Hash   `json:"seal"`
	}
	Shortfall struct {
		Run      uint16 `json:"run"`
		Accepted uint16 `json:"accepted"`
	}
	Vote struct {
		Voter      uint16      `json:"voter"`
		Shortfalls []Shortfall `json:"shortfalls"`
		Signature  Signature   `json:"signature"`
	}
	Certificate struct {
		Header Header `json:"header"`
		Votes  []Vote `json:"votes"`
	}
	Inclusion struct {
		Transfer  Transfer  `json:"transfer"`
		Run       uint16    `json:"run"`
		Earlier   []Payment `json:"earlier"`
		Leaf      uint32    `json:"leaf"`
		Path      []Hash    `json:"path"`
		FirstPath []Hash    `json:"first_path"`
	}
	Receipt struct {
		Inclusion   Inclusion   `json:"inclusion"`
		Certificate Certificate `json:"certificate"`
	}
	Bundle struct {
		Inclusions  []Inclusion
		Certificate Certificate
	}
	LineupID struct {
		Committee uint16
		Hash      Hash
	}
)

func (t Transfer) ID() Hash { return Digest(2, t) }

func (s Slot) Compare(other Slot) int {
	return cmp.Or(bytes.Compare(s.Sender[:], other.Sender[:]), cmp.Compare(s.Sequence, other.Sequence))
}

func (v Vote) Covers(run uint16, offset int) bool {
	return !slices.ContainsFunc(v.Shortfalls, func(s Shortfall) bool { return s.Run == run && int(s.Accepted) <= offset })
}

func (r Receipt) Bundle() Bundle { return Bundle{[]Inclusion{r.Inclusion}, r.Certificate} }

// LaneLength is how many sequences a lane has. An account that has thawed has several lanes.
const LaneLength = 1 << 40

func (s Slot) Lane() uint64  { return s.Sequence / LaneLength }
func (s Slot) Count() uint64 { return s.Sequence % LaneLength }
