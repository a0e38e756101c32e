package lanternpay

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"slices"

	"filippo.io/edwards25519"

	"lanternpay/borsh"
)

// Quorum is how many validators make a transfer final.
func (n *Network) Quorum() int { return len(n.Validators) - (len(n.Validators)-1)/3 }

// Message is what is signed for these values, under a domain such as "lantern/vote".
func (n *Network) Message(domain string, values ...any) []byte {
	return slices.Concat([]byte{byte(len(domain))}, []byte(domain), n.ID[:], borsh.Encode(values...))
}

// Sign signs a transfer. Never sign two for one slot.
func (n *Network) Sign(key ed25519.PrivateKey, t Transfer) SignedTransfer {
	return SignedTransfer{t, Signature(ed25519.Sign(key, n.Message("lantern/transfer", t)))}
}

// SignedBy asks of the key that has the seat now.
func (n *Network) SignedBy(id uint16, s Signature, domain string, values ...any) bool {
	return n.SignedAmong(n.newest().keys, id, s, domain, values...)
}

// SignedAmong asks of the key that has the seat in one of the Committees.
func (n *Network) SignedAmong(keys []Address, id uint16, s Signature, domain string, values ...any) bool {
	if int(id) >= len(keys) {
		return false
	}
	message := n.Message(domain, values...)
	if n.Good == nil {
		return zip215(keys[id], message, s)
	}
	name := sha256.Sum256(append(borsh.Encode(keys[id], s), message...))
	if _, known := n.Good.Load(name); known {
		return true
	}
	if !zip215(keys[id], message, s) {
		return false
	}
	n.Good.Store(name, nil)
	return true
}

// ValidTransfer says whether it is well formed, and its sender signed it. That does not make it final.
func (n *Network) ValidTransfer(t SignedTransfer) bool {
	isWellFormed := t.Amount > 0 && t.Sequence < 1<<53 && !t.Sender.isWeak() && !t.Recipient.isWeak()
	return isWellFormed && zip215(t.Sender, n.Message("lantern/transfer", t.Transfer), t.Signature)
}

// ValidProof says whether one sender signed both, for one slot.
func (n *Network) ValidProof(e Equivocation) bool {
	return e.First.Slot == e.Second.Slot && e.First.Transfer != e.Second.Transfer &&
		n.ValidTransfer(e.First) && n.ValidTransfer(e.Second)
}

// ValidVote says whether the vote is well formed, and is a member's.
func (n *Network) ValidVote(h Header, v Vote) bool {
	for i, s := range v.Shortfalls {
		if i > 0 && s.Run <= v.Shortfalls[i-1].Run || s.Run >= h.Leaves {
			return false
		}
	}
	return n.SignedAmong(n.keysOf(h.Committee), v.Voter, v.Signature, "lantern/vote", n.Epoch, h, v.Shortfalls)
}

// Climb gives the root of a tree, from a leaf and its path.
func Climb(node Hash, index, leaves uint32, path []Hash) (Hash, bool) {
	if index >= leaves {
		return node, false
	}
	for ; leaves > 1; index, leaves = index/2, leaves-leaves/2 {
		switch {
		case index%2 == 0 && index+1 == leaves: // Unpaired: it moves up unchanged.
		case len(path) == 0:
			return node, false
		case index%2 == 1:
			node, path = Digest(1, path[0], node), path[1:]
		default:
			node, path = Digest(1, node, path[0]), path[1:]
		}
	}
	return node, len(path) == 0
}

// isWeak says whether the key has small order, so that anyone can sign for it.
func (a Address) isWeak() bool {
	p, err := new(edwards25519.Point).SetBytes(a[:])
	return err == nil && p.MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1
}

func zip215(key Address, message []byte, sig Signature) bool {
	a, errA := new(edwards25519.Point).SetBytes(key[:])
	r, errR := new(edwards25519.Point).SetBytes(sig[:32])
	s, errS := edwards25519.NewScalar().SetCanonicalBytes(sig[32:])
	if errors.Join(errA, errR, errS) != nil {
		return false
	}
	digest := sha512.Sum512(slices.Concat(sig[:32], key[:], message))
	k, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
	p := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(k, a.Negate(a), s)
	return p.MultByCofactor(p.Subtract(p, r)).Equal(edwards25519.NewIdentityPoint()) == 1
}

// Digest is the protocol's H.
func Digest(tag uint8, values ...any) Hash {
	return sha256.Sum256(append([]byte{tag}, borsh.Encode(values...)...))
}
