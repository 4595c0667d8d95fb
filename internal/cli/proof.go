package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/network"
	"github.com/tidewell/quayside/internal/user/outfile"
	"github.com/tidewell/quayside/internal/user/sheet"
)

type proofCmd struct {
	Get   proofGetCmd   `cmd:"" help:"Save a proof of an account's balances at the last final root."`
	Check proofCheckCmd `cmd:"" help:"Check a saved proof against the validators' signatures and the ledger."`
}

type proofGetCmd struct {
	accountFlags
	Out string `short:"o" required:"" placeholder:"JSON" help:"Where to save it."`
}

func (proofGetCmd) Help() string {
	return "Example:\n\n  quayside proof get --account 42 --out proof.json"
}

func (p proofGetCmd) Run(ctx context.Context, out *Output) error {
	if err := usage(outfile.Check(p.Out)); err != nil {
		return err
	}
	return p.with(ctx, func(ctx context.Context, c *client.Client) error {
		account, err := p.account(ctx, c)
		if err != nil {
			return err
		}
		proof, err := c.ProveBalance(ctx, account)
		if err != nil {
			return err
		}
		text, err := json.MarshalIndent(proof, "", " ")
		if err == nil {
			err = outfile.WriteBytes(p.Out, append(text, '\n'))
		}
		if err != nil {
			return err
		}
		proved, err := c.CheckProof(ctx, proof)
		return showProof(out, c.Genesis(), proved, err)
	})
}

type proofCheckCmd struct {
	File    string `arg:"" help:"The proof."`
	Genesis string `help:"Check the signatures alone, with no network. This genesis.json is then all that you trust, with any handovers.bin beside it."`
	networkFlag
}

func (proofCheckCmd) Help() string {
	return "Example:\n\n  quayside proof check proof.json --network cluster"
}

func (p proofCheckCmd) trusted() (*client.Network, error) {
	if p.Genesis != "" {
		return network.OfGenesis(p.Genesis)
	}
	n, err := p.load()
	if err != nil {
		return nil, err
	}
	// That folder is hidden, and may have come with the proof.
	if p.Network == defaultDevnet && !n.Genesis.Devnet {
		return nil, usage(fmt.Errorf("%s holds no devnet, and is not trusted unasked; name the genesis.json that you trust with --genesis", defaultDevnet))
	}
	return n, nil
}

func (p proofCheckCmd) Run(ctx context.Context, out *Output) error {
	n, err := p.trusted()
	if err != nil {
		return err
	}
	file, err := os.Open(p.File)
	if err != nil {
		return err
	}
	defer file.Close()
	proof, err := readProof(sheet.Text(file))
	if err != nil {
		return exitError{fmt.Errorf("%s is not a proof that this release can read: %w", p.File, err), exitBadProof}
	}
	if p.Genesis != "" {
		proved, err := proof.Check(n.Genesis, n.Handovers...)
		return showProof(out, n.Genesis, proved, err)
	}
	c, err := client.New(n)
	if err != nil {
		return err
	}
	defer c.Close()
	proved, err := c.CheckProof(ctx, proof)
	return showProof(out, n.Genesis, proved, err)
}

// maxProofBytes is far more than the proof of an account with every asset takes.
const maxProofBytes = 16 << 20

// readProof refuses all that the check would pass over, since a reader of the file would take it for proved.
func readProof(file io.Reader) (*client.BalanceProof, error) {
	text, err := io.ReadAll(io.LimitReader(file, maxProofBytes+1))
	if err != nil {
		return nil, err
	} else if len(text) > maxProofBytes {
		return nil, fmt.Errorf("it has over %d bytes", maxProofBytes)
	}
	proof := new(client.BalanceProof)
	return proof, genesis.DecodeFile(text, proof)
}

// showProof prints what a check returned.
func showProof(out *Output, g *genesis.Genesis, proved *client.Proved, err error) error {
	switch {
	case errors.Is(err, client.ErrBadProof):
		return exitError{err, exitBadProof}
	case proved == nil:
		return err
	case err != nil && proved.Retired:
		return fmt.Errorf("its signers have retired, so their keys could have forged it, and %w. Ask for a new proof", err)
	}
	balances := []map[string]string{}
	heading := "Proved"
	if g.Devnet {
		heading += " on a devnet, whose money is not real"
	}
	lines := []string{fmt.Sprintf("%s: after block %d, account %s had", heading, proved.AsOf, client.FormatAccount(proved.Account))}
	for _, balance := range proved.Balances {
		asset := proved.Assets[uint16(balance.Asset)]
		unit := amount.Unit(asset.Decimals)
		lines = append(lines, describeBalance(func(_ uint16, units uint64) string { return unit.Format(units) + " " + asset.Symbol }, balance, nil))
		balances = append(balances, map[string]string{
			"asset": asset.Symbol, "available": unit.Plain(balance.Available), "held": unit.Plain(balance.Held),
		})
	}
	return out.Result(map[string]any{
		"chain_id": g.ID().String(), "devnet": g.Devnet, "account": proved.Account, "balances": balances, "whole": proved.Whole,
		"batch": proved.Batch, "root": proved.Root, "as_of_height": proved.AsOf, "signed": proved.Signed, "signers_retired": proved.Retired, "confirmed": proved.Confirmed,
	}, "%s\nThe validators of chain %s signed at %s that batch %d's root, %.16s, was the newest final one.\n%s",
		orNothing(lines)+coverage(proved), g.ID().String(), proved.Signed.Format(time.RFC3339), proved.Batch, proved.Root, standingOf(proved, err))
}

// standingOf says what the signatures alone leave open.
func standingOf(proved *client.Proved, unconfirmed error) string {
	const open = "So this holds only if they have not retired since, and no restore has lost their block."
	switch {
	case proved.Confirmed:
		return "The ledger has that block now."
	case unconfirmed != nil:
		return fmt.Sprintf("But %v.\n%s", unconfirmed, open)
	}
	return "The ledger was not asked. " + open
}

// coverage says what a proof leaves open.
func coverage(proved *client.Proved) string {
	switch {
	case proved.Whole:
		return ""
	case proved.OnlyFounding:
		return "\nThat covers every asset of the genesis, and none that may have been listed since."
	}
	return "\nIt had more of the assets that were listed after genesis than this proof shows."
}
