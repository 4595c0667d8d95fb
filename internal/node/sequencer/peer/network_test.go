package peer

import (
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"testing"
)

func TestOnlyMembersOfTheChainAreServed(t *testing.T) {
	key := func(seed byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(append(make([]byte, 31), seed)) }
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	member := func(name string, seed byte) Member {
		return Member{name, listener.Addr().String(), [32]byte(key(seed)[32:])}
	}
	group := []Member{member("a", 1), member("b", 2), member("c", 3)}
	network := func(self string, seed byte, chain string) *Network {
		n, err := New(self, key(seed), group, chain)
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	server := network("a", 1, "one")
	server.Handle("greet", func(_ context.Context, conn net.Conn) { _, _ = conn.Write([]byte("hello")) })
	go server.Serve(t.Context(), listener)

	for _, tc := range []struct {
		name   string
		from   *Network
		to     string
		served bool
	}{
		{"a member", network("b", 2, "one"), "a", true},
		{"a stranger using a member's name", network("b", 9, "one"), "a", false},
		{"a member's key on another chain", network("b", 2, "two"), "a", false},
		{"the wrong member at an address", network("b", 2, "one"), "c", false},
	} {
		var got []byte
		if conn, err := tc.from.Dial(t.Context(), tc.to, "greet"); err == nil {
			got, _ = io.ReadAll(conn)
			_ = conn.Close()
		}
		if (string(got) == "hello") != tc.served {
			t.Errorf("%s read %q", tc.name, got)
		}
	}
}

func TestAGuestMayUseOnlyTheProtocolsForGuests(t *testing.T) {
	key := func(seed byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(append(make([]byte, 31), seed)) }
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	group := []Member{{"a", listener.Addr().String(), [32]byte(key(1)[32:])}}
	network := func(self string, seed byte) *Network {
		n, err := New(self, key(seed), group, "one")
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	server := network("a", 1)
	greet := func(_ context.Context, conn net.Conn) { _, _ = conn.Write([]byte("hello")) }
	server.Handle("vote", greet)
	server.HandleGuests("news", greet)
	server.AdmitGuest([32]byte(key(2)[32:]))
	go server.Serve(t.Context(), listener)

	for _, tc := range []struct {
		seed     byte
		protocol Protocol
		served   bool
	}{{2, "news", true}, {2, "vote", false}, {3, "news", false}} {
		var got []byte
		if conn, err := network("guest", tc.seed).Dial(t.Context(), "a", tc.protocol); err == nil {
			got, _ = io.ReadAll(conn)
			_ = conn.Close()
		}
		if (string(got) == "hello") != tc.served {
			t.Errorf("key %d read %q from %s", tc.seed, got, tc.protocol)
		}
	}
	if others := server.Others(); len(others) > 0 {
		t.Errorf("the guest counts among the members: %v", others)
	}
}
