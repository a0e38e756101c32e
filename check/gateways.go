package main

// Hostile gateways that come first in the real wallet's order, with an honest one after them. They may only delay it.

import (
	"bytes"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
)

// Mischief answers a request to a hostile gateway, or says that it leaves this one to a real gateway.
type Mischief func(http.ResponseWriter, *http.Request) (answered bool)

func proxyTo(g *Node) *httputil.ReverseProxy {
	proxy := httputil.NewSingleHostReverseProxy(need(url.Parse(g.url())))
	proxy.FlushInterval, proxy.ErrorLog = -1, log.New(io.Discard, "", 0)
	return proxy
}

// lineUp starts the hostile gateways and an honest one, at addresses that a sender tries in that order. It returns the
// wallet's options that name them.
func (s *Scene) lineUp(sender Address, hostile ...Mischief) (options []string) {
	proxy := proxyTo(s.Gateways[2])
	var addresses []string
	for range len(hostile) + 1 {
		addresses = append(addresses, s.address())
	}
	rank := func(address string) []byte {
		sum := sha256.Sum256(slices.Concat([]byte("lantern/gateway-order"), sender[:], []byte("http://"+address)))
		return sum[:]
	}
	slices.SortFunc(addresses, func(a, b string) int { return bytes.Compare(rank(a), rank(b)) })
	for i, address := range addresses {
		serve(address, func(out http.ResponseWriter, r *http.Request) {
			if i == len(hostile) || !hostile[i](out, r) {
				proxy.ServeHTTP(out, r)
			}
		})
		options = append(options, "--gateway", "http://"+address)
	}
	return options
}

// guest is the address of the wallet that these acts use.
func (s *Scene) guest() (address Address) {
	for a, name := range s.Programs {
		if name == "lost" {
			address = a
		}
	}
	return address
}

// nodeJS, as a command's first word, has Node run the rest.
const nodeJS = "node"

//go:embed wallet.mjs
var typescriptWallet string

// inEitherSDK leaves a command to `lantern`, or hands it to the TypeScript SDK if that was asked for.
func (s *Scene) inEitherSDK(gateways []string, command ...string) []string {
	if *sdkFlag == "" {
		return append(command, gateways...)
	}
	sdk := need(filepath.Abs(*sdkFlag))
	loader := filepath.Join(sdk, "node_modules", "tsx", "dist", "loader.mjs")
	need(os.Stat(loader))
	s.Home.write("wallet.mjs", "%s", typescriptWallet)
	s.Home.write("lost.phrase", "%s", s.phrases["lost"])
	return slices.Concat([]string{nodeJS, "--import", loader, "wallet.mjs", "--sdk", sdk}, command, gateways)
}

func (s *Scene) guestPays(gateways []string) {
	i := intend("wallet", fmt.Sprint(s.name, now()))
	s.insist(s.rng, "wallet", i.Key, s.inEitherSDK(gateways, "pay", s.payee.String(), money(i.Amount), "--id", i.Key, "--wallet", "lost")...)
}

func carriesTransfers(r *http.Request) bool {
	return r.URL.Path == "/v1/transfers" || r.URL.Path == "/v1/stream"
}

// silentGateways are two that take a transfer and say nothing.
func (s *Scene) silentGateways() {
	silent := func(_ http.ResponseWriter, r *http.Request) bool {
		if carriesTransfers(r) {
			io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		}
		return carriesTransfers(r)
	}
	s.guestPays(s.lineUp(s.guest(), silent, silent))
}

