package main

// An exchange that gives each customer an account, as docs/keyring.md says. Its keyring screens, and is killed and restored.

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	customers = 24
	suspects  = 4 // The last customers. All that they could spend comes from a sanctioned account.
)

//go:embed keyring.py
var keyringProgram string

// Deposited is a deposit in the keyring's stream. Each ForeignCursor begins another listing, and is recorded with no transfer.
type Deposited struct {
	At       Time
	Listing  int
	Transfer *Transfer `json:",omitempty"`
}

var keyringChecks = []Check{
	paysOnce("D181/paid-twice", "keyring"),
	inTime("D181/late", "keyring"),
	onItsFace("D181/false-answer", func(c *Case) int { return count(c.Waits, is("keyring")) }),
	{"D181/unasked", func(c *Case, test Test) {
		for _, t := range c.facts().inOrder {
			if c.Programs[t.Sender] == "keyring" {
				asked := func(i Intent) bool { return strings.HasPrefix(i.Kind, "keyring") && i.Amount == t.Amount }
				test(t.Recipient == t.Sender || slices.ContainsFunc(c.Intents, asked), "nobody asked the keyring for %v", t)
			}
		}
	}, func(h *History, c *Case) { h.Intents = nil }},
	{"D182/deposits", func(c *Case, test Test) {
		type sight struct {
			listing int
			Transfer
		}
		times, last := map[sight]int{}, 0
		for _, d := range c.Deposited {
			if last = d.Listing; d.Transfer != nil {
				times[sight{last, *d.Transfer}]++
				test(times[sight{last, *d.Transfer}] == 1, "%v came twice in listing %d", d.Transfer, last)
			}
		}
		for _, t := range c.facts().inOrder {
			if c.Programs[t.Recipient] == "keyring" && t.Sender != c.Sanctioned && t.Sender != t.Recipient {
				test(times[sight{last, t}] > 0, "%v never came in listing %d", t, last)
			}
		}
	}, func(h *History, c *Case) { h.Deposited = append(h.Deposited, h.Deposited[len(h.Deposited)-1]) }},
	{"D183/screened", func(c *Case, test Test) {
		paid := c.paid()
		for _, i := range c.Intents {
			if i.Kind == "keyring-barred" {
				test(len(paid[i.Amount]) == 0, "%s had to be refused, and was paid by %v", i.Key, paid[i.Amount])
			}
		}
		for _, d := range c.Deposited {
			test(d.Transfer == nil || d.Transfer.Sender != c.Sanctioned, "%v had to be held", d.Transfer)
		}
	}, func(h *History, c *Case) {
		h.Deposited = append(h.Deposited, Deposited{Transfer: &Transfer{Slot: Slot{Sender: c.Sanctioned}}})
	}},
}

// Keyring is the exchange's backend, which keeps its cursor safe.
type Keyring struct {
	*Town
	accounts   []Address
	sanctioned *Account
	paying     sync.RWMutex // A restore waits for payments, since one in their midst can split the votes (K4).

	mu       sync.Mutex
	input    io.Writer
	kill     func()
	waiting  map[int]chan keyringSays
	requests int
	cursor   string
	listing  int
	listed   Total // What this listing adds up to.
}

type keyringSays struct {
	Number             int
	Code, Said, Cursor string
	Receipts           []*Receipt
}

// NewKeyring is called once the network is founded. The genesis funds none of its accounts.
func (t *Town) NewKeyring() *Keyring {
	k := &Keyring{Town: t, sanctioned: <-t.wealthy}
	var made struct{ Phrase string }
	must(json.Unmarshal(t.Home.command("wallet", "create", "--test", "--json", "--wallet", "keyring"), &made))
	t.phrases["keyring"], t.Sanctioned = made.Phrase, k.sanctioned.Address
	t.Home.command("reserves", "sign", "--challenge", challenge, "--wallet", "keyring", "--accounts", fmt.Sprint(customers), "--out", "signed.csv")
	for line := range strings.Lines(string(need(os.ReadFile(t.Home.path("signed.csv"))))) {
		var a Address
		if first, _, _ := strings.Cut(line, ","); a.UnmarshalText([]byte(first)) == nil {
			k.accounts, t.Programs[a], t.used[a] = append(k.accounts, a), "keyring", true
		}
	}
	return k
}

