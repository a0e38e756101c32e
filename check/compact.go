package main

// A read's compact proof, as docs/protocol.md has it.

import (
	"cmp"
	"errors"
	"slices"
)

// Compact is the bytes of such a proof.
type Compact []byte

// witnessesIn gives its witnesses in rising order of signer. Their counters are a C, which takes size bytes.
func witnessesIn[C any](proof Compact, size int) (place ReadPlace, witnesses []WitnessOf[C], err error) {
	d := decoder{In: proof}
	place = ReadPlace{uint32(d.Number(2)), uint16(d.Number(2)), uint16(d.Number(2))}
	depth := 0
	for at, width := place.Leaf, uint32(place.Leaves); width > 1; at, width = at/2, width-width/2 {
		if at^1 < width {
			depth++
		}
	}
	padded := (size + 7) / 8 * 8
	body := make([]byte, padded+32*depth)
	for len(d.In) > 0 {
		w := WitnessOf[C]{Signer: uint16(d.Number(2)), Signature: Signature(d.Take(64))}
		for changes := d.Number(1); changes > 0; changes-- {
			at := 8 * int(d.Number(1))
			if at >= len(body) {
				return place, nil, errors.New("a word is beyond the path")
			}
			copy(body[at:], d.Take(8))
		}
		if body[size-1] > 1 || slices.Max(body[size:padded]) > 0 {
			return place, nil, errors.New("malformed counters")
		}
		need(unborsh(body[:size], &w.Counters))
		for node := range slices.Chunk(body[padded:], 32) {
			w.Path = append(w.Path, Hash(node))
		}
		witnesses = append(witnesses, w)
	}
	slices.SortFunc(witnesses, func(a, b WitnessOf[C]) int { return cmp.Compare(a.Signer, b.Signer) })
	return place, witnesses, d.Err
}

// formFor has three reads in four ask for a compact proof.
func formFor(q Query) []string {
	if q.Nonce[1]%4 == 0 {
		return nil
	}
	return []string{"Accept", borshType}
}

// proofIn decodes an answer that is ok, in whichever form it came.
func proofIn[C any](r Reply, size int) (p ProofOf[C], ok bool) {
	if r.Code != "ok" || !r.Borsh {
		ok = r.into(&p)
		return p, ok
	}
	var err error
	if p.ReadPlace, p.Witnesses, err = witnessesIn[C](r.Body, size); err != nil {
		record.Wrong("D21/undecodable", "%v: %q", err, r.Body)
	}
	return p, err == nil
}
