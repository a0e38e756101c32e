package main

// The judge. It reads a record, runs every check on it, and then shows that each can fail, on a spoilt copy.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
)

// Check is one way to refute a promise. Its name is the promise's id in check/promises.md, a slash, and a word or two.
type Check struct {
	name  string
	holds func(*Case, Test)
	spoil func(*History, *Case) // It adds to a copy of the record what the check must object to.
}

// Test notes one trial of a promise. The words say how it broke, if it did.
type Test func(held bool, format string, args ...any)

type Tally struct {
	Tested int `json:"tested"`
	Broken int `json:"broken"`
	found  []string
}

func (c Check) run(on *Case) (t Tally) {
	c.holds(on, func(held bool, format string, args ...any) {
		if t.Tested++; !held {
			t.Broken, t.found = t.Broken+1, append(t.found, fmt.Sprintf(format, args...))
		}
	})
	return t
}

// canFail says whether the check objects to more in a spoilt copy of the record.
func (c Check) canFail(on *Case, before Tally) (noticed bool) {
	defer func() { recover() }() // A record may have nothing of the kind to spoil.
	h := *on.History
	for _, list := range reflect.ValueOf(&h).Elem().Fields() {
		list.SetCap(list.Len()) // So that appending copies.
	}
	c.spoil(&h, on)
	return c.run(NewCase(&h)).Broken > before.Broken
}

// Case is a record, with what follows from it.
type Case struct {
	*History
	Setup
	final Final
	facts func() *Facts
}

// Facts is what the record shows of each transfer.
type Facts struct {
	signed    map[Transfer]Time // The product's own transfers count as signed at the start.
	rivals    map[Slot][]Transfer
	certified map[Transfer]Time // When some client first had proof of it: never, if only the last reads show it.
	delivered map[Transfer]Time
	cheats    map[Address]bool // They signed twice.
	doubled   map[Slot][]Transfer
	tainted   map[Address]bool // They had part in a double spend, so they have no right balance.
	inOrder   []Transfer       // All that are certified, by the last reads, but for the doubled.
	toHot     []Transfer       // Those that pay the merchant.
}

func NewCase(h *History) *Case {
	c := &Case{History: h, Setup: h.Setups[0]}
	if len(h.Finals) > 0 {
		c.final = h.Finals[len(h.Finals)-1]
	}
	c.facts = sync.OnceValue(c.deduce)
	return c
}

func earliest(times map[Transfer]Time, t Transfer, at Time) {
	if before, ok := times[t]; !ok || at < before {
		times[t] = at
	}
}

