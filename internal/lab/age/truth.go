package age

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sort"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// pageLines is the length of a statement's page, unless a request says otherwise.
const pageLines = 1000

// ErrWrong means that a verifier has answered, and wrongly.
var ErrWrong = errors.New("a wrong answer")

// Truth is what the rules did, in plain lists that share no code with history. It asks a verifier, and checks the answer.
type Truth struct {
	chain   frame.ChainID
	txs     []transaction
	opening map[uint64]map[uint32]uint64
	lines   map[uint64][]line // by account
}

type transaction struct {
	id                    merkle.Hash
	key, sequence, height uint64
}

type line struct {
	transaction, credit, debit, balance uint64
	asset                               uint32
}

func newTruth(chain frame.ChainID, people *workload.Population) Truth {
	t := Truth{chain: chain, opening: map[uint64]map[uint32]uint64{}, lines: map[uint64][]line{}}
	for account := range people.Opening() {
		owned := map[uint32]uint64{}
		for _, holding := range account.Holdings {
			owned[uint32(holding.Asset)] = holding.Amount
		}
		t.opening[uint64(len(t.opening))] = owned
	}
	return t
}

// Count returns how many transactions there are.
func (t *Truth) Count() uint64 { return uint64(len(t.txs)) }

func (t *Truth) note(b *history.Block) {
	for _, e := range b.Results.Events {
		l := line{transaction: t.Count(), credit: e.Amount, balance: e.After, asset: uint32(e.Asset)}
		if e.Kind == exchange.Debited {
			l.credit, l.debit = 0, e.Amount
		} else if e.Kind != exchange.Credited {
			continue
		}
		t.lines[e.Account] = append(t.lines[e.Account], l)
	}
	tx := b.Results.Txs[0]
	t.txs = append(t.txs, transaction{frame.ID(t.chain, frame.DomainSequenced, b.Frames[0].Bytes[tx.Start:tx.End]), tx.Key, tx.Sequence, b.Summary.Height})
}

// Lookup times one: by id or by sequence number, of a transaction of any age or of one that was never posted.
func (t *Truth) Lookup(ctx context.Context, verifier apiconnect.VerifierServiceClient, random *rand.Rand) (time.Duration, error) {
	number, exists := random.Uint64N(t.Count()), random.IntN(2) == 0
	want := t.txs[number]
	if !exists {
		binary.LittleEndian.PutUint64(want.id[:], random.Uint64())
		want.sequence += t.Count()
	}
	request := &api.GetTransactionRequest{By: &api.GetTransactionRequest_Id{Id: want.id.String()}}
	if random.IntN(2) == 0 {
		request.By = &api.GetTransactionRequest_KeySequence{KeySequence: &api.KeySequence{Key: want.key, Sequence: want.sequence}}
	}
	began := time.Now()
	answer, err := verifier.GetTransaction(ctx, request)
	took, got := time.Since(began), answer.GetTransaction()
	switch {
	case err != nil && connect.CodeOf(err) != connect.CodeNotFound:
		return took, err
	case !exists && err != nil:
	case !exists || err != nil || got.Number != number || got.Id != want.id.String() || got.Height != want.height || got.Key != want.key || got.Sequence != want.sequence:
		return took, fmt.Errorf("%w to {%v}: {%v} %v", ErrWrong, request, got, err) //nolint:errorlint // the refusal is the answer, and no cause
	}
	return took, nil
}

// Statement times a page of one, from the start of any month, or of any day on a young chain. Busy accounts are asked for as often as quiet ones.
func (t *Truth) Statement(ctx context.Context, verifier apiconnect.VerifierServiceClient, random *rand.Rand) (time.Duration, error) {
	account := random.Uint64N(uint64(len(t.opening)))
	if random.IntN(2) == 0 {
		account = t.txs[random.Uint64N(t.Count())].key // which an opening account shares its number with
	}
	period := uint64(DayBlocks / segmentBlocks)
	if t.Count() > 60*period {
		period *= 30
	}
	from := random.Uint64N(t.Count()) / period * period
	began := time.Now()
	page, err := verifier.GetStatement(ctx, &api.GetStatementRequest{Account: account, From: &from})
	took := time.Since(began)
	if err == nil && !t.isPage(page, account, from) {
		err = fmt.Errorf("%w: the statement of account %d from transaction %d", ErrWrong, account, from)
	}
	return took, err
}

func (t *Truth) isPage(page *api.GetStatementResponse, account, from uint64) bool {
	all := t.lines[account]
	before := func(number uint64) int {
		return sort.Search(len(all), func(i int) bool { return all[i].transaction >= number })
	}
	first, end := before(from), before(page.Next)
	if page.From != from || end-first != len(page.Lines) || page.More != (end < len(all)) || page.More && len(page.Lines) < pageLines {
		return false
	}
	for i, got := range page.Lines {
		if all[first+i] != (line{got.Transaction, got.Credit, got.Debit, got.Balance, got.Asset}) || got.TransactionId != t.txs[got.Transaction].id.String() {
			return false
		}
	}
	return t.owns(account, all[:first], page.Opening) && t.owns(account, all[:end], page.Closing)
}

func (t *Truth) owns(account uint64, after []line, told []*api.AssetAmount) bool {
	owned := maps.Clone(t.opening[account])
	for _, l := range after {
		owned[l.asset] += l.credit - l.debit
	}
	for _, a := range told {
		owned[a.Asset] -= a.Amount
	}
	maps.DeleteFunc(owned, func(_ uint32, rest uint64) bool { return rest == 0 })
	return len(owned) == 0
}
