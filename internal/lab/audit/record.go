package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/user/network"
)

// A record's files, beside its network.toml and genesis.json.
const (
	callsFile   = "calls"
	blocksFile  = "blocks"
	openingFile = "opening.bin"
)

// Call is one request and its answer. For a feed it is one message, and the
// request says where the reader had got to.
type Call struct {
	Node string `json:"node"` // its address
	// Both count from the start of the record, on the recorder's monotonic clock.
	Began time.Duration `json:"began"`
	Ended time.Duration `json:"ended"`
	// Forged says that the caller had no right to what it sent.
	Forged bool `json:"forged,omitempty"`
	// Code is the Connect error code of a call that failed.
	Code string `json:"code,omitempty"`

	Request  proto.Message `json:"-"`
	Response proto.Message `json:"-"` // nil if none came
}

func (c Call) String() string { return fmt.Sprintf("%s at %.3f s", c.Node, c.Ended.Seconds()) }

// encode returns length-prefixed fields: the JSON, then each message's name and bytes.
func (c Call) encode() []byte {
	head, _ := json.Marshal(c) // strings and numbers always encode
	out := protowire.AppendBytes(nil, head)
	for _, message := range []proto.Message{c.Request, c.Response} {
		body, _ := proto.Marshal(message) // it was sent or received, so it encodes
		out = protowire.AppendBytes(protowire.AppendString(out, string(proto.MessageName(message))), body)
	}
	return out
}

func decodeCall(piece []byte) (c Call, err error) {
	var fields [5][]byte
	for i := range fields {
		var size int
		if fields[i], size = protowire.ConsumeBytes(piece); size < 0 {
			return c, fmt.Errorf("%w: a call is cut short", disk.ErrDamaged)
		}
		piece = piece[size:]
	}
	err = json.Unmarshal(fields[0], &c)
	for i, message := range []*proto.Message{&c.Request, &c.Response} {
		if name := fields[1+2*i]; len(name) > 0 && err == nil {
			var kind protoreflect.MessageType
			if kind, err = protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName(name)); err == nil {
				*message = kind.New().Interface()
				err = proto.Unmarshal(fields[2+2*i], *message)
			}
		}
	}
	return c, err
}

// Recorder writes a record. It is safe for concurrent use.
type Recorder struct {
	dir     string
	network *network.Network
	start   time.Time

	mu    sync.Mutex
	calls *pieceWriter // nil once closed
	out   map[*load.Request]Call
	fed   *uint64 // where the load's feed has got to

	annexes int
}

// NewRecorder starts a record of one cluster in dir, which must hold none.
func NewRecorder(dir string, n *network.Network) (*Recorder, error) {
	if _, err := os.Stat(filepath.Join(dir, callsFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a record; choose another folder", dir)
	}
	if err := errors.Join(disk.MkdirAll(dir), n.Save(dir)); err != nil {
		return nil, err
	}
	calls, err := createPieces(filepath.Join(dir, callsFile))
	return &Recorder{dir: dir, network: n, start: time.Now(), calls: calls, out: map[*load.Request]Call{}}, err
}

// Now returns the time on the record's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.start) }

// Add records a call that has just ended.
func (r *Recorder) Add(c Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(c)
}

func (r *Recorder) add(c Call) {
	if c.Ended = r.Now(); r.calls != nil {
		r.calls.write(c.encode())
	}
}

// Load records an event of a load. It fits [load.Config]'s Record.
func (r *Recorder) Load(event load.Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch e := event.(type) {
	case load.Sent:
		request := &api.SubmitRequest{}
		for _, tx := range e.Requests {
			request.Transactions = append(request.Transactions, withoutSignature(tx.Bytes))
		}
		r.out[&e.Requests[0]] = Call{Node: r.network.Takers()[e.Node], Began: r.Now(), Request: request}
	case load.Answered:
		call := r.out[&e.Requests[0]]
		delete(r.out, &e.Requests[0])
		if e.Response != nil {
			call.Response = e.Response
		}
		r.add(call)
	case load.Marked:
		r.add(Call{Node: r.network.Takers()[e.Node], Began: r.Now(), Request: &api.WatchPostedRequest{}, Response: e.Mark})
	case load.Replayed:
		r.add(Call{Node: r.network.Verifiers[e.Node], Began: r.Now(), Request: &api.WatchOutcomesRequest{From: r.fed}, Response: withShortIDs(e.Outcomes)})
		r.fed = new(e.Outcomes.GetNext())
	}
}

// Close ends the calls. A request that is still out is recorded as unanswered.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.calls == nil {
		return nil
	}
	for _, call := range r.out {
		r.add(call)
	}
	calls := r.calls
	r.calls = nil
	return calls.close()
}

// Fetch completes the record in dir with the opening file, the handovers and every block that
// the ledger now has. Call it once all that was accepted has had time to be posted.
func Fetch(ctx context.Context, dir string) error {
	n, err := network.Load(dir)
	if err != nil {
		return err
	}
	up, err := ledgerclient.New(n.Genesis, n.Ledger)
	if err != nil {
		return err
	}
	defer up.Close()
	last := lastServed(ctx, up)
	if last == 0 {
		return fmt.Errorf("fetching the blocks: %w", ledgerclient.ErrUnreachable)
	}
	opening, err := up.Opening(ctx)
	if err != nil {
		return err
	}
	if err := disk.ReplaceBytes(filepath.Join(dir, openingFile), 0o644, opening); err != nil {
		return err
	}
	// The record may have blocks that every node has pruned since, so they stay until new ones are whole.
	path := filepath.Join(dir, blocksFile)
	blocks, err := createPieces(path + ".new")
	if err != nil {
		return err
	}
	err = up.Follow(ctx, 1, func(b ledgerclient.Block) error {
		if blocks.write(b.Encode()); b.Height == last {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		return errors.Join(err, blocks.abandon(), disk.Remove(path+".new"))
	}
	if err := errors.Join(blocks.close(), home.SaveHandovers(dir, up.Eras.List())); err != nil {
		return err
	}
	return disk.Rename(path+".new", path)
}

// lastServed returns the last block that a reader can have been given. A node serves a block before it has run it,
// and until then its status only claims that block.
func lastServed(ctx context.Context, up *ledgerclient.Client) uint64 {
	const patience = 5 * time.Second // the claim may be of a block that no node has
	statuses := up.Statuses(ctx)
	last := up.Tip().Height
	if !slices.ContainsFunc(statuses, func(s ledgerclient.NodeStatus) bool { return s.Status.GetTip() > last }) {
		return last
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := up.Block(ctx, last+1); err != nil {
		return last
	}
	return last + 1
}

// Calls streams the calls of the record in dir, its annexes' too, in the order that they ended.
func Calls(dir string) iter.Seq2[Call, error] {
	calls := callsIn(filepath.Join(dir, callsFile))
	for number := 1; ; number++ {
		if _, err := os.Stat(annexPath(dir, number)); errors.Is(err, os.ErrNotExist) {
			return calls
		} else if err != nil {
			return func(yield func(Call, error) bool) { yield(Call{}, err) }
		}
		calls = interleave(calls, callsIn(annexPath(dir, number)))
	}
}

func callsIn(path string) iter.Seq2[Call, error] {
	return func(yield func(Call, error) bool) {
		for piece, err := range readPieces(path) {
			var call Call
			if err == nil {
				call, err = decodeCall(piece)
			}
			if !yield(call, err) || err != nil {
				return
			}
		}
	}
}