// replayingGateway passes on a wallet's first payments. It sits on the next, and keeps sending that to the honest gateway
// behind every other old one.
func (s *Scene) replayingGateway() {
	const honestFor = 20
	replaying, stop := context.WithCancel(context.Background())
	defer stop()
	var mu sync.Mutex
	var kept []SignedTransfer
	var holding atomic.Bool
	var once sync.Once
	gateways := s.lineUp(s.guest(), func(_ http.ResponseWriter, r *http.Request) bool {
		var signed SignedTransfer
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); r.URL.Path != "/v1/transfers" || json.Unmarshal(body, &signed) != nil {
			return false
		}
		mu.Lock()
		old := slices.Clone(kept)
		if signed.Sequence%2 == 0 && !slices.Contains(kept, signed) {
			kept = append(kept, signed)
		}
		if mu.Unlock(); !holding.Load() {
			return false
		}
		once.Do(func() { go s.resend(replaying, s.Gateways[2], append(old, signed)) })
		<-r.Context().Done()
		return true
	})
	for range honestFor {
		s.guestPays(gateways)
	}
	holding.Store(true)
	s.guestPays(gateways)
}

// resend streams the same transfers again at every outcome, until ctx ends.
func (s *Scene) resend(ctx context.Context, g *Node, transfers []SignedTransfer) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		conn, _, err := websocket.Dial(ctx, g.url()+"/v1/stream", &websocket.DialOptions{HTTPClient: s.hostile.http})
		if err != nil {
			continue
		}
		conn.SetReadLimit(32 << 20)
		// The newest is sent once, since it waits behind the others.
		for sent := transfers; err == nil; sent = transfers[:len(transfers)-1] {
			conn.Write(ctx, websocket.MessageBinary, borsh(sent))
			_, _, err = conn.Read(ctx)
		}
		conn.CloseNow()
	}
}

// babblingGateway answers a payout's stream with 100 KB a second of empty frames.
func (s *Scene) babblingGateway() {
	gateways := s.lineUp(s.guest(), func(out http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/stream" {
			return false
		}
		conn, _, err := http.NewResponseController(out).Hijack()
		if err != nil {
			return true
		}
		defer conn.Close()
		go io.Copy(io.Discard, conn)
		_, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n")
		for pongs := bytes.Repeat([]byte{0x8a, 0}, 5000); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = conn.Write(pongs)
		}
		return true
	})
	file, csv := fmt.Sprint(s.name, now()), "address,amount\n"
	for range 1024 {
		csv += fmt.Sprintf("%v,%s\n", s.payee.Address, money(intend("wallet", file).Amount))
	}
	s.Home.write(file, "%s", csv)
	s.insist(s.rng, "payroll", file, append([]string{"payout", file, "--id", file, "--no-stake", "--wallet", "lost"}, gateways...)...)
}

// falseDelivery says that a receipt has settled, and tells no validator. Its sender is frozen, so nothing else can settle it.
func (s *Scene) falseDelivery() {
	var sender *Account
	var receipt Receipt
	if !await(patience, func() (ok bool) {
		honest := shuffled(s.rng, s.Honest)
		sender = s.spare()
		rivals := s.rivals(sender, s.spare(), s.spare())
		sender.next = 1
		s.showTo(batchOf(rivals[1]), slices.Concat(honest[faulty+1:], s.Network.Byzantine)...)
		b := batchOf(rivals[0])
		receipt, ok = s.certify(b, s.showTo(b, honest[:faulty+1]...), sender, &rivals[1])
		return ok
	}) {
		record.Wrong("D6/hung", "no receipt could be hidden in %v", patience)
		return
	}
	gateways := s.lineUp(sender.Address, func(out http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/receipts" {
			out.Header().Set("Content-Type", "application/json")
			io.WriteString(out, `{"state":"settled"}`)
		}
		return r.URL.Path == "/v1/receipts"
	})
	s.Home.write("hidden.json", "%s", need(json.Marshal(receipt)))
	if begin := now(); s.insist(s.rng, "hand-in", "", s.inEitherSDK(gateways, "deliver", "hidden.json")...) {
		if reading, ok := s.Read(sender.Address); ok {
			record.Add(Command{Begin: begin, End: now(), What: "delivered", Want: 1, Got: reading.Next})
		}
	}
}
