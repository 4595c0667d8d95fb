package posted

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow"
)

// At high rates a view runs blocks little faster than they come, so it would need an hour for the window of them that follows a
// verifier's final state. One that is far behind therefore borrows a peer's, as of that peer's next block.
//
// The borrower says how many transactions it has run. The lender answers with one byte, and then with a checkpoint's content.
const (
	lends = 1
	// txsPerKey is about how many transactions take as many bytes, and as long to run, as one key's part of a state.
	txsPerKey = 4
	// lagBlocks behind the ledger is more than a view that keeps up ever is.
	lagBlocks = 6
	// A lender answers at once. It may then be silent for a block and a copy.
	answerPatience, loanSilence = 2 * time.Second, 30 * time.Second
	loanBufferBytes             = 1 << 20
)

var errNoLoan = errors.New("it is not far enough ahead, or is busy")

// Lenders are the other sequencers, whose word is taken for the state as it is for the log. The next block proves the ledger's half.
type Lenders struct {
	// Names returns them in the order in which they are asked.
	Names func() []string
	Dial  func(ctx context.Context, name string) (net.Conn, error)
	// HadLog says that the node did not start on an empty disk. If it has no checkpoint, that may have been removed
	// since it held forged transactions, as its peers' states then do. So it catches up by itself.
	HadLog bool
	// Lead, if set, replaces the number of transactions by which a lender must be ahead.
	Lead uint64
}

// Lend serves one borrower at a time, since each costs a copy of the state.
func (v *View) Lend(ctx context.Context, conn net.Conn) {
	link := &patient{conn, answerPatience}
	var theirs uint64
	if binary.Read(link, le, &theirs) != nil || !v.Synced() || v.Lost() != nil || !v.leads(theirs) || !v.lending.CompareAndSwap(false, true) {
		return
	}
	defer v.lending.Store(false)
	if _, err := link.Write([]byte{lends}); err != nil {
		return
	}
	taken := make(chan image, 1)
	select {
	case v.wanted <- taken:
	case <-time.After(answerPatience + 2*v.Genesis.BlockTime()): // the ledger stands, so a replay will catch up
		return
	case <-ctx.Done():
		return
	}
	lent := <-taken
	defer lent.cells.Release()
	link.silence = loanSilence
	_ = lent.write(link) // the borrower finds it cut short
}

func (v *View) leads(theirs uint64) bool {
	lead := v.Lenders.Lead
	if lead == 0 {
		lead = max(saveTransactions, txsPerKey*v.OldKeys())
	}
	ours := v.Ran().Posted
	return ours > theirs && ours-theirs >= lead
}

// lendIfWanted is [View.saveIfDue] for a borrower.
func (v *View) lendIfWanted(base *ledger.State) (lend func()) {
	if !v.lending.Load() || base.CheckImage() != nil { // the borrower may be of the next release
		return func() {}
	}
	select {
	case taken := <-v.wanted:
		encoded := base.Marshal()
		return func() { taken <- v.imageWith(encoded) }
	default:
		return func() {}
	}
}

func (v *View) keepsUp() bool {
	return v.Synced() && max(v.Ledger.Tip().Height, v.Replica.Log().Posted().Height) <= v.Ran().Height+lagBlocks
}

// settleLoan follows each block that has been run.
func (v *View) settleLoan() {
	if at := v.borrowed.Load(); at > 0 && v.Ran().Height > at && v.keepsUp() {
		v.borrowed.CompareAndSwap(at, 0)
	}
}

// borrow returns a peer's state, or nil if none would help. After a loan it takes no other until it has caught up by itself.
func (v *View) borrow(ctx context.Context) *follow.Start {
	var ours uint64
	if v.Lenders.Names == nil || v.borrowed.Load() > 0 || v.keepsUp() {
		return nil
	}
	if head := v.Head(); head != nil {
		ours = head.Posted
	}
	for _, name := range v.Lenders.Names() {
		start, err := v.borrowFrom(ctx, name, ours)
		if err == nil {
			v.borrowed.Store(start.Ledger.Height())
			return start
		} else if !errors.Is(err, errNoLoan) && ctx.Err() == nil {
			v.Log.Warn("could not take a peer's state", "peer", name, "error", err)
		}
	}
	return nil
}

func (v *View) borrowFrom(ctx context.Context, name string, ours uint64) (*follow.Start, error) {
	conn, err := v.Lenders.Dial(ctx, name)
	if err != nil {
		return nil, errNoLoan // the node's status says who is absent
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	link := &patient{conn, answerPatience}
	r := bufio.NewReaderSize(link, loanBufferBytes)
	_ = binary.Write(link, le, ours) // then no answer comes
	if answer, err := r.ReadByte(); err != nil || answer != lends {
		return nil, errNoLoan
	}
	link.silence = loanSilence + 2*v.Genesis.BlockTime()
	lent, err := readImage(r)
	if err != nil {
		return nil, err
	}
	base, err := ledger.Unmarshal(v.Genesis, lent.ledger)
	if err != nil {
		return nil, err
	}
	return &follow.Start{Ledger: base, Cells: lent.cells, Batch: base.Sealed(), Source: "the sequencer " + name}, nil
}

// patient is a connection that fails once the other end has been silent for too long, however large the state is.
type patient struct {
	conn    net.Conn
	silence time.Duration
}

func (p *patient) Read(into []byte) (int, error) {
	_ = p.conn.SetReadDeadline(time.Now().Add(p.silence)) // the read reports a closed connection
	return p.conn.Read(into)
}

func (p *patient) Write(data []byte) (int, error) {
	_ = p.conn.SetWriteDeadline(time.Now().Add(p.silence))
	return p.conn.Write(data)
}
