package payrun

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/outfile"
	"github.com/tidewell/quayside/internal/user/sheet"
)

var columns = []sheet.Column{
	{Names: []string{"account", "account number", "to"}, Shape: sheet.Number},
	{Names: []string{"amount"}, Shape: sheet.Number},
	{Names: []string{"asset", "currency"}, Optional: true},
	{Names: []string{
		"reference", "ref", "references", "reference number", "reference no", "ref no", "payment reference", "payment ref",
		"invoice", "invoice number", "invoice no", "invoice nr", "invoice id", "invoice ref", "invoice reference",
	}, Optional: true, Particular: func(cell string) bool { return !placeholder.MatchString(cell) }},
	{Names: []string{"from account", "payer account"}, Optional: true},
	{Names: []string{"answer"}, Optional: true},
}

// Payment is what a row asks for. Rows are known by this and not by their place,
// so a file can be sorted, or saved another way, between runs.
type Payment struct {
	Account   uint64
	Asset     uint16
	Amount    uint64
	Reference uint64 // a hash of the reference; 0 if there is none
	Repeat    int    // how many equal rows, with no reference, stand above it
	After     After  // the answer that sets a row with no reference apart from earlier ones
}

// money is a payment as a statement or the chain's state shows it.
func (p Payment) money() Payment {
	return Payment{Account: p.Account, Asset: p.Asset, Amount: p.Amount}
}

// sum is a payment with no payee.
func (p Payment) sum() Payment { return Payment{Asset: p.Asset, Amount: p.Amount} }

// Row is one payment of a file, and what has become of it.
type Row struct {
	Payment
	Number    int
	reference string  // as the file has it, or ""
	original  string  // what it was before a spreadsheet mangled it, or ""
	typed     string  // of a single payment, its reference with any payee's number
	onChain   string  // the reference under which it is sent, once that is settled
	origin    uint64  // with no reference, the alias that tells it from an equal row of another file
	said      *Answer // what its cell has, or nil
	answer    *After  // the user's word that it is a new payment, or nil
	doubt     *doubt  // nil unless the user must answer for it

	totalWords int // see [sheet.TotalWords]

	Result  Result
	outcome string       // the exchange's word, if it failed
	tx      *transaction // its last attempt, if the journal has one
}

func (r *Row) unpaid() bool { return r.Result == NotSent || r.Result == Failed }

// text is the reference as its author meant it.
func (r *Row) text() string { return client.InvoiceOf(cmp.Or(r.original, r.reference), r.Account) }

func (r *Row) looks() looks { return looksOf(r.text(), r.Account) }

// spoilt reports whether a spreadsheet or a person may have put the same reference in place of another invoice's.
func (r *Row) spoilt() bool {
	return r.reference != "" && (spreadsheetError.MatchString(r.reference) || placeholder.MatchString(r.reference) || mayHaveLostDigits(r.reference))
}

// nameless reports whether next month's row could be just the same.
func (r *Row) nameless() bool { return r.reference == "" || r.spoilt() }

// shared reports whether the row's reference is in use for another payee.
func (r *Row) shared() bool {
	return r.reference != "" && r.onChain == qualified(r.reference, r.Account)
}

// aliases returns those of the row's invoice. With no reference, the first differs only between equal rows of one file.
func (r *Row) aliases() []uint64 {
	if r.reference == "" {
		return []uint64{hash(fmt.Sprint("\x00", r.Repeat)), r.origin}
	}
	return client.AliasesOf(r.text())
}

// carried returns the aliases of the row's transfer. A text that is shortened also has the one that release 0.3.0's libraries give it.
func (r *Row) carried() []uint64 {
	aliases := r.aliases()
	if typed := cmp.Or(r.typed, r.reference); client.ShortReference(typed, r.Account) != typed {
		return append(aliases[:min(len(aliases), frame.MaxAliases-1)], client.AliasesOf(typed)[0])
	}
	return aliases
}

// Result is how far a row has come.
type Result uint8

// The results. Running the file again tries the rows that are not sent or failed.
const (
	NotSent Result = iota
	Paid
	Failed       // posted, with an outcome that moved no money
	Unknown      // sent, and perhaps paid
	Zero         // its amount is 0
	AnsweredPaid // the user says so
)

func (r Result) String() string {
	return [...]string{"not sent", "paid", "failed", "unknown", "nothing due", "answered paid"}[r]
}

// File is a file of payments whose every row is well formed.
type File struct {
	Path   string
	Rows   []Row
	Totals []uint64 // by asset
	Unread []string // the headings of columns that were passed over
	// TotalRows are the numbers of the rows that were read as totals.
	TotalRows []int
	// Repeats counts rows with no reference that equal an earlier one. Each is paid.
	Repeats int

	version   version
	run       uint64 // its number in the journal
	read      time.Time
	contents  uint64         // a hash of its name and its payments, in any order
	signingID client.ChainID // under which its answers count
	payer     uint64         // about whose payments they were given
	payers    map[uint64]int // the first row that names each paying account
	assets    amount.Assets
}

// version tells a file that was left alone from one that was saved again.
type version struct {
	Name     string
	Modified int64
	Digest   uint64
}

// invoice is what may be paid only once.
type invoice struct {
	account   uint64
	reference string // folded
}

// usualRowBytes sizes the tables of a file before it is read.
const usualRowBytes = 24

