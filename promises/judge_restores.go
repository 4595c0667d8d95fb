package main

// What an act that loses blocks takes back.

import "slices"

// dropLost takes out what clients were told of blocks that were then lost, and returns who signed there, with the act.
func (j *Judge) dropLost() (signers map[Num]Act) {
	signers = map[Num]Act{}
	for _, restore := range j.events {
		if restore.Restore != nil {
			j.restores = append(j.restores, restore)
		}
	}
	j.events = slices.DeleteFunc(slices.Clone(j.events), func(e Event) bool {
		at := slices.IndexFunc(j.restores, func(restore Event) bool { return restore.At <= e.At && e.At <= restore.End })
		if at < 0 {
			return false
		}
		for _, sent := range zeroIfNil(e.Submit).Sent {
			signers[sent.Key] = *j.restores[at].Restore
		}
		return e.Submit != nil || e.Mark != nil || e.Next != nil || e.Provisional != nil || e.Read != nil || e.Ledger != nil || e.Market != nil || e.Relayed != nil
	})
	return signers
}

// judgeRestores finds nothing from keys that signed only in lost blocks: after a cut, or in the blocks before a halt.
func (j *Judge) judgeRestores(lostSigners map[Num]Act) {
	for _, tx := range j.posted {
		act, lost := lostSigners[tx.Key]
		lost = lost && tx.Route == sequenced
		j.insist("RESTORE-1", !lost || tx.Height <= act.Cut, "number %d, of key %d, was signed before a restore to block %d, and is posted in %d", tx.Number, tx.Key, act.Cut, tx.Height)
		j.insist("RESTORE-1", !lost || tx.Height <= act.Before || tx.Height > act.Cut, "number %d, of key %d, was signed in lost blocks, and is posted in %d, before the halt at %d", tx.Number, tx.Key, tx.Height, act.Cut)
	}
}

// restoreBefore is the last act that lost blocks before this one.
func (j *Judge) restoreBefore(height Num) (act Act) {
	for _, e := range j.events {
		if e.Skipped != nil && e.Skipped.Cut < height {
			act = *e.Skipped
		}
	}
	return act
}
