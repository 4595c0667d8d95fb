package payrun

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/sheet"
)

// remembered is the payments that the chain's state has under a payer's references, by the references' names.
//
// The state has them all, however short history is, and has none's text. So an equal payment
// may be a row's own, in another spelling, unless a statement shows what its reference was.
type remembered map[string]Payment

func nameOf(reference string) string { return exchange.NameOf(frame.NewReference(reference)).String() }

// findEqual returns the remembered payments that equal a wanted one, from the reference with a number on.
func findEqual(ctx context.Context, c *client.Client, payer uint64, wanted map[Payment]bool, from uint64) (remembered, error) {
	payees, equal := map[uint64]bool{}, remembered{}
	for p := range wanted {
		payees[p.Account] = true
	}
	for used, err := range c.Remembered(ctx, payer, payees) {
		if err != nil {
			return nil, err
		}
		if p := (Payment{Account: used.To, Asset: uint8(used.Asset), Amount: used.Amount}); wanted[p] && used.Number >= from {
			equal[used.Name] = p
		}
	}
	return equal, nil
}

// dropOwn leaves out the payments of a file's own rows, whose text is known.
func (m remembered) dropOwn(f *File) {
	among := map[Payment]bool{}
	for _, p := range m {
		among[p] = true
	}
	for _, row := range f.rows(func(row *Row) bool { return among[row.money()] }) {
		for _, spelling := range row.spellings(nil, nil) {
			if name := nameOf(spelling); m[name] == row.money() {
				delete(m, name)
			}
		}
	}
}

// lines returns the lines of a statement that show these payments.
func (m remembered) lines(statement *api.GetStatementResponse) []*api.StatementLine {
	return slices.DeleteFunc(slices.Clone(statement.Lines), func(line *api.StatementLine) bool {
		p, ok := paymentIn(line)
		return !ok || len(m) == 0 || m[nameOf(line.Reference)] != p
	})
}

// unread says of each payment why its reference cannot be compared, if so. Since is the user's word that none before it counts.
func (m remembered) unread(statement *api.GetStatementResponse, since *uint64) map[Payment]string {
	vouched := func(before uint64) bool { return since != nil && *since >= before }
	why, shown := map[Payment]string{}, map[string]bool{}
	for _, line := range m.lines(statement) {
		name := nameOf(line.Reference)
		if shown[name] = true; isHash(line.Reference) && !vouched(line.Transaction+1) {
			why[m[name]] = fmt.Sprintf("in block %d, under a reference that only shows as %s", line.Height, line.Reference)
		}
	}
	if !vouched(statement.From) {
		unseen := fmt.Sprintf("before transaction %d, under a reference that is too far back to be read", statement.From)
		for name, p := range m {
			if !shown[name] && !strings.HasSuffix(why[p], unseen) {
				why[p] = strings.TrimPrefix(why[p]+", and "+unseen, ", and ")
			}
		}
	}
	return why
}

// isHash reports whether a reference on the chain stands for text that it does not show.
func isHash(reference string) bool { return len(reference) > frame.MaxReferenceText }

// checkUnread asks about the rows that equal a payment whose reference cannot be read.
func (f *File) checkUnread(due []*Row, why map[Payment]string, now uint64) error {
	doubts := &sheet.RowsError{Path: f.Path}
	for _, row := range due {
		if when, ok := why[row.money()]; ok {
			doubts.Add(row.Number, fmt.Errorf("%s was paid %s", f.describe(row.Payment), when))
		}
	}
	return ask(doubts, vouchFor(now))
}
