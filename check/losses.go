package main

// Links that really lose packets. The kernel drops them, in a network namespace of this run's own, so that TCP
// sees the losses and the product turns to its datagrams.

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Carried is how many datagrams the relays were given in the whole run.
type Carried struct{ Datagrams int64 }

var lossChecks = []Check{
	inTime("D124/mends", "mends"),
	inTime("D124/over-udp", "over-udp"),
	inTime("D124/back-on-tcp", "back-on-tcp"),
	besideFault("D124/payments", func(f Fault) bool { return f.Kind == "lossy" }),
	comesBack("D124/behind", "lossy"),
}

// The product looks for no losses on loopback. So in the namespace, links use addresses that are reserved for documents.
const (
	remoteSubnet = "192.0.2."
	remoteHost   = remoteSubnet + "254"
)

func isolated() bool { return nodeSubnet == remoteSubnet }

// remote moves an address off loopback, if this run has a namespace.
func remote(address string) string {
	if !isolated() {
		return address
	}
	return strings.Replace(address, *hostFlag, remoteHost, 1)
}

// isolate starts this program again in a new network namespace. It knows one by its loopback, which is still down.
func isolate() {
	need(exec.LookPath("nft")) // It is first used minutes into the run.
	if need(net.InterfaceByName("lo")).Flags&net.FlagUp == 0 {
		succeed(exec.Command("ip", "link", "set", "lo", "up"))
		succeed(exec.Command("ip", "address", "add", remoteHost+"/24", "dev", "lo"))
		nodeSubnet = remoteSubnet
		return
	}
	unshare := []string{"unshare", "--net"}
	if os.Getuid() != 0 {
		unshare = append(unshare, "--map-current-user", "--keep-caps")
	}
	must(syscall.Exec(need(exec.LookPath("unshare")), append(unshare, os.Args...), os.Environ()))
}

// lose has every link to a validator lose these percentages of its packets, each way, from now on.
// A relay splits a connection in two. Both halves lose, since each end sees only its own. A datagram runs the risk once.
func (w *Network) lose(tcp, udp int) {
	size := []string{"mtu", "1500", "gso_max_segs", "1"}
	if tcp+udp == 0 {
		size = []string{"mtu", "65536", "gso_max_segs", "65535"}
	}
	succeed(exec.Command("ip", append([]string{"link", "set", "lo"}, size...)...))
	var ports []string
	for _, l := range w.Links {
		_, port, _ := net.SplitHostPort(l.address)
		ports = append(ports, port)
	}
	rules := "add table ip losses\nadd chain ip losses in { type filter hook input priority 0; }\nflush chain ip losses in\n"
	drop := func(percent int, which string) {
		if percent > 0 {
			rules += fmt.Sprintf("add rule ip losses in %s numgen random mod 100 <= %d drop\n", which, percent-1)
		}
	}
	drop(tcp, fmt.Sprintf("ip protocol tcp ip saddr %s0/24 ip daddr %[1]s0/24", remoteSubnet))
	drop(udp, fmt.Sprintf("udp sport { %s }", strings.Join(ports, ", ")))
	drop(udp, fmt.Sprintf("udp dport { %s }", strings.Join(ports, ", ")))
	nft := exec.Command("nft", "-f", "-")
	nft.Stdin = strings.NewReader(rules)
	succeed(nft)
}

// metric adds up every series of these nodes whose name has this ending.
func metric(nodes []*Node, ending string) (sum float64) {
	for _, n := range nodes {
		body, _ := get("http://" + n.admin + "/metrics")
		for line := range strings.Lines(string(body)) {
			if words := strings.Fields(line); len(words) > 1 && strings.HasSuffix(strings.Split(words[0], "{")[0], ending) {
				sum += need(strconv.ParseFloat(words[len(words)-1], 64))
			}
		}
	}
	return sum
}

// veryLossy loses over a quarter of all packets, each way. That time counts as one with a quorum.
func (s *Scene) veryLossy() {
	at := now()
	s.lose(27, 27)
	each(s.Gateways[:2], func(g *Node) { s.PayAt(g, "pay", s.sign(s.spare(), s.shop.Address, 1)) })
	s.hold("pay", 40*time.Second)
	s.lose(*lossFlag, *lossFlag)
	s.note(at, s.name, s.Home, nil)
}

// lossy loses a few packets, and restarts a validator meanwhile. Then UDP is blocked, and then more is lost than parity is meant for.
func (s *Scene) lossy() {
	const few, many, tooMany = 2, 10, 30
	at, listed := now(), s.Gateways[:2]
	payAtEach := func(what string) {
		each(listed, func(g *Node) { s.PayAt(g, what, s.sign(s.spare(), s.shop.Address, 1)) })
		s.hold("pay", s.lasts)
	}
	awaitParity := func() {
		s.lose(few, few)
		before := metric(s.Honest, "_link_mended_frames_total")
		s.keepTrying("mends", func() (bool, string) {
			s.payMany(s.rng, s.staked[1], 200) // Short frames have no parity.
			coding, mended := metric(listed, "_link_coding"), metric(s.Honest, "_link_mended_frames_total")-before
			return coding > 0 && mended > 0, fmt.Sprintf("%v links of gateways code, and %v frames were mended", coding, mended)
		})
		payAtEach("over-udp")
	}
	awaitParity()
	s.killOne()
	awaitParity()
	s.lose(few, 100)
	payAtEach("back-on-tcp")
	s.lose(many, many)
	payAtEach("back-on-tcp")

	// TCP cannot carry the load at this rate, so it counts as a cut. Every answer must be right, and payments must resume.
	back := s.Away(s.Validators...)
	s.lose(tooMany, tooMany)
	time.Sleep(10*time.Second + s.lasts)
	s.lose(*lossFlag, *lossFlag)
	back()
	payAtEach("back-on-tcp")
	s.note(at, s.name, s.Home, nil)
}
