package replication

import (
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// Keys under which hashicorp/raft keeps its term and vote. A test pins them.
const (
	termKey      = "CurrentTerm"
	voteTermKey  = "LastVoteTerm"
	candidateKey = "LastVoteCand"
)

var ballotFormat = disk.Format{Name: "seq-ballot", Version: 1}

// ballot is the node's term and vote, in one small file.
type ballot struct {
	path string

	mu     sync.Mutex
	stored struct {
		Numbers map[string]uint64
		Texts   map[string][]byte
	}
	took time.Duration // the last write
}

func (b *ballot) load() error {
	b.stored.Numbers, b.stored.Texts = map[string]uint64{}, map[string][]byte{}
	data, err := ballotFormat.ReadBytes(b.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(data, &b.stored)
}

func (b *ballot) update(change func()) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
	data, err := json.Marshal(b.stored)
	if err != nil {
		return err
	}
	began := time.Now()
	err = ballotFormat.WriteBytes(b.path, data)
	b.took = time.Since(began)
	return err
}

// abstainThrough records a vote for nobody in term, so that the node neither
// votes again in a term that it may have forgotten, nor obeys an older leader.
func (b *ballot) abstainThrough(term uint64) error {
	return b.update(func() {
		b.stored.Numbers[termKey], b.stored.Numbers[voteTermKey], b.stored.Texts[candidateKey] = term, term, []byte{0}
	})
}

func (b *ballot) writeTime() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.took
}

func (b *ballot) Get(key []byte) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.stored.Texts[string(key)], nil
}

func (b *ballot) GetUint64(key []byte) (uint64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.stored.Numbers[string(key)], nil
}
