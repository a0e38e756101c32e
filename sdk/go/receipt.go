package lanternpay

import "errors"

// maxRun is the most transfers that one sender has in a batch.
const maxRun = 4096

// VerifyReceipt takes a receipt as JSON, and returns its transfer if that is final. Check its recipient, amount and
// reference yourself, and count each ID once.
func (n *Network) VerifyReceipt(text []byte) (Transfer, error) {
	var receipt Receipt
	if err := parseJSON(text, &receipt); err != nil {
		return Transfer{}, err
	}
	proven, err := n.Open(receipt.Bundle())
	if err != nil {
		return Transfer{}, err
	}
	return proven[0].Transfer, nil
}

// Proven is one transfer of a bundle, with the validators whose votes cover it.
type Proven struct {
	Transfer
	Offset int
	Voters []int
}

// Open verifies a bundle, and returns the transfer of each inclusion.
func (n *Network) Open(b Bundle) (proven []Proven, err error) {
	header, votes := b.Certificate.Header, b.Certificate.Votes
	if n.keysOf(header.Committee) == nil {
		return nil, ErrUnknownCommittee
	}
	for i, v := range votes {
		if i > 0 && v.Voter <= votes[i-1].Voter || !n.ValidVote(header, v) {
			return nil, errors.New("a vote is out of order, malformed, or not a member's")
		}
	}
	var running Hash
	var offset int
	for i, in := range b.Inclusions {
		under := func(leaf uint32, path []Hash) bool {
			root, ok := Climb(Digest(0, in.Run, uint16(offset), running), leaf, uint32(header.Leaves), path)
			return ok && root == header.Root
		}
		if i == 0 || in.Run != b.Inclusions[i-1].Run || in.Leaf <= b.Inclusions[i-1].Leaf {
			running, offset = Hash{}, 0
		}
		if offset+len(in.Earlier) >= maxRun {
			return nil, errors.New("the run is too long")
		}
		if (offset > 0 || len(in.Earlier) == 0) && len(in.FirstPath) > 0 {
			return nil, errors.New("a first path that should be empty")
		}
		for j, p := range in.Earlier {
			back := len(in.Earlier) - j
			running = Digest(3, running, Transfer{Slot{in.Transfer.Sender, in.Transfer.Sequence - uint64(back)}, p}.ID())
			if offset == 0 && !under(in.Leaf-uint32(back), in.FirstPath) {
				return nil, errors.New("the run's first transfer is not under the root")
			}
			offset++
		}
		if running = Digest(3, running, in.Transfer.ID()); !under(in.Leaf, in.Path) {
			return nil, errors.New("the transfer is not under the root")
		}
		p := Proven{Transfer: in.Transfer, Offset: offset}
		for _, v := range votes {
			if v.Covers(in.Run, offset) {
				p.Voters = append(p.Voters, int(v.Voter))
			}
		}
		if len(p.Voters) < n.Quorum() {
			return nil, errors.New("no quorum covers the transfer")
		}
		proven, offset = append(proven, p), offset+1
	}
	return proven, nil
}
