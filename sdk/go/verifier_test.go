package lanternpay_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lanternpay"
)

type vector struct {
	Name string
	JSON json.RawMessage
}

var vectors struct {
	Genesis      vector
	Receipts     []vector
	BadReceipts  []vector `json:"bad_receipts"`
	Transfers    []vector
	BadTransfers []vector `json:"bad_transfers"`
	Roster       vector
	BadRosters   []vector          `json:"bad_rosters"`
	WeakKeys     []lanternpay.Hash `json:"weak_keys"`
	Spellings    struct{ Receipt, Genesis spellings }
	Committees   struct {
		Rosters  json.RawMessage
		Receipts []vector
	}
}

func need[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func read(name string, into any) {
	need(0, json.Unmarshal(need(os.ReadFile("../../docs/"+name)), into))
}

func write(folder, name string, text []byte) string {
	need(0, os.WriteFile(filepath.Join(folder, name), text, 0o666))
	return filepath.Join(folder, name)
}

func init() { read("vectors.json", &vectors) }

func networkFolder(t *testing.T) string {
	return filepath.Dir(write(t.TempDir(), "genesis.json", vectors.Genesis.JSON))
}

func TestReceiptsGetTheVerdictsOfTheVectors(t *testing.T) {
	network := need(lanternpay.Load(networkFolder(t)))
	if len(vectors.Receipts) == 0 || len(vectors.BadReceipts) == 0 {
		t.Fatal("there are no vectors")
	}
	for _, good := range vectors.Receipts {
		need(network.VerifyReceipt(good.JSON))
	}
	for _, bad := range append(vectors.BadReceipts, vector{"null", []byte("null")}, vector{"nothing", nil}) {
		if _, err := network.VerifyReceipt(bad.JSON); err == nil {
			t.Errorf("%s: it is accepted", bad.Name)
		}
	}
}

func TestAFolderWithRostersVerifiesWhatNewKeysSigned(t *testing.T) {
	folder, receipt := networkFolder(t), vectors.Committees.Receipts[2].JSON
	if _, err := need(lanternpay.Load(folder)).VerifyReceipt(receipt); !errors.Is(err, lanternpay.ErrUnknownCommittee) {
		t.Errorf("before the rosters it says: %v", err)
	}
	write(folder, "rosters.json", fmt.Appendf(nil, `{"rosters": %s}`, vectors.Committees.Rosters))
	need(need(lanternpay.Load(folder)).VerifyReceipt(receipt))
}

// Bug Z4824.
func TestANetworkThatNamesItsAssetHasTheRightID(t *testing.T) {
	var links struct {
		Genesis lanternpay.Genesis
		ID      lanternpay.Hash `json:"network_id"`
	}
	read("link-vectors.json", &links)
	if network := need(lanternpay.NewNetwork(links.Genesis)); network.ID != links.ID || network.Asset != "USD" {
		t.Errorf("its id is %x, and its asset %q", network.ID, network.Asset)
	}
	if _, err := lanternpay.NewNetwork(lanternpay.Genesis{Version: 1}); err == nil {
		t.Error("it takes a genesis with no validators")
	}
}

func TestTheExampleRunsInAModuleOutsideTheCheckout(t *testing.T) {
	outside, copied, network := t.TempDir(), t.TempDir(), networkFolder(t)
	need(0, os.CopyFS(copied, os.DirFS(".")))
	write(outside, "main.go", need(os.ReadFile("examples/verify/main.go")))
	write(outside, "go.sum", need(os.ReadFile("go.sum"))) // With this, it asks nobody for sums.
	run := func(arguments ...string) (string, error) {
		command := exec.Command("go", arguments...)
		command.Dir = outside
		out, err := command.CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%w: %s", err, out)
		}
		return string(out), err
	}
	need(run("mod", "init", "shop.example/till"))
	need(run("mod", "edit", "-require", "lanternpay@v0.0.0", "-replace", "lanternpay="+copied))
	need(run("mod", "tidy"))

	good, bad := write(outside, "good.json", vectors.Receipts[0].JSON), write(outside, "bad.json", vectors.BadReceipts[0].JSON)
	var receipt lanternpay.Receipt
	need(0, json.Unmarshal(vectors.Receipts[0].JSON, &receipt))
	paid := receipt.Inclusion.Transfer
	if out := need(run("run", "-buildvcs=false", ".", network, good)); !strings.HasSuffix(out, fmt.Sprintln(paid.Recipient, "was paid", paid.Amount)) {
		t.Errorf("it prints %q", out)
	}
	if out, err := run("run", "-buildvcs=false", ".", network, bad); err == nil {
		t.Errorf("of a bad receipt it prints %q", out)
	}
}
