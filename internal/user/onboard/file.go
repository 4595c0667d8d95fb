// Package onboard opens an account for each public key of a file that has none.
//
// It keeps no journal. The chain says which keys have opened an account, and the rules refuse a second
// that is on its way at the same time, so any number of runs open each once.
package onboard

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/outfile"
	"github.com/tidewell/quayside/internal/user/sheet"
)

var columns = []sheet.Column{
	{Names: []string{"public key", "key"}, Shape: sheet.Key},
	{Names: []string{"name", "carrier", "company"}, Optional: true},
}

// Result is what became of a row: one of these, or the outcome with which the rules refused it.
type Result string

// The results.
const (
	Opened      Result = "opened"
	AlreadyOpen Result = "already_open"
	NotSent     Result = "not_sent"
	NoRoom      Result = "state_full"
)

// Row is one key of a file.
type Row struct {
	Number  int
	Name    string
	Key     client.Address
	Result  Result
	Account uint64 // if it is Opened or AlreadyOpen
}

// HasAccount reports whether the row's key has opened an account.
func (r *Row) HasAccount() bool { return r.Result == Opened || r.Result == AlreadyOpen }

// File is a checked list of keys.
type File struct {
	Rows   []*Row
	Unread []string // the headings of columns that were passed over
	// TotalRows are the numbers of the rows that were read as totals.
	TotalRows []int
}

// Read reads and checks the whole file at path.
func Read(path string) (_ *File, err error) {
	f, rowOf := new(File), map[client.Address]int{}
	f.Unread, err = sheet.Read(path, columns, func(row sheet.Row) error {
		if row.Total != sheet.NoTotal && row.Cells[1] == "" { // no sum tells a total from a carrier of that name
			f.TotalRows = append(f.TotalRows, row.Number)
			return nil
		} else if row.Cells[0] == "" {
			return errors.New("its public key is missing; add that, or delete the row")
		}
		key, err := client.ParseChecksummed(strings.TrimPrefix(row.Cells[0], "0x"))
		switch {
		case err != nil:
			return fmt.Errorf("public key: %w", err)
		case rowOf[key] != 0:
			return fmt.Errorf("it repeats row %d's key; each account needs its own", rowOf[key])
		case !key.Usable():
			return errors.New("nobody can sign for its key, or anybody can")
		}
		rowOf[key] = row.Number
		f.Rows = append(f.Rows, &Row{Number: row.Number, Name: strings.Clone(row.Cells[1]), Key: key, Result: NotSent})
		return nil
	})
	if err == nil && len(f.Rows) == 0 {
		err = fmt.Errorf("%s has no rows below its header", path)
	}
	return f, err
}

// With returns the rows that have a result.
func (f *File) With(result Result) (rows []*Row) {
	for _, row := range f.Rows {
		if row.Result == result {
			rows = append(rows, row)
		}
	}
	return rows
}

// WriteResults saves each row with its account's number.
func (f *File) WriteResults(path string) error {
	return outfile.Write(path, func(w io.Writer) error {
		out := sheet.NewWriter(w, "row", "name", "public key", "account", "result")
		for _, row := range f.Rows {
			account := ""
			if row.HasAccount() {
				account = client.FormatAccount(row.Account)
			}
			out.Row(strconv.Itoa(row.Number), row.Name, row.Key.Checksummed(), account, string(row.Result))
		}
		return out.Flush()
	})
}
