package main

// Two devices of one account split the votes, and the real `lantern` command thaws it. It also calls payments off.

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

type (
	// Thawed is a look at an account whose first lane had a contest, while none of its devices is paying.
	Thawed struct {
		At        Time
		Rivals    [2]Transfer
		Others    uint64 // The sum of its other payments, all of which a command has called confirmed.
		Delivered bool   // The first rival's receipt has been delivered, and a device has run since.
		LaneReading
		Balance, Shown uint64 // By a plain read, and by `lantern balance`.
	}
	// Repeated is a contested payment's command, run again.
	Repeated struct {
		Command
		Own, Other Transfer
	}
	// Undated is the first command for a new, small id after a thaw. No date in an id counts.
	Undated struct {
		Command
		Amount, Held uint64 // Held is what the closed lane still held afterwards.
	}
	// CalledOff is a payment that a command has said can no longer be paid.
	CalledOff struct {
		At Time
		Transfer
	}
	// Owner has two devices, each with a folder of one wallet.
	Owner struct {
		Address
		devices  [2]string
		amounts  [2]uint64 // Of the rivals. The first gets the more votes.
		withheld bool      // The first is certified in secret. Otherwise neither ever is.
		paid     uint64
		contest  uint64 // The rivals' sequence.
	}
)

// ownersOf says how many owners an act needs. newOwners must make them before the genesis.
var ownersOf = map[string]int{"thaw": 3, "freeze": 6, "call-off": 2}

func (t *Town) newOwners(count int) (owners []*Owner) {
	for i := range count {
		amounts := [][2]uint64{{5e6, 2e6}, {2e6, 5e6}, {2e6, 5e6}}[i%3]
		name := fmt.Sprint("phone", len(t.Programs))
		o := &Owner{Address: t.NewWallet(t.Home, name), devices: [2]string{name, name + "-laptop"}, amounts: amounts, withheld: i%3 < 2}
		owners, t.phrases[o.devices[1]] = append(owners, o), t.phrases[name]
	}
	return owners
}

// satOn has the amount of each transfer that a sitting gateway has kept. No two intents have one amount.
var satOn sync.Map

// sittingGateway stands in front of a real one. It keeps every transfer, and says nothing of it.
func (s *Scene) sittingGateway() (string, chan SignedTransfer) {
	address, kept := s.address(), make(chan SignedTransfer, 1000)
	proxy := httputil.NewSingleHostReverseProxy(need(url.Parse(s.Gateways[2].url())))
	serve(address, func(out http.ResponseWriter, r *http.Request) {
		var signed SignedTransfer
		if r.URL.Path != "/v1/transfers" {
			proxy.ServeHTTP(out, r)
		} else if json.NewDecoder(r.Body).Decode(&signed) == nil {
			kept <- signed
			satOn.Store(signed.Amount, true)
			<-r.Context().Done()
		}
	})
	return "http://" + address, kept
}

// eachOwner plays the scene's owners at once, each with a sitting gateway of its own.
func (s *Scene) eachOwner(play func(rng *rand.Rand, o *Owner, gateway string, kept chan SignedTransfer)) {
	var all sync.WaitGroup
	for _, o := range s.owners {
		rng := fork(s.rng)
		gateway, kept := s.sittingGateway()
		all.Go(func() { play(rng, o, gateway, kept) })
	}
	all.Wait()
}

func (s *Scene) payAs(rng *rand.Rand, o *Owner, what, device string) bool {
	i := intend("wallet", fmt.Sprint(device, "-", o.paid))
	return s.insist(rng, what, i.Key, append(s.order(o, i, device), "--id", i.Key)...)
}

// order counts a payment as the owner's, and returns its command.
func (s *Scene) order(o *Owner, i Intent, device string) []string {
	o.paid += i.Amount
	return []string{"pay", s.payee.String(), money(i.Amount), "--wallet", device}
}

