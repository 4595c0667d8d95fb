package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/lab/chaos"
)

type chaosCmd struct {
	Seed        *uint64       `help:"Seed of the faults, lies and traffic. Without it, one is drawn."`
	Rounds      int           `default:"8" help:"Rounds of faults to draw."`
	Faults      []string      `help:"Strike these instead, a round for each. Join faults with + to strike them together."`
	Hold        time.Duration `default:"12s" help:"The longest that a fault lasts."`
	Leave       bool          `help:"End with every sequencer gone, and a user who forces a withdrawal. A third of the seeds do anyway."`
	Censor      bool          `help:"End with an operator who fills blocks and ignores the inbox, and a user who forces a withdrawal. Another third do."`
	Crowded     bool          `help:"Leave so little room that the keys, the books and the outbox fill."`
	Accounts    int           `default:"10000" help:"Accounts in the opening state."`
	Rate        float64       `default:"1000" help:"Operations a second. The ledger's capacity is set to three times that."`
	Ledger      int           `default:"5" help:"Ledger nodes."`
	Gateways    int           `help:"Gateways. If there are any, the load goes through them, and they are struck too."`
	BlockTime   time.Duration `default:"200ms" help:"Time between ledger blocks."`
	Window      uint64        `placeholder:"BLOCKS" help:"Blocks in the challenge window, if not 300. The game's other terms follow from it."`
	UpgradeFrom string        `type:"existingfile" help:"Found and start the chain with this earlier quayside command, and move some nodes to this one before each round."`
	Keep        string        `type:"path" help:"Put the logs and the record in this new folder. Otherwise they are kept only if the run fails."`

	Attach   string        `type:"path" help:"Start and strike nothing: load, attack and audit the running devnet that 'load --found' made in this folder."`
	Duration time.Duration `default:"2m" help:"With --attach, how long the load lasts."`
	NoLiars  bool          `help:"With --attach, leave the lying to others, such as 'quayside liar' on another machine."`
	StallAt  time.Time     `placeholder:"TIME" help:"With --attach, when you will stall the ledger for --hold, such as 2027-01-05T10:30:00Z. A storm of clients meets it."`
	Shards   int           `default:"1" help:"With --stall-at, how many machines share the storm's clients, all with the same flags."`
	Shard    int           `help:"Which of them this is, from 0. Only the first has the load and the other clients."`
}

func (chaosCmd) Help() string {
	return "Faults: " + strings.Join(chaos.Faults(), ", ") + ".\n\n" +
		"Example:\n\n  quayside chaos --seed 7\n  quayside chaos --faults pause:leader+empty-disk:ledger,overload --keep run1"
}

func (c *chaosCmd) Run(ctx context.Context, out *Output) (err error) {
	config := chaos.Config{
		Seed: seedOrDraw(c.Seed), Accounts: c.Accounts, Rate: c.Rate, Ledgers: c.Ledger, BlockTime: c.BlockTime, Window: c.Window,
		Rounds: c.Rounds, Faults: c.Faults, Hold: c.Hold, Leave: c.Leave, Censor: c.Censor, Crowded: c.Crowded, Attach: c.Attach, Duration: c.Duration,
		NoLiars: c.NoLiars, StallAt: c.StallAt, Shard: c.Shard, Shards: c.Shards,
		Gateways: c.Gateways, UpgradeFrom: c.UpgradeFrom, Dir: c.Keep, Progress: out.Progress,
	}
	if c.Keep == "" {
		if config.Dir, err = os.MkdirTemp("", "quayside-chaos-"); err != nil {
			return err
		}
	}
	out.Progress("Seed %d.", config.Seed)
	result, err := chaos.Run(ctx, config)
	if err == nil && result.Err() != nil {
		return errors.Join(out.Result(result, "%v", result), fmt.Errorf("seed %d failed; its logs and record are in %s:\n%w", config.Seed, config.Dir, result.Err()))
	}
	if c.Keep == "" {
		err = errors.Join(err, os.RemoveAll(config.Dir))
	}
	if err != nil {
		return err
	}
	return out.Result(result, "%v", result)
}

// crowdCmd is started by a storm.
type crowdCmd struct{}

func (crowdCmd) Run(ctx context.Context) error { return chaos.Crowd(ctx, os.Stdin, os.Stdout) }