func (c *Case) deduce() *Facts {
	f := &Facts{map[Transfer]Time{}, map[Slot][]Transfer{}, map[Transfer]Time{}, map[Transfer]Time{},
		map[Address]bool{}, map[Slot][]Transfer{}, map[Address]bool{}, nil, nil}
	sign := func(t Transfer, at Time) {
		if _, known := f.signed[t]; !known {
			if f.signed[t], f.rivals[t.Slot] = at, append(f.rivals[t.Slot], t); len(f.rivals[t.Slot]) > 1 {
				f.cheats[t.Sender] = true
			}
		}
	}
	for _, s := range c.Signed {
		if !s.Forged {
			sign(s.Transfer, s.At)
		}
	}
	for _, r := range c.Receipts {
		if earliest(f.certified, r.Transfer, r.At); c.Programs[r.Sender] != "" {
			sign(r.Transfer, 0)
		}
	}
	for _, w := range c.Waits {
		if w.OK && (w.What == "deliver" || w.What == "reveal") {
			earliest(f.delivered, *w.Transfer, w.End)
		}
	}
	// A slot that has settled, and for which nobody fetched a receipt, went to its only transfer. Of rivals, the sum debited tells which.
	winners, spent := map[Slot][]Transfer{}, map[Address]Total{}
	for t := range f.certified {
		winners[t.Slot], spent[t.Sender] = append(winners[t.Slot], t), spent[t.Sender]+Total(t.Amount)
	}
	for _, contested := range []bool{false, true} {
		for slot, rivals := range f.rivals {
			end := c.final.Reads[slot.Sender]
			for _, t := range rivals {
				if len(winners[slot]) == 0 && c.final.settled(slot) && len(rivals) > 1 == contested &&
					(!contested || spent[t.Sender]+Total(t.Amount) == end.Debited) {
					f.certified[t], winners[slot], spent[t.Sender] = never, []Transfer{t}, spent[t.Sender]+Total(t.Amount)
				}
			}
		}
	}
	// If an account has several such slots, the sum must tell them all, in only one way.
	open := map[Address][][]Transfer{}
	for slot, rivals := range f.rivals {
		if len(winners[slot]) == 0 && c.final.settled(slot) {
			open[slot.Sender] = append(open[slot.Sender], rivals)
		}
	}
	for sender, slots := range open {
		for _, t := range onlyChoice(slots, spent[sender], c.final.Reads[sender].Debited) {
			f.certified[t], winners[t.Slot], spent[sender] = never, []Transfer{t}, spent[sender]+Total(t.Amount)
		}
	}
	for slot, won := range winners {
		// A hidden receipt may also lose to a rival that validators certified among themselves.
		if end := c.final.Reads[slot.Sender]; len(won) == 1 && c.final.settled(slot) {
			for _, t := range f.rivals[slot] {
				if t != won[0] && spent[t.Sender]-Total(won[0].Amount)+Total(t.Amount) == end.Debited {
					won = append(won, t)
				}
			}
		}
		if len(won) > 1 {
			f.doubled[slot], f.tainted[slot.Sender] = won, true
			for _, t := range won {
				f.tainted[t.Recipient] = true
			}
		}
	}
	for t := range f.certified {
		// Validators go on trying to finish a contested slot, and may succeed after the last reads.
		afterwards := f.cheats[t.Sender] && c.final.At < f.certified[t] && !c.final.settled(t.Slot)
		if len(f.doubled[t.Slot]) == 0 && !afterwards {
			f.inOrder = append(f.inOrder, t)
		}
		if c.Programs[t.Recipient] == "hot" {
			f.toHot = append(f.toHot, t)
		}
	}
	slices.SortFunc(f.inOrder, func(a, b Transfer) int { return a.Compare(b.Slot) })
	for i := len(f.inOrder) - 1; i > 0; i-- { // A transfer is certified only after those before it in its lane.
		if later, t := f.inOrder[i], f.inOrder[i-1]; later.Sender == t.Sender && later.Lane() == t.Lane() {
			earliest(f.certified, t, f.certified[later])
			if at, ok := f.delivered[later]; ok {
				earliest(f.delivered, t, at)
			}
		}
	}
	return f
}

// onlyChoice takes one rival from each slot, so that they bring one sum to another. It returns nothing unless exactly one choice does.
func onlyChoice(slots [][]Transfer, from, to Total) []Transfer {
	ways := map[Total][]Transfer{from: {}} // A sum that is reached in two ways has nil.
	for _, rivals := range slots {
		next := map[Total][]Transfer{}
		for sum, chosen := range ways {
			for _, t := range rivals {
				more := sum + Total(t.Amount)
				if _, again := next[more]; again || chosen == nil {
					next[more] = nil
				} else {
					next[more] = append(slices.Clip(chosen), t)
				}
			}
		}
		ways = next
	}
	return ways[to]
}

// Books holds each account's counters over time, if each certified transfer counts from a given moment.
type Books map[Address][]entry

type entry struct {
	from Time
	Counters
}

func (c *Case) books(moment func(Transfer) Time) Books {
	books := Books{}
	for a, balance := range c.Opening {
		books[a] = []entry{{0, Counters{Credited: Total(balance)}}}
	}
	for _, t := range c.facts().inOrder {
		at := moment(t)
		books[t.Sender] = append(books[t.Sender], entry{at, Counters{1, 0, Total(t.Amount)}})
		books[t.Recipient] = append(books[t.Recipient], entry{at, Counters{0, Total(t.Amount), 0}})
	}
	for _, entries := range books {
		slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.from, b.from) })
		for i := 1; i < len(entries); i++ {
			e, before := &entries[i], entries[i-1]
			e.Counters = Counters{e.Next + before.Next, e.Credited + before.Credited, e.Debited + before.Debited}
		}
	}
	return books
}

