package cli

import (
	"iter"

	"github.com/tidewell/quayside/internal/amount"
	"github.com/tidewell/quayside/internal/founding"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/rules"
)

// markFlag settles how a CSV file's numbers are written.
type markFlag struct {
	DecimalMark amount.Mark `placeholder:"point|comma" help:"The CSV files' decimal mark. Without it, a number such as 1,250 is refused as ambiguous."`
}

// foundingFlags name the files that a new chain starts from.
type foundingFlags struct {
	Assets   string `type:"path" placeholder:"CSV" help:"Assets and markets, in the columns name, decimals, supply, base, quote, lot and tick."`
	Balances string `type:"path" placeholder:"CSV" help:"Opening balances, in the columns public key, asset and amount."`
	markFlag
}

// read puts the assets and markets into g, and returns the opening accounts.
// Where a file was not named, g is left alone or the accounts are nil.
func (f foundingFlags) read(out *Output, g *genesis.Genesis) (iter.Seq[rules.OpeningAccount], error) {
	if f.Assets != "" {
		if err := founding.ReadCatalog(f.Assets, f.DecimalMark, g); err != nil {
			return nil, exitError{err, exitUsage}
		}
	}
	if f.Balances == "" {
		return nil, nil
	}
	balances, err := founding.ReadBalances(f.Balances, f.DecimalMark, g.Assets)
	if err != nil {
		return nil, exitError{err, exitUsage}
	}
	out.Progress("%s opens %s accounts, which hold:", f.Balances, amount.Count(balances.Len()))
	assets := amount.Of(g.Assets)
	for asset, total := range balances.Totals {
		out.Progress("  %s", assets.Format(uint8(asset), total))
	}
	return balances.Accounts(), nil
}
