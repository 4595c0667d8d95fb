package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/hashicorp/raft"
)

var errOtherTerm = errors.New("the snapshot is of no use, and its sender is not yet known as the leader")

// screen passes peers' requests on to Raft, having mended those that it would get wrong.
func (t *transport) screen(ctx context.Context) {
	received := make(chan raft.RPC) // snapshots that are here whole
	for {
		select {
		case rpc := <-t.NetworkTransport.Consumer():
			if _, isSnapshot := rpc.Command.(*raft.InstallSnapshotRequest); isSnapshot {
				go receive(ctx, rpc, received)
			} else if err := t.judge(rpc.Command); err != nil {
				rpc.Respond(nil, err)
			} else {
				t.forward(ctx, t.amend(ctx, rpc))
			}
		case rpc := <-received:
			t.install(ctx, rpc)
		case <-ctx.Done():
			return
		}
	}
}

// judge returns why Raft must not see a request, if so.
func (t *transport) judge(command any) error {
	if !t.admits(command) {
		return errBelowFloor
	}
	request, appends := command.(*raft.AppendEntriesRequest)
	if !appends {
		return nil
	}
	named := []Position{{request.PrevLogTerm, request.PrevLogEntry}}
	for _, entry := range request.Entries {
		named = append(named, Position{entry.Term, entry.Index})
	}
	return t.checkLeader(request.Term, named...)
}

func (t *transport) forward(ctx context.Context, rpc raft.RPC) {
	// A leader that has just been deposed may be asked to confirm its own last entries.
	if last, _ := t.member.store.LastIndex(); t.member.store.awaitSynced(ctx, last) != nil {
		return
	}
	select {
	case t.rpcs <- rpc:
	case <-ctx.Done():
	}
}

func (t *transport) amend(ctx context.Context, rpc raft.RPC) raft.RPC {
	switch request := rpc.Command.(type) {
	case *raft.AppendEntriesRequest:
		t.member.noteCall(request)
		// Raft would commit up to its own last entry. Past what this request
		// matches, that can be a deposed leader's, which nobody committed.
		request.LeaderCommitIndex = min(request.LeaderCommitIndex, request.PrevLogEntry+uint64(len(request.Entries)))
		if held := t.member.store.snapshots.position().Index; request.PrevLogEntry <= held { // Raft looks for the previous entry in its log alone, and would refuse for ever what follows a snapshot
			request.Entries = request.Entries[min(held-request.PrevLogEntry, uint64(len(request.Entries))):]
			request.PrevLogEntry, request.PrevLogTerm = 0, 0
		}
		if guess, differs := t.nextGuess(Position{request.PrevLogTerm, request.PrevLogEntry}); differs {
			return amendAnswer(ctx, rpc, func(answer *raft.AppendEntriesResponse) {
				if !answer.Success {
					answer.LastLog = min(answer.LastLog, guess)
				}
			})
		}
	case *raft.RequestVoteRequest:
		if t.member.lineage.sure.Load() {
			return amendAnswer(ctx, rpc, func(vote *raft.RequestVoteResponse) { vote.Peers = sureVote })
		}
	}
	return rpc
}

// amendAnswer returns a request whose answer will be changed on its way back.
func amendAnswer[T any](ctx context.Context, rpc raft.RPC, change func(*T)) raft.RPC {
	answers := make(chan raft.RPCResponse, 1)
	go func() {
		select {
		case answer := <-answers:
			if response, ok := answer.Response.(*T); ok {
				change(response)
			}
			rpc.Respond(answer.Response, answer.Error)
		case <-ctx.Done():
		}
	}()
	return raft.RPC{Command: rpc.Command, RespChan: answers}
}

// receive reads a snapshot to its end. Raft would read it in its main loop, and
// so could neither vote nor stand if the sender fell silent. It ends when the connection does.
func receive(ctx context.Context, rpc raft.RPC, received chan<- raft.RPC) {
	state, err := io.ReadAll(rpc.Reader)
	if err == nil && int64(len(state)) != rpc.Command.(*raft.InstallSnapshotRequest).Size {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		rpc.Respond(nil, err)
		return
	}
	rpc.Reader = bytes.NewReader(state)
	select {
	case received <- rpc:
	case <-ctx.Done():
	}
}

// install passes on a snapshot only if it has something new. Raft drops the whole
// log for one, so a late one would erase entries that this node has confirmed since.
func (t *transport) install(ctx context.Context, rpc raft.RPC) {
	// Raft ignores a request of no term. Once it has, the log stays as it is until the next is passed on.
	idle := make(chan raft.RPCResponse, 1)
	t.forward(ctx, raft.RPC{Command: &raft.AppendEntriesRequest{RPCHeader: rpc.Command.(raft.WithRPCHeader).GetRPCHeader()}, RespChan: idle})
	select {
	case <-idle:
	case <-ctx.Done():
		return
	}
	request, term := rpc.Command.(*raft.InstallSnapshotRequest), t.member.raft.Load().CurrentTerm()
	at := Position{request.LastLogTerm, request.LastLogIndex}
	if err := t.checkLeader(request.Term, at); err != nil {
		rpc.Respond(nil, err)
		return
	}
	last, _ := t.member.store.LastIndex()
	switch holds := t.member.store.holds(at); {
	case !holds && last >= at.Index && request.Term >= term: // Raft would go on believing in the end of the log that it drops
		rpc.Respond(nil, t.member.disown(fmt.Errorf("%w: it differs from the leader's before entry %d", ErrStrayLog, at.Index)))
	case !holds:
		t.forward(ctx, rpc)
	case request.Term > term:
		rpc.Respond(nil, errOtherTerm)
	default:
		rpc.Respond(&raft.InstallSnapshotResponse{Term: term, Success: request.Term == term}, nil)
	}
}
