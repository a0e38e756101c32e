package lanternpay_test

// It accepts just what the validators do.

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf16"

	"lanternpay"
)

type spellings struct {
	Text  string
	Edits []struct {
		From, To string
		Valid    bool
	}
}

func (s spellings) play(t *testing.T, judge func([]byte) error) {
	need(0, judge([]byte(s.Text)))
	if len(s.Edits) == 0 {
		t.Fatal("there are no vectors")
	}
	for _, e := range s.Edits {
		if err := judge([]byte(strings.Replace(s.Text, e.From, e.To, 1))); (err == nil) != e.Valid {
			t.Errorf("with %s for %s it says: %v", e.To, e.From, err)
		}
	}
	if judge([]byte(strings.Replace(s.Text, "{", "{\"note\":\"\xe9\",", 1))) == nil {
		t.Error("it takes Latin-1") // Bug Z7066.
	}
	wide := utf16.Encode([]rune("\ufeff" + s.Text))
	for _, marked := range [][]byte{
		[]byte("\ufeff" + s.Text), need(binary.Append(nil, binary.LittleEndian, wide)), need(binary.Append(nil, binary.BigEndian, wide)),
	} {
		if err := judge(marked); err != nil {
			t.Errorf("behind the mark %x it says: %v", marked[:2], err)
		}
	}
}

// Bug Z5208.
func TestEverySpellingGetsTheVerdictOfTheVectors(t *testing.T) {
	network, folder := need(lanternpay.Load(networkFolder(t))), t.TempDir()
	vectors.Spellings.Receipt.play(t, func(text []byte) error {
		_, err := network.VerifyReceipt(text)
		return err
	})
	vectors.Spellings.Genesis.play(t, func(text []byte) error {
		_, err := lanternpay.Load(filepath.Dir(write(folder, "genesis.json", text)))
		return err
	})
}

// Bug Z5604.
func TestTransfersGetTheVerdictsOfTheVectors(t *testing.T) {
	network := need(lanternpay.Load(networkFolder(t)))
	for wanted, cases := range map[bool][]vector{true: vectors.Transfers, false: vectors.BadTransfers} {
		for _, c := range cases {
			var transfer lanternpay.SignedTransfer
			need(0, json.Unmarshal(c.JSON, &transfer))
			if network.ValidTransfer(transfer) != wanted {
				t.Errorf("%s: its verdict is wrong", c.Name)
			}
		}
	}
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	for _, weak := range vectors.WeakKeys {
		var transfer lanternpay.Transfer
		transfer.Sender, transfer.Recipient, transfer.Amount = lanternpay.Address(key[32:]), lanternpay.Address(weak), 1
		if network.ValidTransfer(network.Sign(key, transfer)) {
			t.Errorf("%x can be paid", weak)
		}
	}
}

func TestRostersGetTheVerdictsOfTheVectors(t *testing.T) {
	load := func(roster vector) error {
		folder := networkFolder(t)
		write(folder, "rosters.json", fmt.Appendf(nil, `{"rosters": [%s]}`, roster.JSON))
		_, err := lanternpay.Load(folder)
		return err
	}
	need(0, load(vectors.Roster))
	for _, bad := range vectors.BadRosters {
		if load(bad) == nil {
			t.Errorf("%s: it is accepted", bad.Name)
		}
	}
}