// start runs the process. Every request that is open when it ends gets an empty answer.
func (k *Keyring) start() {
	k.mu.Lock()
	defer k.mu.Unlock()
	cmd := k.Home.cmd("python3", "-c", keyringProgram, "keyring", fmt.Sprint(customers), k.sanctioned.String())
	if k.cursor != "" {
		cmd.Args = append(cmd.Args, k.cursor)
	}
	log := need(os.OpenFile(k.Home.path("keyring.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	cmd.Env, cmd.Stderr = append(cmd.Env, "PYTHONPATH="+need(filepath.Abs(*pythonFlag))), log
	output, waiting, ended := need(cmd.StdoutPipe()), map[int]chan keyringSays{}, make(chan struct{})
	k.input, k.waiting = need(cmd.StdinPipe()), waiting
	must(cmd.Start())
	k.kill = func() { cmd.Process.Kill(); <-ended }
	go func() {
		defer close(ended)
		for lines := bufio.NewReader(output); ; {
			line, err := lines.ReadBytes('\n')
			if err != nil {
				break
			}
			var said keyringSays
			must(json.Unmarshal(line, &said))
			k.hear(said)
		}
		if cmd.Wait(); cmd.ProcessState.Exited() {
			record.Add(Exit{At: now(), Node: "keyring", Code: cmd.ProcessState.ExitCode(), Said: "(see keyring.log)"})
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		for _, answer := range waiting {
			close(answer)
		}
		k.waiting = nil
	}()
}

func (k *Keyring) hear(said keyringSays) {
	var deposits []Proven
	if said.Cursor != "" {
		deposits = k.verify(said, func(t Transfer) bool { return slices.Contains(k.accounts, t.Recipient) })
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if said.Number > 0 {
		k.waiting[said.Number] <- said
		delete(k.waiting, said.Number)
	} else if k.cursor = said.Cursor; said.Code == "ForeignCursor" {
		k.listing, k.listed = k.listing+1, 0
		record.Add(Deposited{At: now(), Listing: k.listing})
	}
	for _, d := range deposits {
		k.listed += Total(d.Amount)
		record.Add(Deposited{now(), k.listing, &d.Transfer})
	}
}

func (k *Keyring) verify(said keyringSays, asked func(Transfer) bool) (proven []Proven) {
	for _, r := range said.Receipts {
		if r == nil {
			record.Wrong("D181/false-answer", "the keyring has no receipt for what it gave: %+v", said)
		} else {
			proven = append(proven, k.accept("keyring", r.Bundle(), asked)...)
		}
	}
	return proven
}

// ask makes one request, and gives "ok" or the class of its error.
func (k *Keyring) ask(account int, to Address, i Intent) string {
	answer := make(chan keyringSays, 1)
	k.mu.Lock()
	if k.requests++; k.waiting == nil {
		close(answer)
	} else {
		k.waiting[k.requests] = answer
		json.NewEncoder(k.input).Encode(map[string]any{"Number": k.requests, "Account": account, "Recipient": to, "Amount": i.Amount, "ID": i.Key})
	}
	k.mu.Unlock()
	c := Command{Begin: now(), What: "keyring"}
	said := keyringSays{Code: "Silent"}
	select {
	case said = <-answer:
	case <-time.After(comeback):
	}
	c.End, c.Code, c.Said = now(), said.Code, i.Key+" "+said.Said
	record.Add(c)
	k.verify(said, func(t Transfer) bool {
		return t.Sender == k.accounts[account] && t.Recipient == to && t.Amount == i.Amount
	})
	return said.Code
}

// withdraw pays from one account, and often repeats an old id. An honest, funded payment can only be delayed.
func (k *Keyring) withdraw(account int) func(*rand.Rand) bool {
	type payout struct {
		Intent
		to Address
	}
	var made []payout
	return func(rng *rand.Rand) bool {
		k.paying.RLock()
		defer k.paying.RUnlock()
		if len(made) == 0 || rng.IntN(4) > 0 {
			to := pick(rng, []Address{k.payee.Address, k.payee.Address, k.accounts[(account+1)%(customers-suspects)]})
			made = append(made, payout{intend("keyring", fmt.Sprint("customer", account, "/", len(made))), to})
		} else {
			made = append(made, pick(rng, made))
		}
		p := made[len(made)-1]
		return k.keepTrying("keyring", func() (bool, string) {
			code := k.ask(account, p.to, p.Intent)
			if !slices.Contains([]string{"ok", "", "Silent", "Pending", "Unanswered", "Unsure"}, code) {
				record.Wrong("D181/false-answer", "%s got %s", p.Key, code)
			}
			return code == "ok", code
		})
	}
}

// Start funds the accounts, and uses and harms the keyring until ctx ends. It draws from a generator of its own.
func (k *Keyring) Start(ctx context.Context) {
	rng, bank := rand.New(rand.NewPCG(k.Seed, 2)), <-k.wealthy
	cleared, suspect := k.accounts[:customers-suspects], k.accounts[customers-suspects:]
	for _, a := range cleared {
		k.pay("pay", bank, a, rich/50)
	}
	for _, a := range suspect {
		k.pay("pay", bank, a, reserve)
		k.pay("pay", k.sanctioned, a, rich/50)
	}
	k.start()
	for account := range cleared {
		k.repeat(ctx, rng, 3*time.Second, k.withdraw(account))
	}
	k.repeat(ctx, rng, 300*time.Millisecond, func(rng *rand.Rand) bool { return k.pay("pay", bank, pick(rng, cleared), 1+rng.Uint64N(100)) })
	k.repeat(ctx, rng, time.Second, func(rng *rand.Rand) bool {
		account, to := rng.IntN(customers), k.payee.Address
		if account < len(cleared) {
			to = k.sanctioned.Address
		}
		k.ask(account, to, intend("keyring-barred", fmt.Sprint("barred", rng.Uint64())))
		return true
	})
	k.repeat(ctx, rng, 10*time.Second, k.harm)
	k.repeat(ctx, rng, 15*time.Second, k.proveReserves)
}

// harm kills the keyring at any moment. Or it waits for payments, and goes back to the last copy, or to the phrase alone.
func (k *Keyring) harm(rng *rand.Rand) bool {
	time.Sleep(8 * time.Second)
	kind := pick(rng, []string{"kill", "kill", "old-folder", "phrase"})
	if _, err := os.Stat(k.Home.path("old-keyring")); kind == "old-folder" && err != nil {
		kind = "kill"
	}
	if kind != "kill" {
		k.paying.Lock()
		defer k.paying.Unlock()
	}
	at := now()
	switch k.kill(); kind {
	case "kill":
		k.Home.copy("keyring", "old-keyring")
	case "old-folder":
		k.Home.copy("old-keyring", "keyring")
	case "phrase":
		k.restoreWallet("keyring")
	}
	record.Add(Fault{at, now(), kind, "keyring", nil})
	k.start()
	return true
}

// Close waits for the stream to add up to what the last reads show, less what is held.
func (k *Keyring) Close(final Final) {
	var due Total
	for _, a := range k.accounts {
		due += final.Reads[a].Credited
	}
	await(comeback, func() bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		return k.listed+suspects*(rich/50) >= due
	})
	k.kill()
}
