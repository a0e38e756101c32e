package main

// Services read their settings again on SIGHUP, under load.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"syscall"
)

var reloadChecks = []Check{
	inTime("D146/not-reloaded", "reload"),
	onItsFace("D146/half-reloaded", func(c *Case) int { return count(c.Waits, is("reload")) }),
}

// hangUp signals a node that runs the product. If it ends, that breaks D6.
func (n *Node) hangUp() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil && n.program[0] == *lanternFlag {
		n.process.Signal(syscall.SIGHUP)
	}
}

// reloadUntil signals a node, and waits until its log says these words once more.
func (s *Scene) reloadUntil(n *Node, words string) {
	said := func() int { return bytes.Count(need(os.ReadFile(n.path("log"))), []byte(words)) }
	before := said()
	n.hangUp()
	s.keepTrying("reload", func() (bool, string) { return said() > before, fmt.Sprintf("%v should say %q", n, words) })
}

func (c *Client) answers(n *Node) bool {
	return n.ready() || c.request(briefly(), n.url(), nil).Status != 0
}

func (s *Scene) reload() {
	at := now()
	each(slices.Concat(s.Honest, s.Gateways, s.Indexers, []*Node{s.Merchant}), func(n *Node) {
		// The act before may only just have started it.
		await(comeback, func() bool { return s.answers(n) })
		s.reloadUntil(n, "reloaded")
	})
	each(s.Gateways, s.changeTokens)
	s.hold("pay", 0)
	s.note(at, s.name, s.Home, nil)
}

// changeTokens gives a gateway a token, takes it away in a file that is broken, and then in a good one.
func (s *Scene) changeTokens(g *Node) {
	var made struct {
		Token  string
		Client struct {
			Hash string `json:"token_sha256"`
		}
	}
	must(json.Unmarshal(g.command("gateway", "token", "backend", "--json"), &made))
	settings := need(os.ReadFile(g.path("gateway.toml")))
	// A gateway that lists no token at all takes everyone for a stranger, so another stays throughout.
	other := fmt.Sprintf("[[clients]]\nname = \"other\"\ntoken_sha256 = \"%064x\"\nweight = 1\n", 1)
	defer g.write("gateway.toml", "%s", settings)
	for _, step := range []struct {
		more, says string
		admitted   bool
	}{
		{fmt.Sprintf("[[clients]]\nname = \"backend\"\ntoken_sha256 = %q\nweight = 1\n", made.Client.Hash), "reloaded", true},
		{"[[clients]]\nname = \"broken\"\ntoken_sha256 = \"no hash\"\n", "cannot reload, so the old values stay", true},
		{"", "reloaded", false},
	} {
		g.write("gateway.toml", "%s%s%s", settings, other, step.more)
		s.reloadUntil(g, step.says)
		reply := s.request(context.Background(), g.url()+"/v1/reads", newQuery(s.canary.Address), "Authorization", "Bearer "+made.Token)
		if reply.Status == 0 || (reply.Status != http.StatusUnauthorized) != step.admitted {
			record.Wrong("D146/half-reloaded", "with %q, %v answered the token with %d", step.more, g, reply.Status)
		}
	}
}
