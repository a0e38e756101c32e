package lanternpay

// Values as text, by docs/protocol.md.

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

func (h Hash) MarshalText() ([]byte, error)      { return hex.AppendEncode(nil, h[:]), nil }
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }
func (b Bytes16) MarshalText() ([]byte, error)   { return hex.AppendEncode(nil, b[:]), nil }
func (a Address) MarshalText() ([]byte, error)   { return []byte(a.String()), nil }

func (h *Hash) UnmarshalText(text []byte) error      { return Unhex(h[:], text) }
func (s *Signature) UnmarshalText(text []byte) error { return Unhex(s[:], text) }
func (b *Bytes16) UnmarshalText(text []byte) error   { return Unhex(b[:], text) }

// Unhex fills into from lower-case hexadecimal digits.
func Unhex(into, text []byte) error {
	b, _ := hex.DecodeString(string(text))
	if copy(into, b); hex.EncodeToString(into) != string(text) {
		return errors.New("not lower-case hex of the right length")
	}
	return nil
}

const bech32Digits = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"

// String is bech32m (BIP-350) with the prefix "lp".
func (a Address) String() string {
	digits := make([]byte, 52+6)
	for bit := range 256 {
		digits[bit/5] |= a[bit/8] >> (7 - bit%8) & 1 << (4 - bit%5)
	}
	sum := uint32(1)
	for _, d := range append([]byte{'l' >> 5, 'p' >> 5, 0, 'l' & 31, 'p' & 31}, digits...) {
		top := sum >> 25
		sum = sum&0x1ffffff<<5 ^ uint32(d)
		for i, g := range [...]uint32{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
			sum ^= top >> i & 1 * g
		}
	}
	for i := range 6 {
		digits[52+i] = byte((sum ^ 0x2bc830a3) >> (25 - 5*i) & 31)
	}
	for i, d := range digits {
		digits[i] = bech32Digits[d]
	}
	return "lp1" + string(digits)
}

// UnmarshalText takes only the one spelling that String gives.
func (a *Address) UnmarshalText(text []byte) error {
	*a = Address{}
	for bit := 0; bit < 256 && len(text) == 61; bit++ {
		digit := byte(strings.IndexByte(bech32Digits, text[3+bit/5]))
		a[bit/8] |= digit >> (4 - bit%5) & 1 << (7 - bit%8)
	}
	if a.String() != string(text) {
		return errors.New("not an address")
	}
	return nil
}

// String is short, for logs.
func (t Transfer) String() string {
	return fmt.Sprintf("%.10s#%d, of %d to %.10s", t.Sender.String(), t.Sequence, t.Amount, t.Recipient.String())
}
