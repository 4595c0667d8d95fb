package chaos

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

// firstStandIn is the lowest port that init is given. Init puts a node's two ports side by side,
// where they may not be free, so each is swapped for a free one before anything listens.
const firstStandIn = 7000

var localAddress = regexp.MustCompile(`127\.0\.0\.1:\d+`)

// port is a free address, and the node that is to listen on it.
type port struct{ node, address string }

// foundByEarlier has the earlier release's own init found the chain that o describes.
// That release refuses a genesis or a node.toml with a field that came after it.
func (r *run) foundByEarlier(ctx context.Context, o devnet.Options) error {
	args := append([]string{
		"init", o.Dir, fmt.Sprint("--tls=", o.TLS), fmt.Sprint("--block-time=", r.BlockTime),
		fmt.Sprint("--load-accounts=", r.Accounts), fmt.Sprint("--seed=", r.Seed),
	}, r.earlierSettings(o.Genesis)...)
	ports := map[string]port{} // by stand-in
	var names []string
	for _, group := range []struct {
		flag  string
		role  deploy.Role
		count int
	}{
		{"--ledger=", deploy.Ledger, o.Ledgers},
		{"--sequencers=", deploy.Sequencer, o.Sequencers},
		{"--verifiers=", deploy.Verifier, o.Verifiers + o.Watchers},
	} {
		var hosts []string
		for i := range group.count {
			host, err := addPorts(ports, group.role.Name(i))
			if err != nil {
				return err
			}
			hosts, names = append(hosts, host), append(names, group.role.Name(i))
		}
		args = append(args, group.flag+strings.Join(hosts, ","))
	}
	if err := r.runEarlier(ctx, args...); err != nil {
		return err
	}

	for i := range o.Watchers { // a verifier with no key only watches
		if err := os.Remove(filepath.Join(o.Dir, deploy.Verifier.Name(o.Verifiers+i), home.KeyFile)); err != nil {
			return err
		}
	}
	for _, name := range names {
		err := readdress(filepath.Join(o.Dir, name, home.ConfigFile), func(standIn string) string {
			to := ports[standIn]
			if to.node == name {
				return to.address
			}
			return o.Via(name, to.node, to.address)
		})
		if err != nil {
			return err
		}
	}
	return readdress(filepath.Join(o.Dir, network.FileName), func(standIn string) string { return ports[standIn].address })
}

// sendByEarlier pays from the faucet with the earlier release's client, since this one's takes no word from its nodes.
func (r *run) sendByEarlier(ctx context.Context, to client.Address, units uint64) error {
	return r.runEarlier(ctx, "send", "--network", r.cluster.Dir, "--key", filepath.Join(r.cluster.Dir, devnet.FaucetFile),
		"--to", to.Checksummed(), r.client.FormatAmount(genesis.BondAsset, units))
}

func (r *run) runEarlier(ctx context.Context, args ...string) error {
	if output, err := exec.CommandContext(ctx, r.UpgradeFrom, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s (%w): %s", r.UpgradeFrom, args[0], err, output)
	}
	return nil
}

// earlierSettings returns init's flags for what the run changes in a genesis. The rest is the release's own.
func (r *run) earlierSettings(g *genesis.Genesis) (flags []string) {
	set := func(name string, value any) { flags = append(flags, fmt.Sprintf("--set=%s=%d", name, value)) }
	if r.stormClients() == 0 {
		set("limits.inbox_items", g.Limits.InboxItems)
		set("limits.block_signatures", g.Limits.BlockSignatures)
	}
	if r.Crowded {
		set("room.new_keys", g.Room.NewKeys)
		set("room.orders", g.Room.Orders)
		set("room.outbox", g.Room.Outbox)
		set("room.crowd_fee", g.Room.CrowdFee)
	}
	if r.Window != 0 {
		set("game.window", g.Game.Window)
		set("game.clock", g.Game.Clock)
		set("game.tables.seats", g.Game.Tables.Seats)
		set("game.tables.side_duels", g.Game.Tables.SideDuels)
	}
	return flags
}

// addPorts finds a node a client port and a peer port, and returns the stand-in for the first.
func addPorts(ports map[string]port, node string) (string, error) {
	next := func() string { return fmt.Sprint("127.0.0.1:", firstStandIn+len(ports)) }
	first := next()
	for range 2 {
		address, err := serve.FreeAddress()
		if err != nil {
			return "", err
		}
		standIn := next()
		ports[standIn] = port{node, address}
	}
	return first, nil
}

// readdress changes the addresses in a file as text, so that it gains no setting.
func readdress(path string, change func(string) string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(localAddress.ReplaceAllStringFunc(string(text), change)), 0o600)
}
