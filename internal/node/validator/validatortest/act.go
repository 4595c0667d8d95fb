package validatortest

import (
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// Open stops node i, and opens its home. The caller must close that before the node can start.
func (c *Cluster) Open(i int) *validator.Stopped {
	c.t.Helper()
	c.Stop(i)
	n := c.Nodes[i]
	s, err := validator.OpenStopped(c.t.Context(), n.Home, n.Config, n.Hooks, slog.New(slog.DiscardHandler))
	c.must(err)
	return s
}

// Act stops the given nodes, or all, and has each sign an act of which it sees no other vote. The one with
// most blocks drafts it, and change, if given, alters that draft. Nobody asks whether the act loses anything.
func (c *Cluster) Act(kind era.Kind, change func(*era.Act), signers ...int) *era.Act {
	c.t.Helper()
	if len(signers) == 0 {
		c.StopAll()
		for i := range c.Nodes {
			signers = append(signers, i)
		}
	}
	var homes []*validator.Stopped
	for _, i := range signers {
		s := c.Open(i)
		defer s.Close()
		homes = append(homes, s)
	}
	draft, err := slices.MaxFunc(homes, func(a, b *validator.Stopped) int { return int(a.State().Height()) - int(b.State().Height()) }).Draft(kind)
	c.must(err)
	if change != nil {
		change(draft.Act())
	}
	for _, s := range homes {
		draft.Act().Votes = nil
		checked, err := s.Check(draft)
		c.must(err)
		c.must(s.Sign(checked, nil))
	}
	return draft.Act()
}

// Join adds a stopped node whose key is no validator yet, and returns its number. It lists every other node as a peer, and none lists it.
func (c *Cluster) Join(key ed25519.PrivateKey) int {
	c.t.Helper()
	address := c.freeAddress()
	n := &Node{Home: c.t.TempDir(), Config: validator.Config{Config: serve.Config{Listen: address}, PeerListen: c.freeAddress(), Advertise: address}}
	for _, name := range []string{genesis.FileName, home.OpeningFile} {
		c.must(os.Link(filepath.Join(c.Nodes[0].Home, name), filepath.Join(n.Home, name)))
	}
	c.must(keyfile.Write(filepath.Join(n.Home, home.KeyFile), key))
	for _, other := range c.Nodes {
		theirs, err := keyfile.Read(filepath.Join(other.Home, home.KeyFile))
		c.must(err)
		n.Config.Peers = append(n.Config.Peers, validator.Peer{Key: keyfile.Public(theirs), Address: other.Config.PeerListen, API: other.Config.Listen})
	}
	c.Nodes, c.Addresses = append(c.Nodes, n), append(c.Addresses, address)
	return len(c.Nodes) - 1
}

// Rekey stops node i, and gives it a new key and an empty disk.
func (c *Cluster) Rekey(i int, key ed25519.PrivateKey) {
	c.t.Helper()
	c.Wipe(i)
	path := filepath.Join(c.Nodes[i].Home, home.KeyFile)
	c.must(os.Remove(path))
	c.must(keyfile.Write(path, key))
}
