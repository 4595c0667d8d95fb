package ledgerclient

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
)

// reach is how far an address lets a caller into this machine's own networks.
type reach int

const (
	public reach = iota
	private
	loopback
	forbidden // no node listens there: link-local, as a cloud's metadata is, multicast or unspecified
)

// carrierSpace is private in all but name: see RFC 6598.
var carrierSpace = netip.MustParsePrefix("100.64.0.0/10")

func reachOf(ip netip.Addr) reach {
	switch ip = ip.Unmap(); {
	case ip.IsLoopback():
		return loopback
	case !ip.IsGlobalUnicast():
		return forbidden
	case ip.IsPrivate() || carrierSpace.Contains(ip):
		return private
	}
	return public
}

// fence keeps a faulty validator's advert from leading a reader further in than the nodes that its owner has listed.
type fence struct {
	listed  []string // hosts
	faulty  func() int
	resolve func(ctx context.Context, network, host string) ([]netip.Addr, error)
	connect func(ctx context.Context, network, address string) (net.Conn, error)
}

func (f *fence) list(address string) {
	if u, err := url.Parse(address); err == nil { // any other fails when it is called
		f.listed = append(f.listed, u.Hostname())
	}
}

// dial connects to the very address that it has judged, since a name can change its meaning in between.
func (f *fence) dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	} else if slices.Contains(f.listed, host) {
		return f.connect(ctx, network, address)
	}
	ips, err := f.resolve(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	err = fmt.Errorf("the advertised host %s is not public, and the listed ledger nodes are not in such a network; list it to use it", host)
	for _, ip := range ips {
		if !f.admits(ctx, reachOf(ip)) {
			continue
		}
		var conn net.Conn
		if conn, err = f.connect(ctx, network, net.JoinHostPort(ip.Unmap().String(), port)); err == nil {
			return conn, nil
		}
	}
	return nil, err
}

// admits wants more listed nodes that far in than may lie, since a liar decides what its own name means.
func (f *fence) admits(ctx context.Context, wanted reach) bool {
	if wanted == public || wanted == forbidden {
		return wanted == public
	}
	lacking := min(len(f.listed), f.faulty()+1)
	for _, host := range f.listed {
		ips, _ := f.resolve(ctx, "ip", host) // a name that is gone shows nothing
		if slices.ContainsFunc(ips, func(ip netip.Addr) bool { return reachOf(ip) >= wanted }) {
			if lacking--; lacking == 0 {
				return true
			}
		}
	}
	return false
}
