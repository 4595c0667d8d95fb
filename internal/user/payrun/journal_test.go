package payrun

import (
	"encoding/gob"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk"
)

func TestAJournalOfVersion1AnswersForOneRowWithEachAttempt(t *testing.T) {
	type (
		payment struct{ Account uint64 }
		signed  struct {
			Payments []payment
			Height   uint64
			Failures map[int]string
		}
	)
	a, b, c, d, gone := payment{1}, payment{2}, payment{3}, payment{4}, payment{5}
	path := filepath.Join(t.TempDir(), "j")
	require.NoError(t, disk.Format{Name: "pay journal", Version: 1}.Write(path, func(w io.Writer) error {
		return gob.NewEncoder(w).Encode(struct{ Transactions []signed }{[]signed{
			{Height: 1, Payments: []payment{a, b, a, gone, a}, Failures: map[int]string{0: "insufficient_funds", 1: "insufficient_funds"}},
			{Height: 2, Payments: []payment{b}},
			{Height: 3, Payments: []payment{c}},
			{Height: 4, Payments: []payment{d}},
		}})
	}))
	j, err := openJournal(path, "", 0)
	require.NoError(t, err)
	// The chain confirms two, no longer shows the third, and has another in place of the last.
	j.Transactions[0].confirmed, j.Transactions[1].confirmed, j.Transactions[3].void = true, true, true
	var rows []Row
	for _, p := range []Payment{{Account: 4}, {Account: 3}, {Account: 2}, {Account: 1}, {Account: 1, Repeat: 1}, {Account: 1, Repeat: 2}} {
		rows = append(rows, Row{Payment: p})
	}
	require.Equal(t, []stray{{Account: 5}}, j.match(rows))
	var got []Result
	for _, row := range rows {
		got = append(got, row.Result)
	}
	require.Equal(t, []Result{NotSent, Unknown, Paid, Paid, Paid, NotSent}, got)

	require.NoError(t, j.save())
	j, err = openJournal(path, "", 0)
	require.NoError(t, err)
	require.Len(t, j.Transactions, 3)
	require.False(t, j.Transactions[0].confirmed)
	require.NoError(t, os.Truncate(path, 40))
	_, err = openJournal(path, "", 0)
	require.ErrorIs(t, err, disk.ErrDamaged)
}

func TestOnlyAnUntouchedFileContinuesARun(t *testing.T) {
	f, j, now := read(t, heading+"1,1,USD,"), new(journal), time.Now()
	require.False(t, j.continues(f, now))
	j.accept(f)
	require.True(t, j.continues(f, now.AddDate(0, 1, 0)), "an interrupted run")
	j.Finished = now
	require.True(t, j.continues(f, now.Add(time.Minute)), "a retry")
	require.False(t, j.continues(f, now.AddDate(0, 0, 1)), "the next day's retainers")
	f.version.Modified++
	require.False(t, j.continues(f, now), "the same rows, saved again")
}

func TestAJournalKeepsItsModeAndALinkToIt(t *testing.T) {
	shared, link := filepath.Join(t.TempDir(), "j"), filepath.Join(t.TempDir(), "j")
	require.NoError(t, (&journal{path: shared}).save())
	require.NoError(t, os.Chmod(shared, 0o600))
	require.NoError(t, os.Symlink(shared, link))
	require.NoError(t, (&journal{path: link, NextTransaction: 7}).save())
	j, err := openJournal(shared, "", 0)
	require.NoError(t, err)
	require.EqualValues(t, 7, j.NextTransaction)
	info, err := os.Stat(shared)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}

func TestPaidCountsForANamelessRowOnlyInItsOwnRun(t *testing.T) {
	f, j, now := read(t, heading+"1,1,USD,"), new(journal), time.Now()
	ifPaid := f.sealed(&f.Rows[0], Answer{paid: true})
	j.accept(f)
	j.Finished = now
	f.run = j.runOf(f, now)
	require.True(t, f.wasGivenFor(&f.Rows[0], ifPaid), "a retry")
	f.version.Modified++
	f.run = j.runOf(f, now)
	require.False(t, f.wasGivenFor(&f.Rows[0], ifPaid), "next month's, saved over it")
}
