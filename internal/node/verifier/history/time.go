package history

import "github.com/tidewell/quayside/api"

// Block returns the summary of one that the view has.
func (v View) Block(height uint64) (*api.BlockSummary, error) {
	found, err := v.Blocks(height, height)
	if err != nil {
		return nil, err
	} else if len(found) == 0 {
		return nil, ErrDropped
	}
	return found[0], nil
}

// AtTime returns the position after the last block from before a time, in milliseconds since 1970. If the view
// has no such block it returns the view's start, and short says whether it lacks transactions that may be that late.
func (v View) AtTime(ms int64) (at Position, short bool, _ error) {
	if v.Start() == v.End() {
		return v.Start(), v.LacksTransactions(), nil
	}
	late, err := v.Block(v.End().Height)
	if err != nil || late.TimeMs < ms {
		return v.End(), false, err
	}
	var early *api.BlockSummary
	try := func(height uint64) error {
		b, err := v.Block(height)
		if b.GetTimeMs() < ms {
			early = b
		} else {
			late = b
		}
		return err
	}
	// Going back from the end keeps a recent time from touching the archive.
	for back := uint64(1); err == nil && early == nil; back *= 8 {
		if late.Height == v.Start().Height+1 {
			return v.Start(), v.LacksTransactions(), nil
		}
		err = try(late.Height - min(back, late.Height-v.Start().Height-1))
	}
	// Blocks come evenly but for halts, so most guesses go by their times.
	for guess := 1; err == nil && early.Height+1 < late.Height; guess++ {
		share, apart := 0.5, late.Height-early.Height
		if guess%4 != 0 {
			share = float64(ms-early.TimeMs) / float64(late.TimeMs-early.TimeMs)
		}
		err = try(early.Height + min(max(uint64(share*float64(apart)), 1), apart-1))
	}
	if err != nil {
		return at, false, err
	}
	return positionBefore(late), false, nil
}