// payLarge pays an id that the closed lane cannot afford.
func (s *Scene) payLarge(rng *rand.Rand, o *Owner, device string) bool {
	i := Intent{now(), "wallet", device + "-large", o.amounts[0] + o.amounts[1] + lastAmount.Add(1)}
	record.Add(i)
	return s.insist(rng, "thawed-pay", i.Key, append(s.order(o, i, device), "--id", i.Key)...)
}

// payUnnamed pays with no id. Such a command is repeated only if it signed nothing, so it is not killed at random.
func (s *Scene) payUnnamed(o *Owner, device string) bool {
	i := intend("wallet", device+"-unnamed")
	command := s.order(o, i, device)
	return s.keepTrying("thawed-pay", func() (bool, string) {
		c := Command{What: "thawed-pay", Key: i.Key}
		lines := s.lantern(&c, comeback, command...)
		if record.Add(c); c.Exit != 1 {
			command = []string{"finish", "--wallet", device}
		}
		// Once it has finished all else, `finish` prints what is held, and exits with 75 for that.
		var finished struct{ Held int }
		onlyHeld := c.Exit == 75 && len(lines) > 0 && json.Unmarshal(lines[0], &finished) == nil && finished.Held > 0
		return c.Exit == 0 || onlyHeld, c.Code
	})
}

// payDated asks for a version 7 UUID from a minute hence, which is in as much doubt as any other id.
func (s *Scene) payDated(rng *rand.Rand, o *Owner, device string) bool {
	return s.payUndated(rng, o, device, fmt.Sprintf("%012x70008%015x", time.Now().Add(time.Minute).UnixMilli(), rng.Uint64()>>4))
}

// payUndated asks for an id that, for all this device can know, the other has signed in the closed lane. Then it gives its word.
func (s *Scene) payUndated(rng *rand.Rand, o *Owner, device, id string) bool {
	i := intend("wallet", id)
	command := append(s.order(o, i, device), "--id", i.Key)
	var first Command
	await(3*comeback, func() bool { // No answer is not a refusal.
		first = Command{What: "undated", Key: i.Key}
		s.lantern(&first, comeback, command...)
		record.Add(first)
		return first.Code != "unanswered"
	})
	if after, read := s.ReadLane(o.Address, 0); read {
		record.Add(Undated{first, i.Amount, after.Held})
	}
	return s.insist(rng, "thawed-pay", i.Key, append(command, "--not-paid-before")...)
}

// leavePending has a device pay through a sitting gateway, until its command gives up.
func (s *Scene) leavePending(o *Owner, device int, gateway string) (key string, command []string) {
	i := Intent{now(), "wallet", o.devices[device] + "-pending", o.amounts[device] + lastAmount.Add(1)}
	record.Add(i)
	command = []string{"pay", s.spare().String(), money(i.Amount), "--id", i.Key, "--wallet", o.devices[device]}
	untilSatOn(i.Amount, func(seconds int) int {
		c := Command{What: "sat-on", Key: i.Key}
		s.lantern(&c, comeback, slices.Concat(command, []string{"--gateway", gateway, "--timeout", fmt.Sprint(seconds)})...)
		record.Add(c)
		return c.Exit
	})
	return i.Key, command
}

// untilSatOn repeats a payment until it is pending, and a sitting gateway has it. A command that signs as its time
// runs out is pending too, though it has sent nothing. A try that was too short is followed by a longer one.
func untilSatOn(amount uint64, pay func(seconds int) (exit int)) {
	seconds := 2
	await(comeback, func() bool {
		seconds = min(2*seconds, 32)
		exit := pay(seconds)
		_, kept := satOn.Load(amount)
		return exit == 75 && kept
	})
}

// thaw plays three contests. The heavier rival is certified in secret, or the lighter, or neither.
func (s *Scene) thaw() {
	at := now()
	s.eachOwner(func(rng *rand.Rand, o *Owner, gateway string, kept chan SignedTransfer) {
		s.freeze(rng, o, gateway, kept)()
	})
	s.note(at, s.name, s.Home, nil)
}

