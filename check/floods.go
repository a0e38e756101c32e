package main

// Floods from one address that has no money. Those of a gateway stop once it holds more than docs/gateway.md asks for,
// so that the machine is spared.

import (
	"encoding/binary"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

const (
	gatewayMemory = 2_000_000_000
	h2Streams     = 1024 // On each connection.

	h2Data, h2Headers, h2Settings = 0, 1, 4
	h2End, h2Whole                = 1, 4 // Of a stream, and of its headers. The first also acknowledges settings.
)

var h2Preface = append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), h2Frame(h2Settings, 0, 0, nil)...)

func h2Frame(kind, flags byte, stream uint32, payload []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(payload)))[1:], []byte{kind, flags},
		binary.BigEndian.AppendUint32(nil, stream), payload)
}

// onEveryStream is the same frame, once for each stream.
func onEveryStream(kind, flags byte, payload []byte) (frames []byte) {
	for i := range uint32(h2Streams) {
		frames = append(frames, h2Frame(kind, flags, 2*i+1, payload)...)
	}
	return frames
}

// hpack writes the headers of a request for the root, with no compression. More come as names and values in turn.
func hpack(method string, more ...string) (block []byte) {
	for i, text := range append([]string{":method", method, ":scheme", "http", ":path", "/", ":authority", "x"}, more...) {
		if i%2 == 0 {
			block = append(block, 0)
		}
		if block = append(block, byte(min(len(text), 127))); len(text) >= 127 {
			block = binary.AppendUvarint(block, uint64(len(text)-127))
		}
		block = append(block, text...)
	}
	return block
}

// besiege opens connections to a gateway, uses each once, and holds them all while somebody else pays there.
func (s *Scene) besiege(connections int, use func(*net.TCPConn)) {
	g, at := s.Gateways[2], now()
	for ; connections > 0 && now() < at+comeback && g.memory() <= gatewayMemory; connections-- {
		if conn, err := dialerFrom("127.0.0.69").Dial("tcp", g.listen); err == nil {
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(2 * time.Second))
			use(conn.(*net.TCPConn))
		}
	}
	g.weigh()
	s.PayAt(g, "pay", s.sign(s.spare(), s.shop.Address, 1))
	s.note(at, "flood", g, nil)
}

// preflights asks for answers that are all headers, and reads none.
func (s *Scene) preflights() {
	block := hpack("OPTIONS", "origin", "x", "access-control-request-method", "GET", "access-control-request-headers", strings.Repeat("~", 7000))
	requests := append(h2Frame(h2Settings, h2End, 0, nil), onEveryStream(h2Headers, h2End|h2Whole, block)...)
	s.besiege(1000, func(conn *net.TCPConn) {
		conn.SetReadBuffer(1024)
		conn.Write(h2Preface)
		time.Sleep(2 * time.Millisecond)
		conn.Write(requests)
		time.Sleep(20 * time.Millisecond)
	})
}

// bursts has every stream of a connection open at once, reads the answers, and stays idle.
func (s *Scene) bursts() {
	requests := slices.Concat(h2Preface, onEveryStream(h2Headers, h2Whole, hpack("HEAD")), onEveryStream(h2Data, h2End, nil))
	answers := make([]byte, 1<<20)
	s.besiege(3000, func(conn *net.TCPConn) {
		conn.Write(requests)
		time.Sleep(12 * time.Millisecond)
		conn.Read(answers)
	})
}

// dials keeps a validator busy with padding. Meanwhile it dials 5,000 times a second, sends one byte and hangs up.
// The validator may have 8,192 files open, which is over three times the sockets that it has places for.
func (s *Scene) dials() {
	const lasts, perSecond, threads = 20 * time.Second, 5000, 8
	s.x.limitFiles(8192)
	var flood sync.WaitGroup
	at, padding := now(), borsh(borsh(uint64(0), uint8(21), make([]byte, 4000))) // A whole frame.
	for _, key := range NewAccounts(s.rng, 64) {
		wire := &Wire{node: s.x, own: key.key, from: "127.0.0.70"}
		flood.Go(func() {
			for now() < at+lasts {
				wire.writing.Lock()
				if wire.conn != nil || wire.dial() {
					wire.conn.SetWriteDeadline(started.Add(at + lasts))
					if wire.conn.crumble(padding) != nil {
						wire.conn.Close()
						wire.conn = nil
					}
				}
				wire.writing.Unlock()
			}
		})
	}
	// Binding would otherwise take a port from every program on this machine, for as long as each socket lingers.
	dialer := dialerFrom("127.0.0.70")
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		const bindAddressNoPort = 24
		return raw.Control(func(socket uintptr) { syscall.SetsockoptInt(int(socket), syscall.IPPROTO_IP, bindAddressNoPort, 1) })
	}
	for range threads {
		flood.Go(func() {
			for due := at; now() < at+lasts; time.Sleep(due - now()) {
				if conn, err := dialer.Dial("tcp", s.x.address()); err == nil {
					conn.Write([]byte{recordHandshake})
					conn.Close()
				}
				due += threads * time.Second / perSecond
			}
		})
	}
	flood.Wait()
	s.note(at, "flood", s.x, nil)
}

// limitFiles lowers how many files the running process may have open.
func (n *Node) limitFiles(most uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	limit := syscall.Rlimit{Cur: most, Max: most}
	if _, _, failed := syscall.RawSyscall6(syscall.SYS_PRLIMIT64, uintptr(n.process.Pid), syscall.RLIMIT_NOFILE, uintptr(unsafe.Pointer(&limit)), 0, 0, 0); failed != 0 {
		must(failed)
	}
}
