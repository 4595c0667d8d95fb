package game

import (
	"cmp"
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

const pageStakes = 64

// stakeTable holds the stakes in pages of consecutive IDs, so that a block
// hashes again only the pages that it changed.
type stakeTable struct {
	pages   []*stakePage // by number; none is empty
	byOwner map[Key]map[uint32]*stake
	count   int
}

type stakePage struct {
	number uint64
	stakes [pageStakes]*stake
	digest merkle.Hash
	hashed bool
}

func (t *stakeTable) findPage(id StakeID) (int, bool) {
	return slices.BinarySearchFunc(t.pages, uint64(id/pageStakes), func(p *stakePage, n uint64) int { return cmp.Compare(p.number, n) })
}

func (t *stakeTable) get(id StakeID) *stake {
	if i, ok := t.findPage(id); ok {
		return t.pages[i].stakes[id%pageStakes]
	}
	return nil
}

// touch notes that a stake in the table has changed, and returns its page.
func (t *stakeTable) touch(k *stake) *stakePage {
	i, ok := t.findPage(k.ID)
	if !ok {
		t.pages = slices.Insert(t.pages, i, &stakePage{number: uint64(k.ID / pageStakes)})
	}
	t.pages[i].hashed = false
	return t.pages[i]
}

func (t *stakeTable) add(k *stake) {
	t.touch(k).stakes[k.ID%pageStakes] = k
	if t.byOwner[k.Owner] == nil {
		t.byOwner[k.Owner] = map[uint32]*stake{}
	}
	t.byOwner[k.Owner][k.Tag] = k
	t.count++
}

func (t *stakeTable) remove(k *stake) {
	page := t.touch(k)
	if page.stakes[k.ID%pageStakes] = nil; page.stakes == [pageStakes]*stake{} {
		i, _ := t.findPage(k.ID)
		t.pages = slices.Delete(t.pages, i, i+1)
	}
	if delete(t.byOwner[k.Owner], k.Tag); len(t.byOwner[k.Owner]) == 0 {
		delete(t.byOwner, k.Owner)
	}
	t.count--
}

// all yields the stakes by ID.
func (t *stakeTable) all() iter.Seq[*stake] {
	return func(yield func(*stake) bool) {
		for _, page := range t.pages {
			for _, k := range &page.stakes {
				if k != nil && !yield(k) {
					return
				}
			}
		}
	}
}

func (p *stakePage) hash(f format) merkle.Hash {
	if !p.hashed {
		b := make([]byte, 0, pageStakes*112)
		for _, k := range &p.stakes {
			if k != nil {
				b = k.append(b, f)
			}
		}
		p.digest, p.hashed = sha256.Sum256(b), true
	}
	return p.digest
}