// showUntilAnswered asks an honest validator again if it gives no vote, as when its disk is full for a moment.
func (s *Scene) showUntilAnswered(b *Batch, nodes ...*Node) []Vote {
	var votes [validators][]Vote
	each(nodes, func(v *Node) {
		await(patience, func() bool { votes[v.id] = s.showTo(b, v); return votes[v.id] != nil || v.byzantine })
	})
	return slices.Concat(votes[:]...)
}

// freeze has an owner's devices split the votes.
func (s *Scene) freeze(rng *rand.Rand, o *Owner, gateway string, kept chan SignedTransfer) (thaw func()) {
	if !s.payAs(rng, o, "wallet", o.devices[0]) {
		return nothing
	}
	s.Home.copy(o.devices[0], o.devices[1])

	var rivals [2]SignedTransfer
	var commands [2][]string
	each([]int{0, 1}, func(i int) { _, commands[i] = s.leavePending(o, i, gateway) })
	for len(kept) > 0 {
		signed := <-kept
		rivals[slices.IndexFunc(o.amounts[:], func(a uint64) bool { return a/1e6 == signed.Amount/1e6 })] = signed
	}
	if rivals[0].Slot != rivals[1].Slot || rivals[0].Sender != o.Address {
		record.Wrong("D6/hung", "two devices did not both sign for one slot, but %v and %v", rivals[0].Transfer, rivals[1].Transfer)
		return nothing
	}
	both := [2]Transfer{rivals[0].Transfer, rivals[1].Transfer}
	o.contest = both[0].Sequence
	s.noteSigned(both[0])
	s.noteSigned(both[1])

	honest, first := shuffled(rng, s.Honest), batchOf(rivals[0])
	var votes []Vote
	each([]func(){
		func() { votes = s.showUntilAnswered(first, honest[:faulty+1]...) },
		func() {
			s.showUntilAnswered(batchOf(rivals[1]), slices.Concat(honest[faulty+1:], s.Network.Byzantine)...)
		},
	}, func(show func()) { show() })
	var receipt Receipt
	if o.withheld {
		receipt, o.withheld = s.certifyInSecret(first, votes)
	}
	return func() { s.thawOwner(rng, o, both, commands, receipt) }
}

// thawOwner is given the rivals, the commands that signed them, and the first one's receipt if that is withheld.
func (s *Scene) thawOwner(rng *rand.Rand, o *Owner, both [2]Transfer, commands [2][]string, receipt Receipt) {
	// One device pays while the other thaws. Then that one pays too.
	paidAgain, second := false, fork(rng)
	each([]func(){
		func() { paidAgain = s.payLarge(rng, o, o.devices[0]) },
		func() {
			s.insist(second, "thawed-pay", "", "thaw", "--wallet", o.devices[1])
		},
	}, func(run func()) { run() })
	if !paidAgain || !s.payUnnamed(o, o.devices[1]) || !s.payDated(rng, o, o.devices[0]) || !s.payUndated(rng, o, o.devices[1], o.devices[1]+"-undated") {
		return
	}
	repeat := func(i int) {
		r := Repeated{Command{What: "contested"}, both[i], both[1-i]}
		s.lantern(&r.Command, comeback, append(commands[i], "--timeout", "8")...)
		record.Add(r)
	}
	s.lookAt(o, both, false)
	each([]int{0, 1}, repeat)
	s.lookAt(o, both, false)
	if !o.withheld {
		return
	}

	s.readHidden(both[0])
	if !s.Deliver("reveal", receipt) {
		return
	}
	s.Read(both[0].Recipient)
	if !s.insist(rng, "thawed-pay", "", "thaw", "--wallet", o.devices[1]) {
		return
	}
	repeat(0)
	s.lookAt(o, both, true)
	// The other device made some of these, so the rows come from an indexer. A flagged read may keep them from being called complete.
	s.keepTrying("thawed-history", func() (bool, string) {
		sums, _, _ := s.ReadLanes(o.Address)
		c := s.history(o.Address, o.devices[0], sums.Next)
		return c.Got == c.Want && (c.Exit == 0 || c.Exit == 3 && !strings.Contains(c.Said, "do not add up")), c.Said
	})
}

