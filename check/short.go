package main

// Short receipts, as docs/protocol.md has them, and a till that asks for them.

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

type (
	BlsKey       [96]byte
	BlsSignature [48]byte
	SignedKey    struct {
		Signer    uint16
		Statement struct {
			Epoch      uint64
			Key        BlsKey
			Possession BlsSignature
		}
		Signature Signature
	}
	Settled struct {
		Epoch    uint64
		Transfer Transfer
		Issued   uint64
		Dated    uint64 // If every bit is set, the hash of a lineup follows.
	}
	// Shares are what a short receipt ends with.
	Shares struct {
		Signature BlsSignature
		Signers   []uint16
	}
	// Shortened is a short receipt that verified.
	Shortened struct {
		At Time
		Transfer
		Signers []int
	}
)

func (k *BlsKey) UnmarshalText(text []byte) error       { return unhex(k[:], text) }
func (s *BlsSignature) UnmarshalText(text []byte) error { return unhex(s[:], text) }

var shortChecks = []Check{
	onItsFace("D137/bad-short-receipt", func(c *Case) int { return len(c.Shortened) }),
	{"D138/share-before-sync", func(c *Case, test Test) {
		for _, s := range c.Shortened {
			stalled := func(f Fault) bool { return f.Kind == "disk-stalled" && f.At < c.facts().signed[s.Transfer] }
			for _, signer := range s.Signers {
				test(c.fault(validatorName(signer), s.At, s.At, stalled) == nil, "validator%d called %v settled while no sync could end", signer, s.Transfer)
			}
		}
	}, func(h *History, c *Case) {
		h.Faults = append(h.Faults, Fault{0, never, "disk-stalled", validatorName(h.Shortened[0].Signers[0]), nil})
	}},
	inTime("D139/short-late", "shorten"),
}

// Till holds the short keys that it has learnt.
type Till struct {
	*Committee
	mu   sync.Mutex
	keys map[Address][]BlsKey // By the validator's key that certified them.
}

var errUnknownKey = errors.New("a signer's key is not known")

func blsVerify(keys []BlsKey, suite string, message []byte, signature BlsSignature) bool {
	var sum, point bls.G2Affine
	for _, key := range keys {
		if _, err := point.SetBytes(key[:]); err != nil || point.IsInfinity() { // That checks the group too.
			return false
		}
		sum.Add(&sum, &point)
	}
	var signed bls.G1Affine
	if _, err := signed.SetBytes(signature[:]); err != nil {
		return false
	}
	hashed := need(bls.HashToG1(message, []byte("BLS_"+suite+"_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")))
	_, _, _, generator := bls.Generators()
	return need(bls.PairingCheck([]bls.G1Affine{hashed, *signed.Neg(&signed)}, []bls.G2Affine{sum, generator}))
}

func (k BlsKey) hint(salt []byte) uint16 {
	digest := sha256.Sum256(slices.Concat([]byte("lantern/key-hint"), k[:], salt))
	return max(1, binary.LittleEndian.Uint16(digest[:]))
}

// Learn says whether the key is good.
func (t *Till) Learn(signed SignedKey) bool {
	s := signed.Statement
	seatings := t.Committees()
	at := slices.IndexFunc(seatings, func(it []Address) bool {
		return t.SignedAmong(it, signed.Signer, signed.Signature, "lantern/short-key", s)
	})
	if s.Epoch != t.Epoch || at < 0 || !blsVerify([]BlsKey{s.Key}, "POP", s.Key[:], s.Possession) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.keys == nil {
		t.keys = map[Address][]BlsKey{}
	}
	if by := seatings[at][signed.Signer]; len(t.keys[by]) < 2 && !slices.Contains(t.keys[by], s.Key) {
		t.keys[by] = append(t.keys[by], s.Key)
	}
	return true
}

func (t *Till) known(validator int) []BlsKey { return t.certifiedBy(t.Committees()[0][validator]) }

func (t *Till) certifiedBy(key Address) []BlsKey {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.keys[key]
}

// named gives the keys of a receipt's signers, if they all sat in this committee.
func (t *Till) named(in []Address, r Shares) (keys []BlsKey, signers []int, err error) {
	for id, hint := range r.Signers {
		known := t.certifiedBy(in[id])
		if i := slices.IndexFunc(known, func(k BlsKey) bool { return k.hint(r.Signature[:]) == hint }); i >= 0 {
			keys, signers = append(keys, known[i]), append(signers, id)
		} else if hint != 0 {
			return nil, nil, errUnknownKey
		}
	}
	return keys, signers, nil
}

