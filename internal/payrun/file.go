package payrun

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"strconv"

	"github.com/tidewell/quayside/internal/amount"
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/sheet"
)

var columns = []sheet.Column{
	{Names: []string{"account", "account number", "to"}},
	{Names: []string{"amount"}},
	{Names: []string{"asset", "currency"}, Optional: true},
	{Names: []string{"reference", "ref"}, Optional: true},
}

// Payment is what a row asks for. Rows are known by this and not by their place,
// so a file can be sorted, or saved another way, between runs.
type Payment struct {
	Account   uint64
	Asset     uint8
	Amount    uint64
	Reference uint64 // a hash of the text, or 0 if there is none
}

// Row is one payment of a file, and what has become of it.
type Row struct {
	Payment
	Number    int
	reference string

	Result  Result
	outcome string       // the exchange's word, if it failed
	tx      *transaction // its last attempt
}

// Result is how far a row has come.
type Result uint8

// The results. Running the file again tries the rows that are not sent or failed.
const (
	NotSent Result = iota
	Paid
	Failed  // posted, with an outcome that moved no money
	Unknown // sent, and perhaps paid
)

func (r Result) String() string { return [...]string{"not sent", "paid", "failed", "unknown"}[r] }

// File is a file of payments whose every row is well formed.
type File struct {
	Path   string
	Rows   []Row
	Totals []uint64 // by asset
	// Repeats counts rows with no reference that equal an earlier one. Each is paid.
	Repeats int

	assets amount.Assets
}

// Read reads the file at path. Mark is its decimal mark, or 0 if the user has not stated one.
func Read(path string, mark amount.Mark, assets []genesis.Asset) (*File, error) {
	f := &File{Path: path, Totals: make([]uint64, len(assets)), assets: amount.Of(assets)}
	notation, whole := &amount.Notation{Mark: mark}, amount.Unit(0)
	seen := map[Payment]int{}
	err := sheet.Read(path, columns, func(cells sheet.Row) (err error) {
		row := Row{Number: cells.Number, reference: cells.Cells[3]}
		if row.Account, err = notation.Parse(cells.Cells[0], whole); err != nil {
			return fmt.Errorf("account: %w", err)
		}
		if row.Asset, row.Amount, err = f.assets.Cell(notation, cells.Cells[1], cells.Cells[2]); err != nil {
			return err
		} else if row.Amount == 0 {
			return errors.New("the amount is 0")
		}
		if row.reference != "" {
			digest := sha256.Sum256([]byte(row.reference))
			row.Reference = binary.LittleEndian.Uint64(digest[:])
		}
		if first, twice := seen[row.Payment]; !twice {
			seen[row.Payment] = row.Number
		} else if f.Repeats++; row.reference != "" {
			return fmt.Errorf("it repeats row %d; delete one, or give them different references", first)
		}
		total, over := bits.Add64(f.Totals[row.Asset], row.Amount, 0)
		if over != 0 {
			return errors.New("the amount takes the file's total past 64 bits")
		}
		f.Totals[row.Asset], f.Rows = total, append(f.Rows, row)
		return nil
	})
	if err == nil && len(f.Rows) == 0 {
		err = fmt.Errorf("%s has no rows below its header", path)
	}
	return f, err
}

// Count returns how many rows have a result.
func (f *File) Count(result Result) (n int) {
	for i := range f.Rows {
		if f.Rows[i].Result == result {
			n++
		}
	}
	return n
}

// WriteResults replaces the file at path with a result for each row.
func (f *File) WriteResults(path string) error {
	return durable.Replace(path, 0o644, func(w io.Writer) error {
		out := sheet.NewWriter(w, "row", "account", "asset", "amount", "reference", "result", "cause", "transaction", "block")
		for i := range f.Rows {
			row := &f.Rows[i]
			var id, block string
			if row.tx != nil {
				if id = row.tx.ID; row.tx.Height != 0 {
					block = strconv.FormatUint(row.tx.Height, 10)
				}
			}
			out.Row(strconv.Itoa(row.Number), strconv.FormatUint(row.Account, 10), f.assets.Symbol(row.Asset),
				f.assets.Unit(row.Asset).Plain(row.Amount), row.reference, row.Result.String(), row.outcome, id, block)
		}
		return out.Flush()
	})
}
