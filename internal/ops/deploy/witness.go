package deploy

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/user/network"
)

// witnessPatience is how long the ledger gets for a block that it has just shown.
const witnessPatience = 30 * time.Second

// Attest gives each ledger node's home in dir a [validator.Witness] of the last block that up has seen, and of a backup
// that ends at backedUp unless that is 0. If up has seen none that is later, the homes get the witness that one of them has.
func Attest(ctx context.Context, dir string, n *network.Network, up *ledgerclient.Client, backedUp uint64) (failure error) {
	var homes []string
	var w validator.Witness
	for name := range Listed(n, Ledger) {
		at := filepath.Join(dir, name)
		if _, err := os.Stat(at); err != nil {
			continue
		}
		homes = append(homes, at)
		if w.Header == nil {
			w, _ = validator.ReadWitness(at) // a damaged one is replaced
		}
	}
	tip := up.Tip().Height
	if id := up.Eras.List().Newest().SigningID; tip > 0 && (w.Header == nil || id.Follows(w.SigningID, n.Genesis.ID())) {
		w = validator.Witness{SigningID: id, BackedUp: w.Kept(up.Eras.List())}
	}
	if tip > w.Height && len(homes) > 0 {
		ctx, cancel := context.WithTimeout(ctx, witnessPatience)
		defer cancel()
		b, err := up.Block(ctx, tip)
		if err != nil {
			return err
		}
		w.Header, w.Height = b.SignedHeader(), tip
	}
	w.BackedUp = max(w.BackedUp, backedUp)
	for _, dir := range homes {
		if w.Header != nil { // the handovers show who signed it
			failure = errors.Join(failure, home.SaveHandovers(dir, up.Eras.List()), w.Save(dir))
		}
	}
	return failure
}

// HasBegun reports whether a home in dir has been told that the chain has made a block.
func HasBegun(dir string, n *network.Network) bool {
	for name := range Listed(n, Ledger) {
		if _, err := os.Stat(filepath.Join(dir, name, home.WitnessFile)); err == nil {
			return true
		}
	}
	return false
}
