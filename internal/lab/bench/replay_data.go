package bench

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/workload"
)

const (
	postedBatchBlocks = 15
	// attackBlocks is about enough to fill the books and empty them.
	attackBlocks   = 16
	postedBlockTxs = 80_000 // 40,000 a second, in blocks of 2 s
)

// postedData is signed traffic as the ledger would hand it to a verifier.
type postedData struct {
	chain      frame.ChainID
	population *workload.Population
	setup      exchange.Setup
	opening    *state.Store
	blocks     [][]frame.Placed

	txs, bytes, work int
	blockTxs         int // in the last block
}

func newPostedData(ctx context.Context, cfg ReplayConfig) (*postedData, error) {
	d := &postedData{population: workload.NewPopulation(cfg.Seed, cfg.Accounts), setup: workload.Setup(), opening: state.New()}
	d.setup.Edition, d.setup.Width = cfg.Edition, cfg.Width
	if cfg.Markets > 0 {
		d.population = d.population.InListed(cfg.Markets)
	}
	if _, err := exchange.Open(d.opening, d.setup, d.population.Opening()); err != nil {
		return nil, err
	}
	if err := d.population.List(d.opening); err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint64(d.chain[:], cfg.Seed)
	if cfg.Hostile.Attack != "" {
		return d, d.addAttack(ctx, cfg)
	}
	traffic := workload.Config{Chain: d.chain, Mix: cfg.Mix, Skew: cfg.Skew, OpsPerTx: cfg.OpsPerTx}
	if cfg.Edition >= 4 { // earlier editions all get the same traffic, so that they can be compared
		traffic.Edition = cfg.Edition
	}
	generator, err := d.population.NewGenerator(traffic)
	if err != nil {
		return nil, err
	}
	for d.txs < cfg.Txs && ctx.Err() == nil {
		if len(d.blocks) == 0 || d.blockTxs >= postedBlockTxs {
			d.startBlock()
		}
		d.add(generator.Frame(cfg.Txs - d.txs))
	}
	return d, ctx.Err()
}

func (d *postedData) addAttack(ctx context.Context, cfg ReplayConfig) error {
	attack := cfg.Hostile
	attack.Chain, attack.Population, attack.Seed, attack.Resting = d.chain, d.population, cfg.Seed, math.MaxInt
	attack.Setup = d.setup
	operator, err := hostile.New(attack)
	if err != nil {
		return err
	}
	if err := operator.Prepare(ctx, d.opening); err != nil {
		return err
	}
	for (len(d.blocks) < cmp.Or(cfg.Blocks, attackBlocks) || operator.Unfinished()) && ctx.Err() == nil {
		d.startBlock()
		for _, f := range operator.Next(cfg.Block, cfg.BlockBytes) {
			d.add(f)
		}
	}
	return ctx.Err()
}

func (d *postedData) startBlock() { d.blocks, d.blockTxs = append(d.blocks, nil), 0 }

func (d *postedData) add(data []byte) {
	header, _ := frame.ReadHeader(data)
	d.work += int(header.Work)
	block := &d.blocks[len(d.blocks)-1]
	*block = append(*block, frame.Placed{Kind: frame.Sequenced, First: len(*block) == 0, Height: uint64(len(d.blocks) + 1), Bytes: data})
	d.txs += int(header.Signatures)
	d.blockTxs += int(header.Signatures)
	d.bytes += len(data)
}
