package payrun

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"os"

	"github.com/tidewell/quayside/internal/sys/disk"
)

var askedFormat = disk.Format{Name: "pay question", Version: 1}

// asked is when the user was last shown a file's questions, or first answered them unasked.
// --new and --rest speak only of the payments before that. It is kept until the file is paid,
// and apart from the journal, which cannot be opened before the chain has named the account.
type asked struct {
	Chain string
	Next  uint64 // the first transaction that is not covered
}

func (r *Run) askedPath() string { return r.Journal + ".asked" }

func (r *Run) saveAsked(next uint64) error {
	return askedFormat.Write(r.askedPath(), func(w io.Writer) error {
		return gob.NewEncoder(w).Encode(asked{r.Client.Genesis().ID().String(), next})
	})
}

// loadAsked returns the first transaction that an answer does not cover, if there is a record. One that cannot be read covers none.
func (r *Run) loadAsked() (next uint64, found bool) {
	var a asked
	if err := askedFormat.Read(r.askedPath(), func(from *bufio.Reader) error { return gob.NewDecoder(from).Decode(&a) }); err != nil {
		return 0, !errors.Is(err, os.ErrNotExist)
	}
	return a.Next, a.Chain == r.Client.Genesis().ID().String()
}

// NoteAnswer records that --new or --rest has been given. Call it before anything that can fail, since the user may
// then pay a row by hand and repeat the command. It needs only Client and Journal.
// If no verifier says how far the chain is, a later try has the answer cover nothing.
func (r *Run) NoteAnswer(ctx context.Context) error {
	if _, found := r.loadAsked(); found {
		return nil
	}
	r.freshAnswer = true
	if err := r.saveAsked(0); err != nil {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	if at, err := r.Client.Position(brief); err == nil {
		return r.saveAsked(at.GetTransactions())
	}
	return nil
}

func (r *Run) answered() bool { return r.Rest || r.File.name != "" }

// uncovered returns the first transaction that this run's answer does not cover, if it repeats one or follows a question.
func (r *Run) uncovered() (next uint64, found bool) {
	if !r.answered() || r.freshAnswer {
		return 0, false
	}
	return r.loadAsked()
}

// noteChecked moves the record on if the checks have left no doubt, or have shown them all with no answer to hide any.
func (r *Run) noteChecked(verdict error) error {
	if verdict == nil || errors.Is(verdict, ErrAmbiguous) && !r.answered() {
		return r.saveAsked(r.rules.Position.GetTransactions())
	}
	return nil
}
