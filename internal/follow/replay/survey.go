package replay

import (
	"encoding/binary"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// survey has an entry for each stretch of a batch. The first two splits of any duel are looked
// up in it. It costs about as much as checking the batch's signatures, and an attacker can
// dispute a whole window of batches at once. So the mirror surveys each block as it takes it,
// however many are waiting: replay's lag counts that work, and a verifier that keeps pace owes none.
type survey []surveyed

type surveyed struct {
	root   merkle.Hash // before the stretch
	frames merkle.Hash // the top of the tree over its frames
	part   uint32
	offset int64 // in the batch's journal
}

const (
	surveyedBytes = 2*len(merkle.Hash{}) + 12
	// cachedSurveys take up to 40 MiB.
	cachedSurveys = 128
)

func (s survey) encode() []byte {
	data := make([]byte, 0, len(s)*surveyedBytes)
	for i := range s {
		data = append(append(data, s[i].root[:]...), s[i].frames[:]...)
		data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(data, s[i].part), uint64(s[i].offset))
	}
	return data
}

// surveyOf reads a batch's survey. That of a lean one is missing.
func (e *Engine) surveyOf(b batch) (survey, error) {
	s, cached := e.surveys.Get(b.number)
	if cached {
		return s, nil
	}
	err := e.scribe.read(e.disk.surveyFile(b.number), nil, func(body []byte) bool {
		if stretch := e.disk.stretch(); len(body) != int((b.Frames+stretch-1)/stretch)*surveyedBytes {
			return false
		}
		s = make(survey, 0, len(body)/surveyedBytes)
		for data := range slices.Chunk(body, surveyedBytes) {
			s = append(s, surveyed{merkle.Hash(data), merkle.Hash(data[32:]), binary.LittleEndian.Uint32(data[64:]), int64(binary.LittleEndian.Uint64(data[68:]))})
		}
		e.surveys.Add(b.number, s)
		return true
	})
	return s, err
}

// StretchRoots reads the root before each stretch of a batch, from the folder of an engine that may be running.
func StretchRoots(cfg Config, batch uint64) (roots []merkle.Hash, _ error) {
	err := folder(cfg).surveyFile(batch).read(nil, func(body []byte) bool {
		for ; len(body) >= surveyedBytes; body = body[surveyedBytes:] {
			roots = append(roots, merkle.Hash(body))
		}
		return len(body) == 0
	})
	return roots, err
}

// SkipSurveysThrough says that the ledger has made every batch up to number final, though
// replay may not have got there. No duel can need those, so catching up need not survey them.
func (e *Engine) SkipSurveysThrough(number uint64) { e.unsurveyedThrough.Store(number) }

// Unsurveyed counts the batches after a final one that were replayed with no survey, and have yet to be run again.
func (e *Engine) Unsurveyed(final uint64) (count int) {
	c := &e.catalog
	c.with(func() {
		for i := range c.batches {
			if b := &c.batches[i]; b.Lean && b.number > final {
				count++
			}
		}
	})
	return count
}
