package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/verifier"
	"github.com/tidewell/quayside/internal/ops/act"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/network"
)

type actCmd struct {
	File string `arg:"" optional:"" type:"path" help:"The act. The first validator drafts it, and the others sign copies. With no file, nothing is signed."`
	Home string `xor:"where" type:"existingdir" help:"The folder of this machine's ledger node, which must be stopped."`
	All  string `xor:"where" type:"existingdir" placeholder:"DIR" help:"Sign for every validator of a stopped devnet. It needs no file."`

	Backup string `placeholder:"TAR" help:"Put this backup in place first; - is standard input. It implies --lossy."`
	Lossy  bool   `help:"Accept that any blocks after the last one kept are lost."`

	FromGenesis   bool `help:"Accept that every block is lost. With no backup, the chain starts again from its genesis."`
	GiveUpArchive bool `help:"Accept the loss of any blocks that the node's archive should have, and cannot give."`
	GiveUpBackup  bool `help:"Accept the loss of blocks that a later backup had."`
	Pruned        bool `help:"Draft though this node has pruned blocks that the verifiers would need, since another node has them."`
	Revoke        *int `placeholder:"N" help:"Accept an act that ends N keys and offices again, though this node's verifiers list others."`

	Replace    map[string]string `placeholder:"OLD=NEW" help:"Give a validator's seat and addresses to a new key, which must sign too."`
	Add        []genesis.Address `placeholder:"HEX" help:"Make this key a validator. It must sign too."`
	Remove     []genesis.Address `placeholder:"HEX" help:"Remove this validator."`
	PostingKey genesis.Address   `placeholder:"HEX" help:"The key that posts from now on. A backup may name one that has since been replaced."`
	Challenger []string          `placeholder:"ADDRESS" help:"A challenger that the ledger may wait for after a restore, beside those in node.toml."`

	Verifier []genesis.Address `group:"A chain from before 0.2.0" placeholder:"HEX" help:"The ledger address of a challenger that you trust. With --all, those of the folder's verifiers."`
	Treasury string            `group:"A chain from before 0.2.0" type:"path" placeholder:"KEY" help:"The drafter's key file that gives each of them two bonds."`
	Reserve  string            `group:"A chain from before 0.2.0" placeholder:"NUMBER" help:"Set this much of that key's first asset aside, so that the bond need not cover it."`
	Orders   *uint64           `group:"A chain from before 0.2.0" placeholder:"N" help:"At most this many orders rest. It is asked for only if room.orders is over 2^26."`

	Finish uint64 `placeholder:"BLOCK" help:"Sign no act yet. Have the node help to decide this block when it starts, on your word that its disk is its own."`
	Yes    bool   `help:"Ask nothing. The flags must then state every loss and every key that changes."`
}

func (actCmd) Help() string {
	return "It says what it finds, what the act gives up and what to do next. See \"Restore\" in docs/operators/operating.md.\n\nExamples:\n\n" +
		"  quayside act act.json --home /var/lib/quayside/ledger0 --backup ledger.tar\n  quayside act --all .quayside"
}

func (c actCmd) options(out *Output) (act.Options, error) {
	o := act.Options{
		Lossy: c.Lossy, FromGenesis: c.FromGenesis, GiveUpArchive: c.GiveUpArchive, GiveUpBackup: c.GiveUpBackup, Pruned: c.Pruned, Revoke: c.Revoke,
		Backup: c.Backup, Input: os.Stdin, Add: c.Add, Remove: c.Remove, PostingKey: c.PostingKey,
		Challengers: c.Challenger, Replace: map[genesis.Address]genesis.Address{}, Say: out.Progress,
	}
	for old, fresh := range c.Replace {
		from, err := genesis.ParseAddress(old)
		to, toErr := genesis.ParseAddress(fresh) // a key that is mistyped cannot sign
		if err := errors.Join(err, toErr); err != nil {
			return o, fmt.Errorf("--replace takes two public keys, as OLD=NEW: %w", err)
		}
		o.Replace[from] = to
	}
	switch {
	case c.Home == "" && c.All == "":
		return o, errors.New("give --home, or --all for a devnet")
	case c.File != "" && (c.All != "" || c.Finish != 0):
		return o, errors.New("--all and --finish take no file")
	case c.Finish != 0 && (c.Backup != "" || c.Lossy):
		return o, errors.New("--finish is for a ledger that has lost nothing")
	case c.Backup == "-" && c.File != "" && !c.Yes:
		return o, errors.New("with the backup on standard input, no question can be answered; add --yes")
	}
	if answers := bufio.NewScanner(os.Stdin); !c.Yes {
		o.Ask = func(question string) (string, error) {
			out.Progress("%s:", question)
			if !answers.Scan() {
				return "", errors.New("there was no answer; in a script, add --yes")
			}
			return answers.Text(), nil
		}
	}
	return o, nil
}

