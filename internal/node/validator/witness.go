package validator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
)

var witnessFormat = disk.Format{Name: "witness", Version: 1}

// Witness is what the operator's own commands have seen of the chain. It travels with a node's home, and so outlasts its disk.
// Empty nodes could not otherwise tell a new chain from one that has lost every machine, and would found it again.
type Witness struct {
	// Header is a signed one, which the node weighs as if a reader had shown it.
	Header []byte
	// Height is that header's, and BackedUp the highest of any backup. Neither falls while the signing id stays.
	Height, BackedUp uint64
	SigningID        frame.ChainID
}

// ReadWitness returns a folder's, which is zero if it has none.
func ReadWitness(dir string) (w Witness, _ error) {
	if _, err := readJSON(witnessFormat, filepath.Join(dir, home.WitnessFile), &w); err != nil {
		return Witness{}, fmt.Errorf("%s; copy it from another ledger node's home", err.Error()) // the data is not to blame
	}
	return w, nil
}

// Save puts it in a folder. Whoever runs the node can read it.
func (w Witness) Save(dir string) error {
	var file bytes.Buffer
	if err := witnessFormat.WriteCopy(&file, func(body io.Writer) error { return json.NewEncoder(body).Encode(w) }); err != nil {
		return err
	}
	return disk.ReplaceBytes(filepath.Join(dir, home.WitnessFile), 0o644, file.Bytes())
}

func (n *node) hearWitness() (err error) {
	if n.witness, err = ReadWitness(n.disk.home()); err != nil {
		return err
	}
	n.mayFound = n.toldToFound()
	return n.weigh(n.verify(&api.LedgerShowHeaderRequest{SignedHeader: n.witness.Header}))
}

// A node signs block 1 only if one of these files is in data/, where it is lost with the blocks. That covers a home that
// was copied before the first block, and so has no witness.
const (
	firstStartFile = "first-start" // the owner's word that the chain is new
	newChainFile   = "new-chain"   // the word of whoever laid out the home, which a copy may have too
	// foundingTime is for how long after the genesis the second counts.
	foundingTime = 24 * time.Hour
)

// MarkNew lets the node of a home that has just been laid out help to make the chain's first block.
func MarkNew(homeDir string) error {
	data := filepath.Join(homeDir, home.DataDir)
	if err := disk.MkdirAll(data); err != nil {
		return err
	}
	return disk.ReplaceBytes(filepath.Join(data, newChainFile), 0o644, nil)
}

func (n *node) toldToFound() bool {
	has := func(name string) bool { return exists(filepath.Join(string(n.disk), name)) }
	return has(firstStartFile) || has(newChainFile) && n.hooks.Now().Sub(n.genesis.Created) <= foundingTime
}

// noteFounding removes those files once block 1 is saved, so that no later copy of data/ has them.
func (n *node) noteFounding(saved int64) error {
	if saved != 1 {
		return nil
	}
	data := string(n.disk)
	return errors.Join(disk.RemoveAll(filepath.Join(data, firstStartFile)), disk.RemoveAll(filepath.Join(data, newChainFile)), disk.SyncDir(data))
}

// Kept returns how much of the highest backup is still the chain's, after any later restores.
func (w Witness) Kept(eras era.List) uint64 {
	kept := w.BackedUp
	for _, e := range eras.All() {
		if e.SigningID.Follows(w.SigningID, e.Chain) {
			kept = min(kept, e.First-1)
		}
	}
	return kept
}

// BackedUp returns the highest block of the chain that the home knows a backup to have.
func (s *Stopped) BackedUp() uint64 { return s.n.witness.Kept(s.n.eras.list()) }