func (c *Case) whenSigned() Books {
	return c.books(func(t Transfer) Time { return c.facts().signed[t] })
}
func (c *Case) whenCertified() Books {
	return c.books(func(t Transfer) Time { return c.facts().certified[t] })
}

// whenDecided counts an equivocator's transfer only once its receipt has been delivered.
func (c *Case) whenDecided() Books { return c.decidedAt(c.facts().delivered) }

// whenPublished also counts one once validators have had time to share what a follower was shown.
func (c *Case) whenPublished() Books {
	decided := maps.Clone(c.facts().delivered)
	for _, s := range c.Shown {
		if s.Transfer != nil {
			earliest(decided, *s.Transfer, s.At+patience)
		}
	}
	return c.decidedAt(decided)
}

func (c *Case) decidedAt(decided map[Transfer]Time) Books {
	f := c.facts()
	return c.books(func(t Transfer) Time {
		if at, ok := decided[t]; f.cheats[t.Sender] && ok {
			return at
		} else if f.cheats[t.Sender] {
			return never
		}
		return f.certified[t]
	})
}

func (b Books) at(a Address, t Time) Counters {
	entries := b[a]
	if n := sort.Search(len(entries), func(i int) bool { return entries[i].from > t }); n > 0 {
		return entries[n-1].Counters
	}
	return Counters{}
}

func (a Counters) atMost(b Counters) bool {
	return a.Next <= b.Next && a.Credited <= b.Credited && a.Debited <= b.Debited
}

func (c *Case) honest(validator int) bool { return !slices.Contains(c.Byzantine, validator) }

func (c *Case) withQuorum(begin, end Time) Time {
	return timeWhile(c.States, begin, end, State.hasQuorum)
}

// withService is withQuorum, less the time in which the merchant service was itself down or paused.
func (c *Case) withService(begin, end Time) Time {
	sum := c.withQuorum(begin, end)
	for _, f := range c.Faults {
		if from, until := max(begin, f.At), min(end, f.Until); f.Node == merchant && from < until {
			sum -= c.withQuorum(from, until)
		}
	}
	return sum
}

// fault finds a fault of a node that began between two times, and for which which holds.
func (c *Case) fault(node string, begin, end Time, which func(Fault) bool) *Fault {
	i := slices.IndexFunc(c.Faults, func(f Fault) bool { return f.Node == node && begin <= f.Until && f.At <= end && which(f) })
	if i < 0 {
		return nil
	}
	return &c.Faults[i]
}

// lost finds a fault, before end, in which a node lost what it wrote between two times.
func (c *Case) lost(node string, from, to, end Time) *Fault {
	return c.fault(node, from, end, func(f Fault) bool { return f.LostSince != nil && *f.LostSince <= to })
}

func validatorName(id int) string { return fmt.Sprint("validator", id) }

// beforeTheEnd are the checks that still mean something if the network stopped, so that there are no last reads.
var beforeTheEnd = []string{"P5/late", "P9/behind", "P10/never-back", "D6/exit", "D6/hung", "D17/slow-read", "D23/blackout",
	"D24/damage", "D27/over-budget", "D27/stays-full", "D83/memory", "D102/reboot", "D105/goes-on", "D106/pays-again",
	"D118/opens", "D120/moved", "D120/found", "D124/mends", "D124/over-udp", "D124/back-on-tcp", "D124/behind",
	"D142/twin-ends", "D77/behind", "D77/each-gateway", "D168/store-opens", "D168/old-wallet",
	"D180/opens", "D180/recovers"}

// ofNamedActs are the checks that the default timetable does not put to the test.
var ofNamedActs = []string{"D86/delivered", "D113/signs-again", "D65/cancelling-undone", "D65/cancelled-early", "D65/stays-cancelling",
	"D136/false-answer", "D136/never-glanced"}