// Read reads the file at path. Mark is its decimal mark, or 0 if the user has not stated one.
func Read(path string, mark amount.Mark, assets []genesis.Asset) (*File, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	f := &File{Path: path, assets: amount.Of(assets), payers: map[uint64]int{}, contents: hash(info.Name()), read: time.Now()}
	f.version.Name, f.version.Modified = info.Name(), info.ModTime().UnixNano()
	rows := min(info.Size()/usualRowBytes, 1<<20)
	f.Rows = make([]Row, 0, rows)
	r := reader{
		File: f, notation: &amount.Notation{Mark: mark}, tally: amount.NewTally(f.assets),
		invoices: make(map[invoice]int, rows), equal: map[Payment]int{},
	}
	f.Totals = r.tally.Totals
	if f.Unread, err = sheet.Read(path, columns, r.take); err == nil && len(f.Rows) == 0 {
		err = fmt.Errorf("%s has no rows below its header", path)
	}
	return f, err
}

func (p Payment) mixInto(digest uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	return (((digest+p.Account)*odd+p.Amount)*odd+p.Reference)*odd + uint64(p.Asset)
}

type reader struct {
	*File
	notation *amount.Notation
	tally    *amount.Tally
	invoices map[invoice]int // the row of each
	equal    map[Payment]int // how many rows ask for each payment that has no reference
}

var scientific = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d\d\d?$`)

func (r *reader) take(cells sheet.Row) (err error) {
	account, sum, asset, reference, payer, answer := cells.Cells[0], cells.Cells[1], cells.Cells[2], cells.Cells[3], cells.Cells[4], cells.Cells[5]
	if cells.Total != sheet.NoTotal {
		r.TotalRows = append(r.TotalRows, cells.Number)
		return r.tally.Check(cells.Total, r.notation, sum, asset)
	}
	if cells.Label != "" && account != "" {
		return fmt.Errorf("it has an account, and also %.40q; if it is a total, leave its account empty, and otherwise give it a reference of its own", cells.Label)
	}
	reference = sheet.Restore(reference)
	row := Row{Number: cells.Number, reference: client.TidyReference(reference), original: unmangled(reference), totalWords: cells.TotalWords}
	if row.Account, err = r.notation.Account(account); err != nil {
		return err
	}
	if row.Asset, row.Amount, err = r.assets.Cell(r.notation, sum, asset); err != nil {
		return err
	}
	row.said, err = parseAnswer(answer)
	if err := cmp.Or(r.notePayer(payer, row.Number), client.CheckLetters(row.reference), err); err != nil {
		return err
	}
	switch {
	case strings.ContainsFunc(cmp.Or(row.original, row.reference), unicode.IsControl):
		return fmt.Errorf("the reference %.60q has a control character in it", row.reference)
	case row.Amount == 0:
		row.Result = Zero
	case row.reference == "":
		row.Repeat = r.equal[row.money()]
		r.equal[row.money()]++
		r.Repeats += min(row.Repeat, 1)
	case strings.Contains(row.reference, "+") && scientific.MatchString(row.reference):
		return fmt.Errorf("the reference %q is a number whose digits a spreadsheet has cut off; format the column as text", row.reference)
	default:
		same := invoice{row.Account, fold(withoutPayee(row.reference, row.Account))}
		if first, twice := r.invoices[same]; twice {
			return fmt.Errorf("it repeats row %d's account and reference; delete one, add them up, or give them different references", first)
		}
		r.invoices[same], row.Reference = row.Number, hash(row.reference)
	}
	mixed := row.mixInto(0)
	r.contents += mixed * (mixed>>32 | 1) // a plain sum would miss two rows that swap their amounts
	r.Rows = append(r.Rows, row)
	return r.tally.Add(row.Asset, row.Amount)
}

func (r *reader) notePayer(cell string, row int) error {
	if cell == "" {
		return nil
	}
	payer, err := r.notation.Account(cell)
	r.payers[payer] = cmp.Or(r.payers[payer], row)
	return err
}

// nameRow makes a reference of a row's own contents and answer, so that the chain pays it once, too.
func (f *File) nameRow(row *Row) {
	row.onChain = fmt.Sprintf("pay:%d:%s%s", row.Account, f.assets.Unit(row.Asset).Plain(row.Amount), f.assets.Symbol(row.Asset))
	row.origin = hash(fmt.Sprint("\x00", row.Repeat, f.contents))
	if row.answer != nil {
		row.After = *row.answer
	}
	if row.After.References > 0 {
		row.onChain += fmt.Sprint(">", row.After.References)
	}
	if row.Repeat > 0 {
		row.onChain += fmt.Sprint("#", row.Repeat+1)
	}
}

func hash(text string) uint64 {
	digest := sha256.Sum256([]byte(text))
	return binary.LittleEndian.Uint64(digest[:])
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

func (f *File) rows(wanted func(*Row) bool) (rows []*Row) {
	for i := range f.Rows {
		if wanted(&f.Rows[i]) {
			rows = append(rows, &f.Rows[i])
		}
	}
	return rows
}

func (f *File) describe(p Payment) string {
	return fmt.Sprintf("%s to account %s", f.assets.Format(p.Asset, p.Amount), client.FormatAccount(p.Account))
}

// WriteResults replaces the file at path with a result for each row.
func (f *File) WriteResults(path string) error {
	return outfile.Write(path, func(w io.Writer) error {
		out := sheet.NewWriter(w, "row", "account", "asset", "amount", "reference", "result", "cause", "transaction", "block")
		for i := range f.Rows {
			row := &f.Rows[i]
			var id, block string
			if row.tx != nil {
				id = row.tx.ID
				if row.tx.Height != 0 {
					block = strconv.FormatUint(row.tx.Height, 10)
				}
			}
			out.Row(strconv.Itoa(row.Number), strconv.FormatUint(row.Account, 10), f.assets.Symbol(row.Asset),
				f.assets.Unit(row.Asset).Plain(row.Amount), row.reference, row.Result.String(), row.outcome, id, block)
		}
		return out.Flush()
	})
}