// Hints is the `keys` of a sale's link.
func (t *Till) Hints(reference Bytes16) string {
	hints := make([]uint16, len(t.Validators))
	for id := range hints {
		if keys := t.known(id); len(keys) > 0 {
			hints[id] = keys[0].hint(reference[:])
		}
	}
	return base64.RawURLEncoding.EncodeToString(borsh(hints))
}

func (t *Till) Verify(code string) (settled Settled, signers []int, err error) {
	var r Shares
	text, prefixed := strings.CutPrefix(code, "lpr1:")
	raw, badText := base64.RawURLEncoding.Strict().DecodeString(text)
	rest, _ := unborsh(raw, &settled)
	if settled.Dated == math.MaxUint64 {
		rest, _ = unborsh(rest, new(Hash))
	}
	signed := raw[:len(raw)-len(rest)]
	rest, badBytes := unborsh(rest, &r) // If the bytes ended too soon before, there are none now.
	if !prefixed || badText != nil || badBytes != nil || len(rest) > 0 || settled.Epoch != t.Epoch || len(r.Signers) != len(t.Validators) {
		return settled, nil, errors.New("malformed")
	}
	err = errUnknownKey
	for _, in := range t.Committees() { // Two keys of one seat may have the same hint.
		keys, signers, unknown := t.named(in, r)
		switch {
		case unknown != nil:
		case len(signers) < t.Quorum():
			err = errors.New("no quorum")
		case !blsVerify(keys, "SIG", slices.Concat([]byte("lantern/settled"), t.ID[:], signed), r.Signature):
			err = errors.New("a wrong signature")
		default:
			return settled, signers, nil
		}
	}
	return settled, nil, err
}

func (t *Town) learnKeys(till *Till) {
	each(t.Gateways, func(g *Node) {
		var list struct{ Keys []SignedKey }
		t.call(briefly(), "short-keys", nil, g, "/v1/short-keys", nil).into(&list)
		for _, key := range list.Keys {
			if till.Learn(key) {
				continue
			}
			if t.learnRosters(); !till.Learn(key) { // A new key may have certified it.
				record.Wrong("D137/bad-short-receipt", "%v listed a bad key: %+v", g, key)
			}
		}
	})
}

// buyAtTill pays and shortens the receipt, half the time with the till's keys named. It then tries to shorten an altered one.
func (t *Town) buyAtTill(rng *rand.Rand, till *Till, a *Account) bool {
	signed := t.sign(a, pick(rng, t.payers).Address, 1+rng.Uint64N(100))
	receipt, paid := t.Pay("pay", signed)
	if !paid {
		return false
	}
	var named atomic.Bool
	named.Store(rng.IntN(2) == 0)
	t.persist("shorten", &signed.Transfer, rng.IntN(gateways), func(ctx context.Context, g *Node) string {
		path := "/v1/receipts/short"
		if slices.ContainsFunc(t.Honest, func(v *Node) bool { return till.known(v.id) == nil }) {
			t.learnKeys(till) // With fewer keys, a till that names them is promised nothing.
		} else if named.Load() {
			path += "?keys=" + till.Hints(signed.Reference)
		}
		var short struct{ Code string }
		if reply := t.call(ctx, "shorten", nil, g, path, receipt); !reply.into(&short) {
			return strings.Replace(reply.Code, "ok", "wrong", 1)
		}
		got, signers, err := till.Verify(short.Code)
		if err == errUnknownKey && !strings.Contains(path, "keys=") {
			t.learnKeys(till)
			named.Store(true)
			return "unknown-key"
		}
		if err != nil || got != (Settled{t.Epoch, signed.Transfer, receipt.Certificate.Header.Issued, got.Dated}) {
			record.Wrong("D137/bad-short-receipt", "%v gave %s at %s for %v: %v", g, short.Code, path, signed.Transfer, err)
			return "wrong"
		}
		record.Add(Shortened{now(), got.Transfer, signers})
		return "ok"
	})
	receipt.Inclusion.Transfer.Amount++
	if g := pick(rng, t.Gateways); t.hostile.request(briefly(), g.url()+"/v1/receipts/short", receipt).Code == "ok" {
		record.Wrong("D137/bad-short-receipt", "%v shortened an altered receipt of %v", g, signed.Transfer)
	}
	return true
}
