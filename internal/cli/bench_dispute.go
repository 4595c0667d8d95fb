package cli

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell/quayside/internal/lab/bench"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

type benchDisputeCmd struct {
	FalseRoots int           `default:"200" help:"Liars, each with a stake and a root of its own."`
	FullBlocks bool          `help:"Keep the ledger's other lanes full."`
	BlockTime  time.Duration `default:"2s" help:"Time between ledger blocks. A run with 200 liars takes about 400 blocks."`
	Seed       *uint64       `help:"Seed of the keys, traffic and lies. Without it, one is drawn."`

	Richer   int          `group:"The attack" help:"Liars who stake a second bond on their root."`
	Lie      liar.Lie     `group:"The attack" default:"mixed" help:"What they get wrong; see 'quayside liar --help'."`
	Style    []cast.Style `group:"The attack" help:"How they play, dealt out in turn. By default, a mix."`
	Arrival  cast.Arrival `group:"The attack" default:"first" help:"When they come: first, challenge, waves or last-block."`
	Batches  int          `group:"The attack" default:"1" help:"Batches in a row that they assert roots for."`
	Chained  bool         `group:"The attack" help:"Build each false root on the one before."`
	Together bool         `group:"The attack" help:"Bring no root until the last of the batches is sealed."`
	Spread   bool         `group:"The attack" help:"Give each liar one of the batches."`
	Crowd    bool         `group:"The attack" help:"Fill the queue of backings with every other bond in the supply, just before a --late verifier comes."`

	Late           uint64 `group:"The verifier" placeholder:"BLOCKS" help:"Start it only this many blocks into the window."`
	Censors        int    `group:"The verifier" help:"Validators that leave its moves out."`
	Restart        bool   `group:"The verifier" help:"Kill it in the middle of its bisection games, and start it again."`
	Wipe           bool   `group:"The verifier" help:"With --restart: empty its disk too."`
	Standby        bool   `group:"The verifier" help:"Give a second machine its key, and kill the first for good in the middle of its bisection games."`
	VerifierCPUs   string `group:"The verifier" name:"verifier-cpus" placeholder:"LIST" help:"Hold it to these CPUs, such as 0-7. Linux only."`
	StarveCPUs     string `group:"The verifier" name:"starve-cpus" placeholder:"LIST" help:"With --restart and --verifier-cpus: leave it only these from its restart until its bisection games are over."`
	VerifierBinary string `group:"The verifier" type:"existingfile" help:"Run it from another build of quayside, to compare the two."`
	VerifierCores  int    `group:"The verifier" help:"Limit it to this many cores."`
	Settle         bool   `group:"The verifier" help:"Afterwards kill the sequencers, wait until all is final and paid, and release its stake."`

	Accounts  int           `group:"The cluster" default:"10000" help:"Accounts in the opening state."`
	Rate      float64       `group:"The cluster" default:"2000" help:"Operations a second that flow meanwhile."`
	Duration  time.Duration `group:"The cluster" help:"How long they flow. By default, until the attacked windows close and the last to come have dueled."`
	Ledger    int           `group:"The cluster" default:"7" help:"Ledger nodes."`
	Verifiers int           `group:"The cluster" default:"1" help:"Honest verifiers, each with a key and one bond."`
	Attach    string        `group:"The cluster" type:"path" help:"Start nothing: attack the running devnet that 'init --load-accounts' made in this folder, with the same --seed and --accounts."`
	Keep      string        `group:"The cluster" type:"path" help:"Put its files and logs in this new folder, and keep them."`
}

func (benchDisputeCmd) Help() string {
	return "Examples:\n\n  quayside bench dispute --false-roots 200 --full-blocks --block-time 200ms\n" +
		"  quayside bench dispute --false-roots 200 --full-blocks --accounts 3000000 --rate 40000"
}

func (c *benchDisputeCmd) Run(ctx context.Context, out *Output) error {
	seed := seedOrDraw(c.Seed)
	r, err := bench.Dispute(ctx, bench.DisputeConfig{
		FalseRoots: c.FalseRoots, Richer: c.Richer, Lie: c.Lie, Styles: c.Style, Arrival: c.Arrival,
		Batches: c.Batches, Chained: c.Chained, Spread: c.Spread, Together: c.Together,
		FullBlocks: c.FullBlocks, Late: c.Late, Crowd: c.Crowd, Censors: c.Censors, Restart: c.Restart, Settle: c.Settle, VerifierCores: c.VerifierCores,
		Wipe: c.Wipe, VerifierCPUs: c.VerifierCPUs, StarveCPUs: c.StarveCPUs, VerifierBinary: c.VerifierBinary,
		Accounts: c.Accounts, Rate: c.Rate, Duration: c.Duration, Ledgers: c.Ledger, BlockTime: c.BlockTime,
		Standby: c.Standby, Verifiers: c.Verifiers, Attach: c.Attach,
		Seed: seed, Keep: c.Keep, Progress: out.Progress,
	})
	if r == nil {
		return err
	}
	return errors.Join(out.Result(r, "%v", r), err)
}