// Report judges a record, prints the verdict, and returns the exit code.
func Report(path string) int {
	on := NewCase(ReadRecord(path))
	tallies, controls := make([]Tally, len(checks)), make([]bool, len(checks))
	var all sync.WaitGroup
	room := make(chan struct{}, min(4, runtime.NumCPU()))
	for i, check := range checks {
		room <- struct{}{}
		all.Go(func() {
			if len(on.Finals) > 0 || slices.Contains(beforeTheEnd, check.name) {
				tallies[i] = check.run(on)
			}
			controls[i] = tallies[i].Tested > 0 && check.canFail(on, tallies[i])
			<-room
		})
	}
	all.Wait()

	promises, broken, untested, cannotFail := map[string]Tally{}, map[string]int{}, []string{}, []string{}
	excused, ok := strings.Split(*excuseFlag, ","), len(on.Finals) > 0
	var findings strings.Builder
	for i, check := range checks {
		t := tallies[i]
		id, _, _ := strings.Cut(check.name, "/")
		promises[id] = Tally{Tested: promises[id].Tested + t.Tested, Broken: promises[id].Broken + t.Broken}
		same := func(c Check) bool { return c.name == check.name }
		ofAnchors, ofUpgrade := slices.ContainsFunc(anchorChecks, same), slices.ContainsFunc(upgradeChecks, same)
		ofKeyring := slices.ContainsFunc(slices.Concat(keyringChecks, reservesChecks), same)
		named := slices.Contains(ofNamedActs, check.name) || slices.ContainsFunc(keyChecks, same)
		due := ofAnchors && on.Anchored || ofUpgrade && on.Upgraded || ofKeyring && on.Sanctioned != Address{}
		if ok = ok && !(due && t.Tested == 0); t.Tested == 0 && !due && (named || ofAnchors || ofUpgrade || ofKeyring) {
			continue
		} else if t.Tested == 0 {
			untested = append(untested, check.name)
		} else if !controls[i] {
			cannotFail, ok = append(cannotFail, check.name), false
		}
		if t.Broken > 0 {
			broken[check.name], ok = t.Broken, ok && slices.Contains(excused, check.name)
			fmt.Printf("BROKEN %s, %d times in %d\n", check.name, t.Broken, t.Tested)
		}
		for n, text := range t.found {
			if fmt.Fprintf(&findings, "%s: %s\n", check.name, text); n < 4 {
				fmt.Printf("    %.400s\n", text)
			}
		}
	}
	must(os.WriteFile(filepath.Join(filepath.Dir(path), "findings.txt"), []byte(findings.String()), 0o600))
	ok = ok && (!on.Whole || len(untested) == 0)
	report := map[string]any{"ok": ok, "seed": on.Seed, "build": on.Build, "promises": promises, "broken": broken,
		"excused": *excuseFlag, "untested": untested, "cannot_fail": cannotFail, "checks": len(checks)}
	maps.Copy(report, on.figures())
	fmt.Println(string(need(json.Marshal(report))))
	if ok {
		return 0
	}
	return 1
}

func (c *Case) figures() map[string]any {
	waits, faults, phases, stalls := map[string][]Time{}, map[string]int{}, map[string]int{}, map[string][]Time{}
	var end Time
	for _, w := range c.Waits {
		waits[w.What], end = append(waits[w.What], c.withQuorum(w.Begin, w.End)), max(end, w.End)
	}
	for _, f := range c.Faults {
		faults[strings.TrimRight(f.Node, "0123456789")+" "+f.Kind]++
	}
	gaps := map[string]int{}
	for _, s := range c.Shown {
		if s.Transfer == nil && s.At > 0 {
			gaps[s.Follower]++
		}
	}
	for _, s := range c.Samples {
		phase, _, _ := strings.Cut(s.Ready, ":")
		phases[phase]++
	}
	for _, s := range c.Stalls {
		stalls[s.Of] = append(stalls[s.Of], s.Length)
	}
	var datagrams int64
	for _, carried := range c.Carried {
		datagrams += carried.Datagrams
	}
	spread := func(lists map[string][]Time) map[string][]int64 {
		out := map[string][]int64{}
		for name, times := range lists {
			slices.Sort(times)
			ms := func(percent int) int64 { return times[(len(times)-1)*percent/100].Milliseconds() }
			out[name] = []int64{int64(len(times)), ms(50), ms(99), ms(100)}
		}
		return out
	}
	return map[string]any{"seconds": int(end.Seconds()), "certified": len(c.facts().certified), "faults": faults, "validator_samples": phases, "feed_gaps": gaps, "datagrams": datagrams,
		"waits_count_p50_p99_max_ms": spread(waits), "machine_stalls_count_p50_p99_max_ms": spread(stalls)}
}
