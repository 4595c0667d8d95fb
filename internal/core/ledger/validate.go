package ledger

import (
	"bytes"
	"fmt"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/parallel"
)

// Validate reports whether txs can be the next block. It needs the write lock,
// since it remembers what it has decoded for [State.Apply].
func (s *State) Validate(txs [][]byte) error {
	_, err := s.planBlock(txs)
	return err
}

func (s *State) planBlock(raws [][]byte) (*plan, error) {
	if err := s.CheckNext(); err != nil {
		return nil, err
	}
	if run, ok := ActsOf(raws); ok {
		if err := checkSize(raws, s.Limits()); err != nil {
			return nil, err
		}
		return s.planAct(raws[0], run)
	}
	txs, err := s.decodeBlock(raws)
	if err != nil {
		return nil, err
	}
	p := s.newPlan()
	for i, tx := range txs {
		if err := p.add(tx); err != nil {
			return nil, fmt.Errorf("block %d, transaction %d (%v): %w", p.height, i, tx.Body.Kind(), err)
		}
	}
	return p, p.checkPacking(raws)
}

func checkSize(raws [][]byte, l genesis.Limits) error {
	size := 0
	for _, raw := range raws {
		size += len(raw)
	}
	if len(raws) > l.BlockTxs || size > l.BlockBytes {
		return fmt.Errorf("%w: a block of %d transactions and %d bytes, with limits of %d and %d",
			ErrTooLarge, len(raws), size, l.BlockTxs, l.BlockBytes)
	}
	return nil
}

// decodeBlock decodes on all cores, and only what has not been decoded before.
func (s *State) decodeBlock(raws [][]byte) ([]*Tx, error) {
	if err := checkSize(raws, s.Limits()); err != nil {
		return nil, err
	}
	raws, err := unbundle(raws, s.Limits().BlockTxs+s.game.Params().Tables.Moves)
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", s.height+1, err)
	}
	if sales := SalesIn(raws); sales > BlockSales { // before their signatures are checked
		return nil, fmt.Errorf("%w: block %d has %d sales, with a limit of %d", ErrTooLarge, s.height+1, sales, BlockSales)
	}
	txs, errs := make([]*Tx, len(raws)), make([]error, len(raws))
	parallel.For(len(raws), func(i int) {
		if txs[i] = s.recall(raws[i]); txs[i] == nil || txs[i].era != s.Era().Number {
			txs[i], errs[i] = s.Decode(raws[i])
		}
	})
	s.proposal = make(decoded, len(txs))
	for i, tx := range txs {
		if errs[i] != nil {
			return nil, fmt.Errorf("block %d, transaction %d: %w", s.height+1, i, errs[i])
		}
		s.proposal.keep(tx)
	}
	return txs, nil
}

// recall returns raw's decoded form, if the pool or the last proposal has it.
func (s *State) recall(raw []byte) *Tx {
	if len(raw) < TxOverhead {
		return nil
	}
	if tx, ok := s.plays.Peek(signatureOf(raw)); ok && bytes.Equal(tx.Raw, raw) {
		return tx
	}
	if tx := s.proposal.find(raw); tx != nil {
		return tx
	}
	return s.pooled.find(raw)
}

// decoded finds transactions by their bytes. Comparing bytes is many times
// faster than hashing them, so the signature is the key, and only a hint.
type decoded map[signature]*Tx

func (d decoded) keep(tx *Tx)   { d[signatureOf(tx.Raw)] = tx }
func (d decoded) forget(tx *Tx) { delete(d, signatureOf(tx.Raw)) }

func (d decoded) find(raw []byte) *Tx {
	if tx := d[signatureOf(raw)]; tx != nil && bytes.Equal(tx.Raw, raw) {
		return tx
	}
	return nil
}
