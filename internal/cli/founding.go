package cli

import (
	"errors"
	"fmt"
	"iter"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ops/founding"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/network"
)

// markFlag settles how a CSV file's numbers are written.
type markFlag struct {
	DecimalMark amount.Mark `placeholder:"point|comma" help:"The CSV files' decimal mark. Without it, a number such as 1,250 is refused as ambiguous."`
}

// foundingFlags name the files that a new chain starts from.
type foundingFlags struct {
	Assets   string `type:"path" placeholder:"CSV" help:"Assets and markets, in the columns name, decimals, supply, base, quote, lot and tick."`
	Balances string `type:"path" placeholder:"CSV" help:"Opening balances, in the columns public key, asset, amount and, if you like, account."`
	markFlag
	windowFlag
}

// read puts the assets and markets into g, and returns the opening accounts.
// Where a file was not named, g is left alone or the accounts are nil.
func (f foundingFlags) read(out *Output, g *genesis.Genesis) (iter.Seq[exchange.OpeningAccount], error) {
	if f.Assets != "" {
		unread, err := founding.ReadCatalog(f.Assets, f.DecimalMark, g)
		if err != nil {
			return nil, exitError{err, exitUsage}
		}
		tellUnread(out, f.Assets, unread)
	}
	if f.Balances == "" {
		return nil, nil
	}
	balances, err := founding.ReadBalances(f.Balances, f.DecimalMark, g.Assets)
	if err != nil {
		return nil, exitError{err, exitUsage}
	}
	tellUnread(out, f.Balances, balances.Unread)
	out.Progress("%s opens %s accounts, which hold:", f.Balances, amount.Count(balances.Len()))
	assets := amount.Of(g.Assets)
	for asset, total := range balances.Totals {
		out.Progress("  %s", assets.Format(uint16(asset), total))
	}
	return balances.Accounts(), nil
}

// listAccounts saves, in a new chain's folder, which number each key of the balances file has got.
func (f foundingFlags) listAccounts(out *Output, dir string, accounts iter.Seq[exchange.OpeningAccount]) error {
	if f.Balances == "" || accounts == nil {
		return nil
	}
	path := filepath.Join(dir, "account-numbers.csv")
	out.Progress("%s lists each key's account number.", path)
	return founding.WriteNumbers(path, accounts)
}

func tellUnread(out *Output, path string, headings []string) {
	if len(headings) > 0 {
		out.Progress("These columns of %s are not read: %.40q", path, headings)
	}
}

// bondAmount reads a flag's amount of the bond asset, with or without its symbol.
func bondAmount(g *genesis.Genesis, flag, text string) (uint64, error) {
	assets := amount.Of(g.Assets)
	_, units, err := assets.Cell(new(amount.Notation), text, assets.Symbol(genesis.BondAsset))
	if err == nil && units == 0 {
		err = errors.New("it may not be 0")
	}
	if err != nil {
		return 0, exitError{fmt.Errorf("%s: %w", flag, err), exitUsage}
	}
	return units, nil
}

// describeNetwork adds a new chain's id and its nodes' addresses to a command's JSON fields.
func describeNetwork(n *network.Network, fields map[string]any) map[string]any {
	fields["chain_id"], fields["ledger"], fields["sequencers"], fields["verifiers"] = n.Genesis.ID(), n.Ledger, n.Sequencers, n.Verifiers
	fields["challengers"] = append([]string{}, n.Challengers...)
	fields["gateways"] = append([]string{}, n.Gateways...) // a list, even of none
	fields["relays"] = append([]string{}, n.Relays...)
	return fields
}