func (s *Scene) lookAt(o *Owner, rivals [2]Transfer, delivered bool) {
	look := Thawed{At: now(), Rivals: rivals, Others: o.paid, Delivered: delivered}
	// Validators may still finish the contested slot. So look until nothing has moved meanwhile.
	if await(comeback, func() bool {
		before, _ := s.ReadLane(o.Address, 0)
		plain, read := s.read(o.Address, func(Read) {})
		var shown struct {
			Balance uint64 `json:"balance,string"`
		}
		c := Command{What: "balance"}
		lines := s.lantern(&c, comeback, "balance", "--wallet", o.devices[0])
		record.Add(c)
		after, readAgain := s.ReadLane(o.Address, 0)
		printed := (c.Exit == 0 || c.Exit == 3) && len(lines) > 0 && (Reply{Code: "ok", Body: lines[0]}).into(&shown)
		look.LaneReading, look.Balance, look.Shown = after, plain.Balance, shown.Balance
		return read && readAgain && printed && before == after
	}) {
		record.Add(look)
	} else {
		record.Wrong("D6/hung", "%v could not be read after its thaw", o.Address)
	}
}

// treasuryLane has the exchange's operator close the hot account's lane, while payouts go on.
func (s *Scene) treasuryLane() {
	at, closing := now(), -1
	s.keepTrying("open-lane", func() (bool, string) {
		var treasury struct{ Lane int }
		if reply := s.exchange.api("treasury", nil); !reply.into(&treasury) {
			return false, reply.Code
		} else if closing < 0 {
			closing = treasury.Lane
		}
		return treasury.Lane > closing, s.exchange.api("treasury/open-lane", map[string]any{"closing": closing}).Code
	})
	s.hold("pay", s.lasts)
	s.note(at, s.name, s.Home, nil)
}

// callOff has a gateway sit on two owners' payments. One cancels hers. The other loses his device, and shuts it out.
// Each payment is then shown to every validator, with the Byzantine ones' help, before and after its owner pays again.
func (s *Scene) callOff() {
	at := now()
	s.eachOwner(func(rng *rand.Rand, o *Owner, gateway string, kept chan SignedTransfer) {
		if !s.payAs(rng, o, "wallet", o.devices[0]) {
			return
		}
		key, _ := s.leavePending(o, 0, gateway)
		if len(kept) == 0 {
			record.Wrong("D6/hung", "%s was never sent to the only gateway that was named", key)
			return
		}
		signed, device, command := <-kept, o.devices[0], []string{"cancel", "--id", key}
		s.noteSigned(signed.Transfer)
		if o != s.owners[0] {
			device, command = o.devices[1], []string{"thaw", "--lost-device"}
			s.restoreWallet(device)
		}
		if !s.keepTrying("call-off", func() (bool, string) {
			c := Command{What: command[0]}
			s.lantern(&c, comeback, append(command, "--wallet", device)...)
			record.Add(c)
			return c.Exit == 0, c.Said
		}) {
			return
		}
		record.Add(CalledOff{now(), signed.Transfer})
		push := func() {
			b := batchOf(signed)
			s.certifyInSecret(b, s.showTo(b, s.Validators...))
			s.hostile.Submit(briefly(), "called-off", s.Gateways[2], signed)
		}
		push()
		s.payAs(rng, o, "thawed-pay", device)
		push()
	})
	s.note(at, s.name, s.Home, nil)
}