func (c actCmd) Run(ctx context.Context, out *Output) error {
	o, err := c.options(out)
	if err != nil {
		return usage(err)
	}
	if o.Move, err = c.move(); err != nil {
		return err
	}
	homes := []string{c.Home}
	if c.All != "" {
		n, err := network.Load(c.All)
		if err != nil {
			return err
		}
		homes, o.Handovers = nil, n.Handovers
		for name := range deploy.Listed(n, deploy.Ledger) {
			homes = append(homes, filepath.Join(c.All, name))
		}
	}
	if c.Finish != 0 {
		return c.finish(ctx, out, homes, o)
	}
	var signed act.Outcome
	switch {
	case c.All != "":
		signed.Act, err = act.All(ctx, homes, o)
	case c.File != "":
		signed, err = act.One(ctx, c.Home, c.File, o)
	default:
		err = act.Look(ctx, c.Home, o)
	}
	switch unsigned := map[string]any{"signed": false}; {
	case errors.Is(err, act.ErrRunning) && (c.Backup != "" || c.File == ""):
		return out.Result(unsigned, "Nothing was signed: %v. Start this node, and it fetches the later blocks from its peers.", err)
	case errors.Is(err, validator.ErrStranger) && c.File != "":
		return out.Result(unsigned, "Nothing was signed: %v. Copy %s to the validators. This node follows them when it starts.", err, c.File)
	case errors.Is(err, act.ErrEnough):
		return out.Result(unsigned, "Nothing was signed: %v. Start the nodes. This one learns of the act from the others.", err)
	case err != nil:
		return err
	case signed.Act == nil:
		return out.Result(unsigned, "Nothing was signed. If the other validators have their own disks and keys, just start this node. "+
			"Otherwise run this again with a file's name, such as act.json, first on the validator that has most blocks.")
	}
	return c.report(out, signed)
}

func (c actCmd) move() (m act.Move, err error) {
	m.Reserve, m.Orders = c.Reserve, c.Orders
	if c.Treasury != "" {
		if m.Treasury, err = keyfile.Read(c.Treasury); err != nil {
			return m, err
		}
	}
	for _, address := range c.Verifier {
		m.Verifiers = append(m.Verifiers, act.Verifier{Address: address})
	}
	for i := 0; c.All != "" && len(c.Verifier) == 0; i++ {
		dir := filepath.Join(c.All, deploy.Verifier.Name(i))
		var config verifier.Config
		if network.ReadTOML(filepath.Join(dir, home.ConfigFile), &config) != nil {
			break
		}
		if key, err := keyfile.Read(filepath.Join(dir, home.KeyFile)); err == nil { // or else it only watches
			m.Verifiers = append(m.Verifiers, act.Verifier{Address: keyfile.Public(key), Limit: config.Stake})
		}
	}
	return m, nil
}

func (c actCmd) finish(ctx context.Context, out *Output, homes []string, o act.Options) error {
	for _, home := range homes {
		if err := act.Finish(ctx, home, c.Finish, o); err != nil {
			return err
		}
	}
	return out.Result(map[string]any{"finish": c.Finish},
		"Do the same on any other validators, and start them. Once `quayside status` shows block %d on each, stop them and draft the act.", c.Finish)
}

func (c actCmd) report(out *Output, signed act.Outcome) error {
	a := signed.Act
	next := "Start this node. Any validator that has not signed need only be started, and learns of the act from the others."
	if signed.Lacks != nil {
		next = fmt.Sprintf("So far %v.\nStart this node, copy %s to each other validator, and run this command there. The nodes gather the votes themselves.", signed.Lacks, c.File)
	} else if c.All != "" {
		next = "Start the nodes."
	}
	if a.Kind == era.Restore {
		next += "\nSequencers and verifiers rebuild by themselves. Tell users to check their payments, and any key that they revoked or limited after the cut.\nA key that was added after the cut is gone, even if the one that it replaced stays revoked. Tell users to open the app, or to add such keys again, at once."
	}
	result := map[string]any{"signed": true, "number": a.Number, "kind": a.Kind, "cut": a.Cut.Height, "votes": max(signed.Signatures, len(a.Votes)), "complete": signed.Lacks == nil}
	return out.Result(result, "Signed act %d. %s", a.Number, next)
}
